"""A rank at the end of its time, its slots or its memory, and one that no feeder will have."""

import gc
import mmap
import re
import time
from itertools import count
from pathlib import Path

import numpy as np
import pytest

from headrace import HeadraceError, Ragged
from headrace.core.stored.records import Offered, RankClosed, RankOpened, Unrecorded
from headrace.ring import layout as ring
from tests.ledger.book import FEEDER, Book
from tests.producer.rig import each_client

pytestmark = each_client
MB = 1 << 20
BOUND_S = 0.5
SLOW = np.broadcast_to(np.arange(64, dtype="u1")[:, None], (1 << 20, 64, 256))  # 16 GB


def blocked_s(call):
    """On a core: the promise excuses waiting for one, and no put sleeps."""
    began = time.thread_time()
    return call(), time.thread_time() - began


@pytest.mark.parametrize(
    ("how", "x"),
    [
        ({}, SLOW),
        ({}, np.broadcast_to(np.uint8(1), (1 << 30,))),
        ({}, np.broadcast_to(np.arange(2, dtype="u1"), (1, 1 << 30, 2))),
        ({}, Ragged(SLOW, np.arange(0, 1 << 20, 4))),
        ({"tile": (1024, 2)}, np.broadcast_to(np.arange(4, dtype="u1")[::2], (1 << 30, 2))),
    ],
    ids=["many samples", "tiny samples", "one sample", "ragged", "a whole mesh"],
)
def test_a_step_far_too_large_ends_within_the_bound_with_no_feeder(world, how, x):
    out = world.producer()
    out.declare("k", **how)
    receipt, spent_s = blocked_s(lambda: out.put(0, kind="k", x=x))
    assert spent_s <= BOUND_S
    assert receipt.dropped == {"deadline": receipt.offered - receipt.kept}


def test_many_fields_of_no_bytes_end_within_the_bound(world):
    fields = {f"f{number}": np.empty((1 << 17, 0), "u1") for number in range(3000)}
    out = world.producer()
    gc.collect()  # or this put's many objects may set off a pass over all that earlier tests have left
    receipt, spent_s = blocked_s(lambda: out.put(0, **fields))
    # A C program builds no ctypes structures, and under the sanitizers building these has taken 0.4 s.
    assert (receipt.library_s if world.library else spent_s) <= BOUND_S
    assert receipt.kept > 0


def test_kinds_share_a_deadline_and_the_ledger_has_each_cut(make_world):
    world = make_world("[simulation]\ndeadline_ms = 200")
    world.publish([])
    world.feeder()
    out = world.producer()
    for step in range(3):
        receipts, spent_s = blocked_s(lambda step=step: [out.put(step, kind=kind, x=SLOW) for kind in "abc"])
        assert spent_s <= 0.3
    assert all(receipt.kept for receipt in receipts)
    world.until(lambda: len(world.keeper.of(Offered)) == 9)
    for receipt in receipts:
        assert world.fates(receipt)["deadline"] == set(receipt.indices("deadline").tolist())


@pytest.mark.parametrize("rewinds", [1, 300])
def test_a_full_table_still_counts_every_sample(world, rewinds):
    out = world.producer()
    steps = [*range(4100), *[7, 6] * rewinds]
    receipts, late = [], set()
    for step in steps:
        began = time.monotonic()
        receipts.append(receipt := out.put(step, x=np.ones(10)))
        if "deadline" in receipt.dropped:  # as when this process's garbage is collected during the put
            assert time.monotonic() - began >= world.run.config.simulation.deadline_ms / 1e3
            late.add(id(receipt))  # it has a slot and rows of its own, and so is staged and in no tally
    assert receipts[4099].dropped == receipts[-1].dropped == {"ring_full": 10}
    world.feeder()
    world.until(lambda: all(receipt.staged for receipt in receipts if receipt.kept or id(receipt) in late))
    last = out.put(8, x=np.ones(10))
    out.close()
    world.until(lambda: RankClosed(0, last.incarnation, "finished") in world.keeper.of(RankClosed))
    world.until(lambda: last.staged)
    world.until(lambda: receipts[-1].staged)
    assert all(receipt.staged for receipt in receipts)
    incarnations = list(dict.fromkeys(receipt.incarnation for receipt in receipts))
    assert [row.incarnation for row in world.keeper.of(RankOpened)] == incarnations
    for incarnation in incarnations:
        tallied = sum(row.samples for row in world.keeper.of(Unrecorded) if row.incarnation == incarnation)
        timely = [r for r in receipts if r.incarnation == incarnation and id(r) not in late]
        assert tallied == sum(r.offered - r.kept for r in timely)


