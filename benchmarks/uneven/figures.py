"""The figures of `uneven`, from what ranks and trainers wrote down. Replays never count as used."""

from collections import Counter

import numpy as np
from numpy.typing import NDArray

from benchmarks.harness.evidence import Evidence, Offer, join
from benchmarks.harness.figures import goodput_bytes_s
from benchmarks.harness.samples import Contents, Keys, key_part
from benchmarks.overload import excess_variation

SIZE_BINS = 8
AFTER_RESTART_S = 10.0


def variation(got: NDArray[np.number], among: NDArray[np.number]) -> float:
    """The total variation between two histograms, chance included. With nothing in `got`, it is 1."""
    return float(np.abs(got / got.sum() - among / among.sum()).sum() / 2) if got.sum() else 1.0


def applied(evidence: Evidence) -> list[Offer]:
    """The batches that lead to the final checkpoint, those of the drain included."""
    history = evidence.claims.history
    return [offer for offer in evidence.offers if offer.version in history]


def used(evidence: Evidence) -> Keys:
    return join(offer.fresh_keys for offer in applied(evidence))


def used_and_offered_by_step(evidence: Evidence) -> list[NDArray[np.int64]]:
    steps = evidence.workload.steps
    return [
        np.bincount(key_part(keys, "step"), minlength=steps) for keys in (used(evidence), evidence.offered)
    ]


def time_bias(evidence: Evidence) -> float:
    """Over every single step, from the first."""
    return variation(*used_and_offered_by_step(evidence))


def size_bias(evidence: Evidence) -> float:
    """The worse of two views: samples, and bytes, which shows a loss of the few largest samples."""
    got, offered = map(Contents(evidence.workload).nbytes, (used(evidence), evidence.offered))
    ordered, found = np.sort(offered), []
    for power in (0, 1):
        mass = np.cumsum(ordered.astype(float) ** power)
        edges = ordered[np.searchsorted(mass, mass[-1] * np.arange(1, SIZE_BINS) / SIZE_BINS)]
        histograms = (
            np.bincount(np.digitize(sizes, edges), sizes.astype(float) ** power, SIZE_BINS)
            for sizes in (got, offered)
        )
        found.append(variation(*histograms))
    return max(found)


def waits_in_steps(evidence: Evidence) -> NDArray[np.float64]:
    """For each used sample: from the start of its `put` until its trainer knew the gradient applied."""
    workload, offers = evidence.workload, applied(evidence)
    put_at = np.zeros((workload.simulation.ranks, workload.steps))
    for rank in evidence.ranks:
        for call in reversed(rank.calls):
            if 0 <= call.step < workload.steps:
                put_at[rank.rank, call.step] = call.began
    keys = used(evidence)
    used_at = np.repeat([offer.step.ended for offer in offers], [offer.fresh.sum() for offer in offers])
    return (used_at - put_at[key_part(keys, "rank"), key_part(keys, "step")]) / workload.simulation.step_s


def computed(evidence: Evidence) -> list[Offer]:
    """The batches whose fate a trainer learnt inside the window."""
    return [offer for offer in evidence.offers if offer.step and offer.step.ended <= evidence.closes_at]


def discarded_share(evidence: Evidence) -> float:
    nbytes, offers = Contents(evidence.workload).nbytes, computed(evidence)
    discarded = join(offer.keys for offer in offers if offer.version is None)
    return float(nbytes(discarded).sum() / max(1, nbytes(join(offer.keys for offer in offers)).sum()))


def busy_share(evidence: Evidence) -> float:
    """The share of the window that the mean trainer spent computing."""
    steps = [offer.step for offer in evidence.offers if offer.step]
    busy_s = sum(max(0.0, min(step.offered, evidence.closes_at) - step.served) for step in steps)
    return busy_s / evidence.workload.training.trainers / evidence.workload.seconds


