"""The versions and checkpoints on record, and which versions survive.

The surviving history is found from its end: an update follows the version before it, and a restore
follows its checkpoint, so whatever lies between is never visited, earlier restores included.
"""

from collections import defaultdict
from typing import NamedTuple

from headrace.core import records
from headrace.ledger.fold import Fold


class Contribution(NamedTuple):
    trainer: int
    number: int
    samples: int
    loss: float


class Version(NamedTuple):
    version: int
    time: float
    restores: int | None
    survives: bool
    state: int | None  # None until a later record tells it
    loss: float | None  # None for a restore
    contributions: list[Contribution]


class Commit(NamedTuple):
    version: int
    state: int
    time: float


class HeldOutLoss(NamedTuple):
    version: int
    loss: float  # the mean over all trainers' exams at that version
    samples: int
    survives: bool


class History:
    def __init__(self, fold: Fold, crashed: bool) -> None:
        """A run that `crashed` can only go on from its latest checkpoint."""
        self.entries = [entry for entry in fold.timeline if isinstance(entry, records.Version)]
        self.commits = [entry for entry in fold.timeline if isinstance(entry, records.Commit)]
        self.committed = self.commits[-1].file.number if self.commits else -1
        self.latest = self.entries[-1].decision.version if self.entries else -1
        self._scores = fold.scores

        self.surviving: set[int] = set()
        at = self.committed if crashed else self.latest
        for decision in (entry.decision for entry in reversed(self.entries)):
            if decision.version <= at:
                self.surviving.add(decision.version)
                at = decision.version - 1 if decision.restores is None else decision.restores

        # Each digest that was given for a version, and who gave it first.
        self.states: defaultdict[int, dict[int, str]] = defaultdict(dict)
        saved = {commit.file.number: commit.state for commit in self.commits}
        for commit in self.commits:
            self.states[commit.file.number].setdefault(commit.state, "its checkpoint")
        for decision in (entry.decision for entry in self.entries):
            if decision.restores is None:
                self.states[decision.version - 1].setdefault(decision.base_state, "the next update")
            elif decision.restores in saved:
                self.states[decision.version].setdefault(saved[decision.restores], "the checkpoint restored")
        for event in fold.trainer_events:
            if event.what == "loaded" and event.state:
                self.states[event.version].setdefault(event.state, f"the snapshot that {event.name} loaded")

    def versions(self) -> list[Version]:
        return [self._describe(entry) for entry in self.entries]

    def held_out_losses(self) -> list[HeldOutLoss]:
        return [
            HeldOutLoss(version, score.loss, score.samples, version in self.surviving)
            for version, score in sorted(self._scores.items())
            if version <= self.latest  # a page can be filed ahead of its version
        ]

    def _describe(self, entry: records.Version) -> Version:
        decision = entry.decision
        return Version(
            decision.version,
            entry.time,
            decision.restores,
            decision.version in self.surviving,
            next(iter(self.states.get(decision.version, ())), None),
            decision.loss if decision.restores is None else None,
            [
                Contribution(c.trainer, c.number, c.samples, c.loss)
                for b in entry.bundles
                for c in b.contributions
            ],
        )
