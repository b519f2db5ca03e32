"""A stager that was declared lost comes back under a new id, in the same process, with the same reservoirs.

The ledger has written off its fresh samples. But no fate depends on those that were used or held out, so the
new incarnation's parts take them over as they are, and no block is copied or even looked at. It compares its
first assignment with the former's last, and so heeds each restore and retrain that it missed as a paused
stager would (I13). Orders to forget come to every newcomer.

It keeps nothing once the run has begun to close, since its samples may then be in a save. It keeps nothing
for another job or history either, but only its first assignment shows that, so it then begins yet again.

Trainers may go on reading and writing what the former had lent them until they notice that it has gone, which
takes a busy one minutes. So that memory is not used again until each has attached anew, or has died (I10).
"""

from typing import NamedTuple

from headrace.core.messages import Assignment
from headrace.core.messages.testimony import Testimony
from headrace.core.stored.records import run_in
from headrace.stager.training.trainers import RETAIN_S, Trainers
from headrace.stager.view import View


class LastKnown(NamedTuple):
    """What the reservoirs that are taken over are up to date with."""

    assignment: Assignment
    testimony: Testimony

    def leads_to(self, later: Assignment) -> bool:
        earlier, run = self.assignment, later.recovery
        return (
            earlier.samples.past.job == later.samples.past.job
            and run_in(earlier.recovery.founding) == run_in(run.founding)
            and self.testimony.version <= (later.decision.version if later.decision else -1)
            and not self.testimony.is_of_a_lost_history(run.terms)
        )


class Thaw:
    def __init__(self, view: View, trainers: Trainers) -> None:
        self._view, self._trainers = view, trainers
        self._at = view.clock() + RETAIN_S

    def tick(self) -> None:
        if (now := self._view.clock()) >= self._at:
            self._view.memory.thaw()
        elif not self._trainers.are_all_attached:
            self._at = now + RETAIN_S
