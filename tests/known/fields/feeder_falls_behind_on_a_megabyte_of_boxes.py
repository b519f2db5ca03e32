"""A feeder joins only about 500 boxes a second on crowded cores, so a light load of small boxes is dropped.

The promise (P1, docs/reference/guarantees.md): "A light load with no faults drops nothing."
docs/reference/simulation.md lets a rank have "about 3,000" boxes in the steps of a window, and names no rate.

What happens: four ranks on two nodes each put 32 boxes of 16 x 16 cells, twenty times a second. That is 2.6 MB/s in all,
and the trainer has nothing fresh most of the time. The feeders fall behind at once. The keep rate stays at 1, so the
rings' records are used up, and later steps are dropped as `ring_full`. The control puts the same tiles with ghosts and
no `domain`, and keeps all.

The cause: feeder/spanning.py. Each put is assembled alone, with its own request to each lender.
"""

import time

import _rig
import numpy as np

RANKS, BOXES, SIDE, STEPS, STEP_S = 4, 32, 16, 500, 0.05


def simulate():
    import headrace

    with headrace.Producer() as out:
        if _rig.CONTROL:
            out.declare("u", tile=(SIDE, SIDE), halo=1, ghosts=1, target_after=1)
        else:
            domain = RANKS * SIDE, BOXES * SIDE
            out.declare(
                "u", tile=(SIDE, SIDE), halo=1, ghosts=1, target_after=1, domain=domain, periodic=True
            )
        u, offered, kept = np.zeros((SIDE + 2, SIDE + 2), "f4"), 0, 0
        _rig.meet("start", out.rank, RANKS)
        began = time.monotonic()
        for step in range(STEPS):
            for box in range(BOXES):
                receipt = out.put(step, kind="u", origin=(SIDE * out.rank, SIDE * box), u=u)
                offered, kept = offered + receipt.offered, kept + receipt.kept
            time.sleep(max(0, began + STEP_S * (step + 1) - time.monotonic()))
    _rig.note("rank", offered=offered, kept=kept)


def judge(site):
    site.init(ranks=RANKS)
    site.by_hand(2, ONLY="none", BATCH=512, COMPUTE_S=0.05)
    if any([rank.wait(120) for rank in [site.rank(rank, node=rank % 2) for rank in range(RANKS)]]):
        raise _rig.CannotTell(f"a rank failed: {site.log('rank-0')[-1000:]}")
    offered, kept = (sum(each[name] for each in site.notes("rank")) for name in ("offered", "kept"))
    status = site.status()
    return kept < offered, (
        f"the ranks kept {kept:,} of {offered:,} tiles at a keep rate of {status.get('keep_rate')}; as they ended, "
        f"{status['samples']['staged']:,} were staged, and the drops were {status['samples']['dropped']}."
    )


_rig.main(judge, simulate)
