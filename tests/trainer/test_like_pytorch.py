"""What a script does to its optimizer, scheduler and model takes effect as in plain PyTorch, or raises."""

import contextlib
import copy
import functools
import itertools
import math

import numpy as np
import pytest
import torch
from torch import nn, optim
from torch.optim import lr_scheduler as schedules

from headrace import HeadraceError, ProgressLR, RunningNorm
from headrace.core.records import Commit
from headrace.ledger.ledger import parts_of
from headrace.trainer.frameworks.lightning_schedules import Schedules
from headrace.trainer.gradients.scaling import Scaling
from headrace.trainer.optimizer.dry_run import dry_run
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

    def replica(self):
        return TorchReplica(self.model, self.optimizer, self.scheduler)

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


def test_a_scheduler_that_is_added_on_a_resume_is_where_the_run_is():
    first, resumed = Script(), Script(scheduler="falling")
    first.train(range(5), replica := first.replica())
    (later := resumed.replica()).load(replica.save())
    resumed.train([5], later)
    assert resumed.optimizer.param_groups[0]["lr"] == 0.01 / 8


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


def test_a_buffer_that_the_script_has_set_waits_for_a_version_and_is_in_none_before():
    scripts = [Script(), Script()]
    for script in scripts:
        script.model.register_buffer("level", torch.zeros(()))
    (own, other), (lagging, leading) = (s.model for s in scripts), (s.replica() for s in scripts)
    own.level += 1
    lagging.keep_set_buffers()

    def round_without_it():
        vector = np.empty(leading.spec.elements, np.float32)
        other(torch.ones(1, 3, 3, 3)).sum().backward()
        assert leading.write_gradient(vector, 1)
        for replica in (lagging, leading):
            replica.apply(vector, 1.0)
        assert (lagging.digest(), lagging.save()) == (leading.digest(), leading.save())

    round_without_it()
    lagging.load(leading.save())
    assert (own.level, other.level) == (1, 0) and lagging.digest() == leading.digest()
    other.level += 2
    round_without_it()
    assert own.level == 2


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
    later, joiner = resumed.replica(), peer.replica()
    for each in (later, later, joiner):
        each.load(replica.save())
        assert each.digest() == replica.digest()
    resumed.train([3], later)
    joiner.load(later.save())
    for script, each in ((resumed, later), (peer, joiner)):
        script.train([4], each)
    plain.train(range(5))
    assert later.digest() == joiner.digest()
    assert resumed.optimizer.param_groups[0]["lr"] == plain.optimizer.param_groups[0]["lr"]


def scheduled(make):
    script = Script()
    script.scheduler = make(script.optimizer)
    return script


def settings_of(script):
    return {key: script.optimizer.param_groups[0][key] for key in ("lr", "momentum")}


@pytest.mark.parametrize(
    ("before", "after"),
    [
        (lambda o: schedules.CyclicLR(o, 0.01, 0.1, 8), lambda o: None),
        (
            lambda o: schedules.MultiplicativeLR(o, lambda _: 0.5),
            lambda o: schedules.MultiplicativeLR(o, lambda _: 0.99),
        ),
        (
            lambda o: schedules.ChainedScheduler(
                [schedules.MultiplicativeLR(o, lambda n: 1 if n < 5 else 0.5)]
            ),
            lambda o: schedules.ChainedScheduler([schedules.MultiplicativeLR(o, lambda n: 1)]),
        ),
    ],
    ids=["momentum", "function", "late in a chain"],
)
def test_nothing_of_the_old_schedule_outlasts_a_resume_with_another(before, after):
    first, resumed, plain = map(scheduled, (before, after, after))
    first.train(range(5), replica := first.replica())
    (later := resumed.replica()).load(replica.save())
    resumed.train([5], later)
    plain.train(range(6))
    assert settings_of(resumed) == settings_of(plain)


