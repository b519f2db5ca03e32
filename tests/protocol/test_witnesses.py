"""Every keeper's disk is put back from a backup, so that only live processes know better (I1).

A process that only slept through the close of an earlier run stops nothing (I18). An empty disk vouches
for no other (C3).
"""

import copy
import re

import pytest
from msgspec.structs import replace

from headrace.core.messages import (
    Assignment,
    Committed,
    FeederAssignment,
    FeederJoin,
    Heartbeat,
    StagerJoin,
    Unavailable,
)
from headrace.core.messages import testimony as said
from headrace.core.stored.records import MARKS, CommitPointer, EarlierRun, FileRef, TermStart
from headrace.protocol.log import peers as events
from headrace.protocol.log.election import StepDown
from headrace.protocol.log.peers import HeartbeatHeard, Learn, Peers, PeersTicked, WriteNote
from headrace.protocol.log.swap import CompareAndSwap, ReadStore, StoreRead, SwapEnded
from headrace.protocol.replica.first_weights import ANOTHER_RUN
from headrace.storage.etcd.process import HEARING_S
from tests.protocol.script import KEEPERS, story
from tests.protocol.test_election import LAST_HEARD, TICK, Standby

WORKERS = "stager-0", "trainer-0", "feeder-0"
CLOSED = EarlierRun(founding=77, extent=(900, 900, 900, 9))


@pytest.fixture
def after_a_close(monkeypatch):
    """Every keeper's machine remembers that run."""
    monkeypatch.setattr("headrace.keeper.peers.Peers", lambda *given: Peers(*given[:3], (CLOSED,)))


def commit_and_put_back(run):
    """Leaves the keepers down, on disks that lack the latest commit."""
    etcd, platters = run.site.consensus, run.site.platters
    run.kill(*KEEPERS)
    run.wait(0.1)
    keys = etcd.revision, dict(etcd.keys)
    disks = [copy.deepcopy((each.files, each.pointer, each.mark)) for each in platters]
    run.start(*KEEPERS)
    version, segment = run.version, run.pointer.segment.number
    run.until("a later commit is shown", lambda: run.loop("trainer-0").driver.committed > version, 20)
    run.until("the feeder is told", lambda: run.seen(FeederAssignment, lambda news: news.segment > segment))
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


@pytest.mark.parametrize(
    ("survivor", "witness"), [("stager-0", ""), ("trainer-0", "Trainer"), ("feeder-0", "The feeder")]
)
def test_what_it_was_told_is_missed_even_by_a_run_that_has_passed_its_numbers(survivor, witness):
    with story(homes=(0,), checkpoint_every_s=0.5) as run:
        backup = run.pointer
        run.until(
            "a later commit is shown",
            lambda: run.loop("trainer-0").driver.committed > backup.decision.version,
            20,
        )
        run.wait(1)
        run.kill(*KEEPERS, *(others := [name for name in WORKERS if name != survivor]))
        run.start(*others)
        run.wait(2)
        orders = run.hold(Assignment)
        run.start(*KEEPERS)
        kind = FeederJoin if survivor == "feeder-0" else StagerJoin
        word = run.next(kind, lambda join: join.testimony.witness.startswith(witness)).message.testimony
        orders.release()
        run.train(30, 30)
        assert not word.against(run.pointer)
        fork = TermStart(5, backup.commit.file.number, backup.segment.number)
        for terms in (*backup.terms, fork), (fork,):  # whether its term began before the backup, or after
            assert "gone on without" in word.against(replace(run.pointer, terms=terms))


def test_a_stager_passes_on_what_a_trainer_was_told_in_a_term_that_the_run_never_had():
    with story(homes=(0, 1)) as run:
        run.pause("trainer-1")
        run.restart("stager-1")
        run.next(Assignment, to="stager-1", within_s=20)
        departure = run.loop("trainer-1").driver.machine.departure
        departure.founding, departure.witnessed = departure.founding ^ MARKS, run.committed
        run.resume("trainer-1")
        run.until("it is an error", lambda: any(each.message.error for each in run.seen(Unavailable)), 10)


def test_so_it_does_its_own_if_the_leader_calls_it_first():
    with story(homes=(0,)) as run:
        run.site.posts["stager-0"].program.view.assignment.recovery.founding ^= MARKS
        run.until("it is an error", lambda: any(each.message.error for each in run.seen(Unavailable)), 10)


def test_a_commit_that_a_trainer_reads_from_the_disk_is_not_put_down_to_the_last_term_that_it_knew():
    with story(homes=(0, 1), checkpoint_every_s=0.5) as run:
        run.kill("stager-1")
        run.restart(run.leader)
        version = run.version
        run.until("the next leader commits", lambda: run.committed > version, 30)
        run.loop("trainer-1").driver.machine.departure.hear(Committed(run.committed))
        run.start("stager-1")
        run.wait(3)
        run.train(5)


