"""What the step benchmark runs, and how its headline figures follow from the results."""

import inspect
from collections.abc import Callable
from typing import Any, NamedTuple

from msgspec.structs import replace

import headrace
from benchmarks.harness.workload import Gloo
from benchmarks.step import disturbances, memory
from benchmarks.step.runs import Run
from benchmarks.step.setup import Setup, merge_settings
from benchmarks.step.timing import time_versions

CAN_STEP_AHEAD = "step_ahead" in inspect.signature(headrace.Trainer).parameters
Results = dict[str, dict[str, Any]]


class Case(NamedTuple):
    setup: Setup
    measure: Callable[[Run], dict[str, Any]]
    peer: str | None = None  # the key in PEERS of the setup that DDP runs for comparison


def _changed(setup: Setup, settings: dict[str, dict[str, Any]], **changes: Any) -> Setup:
    return replace(setup, settings=merge_settings(setup.settings, settings), **changes)


# The batches are such that every size takes in samples at the rate of the layered workload, about 50 MB/s.
# journal/measuring-the-step.md has the settings that were tried for Gloo.
_ROWS_OF_4 = {"staging": {"group_size": 4}}
_1M = Setup(1 << 20, 16, 50, rounds=80, batch=16, gloo=Gloo(bucket_mb=1), settings=_ROWS_OF_4)
_25M = Setup(24 << 20, 24, 500, rounds=12, batch=128, gloo=Gloo(bucket_mb=25), settings=_ROWS_OF_4)
_100M = _changed(
    _25M, {"run": {"lost_after_s": 30}}, parameters=96 << 20, compute_ms=2000, rounds=4, batch=512
)
_REAL = replace(_25M, real_rows=256, rounds=10)
_AT_STEP = replace(_25M, layers=300, at_step=True, gloo=Gloo(bucket_mb=1000))  # DDP has one bucket
_LONG_EXCHANGE = replace(_25M, compute_ms=40, batch=16)
_MEMORY = _changed(
    _25M,
    {
        "staging": {"unseen_mb": 2, "reservoir_mb": 2},
        "training": {"checkpoint_every_s": 10, "update_log_mb": 256},
    },
    trainers=7,
    compute_ms=200,
    sample_kb=1,
    keep_freed_memory=False,
)
PEERS = {"1m": _1M, "25m": _25M, "100m": _100M, "real_25m": _REAL, "at_step_25m": _AT_STEP}
SIZES = ("1m", "25m", "100m")

# Cases with equal setups share one run, in this order.
CASES = {f"general_{size}": Case(PEERS[size], time_versions, size) for size in SIZES}
if CAN_STEP_AHEAD:
    for size in SIZES:
        ahead = replace(PEERS[size], trainer_options={"step_ahead": True})
        CASES[f"ahead_{size}"] = Case(ahead, time_versions, size)
CASES |= {
    "real_25m": Case(_REAL, time_versions, "real_25m"),
    "at_step_25m": Case(_AT_STEP, time_versions, "at_step_25m"),
    "shared_node_25m": Case(replace(_25M, stagers=2, settings={}), time_versions, "25m"),
    "bfloat16_25m": Case(_changed(_25M, {"training": {"wire_dtype": "bfloat16"}}), time_versions),
    "missed_round_25m": Case(_25M, disturbances.missed_rounds, "25m"),
    "pause_25m": Case(_25M, disturbances.pauses),
    "lock_out_1m": Case(_1M, disturbances.lock_outs),
    "lock_out_long_exchange": Case(_LONG_EXCHANGE, disturbances.lock_outs),
    "memory_25m": Case(_MEMORY, memory.model_copies),
}


def peer_systems(peer: str) -> tuple[str, ...]:
    """Which of trainer.py's systems run this setup of `PEERS`."""
    if peer == "25m":
        return ("ddp", "ddp_each_bucket", "plain")
    return ("ddp", "ddp_each_bucket") if peer in SIZES else ("ddp",)


def headline(ours: Results, peers: Results) -> dict[str, Any]:
    """A figure is None if a run that it needs was left out or went wrong."""

    def get(results: Results, name: str, key: str) -> Any:
        return results.get(name, {}).get(key)

    def ratio(top: float | None, bottom: float | None) -> float | None:
        return round(top / bottom, 3) if top and bottom else None

    def to_ddp(case: str, key: str = "full_ms") -> float | None:
        return ratio(get(ours, case, key), get(peers, f"ddp_{CASES[case].peer}", "ms"))

    figures = {}
    for size in SIZES:
        paths_ms = [get(ours, f"{path}_{size}", "full_ms") for path in ("general", "ahead")]
        faster_ms = min(filter(None, paths_ms), default=None)
        figures[f"ddp_ratio_{size}"] = ratio(faster_ms, get(peers, f"ddp_{size}", "ms"))
        figures[f"each_bucket_ratio_{size}"] = ratio(faster_ms, get(peers, f"ddp_each_bucket_{size}", "ms"))
    disturbed = [result for result in ours.values() if "miss_streak" in result]
    return figures | {
        "general_ratio_25m": to_ddp("general_25m"),
        "real_ratio_25m": to_ddp("real_25m"),
        "plain_ratio_25m": ratio(get(ours, "general_25m", "full_ms"), get(peers, "plain_25m", "ms")),
        "at_step_ratio_25m": to_ddp("at_step_25m"),
        "shared_node_ratio_25m": to_ddp("shared_node_25m"),
        "bfloat16_ratio_25m": ratio(
            get(ours, "bfloat16_25m", "full_ms"), get(ours, "general_25m", "full_ms")
        ),
        "pause_ms_25m": get(ours, "pause_25m", "added_ms"),
        "missed_round_ratio": to_ddp("missed_round_25m", "round_ms"),
        "model_copies": get(ours, "memory_25m", "copies"),
        "copies_a_further_trainer": get(ours, "memory_25m", "copies_a_further_trainer"),
        "longest_miss_streak": max((result["miss_streak"] for result in disturbed), default=None),
        "locked_out": any(result["rounds_away"] is None for result in disturbed) if disturbed else None,
    }
