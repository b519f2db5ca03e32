"""Makes a tiny stored run with whichever Headrace is installed, and notes what that one says of it.

At each release that raises the format, run this with that release's code, and keep both files for good:

    python tests/stored/make.py tests/stored/packed/format-9-closed.tar.xz
    python tests/stored/make.py tests/stored/packed/format-9-crashed.tar.xz

The formats so far were made by commits 283ceb9 (which had no number, and is 0 here), ef7119d, 15a835a7,
8fc18f81, 7ce01a28, d9f578cf, cc3b1b97, 29413084 and 4689f869. Each run holds steps out on both sides of step
1,000, where the draws of earlier releases differ. It loses a stager and a feeder, and is compacted if its
release could do that. From format 6 on, an earlier job has saved samples, and a retrain goes back to that
job's checkpoint.
"""

import json
import os
import signal
import socket
import subprocess
import sys
import tarfile
import tempfile
import time
from importlib import import_module
from importlib.util import find_spec
from pathlib import Path

import psutil

import headrace

HERE = Path(__file__).absolute().parent
FIRST_STEP, END_STEP = 970, 1030
REMEMBERS = "SavedSamples" in headrace.__all__


def plain(value):
    """As JSON would give it back. A float32 comes back exactly."""
    return json.loads(json.dumps(value, default=lambda tensor: tensor.tolist()))


def account_of(ledger):
    """What a ledger says, in the terms that every release has."""
    return plain(
        {
            "fates": {
                " ".join(map(str, lot)): sorted(
                    [fate.state, fate.reason or "", fate.version or 0, indices.tolist()]
                    for fate, indices in ledger.fates(lot)
                )
                for lot in ledger.lots()
            },
            "totals": ledger.totals(),
            "versions": [(v.version, v.restores, v.survives, v.state, v.loss) for v in ledger.versions()],
            "commits": ledger.commits(),
            "held_out_losses": [score[:4] for score in ledger.held_out_losses()],
            "endings": sorted(ledger.endings().items()),
            "violations": ledger.audit(),
        }
    )


def saved_state(directory, version):
    """Early releases export only the weights, so this reads the checkpoint with their own module."""
    package = "storage" if find_spec("headrace.storage") else "wire"
    (file,) = directory.glob(f"keeper-0/checkpoint/{version:010d}-*")
    state = import_module(f"headrace.{package}.snapshot").loads(file.read_bytes())
    return plain({part: state[part] for part in ("model", "optimizer", "scheduler")})


def past_of(directory):
    """What runs have kept since format 6."""
    return plain(
        {
            "checkpoints": headrace.status(directory)["checkpoints"],
            "scores": headrace.Ledger.open(directory).scores(),
            "saved": sorted(
                (held_out, sample["@id"], sample["x"].tolist())
                for held_out in (False, True)
                for sample in headrace.SavedSamples(directory, held_out=held_out)
            ),
        }
    )


def await_more(run, key, more):
    def now():
        status = run.status()
        return {**status, **status.get("samples", {})}.get(key) or 0

    goal, give_up_at = now() + more, time.monotonic() + 120
    while now() < goal:
        assert time.monotonic() < give_up_at, f"{key} stands still"
        time.sleep(0.05)


def freeze_and_kill(run, name):
    """What reaches it meanwhile is lost with it."""
    os.kill(pid := run.pid(name), signal.SIGSTOP)
    time.sleep(1)
    os.kill(pid, signal.SIGKILL)


def retrain(run, directory):
    await_more(run, "version", 5)
    earlier = run.status()["committed"]
    await_more(run, "used", 160)
    await_more(run, "committed", 1)
    subprocess.run([sys.executable, "-m", "headrace", "retrain", directory, f"--from={earlier}"], check=True)


def make_run(directory, crashes):
    settings = {
        "run": {"lost_after_s": 2.0},
        "training": {"held_out_share": 0.25, "evaluate_every": 5, "checkpoint_every_s": 3.0},
    }
    package = "headrace.core.settings" if find_spec("headrace.core.settings") else "headrace.core"
    if hasattr(import_module(f"{package}.config"), "LedgerSettings"):
        settings["ledger"] = {"compact_after_mb": 0.03}

    def job(*steps_and_pause):
        return headrace.LocalRun(
            directory,
            simulation=[sys.executable, str(HERE / "simulate.py"), *map(str, steps_and_pause)],
            training=[sys.executable, str(HERE / "train.py")],
            ranks=2,
            feeders=2,
            trainers=2,
            stagers=2,
            settings=settings,
        )

    if REMEMBERS:
        with job(FIRST_STEP - 30, FIRST_STEP, 0.3) as run:
            run.wait(180)
    with job(FIRST_STEP, END_STEP, 1.2 if REMEMBERS else 0.7) as run:
        if REMEMBERS:
            retrain(run, directory)
        await_more(run, "version", 5)
        for trainer in (trainers := [run.pid("trainer-0"), run.pid("trainer-1")]):
            os.kill(trainer, signal.SIGSTOP)
        await_more(run, "offered", 160)
        freeze_and_kill(run, "stager-1")
        for trainer in trainers:
            os.kill(trainer, signal.SIGCONT)
        freeze_and_kill(run, "feeder-1")
        if not crashes:
            return run.wait(180)
        await_more(run, "offered", 500)
        await_more(run, "committed", 1)
        await_more(run, "version", 2)
        ours = psutil.Process().children(recursive=True)
        for process in ours:
            process.suspend()
        for name, pid in run.pids().items():
            run.hold(name)
            os.kill(pid, signal.SIGKILL)


def pack(place, archive):
    """Without logs, or anything else that names this machine or its user."""

    def anonymous(entry):
        if entry.name.endswith(".log"):
            return None
        if entry.isfile():
            content = (place / entry.name).read_bytes()
            for word in socket.gethostname(), place, HERE, sys.prefix:
                is_telling = len(str(word)) > 4  # a shorter one turns up in any random bytes
                assert not (is_telling and os.fsencode(word) in content), f"{entry.name} names {word}"
        return entry.replace(uid=0, gid=0, uname="", gname="", deep=False)

    with tarfile.open(archive, "w:xz") as tar:
        for name in "run", "said.json":
            tar.add(place / name, name, filter=anonymous)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        directory = Path(scratch) / "run"
        make_run(directory, crashes="crashed" in Path(sys.argv[1]).name)
        ledger = headrace.Ledger.open(directory)
        assert ledger.totals()["dropped"].get("lost"), "the kills happened to lose nothing: make it again"
        said = {"ledger": account_of(ledger), "state": saved_state(directory, ledger.commits()[-1].version)}
        said |= {"past": past_of(directory)} if REMEMBERS else {}
        directory.with_name("said.json").write_text(json.dumps(said))
        pack(directory.parent, sys.argv[1])
        print(said["ledger"]["totals"])
