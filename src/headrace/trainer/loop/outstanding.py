"""The batches that a loop has taken, and has neither stepped nor skipped."""

from collections.abc import Iterator
from concurrent.futures import Future
from contextlib import AbstractContextManager, contextmanager, nullcontext
from typing import Any, Literal

from headrace.core.errors import HeadraceError
from headrace.core.monitoring.measures import Measures
from headrace.trainer.batch import Batch
from headrace.trainer.gradients.scaling import Scaling
from headrace.trainer.loop.driver import ReplicaDriver
from headrace.trainer.state.replica import TorchReplica


class Outstanding:
    def __init__(self, replica: TorchReplica, driver: ReplicaDriver[Batch], scaling: Scaling | None) -> None:
        self._replica, self._driver, self._scaling = replica, driver, scaling
        self.batches: list[Batch] = []  # oldest first
        # Those of them that a Loader has not handed to the loop yet, with their transforms.
        self.prefetched: dict[Batch, Future[Any]] = {}
        self.loops_at_work = 0  # those that have been given a batch, and were not left
        self._has_stepped = False
        self._ended = 0  # counts those that were stepped or put down
        self._passed_over: list[Batch] = []  # those that are older than the last one that was stepped

    def handed_out(self) -> list[Batch]:
        return [batch for batch in self.batches if batch not in self.prefetched]

    def is_mid_gradient(self) -> bool:
        return bool(self.handed_out()) and self._replica.is_mid_gradient()

    @contextmanager
    def working_on(self, batch: Batch) -> Iterator[None]:
        """From handing a batch out until the loop comes back, or is left. What changes meanwhile is its.

        But a loop that is left before any step was more likely a look at the data, to fit statistics to.
        """
        ended, is_left = self._ended, True
        try:
            self.loops_at_work += 1
            yield
            is_left = False
        finally:
            self.loops_at_work -= 1
            if self._ended == ended and batch in self.batches and (self._has_stepped or not is_left):
                self._replica.note_pass()

    def sparing_graphs(self) -> AbstractContextManager[None]:
        """The loop may yet call `backward` on weights that move in here, for a gradient that then misses."""
        return self._replica.sparing_graphs() if self.handed_out() else nullcontext()

    def resolve(self, batch: Batch | None, call: str) -> Batch:
        """The one that a call of `step` or `skip` means."""
        handed_out = self.handed_out()
        if batch is None and len(handed_out) > 1:
            raise HeadraceError(
                f"{len(handed_out)} batches are outstanding, so say which is meant: trainer.{call}. "
                "To pass over a batch, call trainer.skip(batch). To accumulate gradients, ask for a larger "
                "batch and go through it in parts."
            )
        for outstanding in handed_out:
            if batch is None or batch is outstanding:
                return outstanding
        raise HeadraceError(
            "No such batch is outstanding: call trainer.step or trainer.skip once for each batch, as "
            "trainer.batches gave it, and before starting a new loop over trainer.batches."
        )

    def submit(self, batch: Batch, loss: float, measures: Measures | None, could_count: bool) -> None:
        """Offers the model's gradient as this batch's, unless it has overflowed."""
        driver, scaling = self._driver, self._scaling
        self._passed_over = self.batches[: self.batches.index(batch)]
        self.batches.remove(batch)
        self._ended, self._has_stepped = self._ended + 1, True
        if scaling and not could_count:
            scaling.forget()
        if scaling and could_count and not scaling.unscale(loss, driver.number_of(batch)):
            driver.forgo(batch)
        else:
            driver.submit(batch, loss, measures, batch._shortened_to, bool(scaling) and not could_count)
        self._prepare_scale()

    def put_down(self, batch: Batch, why: Literal["skipped", "unused"]) -> None:
        self.batches.remove(batch)
        self._ended += 1
        self._driver.abandon(batch, why, batch._shortened_to)
        if self._scaling:
            self._scaling.forget()
        self._prepare_scale()

    def abandon_all(self, why: Literal["crashed", "unused"]) -> None:
        """On leaving. The loop may yet step those that it holds, and is then told that they missed."""
        held, self.batches = self.batches, self.handed_out()
        self.prefetched.clear()
        for batch in held:
            self._driver.abandon(batch, why)

    def _prepare_scale(self) -> None:
        """A loop computes its batches in the order in which it got them, but for any that it keeps aside."""
        if self._scaling:
            driver = self._driver
            self._scaling.give_up_retries(unless=driver.machine.has_batch)
            in_line = [batch for batch in self.batches if batch not in self._passed_over]
            self._scaling.prepare(driver.number_of(in_line[0]) if in_line else driver.machine.next_retry)
