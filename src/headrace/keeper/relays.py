"""Chooses the stagers that the leader has links to: the *relays*, through which it hears all the others.

Two in each group are enough while all is well. But a stager that is silent for long is declared lost, with
its samples, so its silence must be its own, and not the fault of the way by which it was asked.

    A silent relay keeps its link until others have answered on theirs. The network may only have slowed down,
    and then the answers that show this are on their way on that link.
    A silent member is called directly, in turn with the others. It may be cut off from its relays.
    A relay stays for as long as it is the only way to some member, so each side of a cut keeps one.

A group has at most `MOST_ANSWERING + MOST_ON_TRIAL` links, so the leader's grow with the number of groups.
"""

from collections.abc import Container, Iterable
from dataclasses import dataclass, field

from headrace.core.messages import Status
from headrace.protocol.run.membership import Membership

RELAYS = 2
MOST_ANSWERING, MOST_ON_TRIAL = 4, 2  # in a group
CALL_AFTER_S = 0.5  # of a member's silence
LONGEST_TRIAL_S = 2.0
# A call costs the leader a handshake, and all of a large grid looks silent to a leader that is behind.
TRIAL_S_A_STAGER = 1 / 256
LATE_HEARTBEATS = 2  # a spare relay reports at leisure


@dataclass(slots=True)
class _Relay:
    reported_in: int | None = None  # the leader's heartbeat
    carried: dict[int, int] = field(default_factory=dict)  # each member's latest answer that came this way


