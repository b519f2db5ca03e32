"""What a script does to its optimizer, scheduler and model takes effect as in plain PyTorch, or raises."""

import functools
import itertools

import numpy as np
import pytest
import torch
from torch import nn, optim
from torch.optim import lr_scheduler as schedules

from headrace import HeadraceError, ProgressLR, RunningNorm
from headrace.core.stored.records import Commit
from headrace.ledger.ledger import parts_of
from headrace.trainer.gradients.scaling import Scaling
from headrace.trainer.state.replica import TorchReplica

pytestmark = pytest.mark.filterwarnings("ignore:.*lr_scheduler.step")


class Several(optim.Optimizer):
    """It lists its optimizers' groups once."""

    def __init__(self, *parts):
        self.parts = list(parts)
        self.param_groups = [group for part in parts for group in part.param_groups]

    def step(self):
        for part in self.parts:
            part.step()

    def state_dict(self):
        return {"parts": [part.state_dict() for part in self.parts]}

    def load_state_dict(self, saved):
        for part, state in zip(self.parts, saved["parts"], strict=True):
            part.load_state_dict(state)


def fused(parameters):
    return optim.Adam(parameters, 0.01, fused=True)


OPTIMIZERS = {
    "momentum": lambda model: optim.SGD(model.parameters(), 0.01, momentum=0.9),
    "fused": lambda model: fused(model.parameters()),
    "several": lambda model: Several(fused([model.weight]), optim.SGD([model.bias], 0.01)),
    "nested": lambda model: Several(Several(fused([model.weight])), optim.SGD([model.bias], 0.01)),
}
SCHEDULERS = {"constant": lambda _: None, "falling": lambda optimizer: schedules.StepLR(optimizer, 2, 0.5)}
FORMATS = {"contiguous": torch.contiguous_format, "channels_last": torch.channels_last}


class Script:
    def __init__(self, optimizer="momentum", scheduler="constant", memory_format="contiguous"):
        torch.manual_seed(0)
        self.model = nn.Conv2d(3, 4, 3).to(memory_format=FORMATS[memory_format])
        self.optimizer = OPTIMIZERS[optimizer](self.model)
        self.scheduler = SCHEDULERS[scheduler](self.optimizer)

    def replica(self, **options):
        return TorchReplica(self.model, self.optimizer, self.scheduler, **options)

    def train(self, steps, replica=None):
        for step in steps:
            x = torch.randn(2, 3, 5, 5, generator=torch.Generator().manual_seed(step))
            self.model.zero_grad()
            self.model(x).square().mean().backward()
            if replica:
                vector = np.empty(replica.spec.elements, np.float32)
                assert replica.write_gradient(vector, 1)
                replica.apply(vector, 1.0)
            else:
                self.optimizer.step()
                if self.scheduler:
                    self.scheduler.step()


def exported(replica):
    return parts_of(Commit, lambda _: replica.save(), ["model", "optimizer", "scheduler"])


@pytest.mark.parametrize("mix", [*itertools.product(OPTIMIZERS, SCHEDULERS, FORMATS)], ids="-".join)
def test_the_weights_are_plain_pytorchs_through_a_resume_and_an_export(mix):
    plain, first, resumed, outside = (Script(*mix) for _ in range(4))
    first.train(range(3), replica := first.replica())
    (later := resumed.replica()).load(replica.save())
    resumed.train(range(3, 6), later)
    plain.train(range(6))
    torch.testing.assert_close(resumed.model.state_dict(), plain.model.state_dict())

    saved = exported(later)
    outside.model.load_state_dict(saved["model"])
    outside.optimizer.load_state_dict(saved["optimizer"])
    plain.optimizer.load_state_dict(plain.optimizer.state_dict())  # which loosens a wrapper's groups
    if outside.scheduler:
        outside.scheduler.load_state_dict(saved["scheduler"])
    for script in (plain, outside):
        script.train(range(6, 9))
    torch.testing.assert_close(outside.model.state_dict(), plain.model.state_dict())


@pytest.mark.parametrize("steps", [0, 2])
def test_a_late_change_of_memory_format_is_refused(steps):
    script = Script("fused")
    script.train(range(steps), replica := script.replica())
    script.model.to(memory_format=torch.channels_last)
    with pytest.raises(HeadraceError, match="another memory format"):
        script.train([2], replica)


@pytest.mark.parametrize(("scheduler", "rate"), [("constant", 1.0), ("falling", 0.5)])
def test_a_rate_that_is_set_for_a_second_trainer_is_another_setting(scheduler, rate):
    script = Script(scheduler=scheduler)
    script.train(range(5), first := script.replica())
    saved, (group,) = first.save(), script.optimizer.param_groups
    before, group["lr"] = group["lr"], 1.0
    assert script.replica().spec != first.spec  # so a run that is going on refuses it
    group["lr"] = before
    assert script.replica().spec == first.spec

    group["lr"] = 1.0
    (second := script.replica()).load(saved)  # as in a run that was started again
    script.train([5], second)
    assert group["lr"] == rate


