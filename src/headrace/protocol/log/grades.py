"""Puts versions in order of merit, from their losses on the same held-out samples.

Two held-out losses cannot be compared: each is of its own few samples, and the later has later steps. So
after a checkpoint a trainer also scores the samples that an earlier version was scored on
(stager/samples/panels.py). If it does a tenth better on them, its *grade* is a tenth below that version's.
Versions that are linked in this way make a *series*.

Those samples are only in the stagers' memory, so a resume, a restart or an order to forget can leave a
version with no link. The run still has one scale: at such a *seam* a version takes the grade of the last one
before it, unless their held-out losses differ by more than luck could. See journal/one-scale.md.

It is part of the log state, so it outlives leaders.
"""

import math
from statistics import median

from msgspec import Struct, field

from headrace.core.monitoring.measures import MOST_WEIGHT
from headrace.core.stored.records import Comparison, Evaluated, Grade

MOST_VERSIONS = 16
MOST_LINKS = 4  # from one version. There are several only if some trainer missed the last comparison.
ANCHORS = 3  # the versions from before a seam that say how a loss is restated
LUCK = 2.0  # the factor by which two draws of held-out samples may differ, by chance or by their later steps


class _Compared(Struct, array_like=True):
    grade: Grade
    links: dict[int, Comparison]  # by the earlier version, each pooled over its trainers
    loss: float = 0.0  # its held-out loss, pooled likewise
    samples: int = 0  # 0 if that loss was not finite, and up to format 8


class Grades(Struct, array_like=True):
    versions: dict[int, _Compared] = field(default_factory=dict)  # the latest few
    lowest: float | None = None  # of the grades that have left `versions`

    def of(self, version: int) -> Grade | None:
        return self.versions[version].grade if version in self.versions else None

    def enter(self, score: Evaluated) -> None:
        version, comparison = score.version, score.comparison
        if not (comparison and math.isfinite(comparison.then) and math.isfinite(comparison.now)):
            return
        own = self.versions.setdefault(version, _Compared(Grade(version, version, comparison.now), {}))
        if score.samples > 0 and math.isfinite(score.loss):
            share = score.samples / (own.samples + score.samples)
            own.loss = (1 - share) * own.loss + share * score.loss
            own.samples = min(own.samples + score.samples, MOST_WEIGHT)
        if comparison.since < version and comparison.since in self.versions:
            if known := own.links.get(comparison.since):
                own.links[comparison.since] = _pooled(known, comparison)
            elif len(own.links) < MOST_LINKS:
                own.links[comparison.since] = comparison
        if links := [(self.versions[v].grade, link) for v, link in own.links.items() if v in self.versions]:
            earlier, link = max(links, key=lambda each: (-each[0].series, each[1].samples))
            own.grade = Grade(version, earlier.series, _restated(earlier.loss, link.then, link.now))
        elif not own.links:
            loss = own.loss if own.samples else comparison.now
            own.grade = Grade(version, version, self._across_a_seam(version, loss))
        if len(self.versions) > MOST_VERSIONS:
            gone = self.versions.pop(min(self.versions)).grade.loss
            self.lowest = gone if self.lowest is None else min(self.lowest, gone)

    def _across_a_seam(self, version: int, loss: float) -> float:
        """Its held-out loss is restated as those before it were. The median stands against one spike.

        A leap beyond the run's best is not believed: spoilt samples have more likely been forgotten.
        """
        before = [self.versions[each] for each in sorted(self.versions) if each < version]
        if not (anchors := [each for each in before if each.samples][-ANCHORS:]):
            return loss
        estimate = median(_restated(each.grade.loss, each.loss, loss) for each in anchors)
        if _is_within_luck(estimate, last := before[-1].grade.loss):
            return last
        best = min([each.grade.loss for each in before] + ([] if self.lowest is None else [self.lowest]))
        return max(estimate, best)


def _is_within_luck(one: float, other: float) -> bool:
    return abs(one - other) <= (LUCK - 1) * min(abs(one), abs(other))


def _pooled(first: Comparison, second: Comparison) -> Comparison:
    share = second.samples / (samples := first.samples + second.samples)
    then = (1 - share) * first.then + share * second.then
    now = (1 - share) * first.now + share * second.now
    return Comparison(first.since, then, now, min(samples, MOST_WEIGHT))


def _restated(earlier: float, then: float, now: float) -> float:
    """By the ratio, since other samples may be harder by any factor. Where the signs differ there is none."""
    if then and earlier / then > 0:
        return earlier * (now / then)
    return earlier + now - then
