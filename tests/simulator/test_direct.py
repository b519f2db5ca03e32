"""The simulator's steps are too small to skip the second hop, so here the threshold is scaled down too."""

import pytest

from headrace.feeder import sender
from headrace.stager.samples.shuffle import Shuffler
from tests.simulator.scenario import BLOCK_BYTES
from tests.simulator.story import simulate

SEEDS, CHUNK = 60, 10  # 16 and 40 once left a trainer without samples


@pytest.mark.parametrize("first", range(0, SEEDS, CHUNK))
def test_every_promise_holds_with_direct_blocks(first, monkeypatch):
    monkeypatch.setattr(sender, "MIN_DIRECT_BYTES", BLOCK_BYTES // 2)
    monkeypatch.setattr(sender, "MAX_DIRECT_BYTES", 8 * BLOCK_BYTES)
    check_seeds(first, monkeypatch)


@pytest.mark.parametrize("first", range(0, 2 * CHUNK, CHUNK))
def test_every_promise_holds_with_the_short_turns_of_many_feeders(first, monkeypatch):
    monkeypatch.setattr(sender, "DIRECT_FROM_FEEDERS", 1)
    monkeypatch.setattr(sender, "SHORT_TURN_BYTES", sender.SHORT_TURN_BLOCKS * BLOCK_BYTES)
    check_seeds(first, monkeypatch)


def check_seeds(first, monkeypatch):
    choices, choose = [], Shuffler._wants_more
    monkeypatch.setattr(Shuffler, "_wants_more", lambda self: choices.append(choose(self)) or choices[-1])
    results = [simulate(seed) for seed in range(first, first + CHUNK)]
    assert {result.seed: result.violations for result in results if result.violations} == {}
    assert set(choices) == {True, False}
