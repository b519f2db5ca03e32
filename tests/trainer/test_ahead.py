"""A replica that steps ahead must be, bit for bit and in all that the loop can see, an ordinary one."""

import os
import random
import subprocess
import sys
import threading
import warnings
from itertools import pairwise
from pathlib import Path

import numpy as np
import pytest
import torch
from torch import nn, optim
from torch.optim import lr_scheduler as schedules

from headrace.trainer.optimizer import optimizing, rules, sweep
from headrace.trainer.state.replica import TorchReplica
from tests.needs import needs_pytorch
from tests.trainer.test_replica import SCHEDULERS, Zoo

pytestmark = [
    pytest.mark.filterwarnings("error"),
    pytest.mark.skipif(not rules.NATIVE, reason="the kernel is for x86-64 with AVX2"),
]
WIDTH = 257  # odd, and a square of it is a large tensor


@pytest.fixture(autouse=True)
def few_threads():
    """More would only slow these small steps down."""
    threads = torch.get_num_threads()
    torch.set_num_threads(2)
    yield
    torch.set_num_threads(threads)


@pytest.fixture(autouse=True)
def small_models_step_ahead(monkeypatch):
    needs_pytorch("2.7", "Stepping in pieces")
    monkeypatch.setattr(sweep, "LEAST_BYTES", 0)


def layers():
    return nn.Sequential(*(nn.Linear(WIDTH, WIDTH) for _ in range(3)))


def varied():
    model = Zoo()
    model.odd[-1] = 1  # which is drawn at random
    model.large = layers()
    model.large_wave = nn.Parameter(torch.randn(WIDTH, WIDTH, dtype=torch.complex64))
    model.large_brain = nn.Parameter(torch.randn(2 * WIDTH, WIDTH).bfloat16())
    model.large_turned = nn.Parameter(torch.randn(WIDTH, WIDTH).t())
    model.empty, model.scalar = nn.Parameter(torch.empty(0)), nn.Parameter(torch.tensor(0.5))
    return model


class Rig:
    def __init__(self, ahead, build=layers, optimizer=optim.Adam, scheduler=lambda o: None, **options):
        torch.manual_seed(0)
        self.model = build()
        first, *rest = self.model.named_parameters()
        self.optimizer = optimizer([{"params": [first], "lr": 0.02}, {"params": rest}], lr=0.01)
        self.scheduler = scheduler(self.optimizer)
        self.replica = TorchReplica(self.model, self.optimizer, self.scheduler, step_ahead=ahead, **options)
        if (build, optimizer, options) == (layers, optim.Adam, {}):
            assert self.replica.hears_means == ahead  # or it would only be compared with its like
        self.weight = self.optimizer.param_groups[0]["params"][0]
        self.replica.digest()

    def mean(self, seed, unused=()):
        spec, layout = self.replica.spec, self.replica._gradients
        mean = np.zeros(spec.elements, spec.dtype)
        values = torch.from_numpy(np.random.default_rng(seed).standard_normal(layout.count, np.float32))
        for place in layout.places:
            layout.write(values.numpy()[place.start : place.stop].astype(spec.dtype), 1, mean, place.start, 0)
        layout.flags_in(mean)[:] = [number not in unused for number in range(len(layout.parameters))]
        return mean

    def arrive(self, token, mean):
        self.replica.mean_ready(token, mean, [(0, len(mean))])
        self.rest()

    def rest(self):
        """Returns once the background thread has done all that it was given."""
        if self.replica.early:
            self.replica.early._thread.submit(int).result()

    def step(self, seed, token=0, unused=()):
        self.replica.apply(self.mean(seed, unused), 0.5, token)
        return self.replica.digest()

    @property
    def moment(self):
        return self.optimizer.state[self.weight]["exp_avg"]


def pair(**options):
    """After one step, so that the optimizer has a state."""
    plain, ahead = Rig(False, **options), Rig(True, **options)
    assert plain.replica.spec == ahead.replica.spec and plain.step(0) == ahead.step(0)
    ahead.rest()
    return plain, ahead


