"""A rank that closes while its node has no feeder, or one that dies too soon (bug 753)."""

import os
import signal
import threading
import time

import numpy as np
import pytest

from headrace.core.errors import HeadraceError
from headrace.core.stored.records import Ended, Offered, RankClosed
from headrace.ring.endings import endings_of_node, forget_endings, leave_ending, note_opening, spares_of_node
from tests.producer.rig import FEEDER, each_client, errands_done, soon


def notes(world):
    return endings_of_node(world.run, "node")


@each_client
@pytest.mark.parametrize("how, news", [("finished", "finished"), ("aborted", "failed")])
def test_the_next_feeder_tells_how_it_ended_and_keeps_the_note_until_that_is_filed(
    world, how, news, monkeypatch
):
    monkeypatch.setenv("HEADRACE_START", "7")
    feeder = world.spawn()
    out = world.producer()
    receipt = out.put(0, x=np.ones(3))
    world.until(lambda: receipt.staged)
    feeder.kill()
    feeder.wait()
    out.__exit__(*((None,) * 3 if how == "finished" else (RuntimeError, RuntimeError(), None)))
    soon(lambda: notes(world))
    world.keeper.confirming = False
    world.feeder()
    world.until(lambda: world.keeper.of(Ended))
    assert world.keeper.of(Ended) == [Ended(0, out.incarnation, how)] and not world.keeper.of(RankClosed)
    opened, *_, ended = world.keeper.sightings
    assert (ended.news, ended.began_ns, ended.continues) == (news, opened.began_ns, True)
    assert not world.keeper.counts["unread_starts"]
    assert 0 < opened.began_ns / 1e9 <= opened.alive_at < ended.alive_at and notes(world)
    assert (opened.number, ended.number, ended.clock) == (7, 7, opened.clock)
    world.keeper.confirming = True
    world.until(lambda: not notes(world))


@each_client
@pytest.mark.parametrize("opening", [None, 2])
def test_an_ending_from_before_a_resume_does_not_end_the_new_stream(world, opening):
    """However recent it is by any clock."""
    if opening:
        note_opening(world.directory, opening)
    world.producer().close()
    soon(lambda: notes(world))
    world.keeper.assignment.resumes = 2
    world.feeder()
    with world.producer(rank=1) as out:
        out.put(0, x=np.ones(3))
        world.until(lambda: world.keeper.of(Offered) and not notes(world))
    assert not world.keeper.of(Ended)


@each_client
def test_an_ending_since_the_resume_is_reported_though_no_feeder_saw_the_rank(world):
    note_opening(world.directory, 2)
    world.producer().close()
    soon(lambda: notes(world))
    world.keeper.assignment.resumes = 1
    world.feeder()
    world.until(lambda: world.keeper.of(Ended))


@each_client
@pytest.mark.parametrize("text", ["-1", "second", "1.5", str(1 << 48)])
def test_a_start_whose_number_is_none_is_refused(world, monkeypatch, text):
    monkeypatch.setenv("HEADRACE_START", text)
    with pytest.raises(HeadraceError, match=f"Set HEADRACE_START to this start's number, not '{text}'"):
        world.producer()


@each_client
def test_a_start_that_no_feeder_ever_read_is_counted(world):
    world.spawn_rank("import sys\nwith Producer(sys.argv[1], node='node') as out: out.put(0, x=[1])").wait()
    world.feeder()
    world.until(lambda: world.keeper.of(Ended))
    assert world.keeper.counts["unread_starts"] == 1


@each_client
@pytest.mark.parametrize("is_paused", [True, False])
def test_a_feeder_that_dies_before_an_ending_is_filed_does_not_take_it_along(world, is_paused):
    feeder = world.spawn()
    out = world.producer()
    receipt = out.put(0, x=np.ones(3))
    world.until(lambda: receipt.staged)
    if is_paused:
        feeder.send_signal(signal.SIGSTOP)
        os.waitpid(feeder.pid, os.WUNTRACED)
    with errands_done():
        out.close()  # the keeper does not run meanwhile
    feeder.kill()
    feeder.wait()
    world.feeder()
    world.until(lambda: world.keeper.of(Ended), 10)
    assert world.keeper.of(Ended)[0] == Ended(0, out.incarnation, "finished")
    world.until(lambda: not notes(world))


@each_client
def test_a_rank_with_a_feeder_leaves_no_note_once_its_ending_is_filed(world):
    world.keeper.confirming = False
    world.feeder()
    with errands_done():
        world.producer().close()
    world.until(lambda: world.keeper.of(RankClosed))
    assert notes(world)
    world.keeper.confirming = True
    world.until(lambda: not notes(world))
    assert not world.keeper.of(Ended) and not world.keeper.counts["unread_starts"]


def test_a_rank_whose_feeder_answers_does_not_wait_for_the_run_directory(world, monkeypatch):
    world.spawn()
    with world.producer() as out:
        receipt = out.put(0, x=np.ones(3))
        world.until(lambda: receipt.staged)
        monkeypatch.setattr("headrace.producer.producer.ANSWER_S", 60)  # however busy the machine is
        out._rank.budget.spent_s, out._leave_ending = -60.0, lambda _: pytest.fail("it left a note")
    assert [words.rank for words, _ in notes(world)] == [0]  # its feeder's


def test_a_hung_run_directory_stops_no_feeder(world, monkeypatch):
    comes_back, returned = threading.Event(), []

    def hang(*arguments):
        returned.append(comes_back.wait(20))
        leave_ending(*arguments)

    monkeypatch.setattr("headrace.feeder.note_taker.leave_ending", hang)
    world.keeper.confirming = False
    world.feeder()
    world.producer(0).close()
    world.until(lambda: world.keeper.of(RankClosed))
    receipt = world.producer(1).put(0, x=np.ones(3))
    world.until(lambda: len(world.delivered(receipt)) == 3)
    assert not returned
    comes_back.set()
    world.until(lambda: len(notes(world)) == 2)  # the rank's, and the feeder's
    world.keeper.confirming = True
    world.until(lambda: not notes(world))


def test_an_ending_outlives_a_feeder_whose_run_directory_hangs(world):
    hang = (
        "import time, headrace.feeder.note_taker as notes; notes.leave_ending = lambda *_: time.sleep(600)\n"
    )
    feeder = world.spawn(hang + FEEDER)
    with world.producer() as out:
        receipt = out.put(0, x=np.ones(3))
        world.until(lambda: receipt.staged)
        world.keeper.confirming = False
    world.until(lambda: spares_of_node(world.run, "node"))
    feeder.kill()
    feeder.wait()
    forget_endings(world.run, "node")  # the rank's own, if it had no answer in time
    world.keeper.confirming = True
    world.feeder()
    world.until(lambda: world.keeper.of(Ended) and not spares_of_node(world.run, "node"))


@each_client
def test_a_rank_whose_step_is_out_of_time_still_gives_its_feeder_time_to_answer(make_world):
    world = make_world("[simulation]\ndeadline_ms = 1\n")
    world.feeder()  # which runs only when the world does
    out = world.producer()
    began = time.monotonic()
    out.close()
    assert time.monotonic() - began >= 0.04 and soon(lambda: notes(world))
