"""Retrains from any source, amid every kind of fault: see retraining.py."""

import pytest

from tests.simulator.scenario import RETRAINED
from tests.simulator.story import check_seeds


@pytest.mark.parametrize("first", RETRAINED[:40:10])
def test_every_promise_holds_through_retrains(first):
    check_seeds(range(first, first + 10), must_see=("used", "retrains", "rolled_back"))
