"""Where the trainers' time goes in each stretch, and so what keeps its share of the ceiling from 1."""

from collections import Counter, defaultdict

from benchmarks.harness.evidence import TrainerLog
from benchmarks.harness.workload import Workload
from benchmarks.weather.schedule import Stretch


def causes(
    workload: Workload, stretch: Stretch, trainers: list[TrainerLog], opens_at: float, history: set[int]
) -> dict[str, float]:
    """Shares of all trainers' time, from their own clocks.

    computing   gradients that counted, at the nominal speed. The next is how much longer they really took.
    missed      whole steps whose gradients did not count
    for_batch   from asking for a batch to having it, which includes catching up and sitting rounds out
    for_others  from the end of its backward pass to the end of the last that is in the version
    for_update  from then until `step` returns: any wait in vain, the sum, the decision and the optimizer
    """
    training, (began, ended) = workload.training, (opens_at + stretch.at_s, opens_at + stretch.end_s)
    steps = [(offer, offer.step) for trainer in trainers for offer in trainer.offers if offer.step]
    last_at: defaultdict[int | None, float] = defaultdict(float)
    for offer, step in steps:
        last_at[offer.version] = max(last_at[offer.version], step.offered)
    spent_s: Counter[str] = Counter()
    for offer, step in steps:
        nominal = step.served + training.compute_ms / 1000 * offer.size / training.batch
        spans = {
            "computing": (step.served, nominal),
            "computing_slowly": (nominal, step.offered),
            "for_others": (step.offered, last_at[offer.version]),
            "for_update": (last_at[offer.version], step.ended),
        }
        if offer.version not in history:
            spans = {"missed": (step.served, step.ended)}
        for name, span in {**spans, "for_batch": (step.asked, step.served)}.items():
            first, last = (min(max(at, began), ended) for at in span)
            spent_s[name] += last - first
    return {name: round(s / stretch.for_s / training.trainers, 3) for name, s in sorted(spent_s.items())}
