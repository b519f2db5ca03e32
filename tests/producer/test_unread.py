"""What a rank puts while no feeder has its ring is delivered by a feeder that comes soon, or else counted."""

import os
import signal
import threading
from pathlib import Path

import numpy as np
import pytest

from headrace import Ledger
from headrace.core.samples import SampleId
from headrace.core.stored.records import Offered, RankClosed, RankOpened, Reason, Unrecorded
from headrace.producer.errands import await_errands
from headrace.ring.unread import folder_of_node, unread_rings, write_note
from tests.ledger.book import FEEDER, Book
from tests.producer.rig import each_client

X = np.arange(12.0).reshape(3, 4)
OPEN = """
import os, signal, sys, time, numpy as np
signal.signal(signal.SIGCHLD, lambda *_: os._exit(17))
out = Producer(sys.argv[1], node="node")
"""
IN_A_CHILD = """
import multiprocessing, sys, numpy as np
def simulate():
    with Producer(sys.argv[1], node="node") as out:
        out.put(0, x=np.ones(3))
    open(sys.argv[1] + "/closed", "w")
multiprocessing.get_context("fork").Process(target=simulate).start()
"""


def notes(world):
    return unread_rings(world.run, "node")


def noted(world):
    return sum(puts.samples for ring in notes(world) for puts in ring.puts)


def kill(rank):
    rank.kill()
    assert rank.wait() == -signal.SIGKILL


@each_client
@pytest.mark.parametrize("resumes", [0, 1])
def test_a_feeder_that_comes_just_after_a_short_simulation_sends_all_that_it_put(world, resumes):
    with world.producer() as out:
        receipt = out.put(0, x=X)
    world.keeper.assignment.resumes = resumes
    world.feeder()
    world.until(lambda: world.keeper.of(RankClosed) and len(world.delivered(receipt)) == 3)
    assert world.delivered(receipt) == {index: {"x": row.tobytes()} for index, row in enumerate(X)}
    assert world.keeper.of(RankClosed) == [RankClosed(0, out.incarnation, "finished")]
    world.until(lambda: not notes(world))
    assert world.keeper.counts["offered"] == 3 and not world.keeper.counts["unread_starts"]


@each_client
def test_the_exit_of_a_short_simulation_waits_for_that_feeder(world):
    rank = world.spawn_rank(
        OPEN + "out.put(0, x=np.ones(3)); out.close(); open(sys.argv[1] + '/closed', 'w')"
    )
    world.until((world.directory / "closed").exists)
    world.feeder()
    world.until(lambda: world.keeper.counts["staged"] == 3)
    assert rank.wait() == 0


def test_so_does_that_of_a_forked_child_of_multiprocessing(world):
    rank = world.spawn_rank(IN_A_CHILD)
    world.until((world.directory / "closed").exists)
    world.feeder()
    world.until(lambda: world.keeper.counts["staged"] == 3)
    assert rank.wait() == 0


@each_client
def test_the_next_feeder_counts_what_a_killed_rank_put_and_keeps_the_note_until_that_is_filed(
    world, monkeypatch
):
    monkeypatch.setenv("HEADRACE_LAUNCH_0", "rank-0")
    rank = world.spawn_rank(OPEN + "for step in 3, 4, 5, 4: out.put(step, x=np.ones(step))\nsignal.pause()")
    world.until(lambda: noted(world) == 16)
    ring = next(fd for fd in Path(f"/proc/{rank.pid}/fd").iterdir() if "headrace-ring" in link_of(fd)).stat()
    kill(rank)
    assert not [fd for fd in Path("/proc").glob("[0-9]*/fd/*") if is_that_ring(fd, ring)]
    world.keeper.confirming = False
    world.feeder()
    world.until(lambda: world.keeper.of(Unrecorded))
    rows = sorted(
        (row.first_step, row.last_step, row.samples, row.reason) for row in world.keeper.of(Unrecorded)
    )
    assert rows == [(3, 5, 12, Reason.NO_FEEDER), (4, 4, 4, Reason.NO_FEEDER)] and notes(world)
    assert world.keeper.counts["offered"] == world.keeper.counts["dropped/no_feeder"] == 16
    world.keeper.confirming = True
    world.until(lambda: not notes(world))


