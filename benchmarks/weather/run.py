"""One system through one schedule. It is run and judged in namespaces, where its addresses are its own."""

import json
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

import msgspec

from benchmarks.harness import nodes
from benchmarks.harness.drive import NOTICE_S, run_workload
from benchmarks.harness.evidence import gather_trainers
from benchmarks.harness.figures import diagnostics
from benchmarks.harness.records import Desk
from benchmarks.harness.watcher import Watcher
from benchmarks.sst.goodput import summarize
from benchmarks.sst.launch import PeerRun, Tuning
from benchmarks.weather.figures import by_stretch, causes_by_stretch
from benchmarks.weather.machine import Machine, Trial
from benchmarks.weather.means import wrong_means
from benchmarks.weather.roles import LIGHTHOUSE
from check.judge.measured import failures

DRAIN_S = 1.0


def measure(trial: Trial, directory: Path) -> dict[str, Any]:
    """The figures of each of its `stretches`, their `time_by_cause`, and its `failures`."""
    directory.mkdir()
    (directory / "trial.json").write_bytes(msgspec.json.encode(trial))
    if code := nodes.run_privately("benchmarks.weather.run", str(directory)):
        return {"stretches": {}, "failures": [f"the run did not finish, and exited with {code}"]}
    return json.loads((directory / "result.json").read_text())


def run_headrace(trial: Trial, desk: Desk, machine: Machine) -> dict[str, Any]:
    workload = nodes.with_keepers_at(machine.site, trial.workload)
    evidence = run_workload(workload, desk.directory, drain_s=DRAIN_S, setting=machine)
    for label, value in diagnostics(evidence).items():
        print(f"  {label:28}{str(value)[:200]}")
    names, history = {o.trainer: t.name for t in evidence.trainers for o in t.offers}, evidence.claims.history
    # The ledger's word for who is in a version is held to the trainers' by `failures`.
    versions = {
        v.version: [
            (names.get(trainer, ""), number, samples) for trainer, number, samples, _ in v.contributions
        ]
        for v in evidence.claims.versions
        if v.version in history and v.contributions
    }
    narrow = workload.settings.get("training", {}).get("wire_dtype", "float32") != "float32"
    return {
        "stretches": by_stretch(trial, evidence.trainers, evidence.opens_at, history),
        "time_by_cause": causes_by_stretch(
            trial, evidence.trainers, evidence.opens_at, evidence.strikes, history
        ),
        "failures": [*failures(evidence), *wrong_means(workload, desk.notebooks(), versions, narrow)],
    }


def run_peer(trial: Trial, desk: Desk, machine: Machine) -> dict[str, Any]:
    workload = trial.workload
    desk.set_up(workload)
    if trial.system == "torchft":  # it ends with the namespaces
        lighthouse = [sys.executable, "-m", *machine.trainer, str(desk.directory), LIGHTHOUSE]
        with open(desk.directory / "lighthouse.log", "wb") as log:
            subprocess.Popen(machine.place(LIGHTHOUSE, lighthouse), stdout=log, stderr=log)
    tuning = Tuning(workload.peer.piece_kb, {"NetworkInterface": "eth0"})
    with PeerRun(desk, machine.trainer, tuning, machine.place) as run, Watcher(run.pids) as watcher:
        run.await_start()
        desk.announce(opens_at := time.monotonic() + NOTICE_S)
        strikes = machine.play(workload, run, opens_at)
        failed = run.failures(killed=[name for s in strikes if s.action == "kill" for name in s.names])
    notebooks = desk.notebooks()
    trainers = gather_trainers(notebooks)
    versions = defaultdict(list)
    for trainer in trainers:
        for offer in trainer.offers:
            if offer.version:
                versions[offer.version].append((trainer.name, offer.number, 1))
    # A torchft replica whose own sum timed out cannot tell whether the others applied its gradient.
    whole = {}
    while len(members := versions.get(len(whole) + 1, ())) == len(trainers):
        whole[len(whole) + 1] = members
    failed += wrong_means(workload, notebooks, whole, narrow=trial.system == "ddp_half")
    return {
        "stretches": by_stretch(trial, trainers, opens_at, set(versions)),
        "time_by_cause": causes_by_stretch(trial, trainers, opens_at, strikes, set(versions)),
        "failures": summarize(workload, notebooks, opens_at, watcher.sweeps, failed)["failures"],
    }


def inside(directory: Path) -> None:
    trial, desk = msgspec.json.decode((directory / "trial.json").read_bytes(), type=Trial), Desk(directory)
    machine = Machine(trial, desk)
    try:
        result = (run_headrace if trial.system == "headrace" else run_peer)(trial, desk, machine)
    finally:
        machine.site.close()
    (directory / "result.json").write_text(json.dumps(result))


if __name__ == "__main__":
    inside(Path(sys.argv[1]))
