import copy
import math
import random
import subprocess
import sys

import numpy as np
import pytest
import safetensors.torch
import torch
from torch import nn, optim
from torch.optim import lr_scheduler as schedules

from headrace import HeadraceError
from headrace.storage import snapshot
from headrace.trainer.state.replica import TorchReplica
from tests.needs import needs_pytorch

STATISTICS = {"odd", "least", "calls", "seen", "peak", "scale", "kept"}  # of the models here


class Zoo(nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.tied, self.unused, self.frozen = (nn.Linear(4, 4) for _ in range(4))
        self.tied.weight = self.first.weight
        self.frozen.requires_grad_(False)
        self.norm = nn.BatchNorm1d(4)
        self.table = nn.Embedding(9, 4, sparse=True)
        self.wave = nn.Parameter(torch.randn(4, dtype=torch.complex64))
        self.brain = nn.Parameter(torch.randn(4).bfloat16())
        self.turned = nn.Parameter(torch.randn(4, 4).t())
        self.register_buffer("odd", torch.tensor([math.inf, math.nan, -0.0, random.random()]))
        self.register_buffer("least", torch.tensor([math.inf, -math.inf]))
        self.register_buffer("calls", torch.tensor(2**60 + 1))
        self.register_buffer("seen", torch.tensor([False, False]))
        self.register_buffer("wide", torch.randn(1).expand(3))
        self.register_buffer("graph", torch.randn(3, 3).relu().to_sparse())
        self.notes = {"passes": 0, 3: (math.inf, b"x"), "activation": torch.tanh}

    def get_extra_state(self):
        return self.notes

    def set_extra_state(self, state):
        self.notes = state

    def forward(self, x):
        self.notes["passes"] += 1
        self.calls = self.calls + 1
        self.seen[0] = True
        self.least[0] = min(self.least[0], x.min())
        y = self.notes["activation"](self.norm(self.frozen(self.tied(self.first(x))))) @ self.turned
        return ((y + self.table(torch.tensor([2]))) * self.wave * self.brain.float()).abs()


def mlp():
    return nn.Sequential(nn.Linear(4, 8), nn.Tanh(), nn.Linear(8, 2))


def make(build=mlp, optimizer=optim.Adam, scheduler=lambda o: None, seed=0, clip_norm=None):
    torch.manual_seed(seed)
    model = build()
    made = optimizer(model.parameters(), lr=0.01)
    averaged = dict.fromkeys(STATISTICS & model.state_dict().keys(), "mean")
    return model, TorchReplica(model, made, scheduler(made), clip_norm, averaged_buffers=averaged)


def gradient(model, replica, x):
    model(x).square().mean().backward()
    vector = np.full(replica.spec.elements, np.nan, replica.spec.dtype)
    assert replica.write_gradient(vector, len(x))
    return vector


def train_together(pairs, rounds):
    for _ in range(rounds):
        batches = [torch.randn(3 + i, 4) for i in range(len(pairs))]
        mean = sum(gradient(*pair, x) for pair, x in zip(pairs, batches, strict=True)) / sum(
            map(len, batches)
        )
        mean.flags.writeable = False
        for _, replica in pairs:
            replica.apply(mean, 0.5)


@pytest.mark.parametrize("clip_norm", [None, 0.05])
def test_two_unequal_batches_train_like_one_large_one(clip_norm):
    pairs = [make(optimizer=optim.SGD, clip_norm=clip_norm) for _ in range(2)]
    plain = copy.deepcopy(pairs[0][0])
    x = torch.randn(10, 4)
    mean = (gradient(*pairs[0], x[:3]) + gradient(*pairs[1], x[3:])) / 10
    pairs[0][1].apply(mean, 0.0)
    plain(x).square().mean().backward()
    assert nn.utils.clip_grad_norm_(plain.parameters(), clip_norm or math.inf) > 0.1
    optim.SGD(plain.parameters(), lr=0.01).step()
    torch.testing.assert_close(pairs[0][0].state_dict(), plain.state_dict(), rtol=0, atol=1e-7)


def test_every_kind_of_tensor_moves_as_it_should():
    model, replica = make(Zoo, optim.AdamW)
    before, state, saved = copy.deepcopy(model.state_dict()), replica.digest(), replica.save()
    x = torch.randn(5, 4)
    vector = gradient(model, replica, x)
    mean_after_pass = model.norm.running_mean.clone()
    assert (replica.digest(), replica.save()) == (state, saved)
    replica.apply(vector / 5, 0.0)
    after = model.state_dict()
    for name in ("first.weight", "wave", "brain", "turned", "table.weight"):
        assert not torch.equal(before[name], after[name]), name
    for name in ("unused.weight", "frozen.weight", "odd", "wide"):
        assert before[name].numpy().tobytes() == after[name].numpy().tobytes(), name
    torch.testing.assert_close(model.norm.running_mean, mean_after_pass)
    torch.testing.assert_close(model.least, torch.tensor([x.min(), -math.inf]))
    assert (model.calls, model.seen.tolist(), model.notes["passes"]) == (2**60 + 2, [True, False], 0)
    assert all(p.grad is None for p in model.parameters())


OPTIMIZERS = [optim.AdamW, optim.NAdam, optim.ASGD, optim.Adagrad, optim.RMSprop, optim.RAdam, optim.Adamax]
SCHEDULERS = [
    lambda o: schedules.MultiStepLR(o, [1, 4]),
    lambda o: schedules.LambdaLR(o, lambda step: np.cos(step / 9)),
    lambda o: schedules.ReduceLROnPlateau(o, patience=0),
    lambda o: schedules.CyclicLR(o, 0.001, 0.01, cycle_momentum=False),
    lambda o: schedules.SequentialLR(o, [schedules.LinearLR(o), schedules.CosineAnnealingLR(o, 9)], [3]),
    lambda o: schedules.OneCycleLR(o, 0.01, total_steps=9, cycle_momentum=False),
    lambda o: schedules.CosineAnnealingWarmRestarts(o, 2),
]


@pytest.mark.parametrize(("optimizer", "scheduler"), list(zip(OPTIMIZERS, SCHEDULERS, strict=True)))
def test_a_joiner_with_other_weights_becomes_the_same_replica(optimizer, scheduler):
    first, joiner = (make(Zoo, optimizer, scheduler, seed) for seed in (1, 2))
    assert first[1].spec == joiner[1].spec and first[1].digest() != joiner[1].digest()
    train_together([first], 2)
    data = np.frombuffer(bytearray(first[1].save()), np.uint8)
    joiner[1].load(data)
    data[:] = 0
    assert first[1].digest() == joiner[1].digest()
    train_together([first, joiner], 4)
    assert first[1].digest() == joiner[1].digest()


def test_another_process_reaches_the_same_digest(tmp_path):
    pair = make(scheduler=SCHEDULERS[0])
    train_together([pair], 2)
    (tmp_path / "state").write_bytes(pair[1].save())
    script = f"""
import runpy
here = runpy.run_path({__file__!r})
_, replica = here["make"](scheduler=here["SCHEDULERS"][0], seed=9)
replica.load(open({str(tmp_path / "state")!r}, "rb").read())
print(replica.digest(), replica.spec.fingerprint)
"""
    printed = subprocess.run(
        [sys.executable, "-c", script], capture_output=True, check=True, text=True
    ).stdout
    assert printed.split() == [str(pair[1].digest()), str(pair[1].spec.fingerprint)]


@pytest.mark.parametrize(
    "optimizer", [optim.Adam, optim.Adafactor, lambda p, lr: optim.SGD(p, lr, momentum=0.9, weight_decay=0.1)]
)
def test_the_number_of_threads_changes_no_bit(optimizer):
    results, before = set(), torch.get_num_threads()
    try:
        for threads in (1, 3):
            _, replica = make(lambda: nn.Linear(401, 333), optimizer, clip_norm=1.0)
            torch.set_num_threads(threads)
            for step in range(3):
                replica.apply(
                    np.random.default_rng(step).normal(size=replica.spec.elements).astype("f4"), 0.0
                )
            results.add(replica.digest())
            assert torch.get_num_threads() == threads
    finally:
        torch.set_num_threads(before)
    assert len(results) == 1


def test_sparse_adam_touches_only_the_rows_used_and_outside_parameters_are_state():
    def build():
        table, scale = nn.Embedding(5, 2, sparse=True), nn.Parameter(torch.randn(1, 2, dtype=torch.float64))
        return table, scale, TorchReplica(table, optim.SparseAdam([table.weight, scale]))

    table, scale, replica = build()
    before = table.weight.detach().clone()
    replica.apply(gradient(lambda rows: table(rows) * scale, replica, torch.tensor([1, 3])) / 2, 0.0)
    assert (table.weight != before).any(1).tolist() == [False, True, False, True, False]
    _, other_scale, other = build()
    other.load(replica.save())
    assert replica.spec.dtype == "float64" and torch.equal(scale, other_scale)


@pytest.mark.parametrize(
    ("value", "finite"), [(math.nan, False), (-math.inf, False), (1e34, False), (1e33, True)]
)
def test_a_gradient_that_could_spoil_the_sum_is_refused(value, finite):
    model, replica = make()
    vector = gradient(model, replica, torch.randn(2, 4))
    model[2].bias.grad[1] = value
    assert replica.write_gradient(vector, 2) == finite


def test_a_buffer_in_si_units_is_averaged_and_each_element_over_those_who_moved_it():
    def build():
        model = mlp()
        model.register_buffer("peak", torch.tensor([1e20, 1e20, 1e20, math.inf, 0]))
        return model

    (one, first), (other, second) = pairs = [make(build) for _ in range(2)]
    one.peak.copy_(torch.tensor([2e20, 1e20, 8e24, 0, 7e19]))
    other.peak[1:3] = torch.tensor([3e20, 1e24])
    train_together(pairs, 1)  # with 3 and 4 samples
    torch.testing.assert_close(one.peak, torch.tensor([2e20, 3e20, 4e24, 0, 3e19]))
    assert first.digest() == second.digest()
    for value, fits in (math.nan, False), (math.inf, False), (1e37, True):
        one.peak[0] = value
        assert first.write_gradient(np.empty(first.spec.elements, "f4"), 2) == fits


@pytest.mark.filterwarnings("ignore:.*torch.jit")
def test_a_scripted_model_trains_as_the_plain_one_does():
    def build():
        return nn.Sequential(mlp(), nn.BatchNorm1d(2))

    pairs = [make(build), make(lambda: torch.jit.script(build()), seed=1)]
    pairs[1][1].load(pairs[0][1].save())
    train_together(pairs, 2)
    assert pairs[0][1].digest() == pairs[1][1].digest()
    assert pairs[1][0].state_dict()["1.num_batches_tracked"] == 2


def test_half_gradients_are_widened_before_they_are_weighted():
    model, replica = make(lambda: nn.Linear(1, 1, bias=False).half(), optim.SGD)
    model.weight.grad = torch.full_like(model.weight, 60000)
    vector = np.empty(2, "f4")
    assert replica.write_gradient(vector, 100) and vector.tolist() == [6e6, 100]


def test_the_digest_sees_weights_moments_and_schedule():
    model = mlp()
    optimizer = optim.Adam(model.parameters())
    scheduler = schedules.StepLR(optimizer, 5)
    replica = TorchReplica(model, optimizer, scheduler)
    train_together([(model, replica)], 1)
    digests = {replica.digest()}
    for spoil in (
        lambda: model[0].weight.data[0, 0].add_(1e-6),
        lambda: optimizer.state[model[2].bias]["exp_avg"].zero_(),
        lambda: optimizer.param_groups[0].update(lr=1.0),
        lambda: setattr(scheduler, "last_epoch", 3),
    ):
        spoil()
        digests.add(replica.digest())
    assert len(digests) == 5


def test_the_trial_leaves_no_trace_even_on_a_schedule_shorter_than_itself():
    model, steps = Zoo(), []
    optimizer = optim.Adam(model.parameters())
    scheduler = schedules.OneCycleLR(optimizer, 0.1, total_steps=2)
    optimizer.register_step_post_hook(lambda *_: steps.append(1))
    group = optimizer.param_groups[0]

    def everything():
        return snapshot.digest(
            [part.state_dict() for part in (model, optimizer, scheduler)] + [torch.get_rng_state()]
        )

    before = everything()
    replica = TorchReplica(model, optimizer, scheduler)
    assert everything() == before and not steps and optimizer.param_groups[0] is group
    train_together([(model, replica)], 1)
    assert steps == [1]


def test_the_fingerprint_tells_different_training_apart():
    variants = [{}, {"optimizer": optim.AdamW}, {"clip_norm": 1e9}, {"scheduler": SCHEDULERS[0]}]
    variants.append({"optimizer": lambda p, lr: optim.Adam(p, 2 * lr)})
    assert len({make(**variant)[1].spec.fingerprint for variant in variants}) == len(variants)


class Optimistic(optim.SGD):
    """Keeps each gradient, uncopied, for the next step."""

    def step(self):
        for parameter in self.param_groups[0]["params"]:
            parameter.data -= 0.2 * parameter.grad - 0.1 * self.state[parameter].get("last", 0)
            self.state[parameter]["last"] = parameter.grad.detach()


class Rotating(optim.SGD):
    """Keeps a basis in the column order that `eigh` gives it, as SOAP does."""

    def step(self):
        for parameter in self.param_groups[0]["params"]:
            grad, state = parameter.grad.reshape(len(parameter), -1), self.state[parameter]
            basis = state.setdefault("basis", torch.linalg.eigh(grad @ grad.T)[1])
            parameter.data -= 0.1 * (basis @ (basis.T @ grad)).view_as(parameter)


@pytest.mark.parametrize("optimizer", [Optimistic, Rotating, optim.Adafactor])
def test_an_unusual_optimizer_steps_as_it_does_alone_after_a_load_and_under_autocast(optimizer):
    def build():
        return nn.Sequential(nn.Linear(4, 67), nn.Linear(67, 3))

    (model, replica), (_, joiner) = (make(build, optimizer, seed=seed) for seed in (0, 1))
    plain = copy.deepcopy(model)
    alone = optimizer(plain.parameters(), lr=0.01)
    for x in torch.randn(3, 4, 4):
        joiner.load(replica.save())
        mean = gradient(model, replica, x) / 4
        replica.apply(mean, 0.0)
        with torch.autocast("cpu"):
            joiner.apply(mean, 0.0)
        assert joiner.digest() == replica.digest()
        plain(x).square().mean().backward()
        alone.step()
        alone.zero_grad()
    torch.testing.assert_close(model.state_dict(), plain.state_dict())


def test_a_buffer_that_shrinks_a_long_way_keeps_its_digits():
    def build():
        model = mlp()
        model.register_buffer("scale", torch.tensor([1, 1e10, 7, 7]))
        return model

    (one, _), (other, _) = pairs = [make(build) for _ in range(2)]
    one.scale.copy_(torch.tensor([1e-9, 0.1, 0, 0]))
    other.scale.copy_(torch.tensor([8e-9, 0.8, 7, 14]))
    train_together(pairs, 1)  # with 3 and 4 samples
    torch.testing.assert_close(one.scale, torch.tensor([5e-9, 0.5, 4, 8]), rtol=1e-6, atol=0)


def test_a_buffer_that_appears_late_or_turns_floating_is_refused():
    model, replica = make()
    model.register_buffer("late", torch.ones(1))
    for call in (replica.save, lambda: gradient(model, replica, torch.randn(3, 4))):
        with pytest.raises(HeadraceError, match="gained or lost late"):
            call()
    model, replica = make(Zoo)
    model.calls = model.calls * 0.5
    with pytest.raises(HeadraceError, match="calls became floating"):
        gradient(model, replica, torch.randn(3, 4))


def test_a_step_hook_adds_the_same_noise_on_every_replica_and_leaves_the_loop_its_own():
    def noisy(parameters, lr):
        def add_noise(*_):
            noises.append(torch.randn(2))
            optimizer.param_groups[0]["params"][-1].grad += noises[-1]

        optimizer = optim.SGD(parameters, lr)
        optimizer.register_step_pre_hook(add_noise)
        return optimizer

    noises, pairs = [], [make(optimizer=noisy) for _ in range(2)]
    train_together(pairs, 2)
    assert pairs[0][1].digest() == pairs[1][1].digest() and not torch.equal(noises[0], noises[2])
    before = torch.get_rng_state()
    pairs[0][1].apply(np.ones(pairs[0][1].spec.elements, "f4"), 0.0)
    assert torch.equal(torch.get_rng_state(), before)


def test_looking_at_the_optimizers_state_for_an_unused_weight_changes_no_version():
    model = mlp()
    optimizer = optim.Adam(model.parameters())
    replica = TorchReplica(model, optimizer)
    before = replica.digest()
    assert optimizer.state[model[0].bias].get("exp_avg") is None
    assert replica.digest() == before


class Mastered(optim.SGD):
    """Trains a wider copy of the weights."""

    def __init__(self, parameters, lr):
        super().__init__(parameters, lr)
        for parameter in self.param_groups[0]["params"]:
            self.state[parameter]["master"] = parameter.detach().double()

    def step(self):
        for parameter in self.param_groups[0]["params"]:
            parameter.data.copy_(self.state[parameter]["master"].sub_(parameter.grad))


class Both:
    """Two optimizers as one."""

    def __init__(self, parameters, lr):
        needs_pytorch("2.9", "Muon")
        first, *rest = parameters
        self.parts = [optim.Muon([first], lr), optim.Adam(rest, lr)]

    @property
    def param_groups(self):
        return [group for part in self.parts for group in part.param_groups]

    def step(self):
        for part in self.parts:
            part.step()

    def state_dict(self):
        return {"parts": [part.state_dict() for part in self.parts]}

    def load_state_dict(self, saved):
        for part, state in zip(self.parts, saved["parts"], strict=True):
            part.load_state_dict(state)


def test_an_optimizer_that_starts_from_a_copy_of_the_weights_admits_a_joiner_with_others():
    first, joiner = (make(optimizer=Mastered, seed=seed) for seed in (1, 2))
    assert first[1].spec == joiner[1].spec
    joiner[1].load(first[1].save())
    train_together([first, joiner], 2)
    assert first[1].digest() == joiner[1].digest()


def test_two_optimizers_may_be_wrapped_as_one():
    first, joiner = (make(optimizer=Both, seed=seed) for seed in (1, 2))
    train_together([first], 2)
    joiner[1].load(first[1].save())
    train_together([first, joiner], 2)
    assert (first[1].spec, first[1].digest()) == (joiner[1].spec, joiner[1].digest())


class Noisy(optim.SGD):
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            parameter.data += torch.randn_like(parameter)


class Secretive(optim.SGD):
    steps = 0

    def step(self):
        self.steps += 1
        self.param_groups[0]["params"][0].data /= self.steps


class Unsaveable(optim.SGD):
    def step(self):
        self.param_groups[0]["helper"] = object()


@pytest.mark.parametrize(
    ("optimizer", "advice"),
    [
        (Noisy, "not reproducible"),
        (Secretive, "not reproducible"),
        (optim.LBFGS, "closure"),
        (Unsaveable, "pickl"),
    ],
)
def test_an_optimizer_that_replicas_cannot_share_is_refused(optimizer, advice):
    with pytest.raises(HeadraceError, match=advice):
        make(optimizer=optimizer)


def test_lazy_modules_and_late_unfreezing_are_refused():
    with pytest.raises(HeadraceError, match="lazy"):
        make(lambda: nn.LazyLinear(2))
    model, replica = make(Zoo)
    model.frozen.requires_grad_(True)
    with pytest.raises(HeadraceError, match="unfreeze"):
        gradient(model, replica, torch.randn(3, 4))


def test_damaged_or_foreign_data_changes_nothing():
    donor, (_, replica) = make(seed=1), make(seed=2)
    train_together([donor], 1)
    good, before, draw = donor[1].save(), replica.digest(), random.Random(0)
    bad = [b"", safetensors.torch.save({"0": torch.ones(1)}), snapshot.dumps([1]), make(Zoo)[1].save()]
    bad += [make(optimizer=optim.SGD)[1].save()] + [good[: draw.randrange(len(good))] for _ in range(50)]
    for _ in range(1000):
        damaged = bytearray(good)
        damaged[draw.randrange(len(good))] ^= 1 << draw.randrange(8)
        bad.append(bytes(damaged))
    for data in bad:
        with pytest.raises(ValueError):
            replica.load(data)
    assert replica.digest() == before


def with_buffer(value, **options):
    model = mlp()
    model.register_buffer("kept", value.clone(), **options)
    return model


@pytest.mark.parametrize("dtype", [torch.uint8, torch.uint16, torch.uint32, torch.uint64])
def test_an_unsigned_buffer_is_averaged_over_its_whole_range(dtype):
    top = torch.iinfo(dtype).max
    pairs = [make(lambda: with_buffer(torch.tensor([0, top, 5], dtype=dtype))) for _ in range(2)]
    pairs[0][0].kept.copy_(torch.tensor([7, top - 14, 5], dtype=dtype))
    train_together(pairs, 1)  # with 3 and 4 samples
    assert [model.kept.tolist() for model, _ in pairs] == [[3, top - 6, 5]] * 2


def test_a_float64_buffer_keeps_its_range_beside_float32_weights():
    before = torch.tensor([0, 1, 1e300, 1e-200, 0, math.inf, 1], dtype=torch.float64)
    (one, first), (other, second) = pairs = [make(lambda: with_buffer(before)) for _ in range(2)]
    one.kept.copy_(before.new_tensor([7e38, 7e60, 1e307, 8e-200, -7e-305, 1e40, 8]))
    other.kept[1] = 7e20
    train_together(pairs, 1)  # with 3 and 4 samples
    after = before.new_tensor([3e38, 3e60, 1e307, 4e-200, -3e-305, 1e40, 4])
    torch.testing.assert_close(one.kept, after, rtol=1e-6, atol=0)
    assert first.spec.dtype == "float32" and first.digest() == second.digest()
    one.kept[0] = math.inf
    assert not first.write_gradient(np.empty(first.spec.elements, "f4"), 2)


def test_a_buffer_that_is_not_persistent_is_neither_shared_nor_saved():
    pairs = [make(lambda n=n: with_buffer(torch.full([n], n), persistent=False)) for n in (1, 2)]
    pairs[1][1].load(pairs[0][1].save())
    pairs[0][0].kept += 4
    train_together(pairs, 1)
    assert [model.kept.tolist() for model, _ in pairs] == [[5], [2, 2]]
    assert (
        pairs[0][1].digest() == pairs[1][1].digest() and pairs[0][1].spec.elements == make()[1].spec.elements
    )
    assert "kept" not in snapshot.loads(pairs[0][1].save())["model"]


def test_a_compiled_step_is_run_as_it_was_written():
    """A compiler rounds in its own way, until it gives up: on each trainer at another time."""

    def rounding_otherwise(graph, _):
        return lambda *inputs: [result * 1.001 for result in graph(*inputs)]

    def descending(wrap):
        class Descent(optim.SGD):
            move = staticmethod(wrap(lambda weight, grad: weight - 0.1 * grad))

            def step(self):
                for parameter in self.param_groups[0]["params"]:
                    parameter.data.copy_(self.move(parameter.data, parameter.grad))

        return make(optimizer=Descent)

    pairs = [descending(torch.compile(backend=rounding_otherwise)), descending(lambda move: move)]
    train_together(pairs, 2)
    assert (pairs[0][1].spec, pairs[0][1].digest()) == (pairs[1][1].spec, pairs[1][1].digest())


def test_an_optimizer_that_has_trained_is_known_again_by_a_second_trainer():
    model = mlp()
    optimizer = optim.Adam(model.parameters())
    scheduler = schedules.StepLR(optimizer, 1)
    first = TorchReplica(model, optimizer, scheduler)
    train_together([(model, first)], 2)
    second = TorchReplica(model, optimizer, scheduler)
    assert (second.spec, second.digest()) == (first.spec, first.digest())
    assert TorchReplica(model, optimizer, scheduler, clip_norm=1.0).spec != first.spec


@pytest.mark.parametrize(
    "change", [lambda model: model.load_state_dict(mlp().state_dict(), assign=True), nn.Module.double]
)
def test_parameters_that_were_replaced_or_converted_are_neither_trained_nor_saved(change):
    model, replica = make()
    change(model)
    for call in (replica.start, replica.save):
        with pytest.raises(HeadraceError, match="replaced, moved or converted"):
            call()


def test_wrapped_optimizers_may_include_a_sparse_one_and_their_hooks_see_no_trial():
    def build():
        return nn.Sequential(nn.Embedding(5, 4, sparse=True), mlp())

    class SparseAndDense(Both):
        def __init__(self, parameters, lr):
            table, *rest = parameters
            self.parts = [optim.SparseAdam([table], lr), optim.Adam(rest, lr)]
            self.parts[1].register_step_post_hook(lambda *_: steps.append(1))

    steps = []
    model, replica = make(build, SparseAndDense)
    assert not steps
    plain = copy.deepcopy(model)
    alone = SparseAndDense(plain.parameters(), 0.01)
    for rows in torch.tensor([[1, 3], [3, 4]]):
        replica.apply(gradient(model, replica, rows) / 2, 0.0)
        plain.zero_grad()
        plain(rows).square().mean().backward()
        alone.step()
    torch.testing.assert_close(model.state_dict(), plain.state_dict())


def test_a_group_that_is_added_late_is_refused_also_by_the_reload_that_it_causes():
    model = mlp()
    optimizer = optim.Adam(model[0].parameters())
    replica = TorchReplica(model, optimizer)
    saved = replica.save()
    optimizer.add_param_group({"params": model[2].parameters()})
    with pytest.raises(HeadraceError, match="add and unfreeze"):
        replica.load(saved)
