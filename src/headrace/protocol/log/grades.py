"""Puts versions in order of merit, from their losses on the same held-out samples.

Two held-out losses cannot be compared: each is of its own few samples, and the later has later steps. So
after a checkpoint a trainer also scores the samples that an earlier version was scored on
(stager/samples/panels.py). If it does a tenth better on them, its *grade* is a tenth below that version's.
Versions that are linked in this way make a *series*. Those samples are only in the stagers' memory, so a new
series begins when all stagers are new. See journal/comparing-checkpoints.md.

It is part of the log state, so it outlives leaders.
"""

import math

from msgspec import Struct, field

from headrace.core.monitoring.measures import MOST_WEIGHT
from headrace.core.stored.records import Comparison, Grade

MOST_VERSIONS = 16
MOST_LINKS = 4  # from one version. There are several only if some trainer missed the last comparison.


class _Compared(Struct, array_like=True):
    grade: Grade
    links: dict[int, Comparison]  # by the earlier version, each pooled over its trainers


class Grades(Struct, array_like=True):
    versions: dict[int, _Compared] = field(default_factory=dict)  # the latest few

    def of(self, version: int) -> Grade | None:
        return self.versions[version].grade if version in self.versions else None

    def enter(self, version: int, comparison: Comparison) -> None:
        if not (math.isfinite(comparison.then) and math.isfinite(comparison.now)):
            return
        first = _Compared(Grade(version, version, comparison.now), {})
        own = self.versions.setdefault(version, first)
        if comparison.since < version and comparison.since in self.versions:
            if known := own.links.get(comparison.since):
                own.links[comparison.since] = _pooled(known, comparison)
            elif len(own.links) < MOST_LINKS:
                own.links[comparison.since] = comparison
        if links := [(self.versions[v].grade, link) for v, link in own.links.items() if v in self.versions]:
            earlier, link = max(links, key=lambda each: (-each[0].series, each[1].samples))
            own.grade = Grade(version, earlier.series, _restated(earlier.loss, link))
        if len(self.versions) > MOST_VERSIONS:
            del self.versions[min(self.versions)]


def _pooled(first: Comparison, second: Comparison) -> Comparison:
    share = second.samples / (samples := first.samples + second.samples)
    then = (1 - share) * first.then + share * second.then
    now = (1 - share) * first.now + share * second.now
    return Comparison(first.since, then, now, min(samples, MOST_WEIGHT))


def _restated(earlier: float, link: Comparison) -> float:
    """By the ratio, since other samples may be harder by any factor. Where the signs differ there is none."""
    if link.then and earlier / link.then > 0:
        return earlier * (link.now / link.then)
    return earlier + link.now - link.then