def test_a_witness_that_slept_through_more_terms_than_are_listed_stops_nothing():
    terms = TermStart(1, 40, 9), TermStart(2, 50, 12)
    assert not said.Testimony.of("", committed=40, segment=9, founding=5 + 7 * MARKS).is_of_a_lost_history(
        terms
    )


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
def test_one_that_slept_through_an_earlier_run_stops_nothing(sleeper, name, monkeypatch, after_a_close):
    def of_the_earlier_run(witness, committed=-1, version=-1, segment=0, term=0, founding=0):
        if founding and is_awake and re.match(name, witness):
            calls.append(witness)
            return of(witness, 900, 900, 900, 9, CLOSED.founding)
        return of(witness, committed, version, segment, term, founding)

    is_awake, calls, of = False, [], said.Testimony.of
    monkeypatch.setattr(said.Testimony, "of", of_the_earlier_run)
    with story(homes=(0,), stagers=2) as run:
        term, process, is_awake = run.pointer.term, run.site.posts[sleeper].process, True
        run.hold(Assignment, to=sleeper)
        run.break_links(sleeper)
        run.wait(10)
        assert calls and process.alive
        assert run.pointer.term == term and run.site.posts[run.leader].program.leader


def test_the_pointer_passes_on_the_closes_that_the_leaders_machine_has_seen(after_a_close):
    with story(homes=(0,)) as run:
        assert run.pointer.earlier == (CLOSED,)


@pytest.mark.parametrize(("earlier", "bids"), [((CLOSED,), True), ((), False)])
def test_a_keeper_that_learns_only_from_etcd_that_its_witness_is_a_sleeper_bids(earlier, bids):
    standby = Standby()
    standby.step(StoreRead(None))
    sleeper = said.Testimony.of("A sleeper", segment=800, founding=CLOSED.founding)
    standby.peers.step(events.Testified(sleeper), 0.3)
    assert ReadStore in standby.step(TICK, 1.0)
    assert (CompareAndSwap in standby.read(replace(LAST_HEARD, founding=5, earlier=earlier))) == bids


def test_a_trainer_of_an_earlier_run_is_dismissed_by_the_new_runs_stager(after_a_close):
    with story(homes=(0, 1)) as run:
        term, departure = run.pointer.term, run.loop("trainer-1").driver.machine.departure
        departure.founding = CLOSED.founding
        run.restart("stager-1")
        run.until("it is dismissed", lambda: run.errors, 10)
        run.train(30, 20)
        assert run.errors.pop() == ANOTHER_RUN and run.pointer.term == term


def test_a_trainer_of_a_run_that_never_closed_stops_one_that_has_begun_anew():
    with story(homes=(0, 1)) as run:
        run.loop("trainer-1").driver.machine.departure.founding = CLOSED.founding
        run.restart("stager-1")
        run.until("it is an error", lambda: any(each.message.error for each in run.seen(Unavailable)), 10)
        assert not any(run.site.posts[keeper].program.leader for keeper in KEEPERS)
        assert set(run.errors) <= {ANOTHER_RUN}
        run.errors.clear()


@pytest.mark.parametrize(
    ("founding", "term", "earlier", "objects"),
    [
        (77, 1, (), True),  # though the new run has passed all of its numbers
        (77, 9, (CLOSED,), False),
        (77, 10, (CLOSED,), True),  # that run was resumed after the close
        (78, 9, (CLOSED,), True),
    ],
)
def test_only_a_close_with_all_that_it_was_told_excuses_another_runs_witness(
    founding, term, earlier, objects
):
    peers = Peers(3, 0, CommitPointer(term=5, founding=5), earlier)
    peers.step(events.Testified(said.Testimony.of("Stager far", term=term, founding=founding)), 0.0)
    assert bool(peers.objection) == objects


def test_a_close_does_not_excuse_a_backup_of_the_same_run():
    peers = Peers(3, 0, CommitPointer(term=5, founding=CLOSED.founding), (CLOSED,))
    peers.step(events.Testified(said.Testimony.of("Stager far", term=6, founding=CLOSED.founding)), 0.0)
    assert peers.objection
    assert not peers.testimony.is_a_sleepers(CLOSED.founding, [CLOSED])  # whoever made that list


def test_an_empty_keeper_that_believed_a_sleeper_misleads_nobody_and_drops_only_that_word():
    pointer = CommitPointer(10, 3, 0, founding=5, earlier=(CLOSED,))
    empty, other = Peers(3, 2, CommitPointer()), Peers(3, 0, pointer)
    empty.step(events.Testified(said.Testimony.of("A sleeper", segment=800, founding=CLOSED.founding)), 0.0)
    empty.step(events.Testified(said.Testimony.of("Stager far", term=4, founding=5)), 0.0)
    other.step(HeartbeatHeard(empty.heartbeat(0.0), same_link=False), 0.0)
    assert empty.objection.startswith("A sleeper") and not other.objection
    empty.step(HeartbeatHeard(other.heartbeat(0.0), same_link=False), 0.0)
    assert empty.objection.startswith("Stager far was told of term 4")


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
