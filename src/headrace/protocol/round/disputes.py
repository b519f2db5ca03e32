"""What becomes of a digest that went on record on one node's word, if a late peer gets another (I3).

Rounds do not wait for a peer that is paused or slow (vote.py), and a faulty machine may give the same wrong
bits twice. So the peer's computation counts when it does come. If it gets another digest twice, it puts its
copy back and *disputes* that version (protocol/replica/remote_replica.py).

    beyond dispute  a second node has computed that very step and reached the record, or it is committed.
                    Whoever disputes it is outvoted. A node that loads a state vouches for no step before it.
    upheld          that has not happened within a roll call. It is an even split: rounds stop, the copy is
                    committed, and a restore undoes all that was built on that version.

checkers.py says what waits for such a peer.
"""

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.core.messages import Status
from headrace.core.messages.assignment import VoteTerms
from headrace.protocol.log.commit_log import CommitLog
from headrace.protocol.round.vote import ROLL_CALL_S

MOST_STRETCHES = 8  # of lone steps in an assignment. A late peer comes to the oldest first.
NO_HEADWAY, WARY_VERSIONS = 5, 1000


class Disputes:
    def __init__(self, commit_log: CommitLog) -> None:
        """`commit_log` is only read."""
        self._commit_log = commit_log
        self._once, self._twice = BitMap(), BitMap()  # the uncommitted steps that so many nodes have computed
        self._checked: dict[str, int] = {}  # by node, as far as those have it
        self._wary_until = 0
        self._raised_at: dict[int, float] = {}  # by version. A dispute outlives the trainer that raised it.
        self._upheld: list[int] = []

    @property
    def _settled(self) -> int:
        commit, (restored_at, _) = self._commit_log.pointer.commit, self._commit_log.log_state.restore
        return max(restored_at, commit.file.number if commit else 0)

    @property
    def beyond_dispute(self) -> int:
        """The latest such version."""
        return max(self._twice.max() if self._twice else 0, self._settled)

    def lone_steps(self) -> tuple[tuple[int, int], ...]:
        """The earlier versions that are not, as (first, end)."""
        lone = BitMap(range(self._settled + 1, self.beyond_dispute)) - self._twice
        stretches: list[tuple[int, int]] = []
        while lone and len(stretches) < MOST_STRETCHES:
            stretches.append((lone.min(), self._twice.next_set_bit(lone.min())))
            lone.remove_range(*stretches[-1])
        return tuple(stretches)

    def added_to(self, terms: VoteTerms) -> VoteTerms:
        return replace(terms, beyond_dispute=self.beyond_dispute, lone_steps=self.lone_steps())

    def _is_open(self, version: int) -> bool:
        return version > self._settled and version not in self._twice

    @property
    def upheld(self) -> int:
        """The first version that is to be undone, or 0."""
        return min(filter(self._is_open, self._upheld), default=0)

    @property
    def is_wary(self) -> bool:
        """A dispute lately came just after a restore, so the fastest node may always be wrong."""
        return self._commit_log.version < self._wary_until

    @property
    def first_disputed(self) -> int:
        """Upheld or not; or 0."""
        return min(filter(self._is_open, self._raised_at), default=0)

    def second(self, version: int) -> None:
        self._twice.add(version)

    def hear(self, node: str, status: Status, now: float) -> None:
        checked = min(status.node.checked, self._commit_log.version)
        known = max(self._checked.get(node, 0), status.node.computed_from, self._settled)
        if checked > known:
            self._checked[node], steps = checked, BitMap(range(known + 1, checked + 1))
            self._twice |= steps & self._once
            self._once |= steps
        if 0 < status.node.disputes <= self._commit_log.version:
            self._raised_at.setdefault(status.node.disputes, now)

    def review(self, now: float) -> None:
        self._raised_at = {each: at for each, at in self._raised_at.items() if self._is_open(each)}
        self._upheld = [version for version, at in self._raised_at.items() if now - at >= ROLL_CALL_S]
        if self._upheld and min(self._upheld) <= self._commit_log.log_state.restore[0] + NO_HEADWAY:
            self._wary_until = self._commit_log.version + WARY_VERSIONS
        if self._once and self._once.min() <= (settled := self._settled):
            self._checked = {node: each for node, each in self._checked.items() if each > settled}
            self._once.remove_range(0, settled + 1)
            self._twice.remove_range(0, settled + 1)
