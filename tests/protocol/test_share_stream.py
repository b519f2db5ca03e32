"""A share that is written only as it is read: readers get the file, and little of it is ever in memory."""

from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from headrace.core.messages import (
    Assignment,
    Attach,
    Save,
    Saved,
    SavedSoFar,
    Snapshot,
    Unavailable,
    WantChunk,
    WantSnapshot,
)
from headrace.core.messages.assignment import VoteTerms
from headrace.core.transfer.chunks import WHOLE, Share, ShareWriter, chunk_at, chunk_bytes
from headrace.protocol.recovery import donor, share_stream
from headrace.protocol.replica.session import TrainerSession
from headrace.protocol.replica.session_events import RunFacts, SaveWanted, ShareSaved, Ticked
from tests.protocol.machines import MODEL
from tests.protocol.rig import filled

FILE = np.random.default_rng(0).integers(1, 256, 9_000_001, np.uint8)
CHUNK = chunk_bytes(len(FILE))
SAVED = Saved(5, 7, len(FILE), 99)


@pytest.fixture(autouse=True)
def small_margins(monkeypatch):
    for name in ("STREAM_AHEAD_BYTES", "BEHIND_BYTES", "STEP_BYTES"):
        monkeypatch.setattr(share_stream, name, 3 * CHUNK)


class Node:
    """A donor and its session, with a trainer that writes when it is told to. Memory that is gone is 0."""

    def __init__(self, share=WHOLE):
        self.share, self.donor, self.answers, self.got, self.dropped = (
            share,
            donor.SnapshotDonor(),
            {},
            {},
            [],
        )
        self.session = TrainerSession(Attach(1, "", MODEL, 5, 7, 0, 5, state_bytes=len(FILE)), Random(0), 0.0)
        assignment = filled(Assignment, update_donors={}, decision=None, vote=VoteTerms(), restore=(0, 0))
        self.run = RunFacts(1, 5.0, SimpleNamespace(backlog_updates=4), assignment, MODEL, version=5)
        self.sessions = [self.session]
        self.offsets = range(share.part * CHUNK, len(FILE), share.parts * CHUNK)
        self.ask("leader")
        self.wanted = 3 * CHUNK
        self.write(0)
        self.file = self.answers["leader"].file

    def step(self, event):
        for effect in self.donor.step(event, self.run, self.sessions, 0.0):
            match effect:
                case donor.AskToSave():
                    self.room, self.may_stream = np.zeros(effect.room_bytes, np.uint8), effect.may_stream
                    self.writer, self.filled = ShareWriter(self.share, len(FILE), self.room), 0
                    save = Save(False, self.share, 0, len(self.room), may_stream=effect.may_stream)
                    self.session.step(SaveWanted(save, self.room), self.run, 0.0)
                case donor.AnswerReader(reader, message):
                    self.answers[reader] = message
                case donor.SendChunk(reader, _, offset, data, start):
                    self.got[reader, offset] = data[start : start + chunk_at(len(FILE), offset)].copy()
                case donor.DropReader(reader):
                    self.dropped.append(reader)
                case share_stream.PaceSaver(_, wanted):
                    self.wanted = wanted
                case share_stream.GiveBack(room, start, stop):
                    room[start:stop] = 0

    def ask(self, reader):
        self.step(donor.ReaderAsked(reader, WantSnapshot(5, self.share, 7)))

    def say(self, message):
        for effect in self.session.step(message, self.run, 0.0):
            if isinstance(effect, ShareSaved):
                self.step(effect)

    def write(self, nbytes):
        self.writer.add(piece := FILE[self.filled : self.filled + nbytes])
        self.filled += len(piece)
        self.say(SavedSoFar(SAVED, self.filled))

    def read(self, reader, offsets, nbytes=lambda: 100_000):
        for offset in offsets:
            self.step(donor.ReaderAsked(reader, WantChunk(self.file, offset)))
            while self.filled < min(self.wanted, len(FILE)):
                self.write(nbytes())

    def has_read(self, reader):
        return all(np.array_equal(self.got[reader, at], FILE[at : at + CHUNK]) for at in self.offsets)

    def streams_the_next(self):
        self.step(donor.ReaderGone("leader"))
        self.step(Ticked())
        self.say(SAVED)
        self.ask("another")
        assert "another" not in self.answers and not self.filled
        return self.may_stream


@pytest.mark.parametrize("share", [WHOLE, Share(0, 2), Share(2, 3)])
def test_readers_get_every_chunk_while_most_of_the_room_is_empty(share):
    node, draw = Node(share), Random(0)
    for offset in node.offsets:
        for keeper in draw.sample("abc", 3):
            node.read(keeper, [offset], lambda: draw.randrange(1, 2 * CHUNK))
        assert np.count_nonzero(node.room) < len(node.room) / 3
    for keeper in "abc":
        assert node.has_read(keeper)
        node.step(donor.ReaderGone(keeper))
    room = node.room
    assert node.streams_the_next() and not room.any()


def test_a_chunk_is_sent_only_once_all_of_it_is_written():
    node = Node()
    node.step(donor.ReaderAsked("keeper", WantChunk(node.file, 0)))
    node.write(CHUNK - 1)
    assert not node.got
    node.write(1)
    assert np.array_equal(node.got["keeper", 0], FILE[:CHUNK])


def test_a_reader_that_pauses_holds_up_no_other_and_loses_nothing():
    node = Node()
    node.read("paused", node.offsets[:2])
    node.read("quick", node.offsets)
    node.read("paused", node.offsets[2:])
    assert node.has_read("quick") and node.has_read("paused")


def test_a_second_joiner_shares_it_only_while_it_is_whole():
    node = Node()
    node.ask("early")
    node.read("leader", node.offsets[:20])
    node.ask("late")
    assert isinstance(node.answers["early"], Snapshot) and "late" not in node.answers


def test_a_keeper_that_begins_again_ends_the_attempt_once_nobody_reads_and_the_next_share_stays_whole():
    node = Node()
    node.read("first", node.offsets[:20])
    node.read("late", [0])
    node.step(Ticked())
    assert node.answers["late"] == Unavailable() and not node.dropped
    node.step(donor.ReaderGone("first"))
    node.step(Ticked())
    assert node.dropped == ["leader"] and not node.wanted
    assert not node.streams_the_next()


@pytest.mark.parametrize("dies", [False, True])
def test_nobody_waits_for_a_share_that_its_trainer_has_left_unfinished(dies):
    node = Node()
    node.read("keeper", [0])
    node.sessions.clear() if dies else node.say(SAVED)
    node.step(Ticked())
    assert sorted(node.dropped) == ["keeper", "leader"]