def with_options(kind, **options):
    return lambda groups, lr: kind(groups, lr=lr, **options)


class KeepsAliases(optim.Optimizer):
    """It writes to its gradients, keeps them and a view of the weights, and counts in a plain integer."""

    def __init__(self, groups, lr):
        super().__init__(groups, {"lr": lr})

    def step(self):
        for group in self.param_groups:
            for p in (p for p in group["params"] if p.grad is not None):
                state = self.state[p]
                state["count"] = state.get("count", 0) + 1
                change = p.grad.add_(state.get("last", 0)) * (group["lr"] / state["count"])
                p.data = p.data.sub_(change) if state["count"] % 3 else p.data - change
                state["last"], state["view"] = p.grad, p.data


CASES = {
    "adam": (varied, optim.Adam, SCHEDULERS[4], "float32"),
    "in blocks": (varied, optim.AdamW, SCHEDULERS[1], "int8"),
    "halved": (varied, with_options(optim.AdamW, amsgrad=True), SCHEDULERS[1], "bfloat16"),
    "fused": (
        layers,
        with_options(optim.Adam, fused=True),
        lambda o: schedules.OneCycleLR(o, 0.1, 99),
        "float32",
    ),
    "nesterov": (
        layers,
        with_options(optim.SGD, momentum=0.9, nesterov=True, foreach=True),
        SCHEDULERS[2],
        "float32",
    ),
    "nadam": (varied, optim.NAdam, SCHEDULERS[6], "float32"),
    "adagrad": (lambda: layers().double(), optim.Adagrad, SCHEDULERS[0], "float32"),
    "adafactor": (layers, optim.Adafactor, SCHEDULERS[3], "bfloat16"),
    "sparse": (lambda: nn.Sequential(*(nn.Embedding(WIDTH, WIDTH) for _ in range(2))), optim.SparseAdam),
    "tensor_rate": (
        layers,
        lambda groups, lr: optim.Adam(groups, torch.tensor(lr)),
        SCHEDULERS[4],
        "float32",
    ),
    "aliases": (layers, KeepsAliases),
}


@pytest.mark.parametrize("case", CASES)
def test_every_version_is_that_of_an_ordinary_replica_however_the_mean_arrives(case):
    if case == "tensor_rate":
        needs_pytorch("2.11", "A tensor as a SequentialLR's rate")
    warnings.filterwarnings("ignore", "The epoch parameter")  # an older SequentialLR warns of itself
    build, optimizer, scheduler, wire = (*CASES[case], lambda o: None, "float32")[:4]
    options = {"build": build, "optimizer": optimizer, "scheduler": scheduler, "wire_dtype": wire}
    plain, ahead = Rig(False, **options), Rig(True, **options)
    assert plain.replica.spec == ahead.replica.spec
    draw, token, replica = random.Random(case), 0, ahead.replica
    slot = np.empty(replica.spec.elements, replica.spec.dtype)
    for version in range(40):
        before = plain.replica.digest()
        mean = ahead.mean(version, unused=draw.sample(range(6), draw.choice([0, 0, 1, 6])))
        for attempt in [*(ahead.mean(99) for _ in range(draw.choice([0, 0, 1, 2]))), mean]:
            token += 1
            slot[:] = np.nan  # under the feet of the last attempt's threads
            cuts = [0, *sorted(draw.sample(range(len(slot)), 9)), len(slot)]
            pieces = draw.sample([*pairwise(cuts)], draw.choice([10, 10, 7]))
            for start, stop in [*pieces, pieces[0]]:
                slot[start:stop] = attempt[start:stop]
                replica.mean_ready(token, slot, [(start, stop)])
            draw.choice([ahead.rest, ahead.rest, replica.discard])()
            assert draw.choice([replica.digest, replica.check_digest])() == before
        slot[:] = mean
        replica.apply(slot, version % 3, draw.choice([token, token, token, token - 1, 0]))
        plain.replica.apply(mean, version % 3)
        assert slot.tobytes() == mean.tobytes()
        assert replica.digest() == plain.replica.digest() == replica.digest(), version
        if draw.random() < 0.1:
            replica.load(plain.replica.save())
    assert replica.save() == plain.replica.save()


