"""A step blocks the simulation for over 500 ms, by its arguments alone.

Promised (P1): never more than 500 ms a step. The documents were narrowed to "about 2,000 puts, of arrays or lists
of numbers", though they also allow 4,096 puts of each kind in a step. Times here are the thread's own CPU time, so
no wait for a core is in them. A call that is refused at once counts as right.
Happens: the boxes of a refined mesh (4,096 puts of each of three kinds), 8,000 kinds, and a `deque` of floats each
take well over 500 ms.
Cause: producer/rank.py, `Rank.put`, does all its work for every put, also when the step's time is spent or the ring
can only count it; nothing takes a short way once `budget.left_s <= 0`. producer/gather.py, `array_in_time`, reads only
list, tuple and range in parts, and gives any other object to `np.asarray` in one call.
"""

import collections
import time

import _tools as tools


def longest_step_ms(run, steps, put_all):
    import headrace

    longest = 0.0
    with headrace.Producer(run) as out:
        for step in range(steps):
            began = time.thread_time()
            try:
                put_all(out, step)
            except (TypeError, ValueError):
                pass
            longest = max(longest, time.thread_time() - began)
    return round(1e3 * longest)


def judge(scratch):
    import subprocess

    import numpy as np

    subprocess.run([*tools.HEADRACE, "init", scratch / "run"], check=True, capture_output=True)
    box, floats = np.ones((4, 16), "f4"), collections.deque([0.5] * 30_000_000)
    kinds = [f"patch-{n}" for n in range(8000)]
    cases = {
        "control, 500 puts": lambda out, step: [out.put(step, x=box) for _ in range(500)],
        "4,000 kinds": lambda out, step: [out.put(step, kind, x=box) for kind in kinds[:4000]],
        "8,000 kinds": lambda out, step: [out.put(step, kind, x=box) for kind in kinds],
        "3 kinds of 4,096 boxes": lambda out, step: [
            out.put(step, k, x=box) for k in "abc" for _ in range(4096)
        ],
        "a deque of 30 M floats": lambda out, step: out.put(step, x=floats),
    }
    took = {name: longest_step_ms(scratch / "run", 3, put_all) for name, put_all in cases.items()}
    if took["control, 500 puts"] > 250:
        raise tools.CannotTell(f"this machine is too slow: {took}")
    return max(took.values()) > 500, "CPU time of the longest step: " + "; ".join(
        f"{n} {ms} ms" for n, ms in took.items()
    )


tools.main(judge)
