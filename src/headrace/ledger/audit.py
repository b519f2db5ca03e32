"""The five promises, as far as a run's own records can break them. Each check yields sentences."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from itertools import chain, islice
from typing import NamedTuple

from pyroaring import BitMap

from headrace.core.holdout import Holdout
from headrace.core.records import Commit, Decision, Lost, Phase, PhaseChange, Reason, Version
from headrace.core.tickets import Lot
from headrace.ledger.fates import Fate
from headrace.ledger.fold import Fold, LotFacts, describe_lot
from headrace.ledger.history import History

MAX_BLOCK_MS = 500
MOST_SENTENCES = 20  # for each promise


class Violation(NamedTuple):
    promise: str
    sentence: str

    def __str__(self) -> str:
        return f"{self.promise}: {self.sentence}"


class Block(NamedTuple):
    """How long a step held up a rank."""

    rank: int
    step: int
    raw_ms: float
    unexcused_ms: float  # less its waits for a core


def audit(
    fold: Fold, history: History, counts: Mapping[Lot, Counter[Fate]], holdout: Holdout
) -> list[Violation]:
    checks: dict[str, Iterable[str]] = {
        "P1": chain(_long_blocks(fold), _unaccounted(counts)),
        "P2": chain(
            fold.flaws,
            _missing_pages(fold),
            _bundles_of_the_lost(fold),
            _second_fates(fold),
            _leaks(fold, holdout),
        ),
        "P3": chain(_misnumbered(history), _rival_states(history)),
        "P4": _bad_commits(fold),
        "P5": _bad_contributions(history),
    }
    violations = []
    for promise, check in checks.items():
        sentences = iter(check)
        violations += [Violation(promise, sentence) for sentence in islice(sentences, MOST_SENTENCES)]
        if more := sum(1 for _ in sentences):
            violations.append(Violation(promise, f"There are {more} more violations of this promise."))
    return violations


def blocks(fold: Fold) -> Iterator[Block]:
    """A step may have several, each a lower bound."""
    for row in fold.stalls:
        yield Block(row.rank, row.step, row.blocked_ms, 0.0 if row.raw else row.blocked_ms)
    for lot, facts in fold.lots.items():
        if put := facts.offered:
            yield Block(lot.rank, lot.step, put.blocked_ms, put.blocked_ms - put.excused_ms)


def _long_blocks(fold: Fold) -> Iterator[str]:
    by_step: defaultdict[tuple[int, int], list[Block]] = defaultdict(list)
    for block in blocks(fold):
        if not block.raw_ms <= MAX_BLOCK_MS:
            by_step[block.rank, block.step].append(block)
    for (rank, step), long in by_step.items():
        raw_ms, unexcused_ms = max(b.raw_ms for b in long), max(b.unexcused_ms for b in long)
        if not unexcused_ms <= MAX_BLOCK_MS:
            yield (
                f"The simulation was blocked for {raw_ms:.0f} ms at rank {rank}, step {step}: "
                f"{unexcused_ms:.0f} ms, less its waits for a core."
            )


def _unaccounted(counts: Mapping[Lot, Counter[Fate]]) -> Iterator[str]:
    for lot, by_fate in counts.items():
        for fate, count in by_fate.items():
            if fate.state == "unaccounted":
                where = f"last held by {fate.process}" if fate.process else "in no row"
                yield f"{count} samples of {describe_lot(lot)} are unaccounted for, {where}."


def _missing_pages(fold: Fold) -> Iterator[str]:
    for writer, pages in fold.pages.items():
        if max(pages) != len(pages):
            yield f"{max(pages) - len(pages)} pages of {fold.describe(writer)} are missing."


def _bundles_of_the_lost(fold: Fold) -> Iterator[str]:
    lost = set()
    for entry in fold.timeline:
        if isinstance(entry, Lost):
            lost.add(entry.process)
        elif isinstance(entry, Version):
            for stager in {bundle.stager for bundle in entry.bundles} & lost:
                version, name = entry.decision.version, fold.describe(stager)
                yield f"Version {version} has a bundle from {name}, which had been declared lost."


def _second_fates(fold: Fold) -> Iterator[str]:
    sizes: dict[tuple[int, int, int, str], int] = {}
    for lot, facts in fold.lots.items():
        if (
            size := sizes.setdefault((lot.rank, lot.incarnation, lot.step, lot.kind), lot.count)
        ) != lot.count:
            yield f"The lot of {describe_lot(lot)} has both {size} and {lot.count} samples."
        for count, what in _overlaps(facts):
            yield f"{count} samples of {describe_lot(lot)} were {what}."


def _overlaps(facts: LotFacts) -> Iterator[tuple[int, str]]:
    used = BitMap()
    for lo, hi, version in facts.used:
        if again := used.range_cardinality(lo, hi):
            yield again, f"used fresh a second time in version {version}"
        used.add_range(lo, hi)
    by_reason: defaultdict[Reason, BitMap] = defaultdict(BitMap)
    for lo, hi, reason in facts.dropped:
        by_reason[reason].add_range(lo, hi)
    dropped = BitMap()
    for reason, tickets in by_reason.items():
        if both := used.intersection_cardinality(tickets):
            yield both, f"both used and dropped as {reason}"
        if twice := dropped.intersection_cardinality(tickets):
            yield twice, f"dropped as {reason} and for another reason too"
        dropped |= tickets
    if both := sum(dropped.range_cardinality(lo, hi) for lo, hi in facts.held_out):
        yield both, "both held out and dropped"


def _leaks(fold: Fold, holdout: Holdout) -> Iterator[str]:
    """Whether the settings or the records say so, and in any incarnation. Only used samples are replayed."""
    reported = {(lot.rank, lot.step) for lot, facts in fold.lots.items() if facts.held_out}
    for lot, facts in fold.lots.items():
        if facts.used and (lot in holdout or (lot.rank, lot.step) in reported):
            _, _, version = facts.used[0]
            yield f"Samples of {describe_lot(lot)} are held out, yet in a gradient of version {version}."


def _misnumbered(history: History) -> Iterator[str]:
    due = 0
    for entry in history.entries:
        version = entry.decision.version
        if version != due:
            yield f"Version {version} comes where version {due} is due."
        due = version + 1


def _rival_states(history: History) -> Iterator[str]:
    for entry in history.entries:
        if any(bundle.state != entry.decision.base_state for bundle in entry.bundles):
            yield f"Version {entry.decision.version} has a gradient that was computed from other weights."
    for version, states in history.states.items():
        if len(states) > 1:
            listed = ", ".join(f"{state:016x} by {source}" for state, source in states.items())
            yield f"Version {version} has several states: {listed}."


def _bad_commits(fold: Fold) -> Iterator[str]:
    committed = restored_at = -1
    latest: Decision | None = None
    for entry in fold.timeline:
        if isinstance(entry, Version):
            latest = entry.decision
            if latest.restores is not None:
                restored_at = latest.version
                if latest.restores != (committed if latest.version else 0):
                    yield (
                        f"Version {latest.version} restores {latest.restores}, "
                        f"but the latest checkpoint was {committed}."
                    )
        elif isinstance(entry, Commit):
            version = entry.file.number
            if version <= committed:
                yield f"Checkpoint {version} was committed after checkpoint {committed}."
            elif latest is None or not restored_at <= version <= latest.version:
                yield f"Checkpoint {version} is of a version that was undone, or not yet decided."
            committed = version
        elif isinstance(entry, PhaseChange) and entry.phase is Phase.CLOSED and latest:
            saved = latest.version == committed or (latest.restores is not None and committed >= 0)
            if not saved:
                yield f"The run closed at version {latest.version}, after checkpoint {committed}."


def _bad_contributions(history: History) -> Iterator[str]:
    applied: dict[tuple[int, int], int] = {}
    for entry in history.entries:
        version, total = entry.decision.version, 0
        for bundle in entry.bundles:
            weight = 0
            for part in bundle.contributions:
                weight += part.samples
                if (key := (part.trainer, part.number)) in applied:
                    offer = f"Offer {part.number} of trainer {part.trainer}"
                    yield f"{offer} is in both version {applied[key]} and version {version}."
                applied[key] = version
            if weight < bundle.fresh:
                yield f"A bundle in version {version} has {bundle.fresh} fresh samples but weighs {weight}."
            total += weight
        if total != entry.decision.samples:
            yield f"Version {version} was divided by {entry.decision.samples}, not its weight, {total}."
