"""However many trainers have died with a put, the judge takes it for fatal only if it was poisoned."""

from collections import Counter

import pytest

from check.judge.reasons import Causes


@pytest.mark.parametrize(
    ("kind", "deaths", "is_true"), [("deadly", 5, True), ("deadly", 4, False), ("rows", 25, False)]
)
def test_only_a_poisoned_put_that_has_killed_is_fatal(kind, deaths, is_true):
    causes, put = object.__new__(Causes), (0, 0, 7, kind)
    causes.put_deaths = Counter({put: deaths})
    assert causes._happened((*put, 3), {"t": 1.0}, "fatal_put") == is_true
