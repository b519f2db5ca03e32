"""A drop for a sample's pieces needs a cause, and a sample that spans ranks is checked in every byte.

The records are written out here. Two ranks put a whole field at 100 s, and the first of them offers it.
"""

from types import SimpleNamespace

import numpy as np
import pytest

from check.clients import data, fields
from check.judge import spanning
from check.judge.evidence import Evidence, Record
from check.mix import PLAIN, draw_mix
from tests.check.test_causes import NODES, closed, cut, paused, shedding, signalled

KEY = (0, 7, 0, "whole", 0)
SEAM = 30  # beyond the anchor of step 0


def evidence(events, other, fate):
    def rank(number, **changes):
        put = {"e": "put", "t": 100, "rank": number, "inc": 7, "step": 0, "kind": "whole", "first": 0}
        put |= {"n": 1 - number, "salt": number, "dropped": {}, "history": 1, "nudge": 0}
        put |= {"slab": [[0, SEAM], [SEAM, fields.DOMAIN[0]]][number]}
        return [{"e": "start", "t": 90, "rank": number}, put | changes]

    spawns = [{"e": "spawn", "t": 0, "life": f"{role}.1", "node": node} for role, node in NODES.items()]
    lives = {"cluster": spawns + events, "rank-0.1": rank(0), "rank-1.1": rank(1, **other)}
    final = {"closed": True, "export": {"tally": [[0, 1.0]]}, "fates": [[KEY[:4], [[fate, [0]]]]]}
    return Evidence(Record({"targets": None}, lives, {"final": final}))


def rate(t, keep_rate):
    return [shedding(t)[0] | {"keep_rate": keep_rate}]


GONE = {"piece_missing", "piece_dropped"}


@pytest.mark.parametrize(
    ("events", "other", "accepted"),
    [
        ([], {}, set()),
        ([], {"t": 101}, set()),
        ([], {"t": 103}, {"piece_dropped"}),
        ([], {"t": 105}, GONE),
        ([], {"history": 2}, GONE),
        ([], {"step": 1}, GONE),
        ([], {"nudge": 1}, {"boxes_differ"}),
        ([], {"slab": [SEAM - 2, fields.DOMAIN[0]]}, {"boxes_differ"}),
        ([], {"dropped": {"ring_full": [0]}}, {"piece_dropped"}),
        (rate(99, 0.5) + rate(101, 0.45), {}, set()),
        (rate(99, 0.2) + rate(101, 1), {}, {"piece_dropped"}),
        (signalled(101, "stager-0") + signalled(101, "trainer-0") + signalled(101, "rank-1"), {}, set()),
        (signalled(150, "feeder-1"), {}, set()),
        (paused(60, "feeder-1", 70), {}, GONE),
        (cut(99, "s1", 8), {}, GONE),
        (closed(101, stop=False), {}, set()),
        (closed(101, stop=True), {}, GONE),
    ],
)
@pytest.mark.parametrize("reason", spanning.OF_PIECES)
def test_each_reason_needs_its_own_cause(events, other, accepted, reason):
    spanning.judge(ev := evidence(events, other, ["dropped", reason]))
    assert ev.checked["D17"] == 1 and (not ev.found) == (reason in accepted)


@pytest.mark.parametrize(
    ("other", "is_whole"), [({}, True), ({"nudge": 1}, False), ({"history": 2}, False), ({"step": 1}, False)]
)
def test_a_sample_may_arrive_only_if_its_boxes_fit(other, is_whole):
    ev = evidence([], other, ["used"])
    ev.used = {KEY: 1}
    spanning.judge(ev)
    assert ev.checked["I9"] == 1 and (not ev.found) == is_whole


class Samples(SimpleNamespace):
    def __getitem__(self, name):
        return self.columns[name][None]


def test_one_wrong_cell_of_a_halo_or_a_target_is_found():
    corner = fields.owned("field", 0, fields.slabs(0, 0, 2)[0])[0]
    xs, ys = np.r_[30, 31, 0:10], np.r_[0, 0, 0:10]  # down it wraps, and across it repeats the edge
    u, later = (data.field("field", 5, step, xs, ys) for step in (0, data.AFTER))
    scalars = {"salt": 5, "ranks": 2, "at": 0.0, "target/at": data.AFTER / 2, "target/salt": 5}
    columns = {"u": u, "target/u": later} | {name: np.array(value) for name, value in scalars.items()}
    zero = np.zeros(1, int)
    samples = Samples(columns=columns, names=[*columns], attributes={}, position=np.array([corner]))
    samples.step = samples.index = samples.rank = zero
    assert not [*data.verify("field", samples, None, 0)]
    for cells in u, later:
        cells[1, 0, 11] ^= 1
        assert [promise for promise, _ in data.verify("field", samples, None, 0)] == ["I9"]
        cells[1, 0, 11] ^= 1


@pytest.mark.parametrize("ranks", [2, 4])
def test_the_ranks_boxes_cover_the_domain_once(ranks):
    for step in range(7 * 3 * 13 * 5):
        boxes = [slab for rank in range(ranks) for slab in fields.slabs(step, rank, ranks)]
        assert [row for box in boxes for row in range(*box)] == [*range(fields.DOMAIN[0])]


def test_which_seeds_have_such_kinds():
    assert draw_mix(7, {})["fields"] == ["field", "whole"] and not draw_mix(7, PLAIN)["fields"]
    assert not draw_mix(30, {})["fields"], "they go with no rank_weights"
