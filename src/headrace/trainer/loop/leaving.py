"""Ends a trainer's part in the run: `close` waits for its commit, and a closed run gives it the last version.

`close` may come from another thread, a signal handler, a step hook or an exit handler. If one of the loop's
calls is under way, that call does the leaving as it ends. ending.py judges whether anything is left unsaved.
"""

import atexit
import logging
import multiprocessing.util
import threading
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext, suppress

from torch.optim import Optimizer

from headrace.client.client import close_before_stop
from headrace.core.columns import Bytes
from headrace.core.errors import HeadraceError
from headrace.core.host import NOTHING
from headrace.core.messages import Committed, Keep, LeaveAnswer
from headrace.protocol.replica.session import NO_VERDICT
from headrace.trainer.loop import ending, left_open, signals
from headrace.trainer.loop.link import LOOK_UP_S, StagerLink
from headrace.trainer.loop.modes import outside_modes
from headrace.trainer.loop.parts import Parts
from headrace.trainer.loop.pulse import leave_at_notice

log = logging.getLogger(__name__)


class Closer:
    def __init__(self, parts: Parts, link: StagerLink, optimizer: Optimizer) -> None:
        self._parts, self._access, self._driver, self._link = parts, parts.access, parts.driver, link
        self._timeout_s = parts.run.config.training.leave_timeout_s
        self.failure: HeadraceError | None = None  # why it left with something unsaved
        self.has_final_version = False
        self.is_ok = False  # the script has said that an exception at hand is no failure
        self._entry = left_open.OpenTrainer(parts.run, parts.access, optimizer, self.close)
        left_open.trainers.add(self._entry)
        atexit.register(self._close_at_exit)
        # A process that `multiprocessing` forked runs only these as it ends.
        self._finalizer = multiprocessing.util.Finalize(None, self._close_at_exit, exitpriority=0)

    def loop_begins(self) -> None:
        """A trainer answers only within its own calls, so it is closed if its thread waits elsewhere."""
        self._link.on_silence = left_open.LeftOpen(self._entry).close_if_awaited
        close_before_stop(self._parts.run, self.close)
        leave_at_notice()

    @contextmanager
    def loop_call(self, name: str = "another") -> Iterator[None]:
        """Surrounds each of the loop's calls. One in which the trainer is closed ends by leaving."""
        access = self._access
        if not access.lock.acquire(blocking=False):
            if not access.is_closed:
                raise HeadraceError(
                    "Another thread is using this trainer: take batches and step them in one thread. "
                    "The next is fetched ahead for you."
                )
            self._await_other_thread()
        try:
            with self._link.working(), self._parts.team.call(name, self.leave):
                access.loop_thread, self._driver.hands_off = threading.current_thread(), False
                yield
                if access.is_closed:
                    self.leave()
                elif self.has_final_version and not self._parts.outstanding.batches:
                    self._parts.team.leave()  # each may now end in its own time
        finally:
            access.lock.release()

    @outside_modes
    def close(self, is_exiting: bool = False) -> None:
        access = self._access
        if access.has_left or not access.is_own_process or not access.ask_to_close(is_exiting):
            return
        if not access.lock.acquire(blocking=False):
            self._await_other_thread()
        try:
            if not access.calls.at_work:  # or this is a step hook, whose call leaves once the update is whole
                with self._link.working():
                    self.leave()
        finally:
            access.lock.release()
        if self.failure:
            raise self.failure

    def leave(self) -> None:
        """If it is interrupted, the trainer has not left, and tries again at exit."""
        parts, driver = self._parts, self._driver
        if self._access.has_left:
            return
        try:
            if driver.machine.departure.is_under_way or not driver.dismissed:
                # A signal handler may have called `close` in a pass, which goes on when that returns.
                with nullcontext() if self._access.is_model_in_use() else parts.outstanding.sparing_graphs():
                    self._await_commit()
            elif not self.has_final_version:  # its loop heard the dismissal, and ended without asking why
                self._link.disconnect()
                driver.leave()
                if driver.committed < parts.version:
                    driver.on_message(self._news_on_disk(), NOTHING)
                ending.check_saved(parts.run, driver.machine.departure, "", driver.machine.has_version)
        except HeadraceError as error:
            self.failure = error
        finally:
            self._link.disconnect()
        if parts.scaling and not driver.hands_off:
            parts.scaling.prepare(None)  # a later Trainer takes the scale that it finds for the usual one
        if parts.scaling:
            parts.scaling.release()
        self._access.has_left = True
        self._link.seat.release()
        self._link.pulse.end()
        left_open.trainers.discard(self._entry)
        atexit.unregister(self._close_at_exit)
        self._finalizer.cancel()
        parts.replica.close()
        parts.team.leave()

    @outside_modes
    def take_final_version(self) -> None:
        """Once dismissed, a loop may end only with the closed run's final version in the model (I16)."""
        parts, driver, final = self._parts, self._driver, self._driver.machine.final
        if (error := driver.machine.dismissed_for) not in ("", NO_VERDICT):
            raise HeadraceError(error)  # the loop caught it, or a Ctrl-C took its place
        if final and final[0] < 0:
            return
        with parts.outstanding.sparing_graphs():
            if final is None or final[1] != parts.replica.digest():
                version, state, data = self._final_checkpoint()
                parts.replica.load(data)
                if parts.replica.digest() != state:
                    parts.replica.goes_by(state)
                driver.on_message(Keep(version, state), NOTHING)
            elif final[0] != parts.version or not driver.machine.has_version:  # it restores what is held here
                driver.on_message(Keep(*final), NOTHING)
        if not driver.machine.has_version:
            raise HeadraceError(ending.MISSED_THE_END)
        self.has_final_version = True
        parts.own_weights.note(None, parts.version)

    def _await_other_thread(self) -> None:
        """Takes the lock of a closed trainer. Whoever has it now leaves the run before letting go."""
        if self._access.loop_thread is threading.current_thread():
            self._access.loop_thread = None  # so the model is free
        while not self._access.lock.acquire(timeout=self._timeout_s):
            if not self._driver.machine.departure.is_under_way:
                why = "end the `on_version`, `evaluate` or step hook that another thread is stuck in."
                raise ending.uncommitted(self._parts.version, self._driver.committed, why)

    def _final_checkpoint(self) -> tuple[int, int, Bytes | bytes]:
        """Only the ledger can tell whether loading would destroy training that was undone."""
        machine, file = self._driver.machine, self._driver.final_file
        if machine.final and file is not None and not machine.may_be_undone:
            return *machine.final, file
        return ending.final_checkpoint(
            self._parts.run, self._parts.version, machine.final, machine.may_be_undone
        )

    def _close_at_exit(self) -> None:
        with signals.heedless_of_workers():  # if one cuts in before this, the finalizer is a second try
            self._finalizer.cancel()
            self._leave_at_exit()

    def _leave_at_exit(self) -> None:
        access = self._access
        try:
            while not access.has_left and access.is_own_process:
                with suppress(SystemExit):  # a signal handler asks for what is being done already
                    self.close(is_exiting=True)
                    access.calls.forget()  # if it has not left, an exception left a call without ending it
        except BaseException as error:
            log.error("Leaving the run failed: %s", error, exc_info=not isinstance(error, HeadraceError))
            ending.fail_at_exit()

    def _await_commit(self) -> None:
        parts, driver, machine, link = self._parts, self._driver, self._driver.machine, self._link
        wait = ending.LeavingWait(parts.run.config.training, parts.replica.state_bytes, parts.node)
        driver.hands_off = self._access.is_model_in_use()
        has_failed = ending.is_failure(ending.exception_at_hand()) and not self.is_ok
        machine.departure.has_failed = has_failed or self._access.is_closed_by_failure()
        parts.outstanding.abandon_all("crashed" if ending.is_crashing() else "unused")
        driver.leave()
        why = ""
        refusal: HeadraceError | None = None
        while not (machine.may_leave or self._access.has_left or why):
            driver.hands_off &= self._access.is_model_in_use()
            try:
                self._receive()
            except HeadraceError as error:
                if refusal or machine.dismissed or not machine.has_version:
                    why = str(error)
                    break
                refusal = error  # the replica has gone back to its copy, which can still be saved
                link.disconnect()
            if machine.lacks_only_the_answer and self._has_looked(wait):
                break
            why = parts.team.agree(
                lambda: wait.why_give_up(machine.departure.version, link.is_up, driver.awaits_check_until)
            )
        if why and self._is_next_a_move():
            why = "another thread is using the model: have it step or skip its batch, or stop."
        if machine.has_overflowed and not machine.has_version:
            why = ending.OVERFLOWED
        ending.check_saved(parts.run, machine.departure, why, machine.has_version)
        if refusal:
            raise refusal
        if why and machine.lacks_only_the_answer and not self._leaves_a_good_copy():
            raise ending.not_saved_again(machine.committed, why)

    def _has_looked(self, wait: ending.LeavingWait) -> bool:
        """With no word from the keepers that the checkpoint is sound, the trainer reads it itself (I16)."""
        is_time = self._parts.team.agree(lambda: wait.is_time_to_read(self._link.is_up))
        return is_time and self._leaves_a_good_copy()

    def _leaves_a_good_copy(self) -> bool:
        """One that holds no version could not save it again."""
        parts, machine = self._parts, self._driver.machine
        return not machine.has_version or parts.team.agree(
            lambda: ending.is_readable(parts.run, machine.committed)
        )

    def _news_on_disk(self) -> Committed:
        return self._parts.team.agree(lambda: ending.news_on_disk(self._parts.run))

    def _is_next_a_move(self) -> bool:
        deferred = self._link.deferred
        return bool(deferred) and self._driver.machine.would_move(deferred[0][0])

    def _receive(self) -> None:
        """While another thread may be in a backward pass, nothing may move the replica (I3).

        The first message that would is kept until that thread is back, and so is all that follows it. The
        commit may come from another trainer meanwhile.
        """
        link = self._link
        if not link.is_up:
            if not link.dial():
                self._driver.on_message(self._news_on_disk(), NOTHING)
                link.pause_before_dialling()
        elif not self._driver.hands_off:
            link.receive(LOOK_UP_S)
        elif link.deferred and not self._is_next_a_move():
            link.receive(0.0)
        else:
            link.defer_next()
            for message, payload in link.deferred:
                if isinstance(message, Committed | LeaveAnswer):
                    self._driver.on_message(message, payload)
