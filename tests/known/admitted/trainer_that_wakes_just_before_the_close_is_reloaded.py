"""A trainer that wakes between a deadline's restore and the close has its training overwritten, with no error.

Promised (reference/training.md): if a trainer "holds training that the run has undone, `batches` raises `HeadraceError` and the model is left as it is".
Happens: in the simulator, the only trainer is paused through the deadline of a stop, so the run goes back to its checkpoint. It wakes before the run is closing.
It loads that checkpoint over the only copy of its training, and is dismissed with the final version, so its loop ends as usual.
Cause: protocol/session.py reloads a trainer after any restore. No assignment says that the run will close without training again.
`control`: it wakes after the close, and keeps its version. `batches` raises for that.
"""

import contextlib
import io
import sys

import _tools as tools


def judge(_):
    from headrace.core.records import Phase
    from tests.protocol.script import story

    with contextlib.redirect_stdout(io.StringIO()), story(homes=(0,), lost_after_s=1.0) as run:
        run.train(10)
        run.keep_busy("trainer-0", 0.01)
        run.pause("trainer-0")
        machine = run.loop("trainer-0").driver.machine
        held = machine.version
        run.stop(deadline_s=1.0)
        run.site.truth.undo_from = run.now + 1
        run.until("it is undone", lambda: run.restores, 20)
        closing = run.catch_swap(lambda pointer: pointer.phase is Phase.CLOSING)
        if "control" not in sys.argv:
            run.resume("trainer-0")
        run.wait(0.3)
        closing.release()
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 10)
        run.resume("trainer-0")
        run.until("it is dismissed", lambda: machine.dismissed)
    saw = f"it had version {held}, the run went back to {run.restores[0]}, and it ends with {machine.version}"
    return machine.version != held, saw


if __name__ == "__main__":
    tools.main(judge)
