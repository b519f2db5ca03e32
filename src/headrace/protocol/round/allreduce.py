"""A stager's side of the all-reduce: it scatters slices as they are written, and follows the leader's plans.

Scattering needs no plan, and an owner keeps what it is sent until the round is decided. So a new plan costs
only the sums and the spread (attempt.py), and when a member is suspected only its slices are scattered again,
to the members that stand in for it.
"""

from bisect import bisect_left
from dataclasses import dataclass, field

from msgspec import Struct

from headrace.core.columns import checksum
from headrace.core.layout import Routes
from headrace.core.messages import Assignment, Message, Slice, WantSlices, Withdrawn
from headrace.core.stored.records import Decision
from headrace.core.stretches import Stretches
from headrace.protocol.effects import (
    Buffer,
    CancelStale,
    Deliver,
    DropResult,
    OpenResult,
    Report,
    Send,
    Stream,
    Sum,
    Withdraw,
)
from headrace.protocol.round.attempt import PARTIAL, Attempt, Effects, HeldSlice, Inputs, is_of_the_mean

MAX_ATTEMPTS = 4  # the decided one, the planned one, and those whose plan is still on its way
MAX_DONORS = 4


@dataclass(slots=True)
class Assigned:
    """The leader's latest word, with the routes that follow from it."""

    assignment: Assignment
    routes: Routes | None
    group: int
    returning: tuple[int, ...] = ()  # see Assignment


class Received(Struct):
    peer: int
    message: Message
    buffer: Buffer = None
    in_place: bool = False  # a slice of the mean that was read straight into its attempt's result


class Summed(Struct):
    job: Sum
    buffer: Buffer
    check: int


@dataclass(slots=True)
class LinkRestored:
    """The link to this peer broke, and may have lost anything that was sent on it."""

    peer: int


Event = Assigned | Stream | Withdraw | Received | Summed | LinkRestored


@dataclass
class _Own:
    """One of this node's partial sums."""

    slots: list[Buffer]
    samples: int
    written: Stretches
    unstarted: list[tuple[int, int]]  # the bounds of slices under the present routes, rising
    slices: dict[tuple[int, int], HeldSlice | None] = field(default_factory=dict)  # None while being summed
    sent: dict[tuple[int, int, int], Send] = field(default_factory=dict)  # by bounds and owner


