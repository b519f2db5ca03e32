"""`status` names the part of a script that most delays its rounds, by a clock that the test moves."""

from functools import partial
from itertools import count
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest
import torch
from torch import nn, optim

from headrace.core.monitoring.measures import CostlyLine
from headrace.trainer.loop import costly_lines
from headrace.trainer.optimizer import rules
from headrace.trainer.state.replica import TorchReplica
from headrace.watch import terminal
from tests.needs import needs_pytorch

pytestmark = pytest.mark.skipif(not rules.NATIVE, reason="the kernel is for x86-64 with AVX2")


@pytest.fixture(autouse=True)
def each_timing_takes_a_second(monkeypatch):
    needs_pytorch("2.7", "Stepping in pieces")
    monkeypatch.setattr(costly_lines, "time", SimpleNamespace(monotonic=count().__next__))


def look(*_):
    pass


def by_hand(weight):
    weight.grad = torch.ones_like(weight)


def clipped(weight):
    weight.sum().backward()
    nn.utils.clip_grad_norm_(weight, 1)


def worst(kind=optim.Adam, change=look, gradient=lambda weight: weight.sum().backward()):
    model = nn.ParameterList([torch.ones(1 << 20)])
    change(optimizer := kind(model.parameters()))
    replica = TorchReplica(model, optimizer)
    vector, found = np.zeros(replica.spec.elements, "f4"), []
    for _ in range(costly_lines.GRADIENTS + 2):
        replica.begin_gradient(Mock(slot=lambda: (vector, 1)))
        gradient(model[0])
        assert replica.write_gradient(vector, 1) and replica.gradient_stands()
        found.append(replica.costs.worst())
        replica.apply(vector, 1.0)
    assert found[0] is None  # the trial does not count
    return found[-1]


def replace_step(optimizer):
    optimizer.step = lambda step=optimizer.step: step()


@pytest.mark.parametrize(
    ("script", "words"),
    [
        (
            {"change": lambda each: each.register_step_pre_hook(look)},
            "the step hook look (test_costly_lines.py:",
        ),
        ({"change": lambda each: each.register_step_post_hook(partial(look, 1))}, "the step hook look ("),
        ({"change": replace_step}, "its replacement by <lambda> (test_costly_lines.py:"),
        ({"kind": partial(optim.Adam, amsgrad=True)}, "because of amsgrad=True"),
        ({"kind": partial(optim.SGD, momentum=0.9, nesterov=True)}, "because of nesterov=True"),
        ({"kind": partial(optim.Adam, lr=torch.tensor(0.1))}, "a rate that is a tensor"),
        ({"kind": optim.RMSprop}, "its class RMSprop"),
        ({"gradient": by_hand}, "does not come from a plain `backward`"),
        ({"gradient": clipped}, "pass clip_norm"),
    ],
)
def test_it_names(script, words):
    found = worst(**script)
    assert words in found.what and found.seconds == 1


def test_a_plain_loop_has_none():
    assert worst() is None


def test_one_slow_version_does_not_count_and_a_mended_script_is_forgotten():
    costs, found = costly_lines.CostlyLines(), []
    for is_slow in (1, 0, 0, 0, 0, 1, 1, 1, 0, 0, 0):
        with costs.timing("a hook" * is_slow):
            pass
        found.append(costs.worst())
    assert found == [None] * 7 + [CostlyLine("a hook", 1)] * 3 + [None]


def test_the_terminal_shows_the_costliest_of_all_trainers():
    cells = [{"state": "training", "costly_line": {"what": f"hook {ms}", "ms": ms}} for ms in (8.0, 31.2)]
    row = [{"devices": [], **cell} for cell in (*cells, {"state": "training"})]
    seen = {"trainer_states": {}, "grid": [row], "time_shares": {}, "shared": []}
    assert str([*terminal._trainers(seen, 80)][-1]) == "31 ms a version: hook 31.2"
