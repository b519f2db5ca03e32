"""Other people's optimizers, wrappers and buffers resume and export as in plain PyTorch, or are refused."""

import contextlib
import copy
import functools
import itertools
import operator
import sys
import types

import numpy as np
import pytest
import torch
from torch import nn, optim
from torch.optim import lr_scheduler as schedules

from headrace import HeadraceError
from headrace.core.stored.records import Commit
from headrace.ledger.ledger import parts_of
from headrace.storage import snapshot
from headrace.trainer.optimizer.optimizing import parameters_of
from headrace.trainer.state.replica import TorchReplica
from headrace.trainer.state.step_hooks import StepHooks
from tests.needs import needs_pytorch
from tests.trainer.test_habits import update
from tests.trainer.test_like_pytorch import Decay, Named, Script, Several, exported, scheduled

pytestmark = pytest.mark.filterwarnings("ignore")


class Lookahead(optim.SGD):
    def __init__(self, parameters, saves, is_lazy):
        super().__init__(parameters, 0.1)
        self.saves, self.count, self.slow = saves, 0, None if is_lazy else self.copies()
        self.mask, self.last_norm = torch.ones(4), 0.0  # neither is state

    def copies(self):
        return [p.detach().clone() for p in self.param_groups[0]["params"]]

    @torch.no_grad()
    def step(self):
        self.slow, self.scratch = self.slow or self.copies(), self.copies()
        super().step()
        self.count, self.last_norm = self.count + 1, float(self.scratch[0].norm())
        if self.count % 10 == 0:
            for slow, fast in zip(self.slow, self.param_groups[0]["params"], strict=True):
                fast.copy_(slow.lerp_(fast, 0.5))

    def state_dict(self):
        return super().state_dict() | {name: getattr(self, name) for name in self.saves}

    def load_state_dict(self, saved):
        super().load_state_dict(saved)
        vars(self).update({name: saved[name] for name in self.saves})


def looking_ahead(saves, is_lazy):
    script = Script()
    script.optimizer = Lookahead(script.model.parameters(), saves, is_lazy)
    return script


@pytest.mark.parametrize("is_lazy", [False, True])
@pytest.mark.parametrize(("saves", "named"), [((), "count"), (("slow",), "count"), (("count",), "slow")])
def test_state_that_acts_late_is_refused_at_the_start_if_it_is_not_saved(saves, named, is_lazy):
    with pytest.raises(HeadraceError, match=f"`{named}` outside its state_dict"):
        looking_ahead(saves, is_lazy).replica()


class Hiding(optim.SGD):
    """Hands `hide` a copy of the model at one step, and saves only its count."""

    def __init__(self, model, hide, at):
        super().__init__([{"params": model.parameters(), "count": 0}], 0.1)
        self.act = lambda count: count == at and hide(self, copy.deepcopy(model))
        self.act(0)

    def step(self):
        super().step()
        self.param_groups[0]["count"] += 1
        self.act(self.param_groups[0]["count"])


class Helper:
    def __init__(self, weight):
        self.weight = weight


HIDING_PLACES = {
    "attribute": lambda optimizer, model: setattr(optimizer, "slow", [model.weight]),
    "helper": lambda optimizer, model: setattr(optimizer, "slow", [Helper(model.weight)]),
    "model": lambda optimizer, model: setattr(optimizer, "slow", model),
    "parameter": lambda optimizer, model: setattr(parameters_of(optimizer)[0], "slow", model.weight),
}


@pytest.mark.parametrize(("where", "at"), [("helper", 0), ("model", 0), ("parameter", 0), ("attribute", 9)])
def test_so_is_state_that_is_kept_further_away_or_made_later(where, at):
    script = Script()
    script.optimizer = Hiding(script.model, HIDING_PLACES[where], at)
    with pytest.raises(HeadraceError, match="`slow` outside its state_dict"):
        script.train(range(at), script.replica())


SLOW = None


def in_a_closure(slow):
    return lambda: slow


def in_a_global(slow):
    global SLOW
    SLOW = slow
    return lambda: SLOW


def in_a_module(slow):
    module = sys.modules[__name__]
    module.SLOW = slow
    return lambda: module.SLOW


def in_a_class(slow):
    kind = type("Store", (), {"kept": slow})
    return lambda: kind.kept


def in_a_slot(slow):
    (store := type("Store", (), {"__slots__": ["kept"]})()).kept = slow
    return lambda: store.kept


def in_a_generator(slow):
    def again(kept):
        while True:
            yield kept

    values = again(slow)
    return lambda: next(values)


def under_a_key(slow):
    store = {"inner": {"kept": slow}}
    return lambda: store["inner"].get("kept")


