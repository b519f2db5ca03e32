"""Where the trainers' time went, as shares of the window that add up to 1. Nothing is judged by them."""

from collections import Counter, defaultdict

from benchmarks.harness.evidence import TrainerLog


def account(trainers: list[TrainerLog], opens_at: float, seconds: float) -> dict[str, float]:
    """`others` is the wait for a round's last gradient, and `exchange` lasts from that until `step` returns.

    `ends` is the time before a trainer's first batch, and that of the round which the window's end cut off.
    """
    last_at: dict[int | None, float] = defaultdict(float)
    for offer in (offer for trainer in trainers for offer in trainer.offers if offer.version):
        last_at[offer.version] = max(last_at[offer.version], offer.step.offered)
    spent_s: Counter[str] = Counter()
    for trainer in trainers:
        offers = [each for each in trainer.offers if each.step and each.step.ended <= opens_at + seconds]
        for offer in offers:
            step = offer.step
            spent_s["batch"] += 0 if offer is offers[0] else step.served - step.asked
            if offer.version is None:
                spent_s["missed"] += step.ended - step.served
                continue
            spent_s["computing"] += step.offered - step.served
            spent_s["others"] += last_at[offer.version] - step.offered
            spent_s["exchange"] += step.ended - last_at[offer.version]
    whole_s = seconds * len(trainers)
    spent_s["ends"] = whole_s - spent_s.total()
    return {what: round(part_s / whole_s, 3) for what, part_s in spent_s.most_common()}
