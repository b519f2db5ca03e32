"""A failure makes suspects, an applied gradient acquits, and only a trial convicts: fresh or replayed."""

from collections import Counter
from random import Random

import pytest

from headrace.core.attempts import RankAttempt
from headrace.core.stored.records import Reason
from headrace.stager.samples.blocks import count_of
from tests.stager.test_non_finite import BAD, LAND, SOUND, Node, block_of, spoils, values_in


class MortalNode(Node):
    """Its trainer is started again after each death."""

    deaths = 0

    def put(self, step, ranks=12, samples=8, **more):
        for rank in range(ranks):
            self.buffer.add(*block_of(rank, step, [SOUND] * samples), 1, 0.0, **more)

    def train(self, batches, kills=lambda draws: False):
        for _ in range(batches):
            self._session.trainer = self.deaths + 1
            draws = self._batcher.draw(self._session, fill=True)[0]
            if kills(draws):
                self.deaths += 1
                self.buffer.give_back(draws)
                self.buffer.note_death(draws, self.deaths)
            else:
                self.outcomes["applied"] += 1
                self.buffer.mark_used(draws, self.outcomes["applied"])
                self.buffer.fatal_puts.note_lived(self._session.trainer)
            while self.buffer.is_busy or self.buffer.reservoir.chores:
                self.buffer.work()
                self.buffer.reservoir.chores.work()

    def lost(self):
        """By rank."""
        return Counter(draw.span.put.rank for draw in self.dropped for _ in range(draw.lo, draw.hi))


def with_a_past(ranks=12, samples=8):
    node = MortalNode()
    node.put(0, ranks, samples)
    node.train(20)
    assert node.buffer.reservoir.samples == ranks * samples
    return node


def has(step, ranks=range(10**6)):
    return lambda draws: any(d.span.put.step == step and d.span.put.rank in ranks for d in draws)


@pytest.mark.parametrize("in_a_row", [1, 2, 3, 6])
def test_deaths_of_other_causes_cost_no_replay(in_a_row):
    node = with_a_past(samples=4)
    for _ in range(10):
        node.train(in_a_row, lambda _: True)
        node.train(100)
    assert node.buffer.reservoir.samples == 48


def test_a_replay_that_kills_is_withheld_and_the_rest_of_its_block_is_not():
    node = with_a_past()
    node.train(300, lambda draws: any(d.span.put.rank == 3 and d.lo <= 2 < d.hi for d in draws))
    assert (node.deaths, node.buffer.reservoir.samples, node.dropped) == (3, 95, [])


def test_a_step_that_kills_only_when_replayed_costs_a_few_deaths_too():
    node = with_a_past(ranks=40)
    node.put(1, ranks=40)
    node.train(40)
    node.train(600, has(1))
    assert node.deaths <= 10 and node.buffer.reservoir.samples == 320 and not node.dropped


@pytest.mark.parametrize(("ranks", "most_deaths"), [(1, 5), (2, 5), (4, 6), (6, 7), (1000, 7)])
def test_a_deadly_step_costs_a_few_deaths_however_many_ranks_put_it(ranks, most_deaths):
    node = with_a_past()
    node.put(1, ranks)
    for step in range(2, 40):
        node.put(step)
        node.train(8, has(1))
    assert node.deaths <= most_deaths
    assert count_of(node.dropped) == 8 * ranks and all(has(1)([draw]) for draw in node.dropped)


@pytest.mark.parametrize("deadly", [{3}, {3, 4}, {0, 5, 9}])
def test_a_few_bad_ranks_do_not_convict_their_step(deadly):
    node = with_a_past()
    node.put(1)
    node.train(300, has(1, deadly))
    assert node.lost() == dict.fromkeys(deadly, 8) and node.deaths <= 5 * len(deadly)


def test_a_verdict_holds_for_ranks_that_come_late_but_not_for_a_repeat_of_the_step():
    node = with_a_past()
    for rank in range(12):
        node.buffer.add(*block_of(rank, 1, [SOUND] * 8), 1, 0.0, attempt=RankAttempt(1, rank))
        node.train(200 * (rank == 7), has(1))
    assert count_of(node.dropped) == 96 and not node.buffer.ready
    node.buffer.add(*block_of(20, 1, [SOUND] * 8), 1, 0.0, attempt=RankAttempt(2, 99))
    assert node.buffer.ready == 8


@pytest.mark.parametrize("odds", [0.2, 1.0])
def test_a_replay_with_nan_costs_no_sound_sample(odds):
    """The script crops at random, and so misses the NaN at times."""
    node, random = Node(), Random(0)
    node.run(range(10), lambda rank, _: [BAD if rank == 1 else SOUND] * 4, lambda _: False)
    node.run(range(10, 200), lambda *_: [SOUND] * 4, lambda draws: spoils(draws) and random.random() < odds)
    assert node.outcomes["refused"] > 3 and not node.dropped
    assert 200 * 48 - 40 <= node.buffer.reservoir.samples < 200 * 48


def test_a_replay_with_nan_is_found_among_masked_samples():
    node = MortalNode()
    node.run(range(2), lambda rank, _: [BAD if rank == 1 else LAND, *[LAND] * 3], lambda _: False)
    node.run(range(2, 100), lambda *_: [LAND] * 4)
    held = [block for block in node.buffer.reservoir.walk() if block.span.put.step < 2]
    assert sum(hi - lo for block in held for lo, hi in block.seen) >= 90
    assert node.outcomes["refused"] <= 8


@pytest.mark.parametrize("in_a_row", [1, 50])
def test_refusals_of_other_causes_cost_no_masked_replay(in_a_row):
    node = MortalNode()
    node.run(range(2), lambda *_: [LAND] * 4)
    for _ in range(10):
        for _ in range(in_a_row):
            node.buffer.discard(node._batcher.draw(node._session, fill=True)[0], Reason.NON_FINITE)
        node.train(100)
    assert node.buffer.reservoir.samples == 96


def test_sound_samples_outlive_nan_that_spreads_over_most_ranks():
    node = Node()
    node.run(range(60), lambda rank, step: [BAD if 0 < rank <= step - 10 else SOUND] * 4)
    assert values_in(node.dropped) and node.sound_lost == 0


def test_a_guilty_rank_is_named_with_its_first_step_that_was_refused():
    node = Node()
    node.run(range(60), lambda rank, step: [BAD if rank == 3 and step >= 20 else SOUND] * 4)
    assert node.buffer.strikes.guilty == {(3, "k"): 20}
