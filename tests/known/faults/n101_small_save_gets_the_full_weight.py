"""N101. A small save of samples gets the full weight of its steps in the next job.

Promise: replay is uniform over the run.

What happens, with real buffers and files in one process: each of the few saved samples is replayed many times
as often as one of the next job's. The control saves them all.

Cause: an era is drawn from by its count of samples, however few are left of it (stager/samples/reservoir.py).
"""

from collections import Counter
from random import Random
from statistics import fmean

from _rig import CONTROL, main


def check(top):
    from headrace.launch.rundir import create_run
    from tests.histories.in_process import Job

    create_run(top, {} if CONTROL else {"staging": {"carry_over_mb": 0.005}})
    with Job(top, 1, Random(0)) as job:
        job.train(range(100))
        job.drain()
    (job := Job(top, 1, Random(1))).train(range(100, 200))
    spans = [draw.span for _ in range(3000) for draw in job.nodes[0].buffer.draw(8, fill=True)]
    replays = Counter((span.put.step, at) for span in spans for at in range(span.lo, span.hi))
    old, new = (fmean(n for (step, _), n in replays.items() if step // 100 == number) for number in (0, 1))
    return old > 5 * new, f"a saved sample is replayed {old / new:.0f} times as often as a new one"


main(check)
