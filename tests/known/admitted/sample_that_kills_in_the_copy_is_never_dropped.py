"""A sample that gets its trainer killed while the batch is being copied is served again and again.

Promised: a sample that keeps killing its trainers is dropped, at the third death.
Happens: in a protocol story, a trainer dies whenever it copies one certain sample, as if for lack of memory. With
`control` it dies a moment later, when it has taken the batch.
Cause: a death counts only against batches that were taken (`TrainerSession._untaken`), and a trainer says nothing
before its copy. So the stager cannot tell it from one that was suspended, and killed with a batch unread.
"""

import sys
from unittest.mock import patch

import _tools as tools

from tests.protocol.script import story
from tests.protocol.test_fatal_sample import poisoned
from tests.simulator.training import TrainingLoop


def deaths_in_the_copy(run):
    copy, poison, deaths = TrainingLoop._copy, [], []

    def copy_or_die(loop, ref, *more):
        spans = [part.span for part in ref.parts if part.fresh]
        poison.extend(spans[: not poison])
        if any(each.put == span.put and span.lo <= each.lo < span.hi for each in poison for span in spans):
            deaths.append(run.now)
            loop._process.exit()
        return copy(loop, ref, *more)

    with patch.object(TrainingLoop, "_copy", copy_or_die):
        run.restart("trainer-0")  # so that it copies by the patch
        run.wait(20)
    return deaths


def judge(_):
    with story(homes=(0,), put_samples=2, step_s=0.5) as run:
        if "control" in sys.argv:
            with poisoned(run) as (_, deaths):
                run.wait(20)
        else:
            deaths = deaths_in_the_copy(run)
    if not deaths:
        raise tools.CannotTell("nobody died")
    return len(deaths) > 3, f"one sample killed {len(deaths)} trainers in 20 s"


tools.main(judge)