@pytest.mark.parametrize("saved_at", [3, 5])
def test_a_script_that_restores_its_own_checkpoint_does_not_take_its_steps_twice(saved_at):
    first, resumed, plain = (scheduled(lambda o: schedules.ExponentialLR(o, 0.5)) for _ in range(3))
    first.train(range(saved_at), replica := first.replica())
    resumed.optimizer.load_state_dict(copy.deepcopy(first.optimizer.state_dict()))
    resumed.scheduler.load_state_dict(copy.deepcopy(first.scheduler.state_dict()))
    first.train(range(saved_at, 5), replica)
    (later := resumed.replica()).load(replica.save())
    resumed.train([5], later)
    plain.train(range(6))
    assert settings_of(resumed) == settings_of(plain) and resumed.scheduler.last_epoch == 6


class Annealing(schedules.LRScheduler):
    def __init__(self, optimizer, buffer, weights):
        self.buffer, self.weights, self.group = buffer, weights, optimizer.param_groups[0]
        super().__init__(optimizer)

    def get_lr(self):
        self.buffer.add_(1)
        self.weights["physics"] += 1
        self.weights["tensor"].mul_(2)
        self.group["momentum"] /= 2
        return self.base_lrs


def test_a_scheduler_keeps_hold_of_what_it_anneals_through_the_trial_and_a_load():
    first, joiner, plain = scripts = [Script() for _ in range(3)]
    for script in scripts:
        script.model.register_buffer("ramp", torch.zeros(()))
        script.tensor = torch.ones(())
        script.weights = {"physics": 0, "tensor": script.tensor}
        script.scheduler = Annealing(script.optimizer, script.model.ramp, script.weights)
    first.train(range(3), replica := first.replica())
    (later := joiner.replica()).load(replica.save())
    for script, each in ((first, replica), (joiner, later)):
        script.train([3], each)
    plain.train(range(4))
    seen = [(s.model.ramp.item(), s.weights["physics"], s.tensor.item(), settings_of(s)) for s in scripts]
    assert seen[0] == seen[1] == seen[2] and later.digest() == replica.digest()
    torch.testing.assert_close(joiner.model.state_dict(), plain.model.state_dict())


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


@pytest.mark.parametrize(
    "make",
    [
        lambda o, gamma: schedules.MultiplicativeLR(o, Phases(gamma).factor),
        lambda o, gamma: Named(decay=schedules.ExponentialLR(o, gamma)),
        lambda o, gamma: SavingItsGroup(o, gamma, total=round(10 * gamma)),
    ],
    ids=["method", "named parts", "holds its group"],
)
def test_a_schedule_of_the_users_making_is_replayed_on_a_resume_with_another_factor(make):
    first, resumed, plain = (scheduled(functools.partial(make, gamma=gamma)) for gamma in (0.5, 0.9, 0.9))
    first.train(range(5), replica := first.replica())
    (later := resumed.replica()).load(replica.save())
    assert later.digest() == replica.digest()
    resumed.train([5], later)
    plain.train(range(6))
    assert settings_of(resumed) == settings_of(plain)


@pytest.mark.parametrize("saved_at", [3, 5])
def test_a_restored_scheduler_that_is_none_of_pytorchs_does_not_take_its_steps_twice(saved_at):
    first, resumed, plain = (scheduled(lambda o: Decay(o, 0.5)) for _ in range(3))
    first.train(range(saved_at), replica := first.replica())
    resumed.optimizer.load_state_dict(copy.deepcopy(first.optimizer.state_dict()))
    resumed.scheduler.load_state_dict(first.scheduler.state_dict())
    first.train(range(saved_at, 5), replica)
    (later := resumed.replica()).load(replica.save())
    resumed.train([5], later)
    plain.train(range(6))
    assert settings_of(resumed) == settings_of(plain) and resumed.scheduler.taken == 6


def test_a_resume_at_another_rate_replays_a_scheduler_whose_state_has_no_rate():
    class Halving:
        def __init__(self, optimizer, rate):
            self.optimizer, self.steps = optimizer, 0
            for group in optimizer.param_groups:
                group["lr"] = rate

        def step(self):
            self.steps += 1
            for group in self.optimizer.param_groups:
                group["lr"] /= 2

        def state_dict(self):
            return {"steps": self.steps}

        def load_state_dict(self, state):
            vars(self).update(state)

    first, resumed, plain = (scheduled(lambda o, rate=rate: Halving(o, rate)) for rate in (0.5, 0.25, 0.25))
    first.train(range(3), replica := first.replica())
    (later := resumed.replica()).load(replica.save())
    resumed.train([3], later)
    plain.train(range(4))
    assert settings_of(resumed) == settings_of(plain) and resumed.scheduler.steps == 4


