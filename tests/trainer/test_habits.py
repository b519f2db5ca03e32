"""A replica's part in everyday habits: a moving average, running statistics, and other hyperparameters."""

import json
import warnings
from enum import Enum
from functools import partial

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch import nn, optim
from torch.optim import lr_scheduler as schedules

from headrace import HeadraceError, ProgressLR, RunningNorm
from headrace.core.monitoring.measures import Measures, pool
from headrace.core.stored.records import Decision
from headrace.storage import snapshot
from headrace.trainer.loop.metrics import measures_of
from headrace.trainer.state.replica import TorchReplica


def update(replica, version):
    mean = np.random.default_rng(version).standard_normal(replica.spec.elements).astype(replica.spec.dtype)
    replica.apply(mean, 1.0, 0, Decision(version, step=10 * version, offered=version))


def tied():
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(301, 301), nn.Linear(301, 301), nn.Linear(301, 2).requires_grad_(False))
    model[1].weight = model[0].weight
    model.brain = nn.Parameter(torch.randn(5).bfloat16())
    model.wave = nn.Parameter(torch.randn(5, dtype=torch.complex64))
    return model


def test_the_average_is_of_every_version_and_is_part_of_the_state():
    def make(**options):
        model = tied()
        return model, TorchReplica(model, optim.SGD(model.parameters(), 0.1), ema_decay=0.75, **options)

    (model, replica), (_, joiner), (_, ahead) = make(), make(), make(step_ahead=True)
    assert torch.equal(replica.state.averaged()["0.weight"], model[0].weight)
    history = []
    for version in range(1, 7):
        if version == 4:
            joiner.load(replica.save())
        for each in (replica, ahead, joiner)[: 2 + (version >= 4)]:
            update(each, version)
        history.append({name: value.to(torch.complex128) for name, value in model.state_dict().items()})
    ahead.close()
    assert replica.digest() == joiner.digest() == ahead.digest()
    shares = [0.75**2 / 4] * 4 + [0.75 * 0.25, 0.25]  # a plain mean of the first four
    for name, value in joiner.state.averaged().items():
        expected = sum(share * weights[name] for share, weights in zip(shares, history, strict=True))
        assert value.dtype == model.state_dict()[name].dtype
        assert torch.allclose(value.to(expected), expected, atol=0.02 if name == "brain" else 1e-5)
    replica.state.average.means[0][0] += 1
    assert replica.digest() != joiner.digest()


