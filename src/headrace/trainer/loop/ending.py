"""The two ways in which a trainer's part ends: it leaves the run, or the run closes.

A trainer that leaves may be the last replica, so it waits for its version to be committed, and fails if that
does not happen. If it was committed already, the keepers first read that checkpoint once more, and have it
saved again if it is damaged. If they cannot be asked, the trainer reads it itself, and stays while it finds
no good copy. A trainer that is behind when the run closes can no longer be sent updates, so it takes the
final version from the checkpoint, and fails if it cannot.
"""

import ctypes
import logging
import multiprocessing
import multiprocessing.util
import os
import sys
import time
from contextlib import suppress

from headrace.client.close_detector import latest_pointer
from headrace.core.errors import HeadraceError
from headrace.core.messages import Committed
from headrace.core.settings.config import TrainingSettings
from headrace.core.settings.run import Run
from headrace.core.stored.records import Phase
from headrace.core.transfer.files import transfer_time_s
from headrace.ledger.history import History
from headrace.ledger.ledger import Ledger
from headrace.ledger.source import Source
from headrace.protocol.replica.departure import Departure

log = logging.getLogger(__name__)

NO_STAGER_S = 60.0  # a launcher restarts one within seconds
SLOWEST_SAVE_BYTES_S = 2e6
NO_LEADER_S = 5.0  # outlasts an election
LONGEST_LOOK_S = 1.0  # beyond this the trainer was saving, or paused, and not waiting
FIRST_COMPLAINT_S, COMPLAIN_EVERY_S = 10.0, 60.0
UNDONE = "the run was restored without it, and its log says why."
CHANGED = "change the model, the optimizer and the scheduler only in `step`, or after `close`."
OVERFLOWED = "its weights are not finite, so lower the learning rate."
MISSED_THE_END = (
    "The run closed without this trainer, whose model may be behind: "
    "take the final one from `headrace export`."
)


def uncommitted(version: int, committed: int, why: str) -> HeadraceError:
    return HeadraceError(
        f"This trainer left without a commit of version {version}, so unless another holds it, the training "
        f"since version {committed} is lost to the run: {why}"
    )


def not_saved_again(committed: int, why: str) -> HeadraceError:
    return HeadraceError(
        f"No keeper in reach has a good copy of checkpoint {committed}, and this trainer left before it was "
        f"saved again, so save its model yourself: {why or 'see `headrace status`.'}"
    )


def outvoted(version: int) -> HeadraceError:
    return HeadraceError(
        f"Version {version} came out otherwise here than in the two computations that the run has saved: "
        "discard this model, take the run's from `headrace export`, and check this node."
    )


def left_behind(version: int) -> HeadraceError:
    return HeadraceError(
        f"This trainer's gradient is in version {version}, but it was closed before that update came, so its "
        "model is behind: take the run's from `headrace export`."
    )


def news_on_disk(run: Run) -> Committed:
    """For a trainer that has no stager to tell it of commits."""
    pointer = latest_pointer(run)
    if (commit := pointer.commit if pointer else None) is None:
        return Committed(-1, None)
    return Committed(commit.file.number, None, commit.state)


def is_readable(run: Run, committed: int) -> bool:
    """Whether a disk here, or a keeper, has a good copy of that checkpoint or of a later one."""
    with suppress(HeadraceError, OSError):
        source = Source.with_records(run, at_hand=True)
        if source.pointer and (commit := source.pointer.commit):
            return source.checkpoint(commit)[0].file.number >= committed
    return False


def check_saved(run: Run, departure: Departure, why: str, has_version: bool) -> None:
    """Raises unless what a trainer leaves with is in the saved history. `why` its wait was cut short."""
    version, committed = departure.version, departure.committed
    if departure.fate == "damaged":
        raise not_saved_again(committed, why)
    if departure.fate == "undone":
        raise uncommitted(version, departure.restored_to, UNDONE)
    if departure.is_outvoted:
        raise outvoted(version)
    if departure.is_known_saved:
        return
    if committed < version:
        raise uncommitted(version, committed, why or (UNDONE if has_version else CHANGED))
    _check_survival(run, version, departure.state)


def _check_survival(run: Run, version: int, state: int) -> None:
    """For a trainer that may have missed a restore. Raises unless a commit in the ledger has this version."""
    history = _history_through(run, version)
    if (kept := history.surviving.latest_up_to(version)) != version:
        raise uncommitted(version, kept, UNDONE)
    if state and state not in history.states.get(version, [state]):
        raise outvoted(version)


def _history_through(run: Run, version: int) -> History:
    try:
        # Nothing is asked about samples, and naming one rank spares reading the others'.
        ledger = Source.with_records(run, at_hand=True).follow(lambda source: Ledger.of(source, only_rank=0))
        if ledger.committed < version:
            raise HeadraceError("Its records here end before that version's commit.")
    except HeadraceError as error:
        raise HeadraceError(
            f"This trainer may have missed a restore that undid its version {version}, and the ledger cannot "
            f"tell, so save its model yourself. {error}"
        ) from None
    return ledger.history