class AllReduce:
    def __init__(self, me: int) -> None:
        self._me = me
        self.base = -1  # the version that the open round builds on
        self.planned = 0  # the latest attempt whose plan has come
        self.received = 0  # slices, ever: the leader tells a slow attempt from a stuck one by this
        self._decision: Decision | None = None
        self._routes: Routes | None = None
        self._group = -1
        self._patience_s = 0.1
        self._owners: dict[tuple[int, int], int] = {}  # in this row, by bounds, rising
        self._turns: dict[tuple[int, int], tuple[int, int]] = {}  # the order of sending
        self._own: dict[int, _Own] = {}
        self._inputs: dict[int, Inputs] = {}  # by base version
        self._attempts: dict[int, Attempt] = {}
        self._delivered = self._asked_for = -1  # versions
        self._decided_at = 0.0
        self._donors: list[int] = []  # those that were asked for the slices of version `_asked_for`
        self._wanted_by: dict[int, WantSlices] = {}  # each peer's latest request, while its attempt is kept

    def step(self, event: Event, now: float) -> Effects:
        effects: Effects = []
        if type(event) is Received and type(event.message) is Slice:  # a pattern takes several times as long
            self._on_slice(event.message, event.buffer, event.in_place, now, effects)
        elif type(event) is Summed:
            self._on_summed(event.job, event.buffer, event.check, now, effects)
        else:
            self._on_rarer_event(event, now, effects)
        return effects

    def _on_rarer_event(self, event: Event, now: float, effects: Effects) -> None:
        match event:
            case Stream(partial, slots, samples, written):
                if (own := self._own.get(partial)) is None:
                    own = self._own[partial] = _Own(slots, samples, written, list(self._owners))
                own.written = written
                self._scatter(partial, own, effects)
            case Assigned():
                self._on_assigned(event, now, effects)
            case Withdraw(partial) if partial in self._own:
                owners = {send.peer for send in self._own.pop(partial).sent.values()}
                self._forget_inputs(self.base, partial)
                effects += [CancelStale(), *(Send(o, Withdrawn(self.base, partial)) for o in sorted(owners))]
            case Received(_, Withdrawn(base, partial)):
                self._forget_inputs(base, partial)
            case Received(peer, WantSlices(number) as wanted) if number in self._attempts:
                self._wanted_by[peer] = wanted
                effects += self._answer(peer)
            case LinkRestored(peer):
                effects += [s for own in self._own.values() for s in own.sent.values() if s.peer == peer]
                effects += [s for attempt in self._attempts.values() for s in attempt.sent if s.peer == peer]
                # The links of a stager that was suspected for long are broken just as it asks for the mean.
                effects += self._ask(peer)  # I11: a request for slices that a link lost is made again
                effects += self._answer(peer)  # I11: and so is the answer to one

    def holding(self) -> tuple[int, int, int]:
        """The planned attempt, and the digests of its result and of our share, as far as we have them."""
        attempt = self._attempts.get(self.planned)
        return (self.planned, attempt.digest, attempt.share) if attempt else (self.planned, 0, 0)

    def waiting(self, now: float) -> tuple[int, list[int]]:
        """Whose slices the planned attempt lacks, if it has stood still for a while."""
        attempt = self._attempts.get(self.planned)
        return attempt.waiting() if attempt and now - attempt.progress_at > self._patience_s else (0, [])

    def expects_update(self, now: float) -> bool:
        """Whether the decided mean is still arriving, so that fetching a whole copy would be a waste."""
        return self._idle_s(now) <= self._patience_s

    def is_current(self, message: Message) -> bool:
        """Whether a message that waits to be sent can still be of use to its receiver."""
        if not isinstance(message, Slice):
            return True
        if message.stage == PARTIAL:
            return message.source in self._own
        return message.attempt in self._attempts and (is_of_the_mean(message) or message.base >= self.base)

    # The leader's word.

    def _on_assigned(self, event: Assigned, now: float, effects: Effects) -> None:
        assignment, self._patience_s = event.assignment, event.assignment.patience_s
        if assignment.decision and assignment.decision.version != self.base:
            self._end_round(assignment.decision, now, effects)
        if event.routes is not self._routes:
            self._reroute(event.routes, event.group, effects)
        if assignment.round.plan and assignment.round.plan.attempt > self.planned and self._routes:
            self.planned = assignment.round.plan.attempt
            self._prune(effects)
            if attempt := self._attempt(self.planned, self.base, now, effects):
                inputs, attempt.progress_at = self._inputs.setdefault(self.base, {}), now
                attempt.follow(assignment.round.plan, self._routes, self._group, inputs, effects)
                self._tell_news(attempt, 0, 0, effects)
        if attempt := self._attempts.get(self.planned):
            attempt.spread_to(event.returning, effects)  # I11: a returning stager gets the mean in time
        self._ask_for_the_rest(now, effects)

    def _end_round(self, decision: Decision, now: float, effects: Effects) -> None:
        # Nobody sends the mean to a stager that was left out, so it need not wait before it asks.
        self._decided_at = now if self._owners else float("-inf")
        self.base, self._decision, self._own = decision.version, decision, {}
        self._inputs = {base: inputs for base, inputs in self._inputs.items() if base >= self.base}
        self._prune(effects)
        if decided := self._attempts.get(decision.attempt):
            decided.retire()
        effects.append(CancelStale())
        self._deliver(effects)

    def _reroute(self, routes: Routes | None, group: int, effects: Effects) -> None:
        self._routes, self._group, self._owners = routes, group, {}
        if routes and self._me in (row := routes.present[group]):
            # Members start at different slices, so that they do not all send to one owner at a time.
            first, width = row.index(self._me) + 1, len(row)
            self._owners = {
                routes.bounds(piece): routes.owner(group, piece) for piece in range(routes.slices)
            }
            self._turns = {bounds: (n // width, (n - first) % width) for n, bounds in enumerate(self._owners)}
        for partial, own in self._own.items():
            own.unstarted = list(self._owners)
            self._scatter(partial, own, effects)

    def _ask_for_the_rest(self, now: float, effects: Effects) -> None:
        """An owner that pauses after the decision leaves its row without its slices. Other rows have them."""
        decision, routes = self._decision, self._routes
        if decision is None or routes is None or decision.restores is not None:
            return
        if decision.version in (self._delivered, self._asked_for):
            return
        attempt = self._attempts.get(decision.attempt)
        is_in_vain = attempt is not None and attempt.has_lost_an_owner(routes.present[self._group])
        if self._idle_s(now) <= self._patience_s / 2 and not is_in_vain:
            return
        self._asked_for, self._decided_at = decision.version, now
        self._donors = routes.column_of(self._me)[:MAX_DONORS]
        for donor in self._donors:
            effects += self._ask(donor)

    def _ask(self, peer: int) -> Effects:
        """The request for this peer's part of the decided mean, if it is a donor and any is still lacking."""
        decision, donors = self._decision, self._donors
        if (
            decision is None
            or peer not in donors
            or not self._delivered < self._asked_for == decision.version
        ):
            return []
        attempt = self._attempts.get(decision.attempt)
        held = sorted(attempt.means) if attempt else []
        return [Send(peer, WantSlices(decision.attempt, held, donors.index(peer), len(donors)))]

    def _answer(self, peer: int) -> Effects:
        if (wanted := self._wanted_by.get(peer)) is None:
            return []
        means = self._attempts[wanted.attempt].means
        lacking = sorted(means.keys() - set(wanted.held))
        return [means[lo].to(peer) for lo in lacking if _donor_of(lo, wanted.parts) == wanted.part]

    def _idle_s(self, now: float) -> float:
        attempt = self._attempts.get(self._decision.attempt) if self._decision else None
        if self._decided_at == float("-inf"):  # I11: for one that was left out, a recent plan is no progress
            return float("inf")
        return now - max(self._decided_at, attempt.progress_at if attempt else self._decided_at)

    # This node's own slices.

    def _scatter(self, partial: int, own: _Own, effects: Effects) -> None:
        ready: list[tuple[int, int]] = []
        for start, stop in own.written:  # a few runs, where a large model has thousands of slices
            first = last = bisect_left(own.unstarted, (start, start))
            while last < len(own.unstarted) and own.unstarted[last][1] <= stop:
                last += 1
            ready += own.unstarted[first:last]
            del own.unstarted[first:last]
        for lo, hi in sorted(ready, key=self._turns.__getitem__):
            if len(own.slots) == 1 and self._owners[lo, hi] == self._me:  # it needs no sum and no checksum
                header = Slice(0, PARTIAL, self.base, 0, partial, lo, hi, own.samples)
                self._take_input(HeldSlice(header, own.slots[0][lo:hi]), effects)
            elif (lo, hi) not in own.slices:
                own.slices[lo, hi] = None
                effects.append(Sum(PARTIAL, partial, lo, hi, own.samples, [s[lo:hi] for s in own.slots]))
            elif held := own.slices[lo, hi]:
                self._send_to_owner(own, held, effects)

    def _send_to_owner(self, own: _Own, held: HeldSlice, effects: Effects) -> None:
        lo, hi = held.header.lo, held.header.hi
        owner = self._owners.get((lo, hi))
        if owner == self._me:
            self._take_input(held, effects)
        elif owner and (lo, hi, owner) not in own.sent:
            own.sent[lo, hi, owner] = send = held.to(owner)
            effects.append(send)

    # Slices that arrive, and sums that finish.

    def _on_slice(self, header: Slice, buffer: Buffer, in_place: bool, now: float, effects: Effects) -> None:
        if header.stage == PARTIAL:
            attempt = self._attempts.get(self.planned)
            if not self._take_input(HeldSlice(header, buffer), effects):
                return
        elif attempt := self._attempt(header.attempt, header.base, now, effects):
            before = attempt.digest, attempt.share
            if not attempt.receive(header, buffer, in_place, effects):
                return
            if before != (attempt.digest, attempt.share):
                self._tell_news(attempt, *before, effects)
        self.received += 1
        if attempt and attempt.base == header.base:
            attempt.progress_at = now

    def _on_summed(self, job: Sum, buffer: Buffer, check: int, now: float, effects: Effects) -> None:
        if job.stage == PARTIAL:
            if own := self._own.get(job.tag):
                header = Slice(check, PARTIAL, self.base, 0, job.tag, job.lo, job.hi, job.samples)
                own.slices[job.lo, job.hi] = held = HeldSlice(header, buffer)
                self._send_to_owner(own, held, effects)
        elif attempt := self._attempts.get(job.tag):
            before, attempt.progress_at = (attempt.digest, attempt.share), now
            attempt.on_summed(job, buffer, check, effects)
            self._tell_news(attempt, *before, effects)

    def _take_input(self, held: HeldSlice, effects: Effects) -> bool:
        header = held.header
        key = header.source, header.lo, header.hi
        if header.base < self.base or key in self._inputs.get(header.base, ()):
            return False
        self._inputs.setdefault(header.base, {})[key] = held
        if len(self._inputs) > MAX_ATTEMPTS:  # our assignments are far behind
            del self._inputs[min(self._inputs.keys() - {self.base})]
        if (attempt := self._attempts.get(self.planned)) and attempt.base == header.base:
            attempt.advance(header.lo, effects)
        return True

    def _forget_inputs(self, base: int, partial: int) -> None:
        inputs = self._inputs.get(base, {})
        for key in [key for key in inputs if key[0] == partial]:
            del inputs[key]

    def _tell_news(self, attempt: Attempt, digest: int, share: int, effects: Effects) -> None:
        """The leader waits for two copies. The owners' news is enough; the rest can wait for a heartbeat."""
        routes = self._routes
        if attempt.digest != digest:
            wanted = routes is None or self._me in routes.owners or len(routes.owners) <= 2
            if not self._deliver(effects) and wanted:
                return effects.append(Report())
        if attempt.share != share and attempt.base == self.base and routes and len(routes.groups) > 1:
            effects.append(Report())

    def _deliver(self, effects: Effects) -> bool:
        decision = self._decision
        if decision is None or decision.version == self._delivered:
            return False
        attempt = self._attempts.get(decision.attempt)
        if attempt is None or not attempt.digest:
            return False
        if attempt.digest != decision.update:  # I2: the update's digest is checked, so only its bits apply
            return False
        self._delivered = decision.version
        effects.append(Deliver(decision))
        return True

    # The attempts that are kept.

    def _attempt(self, number: int, base: int, now: float, effects: Effects) -> Attempt | None:
        """None if that attempt is of no more use."""
        if number not in self._attempts and self._routes and self._is_useful(number, base):
            self._attempts[number] = Attempt(number, base, self._me, self._routes.model.elements, now)
            effects.append(OpenResult(number, base))
            self._prune(effects)
        return self._attempts.get(number)

    def _is_useful(self, number: int, base: int) -> bool:
        decided = self._decision is not None and number == self._decision.attempt
        return decided or (base >= self.base and number >= self.planned)

    def _prune(self, effects: Effects) -> None:
        useful = sorted(
            number for number, held in self._attempts.items() if self._is_useful(number, held.base)
        )
        # What the leader has named is never crowded out by what peers only claim.
        named = {self.planned, self._decision.attempt if self._decision else 0}.intersection(useful)
        if stale := sorted(self._attempts.keys() - named - set(useful[-MAX_ATTEMPTS:])):
            for number in stale:
                del self._attempts[number]
            self._wanted_by = {p: w for p, w in self._wanted_by.items() if w.attempt in self._attempts}
            effects += [CancelStale(), *map(DropResult, stale)]


def _donor_of(lo: int, donors: int) -> int:
    """Shares slices out among donors, who cannot tell each other which ones they have."""
    return checksum(lo.to_bytes(8, "little")) % donors