@pytest.mark.parametrize("rewinds", [0, 300])
def test_a_put_that_got_no_slot_turns_staged_once_the_ledger_has_its_count(world, rewinds):
    """With no further call, as when a program waits for its last receipt before it closes."""
    out = world.producer()
    receipts = [out.put(step, x=np.ones(10)) for step in [*range(4100), *[7, 6] * rewinds]]
    assert receipts[4099].dropped == receipts[-1].dropped == {"ring_full": 10}
    assert not any(receipt.staged for receipt in receipts)
    world.feeder()
    world.until(lambda: receipts[4099].staged)
    assert any(row.last_step == 4099 for row in world.keeper.of(Unrecorded))
    world.until(lambda: receipts[-1].staged)


def test_a_small_ring_is_reused_for_ever_and_receipts_stay_staged(make_world):
    world = make_world("[simulation]\nring_mb = 3", every_s=0.01)
    world.feeder()
    out, random, receipts = world.producer(), np.random.default_rng(0), []
    for step in range(40):
        puts = {kind: random.random((random.integers(1, 60), 1000)) for kind in "abc"}
        receipts.extend(out.put(step, kind=kind, x=x) for kind, x in puts.items())
        world.until(lambda: all(receipt.staged for receipt in receipts))
        for receipt in receipts[-3:]:
            assert world.delivered(receipt) == {
                i: {"x": x.tobytes()} for i, x in enumerate(puts[receipt.kind])
            }


def test_reserving_faults_memory_in_up_to_the_limit_and_tells_the_feeder(make_world):
    out, path = make_world("[simulation]\nring_mb = 80").producer_and_ring()
    for wanted_mb, got_mb in ((20, 20), (1 << 30, 80)):
        out.reserve(wanted_mb * MB)
        assert got_mb <= path.stat().st_blocks * 512 / MB <= got_mb + 8
        assert np.fromfile(path, "<i8", 32)[ring.RESERVED] == got_mb * MB
    with pytest.raises(ValueError, match="0 bytes or more"):
        out.reserve(-1)


def test_a_large_ranks_ring_is_touched_before_its_first_put_and_the_excess_goes_back(world):
    world.feeder()
    out, path = world.producer_and_ring()
    state = np.random.default_rng(0).integers(0, 256, (128, MB), "u1")
    world.until(lambda: path.stat().st_blocks * 512 >= 16 * MB)
    first = out.put(0, x=state[:6])
    world.until(lambda: first.staged)
    assert world.delivered(first) == {i: {"x": state[i].tobytes()} for i in first.indices()}
    steps = count(1)

    def has_shrunk():
        out.put(next(steps), kind="light", x=np.ones(3))
        return path.stat().st_blocks * 512 < 14 * MB

    world.until(has_shrunk)


def test_a_rank_that_was_heavy_gives_its_memory_back(world):
    world.feeder()
    out, path = world.producer_and_ring()
    out.reserve(0)
    heavy = out.put(0, x=np.ones((40, MB), "u1"))
    world.until(lambda: heavy.staged)
    assert path.stat().st_blocks * 512 > 0.9 * heavy.kept * MB > 16 * MB
    steps = iter(range(1, 10_000))

    def has_shrunk():
        out.put(next(steps), kind="light", x=np.ones(3))
        return path.stat().st_blocks * 512 < 8 * MB

    world.until(has_shrunk)


