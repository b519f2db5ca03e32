"""What Python and C both refuse, and what `wants` promises whatever follows it."""

from functools import partial

import numpy as np
import pytest

from headrace import Producer
from headrace.core.stored.records import Phase
from tests.clients.native import NativeProducer
from tests.puts.cases import ACROSS, BY_ID, INSIDE, KIND, MESH, PAIR, SHARED, STALE, TILES, WHOLE, WINDOW
from tests.puts.play import Feeders
from tests.spanning.others import at_once, make_run, with_ring

U, HEAVY = np.zeros(MESH, "f4"), TILES | {"max_weight": 8}
CELL, V = np.zeros((3, 2), "i4"), np.zeros(3)
WRONG_DECLARATIONS = [
    (SHARED, "Give `shared` only with"),
    (INSIDE, "Give `particles` only with a `tile`"),
    ({"bunch": 4} | INSIDE, "Give `particles` only with a `tile`"),
    (TILES | {"particles": {"e": ""}}, "Name each species once"),
    (TILES | PAIR | BY_ID, "unless that has a `domain` and `particles`"),
    (WHOLE | PAIR | {"match": "id"}, "unless that has a `domain` and `particles`"),
    (
        ACROSS | PAIR | BY_ID | {"halo": (1, 0), "periodic": (True, True)},
        "as many cells as a particle can move",
    ),
    (TILES | {"max_weight": 48}, "power of two"),
    (TILES | {"max_weight": 2048}, "power of two"),
]
WRONG_PUTS = [
    (TILES | SHARED, {"u": U}, "Put `p` too"),
    (TILES | SHARED, {"p": V}, "[Aa]rray"),
    (TILES | SHARED, {"u": U, "p": np.zeros(8193)}, "within 65536 bytes"),
    (HEAVY, {"u": U, "weight": 0.5}, "as 1 or more, not 0.5"),
    (HEAVY, {"u": U, "weight": np.nan}, "as 1 or more, not nan"),
    (HEAVY, {"u": U, "weight": -np.ones((6, 4), "i1")}, "as 1 or more, not -1"),
    (HEAVY, {"u": U, "weight": np.ones((4, 6))}, "one for each sample"),
    (HEAVY, {"u": U, "weight": U > 0}, "one for each sample"),
    (HEAVY | ACROSS, {"u": U[:8], "weight": np.ones((2, 4))}, "one for each tile of the domain"),
    (TILES | INSIDE, {"u": U}, "Put `e/cell` with 2 integers"),
    (TILES | INSIDE, {"u": U, "e": {"cell": CELL * 1.0}}, "Put `e/cell` with 2 integers"),
    (TILES | INSIDE, {"u": U, "e": {"cell": CELL.T}}, "Put `e/cell` with 2 integers"),
    (TILES | INSIDE, {"u": U, "e": {"cell": CELL, "v": V[:2]}}, "a row for each particle"),
    (TILES | INSIDE, {"u": U[:0], "e": {"cell": CELL}}, "this one is empty"),
    (WHOLE | PAIR | BY_ID, {"u": U, "e": {"cell": CELL}}, "Put a field 'e/id' with one integer"),
    (WHOLE | PAIR | BY_ID, {"u": U, "e": {"cell": CELL, "id": V}}, "Put a field 'e/id' with one integer"),
    (TILES | INSIDE, {"u": U, "e": {"cell": CELL, "@matched": V}}, "Rename the field"),
]


@pytest.fixture(params=["python", "c"])
def node(request, clients, tmp_path):
    """Feeders, and a way to open their ranks."""
    feeders, outs = Feeders(2, make_run(tmp_path, "ring_mb = 32\ndeadline_ms = 400")), []
    opener = Producer if request.param == "python" else partial(NativeProducer, clients.library)

    def open_rank(declared):
        out, ring = with_ring(partial(opener, tmp_path, rank=len(outs)))
        out.declare(KIND, **declared)
        feeders.feeders[len(outs) % 2].attach(ring)
        outs.append(out)
        feeders.run(1)
        return out

    yield feeders, open_rank
    at_once(out.close for out in outs)


def test_wrong_declarations_and_puts_are_refused_and_cost_nothing(node):
    out = node[1](TILES)
    for declared, fix in WRONG_DECLARATIONS:
        with pytest.raises(ValueError, match=fix):
            out.declare("other", **declared)
    for declared, values, fix in WRONG_PUTS:
        out.declare("other", **declared)
        with pytest.raises((ValueError, TypeError), match=fix):
            out.put(0, "other", **values)
    assert out.put(0, KIND, u=U).kept == 24


