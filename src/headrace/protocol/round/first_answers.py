"""How long a new leader waits for its stagers before it makes a plan. None of this affects safety.

A plan with the first few to answer would leave most gradients out. It would also make those few the owners of
every slice, so that all the others' slices crowd onto their links. While the leader waits, it tells the
stagers of no suspects, so their slices stay on the routes that they have.
"""

BRIEF_S = 0.25  # at most, for the last few: they may be dead
FEW = 0.02  # of the stagers, or else one
LONGEST_S, LONGEST_S_A_STAGER = 3.0, 0.03  # for more than those


class FirstAnswers:
    def __init__(self, now: float) -> None:
        self.are_awaited = True
        self._leads_since = now
        self._asked_at: float | None = None

    def review(self, missing: int, stagers: int, patience_s: float, now: float) -> None:
        """The first call goes with the first assignments. A wait that has ended never begins again."""
        self._asked_at = now if self._asked_at is None else self._asked_at
        until = self._leads_since + min(patience_s, BRIEF_S)
        if missing > max(1, FEW * stagers):
            until = max(until, self._asked_at + min(LONGEST_S, LONGEST_S_A_STAGER * stagers))
        self.are_awaited &= missing > 0 and now < until
