"""A loss, a lag or an open range needs a fault that could have caused it. The records are written out here.

One rank on node s0 puts at 100 s and exits at 110 s. Its node's feeder is feeder-0, and the stager is on t0.
"""

import pytest

from check.judge import ledger, open_ranges, reasons
from check.judge.evidence import Evidence, Fate, Record

NODES = {"rank-0": "s0", "rank-1": "s0", "feeder-0": "s0", "feeder-1": "s1", "stager-0": "t0"}
NODES |= {"trainer-0": "t0"}
KEY = (0, 7, 0, "rows", 0)


def signalled(t, role, signal="SIGKILL"):
    return [{"e": "signal", "t": t, "signal": signal, "lives": [f"{role}.1"], "nodes": [NODES[role]]}]


def paused(t, role, seconds):
    return signalled(t, role, "SIGSTOP") + signalled(t + seconds, role, "SIGCONT")


def exited(t, role, code):
    return [{"e": "exit", "t": t, "life": f"{role}.1", "node": NODES[role], "code": code}]


def away(t, role, seconds):
    back = {"e": "spawn", "t": t + seconds, "life": f"{role}.2", "node": NODES[role]}
    return [*signalled(t, role), *exited(t, role, -9), back]


def cut(t, node, seconds):
    return [{"e": "cut", "t": t, "nodes": [node]}, {"e": "mended", "t": t + seconds, "nodes": [node]}]


def closed(t, stop):
    return [{"e": "ending", "t": t, "stop": stop}, {"e": "closed", "t": t + 2}, *exited(t + 3, "feeder-0", 0)]


def reading(t, keep_rate=1.0):
    return [{"e": "status", "t": t, "live": True, "keep_rate": keep_rate}]


def shedding(t):
    return reading(t - 1) + reading(t, 0.5) + reading(t + 1)


def update(t):
    return [{"e": "version", "t": t, "how": "update"}]


def evidence(events, attached=0, open_from=(), earlier=()):
    def rank(number, t):
        put = {"e": "put", "t": t, "rank": number, "inc": 7, "step": 0, "kind": "rows", "first": 0, "n": 1}
        staged = {"e": "staged", "t": t + 1, "puts": [[7, 0, "rows", 0]]}
        return [{"e": "start", "t": t, "rank": number}, put | {"dropped": {}}, staged]

    began = {"rank-0": 90}
    spawns = [{"e": "spawn", "t": began.get(r, 0), "life": f"{r}.1", "node": n} for r, n in NODES.items()]
    lives = {"cluster": spawns + exited(110, "rank-0", 0) + events}
    lives |= {"rank-0.1": rank(0, 100), "rank-1.1": [*earlier, *rank(1, 130)]}
    fates = [[[number, 7, 0, "rows"], [[["used"], [0]]]] for number in (0, 1)]
    final = {"closed": True, "export": {"tally": [[0, 1.0]]}, "fates": fates, "endings": []}
    mix = {"attached": attached, "place": "", "settings": {"simulation": {"memory_mb": 256}}}
    return Evidence(Record(mix, lives, {"final": final | {"open": open_from}}))


def is_accepted(events, reason, process=None):
    reasons.Causes(ev := evidence(events, attached=1)).check(KEY, Fate("dropped", reason, None, process))
    assert ev.checked["F7"] + ev.checked["D5"] == 1
    return not ev.found


@pytest.mark.parametrize(
    ("events", "accepted"),
    [
        ([], False),
        (signalled(101, "rank-0"), False),
        (signalled(101, "trainer-0"), False),
        (signalled(101, "feeder-1"), False),
        (signalled(150, "stager-0"), False),
        (signalled(101, "feeder-0"), True),
        (signalled(101, "stager-0"), True),
        (paused(60, "stager-0", 70), True),
        (away(60, "trainer-0", 70) + signalled(150, "stager-0"), True),
        (closed(101, stop=False), False),
        (closed(101, stop=True), True),
    ],
)
def test_a_broken_link_needs_a_fault_that_its_sample_could_have_met(events, accepted):
    assert is_accepted(events, "link_lost", "feeder-s0") == accepted


@pytest.mark.parametrize(
    ("events", "process", "accepted"),
    [
        (signalled(150, "stager-0"), "t0", True),
        (signalled(150, "trainer-0"), "t0", False),
        (signalled(101, "feeder-0"), "feeder-s0", True),
        (signalled(101, "rank-0", "SIGTERM"), "feeder-s0", False),
        (signalled(101, "feeder-1"), "feeder-s1", False),
    ],
)
def test_a_lost_holder_must_have_been_hit_itself(events, process, accepted):
    assert is_accepted(events, "lost", process) == accepted


