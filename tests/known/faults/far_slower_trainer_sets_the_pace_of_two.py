"""8044. Of two nodes, a far slower trainer sets the other's pace.

Promise: "One slow, lossy or throttled node, link or keeper does not set the others' pace."

What happens, in the simulator: one trainer's gradients come to take a hundred times as long, and the log of updates
is short. In the control there is a third node.

Cause: it is the only one that can check the other's steps, so rounds wait before it would lose an update
(protocol/round/checkers.py). Without that wait, a wrong step could be committed.
"""

from _rig import CONTROL, main


def check(top):
    from tests.protocol.script import story

    def pace(seconds):
        first = run.version
        run.wait(seconds)
        return (run.version - first) / seconds

    with story(homes=tuple(range(2 + CONTROL)), compute_s=0.02, update_log_mb=1e-6) as run:
        before = pace(2)
        run.loop("trainer-1").slowness = 100
        run.wait(10)
        after = pace(10)
    return after < 0.7 * before, f"{before:.1f} versions a second, and then {after:.1f}"


main(check)
