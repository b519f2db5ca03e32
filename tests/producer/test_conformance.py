"""What is put arrives exact, or is dropped on the record."""

import time

import numpy as np
import pytest

from headrace import HeadraceError, Ragged
from headrace.core.columns import parse_schema
from headrace.core.stored.records import Offered, Phase, RankClosed, RankOpened, SignedOff
from tests.producer.rig import each_client

pytestmark = each_client

RANDOM = np.random.default_rng(0)


def noise(shape, dtype):
    dtype = np.dtype(dtype)
    return np.frombuffer(RANDOM.bytes(int(np.prod(shape)) * dtype.itemsize), dtype).reshape(shape)


def ragged(values, lengths, dtype=np.int64):
    return Ragged(values, np.concatenate([[0], np.cumsum(lengths)]).astype(dtype))


def test_every_layout_and_dtype_arrives_exact(world):
    world.feeder()
    short, long = RANDOM.integers(0, 5, 300), RANDOM.integers(0, 4000, 300)
    cases = {
        "several chunks": noise((300, 64, 128), "f4"),
        "fortran": np.asfortranarray(noise((40, 7, 5), "f8")),
        "fortran and large": np.asfortranarray(noise((9, 80, 80), "f4")),
        "reversed and strided": noise((90, 12), "i2")[::-3, 1::2],
        "broadcast": np.broadcast_to(noise((6,), "c16"), (11, 6)),
        "big-endian": noise((33, 3), ">f4"),
        "structured": noise((20, 2), [("a", "i1"), ("b", ">f8", (2,))])[::2],
        "dates": noise((17,), "M8[ns]"),
        "text": np.array(["a", "bcd", "é"]),
        "masked nowhere": np.ma.masked_less(np.arange(12.0).reshape(6, 2), 0),
        "one byte": noise((1000,), "u1"),
        "zero-size": np.empty((12, 0, 3), "f4"),
        "no samples": np.empty((0, 4), "f4"),
        "larger than a chunk": noise((2, 1100, 1000), "f4"),
        "larger and strided": noise((2, 1100, 1000), "f4").transpose(0, 2, 1),
        "short lists": ragged(noise((short.sum(), 6), "f4"), short, np.uint32),
        "long lists": ragged(noise((long.sum(), 3), "f4"), long),
        "long strided lists": ragged(noise((3, long.sum()), "f4").T, long),
        "empty lists": ragged(np.empty((0, 2)), [0, 0, 0]),
        "one huge list": ragged(noise((5 << 20,), "u1"), [3, (5 << 20) - 4, 1]),
        "list of arrays": [noise((n, 4), "i4")[:, ::2] for n in short],
        "empty list": [],
        "bytes": noise((9, 2), "S5"),
        "opaque": noise((20, 2), "V17")[::2],
    }
    if world.library:  # C has no such things
        for kind in ("structured", "dates", "text", "list of arrays", "empty list"):
            del cases[kind]
    with world.producer() as out:
        for step, (kind, x) in enumerate(cases.items()):
            tag = np.arange(len(x))
            receipt = out.put(step, kind=kind, x=x, a=tag)
            assert (receipt.offered, receipt.kept, receipt.dropped) == (len(x), len(x), {}), kind
            world.until(lambda receipt=receipt: receipt.staged)
            dense = isinstance(x, np.ndarray)
            expected = {
                i: {"a": tag[i].tobytes(), "x": (np.asarray(x)[i : i + 1] if dense else x[i]).tobytes()}
                | ({} if dense else {"x.rows": len(x[i])})
                for i in range(len(x))
            }
            assert world.delivered(receipt) == expected, kind
    for block, _ in (pair for stager in world.stagers for pair in stager.blocks):
        x, field = cases[block.span.put.kind], parse_schema(block.schema)[1]
        like = x if isinstance(x, np.ndarray) else x[0]
        assert (field.dtype, field.shape) == (like.dtype, like.shape[1:])
    world.until(lambda: world.keeper.of(RankClosed))
    total = sum(map(len, cases.values()))
    assert [world.keeper.counts[key] for key in ("offered", "staged", "holding")] == [total, total, 0]
    assert world.keeper.of(RankClosed) == [RankClosed(0, out.incarnation, "finished")]


