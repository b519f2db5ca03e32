"""How the leader learns a version's digest: two computations of its step must agree (I3).

They may be those of two nodes, of two replicas if the run has only one node, or of one replica that repeats
its step from a copy of the version before (protocol/replica/repeats.py). Nobody waits for a majority. The
digest is final once a swap has put it on record. A replica that gets another afterwards goes by disputes.py.

    open       too few computations agree. If that keeps something waiting, replicas are asked to repeat.
    settled    `state` is the digest
    stuck      no replica that answers can add a computation: one is alone and lacks the update, or they split
    abandoned  it was stuck, and nobody else may come. Replicas put their copies back, and a restore follows.
"""

from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

from headrace.core.messages import Status
from headrace.core.messages.assignment import VoteTerms

ROLL_CALL_S = 0.5  # for a new leader to hear the other nodes, before it takes one node's word


class Voters(NamedTuple):
    """What the leader knows of those who may compute a version."""

    by_node: dict[str, Status]  # the latest from each, however old
    answering: list[Status]
    nodes: int  # all that may have trainers

    def have_gradients(self, base: int) -> bool:
        return any(
            status.gradients.partials or any(each.submitted for each in status.gradients.announced)
            for status in self.answering
            if status.version == base
        )


class Turnout(NamedTuple):
    """Whose gradients a version has."""

    trainers: int
    nodes: int
    of_nodes: int  # as in Voters


@dataclass
class _Computations:
    """The computations that gave one digest."""

    nodes: set[str] = field(default_factory=set)
    replicas: int = 0
    is_repeated: bool = False
    may_be_repeated: bool = False

    @property
    def weight(self) -> tuple[int, int]:
        return len(self.nodes), self.replicas

    def rivals(self, other: "_Computations") -> bool:
        """Replicas on one node may share its fault, so their number tells only within the same nodes."""
        return self.weight >= (len(other.nodes), other.replicas if self.nodes == other.nodes else 0)


class Vote:
    def __init__(self, version: int, turnout: Turnout | None = None) -> None:
        """A new leader does not know the turnout."""
        self.version, self._turnout = version, turnout
        self.state = 0  # the agreed digest, once there is one
        self.is_seconded = False  # by two that check each other
        self.is_stuck = self.is_abandoned = False
        self.is_split = False  # two digests have each been computed twice, by as many nodes
        self.awaited_since: float | None = None  # something has been waiting for the digest since then
        self._wants_repeats = self._was_split = False
        self._cast: dict[str, Status] = {}  # by node. A new stager's silence takes no ballot back.

    @property
    def terms(self) -> VoteTerms:
        turnout = self._turnout
        return VoteTerms(
            is_lone_step=turnout is not None and not _are_two(*turnout),
            wants_repeats=self._wants_repeats and not (self.state or self.is_abandoned),
            is_abandoned=self.is_abandoned,
        )

    def count(
        self, voters: Voters, is_awaited: bool, patience_s: float, now: float, is_wary: bool = False
    ) -> None:
        """`is_awaited` if a gradient or a snapshot is waiting for the digest.

        While it `is_wary`, one node's word is not taken as long as a replica is on its way.
        """
        if self.state:
            return
        if self.is_abandoned:  # I3: one side of a split does not win because the other has gone back first
            return
        tallies = self._tally(voters)
        if is_awaited and tallies and self.awaited_since is None:
            self.awaited_since = now
        awaited_s = 0.0 if self.awaited_since is None else now - self.awaited_since
        self._wants_repeats |= awaited_s > patience_s
        by_two = {s for s, each in tallies.items() if _are_two(each.replicas, len(each.nodes), voters.nodes)}
        twice = [
            state
            for state, tally in tallies.items()
            if state in by_two or tally.is_repeated  # I3: one computation of a step is never trusted
        ]
        best = max(twice, key=lambda state: tallies[state].weight, default=0)
        rivals = [s for s in tallies if best and s != best and tallies[s].rivals(tallies[best])]
        self.is_split = any(state in twice for state in rivals)
        self._was_split |= self.is_split
        is_alone = bool(best) and best not in by_two
        is_early = is_alone and self._turnout is None and voters.nodes > 1 and awaited_s < ROLL_CALL_S
        may_grow = any(self._may_add_a_computation(status) for status in voters.answering)
        if best and not (
            self.is_split  # I3: neither side of an even split is trusted
            or any(tallies[state].may_be_repeated for state in rivals)  # I3: nor the first to repeat its step
            or (is_alone and self._was_split)  # I3: nor a side whose rival has merely gone
            or is_early  # I3: nor the first node that a new leader hears
            or (is_alone and self.awaited_since is None and self._is_a_peer_near(voters))
            or (is_alone and is_wary and may_grow)
        ):
            self.state, self.is_seconded = best, not is_alone
        self.is_stuck = bool(tallies) and not (self.state or may_grow or is_early)

    def _tally(self, voters: Voters) -> dict[int, _Computations]:
        tallies: defaultdict[int, _Computations] = defaultdict(_Computations)
        for node, status in voters.by_node.items():
            if status.node.ballots and status.version == self.version:
                self._cast[node] = status
            elif self._cast.get(node, status).stager == status.stager:
                self._cast.pop(node, None)
        for node, status in self._cast.items():
            for ballot in status.node.ballots:
                tally = tallies[ballot.state]
                tally.nodes.add(node)
                tally.replicas += 1
                tally.is_repeated |= ballot.is_repeated
                tally.may_be_repeated |= ballot.may_repeat
        return tallies

    def _is_a_peer_near(self, voters: Voters) -> bool:
        """Its digest is worth having while nothing waits, as a machine may give the same wrong bits twice."""
        return any(
            status.node.yet_to_vote and status.node.holds >= self.version - 1 for status in voters.answering
        )

    def _may_add_a_computation(self, status: Status) -> bool:
        if status.version != self.version:
            return status.node.active > status.catch_up.blank
        return status.node.yet_to_vote > 0 or any(ballot.may_repeat for ballot in status.node.ballots)


def _are_two(replicas: int, nodes: int, of_nodes: int) -> bool:
    """Whether so many replicas, on so many of the run's nodes, check each other."""
    if nodes == 1 < of_nodes:  # I3: replicas on one node may share its fault
        return False
    return replicas > 1
