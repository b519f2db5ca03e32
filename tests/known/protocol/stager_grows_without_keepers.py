"""While the keepers are down, a stager's records pile up in its memory, past the bound that is meant for them.

Promised: "Every queue, buffer and directory is bounded, except the ledger on disk", and `staging.memory_mb` is "all
that Headrace may allocate on one trainer node". core/event_buffer.py bounds the records at 8 MB, after which "the
writer must take on nothing new".

What happens: with the keeper dead, feeders go on sending, and the stager keeps two Python objects for each block
that it takes and evicts. Its bound never comes into play, so it grows until each of its feeders has reached a
bound of its own, which is counted in compressed bytes: hundreds of MB a feeder.

Cause: stager/control.py, `Uplink.send_event_batches` calls `EventBuffer.batches_to_send` only if there is a way to
the keeper. Only that call closes a batch, and `EventBuffer.full` counts only closed batches, not `_rows`.

With `control`, the keeper stays up.
"""

import os
import signal
import sys
import time

import _rig

MEMORY_MB = 128


def simulate():
    import numpy as np

    import headrace

    x = np.zeros((8192, 512), "f4")
    with headrace.Producer() as out:
        step = 0
        while not _rig.raised("finish"):
            out.put(step, x=x if _rig.raised("flood") else x[:1])
            step += 1
            time.sleep(0.1)


def judge():
    settings = {"staging": {"memory_mb": MEMORY_MB, "unseen_mb": 16, "reservoir_mb": 8}}
    with _rig.launch(trainers=0, settings=settings) as run:
        _rig.until(30, lambda: run.status().get("samples", {}).get("staged"), "samples to be staged")
        if "control" not in sys.argv:
            run.hold("keeper-0")
            os.kill(run.pid("keeper-0"), signal.SIGKILL)
        _rig.flag("flood")
        stager = run.pid("stager-0")
        time.sleep(5)  # the buffer has filled by then
        sizes = [_rig.private_mb(stager)]
        for _ in range(4):
            time.sleep(20)
            sizes.append(_rig.private_mb(stager))
        _rig.flag("finish")
    told = ", ".join(f"{size:.0f}" for size in sizes)
    return sizes[-1] - sizes[
        0
    ] > 32, f"with memory_mb = {MEMORY_MB}, the stager's own memory every 20 s was {told} MB"


if __name__ == "__main__":
    _rig.main(simulate, None, judge)