def test_keep_rate_and_weights_reach_the_rank_and_the_rows_agree_with_the_receipt(make_world):
    world = make_world('[drops]\npolicy = "weighted"\nkind_weights = {rare = 2}')
    world.keeper.assignment.keep_rate = 0.25
    feeder = world.feeder()
    out = world.producer()
    world.until(lambda: world.keeper.of(RankOpened))
    for kind, kept in (("common", 100), ("rare", 200)):
        receipt = out.put(0, kind=kind, x=noise((400, 8), "f4"))
        assert (receipt.kept, receipt.dropped) == (kept, {"keep_rate": 400 - kept})
        world.until(lambda receipt=receipt: receipt.staged)
        indices = set(receipt.indices())
        assert set(world.delivered(receipt)) == indices
        assert world.fates(receipt) == {
            feeder.id: indices,
            "staged": indices,
            "keep_rate": set(receipt.indices("keep_rate")),
        }


def test_staged_waits_for_the_ledger(world):
    world.keeper.confirming = False
    world.feeder()
    receipt = world.producer().put(0, x=noise((50, 8), "f4"))
    world.until(lambda: len(world.fates(receipt)["staged"]) == 50)
    world.run_for(0.2)
    assert not receipt.staged
    world.keeper.confirming = True
    world.until(lambda: receipt.staged)


def test_going_back_is_a_new_incarnation_and_an_exception_is_not_finishing(world):
    world.feeder()
    with pytest.raises(KeyError), world.producer(rank=3) as out:
        first, second = out.put(5, x=np.ones(2)), out.put(4, x=np.ones(2))
        raise KeyError
    world.until(lambda: len(world.keeper.of(RankClosed)) == 2)
    assert first.incarnation != second.incarnation == out.incarnation
    assert world.keeper.of(RankClosed) == [
        RankClosed(3, first.incarnation, "rewound"),
        RankClosed(3, second.incarnation, "aborted"),
    ]


def test_a_wrong_argument_raises_and_puts_nothing(world):
    world.feeder()
    out = world.producer()
    good = np.ones((4, 2))
    incarnation = out.put(5, x=good).incarnation
    for step, arguments in [
        (5, {"x": good[:, :1]}),
        (1, {"x": good.astype("f4")}),
        (6, {"y": good}),
        (6, {}),
        (6.0, {"x": good}),
        (-1, {"x": good}),
        (6, {"kind": 7, "x": good}),
        (6, {"kind": "", "x": good}),
        (6, {"kind": "k", "x": good, "y": good[:3]}),
        (6, {"kind": "k", "x": 1.5}),
        (6, {"kind": "k", "x": np.array([{}, {}])}),
        (6, {"kind": "k", "x": Ragged(good, [0, 3, 2])}),
        (6, {"kind": "k", "x": Ragged(good, [0, 5])}),
        (6, {"kind": "k", "x": Ragged(good, [0.0, 1.0])}),
        (6, {"kind": "k", "x": [good, good.T]}),
    ]:
        with pytest.raises((TypeError, ValueError)):
            out.put(step, **arguments)
    last = out.put(6, kind="k", x=good)
    out.close()
    with pytest.raises(HeadraceError):
        out.put(7, x=good)
    world.until(lambda: last.staged)
    assert [(row.put.incarnation, row.put.step) for row in world.keeper.of(Offered)] == [
        (incarnation, 5),
        (incarnation, 6),
    ]


