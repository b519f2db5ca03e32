"""One machine of an observed run that is spread over several: `python -m observer.machine RUN_DIR ROLE ...`.

It starts this machine's processes, starts each again after any exit but 0, and records their peaks. It talks
to no other machine: faults come from outside. Needs OBSERVER_RECORDS, where the logs go too.
"""

import argparse
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

from observer import records
from observer.run import setup
from observer.watch import Usage
from observer.workload import Workload, records_directory

Command = tuple[list[str], dict[str, str]]  # with what it adds to the environment


def commands(args: argparse.Namespace, workload: Workload) -> dict[str, Command]:
    run, index = str(args.run), args.index
    if args.role == "keeper":
        return {f"keeper-{index}": (["headrace", "keeper", run, "--index", str(index)], {})}
    service = "feeder" if args.role == "simulation" else "stager"
    node = f"{service}-{index}"
    found: dict[str, Command] = {node: (["headrace", service, run, "--node", node, "--host", args.host], {})}
    script = [sys.executable, "-m", f"observer.{args.role}"]
    env = {"HEADRACE_RUN": run, "HEADRACE_NODE": node, "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
    if args.role == "training":
        return found | {f"trainer-{index}": (script, env | {"HEADRACE_NAME": f"trainer-{index}"})}
    for rank in range(index * args.ranks, (index + 1) * args.ranks):
        numbers = {"HEADRACE_RANK": str(rank), "HEADRACE_RANKS": str(workload.ranks)}
        found[f"rank-{rank}"] = (script, env | numbers)
    return found


def keep_running(name: str, command: Command, pids: dict[str, int | None]) -> None:
    argv, env = command
    with (records_directory() / f"{name}.log").open("a", buffering=1) as log:
        while True:
            process = subprocess.Popen(argv, env=os.environ | env, stdout=log, stderr=log)
            pids[name] = process.pid
            (records_directory() / f"{name}.pid").write_text(str(process.pid))
            code = process.wait()
            pids[name] = None
            print(f"{time.time():.2f} {name} exited with {code}", file=log)
            if code == 0:
                return
            time.sleep(0.5)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m observer.machine")
    parser.add_argument("run", type=Path, help="this machine's own copy of the run directory")
    parser.add_argument("role", choices=["keeper", "simulation", "training"])
    parser.add_argument("--index", type=int, required=True, help="among the machines of that role, from 0")
    parser.add_argument("--machines", type=int, required=True, help="how many the whole run has")
    parser.add_argument("--host", default="127.0.0.1", help="the address by which the others reach this one")
    parser.add_argument("--ranks", type=int, default=2, help="on each simulation machine")
    args = parser.parse_args()

    workload = Workload.from_environment()
    recorder = records.Recorder(records_directory(), "watch", f"{args.role}-{args.index}")
    recorder.write(setup(args.machines, workload))
    recorder.write(records.Fault("any that strikes from outside"))
    pids: dict[str, int | None] = {}
    loops = [
        threading.Thread(target=keep_running, args=(name, command, pids))
        for name, command in commands(args, workload).items()
    ]
    for loop in loops:
        loop.start()
    usage = Usage(args.run, records_directory())
    written: dict[str, tuple[int, int]] = {}
    while any(loop.is_alive() for loop in loops):
        usage.sample(dict(pids))
        for peak in usage.peaks():  # at once, since this process dies with its machine
            size = (peak.sockets, peak.memory_bytes >> 20)
            if written.get(peak.name) != size:
                written[peak.name] = size
                recorder.write(peak)
        time.sleep(0.5)
    for finding in usage.findings():
        recorder.write(finding)


if __name__ == "__main__":
    main()
