"""What a retrain's first trainer makes of a checkpoint or a file is what plain PyTorch would load."""

import copy
import errno
import io

import numpy as np
import pytest
import safetensors.torch
import torch
from torch import nn

from headrace import HeadraceError
from headrace.core.settings import retraining
from headrace.core.stored.records import Commit
from headrace.ledger.ledger import parts_of
from headrace.storage import snapshot
from headrace.trainer.state import sources
from headrace.trainer.state.replica import TorchReplica
from tests.trainer.test_foreign_parts import SCRIPTS
from tests.trainer.test_like_pytorch import Script, exported


def build(seed, kind=torch.optim.Adam, rate=0.1, width=3):
    torch.manual_seed(seed)
    model = nn.Sequential(nn.Linear(2, width), nn.LayerNorm(width))
    return model, kind(model.parameters(), rate)


def step_plainly(model, optimizer):
    for parameter in model.parameters():
        parameter.grad = torch.ones_like(parameter)
    optimizer.step()


@pytest.fixture
def trained():
    model, optimizer = build(0)
    model(torch.randn(8, 2)).sin().sum().backward()
    optimizer.step()
    optimizer.zero_grad()
    return model, optimizer


@pytest.mark.parametrize("source", ["checkpoint", "whole.pt", "weights.pt", "weights.safetensors", "for sgd"])
def test_it_trains_on_at_the_scripts_rate_with_the_moments_that_the_source_has(source, trained, tmp_path):
    kind = torch.optim.SGD if source == "for sgd" else torch.optim.Adam
    (model, optimizer), plain = build(1, kind, 0.01), build(2, kind, 0.01)
    replica, path = TorchReplica(model, optimizer), tmp_path / source
    weights, moments = (copy.deepcopy(each.state_dict()) for each in trained)
    if path.suffix:
        save = torch.save if path.suffix == ".pt" else safetensors.torch.save_file
        save({"model": weights, "optimizer": moments} if source == "whole.pt" else weights, path)
        sources.load_file(replica, optimizer, path)
    else:
        sources.load_checkpoint(replica, TorchReplica(*trained).save(), 7)
    plain[0].load_state_dict(weights)
    if source in ("checkpoint", "whole.pt"):
        plain[1].load_state_dict(moments)
        plain[1].param_groups[0]["lr"] = 0.01

    replica.apply(np.ones(replica.spec.elements, "f4"), 0.0)
    step_plainly(*plain)
    torch.testing.assert_close(model.state_dict(), plain[0].state_dict())


@pytest.mark.parametrize(
    ("content", "words"),
    [
        (b"", "Cannot read"),
        (b"not weights", "Cannot read"),
        ([1, 2], "holds a list"),
        ({"state_dict": {}}, "0.bias is absent there"),
        (build(0, width=4)[0].state_dict(), r"0.bias is \[4\] there and \[3\] here"),
        (
            {"model": build(0)[0].state_dict(), "optimizer": build(0, torch.optim.SGD)[1].state_dict()},
            "moments",
        ),
    ],
)
def test_a_file_that_does_not_fit_is_refused_and_changes_nothing(content, words, tmp_path):
    model, optimizer = build(1)
    replica, path = TorchReplica(model, optimizer), tmp_path / "weights.pt"
    before = replica.digest()
    path.write_bytes(content) if isinstance(content, bytes) else torch.save(content, path)
    with pytest.raises(HeadraceError, match=words):
        sources.load_file(replica, optimizer, path)
    assert replica.digest() == before


@pytest.mark.parametrize("source", ["checkpoint", "file"])
def test_weights_alone_are_refused_if_the_optimizer_has_a_copy_of_the_scripts(source, tmp_path):
    (first := Script()).train(range(3), earlier := first.replica())
    torch.save(first.model.state_dict(), tmp_path / "weights.pt")
    replica = (script := SCRIPTS["lookahead"]()).replica()
    with pytest.raises(HeadraceError, match="keeps a copy"):
        if source == "file":
            sources.load_file(replica, script.optimizer, tmp_path / "weights.pt")
        else:
            sources.load_checkpoint(replica, earlier.save(), 3)


@pytest.mark.parametrize("name", ["lookahead", "lazy lookahead", "one scheduler for all"])
def test_a_file_gives_the_moments_wherever_the_optimizer_keeps_them(name, tmp_path):
    first, later, plain = scripts = [SCRIPTS[name]() for _ in range(3)]
    for each in scripts:
        each.scheduler = None
    first.train(range(7), replica := first.replica())
    torch.save(exported(replica), tmp_path / "whole.pt")
    sources.load_file(replica := later.replica(), later.optimizer, tmp_path / "whole.pt")
    later.train(range(7, 12), replica)
    plain.train(range(12))
    torch.testing.assert_close(later.model.state_dict(), plain.model.state_dict())