def link_of(fd):
    try:
        return os.readlink(fd)
    except OSError:
        return ""


def is_that_ring(fd, ring):
    try:
        return "headrace-ring" in link_of(fd) and os.path.samestat(fd.stat(), ring)
    except OSError:
        return False


@each_client
def test_only_what_a_dead_feeder_had_not_read_is_counted(world):
    feeder = world.spawn()
    rank = world.spawn_rank(
        OPEN + "out.put(0, x=np.ones(3))\n"
        "while not os.path.exists(sys.argv[1] + '/go'): time.sleep(0.01)\n"
        "out.put(1, x=np.ones(5)); out.put(2, x=np.ones(6)); signal.pause()"
    )
    world.keeper.confirming = False
    world.until(lambda: world.keeper.of(Offered))
    kill(feeder)
    (world.directory / "go").touch()
    world.until(lambda: noted(world) == 11)
    kill(rank)
    world.feeder()
    world.until(lambda: world.keeper.of(Unrecorded))
    assert [(row.first_step, row.last_step) for row in world.keeper.of(Unrecorded)] == [(1, 2)]
    assert world.keeper.counts["offered"] == 14


@each_client
def test_puts_that_found_no_slot_are_counted_too(world):
    rank = world.spawn_rank(OPEN + "for step in range(4500): out.put(step, x=np.ones(2))\nsignal.pause()")
    world.until(lambda: noted(world) == 9000)
    kill(rank)


@each_client
@pytest.mark.parametrize("goes_on", [True, False])
def test_a_rank_that_proc_hides_is_not_taken_for_gone(world, goes_on):
    """The rig's feeder does not look in /proc."""
    rank = world.spawn_rank(
        OPEN + "out.put(0, x=np.ones(3))\n"
        "while not os.path.exists(sys.argv[1] + '/go'): time.sleep(0.01)\n"
        "out.put(1, x=np.ones(5)); signal.pause()"
    )
    world.until(lambda: noted(world))
    world.feeder()
    world.until(lambda: world.keeper.reports)
    (world.directory / "go").touch() if goes_on else kill(rank)
    world.until(lambda: not notes(world) and world.keeper.counts["offered"] >= (8 if goes_on else 3))
    assert world.keeper.counts["dropped/no_feeder"] == (0 if goes_on else 3)


def test_a_note_that_lands_after_a_feeder_took_the_ring_is_removed(world, monkeypatch):
    is_taken = threading.Event()
    monkeypatch.setattr(
        "headrace.producer.errands.write_note", lambda *note: is_taken.wait(60) and write_note(*note)
    )
    world.feeder()
    with world.producer() as out:
        receipt = out.put(0, x=X)
        world.until(lambda: receipt.staged)
        is_taken.set()
        await_errands(60)
        assert folder_of_node(world.run, "node").exists() and not notes(world)


@each_client
def test_a_reader_counts_what_a_closed_rank_put_if_no_feeder_ever_comes(world):
    rank = world.spawn_rank(OPEN + "out.put(2, x=np.ones(3)); out.close()")
    assert rank.wait() == 0
    Book().store(world.run.keeper_directory(0))
    world.host.close()
    ledger = Ledger.open(world.directory)
    assert ledger.totals()["offered"] == Book().read().totals()["offered"] + 3
    assert ledger.totals()["dropped"]["no_feeder"] == 3
    (steps,) = ledger.unrecorded()
    assert ledger.fate(SampleId(0, steps.incarnation, 2, "default", 0))[:2] == ("dropped", "no_feeder")


@pytest.mark.parametrize("order", [1, -1])
def test_a_note_that_is_filed_twice_counts_once_and_not_at_all_if_the_ring_was_read(order):
    book, count = Book(), Unrecorded(1, 9, 0, 1, 8, 1, Reason.NO_FEEDER)
    book.write(FEEDER, count, count)
    assert book.read().totals()["dropped"]["no_feeder"] == 8
    book = Book()
    book.write(FEEDER, RankOpened(1, 9), *[count, RankClosed(1, 9, "died")][::order])
    assert not book.read().unrecorded()
