"""Seeds whose ranks put whole arrays, and bugs that the checks must catch in them."""

import pytest

from headrace.core.samples import Holdout
from headrace.core.stored.records import Reason
from headrace.feeder.windows import WholeCopy, Windows
from headrace.stager.samples.replay_buffer import ReplayBuffer
from tests.simulator.scenario import CUTTING_FROM
from tests.simulator.story import NEXT_VERSION_S, check_seeds, simulate

SEEDS, CHUNK = range(CUTTING_FROM, CUTTING_FROM + 40), 10
HEALED_BEFORE_HELD_OUT_PAIRS = 2114402


@pytest.mark.parametrize("first", SEEDS[::CHUNK])
def test_every_promise_holds_with_whole_arrays(first):
    check_seeds(range(first, first + CHUNK), must_see=("used", "no_target", "faults"))


@pytest.fixture
def _long_stretch(monkeypatch):
    """It bars every pair from step 1 to 10."""
    has = Holdout._has
    monkeypatch.setattr(
        Holdout,
        "_has",
        lambda self, put, step: step >= 1 if step <= 10 else step > 20 and has(self, put, step),
    )


@pytest.mark.usefixtures("_long_stretch")
def test_a_run_recovers_once_its_ranks_are_past_several_held_out_pairs():
    result = simulate(HEALED_BEFORE_HELD_OUT_PAIRS)
    assert result.violations == []
    assert result.recovery_s > NEXT_VERSION_S


@pytest.mark.usefixtures("_long_stretch")
def test_a_run_that_gives_up_more_steps_than_those_pairs_bar_gives_a_false_reason(monkeypatch):
    splits = Holdout.splits
    monkeypatch.setattr(Holdout, "splits", lambda self, put, *how: splits(self, put, *how) or put.step > 10)
    ((_, sentence),) = simulate(HEALED_BEFORE_HELD_OUT_PAIRS).violations
    assert sentence.startswith("P1") and "reason='held_out_overlap'" in sentence


@pytest.mark.usefixtures("_long_stretch")
def test_a_run_that_trains_on_nothing_after_those_pairs_has_not_recovered(monkeypatch):
    add = ReplayBuffer.add
    monkeypatch.setattr(
        ReplayBuffer, "add", lambda self, span, *how: span.put.step > 10 or add(self, span, *how)
    )
    ((_, sentence),) = simulate(HEALED_BEFORE_HELD_OUT_PAIRS).violations
    assert "after 3 s without a fault, no new version" in sentence


def a_target_is_freed_before_its_pair_is_cut(patch):
    patch.setattr(WholeCopy, "add_target", lambda self, target: self.targets.append(target))


def a_step_gives_up_just_before_its_target(patch):
    reach = Windows.reach
    patch.setattr(Windows, "reach", lambda self, incarnation, step: reach(self, incarnation, step + step % 2))


def the_stop_is_blamed_for_a_rank_that_ended_before_it(patch):
    give_up = Windows.give_up

    def blame(self, *reason, **before):
        give_up(self, *reason, **before) if before else give_up(self, Reason.RUN_ENDED)

    patch.setattr(Windows, "give_up", blame)


@pytest.mark.parametrize(
    ("bug", "words"),
    [
        (a_target_is_freed_before_its_pair_is_cut, "not those that were put"),
        (a_step_gives_up_just_before_its_target, "untrue"),
        (the_stop_is_blamed_for_a_rank_that_ended_before_it, "run_ended"),
    ],
)
def test_a_planted_bug_is_caught(monkeypatch, bug, words):
    bug(monkeypatch)
    assert any(words in sentence for seed in SEEDS for _, sentence in simulate(seed).violations)