def test_moments_are_not_parted_from_a_count_that_is_kept_in_the_groups(tmp_path):
    class Counting(torch.optim.SGD):
        def step(self):
            self.param_groups[0]["k"] += 1
            super().step()

    first, later = scripts = Script(), Script()
    for each in scripts:
        each.optimizer = Counting([{"params": each.model.parameters(), "k": 0}], momentum=0.9)
    first.train(range(3), replica := first.replica())
    torch.save(exported(replica), tmp_path / "whole.pt")
    with pytest.raises(HeadraceError, match="running values"):
        sources.load_file(later.replica(), later.optimizer, tmp_path / "whole.pt")


@pytest.mark.parametrize("text", ["1", "0:latest", "x:3", "1:best", "1:model.pt", "1:-3"])
def test_a_mistyped_variable_is_refused(text, monkeypatch):
    monkeypatch.setenv("HEADRACE_RETRAIN", text)
    with pytest.raises(HeadraceError, match="HEADRACE_RETRAIN"):
        retraining.requested()


def scheduled(gamma, rate=0.1, **options):
    model, optimizer = build(0, rate=rate)
    scheduler = gamma and torch.optim.lr_scheduler.ExponentialLR(optimizer, gamma)
    return optimizer, TorchReplica(model, optimizer, scheduler, **options)


@pytest.mark.parametrize("is_unnumbered", [False, True])
@pytest.mark.parametrize(
    ("old_gamma", "gamma", "rate", "restart", "expected"),
    [
        (0.5, 0.5, 0.1, False, 0.1 / 8),
        (0.5, 0.5, 0.1, True, 0.1 / 2),
        (0.5, 1.0, 0.1, True, 0.1),
        (0.5, 0.5, 0.4, True, 0.2),
        (0.5, None, 0.3, False, 0.3),
        (None, None, 0.3, False, 0.3),
        (None, 0.5, 0.1, True, 0.1 / 2),
        (0.5, 1.0, 0.1, False, None),
        (0.5, 0.5, 0.4, False, None),
        (None, 0.5, 0.1, False, None),
    ],
)
def test_another_schedule_is_treated_alike_in_every_format(
    is_unnumbered, old_gamma, gamma, rate, restart, expected
):
    (_, old), (optimizer, new) = scheduled(old_gamma), scheduled(gamma, rate, restart_schedule=restart)
    mean = np.ones(old.spec.elements, "f4")
    for _ in range(2):
        old.apply(mean, 0.0)
    tree = old.state.tree()
    saved = snapshot.dumps(
        {part: tree[part] for part in ("model", "optimizer", "scheduler")} if is_unnumbered else tree
    )
    if expected is None:
        with pytest.raises(HeadraceError, match="restart_schedule=True"):
            sources.load_checkpoint(new, saved, 2)
        return
    sources.load_checkpoint(new, saved, 2)
    new.apply(mean, 0.0)
    assert optimizer.param_groups[0]["lr"] == expected


def changed(change):
    model, _ = build(0)
    model.to(torch.float64 if "double" in change else torch.float32)
    model[0].weight.requires_grad_("frozen" not in change)
    weights = [each for each in model.parameters() if each.requires_grad or "left out" not in change]
    weights = weights[::-1] if "reversed" in change else weights
    groups = [{"params": [each]} for each in weights] if "groups" in change else weights
    optimizer = torch.optim.Adam(groups, 0.1, amsgrad="amsgrad" in change)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
    return (
        model,
        optimizer,
        TorchReplica(model, optimizer, scheduler, ema_decay=0.9 if "ema" in change else None),
    )


def update(replica, times=1):
    for _ in range(times):
        replica.apply(np.arange(1, replica.spec.elements + 1, dtype=replica.spec.dtype), 0.0)


CHANGES = ["ema", "frozen", "double", "ema frozen double amsgrad"]


@pytest.mark.parametrize(
    ("before", "after", "source"),
    [
        *(("", each, source) for each in CHANGES for source in ("checkpoint", "format 6", "file")),
        *((each, "", "checkpoint") for each in (*CHANGES, "frozen, left out", "reversed")),
        ("", "frozen, left out", "checkpoint"),
        ("", "amsgrad", "file"),
    ],
)
def test_the_same_kind_of_optimizer_goes_on_with_its_moments_and_schedule(before, after, source, tmp_path):
    (old_model, old_optimizer, old), (model, optimizer, new) = changed(before), changed(after)
    update(old, 3)
    if source == "file":
        torch.save(exported(old), tmp_path / "whole.pt")
        sources.load_file(new, optimizer, tmp_path / "whole.pt")
    else:
        tree = {k: v for k, v in old.state.tree().items() if k != "optimized" or source == "checkpoint"}
        sources.load_checkpoint(new, snapshot.dumps(tree), 3)
    moments = (
        o.state[m[1].weight]["exp_avg"].float() for o, m in [(optimizer, model), (old_optimizer, old_model)]
    )
    assert torch.equal(*moments)
    update(new)
    assert optimizer.state[model[1].weight]["step"] == 4
    assert optimizer.param_groups[0]["lr"] == 0.1 / (2 if source == "file" else 16)
    (joiner := changed(after)[2]).load(new.save())
    assert joiner.digest() == new.digest()


