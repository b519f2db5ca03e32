"""While the keepers go on running, a script whose first weights were corrected is handed the old ones.

Promised (bugs 363 and 723): a run that has never trained takes a corrected model, with the new trainer's first weights.
Happens: in the simulator, the only trainer gives the run its first weights and ends before any step. It is started again with others, and loads the first.
Cause: protocol/recovery/checkpoint_schedule.py, `weights_may_change`. Once a leader has seen a trainer hold the first weights, another is taken for a joiner that drew its own at random.
`control`: the keepers and the stager are restarted as well.
"""

import contextlib
import io
import sys

import _tools as tools


def judge(_):
    from tests.protocol.script import KEEPERS, story

    with contextlib.redirect_stdout(io.StringIO()), story(homes=(0,), has_trained=False) as run:
        run.until("the feeder is up", lambda: run.site.posts["feeder-0"].process)
        run.pause("feeder-0")
        run.until("there are first weights", lambda: run.site.truth.pointer and run.committed == 0)
        run.wait(1)
        mistaken = run.loop("trainer-0").replica.digest()
        run.kill("trainer-0")
        run.wait(1)
        run.restart(*((*KEEPERS, "stager-0") if "control" in sys.argv else ()))
        run.wait(8)
        run.start("trainer-0")  # with other weights
        run.wait(3)
        loop = run.loop("trainer-0")
        assert loop.driver.version >= 0
        is_ignored = loop.replica.digest() == mistaken
    return is_ignored, f"the corrected trainer has {'the old' if is_ignored else 'its own'} first weights"


if __name__ == "__main__":
    tools.main(judge)
