"""N14. What a rank put while its feeder was down is in no count, if the rank dies before the feeder is back.

Promise: every dropped sample is counted and reported. docs/reference/guarantees.md admits that
the ledger then has only an open range.

What happens: a rank puts 10 steps, its feeder is killed, and it puts 10 more, which its receipts call kept. Then it is
killed, and the feeder restarts. The ledger has 80 of the 160 samples. In the control only the rank is killed.

Cause: records of puts exist only in the ring until a feeder has read them (`RingSource` in
src/headrace/feeder/source.py), and the ring is a memfd that goes with the last process that holds it.
"""

import os
import signal
import time

from _rig import IS_CONTROL, TRAINER, main, python

SIMULATION = """
import os, sys, time, numpy as np, headrace

out = headrace.Producer()
for half in range(2):
    receipts = [out.put(10 * half + step, x=np.ones((8, 4))) for step in range(10)]
    while not half and not all(receipt.staged for receipt in receipts):
        time.sleep(0.05)
    open(f"{sys.argv[1]}/put-{half}", "w").close()
    while not os.path.exists(f"{sys.argv[1]}/go-{half}"):
        time.sleep(0.05)
"""


def wait_for(path):
    give_up_at = time.monotonic() + 60
    while not path.exists():
        if time.monotonic() > give_up_at:
            raise TimeoutError(path.name)
        time.sleep(0.05)


def check(tmp):
    import headrace

    programs = {
        "simulation": python(tmp, "simulate.py", SIMULATION, tmp),
        "training": python(tmp, "t.py", TRAINER, tmp),
    }
    with headrace.LocalRun(tmp / "run", **programs) as run:
        wait_for(tmp / "put-0")
        if not IS_CONTROL:
            run.hold("feeder-0")
            os.kill(run.pid("feeder-0"), signal.SIGKILL)
            time.sleep(0.5)
        (tmp / "go-0").touch()
        wait_for(tmp / "put-1")
        os.kill(run.pid("rank-0"), signal.SIGKILL)
        time.sleep(0.5)
        run.release("feeder-0")
        run.wait(120)
    ledger = headrace.Ledger.open(tmp / "run")
    totals = ledger.totals()
    line = f"of 160 samples, the ledger has {totals['offered']} offered, {totals['used']} used, and the drops {totals['dropped']}"
    return (
        0 if totals["offered"] == 160 else 1
    ), f"{line}; open from step {[gap.from_step for gap in ledger.open_ranges()]}"


main(check)