def test_moments_that_cannot_be_told_to_their_weights_are_refused(tmp_path):
    update(old := changed("")[2])
    with pytest.raises(HeadraceError, match="other groups"):
        sources.load_checkpoint(changed("groups")[2], old.save(), 1)
    torch.save(exported(old), tmp_path / "whole.pt")
    _, optimizer, new = changed("reversed")
    with pytest.raises(HeadraceError, match="do not fit"):
        sources.load_file(new, optimizer, tmp_path / "whole.pt")


@pytest.mark.parametrize("kind", [torch.optim.Adam, torch.optim.RMSprop, torch.optim.Adafactor])
@pytest.mark.parametrize("converted", [[0], [1], [2], [0, 1, 2]])
def test_each_moment_follows_the_dtype_of_its_own_weight(kind, converted):
    def script(doubled):
        model = nn.ParameterList(
            torch.ones(shape, dtype=torch.float64 if number in doubled else torch.float32)
            for number, shape in enumerate([(2, 2), (2, 2), ()])
        )
        for number, weight in enumerate(model):
            weight.requires_grad_(not doubled or number in doubled)
        return model, (optimizer := kind(model.parameters())), TorchReplica(model, optimizer)

    (*_, old), (model, optimizer, new) = script([]), script(converted)
    update(old, 2)
    sources.load_checkpoint(new, old.save(), 2)
    for weight in model:
        assert {each.dtype for key, each in optimizer.state[weight].items() if key != "step"} == {
            weight.dtype
        }


@pytest.mark.parametrize(("before", "after"), [("ema", "ema frozen"), ("ema frozen", "ema")])
def test_the_average_outlasts_a_layer_that_is_frozen_or_unfrozen(before, after):
    def means(replica):
        average = replica.state.tree()["average"]
        assert average["updates"] == 3
        return {name: average["means"][place] for name, place in average["places"].items()}

    (model, _, old), new = changed(before), changed(after)[2]
    update(old, 3)
    sources.load_checkpoint(new, old.save(), 3)
    expected = model.state_dict() | means(old)
    torch.testing.assert_close(means(new), {name: expected[name] for name in means(new)})


@pytest.mark.parametrize("name", ["weights.pt", "weights.safetensors"])
def test_a_file_with_a_bad_sector_is_refused_before_it_is_mapped(name, trained, tmp_path, monkeypatch):
    class BadSector(io.FileIO):
        def read(self, nbytes):
            raise OSError(errno.EIO, "Input/output error")

    save = torch.save if name.endswith(".pt") else safetensors.torch.save_file
    save(trained[0].state_dict(), path := tmp_path / name)
    replica = TorchReplica(*trained)
    with pytest.raises(HeadraceError, match="Input/output error"), monkeypatch.context() as patch:
        patch.setattr(type(path), "open", lambda path, mode: BadSector(path))
        sources.load_file(replica, trained[1], path)


@pytest.mark.parametrize("name", ["weights.pt", "weights.safetensors"])
def test_a_file_that_goes_bad_during_its_load_does_no_harm(name, trained, tmp_path, monkeypatch):
    """It is overwritten, which shows a mapping as a bad sector would, but does not kill the test."""
    save = torch.save if name.endswith(".pt") else safetensors.torch.save_file
    save(trained[0].state_dict(), path := tmp_path / name)
    model, optimizer = build(7)
    load_tree = (replica := TorchReplica(model, optimizer)).load_tree

    def load_later(tree):
        with path.open("r+b") as file:
            file.write(bytes(path.stat().st_size))
        load_tree(tree)

    monkeypatch.setattr(replica, "load_tree", load_later)
    sources.load_file(replica, optimizer, path)
    torch.testing.assert_close(model.state_dict(), trained[0].state_dict(), rtol=0, atol=0)


def test_a_layer_that_is_unfrozen_gets_no_other_layers_moments_from_a_file(tmp_path):
    def script(layer):
        model = nn.Sequential(nn.Linear(3, 3), nn.Linear(3, 3)).requires_grad_(False)
        optimizer = torch.optim.Adam(model[layer].requires_grad_().parameters())
        return TorchReplica(model, optimizer), optimizer

    first, _ = script(0)
    first.apply(np.ones(first.spec.elements, "f4"), 0.0)
    parts = parts_of(Commit, lambda _: first.save(), ["model", "optimizer", "optimized"])
    torch.save(parts, path := tmp_path / "whole.pt")
    for layer in 0, 1:
        replica, optimizer = script(layer)
        sources.load_file(replica, optimizer, path)
        assert any(state["exp_avg"].any() for state in optimizer.state.values() if state) == (layer == 0)
