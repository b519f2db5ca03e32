"""A stager takes a whole large sample from every feeder at once, whatever `staging.memory_mb` is.

Promise: `staging.memory_mb` is "All that Headrace may allocate on one trainer node", "blocks in transit"
included, and "It is a ceiling" (docs/configuration.md).

What happens: with `memory_mb = 512` and no fault, 16 simulation nodes each put one snapshot of 48 MB in a step,
at the same moment, as ranks do. The stager receives all of them side by side, and its private and shared
memory goes far beyond the setting. The control puts the same bytes as samples of 1 MB.

Cause: stager/samples/shuffle.py. Each of up to `MAX_FEEDER_LINKS` (20) links, and each link from a stager of the
row, may always send one block, however small its credit (`Gate.credit`; feeder/sender.py, `_Lane.has_room`).
`Inlet.place` makes room for it at once, in private memory if it is over 16 MB, and `on_message` then copies it.
core/memory_budget.py allows only a tenth of the samples' memory for that, and nothing enforces it.
"""

import time

from _rig import CONTROL, CannotTell, Run, main, memory

LIMIT_MB, NODES, SAMPLE_MB = 512, 16, 48


def check(top):
    run = Run(top, simulation__ranks=NODES, staging__memory_mb=LIMIT_MB, staging__carry_over_mb=0)
    run.keeper()
    stager = run.service("stager", "t")
    run.trainer(0, "t", size=1, compute="0.3")
    for node in range(NODES):
        run.service("feeder", f"s{node}")
    run.await_trainers(1)
    puts = f"[('x', {SAMPLE_MB}, 1 << 20)]" if CONTROL else f"[('x', 1, {SAMPLE_MB} << 20)]"
    plan = {"at": time.time() + 12, "seconds": 12, "reserve": SAMPLE_MB << 20, "puts": puts, "wait": "4"}
    ranks, readings = [run.rank(node, f"s{node}", **plan) for node in range(NODES)], []
    while any(rank.poll() is None for rank in ranks):
        private, shared = memory(stager)
        readings.append((private + sum(shared), private))
        time.sleep(0.02)
    (peak, private), kept = max(readings), sum(put["kept"] > 0 for put in run.notes("rank"))
    if kept < NODES:
        raise CannotTell(f"only {kept} puts were kept")
    return (
        peak > 1.1 * LIMIT_MB,
        f"with memory_mb = {LIMIT_MB} the stager took up to {peak} MB, {private} of them private",
    )


main(check)
