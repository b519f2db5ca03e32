"""From `put` to a gradient: everything under a light load, and what the policy says under a heavy one."""

import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import pytest

import headrace
from tests.system.rig import ENV, HEADRACE, PATIENCE_S, samples, until

LOAD_WITHOUT_HEADRACE = """
import sys
sys.modules["headrace"] = None
import torch
from tests.system.model import Model, digest
model = Model()
model.load_state_dict(torch.load(sys.argv[1], weights_only=True))
print(digest(model.state_dict()), int(model.norm.num_batches_tracked))
"""


def test_a_light_load_arrives_whole_and_trains_identical_replicas(rig):
    """Awkward samples and an awkward model, on stagers with two trainers, one and none."""
    stream = ["--stream=awkward"]
    with rig.launch(
        [*stream, "--steps=3", "--step-s=0.4", "--feeders=2"],
        [*stream, "--batch=8"],
        ranks=3,
        feeders=2,
        trainers=0,
        stagers=3,
    ) as run:
        names = [run.add_trainer(stager) for stager in (0, 0, 1)]
        until(lambda: len({move.name for move in rig.notes.read("version")}) == 3)
        rig.notes.flag("go-on")
        rig.see_training(*names, steps=8)
        with_torch = [
            n for n, pid in run.pids().items() if "libtorch" in Path(f"/proc/{pid}/maps").read_text()
        ]
        assert with_torch == names
        assert sorted(s["trainers"] for group in run.status()["groups"] for s in group) == [0, 1, 2]
        ledger = rig.finish(run)
        assert set(run.exit_codes().values()) == {0}

    totals = ledger.totals()
    assert totals["dropped"] == {}
    assert totals["used"] == totals["offered"]
    assert {kind for *_, kind, _ in samples(ledger, "used")} == {"tiles", "particles", "probes"}
    assert any(len(step.fresh) < step.size for step in rig.notes.read("step")), "nothing was replayed"

    assert any(len(version.contributions) > 1 for version in ledger.versions())
    assert [end.version for end in rig.notes.read("end")] == [ledger.committed] * 3
    assert "diverged" not in {event.what for event in ledger.trainer_events()}
    assert max(gradient.clipped for gradient in rig.notes.read("gradient")) == pytest.approx(1, abs=1e-3)

    subprocess.run([*HEADRACE, "export", rig.directory], check=True)
    load = [sys.executable, "-c", LOAD_WITHOUT_HEADRACE, rig.directory / "model.pt"]
    weights, batches_tracked = subprocess.check_output(load, env=ENV, text=True).split()
    assert {move.weights for move in rig.notes.read("version") if move.version == ledger.committed} == {
        weights
    }
    assert int(batches_tracked) > 0


def test_overload_is_shed_by_the_ranks_in_proportion_to_the_weights(rig):
    """Four thousand samples a second are offered to one trainer that can take about three hundred."""
    settings = {
        "drops": {"policy": "weighted", "kind_weights": {"probes": 2.0}, "rank_weights": {"1": 3.0}},
        "staging": {"unseen_mb": 1.0, "reservoir_mb": 1.0},
    }
    with rig.launch(["--steps=1", "--step-s=0.1"], ["--compute-s=0.1"], ranks=2, settings=settings) as run:
        rig.see_training("trainer-0")
        rig.notes.flag("go-on")
        rig.see_training("trainer-0", steps=40)
        settled = max(put.put[2] for put in rig.notes.read("put"))
        rig.see_training("trainer-0", steps=60)
        ledger = rig.finish(run)

    puts = [put for put in rig.notes.read("put") if put.put[2] > settled]
    kept = {(*put.put[:4], index) for put in puts for index in put.kept}
    shed = {(*put.put[:4], index) for put in puts for index in range(put.put[4])} - kept
    assert {reason for put in puts for reason in put.dropped} == {"keep_rate"}
    assert shed == {sample for sample in samples(ledger, "keep_rate") if sample[2] > settled}
    used = kept.intersection(samples(ledger, "used"))
    assert len(shed) > 3 * len(kept)
    assert len(used) > 0.8 * len(kept), "what will not be used should not be sent"
    weights = {(0, "tiles"): 1, (0, "probes"): 2, (1, "tiles"): 3, (1, "probes"): 6}
    counts = Counter((rank, kind) for rank, _, _, kind, _ in used)
    assert {key: 12 * count / len(used) for key, count in counts.items()} == pytest.approx(weights, rel=0.25)


def test_samples_past_their_greatest_age_are_never_trained_on(rig):
    max_age_s = 2.0
    with rig.launch(["--steps=2"], trainers=0, settings={"drops": {"max_age_s": max_age_s}}) as run:
        until(lambda: len(rig.notes.read("put")) == 4)
        time.sleep(max_age_s)
        name = run.add_trainer()
        until(lambda: rig.notes.read("version"))
        rig.notes.flag("go-on")
        rig.see_training(name, steps=10)
        ledger = rig.finish(run)
    assert sum(step < 2 for _, _, step, _, _ in samples(ledger, "too_old")) == 400
    assert set(ledger.totals()["dropped"]) == {"too_old"}


def test_with_no_trainer_a_stop_accounts_for_everything(rig):
    with rig.launch(
        ["--steps=12", "--step-s=0.05"], trainers=0, settings={"staging": {"unseen_mb": 1.0}}
    ) as run:
        until(lambda: run.status().get("samples", {}).get("offered") == 2400)
        rig.notes.flag("finish")
        subprocess.run([*HEADRACE, "stop", rig.directory, "--patience-s=1"], check=True, timeout=PATIENCE_S)
        ledger = rig.finish(run)
    dropped = ledger.totals()["dropped"]
    assert sum(dropped.values()) == 2400
    assert "run_ended" in dropped
    assert set(dropped) <= {"run_ended", "buffer_full", "keep_rate"}
    assert (ledger.committed, ledger.versions()) == (-1, [])
    with pytest.raises(headrace.HeadraceError, match="no checkpoint"):
        ledger.state_dict()
