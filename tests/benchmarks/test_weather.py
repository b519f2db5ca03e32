"""The weather's schedule, figures and check of means, and a tiny run on each system. No speed is judged."""

from importlib.util import find_spec

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from benchmarks.harness import layered, nodes
from benchmarks.harness.evidence import Offer, TrainerLog
from benchmarks.harness.layered_trainer import RATE, name_key
from benchmarks.harness.records import Desk, Stepped
from benchmarks.harness.samples import make_keys
from benchmarks.weather import main as weather
from benchmarks.weather.figures import by_stretch, headline
from benchmarks.weather.learner import ADAM, Learner
from benchmarks.weather.means import wrong_means
from benchmarks.weather.run import measure
from benchmarks.weather.schedule import Spell, Stretch, live_share

TINY = ["training.trainers=3", "training.stagers=3", "simulation.ranks=1", "simulation.feeders=1"]


def plan(case, system="headrace", changes=()):
    return weather.plan(case, system, weather.parse(["--set", *changes] if changes else []))


def test_every_system_meets_the_same_weather_which_takes_little_of_the_capacity():
    ours, ddp, torchft = (plan("fleet", system).stretches for system in ("headrace", "ddp", "torchft"))
    assert ours == torchft and ours[:-1] == ddp
    assert ours != plan("fleet", changes=["seed=2"]).stretches
    fleet = ours[1]
    assert 0.97 < live_share(fleet, 16) < 1
    pauses_s = [spell.for_s for spell in fleet.spells if spell.kind == "trainer_paused"]
    assert (len(pauses_s) / fleet.for_s * 60, np.mean(pauses_s)) == pytest.approx((8, 0.3))


def test_a_grey_share_counts_only_the_healthy_nodes_gradients_that_survive():
    stretches = [Stretch("calm", 0, 4), Stretch("lossy", 4, 4, [Spell("lossy", 0, 5)])]
    keys = make_keys(0, 0, 0, np.arange(8))

    def log(node, steps):
        offers = [
            Offer(
                node,
                n,
                size,
                keys[:size],
                keys[:size],
                keys[:size] % 2 == 0,
                Stepped(n, "applied", n, 0, a, a, b, b),
            )
            for n, (a, b, size) in enumerate(steps, start=1)
        ]
        return TrainerLog(f"trainer-{node}", offers, [], [], [])

    calm = [(n, n + 1, 8) for n in range(4)]
    # Half a batch, a version that is undone, and a step of which half lies in the stretch.
    healthy = [*calm, (4, 5, 4), (5, 6, 8), (6, 10, 8)]
    trainers = [log(0, calm), log(1, healthy), log(2, healthy)]
    trial = replace(plan("grey", changes=TINY), stretches=stretches)
    found = by_stretch(trial, trainers, 0, history={1, 2, 3, 4, 5, 7})
    figures = headline({("grey", "headrace"): found})
    assert figures["worst_grey_share"] == 0.25 and figures["fleet_share"] is None


def in_eight_bits(gradient):
    blocks = gradient.view(-1, 128)
    step = blocks.abs().amax(1, keepdim=True) / 127
    return ((blocks / step + torch.rand_like(blocks)).floor() * step).view_as(gradient)


@pytest.mark.parametrize("narrow", [False, True])
def test_right_means_pass_and_a_contribution_that_is_left_out_is_found(tmp_path, monkeypatch, narrow):
    monkeypatch.setattr(layered, "keep_freed_memory", lambda: None)  # which would outlast this test
    torch.manual_seed(0)
    desk, workload = Desk(tmp_path), plan("grey").workload
    desk.set_up(workload)
    learner, versions = Learner(desk, workload, desk.notebook("trainer-0"), "trainer-0"), {}
    sent = in_eight_bits if narrow else torch.clone
    for version in range(1, 41):
        versions[version] = [(f"trainer-{n}", version, 8 - n % 2) for n in range(8)]
        sums = [0] * 4
        for name, number, samples in versions[version]:
            loss = learner.model(layered.targets(4, workload.seed, name_key(name), number))
            gradients = torch.autograd.grad(loss, list(learner.model.weights))
            sums = [total + samples / 60 * sent(g) for total, g in zip(sums, gradients, strict=True)]
        for weight, total in zip(learner.model.weights, sums, strict=True):
            weight.grad = sent(total)
        learner.optimizer.step()
        learner.note_weights(version)
    assert layered.count_updates(learner.model, RATE) == 40
    assert list(wrong_means(workload, desk.notebooks(), versions, narrow)) == []
    versions[30].append(("trainer-8", 30, 8))
    (finding,) = wrong_means(workload, desk.notebooks(), versions, narrow)
    assert "version 30" in finding


def test_float32_can_count_the_updates_of_the_longest_run():
    workload, weight = plan("grey").workload, torch.zeros(16)
    weight.grad, optimizer = torch.full_like(weight, -1), torch.optim.Adam([weight], fused=True, **ADAM)
    for updates in range(1, round(workload.seconds / workload.training.compute_ms * 1000)):
        optimizer.step()
        assert round(weight[0].item() / RATE) == updates


@pytest.mark.parametrize("system", ["headrace", "ddp_half", "torchft"])
def test_a_tiny_run_feels_its_spells_and_passes_its_checks(tmp_path, system):
    if nodes.refusal() or not all(map(find_spec, weather.NEEDS[system])):
        pytest.skip("it needs network namespaces, and the peers need the `peers` extra")
    brief = [Spell("thin", 0, 10), Spell("lossy", 1, 1), Spell("paused", 2, turns_s=(0.1, 0.1))]
    brief += [Spell("paused", "standby")] * (system == "headrace")
    stretches = [
        Stretch("brief", 0, 4, [replace(spell, at_s=2, for_s=0.5) for spell in brief]),
        Stretch("slow", 5, 2, [Spell("slow", node, 5, at_s=4, for_s=3) for node in range(3)]),
    ]
    trial = plan("grey", system, TINY)
    trial = replace(trial, stretches=stretches, workload=replace(trial.workload, seconds=7))
    result = measure(trial, tmp_path / "run")
    assert result["failures"] == []
    assert sum(result["time_by_cause"]["brief"].values()) == pytest.approx(1, abs=0.001)
    assert 0 < result["stretches"]["brief"]["share"] <= 1
    assert result["stretches"]["slow"]["healthy_rate"] <= 1 / (5 * 0.05)
