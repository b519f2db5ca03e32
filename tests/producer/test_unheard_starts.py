"""Starts of which the feeder gets no records, or not all, and feeders that miss a close."""

import mmap

import numpy as np

from headrace.core.stored.records import (
    Offered,
    Phase,
    RankClosed,
    SignedOff,
    Started,
    Superseded,
    Unrecorded,
)
from headrace.ring import notes
from headrace.ring.notes import all_notes
from tests.producer.rig import each_client, errands_done, soon

pytestmark = each_client

X = np.ones(3)


def test_a_rank_with_no_feeder_leaves_a_note_that_the_next_feeder_files(world):
    with world.producer(rank=3) as out:
        out.put(0, x=X)
    assert soon(lambda: all_notes(world.directory)) == [Started(3, out.incarnation)]
    world.feeder("other")
    world.feeder()
    world.until(lambda: world.keeper.of(Started) and len(world.keeper.reports) == 2)
    assert world.keeper.of(Started) == [Started(3, out.incarnation)]


def test_a_rank_with_a_feeder_writes_nothing_unless_it_is_beyond_those_declared(make_world):
    world = make_world("[simulation]\nranks = 2")
    world.feeder()
    with errands_done():
        within, beyond = world.producer(rank=1), world.producer(rank=2)
    with within, beyond:
        assert all_notes(world.directory) == [Started(2, beyond.incarnation)]


def test_a_feeder_that_has_signed_off_takes_no_ring(world):
    world.feeder()
    world.keeper.assignment.phase = Phase.CLOSING
    world.until(lambda: world.keeper.of(SignedOff))
    with world.producer() as out:
        assert soon(lambda: all_notes(world.directory)) == [Started(0, out.incarnation)]


def test_notes_are_bounded_and_a_full_file_stands_for_any_rank(world):
    with errands_done():
        world.producer().close()
    (path,) = world.directory.glob("logs/*.starts")
    path.write_bytes(b"\n" * notes.MOST_BYTES)
    with errands_done():
        world.producer().close()
    assert (path.stat().st_size, all_notes(world.directory)) == (notes.MOST_BYTES, [Started(None, 0)])


def test_a_note_that_cannot_be_written_stops_nothing(world):
    (world.directory / "logs").touch()
    with world.producer() as out:
        assert out.put(0, x=X).kept == 3


def test_a_ring_of_another_version_is_reported(world):
    world.feeder()
    out, path = world.producer_and_ring()
    out.put(0, x=X)
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 8) as header:
        header[:] = b"HEADRNG0"
    world.until(lambda: world.keeper.of(Started))
    assert world.keeper.of(Started) == [Started(0, 0)]


def test_what_was_put_in_a_ring_of_another_version_is_counted(world):
    world.feeder()  # which runs only when the world does
    out, path = world.producer_and_ring()
    first, *_, last = [out.put(step, x=X).incarnation for step in [8, 9, *range(5000)]]  # some get no slot
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 8) as header:
        header[:] = b"HEADRNG0"
    world.until(lambda: world.keeper.of(Unrecorded))
    counted = {(r.incarnation, r.first_step, r.last_step, r.samples) for r in world.keeper.of(Unrecorded)}
    assert counted == {(first, 8, 9, 6), (last, 0, 4999, 15000)} and world.keeper.counts["offered"] == 15006
    assert (
        world.keeper.counts["dropped/other_release"] == 15006 and not world.keeper.counts["dropped/ring_full"]
    )


def test_a_rank_that_rewinds_with_no_slot_left_is_counted_and_then_in_doubt(world):
    world.feeder()  # which does not run until the rank has ended
    with world.producer() as out:
        for step in range(8192):
            out.put(step, x=X)
        lives = [out.put(step, x=X).incarnation for step in range(300, 0, -1)]
    world.until(lambda: any(row.how == "finished" for row in world.keeper.of(RankClosed)))
    counted = {row.incarnation: row.samples for row in world.keeper.of(Unrecorded)}
    assert [counted.get(life) for life in lives[:240]] == [3] * 240
    assert [row.incarnation for row in world.keeper.of(RankClosed) if row.how == "finished"] == lives[-1:]
    assert world.keeper.of(Started) == [Started(0, 0)]


def test_the_ending_is_that_of_the_last_incarnation_however_many_had_no_record(world):
    world.feeder()
    with world.producer() as out:
        for step in [*range(8192), *range(300, 0, -1)]:
            last = out.put(step, x=X).incarnation
    world.until(lambda: any(row.how == "finished" for row in world.keeper.of(RankClosed)))
    assert [row.incarnation for row in world.keeper.of(RankClosed) if row.how != "rewound"] == [last]
    assert [row.samples for row in world.keeper.of(Unrecorded) if row.incarnation == last] == [3]


def test_a_feeder_that_missed_a_close_starts_afresh_and_sends_only_later_puts(world):
    world.publish([])
    feeder = world.spawn()
    with world.producer() as out:
        held = out.put(0, x=X)
        world.until(lambda: world.keeper.of(Offered))
        (first,) = world.keeper.reports
        world.keeper.assignment.resumes = 1
        world.publish(world.groups)
        world.until(lambda: world.keeper.of(Superseded) == [Superseded(first)])
        later = out.put(1, x=X)
        world.until(lambda: later.staged)
    assert not world.delivered(held) and feeder.poll() is None