def under_a_computed_key(slow):
    kept = {"rate": 1, "ab": slow}
    return lambda first="a": kept["rate"] and kept[first + "b"]


def in_a_log_that_is_read(slow):
    store = types.SimpleNamespace(kept=[slow])
    return lambda: store.kept.append(0) or store.kept[0]


KEEPERS = [
    *(under_a_key, under_a_computed_key, in_a_log_that_is_read),
    *(in_a_closure, in_a_global, in_a_module, in_a_class, in_a_slot, in_a_generator),
    lambda slow: lambda kept=slow: kept,
    lambda slow: functools.partial(lambda kept: kept, slow),
]


def pulled_back(keep, is_patched=False, saves=False):
    """A Lookahead whose count is saved, and whose slow weights lie wherever `keep` puts them."""
    script = Script()
    weight = script.model.weight.data
    slow = keep(weight.clone())

    class Outside(optim.SGD):
        @torch.no_grad()
        def step(self):
            optim.SGD.step(self)
            self.param_groups[0]["count"] += 1
            if self.param_groups[0]["count"] % 10 == 0:
                weight.copy_(slow().lerp_(weight, 0.5))

        def state_dict(self):
            return super().state_dict() | ({"slow": slow()} if saves else {})

        def load_state_dict(self, saved):
            super().load_state_dict(saved)
            if saves:
                slow().copy_(saved["slow"])

    groups = [{"params": script.model.parameters(), "count": 0}]
    script.optimizer = (optim.SGD if is_patched else Outside)(groups, 0.1)
    if is_patched:
        script.optimizer.step = types.MethodType(Outside.step, script.optimizer)
    return script


@pytest.mark.parametrize("is_patched", [False, True])
@pytest.mark.parametrize("keep", KEEPERS)
def test_so_is_state_that_is_in_no_attribute(keep, is_patched):
    with pytest.raises(HeadraceError, match=r"`(slow|SLOW|kept|args)` outside its state_dict"):
        pulled_back(keep, is_patched).replica()


def test_so_is_state_that_a_closure_gets_later():
    script, kept = Script(), []
    script.optimizer = Hiding(script.model, lambda _, model: kept or kept.append(model.weight), 9)
    script.train(range(8), replica := script.replica())
    with pytest.raises(HeadraceError, match="`kept` outside its state_dict"):
        script.train(range(8, 9), replica)


