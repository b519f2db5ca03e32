"""N34. A real block of the simulation is excused as a freeze, if the watching thread has no core.

Promise (P1): only time in which the rank itself was frozen, or waited for a core, is excused.

What happens: a watched call sleeps for 2 s, as on a slow disk, and the process is never stopped. The witness
thread, alone, is at the lowest priority on a busy core. Over 0.4 s of the block is excused, in the figure that
the audit goes by. In the control the witness is left alone.

Cause: `Witness` (producer/witness.py) takes any gap between its naps for a freeze, its own wait for a core too.
"""

import os
import sys
import time

from _rig import CONTROL, main, start

from headrace.producer.budget import Stopwatch, work_done
from headrace.transport.machine import core_waits_s


def check(top):
    core = {max(os.sched_getaffinity(0))}
    for _ in range(0 if CONTROL else 5):
        spin = "import time\nend = time.monotonic() + 4\nwhile time.monotonic() < end: pass"
        os.sched_setaffinity(start([sys.executable, "-c", spin], top / "log").pid, core)
    stopwatch, threads = (
        Stopwatch(time.monotonic, core_waits_s, work_done),
        set(os.listdir("/proc/self/task")),
    )
    waited_s = core_waits_s()
    stopwatch.start()
    with stopwatch.watched():
        for witness in () if CONTROL else set(os.listdir("/proc/self/task")) - threads:
            os.sched_setaffinity(int(witness), core)
            os.sched_setscheduler(int(witness), os.SCHED_IDLE, os.sched_param(0))
        time.sleep(2)
    took_s, excused_s = stopwatch.lap()
    frozen_s = max(0, excused_s - (core_waits_s() - waited_s))
    return frozen_s > 0.4, f"of a block of {took_s:.2f} s, {frozen_s:.2f} s were excused as a freeze"


main(check)
