"""Committed first weights are replaced by a joiner's, if their holder dies with the leader and its stager.

Promised (C1): a committed version is in the final model, after any crash.
Happens: in the simulator, the only trainer gives the run its first weights. Before any step it is killed, with its stager and the leader. A trainer with other weights joins, and those are taken.
Cause: protocol/recovery/checkpoint_schedule.py, `weights_may_change`. No process remembers a holder, so this looks like a run that is started again with corrected weights (bug 363).
`control`: the stager lives on.
"""

import contextlib
import io
import sys

import _tools as tools


def judge(_):
    from tests.protocol.script import story

    with contextlib.redirect_stdout(io.StringIO()), story(homes=(0,), has_trained=False) as run:
        run.until("the feeder is up", lambda: run.site.posts["feeder-0"].process)
        run.pause("feeder-0")
        run.until("there are first weights", lambda: run.site.truth.pointer and run.committed == 0)
        run.wait(1)
        first = run.loop("trainer-0").replica.digest()
        run.kill("trainer-0", run.leader)
        run.wait(1)
        run.restart(*(() if "control" in sys.argv else ("stager-0",)))
        run.wait(8)
        run.start("trainer-0")  # with other weights
        run.wait(3)
        loop = run.loop("trainer-0")
        assert loop.driver.version >= 0
        is_kept = loop.replica.digest() == first
    return not is_kept, f"the joiner has {'the committed' if is_kept else 'its own'} first weights"


if __name__ == "__main__":
    tools.main(judge)
