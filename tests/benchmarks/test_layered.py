"""The layered model, and the small workload run with it on both Headrace and the peer."""

import pytest
import torch

from benchmarks import goodput, sst
from benchmarks.harness import layered
from benchmarks.harness.workload import WORKLOADS, load_workload


@pytest.fixture
def clock(monkeypatch):
    """A list whose one element is the time. Only sleeping and the test move it."""
    now = [0.0]
    monkeypatch.setattr(layered, "monotonic", lambda: now[0])
    monkeypatch.setattr(layered, "sleep_until", lambda moment: now.__setitem__(0, max(now[0], moment)))
    return now


@pytest.mark.parametrize(("hook_s", "expected"), [(0, [3, 4, 5, 6]), (0.5, [3, 4, 5, 6]), (2, [3, 5, 7, 9])])
def test_gradients_appear_one_by_one_and_only_a_long_hook_delays_them(clock, hook_s, expected):
    device, appeared = layered.SimulatedAccelerator(4), {}
    model = layered.LayeredModel(20_000, 4, 1, device)

    def hook(layer):
        appeared[layer] = clock[0]
        clock[0] += hook_s

    for layer, weight in enumerate(model.weights):
        weight.register_post_accumulate_grad_hook(lambda _, layer=layer: hook(layer))
    device.schedule(0.0, 6.0)
    model(layered.targets(4, 1)).backward()
    assert list(appeared) == [3, 2, 1, 0]
    assert list(appeared.values()) == pytest.approx(expected)


def test_the_weights_tell_how_many_updates_made_them():
    model = layered.LayeredModel(2048, 2, 1, layered.SimulatedAccelerator(2))
    optimizer = torch.optim.Adam(model.parameters(), lr=1e-3, fused=True)
    for updates in range(50):
        assert layered.count_updates(model, 1e-3) == updates
        model(layered.targets(2, updates)).backward()
        optimizer.step()
        optimizer.zero_grad()


def test_the_frozen_workload_has_the_samples_and_pauses_of_the_default():
    ours, default = (load_workload(WORKLOADS / name) for name in ("layered.toml", "default.toml"))
    assert (ours.simulation, ours.kinds, ours.faults) == (default.simulation, default.kinds, default.faults)
    assert layered.layer_width(ours.training.parameters, ours.training.layers) == 1024


def test_a_small_layered_workload_keeps_the_promises_beside_the_peer(tmp_path):
    workload = tmp_path / "small.toml"
    workload.write_text(
        (WORKLOADS / "small.toml").read_text().replace("[training]", "[training]\nlayers = 4")
    )
    argv = ["--workload", str(workload), "--seconds", "2", "--no-faults", "--under", str(tmp_path)]
    result = goodput.main([*argv, "--trainer-options", "fetch_to_device=false"])
    assert result["failures"] == []
    assert result["goodput_mb_s"] > 0
    if sst.INSTALLED:
        assert result["peer"]["failures"] == []
        assert result["peer_ratio"] > 0
