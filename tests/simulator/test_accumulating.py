"""Loops that compute only the first part of each batch, as `Trainer.accumulate` does, under faults."""

from functools import partial

import pytest

from headrace.protocol.replica.batches import between
from tests.simulator.story import simulate
from tests.simulator.training import TrainingLoop


@pytest.fixture
def shortened(monkeypatch) -> list[int]:
    """Grows by the samples that each batch gives back."""
    copy, layer, given_back = TrainingLoop._copy, TrainingLoop._layer, []

    def first_layer(loop, parts, work_s, number):
        if number == 1:
            whole = sum(len(part.span) for part in parts)
            samples = loop._process.random.randint(1, whole)
            given_back.append(whole - samples)
            loop.driver.hold_gradient()
            parts[:] = between(parts, 0, samples)
            loop.driver.release_gradient(samples)
            for call in "submit", "abandon":
                setattr(
                    loop.driver, call, partial(getattr(type(loop.driver), call), loop.driver, samples=samples)
                )
        layer(loop, parts, work_s, number)

    monkeypatch.setattr(TrainingLoop, "_copy", lambda *arguments: list(copy(*arguments)))
    monkeypatch.setattr(TrainingLoop, "_layer", first_layer)
    return given_back


@pytest.mark.parametrize("seed", range(6))
def test_every_promise_holds(shortened, seed):
    assert simulate(seed).violations == [] and sum(shortened) > 0