def _kept_of(run: Run, held: int) -> int:
    """How far the training in this version survives. A restore or first weights have none of their own."""
    history = _history_through(run, held)
    if any(each.version == held and each.restores is not None for each in history.decisions):
        return held
    return history.surviving.latest_up_to(held)


def exception_at_hand() -> BaseException | None:
    """The one that is passing through the caller, as in a `finally`, or has ended the script."""
    # At a prompt or in a notebook, the last error ended nothing, and may be hours old.
    last = None if hasattr(sys, "ps1") else getattr(sys, "last_value", None)
    return sys.exception() or last


def is_crashing() -> bool:
    return isinstance(exception_at_hand(), Exception)


def is_failure(error: BaseException | None) -> bool:
    """Nothing shows whether the script will get over an exception, so only it can say that."""
    if isinstance(error, SystemExit):
        return bool(error.code)
    return not (error is None or isinstance(error, GeneratorExit))


class LeavingWait:
    """How long a trainer has waited for its commit, and whether that is too long."""

    def __init__(self, settings: TrainingSettings, state_bytes: int, node: str) -> None:
        self._timeout_s, self._node = settings.leave_timeout_s + state_bytes / SLOWEST_SAVE_BYTES_S, node
        self._longest_s = self._timeout_s + settings.wait_for_trainer_s
        self._looked_at, self._waited_s, self._alone_s = time.monotonic(), 0.0, 0.0
        self._complain_at_s = FIRST_COMPLAINT_S
        self._check_s = NO_LEADER_S + transfer_time_s(state_bytes)
        self._read_at_s = 0.0

    def is_time_to_read(self, has_stager: bool) -> bool:
        """The checkpoint, once the keepers' answer is overdue or cannot come, and then now and again."""
        if self._waited_s < (max(self._check_s, self._read_at_s) if has_stager else self._read_at_s):
            return False
        self._read_at_s = self._waited_s + self._check_s
        return True

    def why_give_up(self, version: int, has_stager: bool, awaits_check_until: float) -> str:
        """Empty while there is reason to wait."""
        before, self._looked_at = self._looked_at, time.monotonic()
        passed_s = min(self._looked_at - before, LONGEST_LOOK_S)
        self._waited_s += passed_s
        if self._looked_at < awaits_check_until:  # the run waits for a validation there, so this does too
            self._timeout_s = min(self._timeout_s + passed_s, self._longest_s)
        self._alone_s = 0.0 if has_stager else self._alone_s + passed_s
        advice = (
            "see `headrace status` for what the run waits for, or raise training.leave_timeout_s."
            if has_stager
            else f"keep `headrace stager` running on node {self._node} until its trainers have closed."
        )
        if self._waited_s > self._timeout_s or self._alone_s > NO_STAGER_S:
            return advice
        if self._waited_s > self._complain_at_s:
            self._complain_at_s += COMPLAIN_EVERY_S
            log.warning("Waiting to leave until version %d is committed: %s", version, advice)
        return ""


def fail_at_exit() -> None:
    """Have this process, which is exiting, end with status 1 once its other exit handlers have run.

    Python ignores what an exit handler raises, so this is the only way for one to fail.
    """
    if multiprocessing.parent_process():  # a forked one ends without the C library's `exit`
        multiprocessing.util.Finalize(None, _exit_with_failure, exitpriority=-(1 << 30))
    else:
        libc = ctypes.CDLL(None)
        libc["__cxa_atexit"](libc["_exit"], ctypes.c_void_p(1), None)


def _exit_with_failure() -> None:
    multiprocessing.util._flush_std_streams()  # type: ignore[attr-defined]
    os._exit(1)


def final_checkpoint(
    run: Run, held: int, final: tuple[int, int] | None, may_be_undone: bool = False
) -> tuple[int, int, bytes]:
    """The closed run's final version, its state and its file. `final` is the first two, if they are known.

    `held` is the version that the trainer has reached.
    """
    try:
        source = Source.with_records(run, at_hand=True)
        pointer = source.pointer
        if not (pointer and pointer.decision and pointer.commit):
            raise HeadraceError("It has no checkpoint.")
        version, commit = pointer.decision.version, pointer.commit
        is_closed = pointer.phase in (Phase.CLOSING, Phase.CLOSED) and held <= version
        if not (final == (version, commit.state) if final else is_closed):
            raise HeadraceError("The records that can be read here are not those of that close.")
        # Numbers go on through a restore, so a later commit does not show that `held` is in its history.
        kept = _kept_of(run, held) if may_be_undone and held < commit.file.number else commit.file.number
        if kept < held < version:  # loading would destroy the only copy of that training
            raise HeadraceError(f"The run went back to version {kept}, and this one has {held}.")
        read, data = source.checkpoint(commit)
        if read != commit:
            raise HeadraceError("The run has been resumed since.")
        return version, commit.state, data
    except HeadraceError as error:
        raise HeadraceError(f"{MISSED_THE_END} {error}") from None
