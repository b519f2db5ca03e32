"""Where the trainers' time went. Each second of each trainer has one cause, so the shares add up to 1.

  computing         a gradient that counted, for as long as the workload asks
  computing_slowly  the same beyond that: a slowed node, or work on the host that held the passes up
  for_others        from its own gradient until the last one that is in the version
  round_end         from then until `step` returns, up to the median of that: the sum, the decision, the
                    copy of the state, the optimizer and the digest
  slow_round_ends   the same beyond the median: a gradient that was awaited in vain, a pause, a slow sum
  thrown_away       a whole step whose gradient was in no version
  for_batch         from one step to the next batch, which includes catching up and sitting rounds out
  outages           a step whose version was undone; and any of the three above or the one below, if
                    something was killed since the trainer began its last gradient that counted
  unfinished        after a trainer's last step, if the run was stopped in its next

All of it is from the trainers' own clocks. To time the optimizer alone would take a hook, which changes how
Headrace steps; `--trace` splits `round_end` instead. Nothing is judged by these shares.
"""

from collections import defaultdict
from collections.abc import Container, Iterator, Sequence
from statistics import median
from typing import NamedTuple

from benchmarks.harness.evidence import Evidence, TrainerLog
from benchmarks.harness.faults import Strike
from benchmarks.harness.samples import Contents
from benchmarks.harness.workload import Workload

CAUSES = (
    "computing",
    "computing_slowly",
    "for_others",
    "round_end",
    "slow_round_ends",
    "thrown_away",
    "for_batch",
    "outages",
    "unfinished",
)


class Turn(NamedTuple):
    """One batch of one trainer, by its moments."""

    served: float
    due: float  # when the workload has its gradient ready
    offered: float
    ended: float
    version: int | None  # that the trainer saw it applied in
    undone: bool = False


def account(
    trainers: Sequence[Sequence[Turn]], began: float, ended: float, kills: Sequence[float] = ()
) -> dict[str, float]:
    """The share of each cause from `began` to `ended`. A trainer's turns are those of all its processes."""
    counted = [turn for turns in trainers for turn in turns if turn.version is not None]
    last_at: defaultdict[int | None, float] = defaultdict(float)
    for turn in counted:
        last_at[turn.version] = max(last_at[turn.version], turn.offered)
    ends_s = [turn.ended - last_at[turn.version] for turn in counted if began <= turn.ended <= ended]
    usual_s = median(ends_s or [0.0])

    def unless_killed(cause: str, first: float, last: float) -> str:
        return "outages" if any(first <= kill <= last for kill in kills) else cause

    def timeline(turns: Sequence[Turn]) -> Iterator[tuple[str, float]]:
        """Each cause, with the moment until which it lasts."""
        since = began  # when it began its last gradient that counted
        for turn in sorted(turns, key=lambda turn: turn.served):
            yield unless_killed("for_batch", since, turn.served), turn.served
            if turn.undone:
                yield "outages", turn.ended
            elif turn.version is None:
                yield unless_killed("thrown_away", since, turn.ended), turn.ended
            else:
                yield "computing", min(turn.due, turn.offered)
                yield "computing_slowly", turn.offered
                yield "for_others", min(last_at[turn.version], turn.ended)
                yield "round_end", min(last_at[turn.version] + usual_s, turn.ended)
                yield unless_killed("slow_round_ends", since, turn.ended), turn.ended
                since = turn.served
        yield unless_killed("unfinished", since, ended), ended

    spent_s = dict.fromkeys(CAUSES, 0.0)
    for turns in trainers:
        reached = began
        for cause, until in timeline(turns):
            until = min(max(until, reached), ended)
            spent_s[cause] += until - reached
            reached = until
    return {cause: round(float(s / (ended - began) / len(trainers)), 4) for cause, s in spent_s.items()}


def account_for_logs(
    workload: Workload,
    logs: Sequence[TrainerLog],
    began: float,
    ended: float,
    strikes: Sequence[Strike] = (),
    history: Container[int] | None = None,
) -> dict[str, float]:
    """`history` has the versions that were not undone. A peer undoes none."""
    trainers: list[list[Turn]] = [[] for _ in range(workload.training.trainers)]
    contents = Contents(workload)
    for log in logs:
        index = int(log.name.removeprefix("trainer-"))
        for offer in log.offers:
            if step := offer.step:
                nbytes = int(contents.nbytes(offer.keys).sum()) if workload.training.by_bytes else 0
                due = step.served + workload.compute_s(index, offer.number, offer.size, nbytes)
                if workload.training.accumulate:  # each part drew a time of its own
                    due = step.offered
                undone = history is not None and offer.version is not None and offer.version not in history
                trainers[index].append(
                    Turn(step.served, due, step.offered, step.ended, offer.version, undone)
                )
    return account(trainers, began, ended, [strike.began for strike in strikes if strike.action == "kill"])


def time_by_cause(evidence: Evidence) -> dict[str, float]:
    """Over the window of a run of Headrace."""
    window = evidence.opens_at, evidence.closes_at
    return account_for_logs(
        evidence.workload, evidence.trainers, *window, evidence.strikes, evidence.claims.history
    )