def test_a_plateau_that_would_take_the_loss_for_a_score_is_refused():
    script = Script()
    script.scheduler = schedules.ReduceLROnPlateau(script.optimizer, mode="max")
    with pytest.raises(HeadraceError, match='mode="min"'):
        script.replica()


@pytest.mark.parametrize("unscaled", [(), (0,), (0, 1)])
def test_each_of_several_optimizers_is_unscaled_once(unscaled):
    script, scaler = Script("several"), torch.amp.GradScaler("cpu")
    scaling = Scaling(scaler, script.optimizer)
    scaler.scale(script.model.weight.sum() + script.model.bias.sum()).backward()
    for number in unscaled:
        scaler.unscale_(script.optimizer.parts[number])
    assert scaling.unscale(1.0)
    assert all((parameter.grad == 1).all() for parameter in script.model.parameters())


def test_running_moments_are_of_those_trainers_that_saw_any_values():
    models = [nn.Sequential(RunningNorm(1), nn.Linear(50, 1)) for _ in range(4)]
    replicas = [TorchReplica(model, optim.SGD(model.parameters(), 0.0)) for model in models]
    torch.manual_seed(0)
    seen = []
    for version in range(8):
        vectors = np.empty((4, replicas[0].spec.elements), np.float32)
        for number, (model, replica) in enumerate(zip(models, replicas, strict=True)):
            rows = 1 + number if version > 1 and (number + version) % 3 == 0 else 0
            seen.append(1e5 + 10 * torch.randn(rows, 1, 50))
            model(seen[-1]).sum().backward()
            assert replica.write_gradient(vectors[number], 8)
        for replica in replicas:
            replica.apply(vectors.sum(0) / 32, 0.0)
    norm, values = models[0][0], torch.cat(seen).double()
    assert float(norm.mean) == pytest.approx(float(values.mean()), abs=0.05)
    assert float(norm.variance) == pytest.approx(float(values.var()), rel=0.03)


def test_a_good_batch_that_was_computed_at_a_bad_ones_scale_is_tried_again():
    script, scaler = Script(), torch.amp.GradScaler("cpu", init_scale=8.0)
    scaling = Scaling(scaler, script.optimizer)

    def fits(batch, slope):
        script.model.zero_grad()
        scaler.scale(script.model.bias.sum() * slope).backward()
        return scaling.unscale(1.0, batch)

    assert not fits(0, 1e38) and scaler.get_scale() == 4
    assert not fits(1, 1.0) and scaler.get_scale() == 8
    assert fits(1, 1.0)


@pytest.mark.parametrize("step_ahead", [False, True])
@pytest.mark.parametrize(
    ("kind", "setting", "moment"),
    [
        (optim.AdamW, {"amsgrad": True}, "max_exp_avg_sq"),
        (optim.RMSprop, {"momentum": 0.9}, "momentum_buffer"),
        (optim.RMSprop, {"centered": True}, "grad_avg"),
    ],
)
def test_a_resume_may_switch_on_a_setting_that_needs_another_moment(kind, setting, moment, step_ahead):
    first, resumed = Script(), Script()
    first.optimizer, resumed.optimizer = (
        kind(first.model.parameters()),
        kind(resumed.model.parameters(), **setting),
    )
    first.train(range(3), replica := first.replica())
    (later := TorchReplica(resumed.model, resumed.optimizer, step_ahead=step_ahead)).load(replica.save())
    assert later.digest() == replica.digest()
    resumed.train(range(3, 6), later)
    first.optimizer.param_groups[0].update(setting)
    for parameter, state in first.optimizer.state.items():
        state[moment] = torch.zeros_like(parameter)
    first.train(range(3, 6))
    torch.testing.assert_close(resumed.model.state_dict(), first.model.state_dict())


class MayAverage(optim.Optimizer):
    def __init__(self, parameters, averages):
        super().__init__(parameters, {"averages": averages})

    def step(self):
        (group,) = self.param_groups
        for p in group["params"]:
            if not (state := self.state[p]):
                state["mean" if group["averages"] else "sum"] = p.detach().clone()
            state["mean" if group["averages"] else "sum"].add_(p.grad)


def test_a_setting_that_cannot_step_from_the_saved_state_is_refused_as_that_is_loaded():
    first, resumed = Script(), Script()
    first.optimizer = MayAverage(first.model.parameters(), False)
    resumed.optimizer = MayAverage(resumed.model.parameters(), True)
    first.train(range(2), replica := first.replica())
    with pytest.raises(HeadraceError, match="resume with the earlier settings"):
        resumed.replica().load(replica.save())


class Shaped(schedules.LRScheduler):
    def __init__(self, optimizer, shape):
        self.shape = shape
        super().__init__(optimizer)

    def get_lr(self):
        return [rate * (self.shape(self.last_epoch) if self.shape else 1) for rate in self.base_lrs]