@pytest.mark.parametrize("reason", ["lagged", "keep_rate"])
@pytest.mark.parametrize(
    ("events", "accepted"),
    [
        ([], False),
        (signalled(101, "rank-0"), False),
        (signalled(101, "feeder-1"), False),
        (paused(150, "stager-0", 3), False),
        (shedding(150), False),
        (paused(105, "stager-0", 3), True),
        (paused(60, "stager-0", 70), True),
        (away(60, "stager-0", 70), True),
        (cut(60, "t0", 70), True),
        (away(70, "stager-0", 1) + update(80), False),
        (away(70, "stager-0", 1) + update(105), True),
    ],
)
def test_a_run_among_several_sheds_only_while_a_fault_is_at_work(events, reason, accepted):
    assert is_accepted(events, reason) == accepted


def test_a_low_keep_rate_in_status_explains_only_that_reason():
    assert is_accepted(shedding(101), "keep_rate") and not is_accepted(shedding(101), "lagged")


@pytest.mark.parametrize(
    ("events", "accepted"),
    [
        ([], False),
        (signalled(105, "rank-0"), False),
        (away(105, "feeder-1", 1), False),
        (away(140, "feeder-0", 1), False),  # a later put of that node had been staged
        (closed(140, stop=True), False),
        (closed(112, stop=False), False),
        (away(112, "feeder-0", 1), True),
        (away(50, "feeder-0", 100), True),
        (closed(112, stop=True), True),
        (closed(100, stop=False), True),  # the rank ran on
    ],
)
def test_an_open_range_needs_something_that_kept_records_on_their_node(events, accepted):
    open_ranges.judge(ev := evidence(events, open_from=[[0, 7, 0]]))
    assert ev.checked["D2"] == 1 and (not ev.found) == accepted


@pytest.mark.parametrize(("from_step", "accepted"), [(0, True), (1, False)])
def test_a_feeders_death_explains_no_range_that_begins_long_after_it(from_step, accepted):
    open_ranges.judge(ev := evidence(away(80, "feeder-0", 5), open_from=[[0, 7, from_step]]))
    assert (not ev.found) == accepted


@pytest.mark.parametrize(
    ("events", "had"),
    [
        ([], True),
        (away(50, "feeder-0", 1), True),
        (away(140, "feeder-0", 1), True),
        (away(95, "feeder-1", 1), True),
        (away(85, "feeder-0", 1), False),  # its successor may have been slow to start
        (away(120, "feeder-0", 1), False),  # the ring may have been in its socket
        (paused(70, "feeder-0", 50), False),
        (closed(115, stop=True), False),
    ],
)
def test_no_feeder_is_untrue_of_a_start_that_one_feeder_outlived_on_both_sides(events, had):
    put = {"e": "put", "t": 80, "rank": 1, "inc": 6, "step": 0, "kind": "rows", "first": 0, "n": 1}
    earlier = [put, {"e": "staged", "t": 81, "puts": [[6, 0, "rows", 0]]}]
    assert ledger.had_a_feeder(evidence(events, earlier=earlier), 0, 7) == had
    assert not ledger.had_a_feeder(evidence(events), 0, 7)


def rings(t, megabytes, of="rank-0.1"):
    return [{"e": "rings", "t": t, "node": "s0", "of": [of], "nbytes": megabytes << 20}]


@pytest.mark.parametrize(
    ("events", "accepted"),
    [
        (paused(60, "stager-0", 70), False),
        (paused(60, "stager-0", 70) + rings(115, 160), False),
        (rings(105, 192), False),  # a running rank's own receipt would have said so
        (rings(115, 192, of="rank-1.1"), False),
        (rings(115, 192), True),
    ],
)
def test_a_ring_that_a_rank_has_left_is_dropped_only_from_memory_at_its_limit(events, accepted):
    assert is_accepted(events, "ring_full") == accepted


@pytest.mark.parametrize(
    ("events", "accepted"),
    [
        (reading(85, 0.5) + reading(101), True),
        (reading(85, 0.5) + reading(97) + reading(101), False),
        (reading(99) + reading(115, 0.5), True),
        (reading(99) + reading(101) + reading(115, 0.5), False),
    ],
)
def test_a_keep_rate_stands_until_the_next_reading(events, accepted):
    assert is_accepted(events, "keep_rate") == accepted
