"""All that decides one run of the step benchmark."""

from typing import Any

from msgspec import Struct

from benchmarks.harness.workload import Gloo

# Adam's epsilon is as large as the gradients, which costs nothing. With the usual tiny one, a step does not
# depend on the scale of the mean, so a wrong divisor would not show in the weights.
ADAM = {"lr": 0.05, "eps": 1.0}
SEED = 1


class Setup(Struct, frozen=True):
    parameters: int
    layers: int
    compute_ms: float  # with `real_rows`, only an estimate that sets the rate of samples
    rounds: int  # that are timed
    batch: int  # of the first trainer; each later one asks for less, so that the mean's weights matter
    gloo: Gloo = Gloo()
    trainers: int = 8
    stagers: int = 8
    sample_kb: int = 64
    real_rows: int = 0  # if not 0, layers multiply this many rows, and all processes share a core a trainer
    at_step: bool = False  # Headrace's loop sets `.grad` itself, so no hook tells of a gradient before `step`
    keep_freed_memory: bool = True
    settings: dict[str, dict[str, Any]] = {}  # for run.toml, over those in runs.py
    trainer_options: dict[str, Any] = {}  # more keyword arguments for `headrace.Trainer`

    def batch_of(self, trainer: int) -> int:
        return self.batch - trainer % 8 * self.batch // 16

    @property
    def wire_dtype(self) -> str:
        return self.settings.get("training", {}).get("wire_dtype", "float32")


def merge_settings(*layers: dict[str, dict[str, Any]]) -> dict[str, dict[str, Any]]:
    """Settings for run.toml, of which the later ones win."""
    merged: dict[str, dict[str, Any]] = {}
    for settings in layers:
        for section, values in settings.items():
            merged.setdefault(section, {}).update(values)
    return merged
