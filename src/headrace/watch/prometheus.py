"""Exports the overview in Prometheus's format. No label names a node or a trainer, so series stay few."""

from collections.abc import Iterator, Mapping

from prometheus_client import CollectorRegistry, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from headrace.core.stored.records import Reason
from headrace.watch.diagnosis import KEEPER_TROUBLES
from headrace.watch.overview import Overview

LEVELS = ("ok", "waiting", "warning", "critical")


def exposition(seen: Overview) -> bytes:
    registry = CollectorRegistry()
    registry.register(_Figures(seen))
    return generate_latest(registry)


class _Figures(Collector):
    def __init__(self, seen: Overview) -> None:
        self._seen = seen

    def collect(self) -> Iterator[Metric]:
        seen, verdict = self._seen, self._seen["verdict"]
        yield _gauge("up", "Whether a keeper is in charge.", seen.get("live", False))
        yield _gauge("stale", "Whether the figures are old, and the run unfinished.", seen.get("stale", True))
        levels = {level: level == verdict["level"] for level in LEVELS}
        yield _gauges("health", "1 for the verdict's level.", "level", levels)
        yield _gauges("verdict", "1 for the verdict's code.", "code", {verdict["code"]: 1})
        # Left out, old figures show as a gap. Repeated, they would pass for a run that stands still.
        if not seen.get("stale", True):
            yield from _figures(seen)


def _figures(seen: Overview) -> Iterator[Metric]:
    samples, latest = seen["samples"], seen["blocks"]["latest"]
    yield _gauge("closed", "Whether the run has ended cleanly.", seen["phase"] == "closed")
    yield _gauge(
        "block_max_seconds", "The longest that a step has blocked a rank.", seen["max_block_ms"] / 1e3
    )
    if latest:
        yield _gauge("block_last_seconds", "The worst block of the latest step.", latest[1] / 1e3)
    for key in ("offered", "staged"):
        yield CounterMetricFamily(f"headrace_samples_{key}", f"Samples {key}.", samples[key])
    skipped = seen.get("skipped_steps", 0)
    yield CounterMetricFamily("headrace_steps_skipped", "Steps that a bridged stream discarded.", skipped)
    # These are gauges: a restore takes used samples back, and a feeder that returns takes back lost ones.
    states = {key: samples.get(key, 0) for key in ("used", "held_out", "in_flight", "open", "unaccounted")}
    yield _gauges("samples", "Samples that are not dropped, by state.", "state", states)
    dropped = {reason.value: 0 for reason in Reason} | samples["dropped"]
    dropped = {reason: float("nan") if count is None else count for reason, count in dropped.items()}
    yield _gauge(
        "processes_lost", "Feeders and stagers that were written off.", seen.get("lost_processes", 0)
    )
    yield _gauges("samples_dropped", "Samples dropped, by reason.", "reason", dropped)
    rates = {flow: seen["rates"][f"{flow}_bytes_s"] for flow in ("offered", "used")}
    yield _gauges("flow_bytes_per_second", "Bytes of samples a second, lately.", "flow", rates)
    if "keep_rate" in seen:
        yield _gauge("keep_ratio", "The share of samples that ranks are asked to keep.", seen["keep_rate"])
    yield _gauge("version", "The latest version.", seen["version"])
    yield _gauge("committed_version", "The latest checkpoint's version.", seen["committed"])
    meaning = "The latest commit's copies: all, those shown to be independent, and those that may be."
    yield _gauges("commit_copies", meaning, "count", seen.get("copies") or {})
    if keepers := [each["state"] for each in seen.get("keepers", ())]:
        by_state = {state: keepers.count(state) for state in ("ok", "unknown", *KEEPER_TROUBLES)}
        yield _gauges("keepers", "Keepers, by state.", "state", by_state)
    losses = {"training": seen["loss"], "held_out": seen.get("held_out_loss")}
    yield _gauges("loss", "The latest loss.", "set", {k: v for k, v in losses.items() if v is not None})
    yield _gauges(
        "metric", "The latest value of each of the loop's own metrics.", "name", seen.get("metrics", {})
    )
    scores = {name: score["value"] for name, score in seen.get("scores", {}).items()}
    yield _gauges("score", "The latest value of each named score.", "name", scores)
    diverging = seen.get("diverging") or {}
    yield _gauge("diverging", "Whether the loss is far above what the samples explain.", bool(diverging))
    if (good := diverging.get("good_checkpoint")) is not None:
        yield _gauge("good_checkpoint_version", "The last checkpoint from before the divergence.", good)
    forgotten = {use: lost["samples"] for use, lost in seen.get("forgotten", {}).items()}
    yield _gauges("samples_forgotten", "Samples for which nothing stands any more.", "no_longer", forgotten)
    yield _gauges("trainers", "Trainers, by state.", "state", seen["trainer_states"])
    yield _gauges("trainer_time_ratio", "Where trainers' time goes.", "activity", seen["time_shares"])
    fills = {name: fill["mean"] for name, fill in seen["buffers"].items()}
    yield _gauges("buffer_fill_ratio", "How full the stagers' buffers are, on average.", "buffer", fills)
    sockets = {role: count["now"] for role, count in seen["sockets"].items()}
    yield _gauges("sockets", "Links of each role's busiest process.", "role", sockets)


def _gauge(name: str, meaning: str, value: float) -> Metric:
    return GaugeMetricFamily(f"headrace_{name}", meaning, value)


def _gauges(name: str, meaning: str, label: str, values: Mapping[str, float]) -> Metric:
    family = GaugeMetricFamily(f"headrace_{name}", meaning, labels=[label])
    for key, value in values.items():
        family.add_metric([key], value)
    return family
