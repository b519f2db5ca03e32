"""Seeds with a kind that spans ranks, and a bug that the checks must catch in them."""

import pytest

from headrace.feeder import loans
from tests.simulator.scenario import SPANNING
from tests.simulator.story import check_seeds, simulate

SEEDS, CHUNK = SPANNING[:16], 8
SHORT_OF_SLOTS = 9_000_053, 9_000_063, 9_000_130


@pytest.mark.parametrize("first", SEEDS[::CHUNK])
def test_every_promise_holds_with_samples_that_span_ranks(first):
    check_seeds(range(first, first + CHUNK), must_see=("used", "no_target", "faults"))


@pytest.mark.parametrize("seed", SHORT_OF_SLOTS)
def test_steps_that_lack_a_box_do_not_keep_a_small_rings_slots(seed):
    assert simulate(seed).violations == []


def test_a_box_that_is_lent_after_its_room_was_given_back_is_caught(monkeypatch):
    add = loans.Loans.add

    def free_at_once(self, ring, loan, *box):
        add(self, ring, loan, *box)
        if loan.copy:
            loan.copy._on_unused()

    monkeypatch.setattr(loans.Loans, "add", free_at_once)
    assert any("not those that were put" in said for seed in SEEDS for _, said in simulate(seed).violations)
