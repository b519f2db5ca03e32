"""What becomes of a digest that went on record on one node's word, if a late peer gets another (I3).

Rounds do not wait for a peer that is paused or slow (vote.py), and a faulty machine may give the same wrong
bits twice. So the peer's computation counts when it does come. If it gets another digest twice, it puts its
copy back and *disputes* that version (protocol/replica/remote_replica.py).

    beyond dispute  a second node has reached the record too, at that version or a later one, or it is
                    committed. Whoever disputes it is outvoted.
    upheld          that has not happened within a roll call. It is an even split: rounds stop, the copy is
                    committed, and a restore undoes all that was built on that version.

A commit cannot be undone, so it waits a little for a peer that is on its way (protocol/recovery/commits.py).
"""

from collections.abc import Container

from headrace.core.messages import Status
from headrace.protocol.log.commit_log import CommitLog
from headrace.protocol.round.vote import ROLL_CALL_S


class Disputes:
    def __init__(self, commit_log: CommitLog) -> None:
        """`commit_log` is only read."""
        self._commit_log = commit_log
        self._seconded = 0
        self._foremost = (0, "")  # the latest version that any node has checked, and that node
        self._raised_at: dict[int, float] = {}  # by version. A dispute outlives the trainer that raised it.
        self._upheld: list[int] = []
        # By node: the version from which a replica there may go on by updates. It outlives their stager.
        self._coming = dict(commit_log.log_state.lost_nodes)
        self._coming |= {member.node: commit_log.version for member in commit_log.log_state.layout.members()}

    @property
    def beyond_dispute(self) -> int:
        """The latest such version."""
        commit, (restored_at, _) = self._commit_log.pointer.commit, self._commit_log.log_state.restore
        return max(self._seconded, restored_at, commit.file.number if commit else 0)

    @property
    def upheld(self) -> int:
        """The first version that is to be undone, or 0."""
        return min((version for version in self._upheld if version > self.beyond_dispute), default=0)

    def second(self, version: int) -> None:
        self._seconded = max(self._seconded, version)

    def hear(self, node: str, status: Status, now: float) -> None:
        checked, (furthest, foremost) = status.node.checked, self._foremost
        if node != foremost:
            self.second(min(checked, furthest))
        if checked > furthest:
            self._foremost = checked, node
        if status.node.replicas or status.node.yet_to_vote:
            self._coming[node] = status.node.holds
        elif not status.node.absent:
            self._coming.pop(node, None)
        if status.node.disputes:
            self._raised_at.setdefault(status.node.disputes, now)

    def review(self, now: float) -> None:
        self._raised_at = {each: at for each, at in self._raised_at.items() if each > self.beyond_dispute}
        self._upheld = [version for version, at in self._raised_at.items() if now - at >= ROLL_CALL_S]

    def bear_on(self, version: int) -> bool:
        """Whether this version is disputed, or builds on one that is."""
        return any(self.beyond_dispute < each <= version for each in self._raised_at)

    def may_come(self, version: int, donors: Container[str]) -> bool:
        """Whether a replica on another node than the donors' is on its way to check this version."""
        settled, (furthest, foremost) = self.beyond_dispute, self._foremost
        return version > settled and any(
            holds >= settled and node not in donors and (node != foremost or furthest < version)
            for node, holds in self._coming.items()
        )