def test_views_that_the_loop_has_kept_follow_the_versions_and_see_no_early_result():
    plain, ahead = pair()
    kept = [ahead.weight.detach().numpy(), ahead.model.state_dict()["1.weight"], ahead.moment]
    for version in (1, 2, 3):
        for applied in (False, True):
            if applied:
                assert ahead.step(version, token=version) == plain.step(version)
            else:
                ahead.arrive(version, ahead.mean(version))
            wanted = plain.weight.detach(), plain.model[1].weight, plain.moment
            assert all(torch.equal(torch.as_tensor(a), b) for a, b in zip(kept, wanted, strict=True))


@pytest.mark.parametrize("lend", [torch.from_numpy, torch.from_dlpack, torch.as_tensor])
def test_an_array_that_lent_a_parameter_its_memory_follows_the_versions(lend):
    array = np.ones((WIDTH, WIDTH), "f4")

    def build():
        model = layers()
        model[0].weight = nn.Parameter(lend(array))
        return model

    rig = Rig(True, build)
    for version in range(1, 5):
        rig.arrive(version, rig.mean(version))
        assert np.array_equal(array, rig.weight.detach().numpy())
        rig.step(version, token=version)
        assert np.array_equal(array, rig.weight.detach().numpy()) and (array != 1).any()


class ClipsTogetherLater(optim.Adam):
    def step(self):
        if any(state["step"] > 10 for state in self.state.values() if state):
            nn.utils.clip_grad_norm_([p for group in self.param_groups for p in group["params"]], 1.0)
        super().step()


def test_an_optimizer_that_couples_its_parameters_only_after_the_trial_gives_the_ordinary_bits():
    plain, ahead = pair(optimizer=ClipsTogetherLater)
    for version in range(1, 15):
        ahead.arrive(version, ahead.mean(version))
        assert ahead.step(version, token=version) == plain.step(version)
    assert Rig(True).replica.hears_means and not ahead.replica.hears_means


@pytest.mark.parametrize("what", ["weights", "rate"])
def test_a_change_that_is_taken_back_before_the_step_leaves_no_trace(what):
    plain, ahead = pair()
    ahead.arrive(1, ahead.mean(9))  # so the copies have to be made again
    group, weights = ahead.optimizer.param_groups[0], ahead.weight.detach().clone()
    ahead.weight.data.add_(what == "weights")
    group["lr"] = 1.0 if what == "rate" else 0.02
    ahead.arrive(2, ahead.mean(1))
    ahead.weight.data.copy_(weights)
    group["lr"] = 0.02
    assert ahead.replica.check_digest() == plain.replica.digest()
    assert ahead.step(1, token=2) == plain.step(1)


MEDDLING = {
    "weights": lambda rig: rig.weight.data[3, 3].add_(1),
    "moment": lambda rig: rig.moment[3, 3].add_(1),
    "new_moment": lambda rig: rig.optimizer.state[rig.weight].update(exp_avg=rig.moment + 1),
    "count": lambda rig: rig.optimizer.state[rig.weight]["step"].data.add_(1),
    "rate": lambda rig: rig.optimizer.param_groups[1].update(lr=1.0),
}


@pytest.mark.parametrize("meddle", MEDDLING.values(), ids=MEDDLING)
def test_a_check_sees_meddling_after_the_early_step(meddle):
    plain, ahead = pair()
    before = ahead.replica.digest()
    ahead.arrive(1, ahead.mean(1))
    meddle(ahead)
    meddle(plain)
    assert before != ahead.replica.check_digest() == plain.replica.digest()
    assert ahead.step(1, token=1) == plain.step(1)


@pytest.mark.parametrize("through", ["data", "kept_view", "state_dict_hook"])
def test_the_digest_after_a_step_sees_what_a_scheduler_or_a_hook_did(through):
    rigs = pair(scheduler=lambda o: schedules.LambdaLR(o, lambda _: 1))
    for rig in rigs:
        view = rig.weight.detach().numpy() if through == "kept_view" else None

        def change(_, rig=rig, view=view):
            (rig.weight.data if view is None else view)[3, 3] = 7

        if through == "state_dict_hook":
            rig.optimizer.register_state_dict_pre_hook(change)
        else:
            rig.scheduler.lr_lambdas[0] = lambda step, change=change: change(step) or 1
    assert rigs[0].step(1) == rigs[1].step(1) and rigs[1].weight[3, 3] == 7


