"""2017. A decided version is undone if every node that has its update loses its trainers too.

Promise (docs/reference/guarantees.md, P3): a trainer is told which version its gradient is in.

What happens, in the simulator: two nodes of three have the mean, and die whole while etcd decides the version. The third
lives, and its gradient is in that version, which is then undone. In the control their trainers survive.

Cause: the leader decides on two copies (I9), and the keepers are sent none.
"""

from _rig import CONTROL, main


def check(top):
    from headrace.core.messages import Slice
    from headrace.protocol.round.attempt import MEAN
    from tests.protocol.script import story

    with story(homes=(0, 1, 2), slices=3) as run:
        run.train(2)
        hold = run.hold(Slice, lambda piece: piece.stage == MEAN, to="stager-2")
        run.until("the mean is on its way", lambda: hold.caught)
        swap = run.catch_decision()
        run.restart("stager-0", "stager-1", *([] if CONTROL else ["trainer-0", "trainer-1"]))
        swap.release()
        run.train(3, within_s=30)
        return bool(run.restores), f"the run went back to {run.restores}"


main(check)
