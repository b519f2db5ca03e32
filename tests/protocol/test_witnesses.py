"""Every keeper's disk is put back from a backup, so that only live processes know better (I1)."""

import copy
import re

import pytest

from headrace.core.messages import Assignment, Heartbeat, Unavailable
from headrace.core.messages import testimony as said
from headrace.core.records import CommitPointer, FileRef
from headrace.protocol.log import peers as events
from headrace.protocol.log.election import StepDown
from headrace.protocol.log.peers import HeartbeatHeard, Learn, Peers, PeersTicked, WriteNote
from headrace.protocol.log.swap import CompareAndSwap, SwapEnded
from headrace.protocol.replica.first_weights import ANOTHER_RUN
from headrace.storage.etcd.process import HEARING_S
from tests.protocol.script import KEEPERS, story
from tests.protocol.test_election import LAST_HEARD, TICK, Standby

WORKERS = "stager-0", "trainer-0", "feeder-0"


def commit_and_put_back(run):
    """Leaves the keepers down, on disks that lack the latest commit."""
    etcd, platters = run.site.consensus, run.site.platters
    run.kill(*KEEPERS)
    run.wait(0.1)
    keys = etcd.revision, dict(etcd.keys)
    disks = [copy.deepcopy((each.files, each.pointer, each.mark)) for each in platters]
    run.start(*KEEPERS)
    version = run.version
    run.until("a later commit is shown", lambda: run.loop("trainer-0").driver.committed > version, 20)
    run.kill(*KEEPERS)
    run.wait(0.1)
    etcd.revision, etcd.keys = keys
    for platter, disk in zip(platters, disks, strict=True):
        platter.files, platter.pointer, platter.mark = disk


@pytest.mark.parametrize(
    ("survivor", "witness"), [("stager-0", "Stager"), ("trainer-0", "Trainer"), ("feeder-0", "The feeder")]
)
def test_no_keeper_takes_charge_and_status_names_the_witness(survivor, witness, monkeypatch):
    with story(homes=(0,), checkpoint_every_s=0.5) as run:
        commit_and_put_back(run)
        revision = run.site.consensus.revision
        run.kill(*(others := [name for name in WORKERS if name != survivor]))
        run.start(*others)
        with monkeypatch.context() as hearing:  # etcd does not start on doubtful logs for so long
            hearing.setattr("headrace.protocol.log.election.Election._read", lambda *_: [])
            run.start(*KEEPERS)
            run.wait(HEARING_S)
        run.wait(3.0)
        assert run.site.consensus.revision == revision
        assert run.seen(Unavailable)[-1].message.error.startswith(witness)


def test_a_leader_steps_down_for_a_witness_that_only_a_standby_has_heard():
    leader, other = Standby(), Peers(3, 2, CommitPointer())
    leader.read(LAST_HEARD)
    leader.step(SwapEnded(43))
    other.step(events.Testified(said.Testimony.of("Stager far", committed=7)), 0.3)
    leader.peers.step(HeartbeatHeard(other.heartbeat(0.3), same_link=False), 0.3)
    assert StepDown in leader.step(TICK, 1.0)
    assert CompareAndSwap not in leader.read(leader.peers.pointer)
    assert leader.election.error.startswith("Stager far was told of commit 7")


@pytest.mark.parametrize(("sleeper", "name"), [("stager-1", "Stager .*1"), ("feeder-0", "The feeder")])
def test_one_that_slept_through_an_earlier_run_stops_nothing(sleeper, name, monkeypatch):
    def of_the_earlier_run(witness, *extent, founding=0, of=said.Testimony.of, **named):
        if founding and is_awake and re.match(name, witness):
            calls.append(witness)
            return of(witness, 900, 900, 900, founding=founding ^ 1)
        return of(witness, *extent, founding=founding, **named)

    is_awake, calls = False, []
    monkeypatch.setattr(said.Testimony, "of", of_the_earlier_run)
    with story(homes=(0,), stagers=2) as run:
        term, process, is_awake = run.pointer.term, run.site.posts[sleeper].process, True
        run.hold(Assignment, to=sleeper)
        run.break_links(sleeper)
        run.wait(10)
        assert calls and process.alive
        assert run.pointer.term == term and run.site.posts[run.leader].program.leader


def test_a_trainer_of_an_earlier_run_is_dismissed_by_the_new_runs_stager():
    with story(homes=(0, 1)) as run:
        term, departure = run.pointer.term, run.loop("trainer-1").driver.machine.departure
        departure.founding ^= 1
        run.restart("stager-1")
        run.until("it is dismissed", lambda: run.errors, 10)
        run.train(30, 20)
        assert run.errors.pop() == ANOTHER_RUN and run.pointer.term == term


def test_numbers_that_no_witness_gave_stop_nothing():
    peers = Peers(3, 0, CommitPointer())
    peers.step(events.Testified(said.Testimony("noise", (9, 9, 9, 9), seal=9)), 0.0)
    assert not peers.objection


@pytest.mark.parametrize(
    ("leads", "serials", "is_noted"),
    [
        (False, [10, 20, 30], False),
        (True, [10, 10, 10], False),
        (True, [10, 11], False),
        (True, [10, 12], True),
    ],
)
def test_an_empty_disk_notes_only_the_word_of_a_leader_that_still_swaps(leads, serials, is_noted):
    peers, effects = Peers(3, 0, CommitPointer()), []
    for serial in serials:
        pointer = CommitPointer(serial, 1, 2, segment=FileRef("segment", 4, 4, 4))
        effects += peers.step(HeartbeatHeard(Heartbeat(2, leads, pointer, 4), same_link=False), 0.0)
        effects += peers.step(PeersTicked(), 0.0)
    assert (WriteNote in map(type, effects)) == is_noted
    assert is_noted or peers.step(Learn(pointer), 0.0) == [WriteNote(pointer)]
