"""In a simulation with busy Python threads, a step of 1,000 small puts blocks for seconds.

Promised (P1, B1, B7): at most 500 ms a step, for "about 2,000 puts", also in a program with threads. Only a wait for a
core is excused, and it is taken off here.

What happens: two other threads of the rank compute in Python while a step's boxes are put as `Ragged`. The puts go on
for seconds after the deadline has passed, and keep nothing. The control has no other thread.

Cause: `Rank.put` (src/headrace/producer/rank.py) checks every put's arrays, also once the step's time is spent. NumPy
gives up the interpreter's lock in those checks (`Offsets` in gather.py), and getting it back takes 5 ms a busy thread.
"""

import sys

import _common as common

SIMULATION = """
import sys, threading, time, pathlib
import numpy as np, headrace

def waited_s():
    return int(pathlib.Path("/proc/thread-self/schedstat").read_text().split()[1]) / 1e9

def compute():
    while True:
        pass

box = headrace.Ragged(np.ones(4096, "f4"), np.arange(0, 4097, 4))
with headrace.Producer(sys.argv[1]) as out:
    for _ in range(0 if sys.argv[2:] == ["control"] else 2):
        threading.Thread(target=compute, daemon=True).start()
    for step in range(3):
        waited, began = waited_s(), time.monotonic()
        for _ in range(1000):
            out.put(step, x=box)
        print(round(1e3 * (time.monotonic() - began - waited_s() + waited)))
"""


def check(tmp):
    if (made := common.command_line("init", tmp / "run"))[0]:
        return 2, f"could not tell: {made[1]}"
    command = common.python(tmp, "simulate.py", SIMULATION, tmp / "run", *sys.argv[1:])
    times = list(map(int, common.shell(*command).split()))
    return int(max(times) > 500), f"the steps' puts took {times} ms, less waits for a core"


common.main(check)
