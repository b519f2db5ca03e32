"""Whatever a script's `state_dict` and `load_state_dict` do, commits and the trial lose nothing."""

import copy

import pytest
import torch
from torch import nn, optim

from headrace import HeadraceError
from headrace.storage import snapshot
from headrace.trainer.state import sources
from headrace.trainer.state.replica import TorchReplica
from headrace.trainer.state.step_hooks import StepHooks
from tests.trainer.test_whole_state import update


class Net(nn.Sequential):
    def __init__(self, seed):
        torch.manual_seed(seed)
        super().__init__(nn.Linear(3, 3), nn.BatchNorm1d(3), nn.Linear(3, 3).requires_grad_(False))
        self.register_buffer("grid", torch.randn(3))
        self.register_buffer("edges", torch.randn(3, 3).to_sparse(), persistent=False)
        self.level = float(seed)

    def get_extra_state(self):
        return torch.tensor(self.level, dtype=torch.float64)

    def set_extra_state(self, state):
        self.level = state.item()

    def values(self):
        tensors = dict([*self.named_parameters(), *self.named_buffers()])
        return snapshot.digest([tensors, self.level])


def each_entry(change):
    """The hook that does this to a `state_dict`. An entry that becomes None is left out."""

    def hook(module, entries, *_):
        for name in [*entries]:
            entries.update(filter(None, [change(name, entries.pop(name))]))

    return hook


def without(part):
    return lambda name, value: None if part in name else (name, value)


def as_it_is(name, value):
    return name, value


# What is done to each entry as it is saved, and as it is loaded.
WAYS = {
    **{f"no {part}": (without(part), as_it_is) for part in ("0.", "2.", "running", "grid", "extra", "")},
    **{f"loads no {part}": (as_it_is, without(part)) for part in ("0.", "running", "grid", "extra")},
    "half": (lambda name, value: (name, value.half()), as_it_is),
    "copies": (lambda name, value: (name, value.detach().clone()), as_it_is),
    "renamed": (lambda name, value: (f"net.{name}", value), as_it_is),
    "other units": (lambda name, value: (name, value * 3), lambda name, value: (name, value / 3)),
    "rounds on loading": (as_it_is, lambda name, value: (name, value.half())),
}


def build(way, seed, kind=optim.Adam, **options):
    model, (saving, loading) = Net(seed), WAYS[way]
    model.register_state_dict_post_hook(each_entry(saving))
    model.register_load_state_dict_pre_hook(each_entry(loading))
    before, hooks = model.values(), StepHooks(after=lambda _: setattr(model, "level", model.level + 0.1))
    replica = TorchReplica(model, kind(model.parameters()), hooks=hooks, **options)
    assert model.values() == before
    return model, replica


@pytest.mark.parametrize("way", WAYS)
def test_a_joiner_and_a_retrain_get_every_value_and_an_export_has_the_scripts_state_dict(way):
    (model, replica), (joined, joiner), (retrained, other) = (
        build(way, 0),
        build(way, 1),
        build(way, 2, optim.SGD),
    )
    update(replica, 1, 2)
    joiner.load(saved := replica.save())
    sources.load_checkpoint(other, saved, 2)
    assert joined.values() == retrained.values() == model.values()
    assert joiner.digest() == replica.digest() and joiner.save() == saved
    assert snapshot.digest(snapshot.model_weights(snapshot.loads(saved))) == snapshot.digest(
        model.state_dict()
    )


@pytest.mark.parametrize("way", ["no 0.", "half", "copies", "other units", "loads no grid"])
def test_a_file_of_weights_is_loaded_as_pytorch_would(way, tmp_path):
    (model, replica), (plain, _) = build(way, 0), build(way, 0)
    torch.save(weights := build(way, 1)[0].state_dict(), tmp_path / "good.pt")
    sources.load_file(replica, replica._optimizer, tmp_path / "good.pt")
    plain.load_state_dict(weights, strict=False)
    assert model.values() == plain.values()


def test_an_older_checkpoint_without_a_frozen_layer_still_resumes():
    (_, replica), (_, resumed) = build("no 2.", 0), build("no 2.", 0)
    update(replica, 1)
    resumed.load(snapshot.dumps({k: v for k, v in replica.state.tree().items() if k != "unlisted"}))
    assert resumed.digest() == replica.digest()


def test_a_plain_model_is_saved_only_once():
    model = Net(0)
    del model.edges
    assert "unlisted" not in TorchReplica(model, optim.Adam(model.parameters())).state.tree()


@pytest.mark.parametrize("way", ["half", "copies"])
def test_the_average_takes_the_place_of_a_weights_copy(way):
    replicas = [build(each, 0, ema_decay=0.9)[1] for each in (way, "no grid")]
    for replica in replicas:
        update(replica, *range(1, 9))
    got, expected = (replica.state.averaged()["0.weight"] for replica in replicas)
    assert torch.equal(got, expected.to(got))


