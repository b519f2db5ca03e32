"""A checkpoint holds all of a replica's state, or the replica is refused with the fix."""

import enum
from functools import partial

import numpy as np
import pytest
import torch
from torch import nn, optim
from torch.optim import lr_scheduler as schedules

from headrace import HeadraceError
from headrace.cli.weights import write_weights
from headrace.core.stored.records import Commit, Decision, FileRef
from headrace.core.transfer.chunks import WHOLE
from headrace.ledger.ledger import parts_of
from headrace.storage import snapshot
from headrace.trainer.state.replica import TorchReplica


def update(replica, *versions):
    for version in versions:
        mean = np.random.default_rng(version).standard_normal(replica.spec.elements).astype("f4")
        replica.apply(mean, 1.0, 0, Decision(version))


class Stage(enum.Enum):
    WARM, COOL = 1, 2


class Ways(enum.Flag):
    UP, DOWN = 1, 2


class Staged(schedules.LRScheduler):
    def __init__(self, optimizer, first, later, at):
        self.stage, self.change = first, lambda: later if self.last_epoch == at else self.stage
        super().__init__(optimizer)

    def get_lr(self):
        self.stage = self.change()
        return [0.1]


def staged(first, later, at=5):
    optimizer = optim.SGD((model := nn.Linear(2, 2)).parameters(), 0.1)
    return (scheduler := Staged(optimizer, first, later, at)), TorchReplica(model, optimizer, scheduler)


@pytest.mark.parametrize(
    ("first", "later"),
    [(Stage.WARM, Stage.COOL), (None, Stage.COOL), (Ways(0), Ways.UP | Ways.DOWN), ({}, {Stage.COOL: 1})],
)
def test_an_enum_is_saved(first, later):
    (_, replica), (scheduler, joiner) = staged(first, later), staged(first, later)
    update(replica, *range(1, 8))
    joiner.load(replica.save())
    assert scheduler.stage == later and joiner.digest() == replica.digest()
    scheduler.stage = first
    assert joiner.digest() != replica.digest()


class Counting:
    def __init__(self):
        self.calls = 0

    def __call__(self):
        self.calls += 1


def counting():
    calls = 0

    def count():
        nonlocal calls
        calls += 1

    return count


@pytest.mark.parametrize(
    "stateful", [Counting(), Counting().__call__, partial(Counting()), counting(), nn.Linear(1, 1)]
)
def test_a_callable_with_state_of_its_own_is_refused_at_the_start(stateful):
    with pytest.raises(HeadraceError, match=r"callable with state of its own.*put its attributes"):
        staged(stateful, stateful)


@pytest.mark.parametrize("code", [abs, np.cos, torch.tanh, nn.Tanh(), nn.Linear, partial(pow, 2), torch.half])
def test_code_that_stays_as_it_is_is_accepted(code):
    update(staged(code, code)[1], *range(1, 8))


@pytest.mark.parametrize(
    "pair", [(abs, round), (None, abs), (partial(pow, 2), partial(pow, 3)), (torch.half, torch.float)]
)
def test_code_that_is_replaced_is_refused_before_it_could_be_saved(pair):
    with pytest.raises(HeadraceError, match="was replaced"):
        staged(*pair, at=2)
    _, replica = staged(*pair)
    update(replica, *range(1, 5))
    with pytest.raises(HeadraceError, match="was replaced"):
        update(replica, 5)


def test_parameters_outside_the_model_can_be_read_from_a_checkpoint():
    model, viscosity = nn.Linear(2, 2), nn.Parameter(torch.zeros(3))
    replica = TorchReplica(model, optim.Adam([*model.parameters(), viscosity]))
    update(replica, 1)
    commit = Commit(FileRef("checkpoint", 1, 0, 0), 0, 0.0)
    (saved,) = parts_of(commit, lambda _: replica.save(), ["outside"])["outside"].values()
    assert saved.any() and torch.equal(saved, viscosity)


class Versioned(nn.Linear):
    _version = 3

    def _load_from_state_dict(self, entries, prefix, metadata, *others):
        self.loaded_version = metadata.get("version")
        super()._load_from_state_dict(entries, prefix, metadata, *others)


@pytest.mark.parametrize("part", ["model", "ema"])
def test_an_export_has_its_modules_versions(part, tmp_path):
    model = nn.Sequential(Versioned(2, 2))
    replica = TorchReplica(model, optim.Adam(model.parameters()), ema_decay=0.9)
    update(replica, 1)
    commit = Commit(FileRef("checkpoint", 1, 0, 0), 0, 0.0)
    write_weights(parts_of(commit, lambda _: replica.save(), [part])[part], tmp_path / "model.pt")
    for weights in (torch.load(tmp_path / "model.pt", weights_only=True), replica.state.averaged()):
        (loaded := nn.Sequential(Versioned(2, 2))).load_state_dict(weights)
        assert loaded[0].loaded_version == 3

    older = snapshot.dumps({k: v for k, v in snapshot.loads(replica.save()).items() if k != "modules"})
    replica.load(older)
    assert parts_of(commit, lambda _: older, [part])[part].keys() == model.state_dict().keys()


FALLING = partial(schedules.ExponentialLR, gamma=0.9)


def test_a_checkpoint_from_before_enums_were_saved_is_refused_as_that():
    with pytest.raises(HeadraceError, match="before Enums were saved, and lacks the Stage"):
        staged(Stage.WARM, Stage.COOL)[1].load(staged(abs, abs)[1].save())


def test_a_forward_pass_on_another_thread_does_not_get_into_a_save():
    def pass_once(*_):
        if passes:
            model.steps = model.steps + passes.pop()

    (model := nn.Linear(2, 2)).register_buffer("steps", torch.zeros(()))
    replica, passes = (
        TorchReplica(model, optim.Adam(model.parameters()), averaged_buffers={"steps": "mean"}),
        [],
    )
    model.register_state_dict_pre_hook(pass_once)
    expected, room = replica.save(), np.empty(1 << 20, np.uint8)
    passes += [1, 1]  # while its entries are checked, and while they are read
    saving = replica.begin_save(WHOLE, room)
    saving.start()
    assert saving.wait() is not None and not passes
    assert room[: saving.nbytes].tobytes() == expected
