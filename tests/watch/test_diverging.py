"""The verdict "diverging" follows a wrong learning rate, and not a change of regime."""

import os
import signal
import sys
import time
from itertools import count
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

import headrace
from headrace.core.monitoring.divergence import LossWatch
from headrace.core.monitoring.metrics import MetricsHistory
from headrace.core.settings.run import Run
from headrace.core.stored.records import CommitPointer, Decision, KeptCheckpoint, Retraining, Version
from headrace.ledger.source import Source
from headrace.watch.diverging import figures
from headrace.watch.prometheus import exposition
from tests.system.rig import ENV
from tests.watch.rig import command, see


def watching(losses, watch=None, first=1):
    watch = watch or LossWatch()
    for version, loss in enumerate(losses, first):
        watch.enter(Decision(version, loss=float(loss)))
    return watch


LEARNING = [*np.geomspace(1, 0.01, 100)]


def test_one_wild_batch_is_no_divergence_unless_no_gradient_is_finite_after_it():
    watch = watching([*LEARNING, 1e30])
    assert not watch.divergence(gradients_are_refused=False)
    assert 50 < watch.divergence(gradients_are_refused=True).last_good <= 100
    assert not watching(LEARNING).divergence(gradients_are_refused=True)


@pytest.mark.parametrize("high", [1e4, np.inf, np.nan])
def test_it_lasts_until_the_loss_is_good_again_and_not_only_as_low_as_an_untrained_models(high):
    watch = watching([*LEARNING, *[high] * 15, *[0.9] * 5000])
    assert 50 < watch.onset.last_good <= 100
    assert not watching([0.015] * 20, watch, 5116).onset


@pytest.mark.parametrize(("restores", "lasts"), [(60, False), (131, False), (120, True)])
def test_it_ends_with_good_or_new_weights_and_not_with_a_restore_of_bad_ones(restores, lasts):
    (watch := watching([*LEARNING, *[1e4] * 30])).enter(Decision(131, restores=restores))
    assert bool(watch.onset) == lasts


def test_the_checkpoint_that_a_retrain_abandoned_is_not_the_one_to_go_back_to():
    from tests.protocol.test_checkpoint_history import commit_of

    retrained = replace(commit_of(300), retraining=Retraining(undone=((51, 91),), abandoned=(90,)))
    pointer = CommitPointer(history=tuple(map(KeptCheckpoint, [commit_of(50), commit_of(90), retrained])))
    history = MetricsHistory()
    watching([*LEARNING, *[1e4] * 30], history.loss_watch, 92)
    assert figures(history, pointer, Path("run"))["good_checkpoint"] == 50


@pytest.mark.parametrize(("source", "lasts"), [(60, False), (-1, False), (130, True)])
def test_a_retrain_from_weights_that_blew_up_does_not_make_them_good(source, lasts):
    (watch := watching([*LEARNING, *[1e4] * 30])).enter(Decision(131, restores=131, continues=source))
    assert bool(watching([1e4] * 30, watch, 132).onset) == lasts == (watch.last_good <= 100)


def test_a_loss_that_explodes_by_steps_does_not_lift_its_own_ceiling_after_the_fields_have_grown():
    watch = watching(LEARNING)
    for version, width in (101, 1.0), (102, 3.0):
        watch.enter(Decision(version, loss=0.01, ranges=((7, 0.0, width),)))
    assert watching([*np.geomspace(1, 1e9, 10), *[1e9] * 21], watch, 103).onset


@pytest.mark.parametrize(
    ("loss", "growth", "width", "diverges"),
    [(1.0, 10, 1, True), (1.0, 1.5, 1, False), (0.01, 10, 1, False), (1.0, 10, 10, False)],
    ids=["both blow up", "a new law", "only the weights", "with the samples' values"],
)
def test_a_modest_loss_is_a_divergence_if_the_weights_have_outgrown_the_samples(
    loss, growth, width, diverges
):
    watch = LossWatch()
    for version, each in enumerate([*LEARNING, *[0.01] * 100, *[loss] * 40], 1):
        is_late = version > 200
        size = (growth if is_late else min(1, version / 100)) * (version % 8 == 0)  # from 0, at first
        ranges = ((7, 0.0, width if is_late else 1.0),)
        watch.enter(Decision(version, loss=float(each), ranges=ranges, weight_size=size))
    assert bool(watch.onset) == diverges
    assert not diverges or 150 < watch.onset.last_good <= 200


@pytest.mark.parametrize(("later", "diverges"), [(20, False), (100, True)])
def test_a_growth_of_the_samples_explains_a_surge_of_the_weights_only_while_it_is_recent(later, diverges):
    watch = LossWatch()
    for version, loss in enumerate([*LEARNING, *[0.01] * later, *[1.0] * 40]):
        size = (5 if version >= 100 + later else 1) * (version % 8 == 0)
        ranges = ((7, 0.0, 30.0 if version >= 100 else 1.0),)
        watch.enter(Decision(version, loss=float(loss), ranges=ranges, weight_size=size))
    assert bool(watch.onset) == diverges


