"""`headrace.status` and `headrace.stop`: looking at a run, and stopping it, from outside."""

import operator
import os
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache
from typing import Any
from weakref import WeakMethod

from msgspec.structs import replace

from headrace.client.exits import DRAIN_S, ask_launchers_to_stop, is_being_reopened, is_launched
from headrace.core.errors import HeadraceError
from headrace.core.messages import Ask, Stop
from headrace.core.settings.run import Run
from headrace.core.stored.records import CommitPointer, Phase, TrainOn
from headrace.ledger.live_losses import LiveLosses
from headrace.ledger.reading import read_records
from headrace.ledger.source import Source, ask_own, refuse_successor
from headrace.transport.keepers import Replies, ask

REPLY_S = 1.0
STATUS_TRIES_S = REPLY_S, 4.0  # a silent leader may be only slow, or have been replaced by the next try
POLL_S = 0.1
GIVE_UP_S = 15.0  # with no keeper in charge; enough for one to be restarted
REOPEN_S = 120.0  # for a launcher that has begun to get its keepers going

# The `close` of each trainer whose loop has been entered: the thread that did so, and its run.
_loops: dict[WeakMethod[Callable[[], None]], tuple[int, bytes]] = {}


def close_before_stop(run: Run, close: Callable[[], None]) -> None:
    """A trainer gives its state only inside its own calls, which it cannot make while its thread waits."""
    _loops[WeakMethod(close, lambda gone: _loops.pop(gone, None))] = threading.get_ident(), run.fingerprint


def close_own_trainers(run: Run) -> None:
    """Those of this run whose loop is on the calling thread."""
    for loop, owner in list(_loops.items()):
        if owner == (threading.get_ident(), run.fingerprint) and (close := loop()):
            close()


def reply_s(unheard_s: float) -> float:
    """A leader that is far away or short of cores is given more time, before it is taken to be gone."""
    return max(REPLY_S, min(unheard_s, GIVE_UP_S) / 3)


def status(run_dir: str | os.PathLike[str] | None = None, *, exact: bool = False) -> dict[str, Any]:
    """How a run is doing, from its leader or else from the disk. docs/reference/status.md lists the keys.

    A run that has not started yet reads as one with no records. With `exact`, the whole ledger is read,
    however large it is.
    """
    return status_of(Run.open(run_dir), exact)


def status_of(run: Run, exact: bool = False) -> dict[str, Any]:
    for timeout_s in STATUS_TRIES_S:
        replies = ask_own(run, Ask(check_keepers=True), timeout_s)
        if not replies.silent or replies.error or replies.waiting:
            break
    if replies.answer:
        return _losses_of(run.fingerprint).status_from(run, replies, exact)
    held_up = {"error": replies.error or None} | ({"waiting": replies.waiting} if replies.waiting else {})
    return read_records(run, Source(run, replies), exact).status | held_up


@lru_cache(maxsize=16)
def _losses_of(fingerprint: bytes) -> LiveLosses:
    return LiveLosses()


