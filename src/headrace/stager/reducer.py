"""A stager's side of the all-reduce: it scatters its bundles at once, and then follows the keeper's plans.

Bundles and the slices received of them are kept until the round is decided. So when a member goes
quiet, only its slices are sent again, to the members that stand in for it.
"""

from collections.abc import Callable
from functools import partial

import numpy as np

from headrace.core.columns import Bytes, checksum
from headrace.core.layout import Routes
from headrace.core.messages import ATTEMPT_BITS, Slice
from headrace.core.records import Decision
from headrace.core.sums import Vector
from headrace.stager.attempt import Attempt, Inputs
from headrace.stager.gradient_links import GradientLinks
from headrace.stager.view import View

RESEND_S = 0.05
FAR_AHEAD = 1024  # versions, or terms
MAX_ATTEMPTS = 4  # the decided one, the planned one, and those whose plan is still on its way


class Reducer:
    def __init__(
        self, view: View, on_update: Callable[[Decision, Vector], None], report: Callable[[], None]
    ) -> None:
        """`report` sends a status at once."""
        self._view, self._on_update, self._report = view, on_update, report
        self.links = GradientLinks(view, self._place, self._on_slice, self._on_broken)
        self.pieces = 0
        self._progress_at = 0.0
        self._base = -1
        self._routes: Routes | None = None
        self._bundles: dict[int, Vector] = {}
        self._inputs: dict[int, Inputs] = {}  # by base version
        self._attempts: dict[int, Attempt] = {}
        self._planned = 0
        self._delivered = -1
        self._scattered: set[tuple[int, int, int, int]] = set()
        self._sent: dict[int, list[tuple[int, Slice, Vector]]] = {}  # by attempt, in case a link breaks
        self._broken: set[int] = set()
        self._unhurried: list[tuple[int, Slice, Vector]] = []

    @property
    def holding(self) -> tuple[int, int, int]:
        """The planned attempt, and the digests of its result and of our share, as far as we have them."""
        attempt = self._attempts.get(self._planned)
        return (self._planned, attempt.digest, attempt.share) if attempt else (self._planned, 0, 0)

    @property
    def stalled(self) -> bool:
        return self._view.clock() - self._progress_at > self._view.patience_s

    def waiting(self) -> tuple[int, list[int]]:
        attempt = self._attempts.get(self._planned)
        return attempt.part.waiting() if attempt and attempt.part and self.stalled else (0, [])

    def add_bundle(self, bundle: int, vector: Vector) -> None:
        self._bundles[bundle] = vector
        self._scatter(bundle)

    def on_order(self) -> None:
        view, order = self._view, self._view.order
        assert order is not None
        if view.version != self._base:
            self._base, self._bundles, self._scattered = view.version, {}, set()
            self._sent.pop(0, None)
            if order.decision and order.decision.attempt > self._planned:
                self._progress_at = view.clock()  # we were spared the plan, and the result may be on its way
            self._inputs = {base: inputs for base, inputs in self._inputs.items() if base >= self._base}
            self._prune()
            self._deliver()
        if view.routes is not self._routes:
            self._routes = view.routes
            for bundle in self._bundles:
                self._scatter(bundle)
        if order.plan and order.plan.attempt > self._planned and view.routes:
            self._planned, self._progress_at = order.plan.attempt, view.clock()
            self._prune()
            if attempt := self._attempt(self._planned, self._base):
                inputs = self._inputs.setdefault(self._base, {})
                attempt.follow(
                    order.plan, view.routes, view.me, view.group, inputs, self._send, self._send_soon
                )
                self._report_news(attempt, 0, 0)

    def _scatter(self, bundle: int) -> None:
        view, routes = self._view, self._routes
        if routes is None or view.me not in routes.present[view.group]:
            return
        # Members start at different slices, so that they do not all send to one owner at a time.
        first, width = routes.present[view.group].index(view.me) + 1, len(routes.present[view.group])
        for piece in sorted(
            range(routes.slices), key=lambda piece: (piece // width, (piece - first) % width)
        ):
            owner, (lo, hi) = routes.owner(view.group, piece), routes.bounds(piece)
            if (bundle, lo, hi, owner) in self._scattered:
                continue
            self._scattered.add((bundle, lo, hi, owner))
            values = self._bundles[bundle][lo:hi]
            if owner == view.me:
                self._inputs.setdefault(self._base, {})[bundle, lo, hi] = values
            else:
                self._send(owner, Slice(checksum(values), 0, self._base, 0, bundle, lo, hi), values)

    def _send(self, peer: int, message: Slice, values: Vector) -> None:
        self._sent.setdefault(message.attempt, []).append((peer, message, values))
        if peer not in self._broken:
            self.links.send(peer, message, values)

    def _send_soon(self, peer: int, message: Slice, values: Vector) -> None:
        """Once the slices that have arrived already are dealt with."""
        if not self._unhurried:
            self._view.host.after(0, self._send_unhurried)
        self._unhurried.append((peer, message, values))

    def _send_unhurried(self) -> None:
        unhurried, self._unhurried = self._unhurried, []
        for peer, message, values in unhurried:
            if message.attempt in self._attempts:
                self._send(peer, message, values)

    def _on_broken(self, peer: int) -> None:
        if peer not in self._broken:
            self._broken.add(peer)
            self._view.host.after(RESEND_S, partial(self._resend, peer))

    def _resend(self, peer: int) -> None:
        order = self._view.order
        if order and peer in order.quiet and peer in self._view.members:
            return self._view.host.after(RESEND_S, partial(self._resend, peer))
        self._broken.remove(peer)
        for sent in self._sent.values():
            for to, message, values in sent:
                if to == peer:
                    self.links.send(peer, message, values)

    def _attempt(self, number: int, base: int) -> Attempt | None:
        """None if that attempt is of no more use."""
        model = self._view.layout.model
        if number not in self._attempts and model and self._useful(number, base):
            self._attempts[number] = Attempt(number, base, model, self._view.memory)
            self._prune()
        return self._attempts.get(number)

    def _useful(self, number: int, base: int) -> bool:
        decision = self._view.order.decision if self._view.order else None
        decided = decision is not None and number == decision.attempt
        return decided or (base >= self._base and number >= self._planned)

    def _prune(self) -> None:
        useful = sorted(number for number, held in self._attempts.items() if self._useful(number, held.base))
        decision = self._view.order.decision if self._view.order else None
        # What the keeper has named is never crowded out by what peers only claim.
        named = {self._planned, decision.attempt if decision else 0}.intersection(useful)
        for number in self._attempts.keys() - named - set(useful[-MAX_ATTEMPTS:]):
            self._attempts.pop(number).release()
            self._sent.pop(number, None)

    def _fits(self, message: Slice, nbytes: int) -> bool:
        model = self._view.layout.model
        if model is None or not 0 <= message.lo < message.hi <= model.elements:
            return False
        term = self._view.order.term if self._view.order else 0
        if message.base > self._base + FAR_AHEAD or message.attempt >> ATTEMPT_BITS > term + FAR_AHEAD:
            return False  # it would displace the slices of real rounds, and never be out of date itself
        return nbytes * model.elements == (message.hi - message.lo) * model.nbytes

    def _place(self, message: Slice, nbytes: int) -> Bytes:
        if not self._fits(message, nbytes):
            return np.empty(nbytes, np.uint8)  # it will be ignored, and must not use up shared memory
        if message.stage == 2:
            attempt = self._attempt(message.attempt, message.base)
            if attempt and (place := attempt.place(message)) is not None:
                return place
        return self._view.memory.take(nbytes)

    def _on_slice(self, message: Slice, payload: Bytes) -> None:
        view, model = self._view, self._view.layout.model
        if model is None or not self._fits(message, len(payload)):
            return
        if message.stage > 0:
            if (attempt := self._attempt(message.attempt, message.base)) is None:
                return
            if attempt.has(message):  # a link broke and it was sent again, which is no progress
                return
            before = attempt.digest, attempt.share
            attempt.receive(message, payload)
        else:
            key = message.source, message.lo, message.hi
            if message.base < self._base or key in self._inputs.get(message.base, ()):
                return
            self._inputs.setdefault(message.base, {})[key] = payload.view(model.dtype)
            if len(self._inputs) > MAX_ATTEMPTS:  # our orders are far behind
                del self._inputs[min(self._inputs.keys() - {self._base})]
            attempt = self._attempts.get(self._planned)
            if attempt is None or attempt.part is None or attempt.base != message.base:
                return
            before = attempt.digest, attempt.share
            attempt.part.sum_bundles(message.lo)
        self.pieces += 1
        self._progress_at = view.clock()
        self._report_news(attempt, *before)

    def _report_news(self, attempt: Attempt, digest: int, share: int) -> None:
        """The keeper waits for two copies. The owners' news is enough; the rest can wait for the beat."""
        routes = self._routes
        if attempt.digest != digest:
            wanted = routes is None or self._view.me in routes.owners or len(routes.owners) <= 2
            if not self._deliver() and wanted:
                self._view.changed()
        if attempt.share != share and attempt.base == self._base and routes and len(routes.groups) > 1:
            self._report()

    def _deliver(self) -> bool:
        """Nobody applies a result until it has been decided."""
        decision = self._view.order.decision if self._view.order else None
        if decision is None or decision.version == self._delivered:
            return False
        attempt = self._attempts.get(decision.attempt)
        if attempt is None or attempt.digest != decision.update:
            return False
        self._delivered = decision.version
        self._on_update(decision, attempt.result)
        return True