@pytest.mark.parametrize("leap", [5, 30, 1000])
@pytest.mark.parametrize("rate", [1e-3, 1e-2, 0.1])
def test_weights_that_follow_a_leap_in_the_targets_have_not_surged(leap, rate):
    watch, weight = LossWatch(), 1.0
    for version, noise in enumerate([*LEARNING, *[0.01] * 200]):
        target = leap if version >= 103 else 1.0
        loss, ranges = float(noise + (target - weight) ** 2), ((7, 0.0, target),)
        watch.enter(Decision(version, loss=loss, ranges=ranges, weight_size=weight * (version % 8 == 0)))
        weight += rate * (target - weight)
        assert not watch.onset


@pytest.mark.parametrize("rate", [0.003, 0.01, 0.03, 0.1])
def test_a_weight_that_changes_its_sign_has_not_surged(rate):
    watch, weight = LossWatch(), 1.0
    for version, noise in enumerate([*LEARNING, *[0.01] * 900]):
        target = -1.0 if version >= 200 else 1.0
        loss = float(noise + (target - weight) ** 2)
        watch.enter(Decision(version, loss=loss, weight_size=abs(weight) * (version % 8 == 0)))
        weight += rate * (target - weight)
        assert not watch.onset


def test_the_size_of_the_weights_is_their_root_mean_square():
    import torch

    from headrace.trainer.loop.metrics import weight_size

    torch.manual_seed(0)
    weights = [3 * torch.randn(n, 7, dtype=torch.complex64)[1:] for n in range(40, 4000, 40)]
    assert weight_size([*weights, torch.empty(0)], 16) == pytest.approx(3, rel=0.05)
    assert weight_size([torch.full([9], torch.nan)], 16) == 1e200 and weight_size(weights, 17) == 0


def test_on_real_loss_curves_no_sound_run_gets_it_and_the_last_good_version_is_good():
    from benchmarks.diverging.main import main

    result = main(["--first=5000", "--runs=16", "--jobs=1"])
    assert result["runs"]["sound"] > 4 and result["in_time"]  # the others are bug 860
    assert result["false_alarms"] == result["false_alarms_if_trained"] == result["good_too_late"] == 0


def simulate(flags):
    random = np.random.default_rng(0)
    with headrace.Producer() as out:
        for step in count():
            x = random.standard_normal((64, 3)).astype("f4")
            out.put(step, x=x, y=np.sin(x[:, :1]) * (100 if (flags / "turbulent").exists() else 1))
            time.sleep(0.05)


def train(flags):
    import torch

    model = torch.nn.Sequential(torch.nn.Linear(3, 16), torch.nn.GELU(), torch.nn.Linear(16, 1))
    optimizer = torch.optim.AdamW(model.parameters(), 3e-3, weight_decay=0)
    mistake = torch.optim.lr_scheduler.MultiStepLR(optimizer, [300], 1e4 if (flags / "wrong").exists() else 1)
    trainer = headrace.Trainer(model, optimizer, mistake)
    for batch in trainer.batches(32):
        (loss := (model(batch["x"]) - batch["y"]).square().mean()).backward()
        trainer.step(loss)


def launch(flags):
    roles = {"simulation": "simulate", "training": "train"}
    commands = {
        role: [sys.executable, "-m", "tests.watch.test_diverging", name, str(flags)]
        for role, name in roles.items()
    }
    return headrace.LocalRun(
        flags / "run", **commands, env=ENV, settings={"training": {"checkpoint_every_s": 0.3}}
    )


def test_a_wrong_rate_is_named_in_every_view_with_a_checkpoint_from_before_it(tmp_path):
    (tmp_path / "wrong").touch()
    with launch(tmp_path) as run:
        see(run, lambda seen: seen["diverging"], meanwhile=lambda: time.sleep(0.02))
        os.kill(run.pid("trainer-0"), signal.SIGSTOP)  # or it might learn again
        seen, said = headrace.overview(run.directory), command("status", run.directory).stdout
        good = seen["diverging"]["good_checkpoint"]
        assert command("export", run.directory, "--version", good).returncode == 0
        os.kill(run.pid("trainer-0"), signal.SIGCONT)
    assert good <= seen["diverging"]["after_version"] <= 300
    assert (seen["verdict"]["level"], seen["verdict"]["code"]) == ("critical", "diverging")
    assert f"the last checkpoint from before is version {good}" in " ".join(said.split())
    assert "-fold since version" in " ".join(said.split())
    assert f"`headrace retrain {run.directory} --from {good}`" in seen["verdict"]["sentence"]
    assert f"headrace_good_checkpoint_version {good}.0" in exposition(seen).decode()


def test_a_loss_that_rises_with_the_samples_values_is_no_divergence(tmp_path):
    with launch(tmp_path) as run:
        see(run, lambda seen: seen["version"] > 300)
        (tmp_path / "turbulent").touch()
        risen = see(run, lambda seen: seen["loss"] > 100)["version"]
        see(run, lambda seen: seen["committed"] > risen + 100)
        watch, blind, onsets = LossWatch(), LossWatch(), set()
        for _, segment in Source.with_records(Run.open(run.directory)).stream():
            for decision in (entry.decision for entry in segment.entries if isinstance(entry, Version)):
                watch.enter(decision)
                blind.enter(replace(decision, ranges=()))
                onsets.add((bool(watch.onset), bool(blind.onset)))
    assert watch.weight_size > 0
    assert onsets == {(False, False), (False, True)}


if __name__ == "__main__":
    {"simulate": simulate, "train": train}[sys.argv[1]](Path(sys.argv[2]))
