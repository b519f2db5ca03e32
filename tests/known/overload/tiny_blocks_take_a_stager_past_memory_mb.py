"""A stager that holds many small blocks takes far more than `staging.memory_mb`.

Promise: `staging.memory_mb` is "All that Headrace may allocate on one trainer node" and "It is a ceiling"
(docs/configuration.md).

What happens: with `memory_mb = 200`, `stock = "memory"` and `replay_share = 0`, two ranks each put 200 boxes a
step, with one sample of 64 bytes in each, faster than the trainer takes them. The stager's private memory passes
the setting by half before its buffer counts as full. Any put of which only a few small samples are kept makes
such a block, so a low keep rate does too. The control has samples of 16 kB.

Cause: stager/samples/blocks.py charges `BLOCK_OVERHEAD_BYTES` = 1,024 for a block's own objects. They take about
2.7 kB: the `StoredBlock`, its span and put, `Columns`, the arena's loan, and the entries in `BlockPool`,
`UnseenQueue`, `DrawOrder`, `Strata` and `DrawnShares`.
"""

import time

from _rig import CONTROL, CannotTell, Run, main, memory

LIMIT_MB, PATIENCE_S = 200, 150


def check(top):
    run = Run(top, staging__memory_mb=LIMIT_MB, staging__stock="memory", training__replay_share=0)
    run.keeper(), run.service("feeder", "s")
    stager = run.service("stager", "t")
    run.trainer(0, "t", size=16, compute="0.1")
    run.await_trainers(1)
    for rank in range(2):
        run.rank(
            rank, "s", seconds=PATIENCE_S, puts=f"[('x', 1, {16384 if CONTROL else 64})] * 200", wait="0.1"
        )
    peak, give_up_at = 0, time.monotonic() + PATIENCE_S
    while run.status().get("keep_rate", 1) >= 1:
        if time.monotonic() > give_up_at:
            raise CannotTell(f"the buffer never filled; the stager took {peak} MB")
        time.sleep(1)
        private, shared = memory(stager)
        peak = max(peak, private + sum(shared))
    return (
        peak > 1.1 * LIMIT_MB,
        f"with memory_mb = {LIMIT_MB} the stager took {peak} MB by the time that it was full",
    )


main(check)
