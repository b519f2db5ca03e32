"""A compactor that hangs is never noticed, so the ledger is not compacted again while that keeper leads.

Promised: it lasts, and it recovers with no step by hand; pausing any process costs only time. journal/compaction.md admits this.
Happens: the compactor is stopped, as a hung read would stop it. For the next 75 s nothing is compacted, nothing is logged and no other is started.
At full size the segments then grow by 51 GB an hour on each keeper, and a sample's fate takes ever longer.
Cause: keeper/compactor.py, `CompactorProcess.start`: `watch` has no deadline, and keeper/archiver.py stays `_compacting`.
"""

import time
from pathlib import Path

import _tools as tools

WATCH_S = 75


def simulate(stop):
    import numpy as np

    import headrace

    with headrace.Producer() as out:
        for step in range(3000):
            if Path(stop).exists():
                break
            out.put(step, x=np.ones((32, 4), "f4"))
            time.sleep(0.05)


def judge(scratch):
    import psutil

    import headrace

    def archived():
        return {path.name for path in (scratch / "run/keeper-0/archive").glob("*")}

    with headrace.LocalRun(
        scratch / "run", simulation=tools.me("simulate", scratch / "stop"), training=tools.me("train"),
        settings={"ledger": {"compact_after_mb": 0.01}},
    ) as run:  # fmt: skip
        first = tools.until(archived, "a compaction")
        tools.until(lambda: archived() - first, "another")
        keeper = psutil.Process(run.pid("keeper-0"))
        (compactor,) = [
            child for child in keeper.children() if "headrace.ledger.compaction" in child.cmdline()
        ]
        compactor.suspend()
        time.sleep(3)
        before, log, give_up_at = archived(), scratch / "run/logs/keeper-0.log", time.monotonic() + WATCH_S
        while time.monotonic() < give_up_at and not archived() - before:
            time.sleep(0.5)
        made, said = len(archived() - before), "compact" in log.read_text()
        if compactor.is_running():
            compactor.kill()
    return not (
        made or said
    ), f"in {WATCH_S} s after the compactor hung, {made} files were archived; the log tells of it: {said}"


tools.main(judge, simulate=simulate, train=tools.train_plainly)
