"""While a feeder is paused, every member of an ensemble leaves its ring in memory, with no bound.

Promised: every queue and buffer has a bound in bytes; `simulation.memory_mb` covers a node's rings and its feeder.
journal/ensembles.md admits this, and the documents do not.
Happens: with `memory_mb = 256`, 24 members of 32 MB each run one after another under a stopped feeder. When they have all
exited, their rings are still held by the feeder's socket, and it maps them all as it wakes.
Cause: ring/handover.py, `Doorbell._offer`, leaves the ring in the feeder's listen queue (SOMAXCONN long), and
feeder/feeder.py, `_bound_left_rings`, can bound only rings that the feeder has read. launch/local.py starts further
members as long as the feeder's socket is bound, without asking whether it has taken the earlier rings.
"""

import os
import signal
import time
from pathlib import Path

import _tools as tools

MEMBERS, MEMBER_MB, MEMORY_MB = 24, 32, 256


def simulate(scratch):
    import numpy as np

    import headrace

    tools.wait_for(Path(scratch, "go"))
    with headrace.Producer() as out, open(Path(scratch, "kept"), "a") as notes:
        kept = sum(out.put(step, x=np.ones((MEMBER_MB // 4, 1 << 18), "f4")).kept for step in range(4))
        print(kept, file=notes)


def judge(scratch):
    import headrace

    with headrace.LocalRun(
        scratch / "run", simulation=tools.me("simulate", scratch), members=MEMBERS, training=tools.me("train", 8),
        settings={"simulation": {"memory_mb": MEMORY_MB}},
    ) as run:  # fmt: skip
        tools.until(lambda: run.status().get("trainers") and run.status().get("feeders"), "the roles")
        os.kill(feeder := run.pid("feeder-0"), signal.SIGSTOP)
        (scratch / "go").touch()
        give_up_at = time.monotonic() + 45
        while len(tools.lines(scratch / "kept")) < MEMBERS and time.monotonic() < give_up_at:
            time.sleep(0.1)
        kept = [int(line) for line in tools.lines(scratch / "kept")]
        os.kill(feeder, signal.SIGCONT)
        peak = 0
        for _ in range(300):
            peak = max(peak, Path(f"/proc/{feeder}/maps").read_text().count("headrace-ring"))
            time.sleep(0.005)
    return sum(kept) > MEMORY_MB and peak * MEMBER_MB > MEMORY_MB, (
        f"{len(kept)} members left {sum(kept)} MB in their rings with memory_mb = {MEMORY_MB}; "
        f"the feeder woke to {peak} rings at once"
    )


tools.main(judge, simulate=simulate, train=tools.train_plainly)
