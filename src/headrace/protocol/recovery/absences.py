"""The replicas that the leader cannot use just now, but that may be alive, and how long it waits for them.

Samples are not on disk, so training that is undone cannot be done again. A trainer answers only between its
own calls, and its silence says nothing: it may be validating. So the leader goes by what can be known.

    a trainer is absent   its stager sees that the process lives (`Status.absent`), but it does not answer. It
                          is awaited for `training.wait_for_trainer_s`, from when the run first needed it.
    a node is unreached   it had trainers, and no stager answers for it. They may have died with it, so the
                          wait is shorter: `training.wait_for_node_s`, from when it fell silent. Its last word
                          that they all need a snapshot stands until the leader names it a donor.

A launcher or the user may say that an unreached node is gone for good, which ends the wait for it. That holds
until the node is heard again, and a new leader must be told anew.

A stop's deadline ends both waits, but only a patience of 0 gives up on a trainer that is writing a
checkpoint, and none on a node before a keeper that reaches it has had the time to take over. The checkpoint
schedule restores nothing while a later version may be held, and the shutdown's patience does not run while
every trainer is absent.
"""

from collections.abc import Collection
from typing import NamedTuple

from headrace.core.messages import Status
from headrace.core.settings.config import Config
from headrace.protocol.log.commit_log import CommitLog
from headrace.protocol.run.membership import DEAF_S, RESTART_S, Membership, Seen

MOST_NAMED = 4
TAKEOVER_S = 5.0  # twice what a standby takes to replace a leader that hears no trainers (election.py)
ATTACH_S = 2.0  # for a trainer that is not busy to find its new stager


class Awaited(NamedTuple):
    who: str
    version: int  # the latest that it may hold
    left_s: float
    is_node: bool
    is_stuck: bool = False  # it holds just that version, and can get no further by itself


