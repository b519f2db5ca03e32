"""What the leader adds to a decision besides the mean gradient, so that every replica learns the same.

A replica may act on anything in a decision without breaking P3, since a decision is made once (I1).
"""

from collections.abc import Iterable
from itertools import chain

from msgspec.structs import replace

from headrace.core.layout import ModelSpec
from headrace.core.messages import Status
from headrace.core.messages.rosters import Roster
from headrace.core.monitoring.measures import Measures, pool
from headrace.core.stored.records import Decision
from headrace.protocol.log.log_state import LogState


def annotate(
    decision: Decision,
    rosters: list[Roster],
    previous: Decision,
    model: ModelSpec,
    log_state: LogState,
    statuses: Iterable[Status | None],
    ensemble_ranks: int = 0,
) -> Decision:
    """`statuses` has the latest of every member, or None if it has not been heard. `ensemble_ranks` are those
    of all simulations together, if the run is an ensemble and run.toml has their number.
    """
    step = log_state.furthest_step
    if ranks := ensemble_ranks or log_state.ensemble_ranks:  # the mean step of all, begun or not
        running, ended, failed = log_state.attendance.ranks  # one that failed may be run again
        steps = log_state.member_steps.values()
        reached = step * len(ended - failed) + sum(steps) * len(running) // max(1, len(steps))
        step = reached // max(ranks, len(running) + len(ended))
    measures = pool(roster.pooled for roster in rosters) or Measures()
    return replace(
        decision,
        metrics=tuple((name, mean) for name, mean, _ in measures.metrics),
        maxima=measures.maxima,
        ranges=measures.ranges,
        weight_size=measures.weight_size,
        main=_choose_main(previous.main, rosters, statuses),
        step=step,
        offered=log_state.counts.get("offered", 0),
        fingerprint=model.fingerprint,
        hyperparameters="" if previous.fingerprint == model.fingerprint else model.hyperparameters,
    )


def _choose_main(main: int, rosters: list[Roster], statuses: Iterable[Status | None]) -> int:
    """It stays until it has died or left, or its node is lost. While it lives it may be writing files."""
    contributors = [*chain.from_iterable(roster.trainers for roster in rosters)]
    if main in contributors or (main and any(_may_have(status, main) for status in statuses)):
        return main
    return min(contributors)


def _may_have(status: Status | None, main: int) -> bool:
    """A stager that paused just after the trainer's gradient has yet to hear that it became the main one."""
    if status is None or status.node.main == main:
        return True
    return any(each.trainer == main for sealed in status.gradients.partials for each in sealed.contributions)