def test_each_rank_reaches_every_group_by_demand_weight_over_few_links(make_world):
    world = make_world("[staging]\nfeeder_links = 2", groups=8, members=1)
    demand_weights = world.keeper.assignment.demand_weights = [1.0] * 7 + [3.0]
    world.keeper.assignment.trainers = 256
    world.feeder()
    receipts = [world.producer(rank).put(0, x=noise((2000, 1024), "f4")) for rank in range(4)]
    world.until(lambda: all(receipt.staged for receipt in receipts))
    for stager, demand_weight in zip(world.stagers, demand_weights, strict=True):
        for rank in range(4):
            got = sum(len(block.span) for block, _ in stager.blocks if block.span.put.rank == rank)
            assert got == pytest.approx(200 * demand_weight, rel=0.25)
    world.until(lambda: not any(stager.links for stager in world.stagers))


def test_old_samples_are_dropped(make_world):
    world = make_world("[drops]\nmax_age_s = 0.1")
    world.publish([])
    world.feeder()
    receipt = world.producer().put(0, x=np.ones(30))
    world.until(lambda: world.fates(receipt)["too_old"] == set(range(30)))
    assert not receipt.staged


def test_draining_and_closing(world):
    keeper = world.keeper
    world.publish([])
    feeder = world.feeder()
    out = world.producer()
    stuck = out.put(0, x=np.ones(30))
    keeper.assignment.phase = Phase.DRAINING
    world.until(lambda: keeper.of(Offered))
    world.run_for(0.2)
    assert not keeper.reports[feeder.id].drained
    late = out.put(1, x=np.ones(30))
    assert late.dropped == {"run_ended": 30}
    keeper.assignment.phase = Phase.CLOSING
    world.until(lambda: keeper.of(SignedOff))
    assert world.fates(stuck)["run_ended"] == world.fates(late)["run_ended"] == set(range(30))
    assert keeper.reports[feeder.id].drained and keeper.counts["holding"] == 0 and not world.closed
    keeper.assignment.phase = Phase.CLOSED
    world.until(lambda: world.closed)


def test_a_rank_needs_no_torch_no_event_loop_and_no_thread(world):
    code = (
        "import sys, threading, numpy\n"
        "with Producer(sys.argv[1]) as out: out.reserve(1 << 20); out.put(0, x=numpy.ones(3))\n"
        "assert not {'torch', 'uvloop'} & set(sys.modules) and threading.active_count() == 1"
    )
    assert world.spawn_rank(code).wait() == 0


def test_demand_is_reported_once_a_period_is_known(world):
    feeder = world.feeder()
    out = world.producer()
    first = out.put(0, x=np.ones(1000))
    world.until(lambda: first.staged)
    assert world.keeper.reports[feeder.id].demand == 0
    time.sleep(0.2)
    out.put(1, x=np.ones(1000))
    world.until(lambda: world.keeper.reports[feeder.id].step_s)
    report = world.keeper.reports[feeder.id]
    assert report.step_s >= 0.2 and 0 < report.demand <= 8000 / report.step_s * 1.001


@pytest.mark.parametrize("links", [2, 16])
def test_a_large_step_goes_directly_to_every_stager_and_a_small_one_is_left_to_be_shuffled(make_world, links):
    world = make_world(f"[staging]\nfeeder_links = {links}", groups=2, members=4)
    world.feeder()
    ranks = [world.producer(rank) for rank in range(2)]
    small = ranks[0].put(0, kind="small", x=noise((64, 256), "f4"))
    world.until(lambda: small.staged)
    assert not any(block.direct for stager in world.stagers for block, _ in stager.blocks)
    for step in (1, 2, 3):
        receipts = [out.put(step, x=noise((1024, 4096), "f4")) for out in ranks]
        world.until(lambda receipts=receipts: all(receipt.staged for receipt in receipts))
    for stager in world.stagers:
        for rank in range(2):
            got = sum(len(b.span) for b, _ in stager.blocks if b.direct and b.span.put.rank == rank)
            assert got > 0.25 * 3 * 1024 / 8
