"""The steps that only one node has computed, and the other nodes that can still check them (I3).

A faulty machine may give the same wrong bits twice, and only another node's computation shows that
(disputes.py). So while a *checker* has yet to compute such a step, nothing that builds on it is committed or
copied, and no round is planned whose update would push that step's out of the log. Only in a run of two nodes
do rounds also wait for a checker whose links to the other stagers are cut.

A checker is a member with a live replica that can go on by the updates that are still kept. It stops being
one when it is declared lost, or has got no further for `wait_for_trainer_s`, or for `wait_for_node_s` if no
update reaches it. The steps then rest on one node's word, as they do in a run of one node.

Any second node's computation settles a step, so where two nodes keep up, nothing waits for a third.
"""

import math
from collections.abc import Container, Iterator
from dataclasses import dataclass

from headrace.core.messages import Status
from headrace.core.settings.config import Config
from headrace.core.settings.memory_budget import LEAST_UPDATES
from headrace.protocol.log.commit_log import CommitLog
from headrace.protocol.round.disputes import Disputes
from headrace.protocol.run.membership import RESTART_S, Membership


@dataclass(slots=True)
class _Checker:
    moved_at: float  # when it last got further, or was up to date
    status: Status | None = None  # None until this leader has heard of its replicas
    reached: int = 0  # it will check no step up to this version, or has already
    lost_at: float = math.inf  # since when its node has had no member


class Checkers:
    def __init__(
        self, commit_log: CommitLog, membership: Membership, disputes: Disputes, config: Config, now: float
    ) -> None:
        """The other three machines are only read. `now` is by the membership's clock."""
        self._commit_log, self._membership, self._disputes = commit_log, membership, disputes
        self._settings = config.training
        self._now = now  # of the last review
        self._epoch = -1  # of the layout, at that review
        self._quarantined: set[str] = set()  # the nodes, at that review
        self._ahead: Status | None = None  # the latest from the node that has checked the furthest
        self._ahead_node = ""
        self._furthest = 0  # the version that it has checked
        log_state = commit_log.log_state
        nodes = [*log_state.lost_nodes, *(member.node for member in log_state.layout.members())]
        self._by_node = {node: _Checker(now) for node in nodes}

    def hear(self, node: str, status: Status, now: float) -> None:
        own = status.node
        if own.checked > self._furthest or node == self._ahead_node:
            self._ahead, self._ahead_node, self._furthest = status, node, max(own.checked, self._furthest)
        if own.supplied >= 0:
            checker = self._by_node.get(node)
            # What was free to be copied while it waited for a snapshot stays so, or other joiners would wait.
            if checker is None or _has_loaded(checker.status, status):
                checker = self._by_node[node] = _Checker(now, reached=self.unchecked - 1)
            reached = max(own.checked, own.computed_from - 1)
            if reached > checker.reached or own.holds >= status.version:
                checker.moved_at = now
            checker.status, checker.reached = status, max(reached, checker.reached)
        elif all(each.name for each in own.absent):  # or a trainer has yet to find its restarted stager
            self._by_node.pop(node, None)

    def review(self, now: float, quarantined: set[int]) -> None:
        seen = self._membership.seen
        self._quarantined = {seen[stager].node for stager in quarantined if stager in seen}
        self._now, layout = now, self._commit_log.log_state.layout
        if layout.epoch != self._epoch:
            self._epoch, members = layout.epoch, self._membership.members
            present = {member.node for member in layout.members() if member.id in members}
            for node, checker in list(self._by_node.items()):
                if node in present:
                    checker.lost_at = math.inf
                elif now > checker.lost_at + RESTART_S:
                    del self._by_node[node]
                else:
                    checker.lost_at = min(checker.lost_at, now)

    @property
    def unchecked(self) -> int:
        """The first version that may not be copied yet, and whose update must stay in the log."""
        checked, first = self._disputes.beyond_dispute, self._commit_log.version + 1
        for _, checker in self._behind(self._commit_log.version, (self._ahead_node,)):
            first = min(first, max(checked, checker.reached) + 1)
            if first == checked + 1:  # which in a large grid the first one shows
                break
        return min(first, self._disputes.first_disputed or first)

    def holding_up_rounds(self) -> list[str]:
        """The nodes that would lose an update that they have to check, if another were made."""
        room = self._ahead.catch_up.room if self._ahead else LEAST_UPDATES
        apart = {self._ahead_node}
        if len(self._by_node) > 2:  # I18: of three nodes or more, no round waits for one that is quarantined
            apart |= self._quarantined
        return [node for node, _ in self._behind(self._commit_log.version + 1 - room, apart)]

    def holding_up_commit(self, version: int, donors: Container[str]) -> list[str]:
        """A commit is for good, so it also waits for a node whose stager may only be restarting."""
        return [node for node, _ in self._behind(version, donors, RESTART_S)]

    def describe(self, nodes: list[str], before: str = "") -> str:
        """For `status`, of one of the nodes that hold something up."""
        checker = self._by_node[node := min(nodes)]
        left_s = checker.moved_at + getattr(self._settings, setting := _limit(checker)) - self._now
        version = max(self._disputes.beyond_dispute, checker.reached) + 1
        name = next((each.member.name for each in self._membership.seen.values() if each.node == node), node)
        return (
            f"a trainer on {name} to check version {version} as the second node{before}: wait for up to "
            f"{left_s:,.0f} s more (training.{setting}), or end that trainer"
        )

    def _behind(
        self, version: int, apart: Container[str], lost_for_s: float = 0.0
    ) -> Iterator[tuple[str, _Checker]]:
        """The checkers, but those `apart`, that have yet to check this version; none if two nodes have."""
        if version <= self._disputes.beyond_dispute:
            return
        ahead = self._ahead if self._ahead and self._ahead.stager in self._membership.members else None
        for node, checker in self._by_node.items():
            if checker.reached >= version or node in apart:
                continue
            if self._now >= checker.lost_at + lost_for_s:  # I18: no step waits for a node that is lost
                continue
            waited_s = self._now - checker.moved_at
            if waited_s > getattr(self._settings, _limit(checker)):  # I18: nor for good for one that is stuck
                continue
            if checker.status is None or self._can_go_on(checker.status, ahead):
                yield node, checker

    def _can_go_on(self, status: Status, ahead: Status | None) -> bool:
        """Whether the node that is ahead still has the updates that this one lacks."""
        supplied = status.node.supplied
        if supplied < self._commit_log.log_state.restore[0]:
            return False
        if ahead is None:
            return supplied >= self._commit_log.version
        first, last = ahead.catch_up.log
        if first > last:  # its newest may be on its way, unless the checker has asked for that in vain
            first = ahead.version + (status.catch_up.blank > 0)
        return supplied + 1 >= first


def _has_loaded(before: Status | None, status: Status) -> bool:
    return before is not None and before.catch_up.blank > 0 and status.node.computed_from > before.node.holds


def _limit(checker: _Checker) -> str:
    """The setting that bounds the wait for it."""
    catch_up = checker.status.catch_up if checker.status else None
    is_cut_off = catch_up is not None and catch_up.lacks and not catch_up.catching_up
    return "wait_for_node_s" if is_cut_off else "wait_for_trainer_s"
