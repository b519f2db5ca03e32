"""Looks at what an overdue round is waiting for, and reports long gaps: the shell around round/gaps.py."""

import logging
from collections.abc import Callable
from typing import Any

from headrace.core.host import Host
from headrace.core.stored.records import Phase
from headrace.protocol.log.commit_log import CommitLog
from headrace.protocol.round.coordinator import Coordinator, CoordinatorPhase
from headrace.protocol.round.gaps import CHECK, RECOVERY, SWAP, GapCause, LongGaps, find_cause
from headrace.protocol.run.membership import Membership

log = logging.getLogger(__name__)

LOGGED_FROM_S = 1.0


class GapWatch:
    def __init__(
        self,
        host: Host,
        clock: Callable[[], float],
        commit_log: CommitLog,
        membership: Membership,
        rounds: Coordinator,
    ) -> None:
        """`clock` counts only the time in which this process runs."""
        self._host, self._clock = host, clock
        self._commit_log, self._membership, self._rounds = commit_log, membership, rounds
        self._asleep_s = host.now() - clock()
        self._needed = rounds.needed  # at the last look
        age_s = host.wall() - max(commit_log.log_state.applied_at.values(), default=float("inf"))
        is_takeover = commit_log.pointer.phase is Phase.RUNNING and age_s > 0
        self._gaps = LongGaps(host.now() - age_s if is_takeover else None, host.now())

    def look(self, is_frozen: bool) -> None:
        """Call at each tick, and just before `note_version`."""
        now, asleep_s = self._host.now(), self._asleep_s
        self._asleep_s = now - self._clock()
        seen, needed = self._membership.seen, self._needed
        self._needed = self._rounds.needed
        given_up = self._rounds.suspected.union(self._rounds.mute.since)
        if lost := [seen[each] for each in given_up if each in needed and each in seen]:
            silent_s = self._clock() - min(each.answered_at for each in lost)
            self._gaps.note_silence([each.member.name for each in lost], silent_s)
        if self._gaps.is_overdue(self._asleep_s - asleep_s, now):
            why, stagers = self._cause(is_frozen)
            self._gaps.note_cause(why, [seen[each].member.name for each in stagers if each in seen], now)

    def note_version(self) -> None:
        for gap in self._gaps.note_version(self._commit_log.version, self._host.now()):
            if gap.seconds >= LOGGED_FROM_S:
                nodes = f" ({', '.join(gap.nodes)})" if gap.nodes else ""
                log.info("Version %d took %.1f s, waiting for %s%s", gap.version, gap.seconds, gap.why, nodes)

    def describe(self) -> dict[str, Any]:
        gaps = self._gaps
        longest = gaps.longest._asdict() if gaps.longest else None
        return {"count": gaps.count, "longest": longest, "latest": [gap._asdict() for gap in gaps.latest]}

    def _cause(self, is_frozen: bool) -> GapCause:
        rounds = self._rounds
        if is_frozen or rounds.phase is CoordinatorPhase.RESTORING:
            return RECOVERY
        if rounds.deciding or self._commit_log.congested:
            return SWAP
        if rounds.checkers.holding_up_rounds():
            return CHECK
        silent = self._membership.silent(self._clock())
        return find_cause(rounds.round, bool(rounds.vote.state), rounds.statuses(), silent)
