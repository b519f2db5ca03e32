"""Closing rounds: when to stop waiting, whose gradients count, and when the result is a version.

    open     trainers offer; the round closes when all expected are in, or a quorum and a short grace
    planned  one attempt is being summed; if a stager that it needs goes quiet, it is planned afresh
    decided  two stagers or two groups hold the result, and one swap in etcd has made it the next version

Nobody applies an undecided result, so abandoning an attempt is always safe.
"""

import logging
import statistics
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from headrace.core.config import Config
from headrace.core.host import Host
from headrace.core.layout import Layout, Routes
from headrace.core.messages import ATTEMPT_BITS, Plan, Status
from headrace.core.records import Bundle, Decision, Version
from headrace.keeper.copies import Copies
from headrace.keeper.outcasts import Outcasts
from headrace.keeper.roster import Roster
from headrace.keeper.scribe import Scribe

log = logging.getLogger(__name__)

GRACE_SHARE = 0.25
PLEA_EVERY_VERSIONS = 12
MIN_STUCK_S = 0.5


@dataclass
class Planned:
    attempt: int
    state: int
    bundles: list[Bundle]
    plans: list[Plan]  # one for each group
    needs: set[int]  # contributors and owners
    pieces: int
    progress_at: float
    copies: Copies


class Rounds:
    def __init__(
        self,
        host: Host,
        scribe: Scribe,
        roster: Roster,
        config: Config,
        clock: Callable[[], float],
        announce: Callable[[], None],
    ) -> None:
        self._host, self._scribe, self._roster, self._clock = host, scribe, roster, clock
        self._announce, self._least_grace_s = announce, config.training.grace_ms / 1000
        self._lost_after_s = config.run.lost_after_s
        # Every stager must derive the same routes, so these two stand still while an attempt is planned.
        self.layout, self.quiet = Layout(), set[int]()
        self.routes: Routes | None = None
        self.planned: Planned | None = None
        self.deciding = False
        self.frozen = False
        self.compute_s = 0.0
        self.decided_at = clock()
        self._outcasts = Outcasts(host.random)
        self._attempts = self._failures = 0
        self._last_plea = -PLEA_EVERY_VERSIONS
        self._wake_at = float("inf")
        self._recording: bool
        self._open()

    @property
    def version(self) -> int:
        decision = self._scribe.head.decision
        return decision.version if decision else -1

    def statuses(self) -> list[Status]:
        """Of the stagers that are taking part."""
        return [seen.status for s, seen in self._roster.seen.items() if seen.status and s not in self.quiet]

    def involves(self, stager: int) -> bool:
        return self.planned is not None and stager in self.planned.needs

    def verdict(self, trainer: int, offer: int) -> int | None:
        """The version that an orphaned offer is in, or 0 if it never will be; None if too soon to say."""
        planned = self.planned.bundles if self.planned else []
        if any(c.trainer == trainer for bundle in planned for c in bundle.contributions):
            return None
        self._void[trainer] = max(offer, self._void.get(trainer, 0))
        last_offer, version = self._scribe.books.last_applied.get(trainer, (0, 0))
        return version if last_offer == offer else 0

    def on_statuses(self, statuses: list[Status]) -> None:
        if planned := self.planned:
            for status in statuses:
                if status.attempt == planned.attempt:
                    planned.copies.hear(status.stager, status.update, status.share)
            self._decide_if_held(planned)
        elif self._offered or any(status.bundles for status in statuses):
            self._wake(0)

    def review(self) -> bool:
        """Call often. True if the stagers must be told something at once."""
        if self.deciding:
            return False
        planned = self.planned
        if planned and not self.frozen:
            if not self._is_doomed(planned):
                self._decide_if_held(planned)
                return False
            self._failures += 1
        self.planned = None
        changed = self._refresh() or planned is not None
        return self._close() or changed

    def record_state(self) -> None:
        """Put the current version's digest on record now, rather than with the next version."""
        if not self._scribe.head.state and not self._recording and not self.planned and self._settle():
            self._recording = True
            self._scribe.record_state(self.version, self._state, self._announce)

    def restore(self, done: Callable[[], None]) -> None:
        """Make the next version the latest checkpoint's state."""
        commit = self._scribe.head.commit
        assert commit is not None and not self.deciding
        self.planned = None
        self._decide(Decision(self.version + 1, restores=commit.file.number), [], commit.state, done)

    def _open(self) -> None:
        self._state = self._offered = 0
        self._recording = False
        self._first_at = self._latest_at = 0.0
        self._vote_began_at: float | None = None
        self.disputed = False  # the replicas' vote on this version is a tie, so none of them can be trusted
        self._pleaded = False
        self._void: dict[int, int] = {}

    def _refresh(self) -> bool:
        published = self._scribe.published
        assert published is not None
        moved = published.layout.epoch != self.layout.epoch
        if moved:
            self.layout = published.layout
            self._roster.follow(self.layout)
        quiet = self._roster.quiet() | self._outcasts.at(self._clock(), self.version, self._roster)
        if not moved and quiet == self.quiet:
            return False
        self.quiet = quiet
        self.routes = Routes(self.layout, quiet) if self.layout.model and self.layout.groups else None
        return True

    def _wake(self, delay_s: float) -> None:
        def woken() -> None:
            self._wake_at = float("inf")
            if not self.planned and self._close():
                self._announce()

        if self._clock() + delay_s < self._wake_at:
            self._wake_at = self._clock() + delay_s
            self._host.after(delay_s, woken)

    def _settle(self) -> int:
        """The current version's digest, by the replicas' vote; 0 while too few have voted, or it is a tie."""
        self._state = self._scribe.head.state or self._state
        if self._state:
            return self._state
        votes: Counter[int] = Counter()
        voters, version = 0, self.version
        for status in self.statuses():
            voters += max(status.replicas, status.active - status.blank)
            for state, count in status.votes.items() if status.version == version else ():
                votes[state] += count
        if not votes:
            return 0
        if self._vote_began_at is None:
            self._vote_began_at = self._clock()
        (state, count), *rival = votes.most_common(2)
        # Replicas that disagree prove that one is wrong, and then the stragglers' votes are worth the wait.
        patience_s = self._roster.patience_s + (self._lost_after_s if rival else 0.0)
        waited = self._clock() - self._vote_began_at > patience_s
        if 2 * count > voters or votes.total() >= voters or waited:
            self.disputed |= bool(rival) and rival[0][1] == count
            self._state = 0 if self.disputed else state
        return self._state

    def _close(self) -> bool:
        """Plan an attempt if it is time to."""
        if self.frozen or self.deciding or self.routes is None or self._scribe.congested:
            return False
        statuses, version, now = self.statuses(), self.version, self._clock()
        bundles = [bundle for status in statuses if status.version == version for bundle in status.bundles]
        if not bundles or not self._settle():
            return False
        bundles = [bundle for bundle in bundles if self._counts(bundle)]
        offered = sum(len(bundle.contributions) for bundle in bundles)
        if not offered:
            self.record_state()  # so that the stagers can turn those bundles down
            return False
        if offered > self._offered:
            self._first_at, self._latest_at = self._first_at if self._offered else now, now
            self._offered = offered
        if (close_at := self._closing_time(statuses, offered)) > now:
            self._wake(close_at - now)
            return False
        self._plan(bundles, self.routes)
        return True

    def _counts(self, bundle: Bundle) -> bool:
        void = self._void and any(c.number <= self._void.get(c.trainer, 0) for c in bundle.contributions)
        return bundle.state == self._state and not void and self._roster.is_member(bundle.stager)

    def _closing_time(self, statuses: list[Status], offered: int) -> float:
        version = self.version
        # Those who offered in the last round, and have not reported since, are expected in this one.
        expected = sum(s.working + (len(s.bundles) if s.version < version else 0) for s in statuses)
        if not expected:
            return 0.0
        self.compute_s = statistics.median([s.compute_s for s in statuses if s.compute_s] or [0.0])
        grace_s = max(self._least_grace_s, GRACE_SHARE * self.compute_s, self._roster.answer_s)
        close_at = self._first_at + self.compute_s + grace_s
        if offered >= expected:  # a quorum: wait only while more keep coming
            close_at = min(close_at, self._latest_at + grace_s)
        if version - self._last_plea >= PLEA_EVERY_VERSIONS:
            # Now and then, wait for a trainer that smaller batches do not help.
            plea_s = max(s.plea_s if s.version == version else 0.0 for s in statuses)
            if plea_s:
                self._pleaded = True
                close_at = max(close_at, self._first_at + min(plea_s, 3 * self.compute_s) + grace_s)
        return close_at

    def _plan(self, bundles: list[Bundle], routes: Routes) -> None:
        self._attempts += 1
        attempt = self._scribe.head.term << ATTEMPT_BITS | self._attempts
        group_of = {stager: group for group, row in enumerate(routes.present) for stager in row}
        by_group: list[list[tuple[int, int]]] = [[] for _ in routes.present]
        for bundle in bundles:
            by_group[group_of[bundle.stager]].append((bundle.stager, bundle.id))
        groups = [group for group, own in enumerate(by_group) if own]
        samples = sum(c.samples for bundle in bundles for c in bundle.contributions)
        plans = [Plan(attempt, groups, samples, own) for own in by_group]
        needs = routes.owners | {bundle.stager for bundle in bundles}
        self.planned = Planned(attempt, self._state, bundles, plans, needs, -1, self._clock(), Copies(routes))
        # After the orders have gone out, so that the disks and the sum work at the same time.
        self._host.after(0, lambda: self._file_receipts(attempt))

    def _file_receipts(self, attempt: int) -> None:
        if self.planned and self.planned.attempt == attempt:
            self._scribe.file_receipts(self.planned.bundles)

    def _is_doomed(self, planned: Planned) -> bool:
        if planned.needs & self._roster.quiet():
            return True
        statuses, now = self.statuses(), self._clock()
        if (pieces := sum(status.pieces for status in statuses)) != planned.pieces:
            planned.pieces, planned.progress_at = pieces, now
        patience_s = self._roster.patience_s + self._roster.beat_s
        if now - planned.progress_at < max(MIN_STUCK_S, 3 * patience_s) * (1 + min(self._failures, 16) / 4):
            return False
        # Everybody answers, yet nothing moves: some link is cut. Later stages only wait for the first.
        waiting = [s for s in statuses if s.attempt == planned.attempt and s.waiting[1]]
        stage = min((status.waiting[0] for status in waiting), default=0)
        gaps = [
            (p, s.stager) for s in waiting if s.waiting[0] == stage for p in s.waiting[1] if p != s.stager
        ]
        shunned = self._outcasts.blame(gaps, {bundle.stager for bundle in planned.bundles}, self.version, now)
        names = [seen.member.name for stager, seen in self._roster.seen.items() if stager in shunned]
        log.warning("Slices are not arriving; trying again without %s", ", ".join(names[:8]) or "anybody")
        return True

    def _decide_if_held(self, planned: Planned) -> None:
        if self.deciding or self.frozen:
            return
        # A group's owners can finish alone only if the links along its row work.
        update = 0 if self._outcasts.lately(self._clock()) else planned.copies.in_groups()
        if not (update := update or planned.copies.in_stagers(2)):
            update = planned.copies.in_stagers(1)
            if not update or len(self._roster.seen) - len(self.quiet | self._roster.silent()) > 1:
                return
        contributions = [c for bundle in planned.bundles for c in bundle.contributions]
        samples = planned.plans[0].samples
        loss = sum(c.loss * c.samples for c in contributions) / samples
        decision = Decision(self.version + 1, planned.state, planned.attempt, update, samples, loss)
        self._decide(decision, planned.bundles, 0, lambda: None)

    def _decide(
        self, decision: Decision, bundles: list[Bundle], state: int, done: Callable[[], None]
    ) -> None:
        def decided() -> None:
            self.planned, self.deciding, self.decided_at, self._failures = None, False, self._clock(), 0
            if self._pleaded:
                self._last_plea = decision.version
            self._open()
            self._refresh()
            done()
            self._announce()

        self.deciding = True
        self._scribe.decide(Version(decision, bundles, self._host.wall()), state, decided)
