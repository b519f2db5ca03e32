"""The order of a rank's starts, whatever each node's clock shows, and whichever leader hears of them."""

from random import Random

from headrace.core.stored.records import EventBatch, Joined, Sighting
from headrace.protocol.log.log_state import LogState
from headrace.protocol.log.starts import MOST_NUMBERS
from headrace.protocol.run.rank_order import RankOrder


class Leaders:
    def __init__(self):
        self.log_state = LogState()
        self.log_state.enter(Joined(1, "feeder", ""))
        self.change()

    def change(self):
        self.log_state = LogState.unpack(self.log_state.pack())
        self.order = RankOrder(self.log_state)

    def hear(self, seen):
        """Returns the rank's state, and whether that is in doubt."""
        batch = self.order.settle(EventBatch(1, 1, b"", {}, [], [], False, sightings=(seen,)))
        self.log_state.enter(batch)
        self.log_state.segments += 1
        running, _, failed = self.log_state.attendance.ranks
        state = "failed" if seen.rank in failed else "running" if seen.rank in running else "finished"
        return state, bool(batch.unordered_ranks)


def last_word(random, nodes, number, changes=0.0):
    """Five starts, whose news is held up and interleaved. Returns how the last went, and the conclusion."""
    clocks, starts = [random.uniform(0, 3e7) for _ in range(nodes)], []
    for start in range(1, 6):
        node, news = random.randrange(nodes), random.choice(("finished", "failed", "running"))
        clocks[node] += random.uniform(2, 100)  # so the others' have stood still
        where = number(start), node
        starts.append([Sighting(0, start, start, "running", *where, clocks[node])])
        if news != "running":  # or else its node was lost
            starts[-1].append(Sighting(0, start, start, news, *where, clocks[node] + 1, continues=True))
    leaders = Leaders()
    while starts := [each for each in starts if each]:
        if random.random() < changes:
            leaders.change()
        conclusion = leaders.hear(random.choice(starts).pop(0))
    return news, conclusion


def test_the_highest_number_is_the_latest_in_any_order_of_arrival_and_under_any_leader():
    for seed in range(500):
        news, conclusion = last_word(Random(seed), 3, lambda start: start, changes=0.3)
        assert conclusion == (news, False)


def test_equal_numbers_go_by_one_nodes_own_order():
    for seed in range(500):
        news, conclusion = last_word(Random(seed), 1, lambda start, seed=seed: seed % 2)
        assert conclusion == (news, False)


def test_where_numbers_are_missing_bad_news_is_never_hidden_and_a_wrong_answer_is_marked():
    doubtful, gravity = 0, ["finished", "running", "failed"].index
    for seed in range(1000):
        news, (state, in_doubt) = last_word(Random(seed), 3, lambda n, seed=seed: n * (seed >> n & 1))
        assert gravity(state) >= gravity(news) and (state == news or in_doubt)
        doubtful += state != news
    assert doubtful


def test_the_numbers_that_a_leader_hands_on_are_bounded():
    leaders = Leaders()
    for rank in range(2 * MOST_NUMBERS):
        leaders.hear(Sighting(rank, 1, 1, "failed", 2 + rank))
    assert len(leaders.log_state.starts.by_number) == MOST_NUMBERS
    leaders.change()
    assert leaders.hear(Sighting(0, 2, 2, "finished", 1)) == ("failed", True)
