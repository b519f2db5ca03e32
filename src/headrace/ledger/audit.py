"""The audit: checks the five promises against a run's own records. Each check yields a sentence for a breach.

The checks of samples are in survey.py, which makes them during its pass over the puts.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from pyroaring import BitMap64

from headrace.core.stored.records import Commit, Decision, Lost, Phase, PhaseChange, Stalled, Version
from headrace.ledger.facts import Facts
from headrace.ledger.fold import Summary, different_batches
from headrace.ledger.history import History
from headrace.ledger.survey import MAX_BLOCK_MS, MOST_SENTENCES, BlockedStep, Findings, Survey


class Violation(NamedTuple):
    promise: str
    sentence: str

    def __str__(self) -> str:
        return f"{self.promise}: {self.sentence}"


def audit(facts: Facts, history: History, survey: Survey, overruns: list[Stalled]) -> list[Violation]:
    """`overruns` are the blocks that ranks wrote down themselves: see ring/overruns.py."""
    summary = facts.summary
    checks: dict[str, list[Findings | Iterable[str]]] = {
        "P1": [_long_work([*history.stalls, *overruns]), survey.unaccounted],
        "P2": [
            history.flaws,
            _changed_batches(facts, history),
            _missing_batches(summary),
            _partials_of_the_lost(summary, history),
            survey.second_fates,
            survey.leaks,
        ],
        "P3": [_misnumbered(history), _rival_states(history)],
        "P4": [_bad_commits(history)],
        "P5": [_bad_contributions(history)],
    }
    violations = []
    for promise, own in checks.items():
        found = [check if isinstance(check, Findings) else Findings(check) for check in own]
        shown = [sentence for findings in found for sentence in findings.sentences][:MOST_SENTENCES]
        violations += [Violation(promise, sentence) for sentence in shown]
        if more := sum(findings.count for findings in found) - len(shown):
            violations.append(Violation(promise, f"There are {more} more violations of this promise."))
    return violations


def longest_block_ms(stalls: list[Stalled], survey: Survey, raw: bool) -> float:
    stalled = [block.raw_ms if raw else block.unexcused_ms for block in _stalls(stalls)]
    put = survey.longest_raw_ms if raw else survey.longest_unexcused_ms
    return max(stalled if put is None else [*stalled, put], default=0.0)


def _stalls(stalls: list[Stalled]) -> Iterator[BlockedStep]:
    for row in stalls:
        yield BlockedStep(row.rank, row.step, row.blocked_ms, 0.0 if row.raw else row.blocked_ms)


def _long_work(stalls: list[Stalled]) -> Iterator[str]:
    for (rank, step), worked_ms in _most_worked(stalls).items():
        yield f"The simulation was blocked for {worked_ms:.0f} ms at rank {rank}, step {step}, in computing."


def _most_worked(stalls: list[Stalled]) -> dict[tuple[int, int], float]:
    """By rank and step, where that breaks P1."""
    worked = sorted((row for row in stalls if row.is_worked), key=lambda row: row.blocked_ms)
    return {(row.rank, row.step): row.blocked_ms for row in worked if not row.blocked_ms <= MAX_BLOCK_MS}


def unproven(stalls: list[Stalled], survey: Survey) -> Iterator[str]:
    """The kernel counts a freeze and a sleep alike, so such a step neither keeps P1 nor breaks it."""
    by_step: defaultdict[tuple[int, int], list[BlockedStep]] = defaultdict(list)
    for block in [*_stalls(stalls), *(block for _, block in sorted(survey.long_blocks))]:
        if not block.unexcused_ms <= MAX_BLOCK_MS:
            by_step[block.rank, block.step].append(block)
    broken = _most_worked(stalls)
    for (rank, step), long in by_step.items():  # each of a step's blocks is a lower bound
        if (rank, step) not in broken:
            yield (
                f"Rank {rank} spent {max(block.unexcused_ms for block in long):.0f} ms of step {step} in "
                "Headrace's calls, less its waits for a core: a freeze or a block."
            )


def _changed_batches(facts: Facts, history: History) -> Iterator[str]:
    """The fold compares an event batch that comes again with the first, unless that is in an earlier part."""
    for events in facts.events() if history.repeats else ():
        for writer, number, check in history.repeats:
            if events.checksums.get(writer, {}).get(number, check) != check:
                yield different_batches(facts.summary, writer, number)


def _missing_batches(summary: Summary) -> Iterator[str]:
    for writer, event_batches in summary.event_batches.items():
        if event_batches.missing:
            yield f"{event_batches.missing} event batches of {summary.describe(writer)} are missing."


def _partials_of_the_lost(summary: Summary, history: History) -> Iterator[str]:
    lost = set()
    for entry in history.timeline():
        if isinstance(entry, Lost):
            lost.add(entry.process)
        elif isinstance(entry, Version):
            for stager in {partial.stager for partial in entry.partials} & lost:
                version, name = entry.decision.version, summary.describe(stager)
                yield f"Version {version} has a partial sum from {name}, which had been declared lost."


def _misnumbered(history: History) -> Iterator[str]:
    due = 0
    for version in (decision.version for decision in history.decisions):
        if version != due:
            yield f"Version {version} comes where version {due} is due."
        due = version + 1


def _rival_states(history: History) -> Iterator[str]:
    for entry in history.entries():
        if any(partial.state != entry.decision.base_state for partial in entry.partials):
            yield f"Version {entry.decision.version} has a gradient that was computed from other weights."
    for version, states in history.states.items():
        if len(states) > 1:
            listed = ", ".join(f"{state:016x} by {source}" for state, source in states.items())
            yield f"Version {version} has several states: {listed}."


def _bad_commits(history: History) -> Iterator[str]:
    committed = restored_at = -1
    has_trained = False
    latest: Decision | None = None
    last: Commit | None = None
    for entry in history.timeline():
        is_final = isinstance(entry, Commit) or (
            isinstance(entry, PhaseChange) and entry.phase is Phase.CLOSED
        )
        if is_final and last and last.overrules and restored_at < committed:
            yield f"Checkpoint {committed} overrules a wrong step, but what was built on that was not undone."
        if isinstance(entry, Version):
            latest = entry.decision
            has_trained |= latest.restores is None
            if latest.restores is not None:
                restored_at = latest.version
                is_first = latest.is_first_weights and latest.replaces == has_trained
                if latest.continues not in (None, -1, *(each.file.number for each in history.commits)):
                    yield f"Version {latest.version} goes back to {latest.continues}, which is no checkpoint."
                if latest.restores != committed and not is_first:
                    yield (
                        f"Version {latest.version} restores {latest.restores}, "
                        f"but the latest checkpoint was {committed}."
                    )
        elif isinstance(entry, Commit):
            version = entry.file.number
            # A checkpoint that was lost may be saved again, as another file with the same state.
            again = last and (version, entry.state) == (committed, last.state) and entry.file != last.file
            if version <= committed and not again:
                yield f"Checkpoint {version} was committed after checkpoint {committed}."
            elif latest is None or not restored_at <= version <= latest.version:
                yield f"Checkpoint {version} is of a version that was undone, or not yet decided."
            committed, last = version, entry
        elif isinstance(entry, PhaseChange) and entry.phase is Phase.CLOSED and latest:
            saved = latest.version == committed or (latest.restores is not None and committed >= 0)
            if not saved:
                yield f"The run closed at version {latest.version}, after checkpoint {committed}."


def _repeated_gradients(history: History) -> set[tuple[int, int]]:
    """Found in a pass of their own, since to remember every gradient's version would take too much memory."""
    seen: defaultdict[int, BitMap64] = defaultdict(BitMap64)
    repeated = set()
    for entry in history.entries():
        for part in (part for partial in entry.partials for part in partial.contributions):
            if (number := part.number % (1 << 64)) in seen[part.trainer]:
                repeated.add((part.trainer, part.number))
            seen[part.trainer].add(number)
    return repeated


def _bad_contributions(history: History) -> Iterator[str]:
    applied: dict[tuple[int, int], int] = {}
    repeated = _repeated_gradients(history)
    for entry in history.entries():
        version, total = entry.decision.version, 0
        for partial in entry.partials:
            weight = 0
            for part in partial.contributions:
                weight += part.samples
                if (key := (part.trainer, part.number)) in applied:
                    gradient = f"Gradient {part.number} of trainer {part.trainer}"
                    yield f"{gradient} is in both version {applied[key]} and version {version}."
                if key in repeated:
                    applied[key] = version
            if weight < partial.fresh:
                where = f"A partial sum in version {version}"
                yield f"{where} has {partial.fresh} fresh samples but weighs {weight}."
            total += weight
        if total != entry.decision.samples:
            yield f"Version {version} was divided by {entry.decision.samples}, not its weight, {total}."
