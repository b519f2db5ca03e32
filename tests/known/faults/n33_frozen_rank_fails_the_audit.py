"""N33. The audit reports a broken P1 for a rank that was merely frozen while a foreign argument was converted.

Promise (docs/reference/guarantees.md): "Time in which a rank is itself frozen ... The audit excuses it."

What happens: a rank is stopped for 1 s inside an argument's `__array__`, and the audit fails. The control puts
the same argument, and is not stopped.

Cause: `Stopwatch.may_sleep` (producer/budget.py) takes no time in foreign code for a freeze.
"""

from _rig import CONTROL, job, main, must, python

import headrace

SIMULATION = """
import os, signal, subprocess, sys
import numpy as np, headrace

wake = f"read go && sleep 1 && kill -CONT {os.getpid()}"
waker = subprocess.Popen(["sh", "-c", wake], stdin=subprocess.PIPE, bufsize=0)


class Foreign:
    def __array__(self, dtype=None, copy=None):
        if step == 5 and sys.argv.pop() == "freeze":
            waker.stdin.write(b"go\\n")
            os.kill(os.getpid(), signal.SIGSTOP)
        return np.ones((32, 8), "f4")


with headrace.Producer() as out:
    for step in range(10):
        out.put(step, x=Foreign())
waker.communicate()
"""


def check(top):
    must(job(top / "run", simulation=python(top, "simulate.py", SIMULATION, "run" if CONTROL else "freeze")))
    broken = [each.sentence for each in headrace.Ledger.open(top / "run").audit() if each.promise == "P1"]
    return bool(broken), f"the audit of P1: {broken}"


main(check)
