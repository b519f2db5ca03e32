"""When the leader restores the latest checkpoint, and what it has committed first.

The run is restored when no replica is left, the vote is stuck, or a dispute is upheld. A restore is never
begun while a commit is on its way into the commit pointer, and a snapshot from before a restore is never
committed, so neither can overtake the other (C4, C5). A replica that is only absent is waited for
(absences.py). If trainers are left that can no longer be brought up to date, what they hold is committed
first, so that the restore undoes only the versions that they lack (I20). So is a replica's copy of the
version before one that nobody can confirm. And if new trainers can make the lost versions again, they do that
instead (replays.py).
"""

import logging
from enum import Enum, auto

from headrace.core.messages import Status
from headrace.core.settings.config import Config
from headrace.core.settings.retraining import AWAITS_RETRAIN, AWAITS_RETRAIN_S
from headrace.protocol.effects import Instant, Notice
from headrace.protocol.log.commit_log import CommitLog
from headrace.protocol.recovery.absences import Absences
from headrace.protocol.recovery.catch_up import has_update
from headrace.protocol.recovery.commits import Commits
from headrace.protocol.recovery.replays import Replays
from headrace.protocol.recovery.schedule_events import (
    LookUpDigest,
    Outlook,
    ReadCheckpoint,
    ScheduleEffect,
)
from headrace.protocol.round.coordinator import AbandonVote, Coordinator, ProposeRestore
from headrace.protocol.run.membership import Membership

NO_STATE_ANYWHERE_S = 1.0
NO_REPLICA_SHARE = 0.6  # of `lost_after_s`: the wait before a restore, if some trainer may have a state
MOST_SPLITS, WITHIN_VERSIONS = 3, 1000  # fewer are taken for a passing fault

EVENLY_SPLIT = (
    "The optimizer's step is not reproducible from one trainer to another, and as many got each result, so "
    "training is suspended, and that step undone: give all the same code, PyTorch build, kind of processor "
    "and number of threads, or else replace the faulty machine, and start the trainers again."
)


class RestorePhase(Enum):
    NONE = auto()
    READING = auto()  # the latest checkpoint, to be sure that there is a good copy
    DECIDING = auto()  # the version that restores it


