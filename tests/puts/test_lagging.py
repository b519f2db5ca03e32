"""A run that lags goes on with copies of its boxes. Nothing of a put may then be read from the ring."""

from dataclasses import replace
from math import inf

import pytest

from tests.puts import cases
from tests.puts.cases import CASES, KIND
from tests.puts.play import Feeders, judge


@pytest.mark.parametrize("name", [name for name, case in CASES.items() if case["domain"]])
def test_particles_weights_and_shared_arrays_leave_the_ring_with_their_box(name):
    case, feeders = replace(CASES[name], asks=False), Feeders(2)
    feeders.keep_rate = case.keep_rate
    ranks = [feeders.rank(number, number % 2, **case.declared) for number in range(case.ranks)]
    feeders.run(1)
    for step in range(case.steps):
        for number, rank in enumerate(ranks):
            rank.put(step, KIND, cases.put(case, number, step, is_stale=False))
            feeders.run(0.01)
            for feeder in feeders.feeders:
                for source in feeder.sources:
                    feeder.spanning.move_out(source.reader, inf, inf)
                    source.reader._ring.data[:] = 0
    for rank in ranks:
        rank.close("finished")
    judge(case, feeders)
