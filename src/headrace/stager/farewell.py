"""A stager that is asked to end first hands on what it holds, for `lost_after_s` at most.

It takes its trainers' batches back and serves no more, and tells those who send it samples to hang up. Its
unseen samples go to its *takers*: its row, and any that the leader names (keeper/flow/balance.py). Its
reservoirs go to a few of those (past/sharing.py). It then waits until its records are durable, through a
change of leader if need be.

It ends at once where there is nobody to take anything: when the run is closing, or all keepers and takers
have hung up, as they have when a launcher ends everything.
"""

from collections.abc import Callable

from headrace.core.host import Link, Receiver
from headrace.stager.control import Uplink
from headrace.stager.past.sharing import Giver
from headrace.stager.samples.shuffle import Shuffler
from headrace.stager.training.trainers import Trainers
from headrace.stager.view import TICK_S, View


class Parting(Receiver):
    def __init__(self, view: View, shuffler: Shuffler, trainers: Trainers, giver: Giver) -> None:
        self._view, self._shuffler, self._trainers, self._giver = view, shuffler, trainers, giver
        self._began_at, self._has_bequeathed = view.clock(), False
        view.begin_leaving()
        shuffler.turn_senders_away()
        trainers.take_batches_back()
        # Nothing is sent on these: they only show which keepers have gone.
        self._keepers = {view.host.dial(keeper, self) for keeper in view.config.run.keepers}

    def on_down(self, link: Link) -> None:
        self._keepers.discard(link)

    def watch(self, uplink: Uplink, on_ready: Callable[[], None]) -> None:
        if self._is_over(uplink.is_in_touch):
            on_ready()
        else:  # neither a large bequest nor a launcher that ends everything can wait a whole tick
            self._giver.tick()
            self._view.host.after(TICK_S / 10, lambda: self.watch(uplink, on_ready))

    def _is_over(self, is_in_touch: bool) -> bool:
        view, shuffler = self._view, self._shuffler
        waited = (view.clock() - self._began_at) / view.config.run.lost_after_s
        if view.assignment is None or view.closing or waited > 1:
            return True
        if not ((takers := shuffler.find_takers()) or self._keepers or is_in_touch):
            return True
        # So the reservoirs grow no more.
        is_still = not (shuffler.has_senders or shuffler.buffer.served or self._trainers.redoing)
        if takers and not self._has_bequeathed and (is_still or waited > 1 / 2):
            self._has_bequeathed = True
            self._giver.bequeath(takers)
        has_taker = takers or view.assignment.samples.past.consumers > bool(self._trainers.sessions)
        is_empty = not (shuffler.held_samples if has_taker else shuffler.passing_samples)
        return is_still and is_empty and view.event_buffer.settled and not self._giver.has_heirs