class Restores:
    def __init__(
        self,
        commit_log: CommitLog,
        membership: Membership,
        rounds: Coordinator,
        commits: Commits,
        absences: Absences,
        config: Config,
        now: Instant,
    ) -> None:
        self._commit_log, self._membership, self._rounds = commit_log, membership, rounds
        self._commits, self._absences, self._config = commits, absences, config
        self.error = ""  # with which trainers are dismissed
        self.ruin = ""  # outlasts those trainers, for people to see; one that has the state may still come
        self._ruined_at = now.awake  # when that was first said of a checkpoint
        self.lacks_after: int | None = None  # see LeaderReach
        self.phase, self.replays = RestorePhase.NONE, Replays(commit_log)
        self._is_needed = False  # as in `note_donors`
        self._restoring = (-1, -1)  # from which version, and to which checkpoint
        self._replica_seen_at = now.awake
        self._salvaged: set[int] = set()  # the versions that have been tried since a replica was last seen
        self._on_their_way: set[int] = set()  # the stagers that have since had a replica that was catching up
        self._looked_up: dict[int, int] = {}  # digests from before this term, by version
        self._splits: list[int] = []  # the recent versions at which the run went back for an even split
        self._is_dismissing = False  # the trainers that were evenly split, until none is left

    def note_donors(self, has_donors: bool, is_needed: bool, now: Instant) -> None:
        """`is_needed` if a trainer, or the close, is waiting for the current version's state."""
        self._is_needed = is_needed
        if has_donors or not is_needed:
            self._replica_seen_at, self._salvaged, self._on_their_way = now.awake, set(), set()
        if has_donors:
            self._looked_up = {}

    def note_digest(self, version: int, state: int) -> None:
        self._looked_up[version] = state

    def note_restored(self, now: Instant) -> None:
        self.phase, self._replica_seen_at = RestorePhase.NONE, now.awake

    def consider(self, outlook: Outlook, now: Instant) -> list[ScheduleEffect]:
        commit, statuses, ruined = (
            self._commit_log.pointer.commit,
            outlook.statuses,
            self._commits.is_ruined(outlook),
        )
        donors = self._commits.donors(statuses)
        self.replays.review(statuses, self._may_replay and not (donors or ruined or self._commits.is_missing))
        # I20: a state that is far behind can be saved only once its digest has been read from the ledger.
        if not donors and (unknown := self.unknown_digest(statuses)) and self._absences.is_patient:
            self._replica_seen_at = now.awake
            return [LookUpDigest(unknown)]
        best = None if donors else self._worth_salvaging(statuses)
        vote = self._rounds.vote
        at_hand = best[0] if best else self._commits.newest_saved
        is_lacking = not any(s.node.replicas for s in statuses) and self._absences.is_out_of_reach(
            at_hand, now.awake
        )
        self.lacks_after = at_hand if is_lacking else None
        awaited = self._absences.holding_more_than(at_hand)
        if (
            any(not each.is_stuck for each in awaited)  # I20: it is only busy
            or self._is_catching_up(statuses)
            or self.replays.offered
        ):
            self._replica_seen_at = now.awake
        self._spare_latecomers(statuses, now)
        gone = not donors and now.awake - self._replica_seen_at > self._wait_for_replicas_s(statuses)
        gone &= not any(each.is_stuck for each in awaited)  # I20: its version is committed once it answers
        has_copies = any(ballot.may_go_back for status in statuses for ballot in status.node.ballots)
        self._commits.is_state_lost = gone and ruined and not (best or has_copies)
        if commit and self._commits.is_state_lost:
            self._ruined_at = self._ruined_at if self.ruin else now.awake
            self.ruin = (
                f"Checkpoint {commit.file.name} is damaged or missing on every keeper and "
                "no trainer has its state: put a good copy back in a keeper's checkpoint directory, or go "
                "back to an earlier one with `headrace retrain --from`."
            ) + AWAITS_RETRAIN * self._may_be_retrained(now)
            self.error = "" if self._commits.pauses_rounds else self.ruin
            return []
        self._is_dismissing &= any(status.node.active for status in statuses)
        self.error = EVENLY_SPLIT if self._is_dismissing else ""
        is_still_so = self.ruin == EVENLY_SPLIT or ruined
        self.ruin = self.ruin if is_still_so and (self._is_dismissing or not donors) else ""
        if not self._may_be_retrained(now):
            self.ruin = self.ruin.removesuffix(AWAITS_RETRAIN)
        if not gone or self._commits.saved:
            return []
        if self._commits.is_under_way:  # a commit may yet come of that attempt
            return []
        is_coming = self._absences.is_any_on_its_way(self._commits.newest_saved, statuses, now.awake)
        if vote.is_stuck and not vote.is_abandoned:
            return [] if is_coming else [AbandonVote()]
        # I20: a replica that has a copy of the version before puts that back, to have it committed first.
        if vote.is_abandoned and has_copies:
            return []
        if best:  # I20: what a trainer that is left behind holds is committed first
            return self._salvage(*best, outlook, now)
        # I20: however near a stop's deadline is, a keeper that reaches the trainers first gets its turn.
        if is_coming:
            return []
        return self._begin_restore(now)

    @property
    def _may_replay(self) -> bool:
        """Weights that have overflowed would only do so again."""
        is_sound = not (self._rounds.is_stuck or self._commit_log.log_state.has_overflowed)
        return self._absences.is_patient and is_sound

    def _may_be_retrained(self, now: Instant) -> bool:
        earlier = self._commit_log.pointer.history[:-1]
        is_asked = self._commits.pauses_rounds or any(each.held_for == "retrain" for each in earlier)
        return is_asked or (bool(earlier) and now.awake < self._ruined_at + AWAITS_RETRAIN_S)

    def _spare_latecomers(self, statuses: list[Status], now: Instant) -> bool:
        """A replica that has only just set out for the current version gets the whole wait, but only once."""
        if self._rounds.vote.is_abandoned:  # those that have gone back are sent no update
            return False
        latecomers = {each.stager for each in statuses if each.node.yet_to_vote} - self._on_their_way
        self._on_their_way |= latecomers
        if is_spared := bool(latecomers) and self._absences.is_patient:
            self._replica_seen_at = now.awake
        return is_spared

    def _is_catching_up(self, statuses: list[Status]) -> bool:
        """Whether a trainer is fetching or applying updates, or can have a snapshot that a stager kept."""
        parts = [status.catch_up for status in statuses]
        return self._absences.is_patient and (
            any(each.lacks and each.catching_up for each in parts)
            or any(not state for each in parts for _, state in each.behind)  # I20: it has yet to answer
            or (any(each.blank for each in parts) and any(each.passes_on for each in parts))
        )

    def _salvage(self, version: int, holder: Status, outlook: Outlook, now: Instant) -> list[ScheduleEffect]:
        if version <= self._commits.newest_saved:  # its commit is on its way into the pointer
            return []
        effects = self._commits.close()  # any other attempt is for a version that is to be undone
        if not self._commits.can_ask(version, now) or self.phase is not RestorePhase.NONE:
            return effects
        self._salvaged.add(version)
        if version == self._commit_log.version - 1:  # a live trainer could not take the last step
            self.replays.rule_out()
        return effects + self._commits.salvage(holder, version, self._digest_of(version), outlook, now)

    def _wait_for_replicas_s(self, statuses: list[Status]) -> float:
        """A restore throws work away, so first give a paused or lagging replica its chance."""
        lacked = {status.catch_up.lacks for status in statuses} - {0}
        if self._may_replay and any(has_update(each, version) for version in lacked for each in statuses):
            return self._config.training.wait_for_node_s  # only a link is missing
        is_hopeless = len(statuses) == len(self._membership.seen) and not any(map(self._may_revive, statuses))
        return NO_STATE_ANYWHERE_S if is_hopeless else NO_REPLICA_SHARE * self._config.run.lost_after_s

    def _may_revive(self, status: Status) -> bool:
        """Whether a trainer on this node may yet reach the current version."""
        node, catch_up = status.node, status.catch_up
        if catch_up.lacks or node.leaving >= self._commit_log.version:
            return True
        # Those that leave go no further than the version that they leave with.
        return max(node.trainers - catch_up.blank, len(catch_up.behind)) > len(node.leavers)

    def _worth_salvaging(self, statuses: list[Status]) -> tuple[int, Status] | None:
        """The latest version that an active trainer or a stager still holds, if it is not saved, and where.

        One whose digest the leader lacks gets a single try, since its stager may not know that either.
        """
        end = self._rounds.disputes.upheld or self._commit_log.version
        held = [
            (version, status)
            for status in statuses
            for version, state in status.catch_up.behind
            if self._commits.newest_saved < version < end
            if state in (0, self._digest_of(version) or state)
            if version not in self._salvaged or (self._digest_of(version) and self._absences.is_patient)
        ]
        return max(held, key=lambda each: each[0], default=None)

    def _digest_of(self, version: int) -> int:
        """Of a version before the current one, or 0 if it is not known."""
        return self._commit_log.states.get(version) or self._looked_up.get(version, 0)

    def unknown_digest(self, statuses: list[Status]) -> int:
        """The latest unsaved version that a trainer holds, whose digest has yet to be looked up; or 0."""
        unsaved = range(self._commits.newest_saved + 1, self._commit_log.version)
        held = {version for status in statuses for version, _ in status.catch_up.behind if version in unsaved}
        unknown = (each for each in held - self._looked_up.keys() if each not in self._commit_log.states)
        return max(unknown, default=0)

    def _begin_restore(self, now: Instant) -> list[ScheduleEffect]:
        """Only to the latest commit, and only if a good copy has just been read (C5)."""
        commit = self._commit_log.pointer.commit
        if commit is None or self.phase is not RestorePhase.NONE or self._commits.is_backing_off(now):
            return []
        if self._commits.is_landing:  # C5: a restore waits for a commit that is on its way into the pointer
            return []
        self.phase = RestorePhase.READING
        self._restoring = self._commit_log.version, commit.file.number
        return [ReadCheckpoint(commit.file)]

    def on_read(self, found: bool, now: Instant) -> list[ScheduleEffect]:
        (version, checkpoint), rounds = self._restoring, self._rounds
        self._commits.back_off(now)
        statuses = self._membership.answering(now.awake)
        revived = self._commits.donors(statuses) or self._commit_log.version != version
        # A holder may have been heard of while the checkpoint was being read.
        awaited = self._absences.holding_more_than(self._commits.newest_saved)
        revived = (
            revived or bool(awaited or self._worth_salvaging(statuses)) or self._is_catching_up(statuses)
        )
        if (
            not found  # C5: a version never restores a checkpoint that cannot be read
            or revived
            or self._spare_latecomers(statuses, now)
            or rounds.deciding
            or self._commit_log.stopped
        ):
            self.phase = RestorePhase.NONE
            return []
        # I20: no version is undone that can be made again.
        if self._may_replay and self.replays.has_updates(statuses):
            start = self.replays.begin(statuses)
            if start or not self._is_needed:  # or its trainer has died meanwhile, and the next may do it
                self.phase, self._replica_seen_at = RestorePhase.NONE, now.awake
                text = f"No trainer holds version {version}; making it again from checkpoint {checkpoint}"
                return [Notice(logging.WARNING, text)] if start else []
        self.phase = RestorePhase.DECIDING
        why, first = "Nobody can confirm" if rounds.is_stuck else "No trainer holds", rounds.disputes.upheld
        if rounds.vote.is_split or first:
            why = "A machine may be faulty, as trainers got two results for"
        # With a third node, a dispute is only a vote that was closed too soon.
        if rounds.vote.is_split or (first and sum(bool(each.node.trainers) for each in statuses) <= 2):
            self._splits = [*(each for each in self._splits if each > version - WITHIN_VERSIONS), version]
        notices = [Notice(logging.WARNING, f"{why} version {first or version}; going back to {checkpoint}")]
        if len(self._splits) >= MOST_SPLITS:  # I18: they would only split again, and waste every sample
            self._splits = []
            self._is_dismissing, self.error, self.ruin = True, EVENLY_SPLIT, EVENLY_SPLIT
            notices.append(Notice(logging.ERROR, EVENLY_SPLIT))
        return [*notices, ProposeRestore()]