class Absences:
    def __init__(self, commit_log: CommitLog, membership: Membership, config: Config, now: float) -> None:
        """The other two machines are only read. `now` is by the membership's clock."""
        self._commit_log, self._membership, self._settings = commit_log, membership, config.training
        self.awaited: list[Awaited] = []  # empty while some trainer holds the current version and answers
        self.is_patient = True  # neither a deadline nor the wait for trainers has run out
        self.has_given_up = False  # on the only trainers that there are
        self._needed_at = self._surveyed_at = now
        self._silent_from: dict[str, float] = {}  # by node
        self._nodes: dict[str, int] = {}  # those that are unreached
        self._gone: set[str] = set()  # those that would be, but are said to be gone for good
        self._stuck: set[str] = set()  # those among them whose last word stands
        self._has_returned: dict[str, bool] = {}  # of those among them whose stagers have been expelled
        self._woken: dict[str, int] = {}  # those of `Membership.woken` that have had their time

    def survey(
        self, statuses: list[Status], has_replica: bool, is_needed: bool, past_deadline: bool, now: float
    ) -> None:
        """At each heartbeat. `is_needed` if a trainer, or the run's end, is waiting for the current state."""
        if has_replica or not is_needed:
            self._needed_at = now
        left_s = self._needed_at + self._settings.wait_for_trainer_s - now
        self.is_patient = left_s > 0 and not past_deadline
        all_absent = any(s.node.absent for s in statuses) and not any(s.node.active for s in statuses)
        self.has_given_up = left_s <= 0 and all_absent
        nodes = self._unreached(statuses)
        self._gone &= nodes.keys()
        nodes = self._nodes = {node: held for node, held in nodes.items() if node not in self._gone}
        for node in self._membership.joining & self._silent_from.keys() if nodes else ():
            self._silent_from[node] += now - self._surveyed_at  # the delay is the keepers', as by a full disk
        self._surveyed_at = now
        self._silent_from = {node: self._silent_from.get(node, now) for node in nodes}
        self._spare_returning(now)
        self.awaited = []
        if has_replica:
            return
        may_finish_saving = left_s > 0 and self._commit_log.log_state.stop_patience_s != 0
        for status in statuses:
            for absent in status.node.absent:
                if self.is_patient or (absent.is_saving and may_finish_saving):
                    name = self._name(status, absent.name)
                    self.awaited.append(Awaited(name, absent.version, left_s, False))
        for node, version in () if past_deadline else nodes.items():
            if (node_s := self._silent_from[node] + self._settings.wait_for_node_s - now) > 0:
                self.awaited.append(Awaited(f"node {node}", version, node_s, True, node in self._stuck))

    @property
    def unreached_names(self) -> list[str]:
        """Of the nodes whose wait has not run out."""
        return sorted({_name_of(node) for node in self.unreached(self._surveyed_at)})

    def give_up(self, names: Collection[str]) -> None:
        """Only on nodes that are unreached now."""
        self._gone |= {node for node in self._nodes if _name_of(node) in names}

    def _spare_returning(self, now: float) -> None:
        """Even if its wait has run out, a node gets time as its old stager wakes and as its new one joins."""
        nodes = self._nodes
        for node in nodes:
            if (stager := self._membership.woken.get(node)) and stager != self._woken.get(node):
                self._woken[node] = stager
                self._spare(node, RESTART_S, now)
        present = {seen.member.node for seen in self._membership.seen.values()} if nodes else set()
        known = {node: each for node, each in self._has_returned.items() if node in nodes}
        self._has_returned = dict.fromkeys(nodes.keys() - present, False) | known
        for node in [node for node in present & known.keys() if not known[node]]:
            self._has_returned[node] = True
            self._spare(node, ATTACH_S, now)

    def _spare(self, node: str, for_s: float, now: float) -> None:
        latest = min(now, now + for_s - self._settings.wait_for_node_s)
        self._silent_from[node] = max(self._silent_from[node], latest)  # I20: it is about to be heard

    def holding_more_than(self, version: int) -> list[Awaited]:
        return [awaited for awaited in self.awaited if awaited.version > version]

    def unreached(self, now: float) -> dict[str, int]:
        """The nodes whose wait has not run out, with the latest version that each may hold."""
        since = now - self._settings.wait_for_node_s
        return {node: version for node, version in self._nodes.items() if self._silent_from[node] > since}

    def is_out_of_reach(self, version: int, now: float) -> bool:
        """Whether a node that may hold a later version has been silent long enough for a takeover."""
        since = now - DEAF_S
        return any(held > version and self._silent_from[node] < since for node, held in self._nodes.items())

    def is_any_on_its_way(self, version: int, statuses: list[Status], now: float) -> bool:
        """Whether a later version may be held by a trainer that is not busy, and has only to be reached.

        Its node may be cut off from this keeper alone and calling the rest, or its stager has just restarted.
        """
        nodes = self.unreached(now)
        held = [nodes[node] for node in nodes if now - self._silent_from[node] < TAKEOVER_S]
        held += [a.version for s in statuses for a in s.node.absent if not a.name and a.for_s < ATTACH_S]
        return max(held, default=-1) > version

    def describe_vote(self) -> str:
        """For `status`, while only one computation of the current version is known."""
        seen = self._membership.seen.values()
        nodes = [each.member.name for each in seen if each.status and each.status.node.active]
        return (
            f"a trainer on {few(nodes)} to confirm version {self._commit_log.version}, on which no two "
            "computations agree yet: leave them running, and let their nodes connect to each other"
        )

    def _name(self, status: Status, trainer: str) -> str:
        node = self._membership.seen[status.stager].member.name
        return f"trainer {trainer} on {node}" if trainer else f"a trainer on {node}"

    def _unreached(self, statuses: list[Status]) -> dict[str, int]:
        """With the latest version that each may hold. A restarted stager speaks for its whole node."""
        membership, nodes = self._membership, dict(self._commit_log.log_state.lost_nodes)
        answering = {status.stager for status in statuses}
        members = membership.members
        silent = [seen for s, seen in membership.seen.items() if s not in answering and s in members]
        moving = {seen.node for seen in silent if not self._is_stuck(seen)}
        stuck = {
            seen.node: seen.status.node.holds for seen in silent if seen.status and seen.node not in moving
        }
        nodes |= stuck | dict.fromkeys(moving, self._commit_log.version)
        self._stuck = set(stuck)
        for stager in answering if nodes else ():
            nodes.pop(membership.seen[stager].member.node, None)
        return {node: held for node, held in nodes.items() if held >= 0}

    def _is_stuck(self, seen: Seen) -> bool:
        absent = seen.status.node.absent if seen.status and self.is_patient else ()
        return seen.stuck_at is not None and not absent


def _name_of(node: str) -> str:
    """See `Member.node`."""
    return node.rpartition(" at ")[0]


def describe(awaited: list[Awaited]) -> str:
    """For `status`: what is waited for, and what the user can do."""
    longest = max(awaited, key=lambda each: each.left_s)
    setting = "wait_for_node_s" if longest.is_node else "wait_for_trainer_s"
    remedy = "end a trainer that will not come back"
    if longest.is_node:
        remedy = "start a stager there, or name nodes that are gone with `headrace go-on --without-nodes`"
    return (
        f"{few([each.who for each in awaited])}, which may hold version "
        f"{max(each.version for each in awaited)} and is not answering: wait for up to "
        f"{longest.left_s:,.0f} s more (training.{setting}), or {remedy}, or give up what is not saved "
        "with `headrace stop --patience-s 0`"
    )


def few(names: list[str]) -> str:
    more = len(names) - MOST_NAMED
    return ", ".join(names[:MOST_NAMED]) + (f" and {more} more" if more > 0 else "")
