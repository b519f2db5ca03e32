"""N10. A run that shares a simulation loses samples as `lagged` in a delay that a run alone would ride out.

Promise: a light load with no faults drops nothing.

What happens, with a real rank and feeders whose network is played: one run takes nothing for as long as two
thirds of the ring last, as when its stager gets no core. In the control it is the only run.

Cause: the other half of the ring is kept for the runs that are not behind (ring/claims.py).
"""

from _rig import CONTROL, main


def check(top):
    from tests.fanout.test_claims import Node, total

    node = Node(0, steps_of_room=24, slots=1024)
    late = [node.attach() for _ in range(1 if CONTROL else 2)][-1]
    late.sends = False
    node.advance(16)
    fates = total(node.finish()[-1])
    return fates["lagged"] + fates["ring_full"] > 0, f"the late run's samples: {dict(fates)}"


main(check)
