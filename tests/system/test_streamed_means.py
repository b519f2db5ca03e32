"""Whatever a loop does between `backward` and `step`, a version is the weighted mean of `.grad` at `step`."""

import numpy as np
import pytest
import torch

import headrace
from tests.system.rig import ENV, PATIENCE_S, until

RATE = 0.05  # as in habits.py
STREAMING = ["accumulating", "branching", "clipping", "editing", "compiled"]
RESENDING = ["branching", "clipping", "editing"]


def has_seen_everything(applied):
    """Each habit is in versions: sent during `backward` if it can be, and a second time if it must be."""
    return (
        {note.name for note in applied if note.early and not note.resent} >= set(STREAMING)
        and {note.name for note in applied if note.resent} >= {"clipping", "editing"}
        and sum(note.name == "scaled" for note in applied) >= 5
    )


@pytest.mark.parametrize("device", ["cpu", "cuda"])
@pytest.mark.parametrize(("wire_dtype", "precision"), [("float32", 1e-5), ("bfloat16", 2e-2), ("int8", 8e-2)])
def test_each_version_is_the_mean_of_the_gradients_as_they_stood_at_step(rig, device, wire_dtype, precision):
    if device == "cuda" and not torch.cuda.is_available():
        pytest.skip("PyTorch finds no CUDA GPU here")
    with headrace.LocalRun(
        rig.directory,
        simulation=rig.command("simulation"),
        training=rig.command("habits", device),
        trainers=0,
        stagers=3,
        settings={"training": {"wire_dtype": wire_dtype}},
        env=ENV,
    ) as run:
        for number, habit in enumerate([*STREAMING, "scaled"]):
            run.add_trainer(number % 3, habit)
        until(lambda: has_seen_everything(rig.notes.read("applied")), "for every habit to be in a version")
        rig.notes.flag("finish")
        run.wait(PATIENCE_S)
        assert not any(run.exit_codes().values())
    ledger = headrace.Ledger.open(rig.directory)
    assert ledger.audit() == [] and "diverged" not in {event.what for event in ledger.trainer_events()}

    gradients = {(note.id, note.number): note for note in rig.notes.read("gradient")}
    assert {note.name for note in gradients.values() if note.resent} <= set(RESENDING)
    states = {note.version: note for note in rig.notes.read("weights")}
    versions = [version for version in ledger.versions() if version.contributions]
    assert max(len(version.contributions) for version in versions) >= 3
    for version in versions:
        parts = [gradients[each.trainer, each.number] for each in version.contributions]
        sizes, before, after = [p.size for p in parts], states[version.version - 1], states[version.version]
        applied = (np.array(before.sketch) - after.sketch) / RATE
        mean = np.average([part.sketch for part in parts], axis=0, weights=sizes)
        largest = np.abs([part.sketch for part in parts]).max()
        # The weights themselves are rounded, which is the second term.
        np.testing.assert_allclose(applied, mean, rtol=0, atol=precision * largest + 1e-4)
        statistics = np.average([part.statistics for part in parts], axis=0, weights=sizes)
        np.testing.assert_allclose(after.statistics, statistics, rtol=1e-4, atol=1e-6)
