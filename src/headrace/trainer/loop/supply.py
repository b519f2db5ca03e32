"""A loop's supply of batches: for `Trainer.batches`, for a `Loader`, and for the frameworks.

The model moves to later versions while the loop waits in here, so this is also where a change that the script
has made between two batches is refused, before an update could undo it.
"""

from collections.abc import Callable, Generator, Iterator
from contextlib import nullcontext
from numbers import Integral, Real
from typing import TypeVar

from headrace.core.errors import HeadraceError
from headrace.core.messages.trainers import MOST_OUTSTANDING, WantBatch
from headrace.trainer.batch import Batch
from headrace.trainer.loop import signals
from headrace.trainer.loop.leaving import Closer
from headrace.trainer.loop.link import LOOK_UP_S, StagerLink
from headrace.trainer.loop.modes import outside_modes
from headrace.trainer.loop.parts import Parts

T = TypeVar("T")

LOOK_UP_EAGERLY_S = 0.001  # how often a wait for a batch looks at its `until`
LARGEST_BATCH, MOST_BYTES = 1 << 31, 1 << 60  # well within what a stager accepts


class BatchSupply:
    def __init__(self, parts: Parts, link: StagerLink, leaving: Closer) -> None:
        self._parts, self._link, self._leaving = parts, link, leaving
        self._access, self._driver, self._replica = parts.access, parts.driver, parts.replica
        self._outstanding = parts.outstanding

    def loop(self, items: Generator[T, None, None]) -> Iterator[T]:
        """Every kind of loop goes through here. `items` takes the batches."""
        self._enter_loop()
        while True:
            with self._parts.team.computing():
                if (item := next(items, None)) is None:
                    return
                try:
                    yield item
                except GeneratorExit:
                    items.close()  # which may take long, so while signals are still held
                    raise

    def batches(self, limits: WantBatch) -> Generator[Batch, None, None]:
        while (batch := self.take(limits)) is not None:
            with self._outstanding.working_on(batch):
                yield batch

    def _enter_loop(self) -> None:
        self._access.check_open()
        self._leaving.loop_begins()
        with self._leaving.loop_call():
            self._return_outstanding()  # an earlier loop was left before their steps
            if self._parts.version < 0:
                self._start()

    @outside_modes
    def await_version(self) -> None:
        """For a framework whose hooks must know the version before the first batch."""
        self._enter_loop()
        with self._leaving.loop_call():
            for _ in self._link.whenever_read_up():
                if self._parts.version >= 0:
                    break
            self._driver.user_code_ran()

    def take(self, limits: WantBatch, until: Callable[[], bool] | None = None) -> Batch | None:
        """The next batch. None at the end of the stream, or if `until` comes true first."""
        leaving, outstanding = self._leaving, self._outstanding
        self._access.check_process()
        if len(outstanding.batches) >= MOST_OUTSTANDING:
            raise HeadraceError(
                f"{MOST_OUTSTANDING} batches are outstanding already: call trainer.step(loss, batch) or "
                "trainer.skip(batch) for each batch, and fetch fewer ahead."
            )
        in_all = until and (lambda: not self._parts.team.any(not until()))
        with leaving.loop_call(f"a batch of {limits.size}"):
            shares = self._parts.team.data_size
            size, max_bytes = (
                min(limits.size * shares, LARGEST_BATCH),
                min(limits.max_bytes * shares, MOST_BYTES),
            )
            self._parts.team.limits, for_all = limits, WantBatch(size, max_bytes, limits.exact, shares)
            if (batch := self._next_batch(for_all, in_all)) is not None:
                if not outstanding.batches:  # any gradient so far was that of a batch which has gone
                    self._replica.has_dropped_gradient = False
                outstanding.batches.append(batch)
            elif self._driver.dismissed and not (self._access.is_closed or leaving.has_final_version):
                leaving.take_final_version()
        if leaving.failure:  # the thread that closed it may not be one whose error fails the process
            raise leaving.failure
        if batch is not None and limits.exact and self._parts.team.any(len(batch) < limits.size):
            self.put_back([batch])
            raise HeadraceError(
                f"Batches of exactly {limits.size} samples do not fit in the node's memory: raise "
                "staging.memory_mb, or ask for fewer."
            )
        if outstanding.batches:
            self._parts.tracer.recorder.enter("forward")
        return batch

    @outside_modes
    def put_back(self, batches: list[Batch]) -> None:
        """These outstanding batches return to the buffer, unused."""
        with self._leaving.loop_call():
            for batch in batches:
                self._outstanding.prefetched.pop(batch, None)
                if batch in self._outstanding.batches:
                    self._outstanding.put_down(batch, "unused")
            self.resume()

    @outside_modes
    def put_back_too_old(self) -> None:
        """Of the batches that a `Loader` has prefetched. The loop may have been away since it last read."""
        driver, outstanding = self._driver, self._outstanding
        if not (self._parts.run.config.drops.max_age_s and (prefetched := list(outstanding.prefetched))):
            return
        if len(prefetched) == len(outstanding.batches):  # an update would spoil a gradient that is under way
            self.refuse_unshared_change()
            self.put_back([])  # which reads what has come
            if old := [batch for batch in prefetched if driver.machine.is_too_old(driver.number_of(batch))]:
                self.put_back(old)

    def resume(self) -> None:
        """If the loop has its next batch already, it computes as soon as we return, so catch up first."""
        driver = self._driver
        if driver.holds_batches:
            for _ in self._link.whenever_read_up():
                if not driver.holds_batches or driver.resume():
                    break
        driver.user_code_ran()

    @outside_modes
    def refuse_unshared_change(self) -> None:
        """For a framework that is between two batches, although it holds the next."""
        with self._leaving.loop_call():
            if self._parts.version >= 0 and not self._access.is_closed:
                self._replica.refuse_unshared_change()

    @outside_modes
    def _start(self) -> None:
        self._replica.start()
        own_weights = self._parts.own_weights
        weights = own_weights.begin_loop()
        if self._link.is_up and weights != self._driver.weights:  # the stager has been told of others
            self._link.disconnect()
        self._driver.weights, self._driver.joins = weights, own_weights.joins

    @outside_modes
    def _return_outstanding(self) -> None:
        outstanding = self._outstanding
        if self._parts.version >= 0 and not (self._driver.dismissed or outstanding.is_mid_gradient()):
            self._replica.refuse_unshared_change()
        outstanding.prefetched.clear()
        while outstanding.batches:
            outstanding.put_down(outstanding.batches[0], "unused")

    @outside_modes
    def _next_batch(self, limits: WantBatch, until: Callable[[], bool] | None = None) -> Batch | None:
        driver = self._driver
        if self._access.is_closed or driver.dismissed:
            return None
        error, driver.why_put_back = driver.why_put_back, ""
        if error in signals.hidden_errors:  # the loop got a Ctrl-C instead, and has gone on
            raise HeadraceError(error)
        is_mid_gradient = self._outstanding.is_mid_gradient()
        if self._parts.version >= 0 and not is_mid_gradient:
            self._replica.refuse_unshared_change()
        self._parts.tracer.recorder.enter("waiting for a batch")
        driver.want(limits.size, limits.max_bytes, limits.exact, limits.shares)
        if self._outstanding.batches:
            # An update would spoil a gradient that is under way, so read nothing unless we have to.
            if (batch := driver.begin()) is not None or (until and until()):
                return batch
            driver.suspend(is_mid_gradient)
        with self._replica.sparing_graphs() if driver.machine.is_suspended else nullcontext():
            return self._await_batch(limits, until)

    def _await_batch(self, limits: WantBatch, until: Callable[[], bool] | None) -> Batch | None:
        driver = self._driver
        for _ in self._link.whenever_read_up(LOOK_UP_EAGERLY_S if until else LOOK_UP_S):
            if (batch := driver.begin()) is not None:
                return batch
            if until() if until else driver.exhausted and driver.holds_batches:
                batch = None if until else driver.filler()
                self.resume()
                return batch
            driver.want(limits.size, limits.max_bytes, limits.exact, limits.shares)
        return None


def batch_limits(size: int, max_bytes: int | None, exact: bool) -> WantBatch:
    """As a stager takes them."""
    if not isinstance(size, Integral) or size < 1:
        raise ValueError(f"Give a batch's size as a whole number of samples, 1 or more, not {size!r}.")
    if max_bytes is not None and not (isinstance(max_bytes, Real) and max_bytes >= 1):
        raise ValueError(f"Give a max_bytes of 1 or more, or None, not {max_bytes!r}.")
    if exact and max_bytes is not None:
        raise ValueError("An exact batch cannot also be limited in bytes: give exact=True or max_bytes.")
    return WantBatch(min(int(size), LARGEST_BATCH), int(min(max_bytes or 0, MOST_BYTES)), bool(exact))
