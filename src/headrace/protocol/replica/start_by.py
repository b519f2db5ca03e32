"""How late a trainer may begin a gradient that is still to count, as its stager tells it."""

import math

from headrace.core.messages import StartBy
from headrace.protocol.replica.session_events import Effects, RunFacts

# A joiner that began late in a long round would be awaited in vain, and would then be late for the next.
LONG_GRADIENT_S = 2.0
JOINERS_SHARE = 2 / 3  # of the others' time is taken for its own, as a round waits a while for a joiner


class StartDeadline:
    def __init__(self) -> None:
        self._told = -1, 0.0  # the version and the time in the last StartBy

    def has_passed(self, version: int, node_time: float) -> bool:
        return self._told[0] == version and node_time > self._told[1]

    def tell(self, run: RunFacts, node_time: float, usual_s: float) -> Effects:
        """`usual_s` is what the gradient should take, or 0 if the trainer has timed none."""
        assignment, version = run.assignment, run.version
        assert assignment is not None
        if not usual_s and assignment.round.compute_s >= LONG_GRADIENT_S:
            usual_s = JOINERS_SHARE * assignment.round.compute_s
        if assignment.round.closes_in_s is None:
            time = math.inf
        elif run.me in assignment.round.suspected:
            time = -math.inf
        else:
            time = node_time + assignment.round.closes_in_s - usual_s
        before = self._told[1] if self._told[0] == version else math.inf
        # A trainer that is paused reads nothing, so it is sent only what would change its mind.
        if max(time, before) <= node_time or time == before or abs(time - before) < assignment.heartbeat_s:
            return []
        self._told = version, time
        return [StartBy(version, time)]