class Relays:
    def __init__(self, membership: Membership, former: Iterable[int] = ()) -> None:
        """`membership` is only read. The `former` leader's relays may still have links to their rows."""
        self._membership, self._former = membership, set(former)
        self._linked: dict[int, _Relay] = {}
        self._called_at: dict[int, float] = {}
        self._invited: set[int] = set()

    def __contains__(self, stager: object) -> bool:
        """Whether it answers on a link of its own, so that the leader can surely call it."""
        return isinstance(stager, int) and not self._unheard(stager)

    def hear(self, relay: int, statuses: list[Status]) -> None:
        linked, seen = self._linked[relay], self._membership.seen
        linked.reported_in = self._membership.heartbeat
        linked.carried.update((s.stager, s.heartbeat) for s in statuses if s.stager in seen)
        if len(linked.carried) > len(seen):
            linked.carried = {member: latest for member, latest in linked.carried.items() if member in seen}

    def forget(self, relay: int) -> None:
        """Its link has gone."""
        self._linked.pop(relay, None)

    def invite(self, member: int) -> None:
        """It has called us, so it lives: if it is silent, it is called before those that may be dead."""
        if member in self._membership.seen:
            self._invited.add(member)

    def choose(
        self, row: list[int], owners: Container[int], silent: set[int], now: float, slow: Container[int] = ()
    ) -> list[int]:
        """The row's relays, the first one first. Dial those that are new, and hang up on any other.

        New ones are taken from the start of `row`, and from those that are neither `slow` nor `owners`.
        """

        def burden(member: int) -> tuple[bool, bool]:
            return member in slow, member in owners

        self._invited.difference_update(member for member in row if member not in silent)
        linked = [member for member in row if member in self._linked]
        answering = self._keep_answering([m for m in linked if m not in silent], row, silent)
        # The first to join became both relays and owners. Where some sum nothing, replace them in turn.
        is_calm = len(answering) == RELAYS and silent.isdisjoint(row) and not any(map(self._unheard, linked))
        if is_calm and min(map(burden, set(row).difference(linked)), default=(True, True)) < max(
            map(burden, answering)
        ):
            answering = sorted(answering, key=burden)[:-1]
        answering.sort(key=lambda relay: (self._unheard(relay), relay in slow))
        if len(answering) < RELAYS:
            spares = [m for m in row if m not in silent and self._may_call(m, now)]
            spares.sort(key=lambda m: (burden(m), self._last_called(m), m not in self._former))
            answering += spares[: RELAYS - len(answering)]

        mute = sorted((m for m in linked if m in silent), key=self._last_called)
        awaited = mute[: max(0, RELAYS - sum(not self._unheard(relay) for relay in answering))]
        is_short = len(answering) < RELAYS
        on_trial = self._try_the_silent(row, mute[len(awaited) :], is_short, silent, now)
        # A new leader calls all rows at once, so each call waits for the handshakes of the others.
        calling_s = min(TRIAL_S_A_STAGER * len(self._membership.seen), LONGEST_TRIAL_S)
        is_calling = len(awaited) == RELAYS and now - self._last_called(awaited[0]) < calling_s
        chosen = answering + awaited + ([] if is_calling else on_trial)
        for relay in chosen:
            if relay not in self._linked:
                self._linked[relay], self._called_at[relay] = _Relay(), now
                self._invited.discard(relay)
        if len(self._called_at) + len(self._invited) > 3 * len(seen := self._membership.seen):
            self._called_at = {m: at for m, at in self._called_at.items() if m in seen or m in self._linked}
            self._invited &= seen.keys()
        return chosen

    def _keep_answering(self, relays: list[int], row: list[int], silent: set[int]) -> list[int]:
        relays = sorted(relays, key=self._unheard)  # such a one's statuses come by way of another
        kept = relays[:RELAYS]
        if len(relays) > RELAYS:
            unreached = set(row).difference(silent, *map(self._reached_by, kept))
            for relay in relays[RELAYS:]:
                if not unreached.isdisjoint(reached := self._reached_by(relay)):
                    kept.append(relay)
                    unreached -= reached
        return kept[:MOST_ANSWERING]

    def _try_the_silent(
        self, row: list[int], tried: list[int], is_short: bool, silent: set[int], now: float
    ) -> list[int]:
        """A row that `is_short` of relays needs them at once. Otherwise a brief pause is let pass."""
        seen = self._membership.seen
        due = [m for m in row if m in silent and (is_short or now - seen[m].answered_at > CALL_AFTER_S)]
        if not due:
            return []
        waiting = [m for m in due if self._may_call(m, now)]
        waiting.sort(key=lambda m: (m not in self._invited, self._last_called(m)))
        tried = [m for m in tried if m in due]
        running = [m for m in tried if now - self._last_called(m) < self._trial_s(m, row, silent)]
        return [*running, *waiting, *(m for m in tried if m not in running)][:MOST_ON_TRIAL]

    def _trial_s(self, relay: int, row: list[int], silent: set[int]) -> float:
        """A row that is all silent may only be far away, so a trial lasts as long as the wait so far."""
        membership, waited_s = self._membership, 0.0
        if silent.issuperset(row):
            waited_s = self._last_called(relay) - min(membership.seen[member].answered_at for member in row)
        waited_s = max(waited_s, TRIAL_S_A_STAGER * len(membership.seen))
        return max(2 * (membership.patience_s + membership.heartbeat_s), min(waited_s, LONGEST_TRIAL_S))

    def _reached_by(self, relay: int) -> set[int]:
        """The members whose answers it brings about as soon as any relay does."""
        seen = self._membership.seen
        return {
            member
            for member, heartbeat in self._linked[relay].carried.items()
            if member in seen and (status := seen[member].status)
            if heartbeat >= status.heartbeat - LATE_HEARTBEATS
        }

    def _unheard(self, relay: int) -> bool:
        reported_in = self._linked[relay].reported_in if relay in self._linked else None
        return reported_in is None or reported_in < self._membership.heartbeat - LATE_HEARTBEATS

    def _may_call(self, member: int, now: float) -> bool:
        is_recent = now - self._last_called(member) <= 2 * self._membership.heartbeat_s
        return member not in self._linked and not is_recent

    def _last_called(self, member: int) -> float:
        return self._called_at.get(member, float("-inf"))