def test_a_run_from_before_functions_were_compared_keeps_its_schedule(monkeypatch):
    first, resumed = (scheduled(lambda o: ProgressLR(o, lambda done: 1 - done, steps=10)) for _ in range(2))
    with monkeypatch.context() as older:
        older.setattr("headrace.trainer.optimizer.schedulers.function_values", lambda _: [])
        replica = first.replica()
    first.scheduler.progress = 0.5  # which no replay could bring back
    first.train(range(2), replica)
    (later := resumed.replica()).load(replica.save())
    for script, each in ((first, replica), (resumed, later)):
        script.train([2], each)
    assert settings_of(resumed) == settings_of(first) and resumed.scheduler.progress == 0.5


def test_so_does_one_from_before_lightnings_schedules_were_renamed(monkeypatch):
    def named(name):
        return scheduled(lambda o: type(name, (ProgressLR,), {})(o, lambda done: 1 - done, steps=10))

    first, resumed = named("_Schedules"), named(Schedules.__name__)
    with monkeypatch.context() as older:
        older.setattr("headrace.trainer.optimizer.schedulers.function_values", lambda _: [])
        replica = first.replica()
    first.scheduler.progress = 0.5
    first.train(range(2), replica)
    (later := resumed.replica()).load(replica.save())
    resumed.train([2], later)
    assert resumed.scheduler.progress == 0.5


@pytest.mark.parametrize("step_ahead", [False, True])
@pytest.mark.parametrize("spares_graphs", [False, True])
def test_a_flipped_bit_is_not_taken_for_the_scripts_change(step_ahead, spares_graphs):
    script = Script("fused", memory_format="channels_last")
    replica = TorchReplica(script.model, script.optimizer, step_ahead=step_ahead)
    script.train(range(2), replica)
    saved = replica.save()
    with replica.sparing_graphs() if spares_graphs else contextlib.nullcontext():
        replica.load(saved)
    script.train([] if spares_graphs else [2], replica)
    script.model.weight.data.view(torch.int32)[0, 0, 0, 0] ^= 1
    replica.refuse_scripts_change()
    script.model.weight.data[1] = 0
    with pytest.raises(HeadraceError, match="step hook"):
        replica.refuse_scripts_change()
    replica.close()


class Loud(Phases):
    @property
    def late_gamma(self):
        return self.gamma

    def factor(self, step):
        if step >= 5:
            self.has_physics = True
        return math.sqrt(self.late_gamma) if step >= 5 else 1.0


def printing(gamma):
    def factor(step):
        if step == 5:
            print(f"decaying by {gamma:.2f}")
        return gamma if step >= 5 else 1.0

    return factor


@pytest.mark.parametrize("function", [printing, lambda gamma: Loud(gamma).factor], ids=["prints", "sets"])
def test_a_function_with_side_effects_that_differs_only_later_is_another_schedule(function):
    def script(gamma):
        return scheduled(lambda o: schedules.MultiplicativeLR(o, function(gamma)))

    first, resumed, plain = map(script, (0.5, 0.9, 0.9))
    first.train(range(10), replica := first.replica())
    (later := resumed.replica()).load(replica.save())
    resumed.train([10], later)
    plain.train(range(11))
    assert settings_of(resumed) == settings_of(plain)
    assert script(0.9).replica().spec == later.spec


@pytest.mark.parametrize("is_logging", [False, True])
def test_a_dry_run_has_the_functions_value_and_none_of_its_effects(is_logging, tmp_path, capsys):
    calls, losses, tensor, settings = 0, [], torch.zeros(()), {"rates": [0.5, 0.25], "phase": 0}

    def factor(step):
        nonlocal calls
        import os

        calls += 1
        settings["phase"] = 1
        if is_logging:
            print(f"{sum(losses) / len(losses):.3f}, {losses[-1]}, {tensor.item() * 2}")
            os.mkdir(tmp_path / "folder")
            with open(tmp_path / "file", "w") as file:
                file.write("a line")
        losses.append(tensor.add_(1))
        return settings["rates"][settings["phase"]] * np.cos(0) / step

    def waiting(step):
        while not tmp_path.exists():
            pass

    assert dry_run(factor, [5, 0.5]) == [0.05, 0.5] and dry_run(waiting, [5]) == [None]
    assert (calls, losses, tensor, settings["phase"]) == (0, [], 0, 0)
    assert not [*tmp_path.iterdir()] and not capsys.readouterr().out