class Fussy(optim.SGD):
    def step(self):
        if any(p.grad is not None and p.grad.isnan().any() for g in self.param_groups for p in g["params"]):
            raise FloatingPointError
        super().step()


def test_an_optimizers_error_reaches_the_caller_only_if_the_mean_is_decided():
    plain, ahead = pair(optimizer=Fussy)
    bad = np.full_like(ahead.mean(1), np.nan)
    ahead.arrive(1, bad)
    with pytest.raises(FloatingPointError):
        ahead.replica.apply(bad, 0.5, 1)
    ahead.arrive(2, ahead.mean(1))
    assert ahead.step(1, token=2) == plain.step(1)


def test_the_threads_treat_denormals_as_the_loop_does():
    plain, ahead = pair()
    mean = ahead.mean(1, unused=[0])
    for rig in (plain, ahead):
        rig.optimizer.state[rig.model[0].bias]["exp_avg"].fill_(1e-39)
        rig.replica.digest()
    mean[WIDTH**2 : WIDTH**2 + WIDTH] = 0
    assert torch.set_flush_denormal(True)
    try:
        ahead.arrive(1, mean)
        for rig in (plain, ahead):
            rig.replica.apply(mean, 0.5, 1)
    finally:
        torch.set_flush_denormal(False)
    assert not ahead.optimizer.state[ahead.model[0].bias]["exp_avg"].any()
    assert ahead.replica.digest() == plain.replica.digest()


class ClipsTogether(optim.SGD):
    def step(self):
        nn.utils.clip_grad_norm_([p for group in self.param_groups for p in group["params"]], 1e3)
        super().step()


class DecaysUnused(optim.SGD):
    def step(self):
        for parameter in (p for group in self.param_groups for p in group["params"]):
            parameter.data.mul_(0.99)
        super().step()


class CountsInGroups(optim.SGD):
    def step(self):
        self.param_groups[0]["steps"] = self.param_groups[0].get("steps", 0) + 1
        super().step()


class KeepsLists(optim.SGD):
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            self.state[parameter]["history"] = [parameter.data.clone()]
        super().step()


def hooked(groups, lr):
    optimizer = optim.SGD(groups, lr)
    optimizer.register_step_post_hook(lambda *_: None)
    return optimizer


def wrapped(groups, lr):
    optimizer = optim.SGD(groups, lr)
    optimizer.step = lambda: optim.SGD.step(optimizer)
    return optimizer


def sharing():
    model, flat = layers(), torch.zeros(2, WIDTH)
    model[0].bias.data, model[1].bias.data = flat
    return model


@pytest.mark.parametrize(
    "options",
    [
        {"clip_norm": 1.0},
        {"build": sharing},
        {"build": lambda: layers().share_memory()},
        {"optimizer": with_options(optim.SGD, fused=True, momentum=0.9, nesterov=True)},
        *(
            {"optimizer": each}
            for each in (hooked, wrapped, ClipsTogether, DecaysUnused, CountsInGroups, KeepsLists)
        ),
    ],
)
def test_what_cannot_step_ahead_gets_the_ordinary_step(options):
    plain, ahead = pair(**options)
    for version in (1, 2):
        ahead.arrive(version, ahead.mean(version))
        assert ahead.step(version, token=version) == plain.step(version)


