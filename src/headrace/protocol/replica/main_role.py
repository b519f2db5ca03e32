"""How long a trainer may take itself for the main one: its *lease*.

The role moves only when the main trainer has died or left, or its node is declared lost (annotation.py). A
trainer reads no message while its script validates, so its stager keeps the lease in the shared memory, where
`is_main` looks at it. The lease runs from the last heartbeat whose answer the leader has heard, and so ends
before the leader can declare that stager lost, even if the stager itself has stopped.
"""

import math

from headrace.protocol.replica.session import TrainerSession
from headrace.protocol.replica.session_events import RunFacts

LEASE_SHARE = 0.8  # of the least silence after which a stager is declared lost


def lease_until(session: TrainerSession, before: float, run: RunFacts, node_time: float) -> float:
    """On the node's clock. One that leaves as the main trainer, or sees the close as that, stays so for its
    script's last lines.
    """
    assignment = run.assignment
    if before == math.inf or assignment is None:
        return before
    if assignment.decision is None or assignment.decision.main != session.trainer:
        return 0.0
    # Not by this leader's patience, which may be longer: a later leader's owes nothing to it.
    until = max(before, assignment.round.heard.get(run.me, -math.inf) + LEASE_SHARE * run.lost_after_s)
    return math.inf if run.closing or (session.replica.leaver and node_time < until) else until
