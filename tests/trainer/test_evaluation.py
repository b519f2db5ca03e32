"""An evaluation leaves the replica as it was, whatever the user's function does."""

import copy
import random
import time

import numpy as np
import pytest
import torch

from headrace.core.errors import HeadraceError
from headrace.core.host import NOTHING
from headrace.core.messages import BatchRef, EvalBatch, EvalLoss, Keep
from headrace.core.settings.config import TrainingSettings
from headrace.trainer.loop.driver import ReplicaDriver
from headrace.trainer.loop.evaluation import evaluator_for
from headrace.trainer.state.replica import TorchReplica

X = torch.arange(12.0).view(4, 3)


@pytest.fixture
def model():
    model = torch.nn.Sequential(torch.nn.Linear(3, 3), torch.nn.BatchNorm1d(3), torch.nn.Dropout(0.5))
    model[2].eval()
    return model


def sit(model, evaluate, version=20):
    """The scores that a trainer at version 20 sends for an evaluation."""
    replica, sent = TorchReplica(model, torch.optim.SGD(model.parameters(), 0.1)), []
    evaluator = evaluator_for(model, evaluate, TrainingSettings(held_out_share=0.1))
    driver = ReplicaDriver(1, "t", replica, time.monotonic, lambda ref, memory: X, None, evaluator)
    driver.connected(sent.append, NOTHING, pins=False)
    driver.want(4)
    driver.on_message(Keep(20, replica.digest()), NOTHING)
    driver.on_message(EvalBatch(version, [BatchRef(0, [], {})]), NOTHING)
    return [message for message in sent if isinstance(message, EvalLoss)]


def test_it_runs_in_eval_mode_and_puts_each_layer_back(model):
    expected = float(copy.deepcopy(model).eval().requires_grad_(False)(X).mean())
    (score,) = sit(model, lambda x: model(x).mean())
    assert (score.version, score.results) == (20, [(pytest.approx(expected), ())])
    assert [module.training for module in model.modules()] == [True, True, True, False]


def test_buffers_and_gradients_that_it_touches_are_put_back(model):
    def evaluate(x):
        with torch.enable_grad():
            (loss := model.train()(x).square().mean()).backward()
        return loss

    assert len(sit(model, evaluate)) == 1
    assert int(model[1].num_batches_tracked) == 0 and not model[1].running_mean.any()
    assert all(parameter.grad is None for parameter in model.parameters())
    assert not model[2].training


def test_training_draws_the_same_random_numbers_with_an_evaluation_as_without(model):
    def seed():
        for seeder in (random.seed, np.random.seed, torch.manual_seed):
            seeder(7)

    def draw(_=None):
        return random.random() + np.random.random() + torch.rand(()).item()

    seed()
    without = draw()
    seed()
    assert len(sit(model, draw)) == 1
    assert draw() == without


def test_an_evaluation_for_another_version_is_not_taken(model):
    assert sit(model, lambda x: 1 / 0, version=0) == []


def test_mistakes_are_named(model):
    with pytest.raises(HeadraceError, match="changed the weights"):
        sit(model, lambda x: model[0].weight.add_(1).sum())
    with pytest.raises(TypeError, match="one number"):
        sit(model, model)
    with pytest.raises(ZeroDivisionError):
        sit(model, lambda x: 1 / 0)
    assert model.training


def test_buffers_that_are_not_persistent_are_put_back_too(model):
    for layer in model:
        layer.register_buffer("scale", torch.ones(2), persistent=False)
    model.register_buffer("constant", torch.ones(1).expand(3), persistent=False)
    model[2].length = 2

    def evaluate(x):
        model[0].scale += 1
        model[1].scale.data.mul_(2)
        model[2].scale, model[2].length = torch.zeros(5), 5  # a cache
        return 0.0

    assert len(sit(model, evaluate)) == 1
    assert [layer.scale.tolist() for layer in model] == [[1, 1]] * 3 and model[2].length == 2


@pytest.mark.parametrize("how", ["in place", "with a new attribute", "by its parent"])
def test_a_cache_that_an_evaluation_fills_is_not_left_empty_and_marked_as_full(model, how):
    layer, keeper = model[0], model if how == "by its parent" else model[0]
    layer.register_buffer("cache", torch.zeros(2) if how == "in place" else None, persistent=False)
    if how != "with a new attribute":
        keeper.is_full = False

    def cached():
        if not getattr(keeper, "is_full", False):
            layer.cache, keeper.is_full = layer.cache.fill_(1) if how == "in place" else torch.ones(2), True
        return layer.cache

    assert len(sit(model, lambda x: cached().sum())) == 1
    assert not getattr(keeper, "is_full", False) and cached().tolist() == [1, 1]


@pytest.mark.filterwarnings("ignore:The given NumPy array is not writable")
def test_a_constant_buffer_is_not_written_to(model, tmp_path):
    np.save(tmp_path / "grid.npy", [1.0, np.nan])
    grid = torch.from_numpy(np.load(tmp_path / "grid.npy", mmap_mode="r"))
    for number, each in enumerate([grid, torch.ones(2).to(torch.float8_e5m2)]):
        model.register_buffer(f"constant{number}", each, persistent=False)

    def evaluate(x):
        model.last_input = x
        return 0.0

    assert len(sit(model, evaluate)) == 1 and model.last_input is X


def test_a_layer_with_two_parents_keeps_its_own_mode():
    shared = torch.nn.Dropout()
    model = torch.nn.Sequential(*(torch.nn.Sequential(torch.nn.Linear(3, 3), shared) for _ in range(2)))
    shared.eval()
    assert sit(model, lambda x: model(x).mean()) and model.training and not shared.training
