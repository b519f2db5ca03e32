"""The figures of each stretch of a run, and the headline that follows from all the runs."""

from typing import Any

import numpy as np

from benchmarks.harness.causes import account_for_logs
from benchmarks.harness.evidence import TrainerLog
from benchmarks.harness.faults import Strike
from benchmarks.harness.samples import Contents
from benchmarks.harness.workload import MB
from benchmarks.weather.machine import Trial
from benchmarks.weather.schedule import ALWAYS_PAUSED_S, RARE_A_MINUTE, RARE_S, live_share

Stretches = dict[str, dict[str, float]]


def by_stretch(trial: Trial, trainers: list[TrainerLog], opens_at: float, history: set[int]) -> Stretches:
    """A gradient counts if it is in a version of `history`, for the part of its step in the stretch.

    `share` is goodput over what the live trainers could take if none waited. `healthy_rate` is the gradients
    that count, each second, from one healthy node. One from a short batch counts in proportion.
    """
    workload, training, nbytes = trial.workload, trial.workload.training, Contents(trial.workload).nbytes
    rows = [
        (
            int(trainer.name.removeprefix("trainer-")),
            offer.version if offer.version in history else 0,
            offer.step.asked - opens_at,
            offer.step.ended - opens_at,
            offer.size / training.batch,
            nbytes(offer.fresh_keys).sum(),
        )
        for trainer in trainers
        for offer in trainer.offers
        if offer.step
    ]
    node, version, began_s, ended_s, fill, fresh_bytes = np.array(rows, float).reshape(-1, 6).T
    found = {}
    for stretch in trial.stretches:
        inside_s = np.minimum(ended_s, stretch.end_s) - np.maximum(began_s, stretch.at_s)
        part = inside_s.clip(0) / (ended_s - began_s)
        counted = part * (version > 0)
        if stretch.name in ALWAYS_PAUSED_S:
            healthy, healthy_nodes = np.ones(len(node), bool), training.trainers - 1
        else:
            victims = {spell.who for spell in stretch.spells if isinstance(spell.who, int)}
            healthy, healthy_nodes = ~np.isin(node, list(victims)), training.trainers - len(victims)
        goodput = counted @ fresh_bytes / stretch.for_s
        ceiling = workload.capacity_bytes_s * live_share(stretch, training.trainers)
        moments_s = np.sort(ended_s[counted > 0]).clip(max=stretch.end_s)
        figures = {
            "goodput_mb_s": goodput / MB,
            "ceiling_mb_s": ceiling / MB,
            "share": goodput / ceiling,
            "healthy_rate": (counted * fill)[healthy].sum() / stretch.for_s / max(1, healthy_nodes),
            "missed_share": 1 - counted.sum() / part.sum() if part.any() else 1,
            "longest_gap_s": np.diff(moments_s, prepend=stretch.at_s, append=stretch.end_s).max(),
        }
        found[stretch.name] = {name: round(float(value), 3) for name, value in figures.items()}
    return found


def causes_by_stretch(
    trial: Trial, trainers: list[TrainerLog], opens_at: float, strikes: list[Strike], history: set[int]
) -> Stretches:
    return {
        s.name: account_for_logs(
            trial.workload, trainers, opens_at + s.at_s, opens_at + s.end_s, strikes, history
        )
        for s in trial.stretches
    }


def fleet_share(stretches: Stretches) -> float | None:
    """The share in the weather, less the time that rare events cost at their true rates."""
    if not stretches or not (calm := stretches["calm"]["share"]):
        return None
    lost = sum(
        max(0, 1 - stretches[name]["share"] / calm) * RARE_S * a_minute / 60
        for name, a_minute in RARE_A_MINUTE.items()
        if name in stretches
    )
    return round(stretches["fleet"]["share"] * (1 - lost), 3)


def headline(sound: dict[tuple[str, str], Stretches]) -> dict[str, Any]:
    """From the runs in which nothing went wrong, by case and system. A figure that lacks a run is None."""

    def ratio(top: float | None, bottom: float | None) -> float | None:
        return round(top / bottom, 3) if top is not None and bottom else None

    def over(case: str, peer: str) -> float | None:
        return ratio(
            *(sound.get((case, s), {}).get(case, {}).get("goodput_mb_s") for s in ("headrace", peer))
        )

    rates = {name: figures["healthy_rate"] for name, figures in sound.get(("grey", "headrace"), {}).items()}
    grey = {name: ratio(rate, rates["calm"]) or 0.0 for name, rate in rates.items() if name != "calm"}
    fleet = {
        system: fleet_share(sound.get(("fleet", system), {})) for system in ("headrace", "ddp", "torchft")
    }
    return {
        "grey_shares": grey,
        "thin_ratio": over("thin", "ddp"),
        "thin_ratio_half": over("thin", "ddp_half"),
        "bad_link_ratio": over("bad_link", "ddp"),
        "worst_grey_share": min(grey.values(), default=None),
        "fleet_share": fleet["headrace"],
        "fleet_ratio_ddp": ratio(fleet["headrace"], fleet["ddp"]),
        "fleet_ratio_torchft": ratio(fleet["headrace"], fleet["torchft"]),
    }
