"""One broken link between two feeders costs ranks that never use it most of their tiles, for as long as it lasts.

Promise (docs/reference/guarantees.md): "One slow, lossy or throttled node, link or keeper does not set the others'
pace". docs/reference/simulation.md: boxes that wait for other nodes "take at most half of the ring; beyond that the
oldest go". docs/guides/whole-fields.md: "Reserve twice the bytes of a window's steps and of one more second's."

What happens: six nodes each have a slab, cut into paired tiles with a halo, in a ring as large as the guide asks.
The load is light, and nothing is dropped. Then the feeders of nodes 0 and 1 cannot reach each other for 20 s. Ranks
3 and 4 have no cell in common with those, and every link of theirs works. Yet most of their tiles are dropped,
as `ring_full` and `piece_dropped`.

Cause: core/census.py, `Census.count`, has one mark for the whole domain: the least `needs_from` of all feeders. So
every rank keeps every box that the slowest feeder's step has, whether or not that feeder could want it.
feeder/spanning.py, `_keep_to_half`, spares the boxes of the last `lost_after_s / 2` and half a ring beside them,
which is more than the guide's ring.
"""

from collections import Counter

from _rig import CONTROL, CannotTell, main, time


def judge(cluster):
    # A box has 0.375 MB. Twice the window's 2 steps and a second's 5 come to 5.25 MB.
    load = dict(FIELD=768, TILE=64, HALO=2, AFTER=1, STEP_S=0.2, COMPUTE_S=0.01, BATCH=128)
    cluster.begin(1, keepers=1, sims=6, env=load, stock="memory", replay_share=0, max_replays=0, ring_mb=6)
    time.sleep(5)
    first = cluster.step()
    if not CONTROL:
        cluster.cut(["s0"], ["s1"])
    time.sleep(20)
    last = cluster.step()
    cluster.mend()
    if left := cluster.finish():
        raise CannotTell(f"the run did not end: {left}")
    fates = cluster.fates()
    before = Counter(fate for key, fate in fates.items() if 10 <= key[2] < first - 3)
    far = Counter(fate for key, fate in fates.items() if key[0] in (3, 4) and first <= key[2] < last)
    if set(before) != {"used"}:
        raise CannotTell(f"the machine is too busy: {dict(before)}")
    lost = far.total() - far["used"]
    return (
        lost > 0.2 * far.total(),
        f"ranks 3 and 4 lost {lost} of {far.total()} tiles in those 20 s: {dict(far)}",
    )


main(judge)