def test_an_average_that_would_have_no_place_is_refused():
    with pytest.raises(HeadraceError, match="in place of a trained weight"):
        build("other units", 0, ema_decay=0.9)


def test_extra_state_that_does_not_come_back_is_refused_by_name():
    class Rounding(Net):
        def set_extra_state(self, state):
            self.level = state.half().item()

    (model := Rounding(0)).level = 0.1
    with pytest.raises(HeadraceError, match="_extra_state does not come back"):
        TorchReplica(model, optim.Adam(model.parameters()))


def test_the_trial_leaves_what_the_optimizer_and_scheduler_share_with_the_script():
    class Annealing(optim.lr_scheduler.LRScheduler):
        def get_lr(self):
            for each in (model.cache, model.plain):
                each.fill_(self.last_epoch)
            model[1].p = self.last_epoch / 100
            return self.base_lrs

    model = nn.Sequential(nn.Linear(3, 3), nn.Dropout())
    model.register_buffer("cache", torch.zeros(()), persistent=False)
    model.plain, anchor = torch.zeros(()), torch.randn(3, 3)
    optimizer = optim.SGD(model.parameters(), momentum=0.9)
    optimizer.state[model[0].weight]["momentum_buffer"] = anchor.detach()
    scheduler = Annealing(optimizer)
    before = copy.deepcopy([anchor, model.cache, model.plain, model[1].p])
    TorchReplica(model, optimizer, scheduler)
    torch.testing.assert_close([anchor, model.cache, model.plain, model[1].p], before, rtol=0, atol=0)


def test_extra_state_that_the_script_holds_is_not_parted_from_it_in_silence():
    class Holding(nn.Linear):
        def get_extra_state(self):
            return self.settings

        def set_extra_state(self, state):
            self.settings = state

    (model := Holding(2, 2)).settings = settings = {"heat": 1.0}
    replica = TorchReplica(model, optim.SGD(model.parameters()))
    update(replica, 1)
    settings["heat"] = 0.5
    with pytest.raises(HeadraceError, match="extra state of a Holding changed"):
        replica.refuse_unshared_change()


@pytest.mark.parametrize("transposed", [0, 1], ids=["at first", "in the resume"])
def test_fused_moments_follow_their_weights_layout(transposed):
    models = [nn.Linear(6, 4, bias=False) for _ in range(2)]
    models[transposed].weight.data = torch.randn(6, 4).T
    first, resumed = (TorchReplica(each, optim.Adam(each.parameters(), 0.1, fused=True)) for each in models)
    update(first, 1, 2)
    resumed.load(first.save())
    for each in first, resumed:
        update(each, 3)
    torch.testing.assert_close(models[0].weight, models[1].weight)


def test_the_average_follows_master_weights_also_after_a_checkpoint_whose_average_was_empty():
    model = nn.Linear(2, 2, bias=False)
    master = nn.Parameter(model.weight.detach().clone())
    hooks = StepHooks(after=lambda _: model.weight.data.copy_(master.data))
    replica, seen = TorchReplica(model, optim.SGD([master], 1.0), ema_decay=0.9, hooks=hooks), []
    older = snapshot.dumps(replica.state.tree() | {"average": {"updates": 7, "places": {}, "means": []}})
    replica.load(older)
    replica.keep_copy()
    update(replica, 1)
    replica.put_back()
    assert replica.save() == older
    for version in 1, 2:
        update(replica, version)
        seen.append(master.detach().clone())
    torch.testing.assert_close(replica.state.averaged()["weight"], sum(seen) / 2)


def test_an_unlisted_layer_of_another_shape_is_refused_by_name():
    replicas = []
    for width in 2, 3:
        model = nn.ModuleList([nn.Linear(2, 2), nn.Linear(2, width).requires_grad_(False)])
        model.register_state_dict_post_hook(each_entry(without("1.")))
        replicas.append(TorchReplica(model, optim.SGD(model.parameters())))
    with pytest.raises(HeadraceError, match=r"1.bias is \[2\] there and \[3\] here"):
        sources.load_checkpoint(replicas[1], replicas[0].save(), 0)


def test_a_stored_average_that_lacks_a_weight_keeps_its_other_means():
    def build():
        torch.manual_seed(0)
        model = nn.Linear(2, 2)
        return TorchReplica(model, optim.SGD([model.bias, nn.Parameter(torch.ones(1))], 1.0), ema_decay=0.9)

    update(first := build(), 1, 2, 3)
    tree = first.state.tree()
    tree["average"] = {"updates": 3, "places": {"bias": 0}, "means": tree["average"]["means"][1:]}
    (resumed := build()).load(snapshot.dumps(tree))
    for each in first, resumed:
        update(each, 4)
    torch.testing.assert_close(resumed.state.averaged(), first.state.averaged(), rtol=0, atol=0)
