"""Seeds whose samples have several targets, and bugs that the checks must catch in them."""

import pytest

from headrace.core.samples import Holdout
from headrace.feeder.windows import WholeCopy
from tests.simulator.scenario import WINDOWS_FROM
from tests.simulator.story import check_seeds, simulate

SEEDS, CHUNK = range(WINDOWS_FROM + 1, WINDOWS_FROM + 21), 10
HEALED_AMID_A_STRETCH = (2500051, 2500075, 2500180, 2500374)


@pytest.mark.parametrize("first", SEEDS[::CHUNK])
def test_every_promise_holds_with_windows(first):
    check_seeds(range(first, first + CHUNK), must_see=("used", "no_target", "held_out_overlap", "faults"))


@pytest.mark.parametrize("seed", HEALED_AMID_A_STRETCH)
def test_a_run_recovers_once_its_ranks_are_past_a_long_held_out_stretch(seed):
    assert simulate(seed).violations == []


def the_targets_come_in_the_wrong_order(patch):
    add_target = WholeCopy.add_target

    def add_first(self, target):
        add_target(self, target)
        self.targets.insert(0, self.targets.pop())

    patch.setattr(WholeCopy, "add_target", add_first)


def a_window_may_reach_into_held_out_steps(patch):
    patch.setattr(Holdout, "splits", lambda *_: False)


@pytest.mark.parametrize(
    ("bug", "words"),
    [
        (the_targets_come_in_the_wrong_order, "not those that were put"),
        (a_window_may_reach_into_held_out_steps, "partly held out"),
    ],
)
def test_a_planted_bug_is_caught(monkeypatch, bug, words):
    bug(monkeypatch)
    assert any(words in sentence for seed in SEEDS for _, sentence in simulate(seed).violations)
