"""A setting that the script keeps and changes acts as in plain PyTorch, through repeats and a resume."""

import numpy as np
import pytest
import torch
from torch import nn, optim

from headrace.storage import snapshot
from headrace.trainer.state.replica import TorchReplica
from headrace.trainer.state.step_hooks import StepHooks


def rate():
    return {"lr": torch.tensor(0.1)}


def from_a_table():
    return {"table": (table := torch.tensor([0.1, 0.2, 0.3])), "lr": table[0]}


# What the script keeps, and what it does with that and a group before each step.
HABITS = {
    "fills its rate": (rate, lambda own, group, n: own["lr"].fill_(0.1 * 0.9**n)),
    "decays its rate": (rate, lambda own, group, n: own["lr"].mul_(0.9)),
    "fills the group's": (rate, lambda own, group, n: group["lr"].fill_(0.1 * 0.9**n)),
    "scales its first rate": (rate, lambda own, group, n: group.update(lr=own["lr"] * 0.9**n)),
    "cycles through a table": (from_a_table, lambda own, group, n: group.update(lr=own["table"][n % 3])),
    "tensors for betas": (
        lambda: {"betas": (torch.tensor(0.9), torch.tensor(0.99))},
        lambda own, group, n: own["betas"][0].mul_(0.9),
    ),
    "a list of betas": (lambda: {"betas": [0.9, 0.99]}, lambda own, group, n: own["betas"].reverse()),
    "an array": (
        lambda: {"betas": np.array([0.9, 0.99])},
        lambda own, group, n: own["betas"].put(0, 0.5**n / 2),
    ),
}


class Script:
    def __init__(self, habit, joins=True, **others):
        make, self._change = HABITS[habit]
        torch.manual_seed(0)
        self.model, self.own = nn.Linear(3, 1, bias=False), make() | others
        settings = {name: value for name, value in self.own.items() if name != "table"}
        self.optimizer = optim.Adam([{"params": [self.model.weight], **settings}])
        self.replica = joins and TorchReplica(self.model, self.optimizer, hooks=StepHooks(self._before))

    def _before(self, _):
        self._change(self.own, self.optimizer.param_groups[0], self._step)

    def train(self, steps):
        for self._step in steps:
            mean = np.random.default_rng(self._step).standard_normal(4).astype("f4")
            if self.replica:
                self.replica.keep_copy()
                self.replica.apply(mean, 1.0)
                self.replica.repeat(mean, 1.0)
            else:
                self.model.weight.grad = torch.from_numpy(mean[None, :3])
                self._before(None)
                self.optimizer.step()
        return self


@pytest.mark.parametrize("habit", HABITS)
def test_it_gives_plain_pytorchs_bits(habit):
    plain, resumed = Script(habit, joins=False).train(range(9)), Script(habit)
    resumed.replica.load(saved := Script(habit).train(range(5)).replica.save())
    assert resumed.replica.save() == saved
    assert torch.equal(resumed.train(range(5, 9)).model.weight, plain.model.weight)
    assert snapshot.digest(resumed.own) == snapshot.digest(plain.own)


def test_a_resume_with_another_rate_keeps_hold_of_that():
    resumed = Script("decays its rate", lr=torch.tensor(0.5))
    resumed.replica.load(Script("decays its rate").train(range(3)).replica.save())
    resumed.train([3, 4])
    assert resumed.optimizer.param_groups[0]["lr"] is resumed.own["lr"]
    assert resumed.own["lr"].item() == pytest.approx(0.5 * 0.9**2)


@pytest.mark.parametrize("habit", ["fills its rate", "scales its first rate"])
def test_a_checkpoint_of_format_6_goes_on_with_the_scripts_schedule(habit):
    older = Script(habit).train(range(1 if habit == "fills its rate" else 4)).replica.state.tree()
    del older["shared_settings"]
    (resumed := Script(habit)).replica.load(snapshot.dumps(older))
    assert resumed.train([4]).optimizer.param_groups[0]["lr"].item() == pytest.approx(0.1 * 0.9**4)


def test_a_rate_that_had_moved_on_in_format_6_is_rejoined_once_the_script_writes_to_it():
    older = Script("fills the group's").train(range(4)).replica.state.tree()
    del older["shared_settings"]
    resumed, joiner = Script("fills its rate"), Script("fills its rate")
    resumed.replica.load(snapshot.dumps(older))
    joiner.replica.load(resumed.replica.save())
    for each in resumed, joiner:
        assert each.train([4, 5]).optimizer.param_groups[0]["lr"].item() == pytest.approx(0.1 * 0.9**5)
