"""When a large grid can do without a beat.

While versions come on time, every stager shows that it is alive by offering, and a beat only takes cores
from the round. So most are left out, and the rest go out while the trainers compute. As soon as a version
is late, or anybody needs looking after, every beat is sent again.
"""

from headrace.keeper.roster import Roster
from headrace.keeper.rounds import Rounds

LARGE_GRID = 64  # stagers
FEWEST_SKIPPED, MOST_SKIPPED = 3, 6  # beats in a row
LATE = 1.25  # times the last gap between versions


class Pace:
    def __init__(self, roster: Roster, rounds: Rounds) -> None:
        self._roster, self._rounds = roster, rounds
        self._decided_at, self._gap_s = rounds.decided_at, 0.0

    def can_skip(self, now: float, due_at: float) -> bool:
        """Whether the beat that fell due then may wait longer."""
        roster, rounds = self._roster, self._rounds
        if len(roster.seen) <= LARGE_GRID:
            return False
        if rounds.decided_at != self._decided_at:
            self._decided_at, self._gap_s = rounds.decided_at, rounds.decided_at - self._decided_at
        since_s, skipped = now - self._decided_at, (now - due_at) / roster.beat_s
        if skipped >= MOST_SKIPPED or since_s >= LATE * self._gap_s or rounds.quiet:
            return False
        if skipped >= FEWEST_SKIPPED and 0.3 < since_s / self._gap_s < 0.5:
            return False
        return not any(status.blank or status.lacks or status.orphans for status in rounds.statuses())
