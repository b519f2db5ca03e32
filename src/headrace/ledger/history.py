"""The history of versions and checkpoints on record, and which versions survive all restores.

The surviving history is found from its end: an update follows the version before it, and a restore or
a retrain follows its checkpoint, so whatever lies between is never visited, earlier restores included.
"""

import json
import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from typing import Any, NamedTuple

from headrace.core.stored import records
from headrace.core.stored.eras import Portion, Steps
from headrace.ledger.facts import Facts
from headrace.ledger.fold import Summary


class ContributionInfo(NamedTuple):
    trainer: int
    number: int
    samples: int
    loss: float


class VersionInfo(NamedTuple):
    version: int
    time: float
    restores: int | None
    survives: bool
    state: int | None  # None until a later record tells it
    loss: float | None  # None for a restore
    contributions: list[ContributionInfo]
    metrics: dict[str, float]  # the user's own, averaged over those contributions


class CommitInfo(NamedTuple):
    version: int
    state: int
    time: float


class HeldOutLoss(NamedTuple):
    version: int
    loss: float  # the mean over all trainers' evaluations at that version
    samples: int
    survives: bool
    steps: tuple[Steps, ...]  # those of its samples: see Evaluated
    missing: (
        tuple[Portion, ...] | None
    )  # held out, but forgotten or left out. None in an older release's run.


class NamedScore(NamedTuple):
    version: int
    name: str
    value: float
    survives: bool


class Survivors:
    """The versions in the history that leads to `version`."""

    def __init__(self, summary: Summary, version: int) -> None:
        self._ranges: list[range] = []
        self.has_begun_anew = False  # a retrain has left out all that came before it
        self._summary = summary
        self.forks = [run.first for run in summary.versions]
        self.retrains = [run.first for run in summary.versions if run.continues is not None]
        trained_from = next((run.first for run in summary.versions if run.last > run.first), version)
        for run in reversed(summary.versions):
            if run.first <= version:
                self._ranges.append(range(run.first, min(run.last, version) + 1))
                self.has_begun_anew = run.continues == -1
                if run.restores == run.first and run.first <= trained_from:  # any before never trained
                    break
                version = records.version_before(run.first, run.restores, run.continues)

    def __contains__(self, version: int) -> bool:
        return any(version in versions for versions in self._ranges)

    def stands(self, version: int) -> bool:
        """Whether its weights survive. A restore only gives its checkpoint a new number."""
        run = self._summary.versions[bisect_right(self.forks, version) - 1]
        is_restore = run.first == version and run.continues is None
        return version in self or (is_restore and run.restores is not None and run.restores in self)

    def retrain_before(self, version: int) -> int:
        return max((each for each in self.retrains if each < version), default=-1)

    def latest_up_to(self, version: int) -> int:
        return max((min(each[-1], version) for each in self._ranges if each.start <= version), default=0)