@pytest.mark.parametrize("declared", [TILES | WINDOW, WHOLE | PAIR, HEAVY | PAIR])
def test_no_put_after_a_no_gives_a_sample_whatever_happens_in_between(node, declared):
    """The rank asks ahead, out of order, rewinds and puts twice. The keep rate jumps, and the run stops."""
    feeders, random, step, said, stale = node[0], np.random.default_rng(0), 0, {}, 0
    out = node[1](declared)
    for _ in range(500):
        for ahead in random.permutation(4)[: random.integers(4)].tolist():
            said[step + ahead] = out.wants(step + ahead, KIND)
        if random.random() < 0.3:
            feeders.keep_rate = random.choice([1, 1e-2, 1e-3, 0])
            feeders.phase = Phase.RUNNING if random.random() < 0.95 else Phase.DRAINING
        feeders.run(0.3)
        try:
            receipt = out.put(step, KIND, part=0, u=U + (1 if said.get(step, True) else STALE))
            stale += not said.get(step, True)
            assert said.get(step, True) or not receipt.kept
        except ValueError as error:
            assert f"Ask `wants` about step {step}" in str(error)
        step = max(0, step + random.choice([1, 0, -3], p=[0.85, 0.05, 0.1]).item())
    assert stale > 50 and len(feeders.samples) > 20
    assert all((array == 1).all() for *_, sample in feeders.samples for array in sample.values())


def test_a_rank_may_ask_sixteen_steps_ahead(node):
    out = node[1](TILES)
    assert all(out.wants(step, KIND) for step in range(16))
    for step in range(20):
        assert out.wants(step + 16, KIND) and out.put(step, KIND, u=U).kept == 24


@pytest.mark.parametrize("declared", [{}, {"tile": (1,), "domain": (100_000,)}])
@pytest.mark.parametrize("opener", ["python", "c"])
def test_the_weights_of_a_late_put_are_not_read(opener, declared, clients, tmp_path):
    """The last one is wrong, so a rank that read them all would refuse the put."""
    make_run(tmp_path, "ring_mb = 32\ndeadline_ms = 0.001")
    open_rank = Producer if opener == "python" else partial(NativeProducer, clients.library)
    (out, _), weight = with_ring(partial(open_rank, tmp_path, rank=0)), np.full(100_000, 2.0)
    out.declare(KIND, max_weight=8, **declared)
    weight[-1] = np.nan
    for step in range(1 if declared else 12):
        receipt = out.put(step // 12, KIND, u=np.zeros(len(weight), "f4"), weight=weight)
        assert receipt.dropped == {"deadline": len(weight)}
    at_once([out.close])


def test_an_answer_is_kept_and_a_put_with_none_is_refused(node):
    feeders, out = node[0], node[1](TILES)
    assert out.wants(0, KIND) and out.put(0, KIND, u=U).kept == 24
    feeders.keep_rate = 0.0
    feeders.run(1)
    assert not any(out.wants(step, KIND) for step in range(1, 19))
    feeders.keep_rate = 1.0
    feeders.run(1)
    with pytest.raises(ValueError, match="Ask `wants` about step 1 "):
        out.put(1, KIND, u=U)
    assert not out.wants(2, KIND) and out.put(2, KIND, u=U).dropped == {"keep_rate": 24}
    assert out.wants(19, KIND) and out.put(19, KIND, u=U).kept == 24
    assert out.wants(2, KIND) and out.put(2, KIND, u=U).kept == 24


@pytest.mark.parametrize("declared", [TILES, WHOLE])
def test_a_particle_outside_its_box_is_named(node, declared):
    feeders, open_rank = node
    outs = [open_rank(declared | INSIDE) for _ in range(2)]
    for step in range(6):  # so that each rank owns the whole field at some step
        outs[0].put(step, KIND, origin=(0, 0), u=U[:11], e={"cell": CELL})
        outs[1].put(step, KIND, origin=(11, 0), u=U[11:], e={"cell": CELL + np.int32([10, 3])})
    feeders.run(5)
    assert feeders.totals()["corrupt"] == (6 if "domain" in declared else 72)
    assert (
        "`e/cell` has the cell (10, 3), which is not in its box of (11, 20) cells at (11, 0)"
        in feeders.sentences[0]
    )


@pytest.mark.parametrize(("lag", "may_lose"), [(1.9, False), (8, True)])
def test_ranks_that_hear_different_keep_rates_join_no_stale_box(node, lag, may_lose):
    feeders, open_rank = node
    outs, feeders.keep_rate = [open_rank(WHOLE | PAIR) for _ in range(2)], 1 / 4
    (source,), steer = feeders.feeders[1].sources, feeders.feeders[1].sources[0].steer
    source.steer = lambda keep_rate, stopped: steer(keep_rate / lag, stopped)
    feeders.run(1)
    for step in range(150):
        for rank, out in enumerate(outs):
            out.put(step, KIND, origin=(11 * rank, 0), u=U[:11] + (1 if out.wants(step, KIND) else STALE))
        feeders.run(0.05)
    feeders.run(5)
    assert all((array == 1).all() for *_, sample in feeders.samples for array in sample.values())
    assert len(feeders.samples) > 3 and ("piece_dropped" in feeders.totals()) == may_lose
