"""The status of a run that has no keeper in charge, in seconds however long the run was.

A small ledger is read whole, which gives exact figures. A large one would take a time that grows with the
run. Of that only the end is read, back to where a keeper last filed its log state, and the entries
since are added to them. This gives the running totals that the last keeper had.
"""

import zlib
from contextlib import suppress
from typing import Any, NamedTuple

from msgspec import MsgspecError

from headrace.core.errors import HeadraceError
from headrace.core.monitoring.measures import keep_latest
from headrace.core.monitoring.metrics import MetricsHistory
from headrace.core.settings.config import MB
from headrace.core.settings.ensemble import describe_members
from headrace.core.settings.run import Run
from headrace.core.stored.checkpoints import describe_checkpoints
from headrace.core.stored.eras import SampleSave
from headrace.core.stored.records import (
    CommitPointer,
    Entry,
    FileRef,
    SavedMetrics,
    Segment,
    held_out_figures,
)
from headrace.core.stored.redundancy import count_copies
from headrace.ledger.history import Survivors
from headrace.ledger.ledger import Ledger
from headrace.ledger.members import rank_states
from headrace.ledger.source import Source
from headrace.protocol.log.log_state import LogState

SMALL_BYTES = 16 * MB  # of segments, compacted or not


class Reading(NamedTuple):
    status: dict[str, Any]
    metrics_history: MetricsHistory
    time: float  # of the last segment, or 0
    ledger: Ledger | None  # if it was read whole


def read_records(run: Run, source: Source, exact: bool) -> Reading:
    """Read a run's status from its records. With `exact`, a ledger of any size is read whole."""
    reading = _read(run, source, exact)
    doubts = {"may_be_behind": source.may_be_behind, "superseded": source.is_superseded}
    return reading._replace(status=reading.status | doubts)


def _with_notes(log_state: LogState, source: Source) -> LogState:
    """As the next leader will have it, once it has taken the orders to forget that wait for it."""
    for order in filter(log_state.forgetting.lacks, source.orders_to_forget()):
        log_state.forgetting.obey(order, log_state.segments + 1)
    return log_state


def _read(run: Run, source: Source, exact: bool) -> Reading:
    pointer, crashed = source.pointer or CommitPointer(), source.crashed
    if crashed and source.pointer is None and any(run.directory.glob("keeper-*/segment/*")):
        raise HeadraceError(
            f"{run.directory} has a ledger but no keeper-N/head.json: start the keepers to write it again."
        )
    segments = _last_segments(source)
    entries = [entry for _, segment in segments for entry in segment.entries]
    metrics_history, time = MetricsHistory.recall(entries), segments[-1][1].time if segments else 0.0
    for row in source.overruns():
        metrics_history.blocks.note_unexcused((row.blocked_ms, row.step, row.rank))
    if exact or _is_small(source, segments):
        ledger = Ledger.of(source)
        status = _status_of_ledger(ledger) | _with_notes(_whole_log_state(entries), source).past_figures()
        status["members"] = describe_members(run, rank_states(ledger.summary))
        return Reading(_status_of_pointer(run, pointer) | status, metrics_history, time, ledger)
    if (log_state := _recall_log_state(entries)) and not _hides_its_training(pointer, log_state):
        for account in log_state.accounts.values() if crashed else ():
            account.lost |= account.live
        status = _status_of_log_state(_with_notes(log_state, source), metrics_history)
        status["max_block_ms"] = max([status["max_block_ms"], *(row.blocked_ms for row in source.overruns())])
        status["members"] = describe_members(run, log_state.attendance.ranks)
        return Reading(_status_of_pointer(run, pointer) | status, metrics_history, time, None)
    return _read(run, source, exact=True)


def _hides_its_training(pointer: CommitPointer, log_state: LogState) -> bool:
    """Running totals leave out saved samples that were used again, and an older commit does not tell."""
    is_untold = pointer.commit is not None and pointer.commit.has_updates is None
    return is_untold and bool(log_state.counts.get("carried")) and not log_state.counts.get("used")


def read_log_state(source: Source) -> LogState:
    """Every reader takes what is forgotten from here, since it has the orders that still wait too."""
    entries = [entry for _, segment in _last_segments(source) for entry in segment.entries]
    return _with_notes(_whole_log_state(entries), source)


def read_past(source: Source) -> dict[str, Any]:
    """The keys of `status` that say what has been forgotten, and which copies the latest commit had."""
    return read_log_state(source).past_figures() | _copies(source.pointer or CommitPointer())