class History:
    """One pass over a ledger's events. It keeps a little for each version, and nothing for a gradient."""

    def __init__(self, facts: Facts, surviving: Survivors) -> None:
        self._facts, self.surviving, self.latest = facts, surviving, facts.summary.latest
        self.decisions: list[records.Decision] = []
        self.commits: list[records.Commit] = []
        self.trainer_events: list[records.TrainerEvent] = []
        self.scores: dict[int, records.Evaluated] = {}  # by version, pooled
        self._reports: list[records.Scored] = []
        self.stalls: list[records.Stalled] = []
        self.relayed: list[records.Relayed] = []
        self.flaws: list[str] = []
        self.repeats: list[tuple[int, int, int]] = []
        loads: set[tuple[int, int, int]] = set()
        scores: dict[tuple[int, int], records.Evaluated] = {}  # by version and digest
        given: list[records.Evaluated] = []
        for events in facts.events():
            self.decisions += [e.decision for e in events.timeline if isinstance(e, records.Version)]
            self.commits += [entry for entry in events.timeline if isinstance(entry, records.Commit)]
            self._reports += events.reports
            self.stalls += events.stalls
            self.relayed += events.relayed
            self.flaws += events.flaws
            self.repeats += events.repeats
            given += events.scores
            for event in events.trainer_events:
                # A load is usually written twice: by the stager, and with the trainer's next contribution.
                if event.what == "loaded":
                    if (load := (event.trainer, event.version, event.state)) in loads:
                        continue
                    loads.add(load)
                self.trainer_events.append(event)
        for score in (each for each in records.each_once(given) if math.isfinite(each.loss)):
            earlier = scores.get(key := (score.version, score.state))
            scores[key] = earlier.pooled(score) if earlier else score

        # Each digest that was given for a version, and who gave it first.
        self.states: defaultdict[int, dict[int, str]] = defaultdict(dict)
        saved = {commit.file.number: commit.state for commit in self.commits}
        for commit in self.commits:
            self.states[commit.file.number].setdefault(commit.state, "its checkpoint")
        for decision in self.decisions:
            if decision.restores is None:
                self.states[decision.version - 1].setdefault(decision.base_state, "the next update")
            elif decision.restores in saved:
                self.states[decision.version].setdefault(saved[decision.restores], "the checkpoint restored")
        for event in self.trainer_events:
            if event.what == "loaded" and event.state:
                self.states[event.version].setdefault(event.state, f"the snapshot that {event.name} loaded")
        for commit in self.commits:
            if commit.overrules:  # all that was built on any other digest is undone
                self.states[commit.file.number] = {commit.state: "its checkpoint"}
        for (version, state), score in scores.items():
            if state in (0, next(iter(self.states.get(version, ())), state)):  # or its replica was outvoted
                earlier = self.scores.get(version)
                self.scores[version] = earlier.pooled(score) if earlier else score

    def timeline(self) -> Iterator[records.Version | records.Commit | records.Lost | records.PhaseChange]:
        """Read afresh each time, since the partial sums of a long run would not fit in memory."""
        for events in self._facts.events():
            yield from events.timeline

    def entries(self) -> Iterator[records.Version]:
        return (entry for entry in self.timeline() if isinstance(entry, records.Version))

    def versions(self) -> list[VersionInfo]:
        return [self.describe(entry) for entry in self.entries()]

    def hyperparameters(self) -> dict[int, dict[str, Any]]:
        """By the first version of each stretch, undone ones included. A restore's repeat is left out."""
        changes, fingerprint = {}, 0
        for decision in self.decisions:
            if decision.hyperparameters and decision.fingerprint != fingerprint:
                changes[decision.version], fingerprint = (
                    _settings(decision.hyperparameters),
                    decision.fingerprint,
                )
        return changes

    def held_out_losses(self) -> list[HeldOutLoss]:
        return [
            HeldOutLoss(
                version, score.loss, score.samples, self.surviving.stands(version), score.steps, score.missing
            )
            for version, score in sorted(self.scores.items())
            if version <= self.latest  # an event batch can be filed ahead of its version
        ]

    def named_scores(self) -> list[NamedScore]:
        pooled: dict[tuple[int, str], records.MeanScore] = {}
        evaluations = (records.Scored(each.version, each.scores) for each in self.scores.values())
        for entry in (*evaluations, *self._reports):
            for name, score in records.scores_in(entry):
                earlier = pooled.get(key := (score.version, name))
                pooled[key] = earlier.pooled(score) if earlier else score
        return [
            NamedScore(version, name, score.value, self.surviving.stands(version))
            for (version, name), score in sorted(pooled.items())
            if version <= self.latest
        ]

    def describe(self, entry: records.Version) -> VersionInfo:
        decision = entry.decision
        return VersionInfo(
            decision.version,
            entry.time,
            decision.restores,
            self.surviving.stands(decision.version),
            next(iter(self.states.get(decision.version, ())), None),
            decision.loss if decision.restores is None else None,
            [
                ContributionInfo(c.trainer, c.number, c.samples, c.loss)
                for b in entry.partials
                for c in b.contributions
            ],
            dict(decision.metrics),
        )


def _settings(text: str) -> dict[str, Any]:
    """A trainer wrote the text, and nobody has looked into it since."""
    try:
        return dict(json.loads(text))
    except (ValueError, TypeError, RecursionError):
        return {}