def test_so_is_a_count_in_a_schedulers_function():
    calls = itertools.count()
    with pytest.raises(HeadraceError, match="`count` outside its state_dict"):
        scheduled(lambda o: schedules.LambdaLR(o, lambda _: 0.5 ** (next(calls) // 50))).replica()


def beside_an_average():
    """The schedule reads an object of the script's, which also holds a copy of the model and its data."""
    script = Script()
    run = Helper(copy.deepcopy(script.model))
    run.warmup, run.data = 5, np.broadcast_to(0.0, 1 << 40)
    script.scheduler = schedules.LambdaLR(script.optimizer, lambda n: min(1, n / run.warmup, len(run.data)))
    return script


def test_what_else_a_script_keeps_among_its_settings_or_only_logs_is_no_state():
    script, log = Script(), types.SimpleNamespace(steps=[])
    shared = {"schedule": {"warmup": 5, "mean": torch.zeros_like(script.model.weight)}, "rates": []}
    shared["average"] = copy.deepcopy(script.model)

    def factor(step):
        log.steps.append(step)
        shared["rates"].append(step / shared["schedule"]["warmup"])
        return min(1, step / shared["schedule"].get("warmup", 1))

    script.scheduler = schedules.LambdaLR(script.optimizer, factor)
    script.train(range(2), replica := script.replica())
    shared["best"] = copy.deepcopy(script.model.state_dict())
    script.train(range(2, 4), replica)
    assert script.scheduler.last_epoch == log.steps[-1] == 4


def test_nor_is_an_array_that_holds_no_numbers():
    script = Script()
    others = [np.array([None]), np.zeros(1, "M8[D]"), np.zeros(1, [("a", "f4")]), nn.LazyLinear(3)]
    others.append(script.model.weight.detach().to("meta"))
    script.scheduler = schedules.LambdaLR(script.optimizer, lambda step: step / len(others))
    script.train(range(2), script.replica())
    assert script.scheduler.last_epoch == 2


def test_so_is_a_schedulers():
    class Forgetful(Decay):
        def state_dict(self):
            return {}

    with pytest.raises(HeadraceError, match="`taken` outside its state_dict"):
        scheduled(lambda o: Forgetful(o, 1.0)).replica()


def with_muon(scheduler):
    needs_pytorch("2.9", "Muon")
    script = Script()
    model = script.model = nn.Sequential(nn.Flatten(), nn.Linear(75, 4))
    script.optimizer = Several(optim.Muon([model[1].weight], 0.02), optim.AdamW([model[1].bias], 0.01))
    script.scheduler = scheduler(script.optimizer)
    return script


SCRIPTS = {
    "lookahead": lambda: looking_ahead(("count", "slow"), False),
    "lazy lookahead": lambda: looking_ahead(("count", "slow"), True),
    "a closure that is saved": lambda: pulled_back(in_a_closure, saves=True),
    "a schedule beside an average": beside_an_average,
    "one scheduler for all": lambda: with_muon(lambda o: schedules.CosineAnnealingLR(o, 30)),
    "a scheduler each": lambda: with_muon(
        lambda o: Named(a=schedules.StepLR(o.parts[0], 5), b=schedules.LambdaLR(o.parts[1], lambda n: 0.9**n))
    ),
}


@pytest.mark.parametrize("make", SCRIPTS.values(), ids=SCRIPTS)
def test_the_export_of_a_resumed_run_is_plain_pytorchs(make):
    plain, first, resumed = make(), make(), make()
    first.train(range(12), replica := first.replica())
    (later := resumed.replica()).load(replica.save())
    resumed.train(range(12, 25), later)
    plain.train(range(25))
    torch.testing.assert_close(exported(later)["model"], plain.model.state_dict(), rtol=0, atol=0)


def test_a_schedule_free_optimizers_weights_are_exported_only_with_it():
    script = Script()
    script.optimizer = type("ScheduleFree", (optim.SGD,), {"eval": lambda _: None})(script.model.parameters())
    script.train(range(2), replica := script.replica())
    with pytest.raises(HeadraceError, match=r"optimizer\.eval\(\)"):
        parts_of(Commit, lambda _: replica.save(), ["model"])
    torch.testing.assert_close(exported(replica)["model"], script.model.state_dict())


def compiled(where):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(2, 3), nn.Sequential(nn.BatchNorm1d(3), nn.Linear(3, 1)))
    if "inside" in where:
        model[1] = torch.compile(model[1], backend="eager")
    model = torch.compile(model, backend="eager") if "whole" in where else model
    return model, TorchReplica(model, optim.Adam(model.parameters()), ema_decay=0.5)


@pytest.mark.parametrize("is_older", [False, True])
@pytest.mark.parametrize(("before", "after"), [*itertools.product(["", "whole", "inside"], repeat=2)])
def test_compiling_makes_no_difference_to_a_resume_or_an_export(before, after, is_older, monkeypatch):
    with monkeypatch.context() as older:
        if is_older:  # which saved the wrappers' names
            older.setattr(snapshot, "plain_name", lambda name: name)
        _, first = compiled(before)
    (model, resumed), (plain, always) = compiled(after), compiled("")
    update(first, 1)
    resumed.load(first.save())
    assert resumed.digest() == first.digest() and resumed.spec == always.spec
    for replica, version in (always, 1), (always, 2), (resumed, 2):
        update(replica, version)
    parts = parts_of(Commit, lambda _: resumed.save(), ["model", "ema"])
    torch.testing.assert_close(parts, {"model": plain.state_dict(), "ema": always.state.averaged()})
    assert resumed.state.averaged().keys() == model.state_dict().keys()


def test_a_module_may_save_an_entry_that_only_it_takes_back():
    class Described(nn.Linear):
        def state_dict(self, *arguments, **options):
            (entries := super().state_dict(*arguments, **options))["_metadata"] = {"act": torch.relu}
            return entries

    models = [nn.Sequential(Described(2, 1)) for _ in range(2)]
    first, resumed = (TorchReplica(model, optim.SGD(model.parameters())) for model in models)
    update(first, 1)
    resumed.load(first.save())
    assert torch.equal(models[0][0].weight, models[1][0].weight)


SPARSE = {
    "bsr": lambda x: x.to_sparse_bsr((2, 2)),
    "bsc": lambda x: x.to_sparse_bsc((2, 4)),
    "batched": lambda x: torch.stack([x, 2 * x]).to_sparse_csr(),
    "hybrid": lambda x: torch.stack([x, 2 * x], -1).to_sparse_csc(dense_dim=1),
}


@pytest.mark.parametrize("sparse", SPARSE.values(), ids=SPARSE)
def test_a_buffer_of_any_sparse_layout_is_saved_as_it_is(sparse):
    (script := Script()).model.register_buffer("stiffness", stiffness := sparse(torch.from_numpy(np.eye(8))))
    expected = stiffness.clone()
    script.train(range(2), replica := script.replica())
    torch.testing.assert_close(exported(replica)["model"]["stiffness"], expected)


@pytest.mark.parametrize("kind", [nn.Buffer, lambda value: nn.Parameter(value, requires_grad=False)])
@pytest.mark.parametrize("layout", [torch.sparse_coo, torch.sparse_csr])
def test_a_sparse_tensor_is_loaded_over_other_entries_and_a_hook_changes_it_once(kind, layout):
    def build(matrix):
        model = (script := Script()).model
        model.graph = kind(matrix.to_sparse(layout=layout))
        return model, script.replica(hooks=StepHooks(after=lambda _: model.graph.mul_(2)))

    (_, first), (model, replica) = build(torch.ones(3, 3)), build(torch.eye(3))
    replica.load(first.save())
    assert replica.digest() == first.digest()
    replica.keep_copy()
    for compute in replica.apply, replica.repeat:
        compute(np.ones(replica.spec.elements, "f4"), 1.0)
    assert torch.equal(model.graph.to_dense(), torch.full((3, 3), 2.0))


def cooling_late(is_saved):
    script, is_cool = Script(), False

    class Cooling(schedules.LRScheduler):
        def get_lr(self):
            nonlocal is_cool
            if self.last_epoch == 10:
                is_cool = True
            return [0.01 if is_cool else 0.1 for _ in self.base_lrs]

    class Saving(Cooling):
        def state_dict(self):
            return {"rest": super().state_dict(), "is_cool": is_cool}

        def load_state_dict(self, saved):
            nonlocal is_cool
            super().load_state_dict(saved["rest"])
            is_cool = saved["is_cool"]

    script.scheduler = (Saving if is_saved else Cooling)(script.optimizer)
    return script


def test_a_closures_variable_that_first_changes_late_is_refused_at_the_start_unless_it_is_saved():
    cooling_late(is_saved=True).replica()
    with pytest.raises(HeadraceError, match="`is_cool` outside its state_dict"):
        cooling_late(is_saved=False).replica()


@pytest.mark.parametrize("keeps", [0, 0.9])
def test_an_average_that_begins_late_is_refused_once_a_repeat_moves_it_twice(keeps):
    def factor(step):
        if step > 5:
            outside["mean"] = keeps * outside["mean"] + step
        return 1.0

    outside = {"mean": 0.0}
    replica = scheduled(lambda o: schedules.LambdaLR(o, factor)).replica()
    with pytest.raises(HeadraceError, match="`mean` outside") if keeps else contextlib.nullcontext():
        for _ in range(7):
            replica.keep_copy()
            for compute in replica.apply, replica.repeat:
                compute(np.ones(replica.spec.elements, "f4"), 1.0)
                outside["mean"] *= bool(keeps)  # the loop may reset it between the two


def test_a_count_in_lightnings_scheduler_hook_is_refused_at_the_start():
    class Module(nn.Linear):
        def lr_scheduler_step(self):
            self.calls += 1

    (model := Module(2, 2)).calls = 0
    scheduler = schedules.StepLR(optimizer := optim.SGD(model.parameters()), 1)
    scheduler.step = functools.partial(
        operator.methodcaller("lr_scheduler_step"), model
    )  # as a library would
    with pytest.raises(HeadraceError, match=r"lr_scheduler_step is not reproducible, as it keeps `calls`"):
        TorchReplica(model, optimizer, scheduler)


def test_a_sparse_optimizer_moves_a_row_that_was_looked_up_though_its_gradient_is_zero():
    tables = [nn.Embedding.from_pretrained(torch.ones(4, 2), freeze=False, sparse=True) for _ in range(2)]
    optimizer, plain = (optim.SparseAdam(each.parameters(), 0.1) for each in tables)
    replica = TorchReplica(tables[0], optimizer)
    for rows, weights in ([0, 1, 2], [1.0, 2.0, 3.0]), ([0, 1, 1], [0.0, 1.0, 2.0]):
        for table in tables:
            (table(torch.tensor(rows)).sum(1) @ torch.tensor(weights)).backward()
        replica.write_gradient(vector := np.ones(replica.spec.elements, "f4"), 1)
        replica.apply(vector, 1.0)
        plain.step()
        plain.zero_grad()
    assert torch.equal(tables[0].weight, tables[1].weight)


@pytest.mark.parametrize("kind", [optim.NAdam, optim.ASGD])
def test_a_wrapped_optimizers_state_keeps_its_own_dtypes(kind):
    models = [nn.Linear(2, 2).double() for _ in range(2)]
    first, joiner = (TorchReplica(m, Several(kind([m.weight]), optim.Adam([m.bias]))) for m in models)
    update(first, 1)
    joiner.load(first.save())
    assert joiner.digest() == first.digest()
