"""Simulations that interrupt a put, put from several threads, or put a great many kinds."""

import contextlib
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from random import Random

import numpy as np
import pytest

from headrace import HeadraceError
from headrace.core.samples import Permutation
from headrace.core.settings.config import Config
from headrace.core.stored.records import Offered, RankClosed, Unrecorded
from headrace.producer.budget import Stopwatch
from headrace.producer.rank import Rank
from headrace.ring import layout as ring
from tests.ledger.book import FEEDER, Book
from tests.producer.rig import each_client
from tests.producer.test_limits import SLOW
from tests.producer.test_ring import MB, Drain, make_rank


@contextlib.contextmanager
def at_each_call(act):
    """Python runs a signal's handler where a function begins or a built-in one returns."""

    def notice(frame, event, _):
        if event in ("call", "c_return") and frame.f_globals["__name__"].startswith("headrace"):
            act()

    sys.setprofile(notice)
    try:
        yield
    finally:
        sys.setprofile(None)


def interrupt_after(calls):
    left = count(calls, -1)

    def act():
        if not next(left):
            raise KeyboardInterrupt

    return at_each_call(act)


def sent_by(drain):
    """The rows, having checked that every block holds its own step and indices."""
    while drain.source.read():
        pass
    while drain.backlog.load:
        if outgoing := drain.backlog.cut(0.5, 4):
            span = outgoing.span
            values = 10 * span.put.step + Permutation(0, span.put).indices(span.lo, span.hi)
            assert outgoing.parts[0].view("i8").tolist() == values.tolist()
            outgoing.put.answered(outgoing, 5, taken=True)
    return drain()


def test_a_put_that_is_interrupted_anywhere_harms_no_other():
    for calls in count():
        rank, buffer = make_rank(MB, slots=16)
        drain, rows, offered = Drain(buffer), [], Counter()
        for step in range(30):
            values = {"x": 10 * step + np.arange(3)}
            if step == 8:  # with slots to take back, and a tally to publish
                with contextlib.suppress(KeyboardInterrupt), interrupt_after(calls):
                    offered[step] = rank.put(step, "a", values).offered
            else:
                offered[step] = rank.put(step, "a", values).offered
            if step % 4 == 3 and step > 3:
                if step == 11:
                    drain = Drain(buffer)  # a new feeder searches the slots
                rows += sent_by(drain)
        rank.close("finished")
        rows += sent_by(drain)
        rank.writer.reclaim()
        steps = [row.put.step for row in rows if isinstance(row, Offered)]
        tallied = sum(row.samples for row in rows if isinstance(row, Unrecorded))
        assert len(steps) == len(set(steps)) and set(range(12, 30)) <= set(steps), calls
        assert 3 * len({8, *steps}) + tallied == 90 and (8 in steps or not offered[8]), calls
        assert RankClosed(0, rank.incarnation, "finished") in rows and not rank.writer.extents.in_use, calls
        if offered[8]:  # so every place has been tried
            break
    assert calls > 100


def test_threads_may_share_a_producer(world):
    world.feeder()
    out, receipts = world.producer(), {}
    arrays = {f"kind-{number}": np.full((4, 4096), number) for number in range(4)}
    before = sys.getswitchinterval()
    sys.setswitchinterval(1e-6)
    try:
        with ThreadPoolExecutor(4) as pool:
            for step in range(100):
                puts = {kind: pool.submit(out.put, step, kind, x=x) for kind, x in arrays.items()}
                receipts |= {(step, kind): put.result() for kind, put in puts.items()}
    finally:
        sys.setswitchinterval(before)
    out.close()
    world.until(lambda: all(receipt.staged for receipt in receipts.values()), timeout_s=20)
    for (_, kind), receipt in list(receipts.items())[::7]:
        assert world.delivered(receipt) == {i: {"x": arrays[kind][i].tobytes()} for i in receipt.indices()}


