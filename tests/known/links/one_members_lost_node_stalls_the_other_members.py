"""In an ensemble, one member's unreachable feeder stalls a sound member that shares a node with it.

Promise (docs/reference/guarantees.md): "A pause of one process or node costs the others a small part of its length
... One slow, lossy or throttled node, link or keeper does not set the others' pace." feeder/borrower.py: a lender
"that has paused holds up only the samples that need it".

What happens: two members of two ranks put whole fields of 16 MB, in rings of over twice the size that the guide
asks for. Member 0 is on nodes 0 and 1, and member 1 on nodes 0 and 2. The feeder of node 1 is paused for 30 s.
Member 1 needs nothing of it, but the fields that node 0 owns for member 1 wait in line behind those of member 0,
which are given up three at a time, every 5 s or more. So member 1's rings fill, and its fields are dropped. With
larger rings they are first only late: in 40 s, node 0 sent 16 of its 50.

Cause: feeder/spanning.py: `_due` is one queue for all histories, and `_may_begin` lets nothing begin while
`ROOM_BYTES` are granted, also to puts that only wait out their patience for a lender that is known to be gone.
"""

import signal
from collections import Counter

from _rig import CONTROL, CannotTell, main, time


def judge(cluster):
    load = dict(FIELD=2048, STEP_S=0.4, COMPUTE_S=0.01, BATCH=1)
    settings = dict(ranks_per_member=2, ring_mb=128, stock="memory", replay_share=0, max_replays=0)
    cluster.begin(1, keepers=1, sims=3, places=["s0", "s1", "s0", "s2"], env=load, **settings)
    time.sleep(4)
    first = cluster.step()
    if not CONTROL:
        cluster.signal(signal.SIGSTOP, "feeder-s1")
    time.sleep(30)
    last = cluster.step()
    cluster.signal(signal.SIGCONT, "feeder-s1")
    if left := cluster.finish(120):
        raise CannotTell(f"the run did not end: {left}")
    fates = Counter(fate for key, fate in cluster.fates().items() if key[0] >= 2 and first <= key[2] < last)
    lost = fates.total() - fates["used"]
    return (
        lost > 0.1 * fates.total(),
        f"member 1 lost {lost} of its {fates.total()} fields in those 30 s: {dict(fates)}",
    )


main(judge)
