"""A stager that is asked to end first hands on what it holds, for `lost_after_s` at most.

It takes its trainers' batches back and serves no more, and tells those who send it samples to hang up. The
leader then has it hand its unseen samples over, as if it had no trainer (keeper/flow/balance.py). Its
reservoirs go to a few stagers of its row (past/sharing.py).

It ends at once where there is nobody to take anything: when the run is closing, or the keepers have gone, as
they have when a launcher ends everything.
"""

from collections.abc import Callable

from headrace.stager.control import Uplink
from headrace.stager.past.sharing import Giver
from headrace.stager.samples.shuffle import Shuffler
from headrace.stager.training.trainers import Trainers
from headrace.stager.view import TICK_S, View


class Parting:
    def __init__(self, view: View, shuffler: Shuffler, trainers: Trainers, giver: Giver) -> None:
        self._view, self._shuffler, self._trainers, self._giver = view, shuffler, trainers, giver
        self._began_at, self._has_bequeathed = view.clock(), False
        view.begin_leaving()
        shuffler.turn_senders_away()
        trainers.take_batches_back()

    def watch(self, uplink: Uplink, on_ready: Callable[[], None]) -> None:
        if self._is_over(uplink.is_in_touch):
            on_ready()
        else:  # a launcher that ends everything must not wait a whole tick
            self._view.host.after(TICK_S / 10, lambda: self.watch(uplink, on_ready))

    def _is_over(self, is_in_touch: bool) -> bool:
        view, shuffler = self._view, self._shuffler
        waited = (view.clock() - self._began_at) / view.config.run.lost_after_s
        if not (is_in_touch and view.assignment) or view.closing or waited > 1:
            return True
        is_still = not (shuffler.has_senders or shuffler.buffer.served)  # so the reservoirs grow no more
        if not self._has_bequeathed and (is_still or waited > 1 / 2):
            self._has_bequeathed = True
            self._giver.bequeath()
        has_taker = view.assignment.samples.past.consumers > bool(self._trainers.sessions)
        is_empty = not (shuffler.held_samples if has_taker else shuffler.passing_samples)
        return is_still and is_empty and view.event_buffer.settled and not self._giver.has_heirs