def test_a_feeder_of_another_version_makes_the_next_call_fail(world):
    out, path = world.producer_and_ring()
    with path.open("r+b") as file, mmap.mmap(file.fileno(), ring.PAGE_BYTES) as header:
        header[:8] = b"HEADRNG0"
        world.spawn()
        world.until(lambda: header[8 * ring.REFUSED])
        before = bytes(header)
        with pytest.raises(HeadraceError, match="same Headrace as the feeder"):
            out.put(0, x=np.ones(3))
        assert bytes(header) == before


def test_a_child_of_a_fork_is_refused_and_may_open_its_own(world):
    world.feeder()
    rank = world.spawn_rank(
        "import os, sys, numpy, pytest, headrace\n"
        "out = Producer(sys.argv[1], rank=1, node='node')\n"
        "if not os.fork():\n"
        "    with pytest.raises(headrace.HeadraceError, match='parent'): out.put(0, x=numpy.ones(5))\n"
        "    out.close()\n"
        "    with Producer(sys.argv[1], rank=2, node='node') as own: own.put(0, x=numpy.ones(2))\n"
        "    os._exit(0)\n"
        "assert os.wait()[1] == 0\n"
        "with out: out.put(0, x=numpy.ones(9))"
    )
    world.until(lambda: rank.poll() is not None)
    assert rank.returncode == 0
    world.until(lambda: len(world.keeper.of(RankClosed)) == 2)
    assert sorted((row.put.rank, row.put.count) for row in world.keeper.of(Offered)) == [(1, 9), (2, 2)]
    assert {row.how for row in world.keeper.of(RankClosed)} == {"finished"}


def test_what_a_full_table_could_only_count_is_in_the_totals_while_the_rank_idles(make_world):
    world = make_world("[simulation]\nring_mb = 0.001")
    rows = np.ones((10, 4096))  # none fits, since a put that won its draw would begin a second count
    world.feeder()  # which does not run until the test waits
    out, steps = world.producer(), count()
    for _ in range(8000):
        out.put(next(steps), x=rows)
    world.keeper.confirming = False

    def has_all(offered):
        rows = world.keeper.of(Offered | Unrecorded)
        if world.keeper.counts["offered"] != offered:
            return False
        return Book().write(FEEDER, *rows).read().totals()["offered"] == 10 + offered  # and its own put

    world.until(lambda: has_all(80_000))
    out.put(next(steps), x=rows)  # there is still no slot
    world.keeper.confirming = True
    world.until(lambda: has_all(80_010))
    out.put(next(steps), x=rows)
    out.close()
    world.until(lambda: world.keeper.of(RankClosed))
    assert has_all(80_020)


def test_kinds_that_come_together_only_now_and_then_share_the_deadline_too(make_world):
    out = make_world("[simulation]\ndeadline_ms = 100").producer()
    kept = []
    for step in range(15):
        out.put(step, "probe", x=np.ones(1))
        if step % 3 == 0:
            kept.append([out.put(step, kind, x=SLOW).kept for kind in "ab"][-1])
    assert any(kept[2:])  # once their period is known


def test_under_a_limit_on_address_space_the_simulation_keeps_most_of_it(world):
    rank = world.spawn_rank(
        "import resource, sys, numpy as np\n"
        "used = int(open('/proc/self/statm').read().split()[0]) * resource.getpagesize()\n"
        "resource.setrlimit(resource.RLIMIT_AS, (used + (400 << 20),) * 2)\n"
        "out = Producer(sys.argv[1], rank=0, node='node')\n"
        "state = np.empty(300 << 20, 'u1')\n"
        "assert out.put(0, x=np.ones((4, 1 << 17))).kept == 4"
    )
    assert rank.wait(60) == 0


def test_no_core_dump_would_have_a_ring(world):
    out, path = world.producer_and_ring()
    world.feeder()
    receipt = out.put(0, x=np.ones(1))
    world.until(lambda: receipt.staged)
    mappings = rf" {path.stat().st_ino} +/memfd:headrace-ring.*?VmFlags:([^\n]*)"
    flags = re.findall(mappings, Path("/proc/self/smaps").read_text(), re.DOTALL)
    assert ["dd" in each.split() for each in flags] == [True, True]  # the rank's, and the feeder's
