"""What a run says of the starts and members that had ended before any feeder fed it."""

import socket
import threading
from contextlib import closing

import numpy as np

import headrace
from headrace.core.settings.attachments import ended_before, note_ended_before
from headrace.core.settings.run import Run
from headrace.core.stored.records import Ended, RankClosed, RankOpened
from headrace.launch.attachment import Attachment, _endings_of
from headrace.launch.rundir import create_run
from headrace.ring.endings import unfiled_endings
from tests.ledger.book import FEEDER, Book
from tests.producer.rig import World, soon
from tests.system.rig import until


def test_starts_that_end_while_the_run_is_being_attached_are_known_to_it(tmp_path):
    for name in "first", "other":
        (tmp_path / name).mkdir()
    with closing(World(tmp_path / "first")) as first, closing(World(tmp_path / "other", "id = 1")) as other:
        first.feeder()
        Attachment(other.run, first.run).ask_for_samples(other.run)
        running = first.producer(1)
        with first.producer() as out:
            rewound, finished = (out.put(step, x=np.ones(4)).incarnation for step in (1, 0))
        first.until(lambda: len(first.keeper.of(RankClosed)) == 2)
        first.feeders["node"][0].outlets.watch()
        first.until(lambda: ended_before(other.directory))
        running.close()
    assert ended_before(other.directory) == {(0, rewound): "rewound", (0, finished): "finished"}


def test_an_ending_that_is_in_no_ledger_yet_is_known_to_a_new_feeder_and_to_the_launcher(tmp_path):
    for name in "first", "other":
        (tmp_path / name).mkdir()
    with closing(World(tmp_path / "first")) as first, closing(World(tmp_path / "other", "id = 1")) as other:
        Attachment(other.run, first.run).ask_for_samples(other.run)
        with first.producer() as out:
            ending = {(0, out.put(0, x=np.ones(4)).incarnation): "finished"}
        assert soon(lambda: unfiled_endings(first.directory)) and _endings_of(first.run) == ending
        assert not ended_before(other.directory)
        first.feeder()
        first.feeders["node"][0].outlets.watch()
        first.until(lambda: ended_before(other.directory))
    assert ended_before(other.directory) == ending


def test_no_sample_is_asked_for_until_a_slow_ledger_has_been_read(tmp_path, monkeypatch):
    for name in "first", "other":
        (tmp_path / name).mkdir()
        create_run(tmp_path / name, {})
    first, other = Run.open(tmp_path / "first"), Run.open(tmp_path / "other")
    is_read, ending = threading.Event(), {(0, 7): "finished"}
    monkeypatch.setattr("headrace.launch.attachment.READING_S", 0)
    monkeypatch.setattr("headrace.launch.attachment._endings_of", lambda _: is_read.wait() and ending)
    with closing(Attachment(other, first)) as attachment:
        attachment.ask_for_samples(other)
        assert not attachment.has_asked
        is_read.set()
        until(lambda: attachment.ask_for_samples(other) or attachment.has_asked)
    assert ended_before(other.directory) == ending


def test_status_does_not_await_a_member_that_had_finished(tmp_path):
    def states(status):
        return {state: own["first"] for state, own in status["members"].items() if own["count"]}

    settings = {"simulation": {"ranks": 6, "ranks_per_member": 2}}
    with headrace.LocalRun(tmp_path, feeders=0, stagers=0, settings=settings) as run:
        note_ended_before(tmp_path, {(2, 7): "finished", (3, 8): "finished", (4, 9): "died"})
        live = until(lambda: (seen := headrace.status(run.directory))["live"] and seen)
    assert states(live) == states(headrace.status(tmp_path)) == {"not_offered": [1], "waiting": [0, 2]}


def test_the_first_runs_endings_are_read_from_its_disk_while_its_keepers_are_silent(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as silent:
        create_run(tmp_path, {"run": {"keepers": [f"127.0.0.1:{silent.getsockname()[1]}"]}})
        Book().write(FEEDER, RankOpened(0, 7), Ended(0, 7, "finished")).store(tmp_path / "keeper-0")
        assert _endings_of(Run.open(tmp_path)) == {(0, 7): "finished"}
