"""`headrace.Loader`: a trainer's batches, transformed on threads while earlier ones are computed.

A gradient must be credited to the samples that it came from (P2), so the batches that are being transformed
are marked as prefetched, and a bare `step` never means one of them. A loader waits for a later batch only for
as long as it has to wait for a transform anyway. So prefetching never delays a batch, and the loop does not
end before its last gradients' verdicts.
"""

from collections import deque
from collections.abc import Callable, Generator, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any

from headrace.core.errors import HeadraceError
from headrace.core.messages.trainers import MOST_OUTSTANDING
from headrace.trainer.batch import Batch
from headrace.trainer.cuda.streams import OnCallersStream
from headrace.trainer.loop import left_out
from headrace.trainer.loop.supply import batch_limits
from headrace.trainer.loop.trainer import Trainer

MOST_PREFETCHED = MOST_OUTSTANDING - 2  # one is being computed, and Lightning takes another ahead
QUICK_TRANSFORM_S = 0.002  # one that ends this soon is not worth telling the stager that the loop waits


class Loader:
    """Takes the place of a `DataLoader`: it yields `transform(batch)` for each batch of a trainer.

    Args:
        size: As for `Trainer.batches`.
        transform: Gets a whole `Batch`, and may return anything. It must keep every sample, and must not
            use the model. It runs on the loop's GPU and CUDA stream.
        prefetch: How many later batches (0, 1 or 2) are transformed on threads while this one is computed.
            None are, in a team whose trainers get the same rows.
        max_bytes: As for `Trainer.batches`.
        exact: As for `Trainer.batches`.
        trainer: Whose batches these are. Leave it out under Lightning or Accelerate.
    """

    def __init__(
        self,
        size: int,
        transform: Callable[[Batch], Any] | None = None,
        *,
        prefetch: int = 1,
        max_bytes: int | None = None,
        exact: bool = False,
        trainer: Trainer | None = None,
    ) -> None:
        if transform is not None and not callable(transform):
            raise TypeError("Pass as `transform` a function that takes a batch, or None.")
        if prefetch not in range(MOST_PREFETCHED + 1):
            raise ValueError(f"Give a Loader a prefetch of 0 to {MOST_PREFETCHED}, not {prefetch!r}.")
        self._limits, self._transform, self._prefetch = (
            batch_limits(size, max_bytes, exact),
            transform,
            int(prefetch),
        )
        self._trainer = trainer

    def __iter__(self) -> Iterator[Any]:
        """A generator, so that it raises only when used: Lightning calls it once to see that it can."""
        if self._trainer is None:
            raise HeadraceError(
                "This Loader has no trainer: pass trainer=, give it to Lightning with "
                "strategy=headrace.LightningStrategy(), or use what headrace.Accelerator's prepare returns."
            )
        yield from (item for _, item in self.with_batches(self._trainer))

    def with_batches(self, trainer: Trainer) -> Iterator[tuple[Batch, Any]]:
        """Each transformed batch, after the batch that it was made from."""
        return trainer._supply.loop(self._transformed(trainer))

    def _transformed(self, trainer: Trainer) -> Generator[tuple[Batch, Any], None, None]:
        # A thread races the loop for random numbers, so teammates would transform the same rows differently.
        if self._transform and self._prefetch and not trainer._team.shares_rows:
            yield from self._prefetching(trainer, self._transform)
            return
        while (batch := trainer._supply.take(self._limits)) is not None:
            with trainer._outstanding.working_on(batch):
                yield batch, left_out.transformed(self._transform, batch) if self._transform else batch

    def _prefetching(
        self, trainer: Trainer, transform: Callable[[Batch], Any]
    ) -> Iterator[tuple[Batch, Any]]:
        prefetched = trainer._outstanding.prefetched
        queue: deque[tuple[Batch, OnCallersStream]] = deque()
        with ThreadPoolExecutor(self._prefetch, "headrace-transform") as threads:

            def take(until: Callable[[], bool] | None = None) -> bool:
                if (batch := trainer._supply.take(self._limits, until)) is None:
                    return False
                call = OnCallersStream(threads, left_out.transformed, transform, batch)
                prefetched[batch] = call.future
                queue.append((batch, call))  # `close` may have emptied that table already
                return True

            while queue or take():
                batch, transformed = queue[0][0], queue[0][1].future
                if batch not in prefetched:  # `close`, or another loop, has put it back
                    queue.popleft()
                    continue
                wait([transformed], QUICK_TRANSFORM_S)
                while len(queue) <= self._prefetch and take(until=transformed.done):
                    pass
                item = queue.popleft()[1].result()
                if prefetched.pop(batch, None) is not None:
                    with trainer._outstanding.working_on(batch):
                        yield batch, item
                # A loop inside this one, as for a plot, leaves behind what it had prefetched.
                if strays := prefetched.copy().keys() - {own for own, _ in queue}:
                    trainer._supply.put_back([*strays])
                trainer._supply.put_back_too_old()