@pytest.mark.parametrize("by", ["moments", "range"])
def test_running_statistics_are_those_of_all_trainers_samples(by):
    centres, spreads = torch.tensor([[0, 1e5, 1e19, 7]]).T, torch.tensor([[1, 10, 1e17, 0]]).T
    models = [nn.Sequential(RunningNorm(4, by=by), nn.Linear(50, 1)) for _ in range(3)]
    replicas = [TorchReplica(model, optim.SGD(model.parameters(), 0.1)) for model in models]
    for replica in replicas[1:]:
        replica.load(replicas[0].save())
    torch.manual_seed(0)
    seen, listed = [], []
    for version in range(1, 41):
        vectors, measures = [], []
        for number, (model, replica) in enumerate(zip(models, replicas, strict=True)):
            x = (torch.randn(8, 4, 50) + number + version / 20) * spreads + centres
            if number == 2 and version % 2:  # its gradient misses, and must leave no trace
                model(x * 100).sum().backward()
                continue
            model(x).square().mean().backward()
            vectors.append(np.empty(replica.spec.elements, np.float32))
            assert replica.write_gradient(vectors[-1], len(x))
            measures.append(measures_of(None, len(x), replica.state.buffers.new_records()))
            seen += [x] * (6 // (3 - version % 2))  # every version counts alike
        maxima = (pool(measures) or Measures()).maxima
        listed.append(len(maxima))
        for replica in replicas:
            replica.apply(sum(vectors) / (8 * len(vectors)), 0.0, 0, Decision(version, maxima=maxima))
    norm, values = models[0][0].eval(), torch.cat(seen).transpose(0, 1).flatten(1).double()
    assert len({replica.digest() for replica in replicas}) == 1
    assert torch.equal(norm.minimum, values.amin(1)) and torch.equal(norm.maximum, values.amax(1))
    assert listed[0] == 8 and listed[-10:].count(0) > 2
    assert ((norm.mean - values.mean(1)).abs() <= 1e-3 * values.std(1)).all()
    assert torch.allclose(norm.variance, values.var(1), rtol=0.03)
    scaled = norm(x := torch.cat(seen))[:, :3]
    if by == "range":
        assert [float(scaled.min()), float(scaled.max())] == pytest.approx([-1, 1], abs=1e-3)
    else:
        assert [float(scaled.mean()), float(scaled.std())] == pytest.approx([0, 1], abs=0.03)
    assert torch.allclose(norm.inverse(norm(x)), x, atol=1e-5)


def build(
    lr=0.1, schedule=lambda optimizer: None, clip_norm=None, step_ahead=False, restart=False, **settings
):
    torch.manual_seed(0)
    model = nn.Linear(4, 2)
    optimizer = optim.AdamW([{"params": [model.weight]}, {"params": [model.bias], "lr": 0.3}], lr, **settings)
    return optimizer, TorchReplica(
        model, optimizer, schedule(optimizer), clip_norm, step_ahead=step_ahead, restart_schedule=restart
    )


def warm_then_by_progress(optimizer):
    falling = ProgressLR(optimizer, lambda done: 1 - done, steps=200)
    return schedules.SequentialLR(optimizer, [schedules.LinearLR(optimizer, total_iters=2), falling], [2])


COSINE = partial(schedules.CosineAnnealingLR, T_max=20)
CYCLE = partial(schedules.OneCycleLR, max_lr=0.5, total_steps=30)
CHANGES = {
    "rate": ({}, {"lr": 0.01}),
    "rate, stepping ahead": ({}, {"lr": 0.01, "step_ahead": True}),
    "decay and clipping": ({"schedule": COSINE}, {"schedule": COSINE, "weight_decay": 0.5, "clip_norm": 1.0}),
    "scheduled rate": ({"schedule": COSINE}, {"schedule": COSINE, "lr": 0.01, "restart": True}),
    "longer schedule": ({"schedule": COSINE}, {"schedule": partial(COSINE, T_max=50), "restart": True}),
    "other scheduler": ({"schedule": CYCLE}, {"schedule": COSINE, "restart": True}),
    "no scheduler": ({"schedule": CYCLE}, {}),
    "by progress": (
        {"schedule": warm_then_by_progress},
        {"schedule": warm_then_by_progress, "lr": 0.01, "restart": True},
    ),
}


@pytest.mark.parametrize(("before", "after"), CHANGES.values(), ids=CHANGES)
def test_other_hyperparameters_take_effect_with_the_next_update(before, after):
    (_, old), (optimizer, new), (reference, always), (_, joiner) = map(
        lambda o: build(**o), [before] + [after] * 3
    )
    assert new.spec.could_succeed(old.spec) and not new.spec.could_succeed(joiner.spec)
    for version in range(1, 8):
        update(old, version)
        if not after.get("restart"):
            update(always, version)
    new.load(checkpoint := old.save())
    assert new.digest() == old.digest() and new.save() == checkpoint  # P3: that version is as it was

    for each in (new, always, old):
        update(each, 8)
    assert new.digest() != old.digest()
    assert optimizer.state_dict()["param_groups"] == reference.state_dict()["param_groups"]
    assert [int(state["step"]) for state in optimizer.state.values()] == [8, 8]

    reached = new.digest()
    joiner.load(new.save())
    new.load(checkpoint)  # a restore
    update(new, 8)
    assert new.digest() == reached == joiner.digest()
    assert json.loads(new.spec.hyperparameters)["lr"][1] == pytest.approx(
        0.3 / (3 if "warm" in str(after) else 1)
    )


def as_in_another_release(make, optimizer):
    """PyTorch 2.6 saves `verbose`. Later ones save `_is_initial` instead."""
    scheduler, is_old = make(optimizer), torch.__version__ < "2.7"
    for part in getattr(scheduler, "_schedulers", [scheduler]):
        if not is_old:
            vars(part).pop("_is_initial", None)
            part.verbose = False
        elif vars(part).pop("verbose") is False and not isinstance(part, schedules.ReduceLROnPlateau):
            part._is_initial = False
    return scheduler


@pytest.mark.parametrize("make", [COSINE, CYCLE, warm_then_by_progress, schedules.ReduceLROnPlateau])
@pytest.mark.parametrize("order", [1, -1])
def test_a_schedule_goes_on_under_another_release_of_pytorch(make, order):
    first, second = [make, partial(as_in_another_release, make)][::order]
    (reference, old), (optimizer, new) = build(schedule=first), build(schedule=second)
    for version in range(1, 6):
        update(old, version)
    new.load(old.save())
    assert new.digest() == old.digest()
    for version in range(6, 9):
        update(old, version)
        update(new, version)
    torch.testing.assert_close(new.trained_parameters, old.trained_parameters, rtol=0, atol=0)
    assert optimizer.state_dict()["param_groups"] == reference.state_dict()["param_groups"]


def test_the_refusal_of_a_schedule_that_another_release_saves_otherwise_names_pytorch():
    def with_another_entry(optimizer):  # as SWALR has
        (scheduler := COSINE(optimizer))._anneal_strategy = "cos"
        return scheduler

    (_, old), (_, new) = build(schedule=COSINE), build(schedule=with_another_entry)
    update(old, 1)
    with pytest.raises(HeadraceError, match="with the same PyTorch"):
        new.load(old.save())


def test_a_setting_that_pytorch_has_gained_since_a_checkpoint_comes_only_with_the_next_update():
    (_, old), (optimizer, new) = build(), build()
    built = optimizer.state_dict()["param_groups"]
    update(old, 1)
    state = snapshot.loads(old.save(), old.state.tree())
    for group in state["optimizer"]["param_groups"] + state["hyperparameters"]["in_force"]["groups"]:
        group.pop("decoupled_weight_decay", None)  # as in 2.6
    new.load(saved := snapshot.dumps(state))
    assert bytes(new.save()) == bytes(saved)
    update(new, 2)
    assert optimizer.state_dict()["param_groups"] == built


@pytest.mark.parametrize(("dtype", "unit"), [(torch.bfloat16, 1), (torch.float16, 1), (torch.float32, 1e20)])
def test_running_statistics_keep_their_precision_in_a_converted_model(dtype, unit):
    model = nn.Sequential(norm := RunningNorm(1), nn.Linear(1, 1)).to(dtype)
    torch.manual_seed(0)
    seen = [((torch.randn(256, 1) + step / 40) * unit).to(dtype) for step in range(600)]
    for x in seen:
        assert model(x).isfinite().all()
    variance, mean = torch.var_mean(torch.cat(seen).double(), correction=0)
    assert [norm.mean.item(), norm.variance.item()] == pytest.approx([mean.item(), variance.item()])
    assert model.to("meta", torch.float32)[0].mean.is_meta and norm.mean.dtype == torch.float64


def test_a_rate_follows_the_progress_and_never_goes_back():
    optimizer, replica = build(
        schedule=lambda optimizer: ProgressLR(optimizer, lambda done: 2 - done, samples=4)
    )
    rates = []
    for offered in (1, 3, 2, 9):
        update(replica, offered)
        rates.append(optimizer.param_groups[0]["lr"])
    assert rates == pytest.approx([0.175, 0.125, 0.125, 0.1])
    with pytest.raises(ValueError, match="either"):
        ProgressLR(optimizer, abs, steps=1, samples=1)


def test_metrics_are_checked_before_anything_is_sent():
    assert measures_of({"a": torch.ones(1), "b": float("inf")}, 3, ()) == Measures((("a", 1.0, 3),))
    with pytest.raises(TypeError, match="one number"):
        measures_of({"a": torch.ones(2)}, 3, ())
    for wrong in ({1: 0}, {"two\nlines": 0}, {f"m{n}": 0 for n in range(17)}, [0]):
        with pytest.raises(ValueError, match="at most 16"):
            measures_of(wrong, 3, ())


def test_a_closure_is_refused_with_the_reason():
    model = nn.Linear(2, 2)
    with pytest.raises(HeadraceError, match=r"needs a closure, such as L-BFGS, cannot work, since"):
        TorchReplica(model, optim.LBFGS(model.parameters()))


@pytest.mark.parametrize("generation", [1, 2])
def test_fsdp_is_refused_with_the_reason(generation):
    from torch.distributed.device_mesh import init_device_mesh
    from torch.distributed.fsdp import FullyShardedDataParallel, fully_shard

    dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    try:
        with warnings.catch_warnings(action="ignore"):
            if generation == 1:
                model = FullyShardedDataParallel(nn.Linear(2, 2), device_id=torch.device("cpu"))
            else:
                model = fully_shard(nn.Linear(2, 2), mesh=init_device_mesh("cpu", (1,)))
        with pytest.raises(HeadraceError, match="FSDP or tensor parallelism, needs a team"):
            TorchReplica(model, optim.SGD(model.parameters(), 0.1))
    finally:
        dist.destroy_process_group()


class Decay(Enum):
    COUPLED, APART = 1, 2


@pytest.mark.parametrize("values", [[*Decay], [{"decay": (0.1, 0.2)}, {"decay": (0.1, 0.3)}]])
def test_a_resume_takes_a_setting_that_is_an_enum_or_a_dictionary(values):
    models = [nn.Linear(2, 1) for _ in values]
    optimizers = [
        optim.SGD([{"params": m.parameters(), "how": v}]) for m, v in zip(models, values, strict=True)
    ]
    old, new = map(TorchReplica, models, optimizers)
    update(old, 1)
    new.load(old.save())
    update(new, 2)
    assert optimizers[1].param_groups[0]["how"] == values[1]
    assert new.spec.hyperparameters != old.spec.hyperparameters


def test_a_constant_channel_is_not_scaled_by_the_rounding_of_its_mean():
    model = nn.ModuleList([norm := RunningNorm(1), nn.Linear(1, 1)])
    replica = TorchReplica(model, optim.SGD(model.parameters(), 0.1))
    x, vector = torch.full((8, 1), 0.1, dtype=torch.float64), np.empty(replica.spec.elements, np.float32)
    for version in range(1, 4):
        model[1]((scaled := norm(x)).float()).sum().backward()
        assert not scaled.any() and replica.write_gradient(vector, 1)
        replica.apply(vector, 0.0, 0, Decision(version, maxima=replica.state.buffers.new_records()))
    assert norm.eval()(x + 0.01)[0].item() == pytest.approx(0.01)
    norm.variance.fill_(4)  # as a script may, which knows better
    assert norm(x + 0.01)[0].item() == pytest.approx(0.005)


def test_an_old_extreme_that_is_found_again_after_a_reset_is_sent():
    """Or the version would take a peer's minimum of 0.3."""
    model = nn.ModuleList([norm := RunningNorm(1), nn.Linear(1, 1)])
    norm(torch.tensor([[0.0], [1], [2]]))
    replica = TorchReplica(model, optim.SGD(model.parameters(), 0.1))
    assert replica.state.buffers.new_records() == ()
    norm.load_state_dict(RunningNorm(1).state_dict())
    norm(torch.tensor([[0.0], [1]]))
    assert replica.state.buffers.new_records() == ((0, 0), (1, 1))