def test_a_handler_that_interrupts_a_put_may_close_but_not_put(world):
    world.feeder()
    out = world.producer()

    class Interrupted:
        def __array__(self, dtype=None, copy=None):
            with pytest.raises(HeadraceError, match="signal's handler"):
                out.put(0, "other", x=np.ones(1))
            out.close()
            world.until(lambda: world.keeper.of(RankClosed))
            return np.ones(3)

    with pytest.raises(HeadraceError, match="is closed"):  # not a receipt for what nobody will read
        out.put(0, x=Interrupted())


@pytest.mark.parametrize("dies_while_publishing", [False, True])
def test_equal_tallies_of_one_step_both_count(dies_while_publishing):
    rank, buffer = make_rank(MB, slots=7)
    drain, rows = Drain(buffer), []
    for kind in "abcdefghi":
        if not rank.put(0, kind, {"x": np.ones(10)}).kept and rank.writer.slots_for_puts < 2:
            rows += drain()
    if dies_while_publishing:
        for samples in (0, 7):
            rows += drain()
            rank.writer.tally(1, samples)
            rank.writer.reclaim()
            assert rank.writer.catch_up(rank.incarnation)
        rank.writer.tally(1, 7)  # as if the header had not been cleared
    drain.source.hung_up = True
    rows += drain()
    totals = Book().write(FEEDER, *rows).read().totals()
    assert totals["offered"] == 10 + 90 + 7 * dies_while_publishing


@each_client
def test_many_kinds_are_all_kept_again_soon_after_one_slow_step(make_world):
    out = make_world("[simulation]\ndeadline_ms = 200").producer()
    kinds, light, dropped = [f"patch-{number}" for number in range(60)], SLOW[:1], []
    for kind in kinds:
        out.declare(kind, tile=(1,))
    for step in range(5):
        mesh = light if step else SLOW[: 1 << 17]
        dropped.append(sum(bool(out.put(step, kind, x=mesh).dropped) for kind in kinds))
    assert dropped[0] > 40 and min(dropped[1:]) == 0, dropped


@each_client
def test_a_rank_with_no_cells_puts_an_empty_mesh(world):
    out = world.producer()
    out.declare("mesh", tile=(4, 4), ghosts=1)
    shapes = [(0, 0), (0, 3), (3, 0), (2, 3), (6, 10)]
    assert [out.put(n, "mesh", x=np.ones(shape)).offered for n, shape in enumerate(shapes)] == [0, 0, 0, 0, 2]


def test_a_dtype_whose_members_are_out_of_order_is_refused_with_advice():
    with pytest.raises(ValueError, match=r"`x`.*repack_fields"):
        make_rank(MB)[0].put(0, "a", {"x": np.zeros(3, "i4,f8")[["f1", "f0"]]})


@pytest.mark.parametrize("each_s", [1e-4, 5e-3])
def test_converting_a_list_of_slow_samples_heeds_the_deadline(each_s):
    geometry, converted = ring.Geometry(), []

    class Slow:
        def __array__(self, dtype=None, copy=None):
            converted.append(self)
            return np.ones(1)

    buffer = bytearray(geometry.data_at + MB)
    rank = Rank(Config(), 0, buffer, geometry, Stopwatch(lambda: len(converted) * each_s), Random(0))
    assert rank.put(0, "a", {"x": [Slow()] * 20_000}).dropped == {"deadline": 20_000}
    assert rank.budget.spent_s <= 0.5


def test_a_put_does_no_more_work_among_many_kinds_than_among_few():
    def calls_a_put(kinds):
        geometry, calls = ring.Geometry(), count()
        buffer = bytearray(geometry.data_at + MB)
        rank = Rank(Config(), 0, buffer, geometry, Stopwatch(lambda: 0.0), Random(0))
        header = memoryview(buffer).cast("q")
        with at_each_call(lambda: next(calls)):
            for step, kind in np.ndindex(2, kinds):
                header[ring.RELEASES] += 1  # as a feeder does that keeps pace
                rank.put(step, str(kind % 256), {"x": np.ones(1)})
        return next(calls) / kinds

    assert calls_a_put(400) < 2 * calls_a_put(4)
