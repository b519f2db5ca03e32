"""When the leader keeps clear for the end of a round, and puts its chores off. None of this affects safety.

The leader has one thread. A *chore* is work that no round waits for: feeders' reports, event batches,
metrics, heartbeats and reviews. One that began just before the last gradient would hold every trainer up.
So chores wait from shortly before the next version is due. They go on as soon as it is decided or overdue,
since it takes heartbeats and reviews to find out why.

A new leader is called by every feeder at once, and has the history of the metrics to read. Those two chores
wait for its first version.
"""

from collections import deque
from statistics import median_low

LEADS_BEFORE, LEADS_AFTER = 3, 1  # when the version is due, in units of a long chore
MOST_OF_A_ROUND = 2 / 3
REMEMBERED_ROUNDS = 5
TAKEOVER_CHORES, LONGEST_TAKEOVER_S = 18, 1.5


class Clearance:
    def __init__(self, now: float) -> None:
        self._leads_since = now
        self._decided_at: float | None = None  # the last version of this term
        self._rounds_s: deque[float] = deque(maxlen=REMEMBERED_ROUNDS)
        self._waiting_since: float | None = None  # chores have, for the round that began then

    def note_decision(self, now: float) -> None:
        if self._decided_at is not None:
            self._rounds_s.append(now - self._decided_at)
        self._decided_at = now

    def is_taking_over(self, chore_s: float, now: float) -> bool:
        until = self._leads_since + min(LONGEST_TAKEOVER_S, TAKEOVER_CHORES * chore_s)
        return self._decided_at is None and now < until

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