def replayed_goodput_bytes_s(evidence: Evidence) -> float:
    """Goodput, but at most the fresh share of all bytes applied, so that replaying less gains nothing."""
    workload, nbytes = evidence.workload, Contents(evidence.workload).nbytes
    applied_bytes_s = int(nbytes(join(offer.keys for offer in evidence.counted())).sum()) / workload.seconds
    return min(goodput_bytes_s(evidence), (1 - workload.training.replay_share) * applied_bytes_s)


def burst_share(evidence: Evidence) -> float:
    """The burst's share of the batches, replays included, over its share of what was offered."""
    got, offered = (
        np.isin(key_part(keys, "step"), evidence.workload.simulation.burst_steps).mean()
        for keys in (join(offer.keys for offer in applied(evidence)), evidence.offered)
    )
    return float(got / offered)


def first_step_block_ratio(evidence: Evidence) -> float:
    """The first step's longest block, over the longest of a later step. Waits for a core are excused."""
    blocked_s = np.zeros((len(evidence.ranks), evidence.workload.steps))
    for row, rank in zip(blocked_s, evidence.ranks, strict=True):
        for call in rank.calls:
            if 0 <= call.step < len(row):
                row[call.step] += call.ended - call.began - call.queued_s
    return float(blocked_s[:, 0].max() / blocked_s[:, 1:].max())


def late_start_dropped(evidence: Evidence) -> float:
    """Of the samples put while the first batch ran, the share dropped, then or later, but not by the end."""
    workload, claims = evidence.workload, evidence.claims
    reasons = np.array(list(claims.reasons), str)[claims.dropped_for]
    dropped, offered = (
        int((key_part(keys, "step") * workload.simulation.step_s < workload.training.first_batch_s).sum())
        for keys in (claims.dropped[reasons != "run_ended"], evidence.offered)
    )
    return dropped / offered


def biases_after_restarts(evidence: Evidence) -> list[float]:
    """For each restart of a stager: its trainer's fresh samples against all trainers', by region.

    That is beyond chance, and over the 10 s from the restart. A trainer that was served nothing scores 1.
    """
    found = []
    for strike in evidence.strikes:
        if strike.ended + AFTER_RESTART_S > evidence.closes_at:
            continue
        regions: dict[str, list[Keys]] = {}
        for trainer in evidence.trainers:
            for offer in trainer.offers:
                if offer.step and 0 <= offer.step.served - strike.ended <= AFTER_RESTART_S:
                    regions.setdefault(trainer.name, []).append(offer.fresh_keys)
        own = join(regions.get(strike.names[0].replace("stager", "trainer"), []))
        everybody = join(keys for parts in regions.values() for keys in parts)
        found.append(
            excess_variation(key_part(own, "rank"), key_part(everybody, "rank")) if len(own) else 1.0
        )
    return found


def diagnostics(evidence: Evidence) -> dict[str, object]:
    """For whoever traces a miss. Nothing is judged by these."""
    got, offered = used_and_offered_by_step(evidence)
    nbytes = Contents(evidence.workload).nbytes
    by_trainer = {
        trainer.name: Counter(offer.step.status for offer in trainer.offers if offer.step)
        for trainer in evidence.trainers
    }
    waits = waits_in_steps(evidence)
    return {
        "used share of each step": (got / offered).round(2).tolist(),
        "wait, steps: 50, 99, 100%": np.percentile(waits, [50, 99, 100]).round(2).tolist()
        if len(waits)
        else [],
        "mean batch, of the cap": round(
            float(np.mean([nbytes(offer.keys).sum() for offer in evidence.offers]))
            / evidence.workload.batch_bytes,
            3,
        ),
        "missed, by trainer": [
            by_trainer[name]["missed"] for name in sorted(by_trainer, key=lambda n: int(n[8:]))
        ],
        "busy share": round(busy_share(evidence), 3),
        "discarded share": round(discarded_share(evidence), 3),
    }
