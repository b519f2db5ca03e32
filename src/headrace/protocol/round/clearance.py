"""When the leader keeps clear for the end of a round, and puts its chores off. None of this affects safety.

The leader has one thread. A *chore* is work that no round waits for: feeders' reports, event batches,
metrics, heartbeats and reviews. One that began just before the last gradient would hold every trainer up.
So chores wait from shortly before the next version is due. They go on as soon as it is decided or overdue,
since it takes heartbeats and reviews to find out why.
"""

from collections import deque
from statistics import median_low

LEADS_BEFORE, LEADS_AFTER = 3, 1  # when the version is due, in units of a long chore
MOST_OF_A_ROUND = 2 / 3
REMEMBERED_ROUNDS = 5


class Clearance:
    def __init__(self) -> None:
        self._decided_at: float | None = None  # the last version of this term
        self._rounds_s: deque[float] = deque(maxlen=REMEMBERED_ROUNDS)
        self._waiting_since: float | None = None  # chores have, for the round that began then

    def note_decision(self, now: float) -> None:
        if self._decided_at is not None:
            self._rounds_s.append(now - self._decided_at)
        self._decided_at = now

    def put_off_s(self, chore_s: float, longest_s: float, now: float) -> float:
        """For how much longer chores should wait, at most. If that is 0, do them now.

        `chore_s` is what a long one takes, and `longest_s` is the most that any can bear to wait.
        """
        waiting_since, self._waiting_since = self._waiting_since, None
        if self._decided_at is None or not self._rounds_s:
            return 0.0
        if waiting_since not in (None, self._decided_at):  # none waits for two rounds
            return 0.0
        round_s = median_low(self._rounds_s)
        lead_s = min(chore_s, min(longest_s, MOST_OF_A_ROUND * round_s) / (LEADS_BEFORE + LEADS_AFTER))
        due_in_s = self._decided_at + round_s - now
        if not -LEADS_AFTER * lead_s < due_in_s <= LEADS_BEFORE * lead_s:
            return 0.0
        self._waiting_since = self._decided_at
        return due_in_s + LEADS_AFTER * lead_s
