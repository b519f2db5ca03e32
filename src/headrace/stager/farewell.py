"""A stager that is asked to end first hands on what it holds, for as long as any of that moves.

It takes its trainers' batches back and serves no more, and tells those who send it samples to hang up. Its
unseen samples go to its *takers*: its row, and any that the leader names (keeper/flow/balance.py). Its
reservoirs go to its heirs (past/bequest.py). It then signs off, and waits until its records are durable,
through a change of leader if need be. If the run is closing, it finishes its save instead.

Once nothing has moved for `lost_after_s` it ends, having told the leader what is left. It does not wait where
nobody can come: if it has always been the only stager, or all keepers and takers have hung up, as they have
when a launcher ends everything.
"""

import math
from collections.abc import Callable

from headrace.core.host import Link, Receiver
from headrace.core.stored.records import Phase
from headrace.stager.control import Uplink
from headrace.stager.past.bequest import Testator
from headrace.stager.past.carry_over import CarryOver
from headrace.stager.samples.shuffle import Shuffler
from headrace.stager.training.trainers import Trainers
from headrace.stager.view import TICK_S, View

REPORT_AT = 0.9  # of `lost_after_s`. The rest is for the report to arrive.


class Parting(Receiver):
    def __init__(
        self, view: View, shuffler: Shuffler, trainers: Trainers, carry_over: CarryOver, uplink: Uplink
    ) -> None:
        self._view, self._shuffler, self._trainers = view, shuffler, trainers
        self._carry_over, self._uplink = carry_over, uplink
        self._testator: Testator | None = None
        self._moved_at, self._fewest_held = view.clock(), math.inf
        self._has_given_up = False
        view.begin_leaving()
        shuffler.turn_senders_away()
        trainers.take_batches_back()
        # Nothing is sent on these: they only show which keepers have gone.
        self._keepers = {view.host.dial(keeper, self) for keeper in view.config.run.keepers}

    def on_down(self, link: Link) -> None:
        self._keepers.discard(link)

    def watch(self, on_ready: Callable[[], None]) -> None:
        if self._is_over():
            on_ready()
        else:  # a launcher that ends everything cannot wait a whole tick
            self._view.host.after(TICK_S / 10, lambda: self.watch(on_ready))

    def _is_over(self) -> bool:
        view, events = self._view, self._view.event_buffer
        if view.assignment is None or view.assignment.phase is Phase.CLOSED or (waited := self._waited()) > 1:
            return True
        has_keepers = bool(self._keepers) or self._uplink.is_in_touch
        if view.closing:
            return not (has_keepers or self._carry_over.is_saving)
        if events.signed_off:
            return events.settled or not has_keepers
        takers = self._shuffler.find_takers()
        if not (takers or has_keepers or (self._testator and self._testator.has_heirs)):
            return True
        if not view.has_had_company:
            return self._is_still and not self._shuffler.passing_samples and events.settled
        self._hand_on(takers, waited)
        return self._has_given_up and events.settled

    def _waited(self) -> float:
        """Since anything last moved, as a share of `lost_after_s`. A save has a deadline of its own."""
        view, held = self._view, self._shuffler.held_samples
        if held < self._fewest_held or self._carry_over.is_saving:
            self._moved_at, self._fewest_held = view.clock(), min(held, self._fewest_held)
        if self._testator:
            self._moved_at = max(self._moved_at, self._testator.moved_at)
        return (view.clock() - self._moved_at) / view.config.run.lost_after_s

    @property
    def _is_still(self) -> bool:
        """So the reservoirs grow no more."""
        return not (self._shuffler.has_senders or self._shuffler.buffer.served or self._trainers.redoing)

    def _hand_on(self, takers: list[int], waited: float) -> None:
        view, shuffler = self._view, self._shuffler
        assert view.assignment is not None
        if not (self._testator or self._is_still or waited > 1 / 2):  # a sender that is paused never hangs up
            return
        testator = self._testator = self._testator or self._carry_over.bequeath()
        has_others_trainers = view.assignment.samples.past.consumers > bool(self._trainers.sessions)
        testator.tick(takers, is_choosy=has_others_trainers and waited < 1 / 2)
        if testator.is_over and self._is_still and not shuffler.held_samples:
            view.event_buffer.sign_off()
        elif waited > REPORT_AT and not self._has_given_up:
            self._has_given_up = True
            if not testator.is_over:
                self._carry_over.complain(
                    f"Stager {view.members[view.me].name} ended with {testator.samples_left:,} used or "
                    "held-out samples that no other stager took: restart stagers a few at a time."
                )
        else:
            return
        self._uplink.send_event_batches(None)
