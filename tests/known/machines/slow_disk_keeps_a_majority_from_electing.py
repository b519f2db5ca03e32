"""One keeper's disk is slow and another keeper dies: the two that are up elect nobody, and training stops.

Promise: new versions come again once a majority of keepers and one trainer are up (docs/reference/guarantees.md).

What happens: each sync of one standby takes 0.6 s, and training goes on. The keeper whose member leads etcd is killed.
The other two are up and reach each other, but no version comes for a minute. `status` is not live, and has no `error`.
Each of the sound keepers is killed in turn, since either may lead etcd, and the slow one now and then wins the election.

Cause: etcd's election timeout is 200 ms (storage/etcd/settings.py), and is raised only for a member whose own disk is slow
as it starts. A vote is synced before it is sent, so the sound member has always begun its next term by the time that
the slow one's vote arrives. The slow member lacks the last entries, so it cannot win.

Control: no disk is slow.
"""

import time

from _rig import CONTROL, main, within


def judge(c):
    c.has_slow_disks = True
    c.begin(1, env=dict(PUT=8, BATCH=32), checkpoint_every_s=3)
    slow = next(node for node in c.keepers if node != c.leader())
    c.slow(0 if CONTROL else 0.6, slow)
    gaps = []
    for node in 3 * [node for node in c.keepers if node != slow]:
        time.sleep(8)
        c.kill(f"keeper-{node}")
        killed = time.time()
        if not within(60, lambda: c.made_at(since=killed + 2)):
            status, up = c.status(), sum(map(c.is_alive, c.named("keeper")))
            c.slow(0, slow)
            mended = time.time()
            within(30, lambda: c.made_at(since=mended))
            return True, (
                f"no version in 60 s with {up} of 3 keepers up, after gaps of {gaps} s at earlier deaths; `status` had live={status['live']} "
                f"and error={status.get('error')}; one came {c.longest_gap(mended):.0f} s after the disk was fast again"
            )
        gaps.append(round(c.longest_gap(killed), 1))
        c.restart(f"keeper-{node}")
    return False, f"the deaths left gaps of {gaps} s"


main(judge)
