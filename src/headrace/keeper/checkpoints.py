"""Committing checkpoints, and going back to the latest when no replica is left, or none can be trusted.

A checkpoint is a snapshot from some trainer, stored on two keepers and then entered in the ledger behind
its version. The first one is version 0. A restore is never begun while a commit is on its way into the
head, and a snapshot from before a restore is never committed, so neither can overtake the other.
If trainers are left that can no longer be brought up to date, what they hold is committed first, so that
going back undoes only the versions that they lack.
"""

import logging
from collections.abc import Callable
from functools import partial

from headrace.core.columns import Bytes
from headrace.core.config import Config
from headrace.core.files import Standstill, transfer_time_s
from headrace.core.host import Host, Link, Receiver
from headrace.core.layout import ModelSpec
from headrace.core.messages import Hello, Message, Snapshot, Status, WantSnapshot
from headrace.core.records import Commit, Decision, FileRef, Version
from headrace.keeper.repair import Repair
from headrace.keeper.roster import Roster
from headrace.keeper.rounds import Rounds
from headrace.keeper.scribe import Scribe
from headrace.keeper.splits import Splits
from headrace.keeper.vault import Vault

log = logging.getLogger(__name__)

FIRST_TIMEOUT_S = 1.0
RETRY_S = 0.2
NO_STATE_ANYWHERE_S = 1.0
TIDY_S = 1.0  # after a commit, for every keeper to hear of it and remove the files before it