def test_a_trainer_whose_schedule_reports_is_admitted_beside_one_whose_schedule_does_not():
    def spec(rank):
        loss, history = torch.ones(()), []

        def show(step):
            minutes, seconds = loss.tolist()
            print(step, minutes, seconds)

        def factor(step):
            if rank == 0 and step >= 5:
                history.append((float(loss), int(loss), divmod(loss, 60), math.log10(loss.item())))
                print("%.3f at %d" % (loss, loss))  # noqa: UP031
                show(step)
            return 1 / (1 + step)

        return scheduled(lambda o: schedules.LambdaLR(o, factor)).replica().spec

    assert spec(0) == spec(1)


def test_a_dry_run_neither_copies_nor_changes_a_large_array():
    data = np.zeros(1 << 24)

    def factor(step):
        if step:
            data[0] = step
        return data.flags.owndata

    assert dry_run(factor, [0, 1]) == [0, None] and data[0] == 0


class LateRamp(schedules.LRScheduler):
    """It anneals from step 5 to 7, and exchanges one constant for another at step 6."""

    def __init__(self, optimizer, weights, phases):
        self.weights, self.phase = weights, lambda: phases[self.last_epoch >= 6]
        super().__init__(optimizer)

    def get_lr(self):
        if 5 <= self.last_epoch < 8:
            self.weights["physics"] += 1
            self.weights["tensors"][0].mul_(2)
        self.weights["phase"] = self.phase()
        return self.base_lrs


@pytest.mark.parametrize("rate", [0.01, 0.02], ids=["joins", "resumes with another rate"])
def test_a_trainer_that_has_not_seen_the_annealing_gets_its_values_and_keeps_its_constants(rate):
    first, joiner = scripts = Script(), Script()
    joiner.optimizer.param_groups[0]["lr"] = rate
    for script in scripts:
        script.tensor, script.phases = torch.ones(()), [{"name": "early"}, {"name": "late"}]
        script.weights = {"physics": 0, "tensors": (script.tensor,)}
        script.scheduler = LateRamp(script.optimizer, script.weights, script.phases)
    first.train(range(6), replica := first.replica())
    (later := joiner.replica()).load(replica.save())
    for steps, expected in ([], (2, 4)), (range(6, 9), (3, 8)):
        for script, each in (first, replica), (joiner, later):
            script.train(steps, each)
            assert (script.weights["physics"], script.tensor, script.weights["phase"]["name"]) == (
                *expected,
                "late",
            )
            assert script.phases == [{"name": "early"}, {"name": "late"}]
        assert (later.digest() == replica.digest()) == (rate == 0.01 or not steps)


def ramped():
    script = Script()
    script.tensor, script.phases = torch.ones(()), [{"name": "early"}, {"name": "late"}]
    script.weights = {"physics": 0, "tensors": (script.tensor,)}
    script.scheduler = LateRamp(script.optimizer, script.weights, script.phases)
    return script


def saved_by_an_older_headrace(steps):
    """It did not list what the scheduler had never exchanged."""
    script = ramped()
    script.train(range(steps), replica := script.replica())
    state = replica._state()
    del state["hyperparameters"]["unexchanged"]
    replica._state = lambda **_: state
    return replica.save()


def test_annealing_that_begins_after_an_older_run_is_resumed_reaches_a_trainer_that_joins():
    resumed, joiner, older = ramped(), ramped(), saved_by_an_older_headrace(2)
    (replica := resumed.replica()).load(older)
    assert bytes(replica.save()) == bytes(older)  # or its digest would not be the commit's
    resumed.train(range(2, 6), replica)
    (later := joiner.replica()).load(replica.save())
    for script, each in (resumed, replica), (joiner, later):
        script.train(range(6, 9), each)
        assert (script.weights["physics"], script.tensor) == (3, 8)
        assert script.phases == [{"name": "early"}, {"name": "late"}]
    assert later.digest() == replica.digest()
