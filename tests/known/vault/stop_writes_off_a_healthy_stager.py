"""With no fault, `headrace stop` has a stager with many small puts declared lost, and no sample is saved.

The promises: after a stop's patience, "what is left is dropped as `run_ended`" (`headrace.stop`). `lost` means
that "its holder died" (docs/troubleshooting.md). At an orderly close, such as `headrace stop` makes, "each stager
saves a uniform draw" (docs/guides/long-runs.md).

What happens: a rank makes 300,000 small puts, 38 MB in all, for a slow trainer, with `stock = "memory"`. The
operator stops the run. As it begins to close, the stager is silent for nine seconds, and the leader writes it off
after five. Its samples are reported as `lost`, nothing is saved for the next job, and both commands exit with 0.
With `control` there are 20,000 puts.

The likely cause: `drop_born_before`, called in stager/samples/shuffle.py, drops all unseen blocks at once, with no
heartbeat meanwhile. The close took 2.6 s with 100,000 puts.
"""

import sys
import time

from _rig import CONTROL, HEADRACE, command, init, main, must, run_arguments, start, status, until

PUTS = 20_000 if CONTROL else 300_000


def simulate():
    import numpy as np

    import headrace

    x = np.ones((4, 8), np.float32)
    with headrace.Producer() as out:
        for step in range(PUTS // 250):
            for _ in range(250):
                out.put(step, x=x)
            time.sleep(0.04)


def check(top):
    import headrace

    init(run := top / "run", stock="memory")
    arguments = run_arguments(run, simulation=[sys.executable, __file__, "simulate", *["control"] * CONTROL])
    launcher = start([*HEADRACE, *arguments], top / "log", COMPUTE_S=0.2)
    before = until(
        lambda: (seen := status(run)).get("phase") == "draining" and seen["version"] > 10 and seen,
        "the drain",
        180,
    )
    must(command("stop", run, "--patience-s", 3))
    code, after = launcher.wait(90), headrace.status(run, exact=True)
    dropped, saves = after["samples"]["dropped"], len(list(run.glob("carry-over/*.samples")))
    return bool(dropped.get("lost")), (
        f"processes lost: {before['lost_processes']} before the stop and {after['lost_processes']} after; dropped: "
        f"{dropped}; {saves} file(s) of samples saved; the launcher exits with {code} {after['carry_over_errors']}"
    )


simulate() if sys.argv[1:2] == ["simulate"] else main(check)