class Checkpoints(Receiver):
    def __init__(
        self,
        host: Host,
        scribe: Scribe,
        roster: Roster,
        rounds: Rounds,
        vault: Vault,
        repair: Repair,
        config: Config,
        clock: Callable[[], float],
    ) -> None:
        self._host, self._scribe, self._roster, self._rounds = host, scribe, roster, rounds
        self._vault, self._repair, self._config, self._clock = vault, repair, config, clock
        self.error = ""  # with which trainers are dismissed
        self.ruin = ""  # outlasts those trainers, for people to see; one that has the state may still come
        self._splits = Splits(clock)
        self._link: Link | None = None
        self._donor: Status | None = None
        self._timeout_s = FIRST_TIMEOUT_S
        self._standstill: Standstill
        self._asked_at = self._retry_at = self._slow_at = 0.0
        self._slow = 0  # a donor that was given up as it trickled: one a commit, as all may be that slow
        self._storing = self._restoring = False
        self._entered = scribe.head.commit  # it may not be in the head yet
        # The time of day only carries the interval across a change of keeper, and only ever shortens it.
        age_s = max(0.0, host.wall() - self._entered.time) if self._entered else 0.0
        self._due_at = host.now() + config.training.checkpoint_every_s - age_s
        self._replica_seen_at = clock()
        # A version: one try each, or a trainer that never answers would hold up the run.
        self._salvaged_at = -1

    @property
    def saved(self) -> bool:
        """The current version is a committed checkpoint's state, or there is no version."""
        head = self._scribe.head
        if self._storing or self._entered != head.commit or self._rounds.deciding:
            return False
        if head.decision is None or head.commit is None:
            return True
        return head.commit.file.number in (head.decision.version, head.decision.restores)

    @property
    def _newest_saved(self) -> int:
        """The latest version that a checkpoint has the state of."""
        restored_at, _ = self._scribe.books.restore
        return max(self._entered.file.number, restored_at) if self._entered else -1

    def tick(self, final: bool, patient: bool) -> None:
        """`final` asks for the current version to be saved or, failing that, undone.

        Nobody is kept from training by then, so while `patient` it waits for a trainer that is only busy.
        """
        head, statuses, now = self._scribe.head, self._roster.answering(), self._clock()
        ruined = head.commit is not None and self._repair.ruined == head.commit.file
        donors = self._donors(statuses)
        awaited = final and patient and any(status.trainers > status.active for status in statuses)
        if donors or awaited or not (final or any(status.active for status in statuses)):
            self._replica_seen_at = now
        if self._link and self._donor:
            self._watch(self._donor.stager, donors)

        committed = head.commit.file.number if head.commit else -1
        due = (
            final
            or ruined
            or self._host.now() >= self._due_at
            or any(s.leaving > committed for s in statuses)
        )
        if donors and ((due and not self.saved) or (head.decision is None and not self._rounds.frozen)):
            others = [donor for donor in donors if donor.stager != self._slow]
            self._ask(self._host.random.choice(others or donors), self._rounds.version)
        if self._link or any(status.blank for status in statuses):
            self._rounds.record_state()

        gone = not donors and now - self._replica_seen_at > self._wait_for_replicas_s(statuses)
        orphaned = gone or self._rounds.disputed
        if orphaned and ruined and head.commit:
            self.error = self.ruin = (
                f"Checkpoint {head.commit.file.name} is damaged or missing on every keeper and "
                "no trainer has its state: put a good copy back in a keeper's checkpoint directory."
            )
            return
        self.error, self.ruin = self._splits.error, self.ruin if ruined and not donors else ""
        if orphaned and not self.saved and not (gone and self._salvaging(statuses)):
            self._restore()

    def _watch(self, asked: int, donors: list[Status]) -> None:
        if self._standstill.too_long() or asked in self._roster.silent():
            self._timeout_s = min(2 * self._timeout_s, 600)  # a trainer answers only between its steps
            self._hang_up()
        elif self._clock() > self._slow_at and not self._slow and any(d.stager != asked for d in donors):
            self._slow = asked
            self._hang_up()

    def _salvaging(self, statuses: list[Status]) -> bool:
        """Asks for the latest version that is left. True while a commit may come of that."""
        furthest = max(statuses, key=lambda status: status.lacks, default=None)
        if furthest and furthest.lacks - 1 > self._newest_saved and self._salvaged_at < self._rounds.version:
            if self._ask(furthest, furthest.lacks - 1):
                self._salvaged_at = self._rounds.version
            return True
        return self._link is not None or self._storing

    def _donors(self, statuses: list[Status]) -> list[Status]:
        """The stagers that have a trainer with the current version's state or, before version 0, any."""
        if self._rounds.disputed:
            return []
        return [s for s in statuses if s.replicas or (self._scribe.head.decision is None and s.model)]

    def _wait_for_replicas_s(self, statuses: list[Status]) -> float:
        """Going back throws work away, so first give a paused or lagging replica its chance."""
        everyone_blank = len(statuses) == len(self._roster.seen) and all(
            status.blank == status.trainers and not status.lacks for status in statuses
        )
        return NO_STATE_ANYWHERE_S if everyone_blank else 0.6 * self._config.run.lost_after_s

    def _ask(self, donor: Status, version: int) -> bool:
        if (
            self._link
            or self._storing
            or self._entered != self._scribe.head.commit
            or self._clock() < self._retry_at
        ):
            return False
        self._link, self._donor = self._host.dial(self._roster.seen[donor.stager].member.address, self), donor
        self._link.send(Hello(0, donor.stager, "catch_up"))
        self._link.send(WantSnapshot(version))
        limit_s = self._timeout_s + 3 * donor.compute_s + 4 * self._roster.patience_s
        self._standstill = Standstill(self._link, self._clock, limit_s)
        self._asked_at, self._slow_at = self._host.now(), float("inf")
        return True

    def place(self, link: Link, message: Message, nbytes: int) -> Bytes:
        self._standstill.limit_s = transfer_time_s(nbytes)
        self._slow_at = self._clock() + self._standstill.limit_s
        return super().place(link, message, nbytes)

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        model = self._donor.model if self._donor else None
        self._hang_up()
        if isinstance(message, Snapshot) and len(payload) and self._is_new(message):
            self._storing, self._timeout_s = True, max(FIRST_TIMEOUT_S, self._timeout_s / 2)
            self._slow = 0
            file = FileRef("checkpoint", max(message.version, 0), message.check, len(payload))
            self._vault.put(
                file, payload, partial(self._commit, message, file, model), lambda: self._scribe.stopped
            )

    def on_down(self, link: Link) -> None:
        self._hang_up()

    def close(self) -> None:
        self._hang_up()

    def _hang_up(self) -> None:
        if self._link:
            self._link.close()
            self._link, self._retry_at = None, self._clock() + RETRY_S

    def _is_new(self, snapshot: Snapshot) -> bool:
        if self._entered is None:
            return snapshot.version < 0
        return self._newest_saved < snapshot.version <= self._rounds.version and not self._restoring

    def _commit(self, snapshot: Snapshot, file: FileRef, model: ModelSpec | None) -> None:
        self._storing, scribe = False, self._scribe
        if not self._is_new(snapshot) or scribe.books.closed:
            return
        log.info("Committing version %d", file.number)
        every_s = self._config.training.checkpoint_every_s
        self._due_at = max(self._asked_at + every_s, self._host.now() + min(TIDY_S, every_s / 2))
        self._entered = Commit(file, snapshot.state, self._host.wall())
        if snapshot.version < 0:
            scribe.enter(Version(Decision(0, restores=0), [], self._host.wall()))
        scribe.enter(self._entered)
        if snapshot.version < 0:
            self._roster.rearrange(model)
        scribe.file_segment()

    def _restore(self) -> None:
        """Only to a checkpoint that has just been read."""
        commit = self._scribe.head.commit
        if commit is None or self._entered != commit or self._restoring or self._clock() < self._retry_at:
            return
        version = self._rounds.version

        def restored() -> None:
            self._restoring, self._replica_seen_at = False, self._clock()

        def read(data: Bytes | None, denied: bool) -> None:
            self._retry_at, rounds = self._clock() + RETRY_S, self._rounds
            revived = self._donors(self._roster.answering()) or rounds.version != version
            if data is None or revived or rounds.deciding or self._scribe.stopped:
                self._restoring = False
            else:
                why = "Replicas are evenly split on" if rounds.disputed else "No trainer holds"
                log.warning("%s version %d; going back to %d", why, version, commit.file.number)
                if rounds.disputed:
                    self._splits.undone(commit.file.number)
                rounds.restore(restored)

        self._restoring = True
        self._vault.get(commit.file, read)
