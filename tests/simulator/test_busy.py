"""Trainers that are busy for up to minutes, while others join, leave, die or go wrong: see busy.py."""

import pytest

from tests.simulator.scenario import BUSY
from tests.simulator.story import check_seeds


@pytest.mark.parametrize("first", BUSY[:12:6])
def test_every_promise_holds_with_busy_trainers(first):
    check_seeds(range(first, first + 6), must_see=("used", "join_while_busy", "restart_stagers_while_busy"))
