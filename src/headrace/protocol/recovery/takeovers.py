"""A retrain: new trainers take the run over from the old ones, with a state of the user's choice.

The leader has no order to remember. Each new trainer carries the request, and offers first weights with it
(replica/first_weights.py). For as long as such an offer stands:

    1. no round is planned
    2. the current version is committed, or restored if nobody holds it, unless neither can be done
    3. one new trainer is told which checkpoint to load, and saves its state
    4. one swap makes that state the next version, with its commit and its model

Only the swap changes anything, and stagers dismiss the old trainers once they see it. So if the new trainers
die before it, the old ones go on, and a new leader finds the offer in the statuses and begins again.
"""

from typing import NamedTuple

from msgspec.structs import replace

from headrace.core.messages import Status
from headrace.core.stored.records import KeptCheckpoint, Retraining, RetrainRequest
from headrace.protocol.log.commit_log import CommitLog

MOST_ABANDONED = 4


class Takeover(NamedTuple):
    request: RetrainRequest
    source: KeptCheckpoint | None  # None for weights from outside the run, or a version that is not kept

    @property
    def is_sound(self) -> bool:
        return self.source is not None or not self.request.is_of_a_checkpoint

    @property
    def continues(self) -> int:
        """See `Decision`."""
        return self.source.version if self.source else -1

    @property
    def is_untrained(self) -> bool:
        return bool(self.source.commit.untrained) if self.source else self.request.source == "scratch"

    def record(self, version: int, latest: KeptCheckpoint) -> Retraining:
        """What its commit will say, as this version, after that checkpoint."""
        undone = self.source.commit.retraining.undone if self.source else ()
        abandoned = latest.commit.retraining.abandoned
        if self.continues + 1 < version:
            undone = (*undone, (self.continues + 1, version))
        if self.continues != latest.version:
            abandoned = (*abandoned, latest.version)[-MOST_ABANDONED:]
        return Retraining(self.request, version, undone, abandoned)


def after_replacement(version: int, latest: KeptCheckpoint) -> Retraining:
    """`replace_weights` undoes what a retrain from a file would. It dismisses nobody, and takes no number."""
    before = latest.commit.retraining
    return replace(Takeover(before.request, None).record(version, latest), version=before.version)


def takeover_in(status: Status, commit_log: CommitLog) -> Takeover | None:
    """That which this stager's foremost new trainer asks for, if the run has yet to make it."""
    request, kept = status.offer.weights and status.offer.weights.request, commit_log.pointer.history
    if not request or request.number <= commit_log.pointer.retrains or not kept:
        return None
    wanted = kept[-1].version if request.source == "latest" else request.source
    return Takeover(request, next((each for each in kept if each.version == wanted), None))
