"""How a row is told of a version before the leader has done its books.

Every trainer waits for that news, while the books and a fresh assignment take a pass over all stagers. So as
soon as the swap has landed, each row gets its last assignment again, with the new decision and the verdicts
on its own plan. The fresh one follows only if it says something that cannot wait for the next.
"""

import math

from msgspec.structs import replace

from headrace.core.messages.assignment import Assignment, SampleOrders, VoteTerms
from headrace.core.stored.records import Decision

SAME_PACE = 0.03  # a batch's time is measured no better than this


def told_first(
    last: Assignment, serial: int, decision: Decision, vote: VoteTerms, era: int = 0
) -> Assignment | None:
    """None if the row must wait for the books. `last` is its latest assignment, and `era` the version's."""
    orders, recovery = last.round, last.recovery
    if last.samples.past.eras[-1].number != era:  # stagers file a version's samples as they hear of it
        return None
    # I5: only the plan that was decided says whose gradients are in the version.
    if orders.plan is None or orders.plan.attempt != decision.attempt:
        return None
    # I12: a checkpoint or a donor is named for one version.
    if recovery.checkpoint or recovery.snapshot_donors or recovery.update_donors:
        return None
    used = list(orders.used)
    used.extend(partial for _, partial in orders.plan.partials)  # I5: a version comes with its verdicts
    orders = replace(orders, plan=None, cutoff=False, closes_in_s=None, compute_s=0.0, used=used)
    return replace(last, serial=serial, decision=decision, state=0, vote=vote, round=orders)


def adds_news(fresh: Assignment, told: Assignment) -> bool:
    """Whether a row that was `told` first needs the `fresh` assignment at once."""
    is_same_pace = math.isclose(fresh.round.batch_s, told.round.batch_s, rel_tol=SAME_PACE)
    return not is_same_pace or _pressing(fresh) != _pressing(told)


def _pressing(assignment: Assignment) -> Assignment:
    """Without what changes all the time, and is as good a moment later."""
    samples = assignment.samples
    return replace(
        assignment,
        serial=0,
        durable={},
        round=replace(assignment.round, used=[], heard={}, batch_s=0.0),
        samples=SampleOrders(
            samples.last_samples, samples.trains_on, handovers=samples.handovers, laggards=samples.laggards
        ),
    )