def stop(
    run_dir: str | os.PathLike[str] | None = None,
    patience_s: float | None = None,
    wait: bool = True,
    *,
    train_on_s: float | None = None,
    train_on_versions: int | None = None,
) -> int | None:
    """Drain the stream, commit a checkpoint and close the run. It stays closed until it is launched anew.

    If it waits, it first closes any `Trainer` of this run whose loop is on the calling thread, which commits
    the version that it holds.

    Args:
        run_dir: The run's directory. The default is `HEADRACE_RUN`.
        patience_s: Training ends this long after the call at the latest, and what is left is dropped as
            `run_ended`. The last commit and the close come after that. It is also the deadline for a trainer
            that is busy elsewhere: what only that one holds is then undone. Only 0 also cuts a save short.
            Without it, training ends after 30 s, and the last commit waits for such a trainer.
        wait: If false, return as soon as the keepers have agreed to stop.
        train_on_s: After the drain, train on replayed samples for this long; `patience_s` then bounds only
            the drain. Without this or the next, the run trains on as its settings say, but within
            `patience_s`. So a plain `stop` also ends a run that is training on, and `train_on_s=0` ends it
            once it has drained.
        train_on_versions: The same, for this many versions.

    Returns:
        The number of the close, or `None` if it did not wait for one.
    """
    keeps_training, patience_s = patience_s is None, DRAIN_S if patience_s is None else patience_s
    if not patience_s >= 0:
        raise ValueError("Pass a patience_s of 0 or more.")
    run = Run.open(run_dir)
    refuse_successor(run)
    train_on = _train_on(run, train_on_s, train_on_versions)
    if wait:
        close_own_trainers(run)
    terms = Stop(float(patience_s), True, float(patience_s), train_on, keeps_training)
    ask_launchers_to_stop(run, terms)
    heard: CommitPointer | None = None
    told_in_term: int | None = None
    is_on_record = False
    heard_at = began_at = time.monotonic()
    while True:
        if is_being_reopened(run):  # so the close on disk is not this launch's
            run, heard_at = _await_reopening(run), time.monotonic()
        # A keeper that has taken over knows only a stop that was on record. To repeat that one would
        # overrule any that has come since.
        tell = (
            heard is None or heard.phase is Phase.RUNNING or not (is_on_record or heard.term == told_in_term)
        )
        left_s = max(0.0, began_at + patience_s - time.monotonic())
        request = replace(terms, deadline_s=left_s)
        unheard_s = time.monotonic() - heard_at
        replies = ask(run, request if tell else Ask(), reply_s(unheard_s))
        answer, alive, error, _, refusal, waiting = replies
        if answer:
            heard, heard_at = answer.pointer, time.monotonic()
            told_in_term = heard.term if tell else told_in_term
            if heard.phase is Phase.CLOSED:
                return heard.closes
            if answer.status.get("error"):
                raise HeadraceError(answer.status["error"])
            if heard.term == told_in_term:
                is_filed = not answer.status.get("stop_pending") or (is_on_record and not tell)
                is_on_record = is_filed and heard.phase is not Phase.RUNNING
            if not wait and is_on_record:
                return None
        elif error:
            raise HeadraceError(error)
        elif not alive and (closed := _closed_on_disk(run, heard, replies)):
            return closed.closes
        elif refusal and not alive and heard is None:
            raise HeadraceError(f"{refusal}.")
        elif unheard_s > GIVE_UP_S:
            raise HeadraceError(waiting or _why_not_closed(run, replies))
        time.sleep(POLL_S)


def _await_reopening(run: Run) -> Run:
    """Returns the run as it is then, since a Slurm job moves the keepers as it begins."""
    give_up_at = time.monotonic() + REOPEN_S
    while is_being_reopened(run):
        replies = ask(run := Run.open(run.directory), Ask(), REPLY_S)
        if error := replies.answer.status.get("error") if replies.answer else replies.error:
            raise HeadraceError(error)
        if time.monotonic() > give_up_at:
            raise HeadraceError(f"A launcher is about to open {run.directory} again: end that launcher.")
        time.sleep(POLL_S)
    return Run.open(run.directory)


def _train_on(run: Run, seconds: float | None, versions: int | None) -> TrainOn | None:
    if seconds is None and versions is None:
        return None
    train_on = TrainOn(float(seconds or 0), operator.index(versions or 0))
    if not (0 <= train_on.seconds <= 1e9 and 0 <= train_on.versions < 1 << 31):
        raise ValueError("Pass a train_on_s and a train_on_versions from 0 to a billion.")
    if train_on and not run.config.training.replay_share:
        raise HeadraceError("This run has nothing to train on, as its replay_share is 0: stop it plainly.")
    return train_on


def _closed_on_disk(run: Run, heard: CommitPointer | None, replies: Replies) -> CommitPointer | None:
    """None unless the disks show that the run has closed. They may show only a close from before a resume."""
    source = Source(run, replies)
    if not source.pointer or source.pointer.phase is not Phase.CLOSED:
        return None
    if heard:
        return source.pointer if source.pointer.serial > heard.serial else None
    return None if source.doubts() else source.pointer


def _why_not_closed(run: Run, replies: Replies) -> str:
    if is_launched(run):
        return (
            f"No keeper of {run.directory} answers here, so the run has not closed yet. The stop is on "
            "record, and the run's launcher passes it on: `headrace status` shows when it has closed."
        )
    with suppress(HeadraceError):
        source = Source(run, replies)
        if source.pointer and source.pointer.phase is Phase.CLOSED and (doubts := source.doubts()):
            return (
                f"No keeper of {run.directory} is in charge, and the close on this disk may not be its end. "
                f"{doubts[0]} Start its keepers, or copy their directories here, then stop it again."
            )
    return (
        f"No keeper of {run.directory} is in charge and the run has not closed, as far as can be "
        "seen from here: start its keepers, then stop it again."
    )
