"""The order of a rank's starts, with every node's clock at its own reading and rate."""

from functools import partial
from random import Random

from headrace.core.leader_clock import LeaderClock
from headrace.core.records import EventBatch, Joined, Sighting
from headrace.protocol.log.log_state import LogState
from headrace.protocol.run.rank_order import ClockReadings, RankOrder


def last_word(random, longest_delay_s):
    """Five starts a second apart on three nodes, heard in any order. Returns the last, and what is filed."""
    log_state = LogState(term=1)
    order, now, nodes = RankOrder(log_state), 0.0, {}

    def read(uptime_s, rate):
        return uptime_s + rate * now

    for feeder in (1, 2, 3):
        uptime_s, rate = random.uniform(0, 3e7), 1 + random.uniform(-5e-4, 5e-4)
        clock = nodes[feeder] = LeaderClock(partial(read, uptime_s, rate))
        log_state.enter(Joined(feeder, "feeder", ""))
        now = random.uniform(0, longest_delay_s)
        clock.hear(1, 0.0)
        order.hear(feeder, ClockReadings(clock.now(), None, now + random.uniform(0, longest_delay_s)))
    starts = []
    for number in range(1, 6):
        now, feeder = 20.0 + number, random.choice((1, 2, 3))
        at, news = nodes[feeder].now(), random.choice(("finished", "failed"))
        starts.append((feeder, Sighting(0, number, number, news, at, nodes[feeder].at_least(at))))
    for feeder, seen in random.sample(starts, len(starts)):
        now += 10
        report = ClockReadings(seen.at, seen.after, now)  # it was held up on its way
        order.hear(feeder, report)
        batch = order.settle(EventBatch(feeder, 1, b"", {}, [], [], False, sightings=(seen,)), report)
        log_state.enter(batch)
    return starts[-1][1], batch


def test_the_last_start_is_found_in_any_order_of_arrival():
    for seed in range(500):
        last, batch = last_word(Random(seed), longest_delay_s=0.3)
        assert (batch.latest, batch.unordered_ranks) == (((0, 5),), ())
        assert bool(batch.failed_ranks) == (last.news == "failed") != bool(batch.finished_ranks)


def test_on_slow_links_a_failure_is_never_hidden_and_a_doubtful_one_is_marked():
    doubtful = 0
    for seed in range(500):
        last, batch = last_word(Random(seed), longest_delay_s=5.0)
        if last.news == "failed":
            assert batch.failed_ranks == (0,) and not batch.finished_ranks
        elif batch.failed_ranks:
            assert batch.unordered_ranks == (0,)
            doubtful += 1
    assert doubtful
