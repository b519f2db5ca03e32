"""A stager's part in forgetting steps (core/stored/forgetting.py).

It sweeps its buffers at each new edition of the orders. From then on the unseen buffer and the reservoirs
turn such samples away themselves, however they come: from a feeder, another stager, a file or a batch.
It tells the leader of the edition only once no trainer at work here can still use or score one.
"""

from headrace.core.messages.assignment import SampleOrders
from headrace.core.stored.eras import place_of
from headrace.core.stored.forgetting import Forgot, ForgottenSteps
from headrace.stager.samples.blocks import StoredBlock
from headrace.stager.samples.reservoir import Reservoir
from headrace.stager.samples.shuffle import Shuffler
from headrace.stager.training.trainers import Trainers
from headrace.stager.view import View


class Forgetter:
    def __init__(self, view: View, shuffler: Shuffler, trainers: Trainers) -> None:
        self._view, self._trainers = view, trainers
        self._buffer, self._eval_buffer = shuffler.buffer, shuffler.eval_buffer
        self._reservoirs = self._buffer.reservoir, self._eval_buffer.reservoir
        self._swept = self._done = 0  # editions
        self._swept_at = -1  # the version

    def follow(self, orders: SampleOrders) -> None:
        """Call it with each assignment, before a sample is loaded or served."""
        if orders.to_forget is None or orders.forgetting == self._swept or self._view.event_buffer.signed_off:
            return
        self._swept, self._swept_at = orders.forgetting, self._view.version
        self._view.forgotten = steps = ForgottenSteps(orders.to_forget)
        self._buffer.forget(steps)
        self._eval_buffer.forget(steps)
        self._trainers.recall_batches(self._is_forgotten)
        for reservoir in self._reservoirs:
            reservoir.forget(steps)
            self._count_out(reservoir, reservoir.take_forgotten(), is_whole=False)

    def tick(self) -> None:
        for reservoir in self._reservoirs:
            self._count_out(reservoir, reservoir.take_forgotten(), is_whole=False)
            self._count_out(reservoir, reservoir.take_turned_away(), is_whole=True)

    def _count_out(self, reservoir: Reservoir, gone: list[tuple[int, int]], is_whole: bool) -> None:
        for era, samples in gone:
            among = reservoir.weight(place_of(reservoir.eras, era))
            self._view.event_buffer.note_forgotten(
                Forgot(era, reservoir.use, samples, self._swept, is_whole, among)
            )

    def edition(self) -> int:
        """As in SampleStatus."""
        if self._done != self._swept and self._is_settled():
            self.tick()
            self._done = self._swept
        return self._done

    def _is_settled(self) -> bool:
        submissions, active = self._trainers.submissions, self._trainers.active()
        may_land = self._view.version == self._swept_at and (submissions.partials or submissions.waiting)
        batches = (batch for session in active for batch in session.supply.batches.values())
        return not (
            self._buffer.is_busy
            or any(reservoir.sweeps for reservoir in self._reservoirs)
            or may_land
            or any(self._is_forgotten(draw.block) for batch in batches for draw in batch.draws)
            or any(map(self._eval_buffer.has_lent_forgotten, active))
        )

    def _is_forgotten(self, block: StoredBlock) -> bool:
        return block.is_in(self._view.forgotten)
