"""Puts on a node that reaches no keeper, and shares no disk with the reader, are in no record and no open range.

Promised (P1): every sample is used, reported dropped, or in an open range.
Happens: rank 0 starts on a machine with its own copy of the run's directory and no feeder, puts, and ends. It starts
again on a sound node. The ledger has nothing of the first start, and the audit passes. In the control, the first
machine's notes are copied to the reader, and there is a range.
Cause: the only sign of that start is `logs/headrace-*.starts` on its own machine (ring/notes.py), and the ledger takes
the lack of any sign for the lack of any start.
"""

import shutil

import _tools as tools
import numpy as np

import headrace


def simulate(go):
    tools.wait_for(go)
    with headrace.Producer() as out:
        out.put(10, x=np.ones((8, 4), "f4"))


def judge(scratch):
    directory, far = scratch / "run", scratch / "far"
    programs = {"simulation": tools.me("simulate", scratch / "go"), "training": tools.me("train")}
    with headrace.LocalRun(directory, **programs) as run:
        far.mkdir(0o700)
        for name in ("run.toml", "secret"):
            shutil.copy(directory / name, far)
        with headrace.Producer(far, rank=0, node="far") as out:
            puts = [(0, out.put(step, x=np.ones((8, 4), "f4")).incarnation, step) for step in range(5)]
        (scratch / "go").touch()
        run.wait(60)
    ledger = headrace.Ledger.open(directory)
    missing, ranges, audit = tools.uncovered(ledger, puts), ledger.open_ranges(), ledger.audit()
    shutil.copytree(far / "logs", directory / "logs", dirs_exist_ok=True)
    if tools.uncovered(headrace.Ledger.open(directory), puts):
        raise tools.CannotTell("the control has no range either")
    return bool(missing), f"{len(missing)} of {len(puts)} puts are nowhere; ranges {ranges}, audit {audit}"


tools.main(judge, simulate=simulate, train=tools.train_plainly)