def _copies(pointer: CommitPointer) -> dict[str, Any]:
    committed = pointer.commit.file.number if pointer.commit else -1
    return {"committed": committed, "copies": count_copies(pointer.copies, committed)}


def read_saves(source: Source) -> list[SampleSave]:
    """The closes whose saved samples are still the run's, oldest first."""
    entries = [entry for _, segment in _last_segments(source) for entry in segment.entries]
    return _whole_log_state(entries).past.saves


def is_small(source: Source) -> bool:
    return _is_small(source, _last_segments(source))


def samples_of(ledger: Ledger) -> dict[str, Any]:
    """The keys of `status` that count samples."""
    lost = ledger.summary.lost - ledger.summary.signed_off
    return {"samples": ledger.totals(), "lost_processes": len(lost), "at_least": False}


def _is_small(source: Source, last: list[tuple[FileRef, Segment]]) -> bool:
    if not last or last[0][1].previous is None:
        return True
    archive = source.archive()
    if archive is None or last[0][0].number > archive.manifest.through.number + 1:
        return False
    later = sum(file.nbytes for file, _ in last if file.number > archive.manifest.through.number)
    return archive.manifest.segment_bytes + later <= SMALL_BYTES


def _last_segments(source: Source) -> list[tuple[FileRef, Segment]]:
    """Oldest first. Of a small ledger, all that keepers keep."""
    segments, nbytes, has_log_state = [], 0, False
    for file, segment in source.backwards():
        segments.append((file, segment))
        nbytes += file.nbytes
        has_log_state |= any(isinstance(entry, SavedMetrics) and entry.log_state for entry in segment.entries)
        if has_log_state and nbytes > SMALL_BYTES:
            break
    return segments[::-1]


def _recall_log_state(entries: list[Entry]) -> LogState | None:
    """None if they make no sense."""
    filed = [(at, entry.log_state) for at, entry in enumerate(entries) if isinstance(entry, SavedMetrics)]
    with suppress(LookupError, ValueError, zlib.error, MsgspecError):
        since, packed = [(at, log_state) for at, log_state in filed if log_state][-1]
        log_state = LogState.unpack(packed)
        for entry in entries[since:]:
            log_state.enter(entry)
        log_state.review_past()
        return log_state
    return None


def _whole_log_state(entries: list[Entry]) -> LogState:
    """For what only it has. If none has been filed yet, the entries are all that there are."""
    log_state = _recall_log_state([SavedMetrics(b"", LogState().pack()), *entries])
    return log_state or LogState()


def _status_of_pointer(run: Run, pointer: CommitPointer) -> dict[str, Any]:
    return {
        "live": False,
        "phase": pointer.phase.value,
        "close": pointer.close,
        "version": pointer.decision.version if pointer.decision else -1,
        **_copies(pointer),
        "checkpoints": describe_checkpoints(pointer, run.config.training.best_by),
        "loss": pointer.decision.loss if pointer.decision and pointer.decision.restores is None else None,
    }


def _status_of_ledger(ledger: Ledger) -> dict[str, Any]:
    # Up to the version that is shown, even after a crash.
    kept = Survivors(ledger.summary, ledger.summary.latest)
    updates = [each for each in ledger.history.decisions if each.restores is None and each.version in kept]
    metrics: dict[str, float] = {}
    for decision in updates:
        keep_latest(metrics, decision.metrics)
    scores = [ledger.history.scores[each.version] for each in ledger.held_out_losses() if each.survives]
    named: dict[str, Any] = {}
    surviving = (each for each in ledger.scores() if each.survives)
    keep_latest(named, ((each.name, {"value": each.value, "version": each.version}) for each in surviving))
    return {
        "exact": True,
        "loss": updates[-1].loss if updates else None,
        "metrics": metrics,
        **held_out_figures(scores),
        "scores": dict(sorted(named.items())),
        **samples_of(ledger),
        "skipped_steps": sum(skip.steps for skip in ledger.skipped_steps()),
        "max_block_ms": ledger.max_block_ms(),
    }


def _status_of_log_state(log_state: LogState, metrics_history: MetricsHistory) -> dict[str, Any]:
    status: dict[str, Any] = log_state.figures() | {"max_block_ms": metrics_history.blocks.worst[0]}
    status["samples"] |= {"open": 0, "unaccounted": log_state.unaccounted}
    return status