def test_weights_and_moments_may_go_to_shared_memory_while_they_are_stepped():
    """The thread is held until they have gone. Their old memory would then be unmapped."""
    script = """
import resource, threading, numpy as np, torch
from headrace.trainer.state.replica import TorchReplica

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
for shared_at in 1, 2, 3:
    own, plain = (torch.nn.ParameterList([torch.ones(1 << 20)]) for _ in range(2))
    ours, theirs = (torch.optim.Adam(each.parameters()) for each in (own, plain))
    replica = TorchReplica(own, ours, step_ahead=True)
    mean, plain[0].grad = np.ones(replica.spec.elements, "f4"), torch.ones(1 << 20)
    for version in range(6):
        replica.keep_copy()
        replica.early._thread.submit((go := threading.Event()).wait, 120)
        replica.mean_ready(1 + version, mean, [(0, len(mean))])
        is_under_way = bool(replica.early._guess.pieces)
        for tensor in (own[0], *ours.state[own[0]].values()) if version == shared_at else ():
            tensor.share_memory_()
        go.set()
        assert is_under_way or version != shared_at
        replica.check_digest()
        replica.apply(mean, 1.0, 1 + version)
        theirs.step()
        assert torch.equal(own[0], plain[0])
    replica.close()
"""
    env = os.environ | {"MALLOC_MMAP_THRESHOLD_": "65536", "OMP_NUM_THREADS": "1"}
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, env=env)
    assert done.returncode == 0, done.stderr


def test_the_threads_leave_pytorchs_count_alone_and_end_with_the_replica():
    counts, before = [], set(threading.enumerate())
    plain, ahead = pair()
    (later := threading.Thread(target=lambda: counts.append(torch.get_num_threads()))).start()
    later.join()
    assert (counts, torch.get_num_threads()) == ([2], 2)
    ahead.replica.close()
    assert set(threading.enumerate()) <= before and ahead.step(1) == plain.step(1)


def test_a_process_can_exit_during_an_early_step_and_still_apply_at_exit():
    script = """
import atexit, numpy as np, torch
from headrace.trainer.state.replica import TorchReplica
model = torch.nn.Sequential(*(torch.nn.Linear(400, 400) for _ in range(8)))
replica = TorchReplica(model, torch.optim.Adam(model.parameters()), step_ahead=True)
replica.apply(mean := np.ones(replica.spec.elements, np.float32), 0.0)
before = replica.digest()
atexit.register(lambda: print(replica.apply(mean, 0.0) or replica.digest() != before))
replica.mean_ready(1, mean, [(0, len(mean))])
"""
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, timeout=120)
    assert (done.returncode, done.stdout, done.stderr) == (0, "True\n", "")


def test_an_interrupt_at_any_call_of_a_step_leaves_no_lock_held():
    script = """
import faulthandler, itertools, sys
from tests.trainer.test_ahead import pair, sweep

sweep.LEAST_BYTES = 0

def interrupt_at(calls):
    def profile(frame, event, _):
        is_near_locks = frame.f_code.co_filename.endswith(("/early.py", "/threading.py", "/thread.py"))
        if is_near_locks and event in ("call", "c_return") and not next(calls):  # where handlers run
            raise KeyboardInterrupt
    sys.setprofile(profile)

plain, ahead = pair()
views, saved, wanted = ahead.model.state_dict(), plain.replica.save(), plain.step(1)
for token in itertools.count(1):
    faulthandler.dump_traceback_later(60, exit=True)
    mean, calls = ahead.mean(1), itertools.count(1 - token)
    ahead.replica.early.prepare()
    ahead.replica.check_digest()
    try:
        interrupt_at(calls)
        ahead.replica.mean_ready(token, mean, [(0, len(mean))])
        ahead.replica.apply(mean, 0.5, token)
    except KeyboardInterrupt:
        pass
    sys.setprofile(None)
    ahead.rest()
    ahead.replica.load(saved)
    assert ahead.step(1) == wanted
    ahead.replica.load(saved)
    if next(calls) <= 0:
        break
ahead.replica.close()
print(token)
"""
    root = Path(__file__).parents[2]
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, cwd=root)
    assert done.returncode == 0, done.stderr
    assert int(done.stdout) > 100


def test_an_optimizer_of_pytorchs_is_still_known_for_one_after_something_was_compiled():
    torch.compile(lambda x: x + 1, backend="eager")(torch.ones(1))
    assert optimizing.is_pytorchs_own(optim.SparseAdam(layers().parameters()))