SHAPED = {
    **SCHEDULERS,
    "shaped": lambda optimizer: Shaped(optimizer, lambda step: 1 / (1 + step)),
    "shapeless": lambda optimizer: Shaped(optimizer, None),
    "chained": lambda optimizer: schedules.ChainedScheduler([Shaped(optimizer, lambda step: 0.5**step)]),
}


@pytest.mark.parametrize(("before", "after"), [*itertools.permutations(SHAPED, 2)])
def test_a_scheduler_that_holds_a_function_can_be_exchanged_on_a_resume(before, after):
    first, resumed, peer, plain = scripts = [Script() for _ in range(4)]
    for script in scripts:
        script.scheduler = SHAPED[before if script is first else after](script.optimizer)
    first.train(range(3), replica := first.replica())
    later, joiner = (each.replica(restart_schedule=True) for each in (resumed, peer))
    for each in (later, later, joiner):
        each.load(replica.save())
        assert each.digest() == replica.digest()
    resumed.train([3], later)
    joiner.load(later.save())
    for script, each in ((resumed, later), (peer, joiner)):
        script.train([4], each)
    plain.train(range(2))
    assert later.digest() == joiner.digest()
    assert resumed.optimizer.param_groups[0]["lr"] == plain.optimizer.param_groups[0]["lr"]


def scheduled(make):
    script = Script()
    script.scheduler = make(script.optimizer)
    return script


def settings_of(script):
    return {key: script.optimizer.param_groups[0][key] for key in ("lr", "momentum")}


def test_loading_does_not_write_to_a_constant_that_a_scheduler_has_switched_to():
    class Phased(schedules.LRScheduler):
        def get_lr(self):
            self.phase = phases[self.last_epoch % 2]
            return [self.phase["rate"]]

    phases = [{"rate": 0.1}, {"rate": 0.2}]
    script = scheduled(Phased)
    saved = (replica := script.replica()).save()
    script.train([0], replica)
    replica.load(saved)
    assert phases == [{"rate": 0.1}, {"rate": 0.2}] and script.scheduler.phase == phases[0]


class Phases:
    has_physics = False

    def __init__(self, gamma=1.0):
        self.gamma = gamma

    def factor(self, step):
        return self.gamma

    def switching(self, step):
        if step >= 1000:
            self.has_physics = True
        return 1.0

    def calling(self, step):
        if step >= 1000:
            vars(self).update(has_physics=True)
        return 1.0


@pytest.mark.parametrize(
    "make",
    [
        lambda o, phases: schedules.LambdaLR(o, phases.switching),
        lambda o, phases: schedules.LambdaLR(o, lambda step: phases.switching(step) / 2),
        lambda o, phases: schedules.LambdaLR(o, functools.partial(Phases.calling, phases)),
        lambda o, phases: ProgressLR(o, lambda progress: phases.calling(2000 * progress), steps=10),
    ],
    ids=["method", "named", "partial", "progress"],
)
def test_what_a_schedules_function_does_at_a_late_step_is_not_done_at_the_start(make):
    phases = Phases()
    script = scheduled(lambda o: make(o, phases))
    script.train(range(3), script.replica())
    assert not phases.has_physics


def test_a_schedule_that_draws_numbers_later_on_is_the_same_under_any_seed():
    def fingerprint(seed):
        script = scheduled(lambda o: schedules.LambdaLR(o, lambda n: 1 if n < 10 else torch.rand(()).item()))
        before = torch.manual_seed(seed).get_state()
        replica = script.replica()
        assert torch.equal(torch.get_rng_state(), before)
        return replica.spec.fingerprint

    assert fingerprint(1) == fingerprint(2)


class Decay:
    """It is none of PyTorch's, and has a count of its own."""

    def __init__(self, optimizer, gamma, total=5):
        self.optimizer, self.gamma, self.total, self.taken = optimizer, gamma, total, 0

    def step(self):
        self.taken += 1
        self.optimizer.param_groups[0]["lr"] *= self.gamma

    def state_dict(self):
        return {key: value for key, value in vars(self).items() if key != "optimizer"}

    def load_state_dict(self, saved):
        vars(self).update(saved)


class SavingItsGroup(Decay):
    def __init__(self, optimizer, gamma, total):
        super().__init__(optimizer, gamma, total)
        self.group = optimizer.param_groups[0]

    def step(self):
        self.taken += 1
        self.group["lr"] *= self.gamma


class Named:
    def __init__(self, **named):
        self._schedulers = named

    def step(self):
        for each in self._schedulers.values():
            each.step()

    def state_dict(self):
        return {name: each.state_dict() for name, each in self._schedulers.items()}

    def load_state_dict(self, saved):
        for name, each in self._schedulers.items():
            each.load_state_dict(saved[name])
