"""A kind with a `domain` loses nearly all its samples if another kind has more puts a step than the ring has records.

The promise (docs/reference/simulation.md): `piece_dropped` is when "A box that it needs was not copied, for lack of
time or room, or has had to leave its ring". Of too many puts, "a random part of the puts is kept, and the others are
only counted", and "Each put has the same odds, whatever its place in the step, and a sample's `chance` includes them".
P1 (docs/reference/guarantees.md): "every drop follows the declared policy".

What happens: two ranks on two nodes each put a box of 512 bytes of a paired kind with a `domain`, and then 6,000 small
blocks of another kind with `put_boxes`. Every receipt says that the box was copied. Yet the pairs are dropped as
`piece_dropped`, for as long as the run lasts, and the few that come have a `chance` of 1. The control has 500 blocks.

The cause: feeder/spanning.py, `Spanning.skip`, enters a ring's tally in all of its histories, whichever kind was
counted. `Loans.lack` (feeder/loans.py) then says that a box of that step may be gone, and `PutAssembly.take_local`
(feeder/assembly.py) refuses every put that still misses a cell, before any lender has been asked.
"""

import time

import _rig
import numpy as np

RANKS, SLAB, STEPS = 2, 8, 30
BLOCKS = 500 if _rig.CONTROL else 6000


def simulate():
    import headrace

    _rig.wait_for_trainer()
    with headrace.Producer() as out:
        out.declare("mesh", domain=(RANKS * SLAB, 16), tile=(SLAB, 16), halo=1, periodic=True, target_after=1)
        out.declare("blocks", tile=(4, 4))
        origins = np.stack([4 * np.arange(BLOCKS), np.full(BLOCKS, 4 * out.rank)], 1)
        for step in range(STEPS):
            receipt = out.put(
                step, kind="mesh", origin=(SLAB * out.rank, 0), u=np.full((SLAB, 16), step, "f4")
            )
            _rig.note(
                "put", step=step, kept=receipt.kept
            )  # each box is one tile, so this says if it was copied
            out.put_boxes(step, "blocks", origins, v=np.zeros((BLOCKS, 4, 4), "f4"))
            time.sleep(0.5)
            _rig.meet(step, out.rank, RANKS)


def judge(site):
    status = site.launch("--ranks", RANKS, "--feeders", 2, BATCH=1024, ONLY="mesh")
    puts, samples = site.notes("put"), site.notes("sample")
    if status or len(puts) != RANKS * STEPS:
        raise _rig.CannotTell(f"the run failed: {site.log('launcher')[-1000:]}")
    uncopied = {put["step"] for put in puts if not put["kept"]}
    whole = {step for step in range(STEPS - 1) if not {step, step + 1} & uncopied}
    fates = [fate for key, fate in site.fates().items() if key[3] == "mesh" and key[2] in whole]
    lost = sum(fate.startswith("piece_") for fate in fates)
    return lost > len(fates) / 10, (
        f"of {len(fates)} pairs whose boxes were all copied, {lost} were dropped for a piece; the kind has "
        f"{site.counts('mesh')}, and the sum of 1/chance is {sum(1 / each['chance'] for each in samples):.0f} "
        f"for {RANKS * (STEPS - 1)} pairs."
    )


_rig.main(judge, simulate)
