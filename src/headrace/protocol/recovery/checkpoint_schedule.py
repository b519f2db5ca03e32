"""The leader's machine for checkpoints, which shows each heartbeat's news to its parts.

    commits.py    when to commit a checkpoint, and from which donors
    restores.py   when to go back to the latest one
    offers.py     whether new trainers' hyperparameters or first weights may be taken
    absences.py   which silent trainers and nodes are waited for

The events and effects are in schedule_events.py, and keeper/leader.py is the shell.
"""

import logging
from random import Random

from headrace.core.settings.config import Config
from headrace.core.stored.checkpoints import BEFORE_A_COMMIT
from headrace.core.stored.records import Phase
from headrace.protocol.effects import Instant, Notice
from headrace.protocol.log.commit_log import CommitLog
from headrace.protocol.recovery.absences import Absences, describe
from headrace.protocol.recovery.commits import Commits
from headrace.protocol.recovery.restores import RestorePhase, Restores
from headrace.protocol.recovery.schedule_events import (
    CheckpointRead,
    ConsiderCommit,
    ConsiderRestore,
    DigestLookedUp,
    NodesGone,
    Outlook,
    ScheduleEffect,
    ScheduleEvent,
)
from headrace.protocol.round.coordinator import Coordinator, Restored
from headrace.protocol.run.membership import Membership

WORTH_TELLING_S = 2.0  # a shorter wait is not


class CheckpointSchedule:
    def __init__(
        self,
        commit_log: CommitLog,
        membership: Membership,
        rounds: Coordinator,
        config: Config,
        copies: int,
        random: Random,
        now: Instant,
    ) -> None:
        """The other three machines are only read. A checkpoint must be synced on `copies` keepers."""
        self._commit_log, self._membership, self._rounds = commit_log, membership, rounds
        self.absences = Absences(commit_log, membership, config, now.awake)
        self.waiting_for = ""  # replicas, in words for people
        self.commits = Commits(
            commit_log, membership, rounds, config, copies, random, self._is_restoring, now
        )
        self.restores = Restores(commit_log, membership, rounds, self.commits, self.absences, config, now)

    def step(self, event: ScheduleEvent, now: Instant) -> list[ScheduleEffect]:
        match event:
            case ConsiderCommit(outlook):
                self._survey(outlook, now)
                return self.commits.consider(outlook, self.absences, now)
            case ConsiderRestore(outlook):
                return self.restores.consider(outlook, now) + self._note_wait(outlook, now)
            case CheckpointRead(found):
                return self.restores.on_read(found, now)
            case DigestLookedUp(version, state):
                self.restores.note_digest(version, state)
            case NodesGone(names):
                self.absences.give_up(frozenset(names))
            case Restored():
                self.restores.note_restored(now)
            case _:
                return self.commits.step(event, now)
        return []

    def _is_restoring(self) -> bool:
        return self.restores.phase is not RestorePhase.NONE

    def _survey(self, outlook: Outlook, now: Instant) -> None:
        statuses, absences = outlook.statuses, self.absences
        has_donors = bool(self.commits.donors(statuses))
        is_needed = outlook.final or any(status.node.active or status.offer.weights for status in statuses)
        # A moment's silence of the only node with trainers does not begin the wait for a restore anew.
        is_needed = is_needed or any(each.catch_up.blank for each in self._rounds.last_statuses())
        # A trainer that is about to be refused is no reason to restore.
        is_needed = is_needed or (
            any(each.offer.model for each in statuses) and self.commits.offers.model_may_change
        )
        is_ending = self._commit_log.log_state.phase is Phase.DRAINING
        absences.survey(statuses, has_donors, is_needed or is_ending, outlook.past_deadline, now.awake)
        self.restores.note_donors(has_donors, is_needed, now)
        is_every_stager_heard = len(statuses) == len(self._membership.awaited)
        self.commits.offers.survey(statuses, is_every_stager_heard and not absences.holding_more_than(-1))

    # What the run is waiting for, in words for people.

    def describe_wait(self, of_drain: str) -> str:
        if self._commit_log.log_state.phase is not Phase.CLOSING:
            return self.waiting_for or of_drain
        awaited = self._membership.awaited.values()
        nodes = ", ".join(
            sorted(s.member.name for s in awaited if s.status and s.status.catch_up.fetches_last)
        )
        return nodes and f"the last checkpoint to reach a late trainer on {nodes}: wait, or end that trainer"

    def _note_wait(self, outlook: Outlook, now: Instant) -> list[ScheduleEffect]:
        before, self.waiting_for, seen = self.waiting_for, "", self._membership.seen
        is_ending = self._commit_log.log_state.phase is Phase.DRAINING
        checkers = self._rounds.checkers
        is_unconfirmed = self._rounds.unconfirmed_s(now.awake) > WORTH_TELLING_S
        if is_unconfirmed and not self._rounds.is_stuck and (behind := checkers.holding_up_rounds()):
            self.waiting_for = checkers.describe(behind)
        elif behind := self.commits.awaited_checkers(now.awake - WORTH_TELLING_S):
            self.waiting_for = checkers.describe(behind, BEFORE_A_COMMIT)
        elif is_unconfirmed and not self._rounds.vote.is_stuck:
            self.waiting_for = self.absences.describe_vote()
        elif self.commits.is_cut_from_donors:
            self.waiting_for = "a checkpoint: let the keepers' machines connect to the trainers' nodes"
        elif slow := set(self._rounds.round.extended_for(WORTH_TELLING_S, now.awake)) & seen.keys():
            nodes = ", ".join(sorted(seen[stager].member.name for stager in slow))
            self.waiting_for = (
                f"a slow trainer on {nodes} to catch up: end it if the run is better without it"
            )
        elif not self.commits.donors(outlook.statuses) and (
            unknown := self.restores.unknown_digest(outlook.statuses)
        ):
            self.waiting_for = f"the ledger's record of version {unknown + 1}: start any keeper that is down"
        elif is_ending or any(status.node.active or status.offer.model for status in outlook.statuses):
            later = self.absences.holding_more_than(self.commits.newest_saved)
            if any(status.offer.weights for status in outlook.statuses):
                later = later or self.absences.holding_more_than(-1)
            awaited = later or [each for each in self.absences.awaited if is_ending and not each.is_node]
            self.waiting_for = describe(awaited) if awaited else self._describe_catching_up(outlook, now)
        if self.commits.takeover and not self.waiting_for:
            self.waiting_for = "a retrain's checkpoints to be stored: end the new trainers to call it off"
        return (
            [Notice(logging.INFO, f"Waiting for {self.waiting_for}")]
            if self.waiting_for and not before
            else []
        )

    def _describe_catching_up(self, outlook: Outlook, now: Instant) -> str:
        """Empty unless the run stands still because even the foremost trainer has updates to apply."""
        version, stager = max(((s.node.holds, s.stager) for s in outlook.statuses), default=(-1, 0))
        restored_at, _ = self._commit_log.log_state.restore
        is_still = now.awake - self._rounds.decided_at > WORTH_TELLING_S
        if not (is_still and restored_at <= version < self._commit_log.version - 1):
            return ""
        return (
            f"a trainer on {self._membership.seen[stager].member.name} to catch up from version {version} to "
            f"{self._commit_log.version}: leave it running, as no other that answers is further"
        )
