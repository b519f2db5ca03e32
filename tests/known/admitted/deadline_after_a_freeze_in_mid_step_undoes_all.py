"""Most trainers are frozen just before they apply an update, and a stop's deadline undoes all since the last commit.

Promised (`headrace.stop`): at the deadline, only what no answering trainer holds is undone.
Happens: in the simulator, two trainers of three are frozen after their gradients have counted. The third applies that update, which nobody confirms. The run closes at its last commit.
Cause: a stager keeps the version before only if fewer than half of the replicas had a gradient in the update (protocol/recovery/donor.py). Keeping it always would take a copy of the state in every step.
`control`: the two are frozen while they compute, so the version before is kept and committed.
"""

import contextlib
import io
import sys

import _tools as tools


def judge(_):
    from headrace.core.records import Phase
    from tests.protocol.script import story

    with contextlib.redirect_stdout(io.StringIO()), story(lost_after_s=1.0) as run:
        run.train(10)
        run.wait(0.05)
        swap = None if "control" in sys.argv else run.catch_decision()
        confirmed = run.version
        run.pause("trainer-1", "trainer-2")
        if swap:
            swap.release()
        run.wait(1.0)
        run.stop(deadline_s=1.0)
        run.site.truth.undo_from = run.now + 1
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 10)
    return (
        run.committed < confirmed,
        f"all had version {confirmed}, and it closed at checkpoint {run.committed}",
    )


if __name__ == "__main__":
    tools.main(judge)
