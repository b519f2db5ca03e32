"""A step of 49,152 Python puts blocks the simulation for over 500 ms.

Promised (P1): never more than 500 ms a step. The documents allow 4,096 puts of each kind in a step.
Happens: twelve kinds of 4,096 boxes take longer than that, in the thread's own CPU time.
Cause: a put that gets no time must still be checked and recorded (producer/rank.py, `_drop_late`).
With `control`, there are 500 puts.
"""

import subprocess
import sys
import tempfile
import time

import numpy as np

import headrace

kinds, boxes = (1, 500) if "control" in sys.argv else (12, 4096)
with tempfile.TemporaryDirectory() as scratch:
    run, box = f"{scratch}/run", np.ones((4, 16), "f4")
    subprocess.run([sys.executable, "-m", "headrace", "init", run], check=True, capture_output=True)
    with headrace.Producer(run) as out:
        began = time.thread_time()
        for number in range(kinds * boxes):
            out.put(0, f"level-{number // boxes}", x=box)
        took_ms = 1e3 * (time.thread_time() - began)
print(f"{kinds * boxes:,} puts took {took_ms:.0f} ms")
sys.exit(int(took_ms > 500))
