"""A broken link strands nobody who can be reached another way, and keeps no run from closing (I18)."""

from unittest.mock import Mock

import pytest

from headrace.core.host import Receiver
from headrace.core.messages import (
    Block,
    Farewell,
    FileChunk,
    Hello,
    LoggedUpdate,
    Slice,
    Taken,
    WantSnapshot,
    WantUpdates,
)
from headrace.core.settings.config import MB, Config
from headrace.core.stored.records import CommitPointer, Decision, Phase, TrainOn
from headrace.keeper.flow.balance import Handovers, Stocks
from headrace.protocol.recovery.catch_up import Donors
from headrace.protocol.run.drain import OUT_OF_REACH_S, Drain
from headrace.stager.samples.shuffle import Inlet, Outlet
from tests.protocol.rig import status
from tests.protocol.script import story

pytestmark = pytest.mark.long


def nodes(count):
    return [f"node-{n}" for n in range(count)]


def keeps_up(run, trainer, within_s):
    version = run.version
    run.until(f"{trainer} has caught up", lambda: run.loop(trainer).driver.version >= version, within_s)


def drain(run, **terms):
    for rank in run.site.of("rank"):
        rank.program.finishing = True
    run.wait(0.3)
    run.stop(patience_s=None, **terms)


def close(run, within_s):
    drain(run)
    run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, within_s)
    assert not run.restores and run.committed == run.version
    return run.close_and_audit().ledger.totals()["dropped"]


def first_row(run):
    return [member.name for member in run.site.posts["stager-0"].program.view.layout.groups[0]]


@pytest.mark.parametrize("update_log_mb", [0.0, 1e-6])
@pytest.mark.parametrize("count", [3, 6])
def test_both_ends_of_a_broken_link_catch_up_from_others(count, update_log_mb):
    with story(homes=tuple(range(count)), update_log_mb=update_log_mb) as run:
        owner, mate = first_row(run)[:2]
        run.cut(owner, [mate])
        run.wait(4.0)
        for node in owner, mate:
            keeps_up(run, node.replace("node", "trainer"), 10)
        assert "run_ended" not in close(run, OUT_OF_REACH_S + 10)


@pytest.mark.parametrize("cut", [1, 2])
def test_a_new_trainer_gets_its_snapshot_from_a_donor_in_reach(cut):
    with story(homes=(0, 1, 2), stagers=4) as run:
        for node in [each for each in first_row(run) if each != "node-3"][:cut]:
            for request in WantSnapshot, WantUpdates:
                run.hold(request, sender="stager-3", to=node.replace("node", "stager"))
        joiner = run.add_trainer(stager=3)
        run.until("it trains", lambda: joiner in run.contributors(run.version), 10)


@pytest.mark.parametrize(("failed", "donor"), [((), 2), ((2,), 0), ((2, 3), 2)])
def test_a_snapshot_stands_in_for_an_update_that_only_a_failed_donor_has(failed, donor):
    asker = status(1, replicas=0, lacks=5, failed=failed)
    statuses = {1: asker, 2: status(2, version=9, log=(1, 9)), 3: status(3, version=9, log=(8, 9))}
    assert Donors(statuses, CommitPointer(decision=Decision(9))).of_update(asker, []) == donor


def test_a_trainer_behind_a_broken_link_can_leave():
    with story() as run:
        owner, mate = first_row(run)[:2]
        run.cut(owner, [mate])
        run.wait(1.0)
        for trainer in (leavers := [node.replace("node", "trainer") for node in (owner, mate)]):
            run.leave(trainer)
        run.until("they have left", lambda: not any(run.site.posts[each].alive for each in leavers), 15)


def test_a_node_that_is_left_out_hands_its_samples_over_in_the_drain():
    with story(homes=tuple(range(5)), put_samples=200, staging={"stock": "memory"}) as run:
        run.wait(2.0)
        owner, *mates = first_row(run)[:3]
        drain(run)
        run.until("no more come", lambda: run.assignment.samples.last_samples)
        run.cut(owner, mates)  # the ends of a single broken link would both stay in
        run.until("one is left out", lambda: run.assignment.round.suspected)
        (out,) = (n for n in range(5) if run.stager_id(f"stager-{n}") in run.assignment.round.suspected)
        run.next(Block, sender=f"stager-{out}", within_s=0.9)


@pytest.mark.parametrize("train_on", [None, TrainOn(0, 5)])
@pytest.mark.parametrize("cut_off", ["sim-1", "node-2"])
def test_a_drain_says_whose_samples_are_out_of_reach_and_ends_without_them(cut_off, train_on):
    with story(feeders=2, ranks=2, put_samples=64) as run:
        run.wait(1.0)
        run.kill("trainer-2")
        run.cut(cut_off, nodes(3))
        run.wait(1.0)
        drain(run, train_on=train_on)
        run.wait(20.0)
        assert run.waiting_for.startswith("the last samples on ") and cut_off in run.waiting_for
        version = run.version
        assert close(run, OUT_OF_REACH_S + 20)["run_ended"]
        assert not train_on or run.version >= version + train_on.versions


def test_a_long_wait_for_such_samples_does_not_use_up_the_patience_of_training_on():
    with story(feeders=2, ranks=2, put_samples=4, lost_after_s=45.0) as run:  # replays soon reach their limit
        run.cut("sim-1", nodes(3))
        run.wait(1.0)
        drain(run, train_on=TrainOn(0, 5))
        run.wait(20.0)
        version = run.version
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 40)
        assert run.version >= version + 5


def test_a_link_that_is_mended_in_time_costs_no_sample():
    with story() as run:
        run.cut("sim-0", nodes(3))
        run.wait(1.0)
        drain(run)
        run.wait(OUT_OF_REACH_S - 10)
        blocks = len(run.seen(Block, sender="feeder"))
        for cut in run.site.network.cuts.copy():
            run.site.network.mend(cut)
        assert "link_lost" not in close(run, 15)
        assert len(run.seen(Block, sender="feeder")) > blocks


def test_nothing_more_is_shuffled_into_a_link_once_it_is_silent():
    view = Mock(patience_s=0.1, clock=lambda: 0.0)
    outlet = Outlet(view, 2, on_room=lambda: None)
    outlet.on_message(None, Taken(0, MB, MB), b"")
    outlet.send(Block(0, range(8), b"", 2, 0.0), b"samples")
    assert outlet.has_room
    view.clock = lambda: 1.0
    assert not outlet.has_room
    outlet.on_message(None, Taken(1, MB, MB), b"")
    assert outlet.has_room


def test_little_is_shuffled_into_a_silent_link():
    with story(homes=(0, 1)) as run:
        run.hold(Block, sender="stager")
        run.wait(12.0)
        in_a_second = 24 / 0.2
        assert 0 < sum(post.program._shuffler.passing_samples for post in run.site.of("stager")) < in_a_second


def test_a_giver_is_paired_with_every_empty_consumer_in_turn():
    statuses = {1: status(1, active=0, unseen=8)} | {n: status(n) for n in range(2, 14)}
    handovers, stocks = Handovers(), Stocks(statuses)
    paired = [handovers.update(statuses, stocks, set(), now)[1] for now in (3.0, 6.0, 9.0)]
    assert set().union(*paired) == set(range(2, 14))


def test_commits_go_on_from_the_donors_that_the_leader_can_call():
    with story(homes=tuple(range(8)), checkpoint_every_s=1.0) as run:
        rows = run.site.posts["stager-0"].program.view.layout.groups
        run.cut(leader := run.leader, [member.name for row in rows for member in row[:-1]])
        for _ in range(15):
            run.until("there is a commit", lambda last=run.committed: run.committed > last, 6)
        assert run.leader == leader


def test_a_commit_comes_from_the_one_donor_that_answers_though_it_is_no_relay():
    with story(homes=tuple(range(4)), checkpoint_every_s=1.0) as run:
        relays = run.site.posts[run.leader].program.leader._broadcaster.relays
        stagers = sorted(run.site.of("stager"), key=lambda post: run.stager_id(post.name) in relays)
        for post in stagers[1:]:
            run.hold(WantSnapshot, sender="keeper", to=post.name)
        for _ in range(3):
            run.until("there is a commit", lambda last=run.committed: run.committed > last, 15)


@pytest.mark.parametrize("fault", ["restart", "pause"])
def test_a_stager_that_cannot_call_the_leader_joins_by_way_of_a_standby(fault):
    with story() as run:
        run.cut(leader := run.leader, ["node-0"])
        getattr(run, fault)("stager-0")
        run.wait(7.0)
        run.resume("stager-0")
        run.until("it trains again", lambda: "trainer-0" in run.contributors(run.version), 12)
        assert run.leader == leader
        close(run, 15)


def test_a_relay_that_the_leader_cannot_hear_holds_up_no_signing_off():
    with story(homes=tuple(range(4))) as run:
        (relay,) = (n for n in range(4) if run.stager_id(f"stager-{n}") == run.assignment.first_relay)
        run.site.network.cuts.append((frozenset([f"node-{relay}"]), frozenset([run.leader])))
        run.wait(3.0)
        assert "lost" not in close(run, 8)


@pytest.mark.parametrize("late_s", [0.0, 0.6])
def test_a_drain_waits_for_no_trainer_behind_a_slow_link_and_uses_its_samples(late_s):
    with story(homes=tuple(range(4)), put_samples=100) as run:
        run.wait(1.0)
        for large in Slice, LoggedUpdate, FileChunk:
            run.hold(large, to="stager-2")
        run.site.network.slow["node-2"] = late_s
        run.wait(4.0)
        assert not {"run_ended", "lost"} & close(run, 20).keys()


@pytest.mark.parametrize(
    ("fields", "gives_up"),
    [({}, False), ({"failed": (1,)}, True), ({"active": 0, "passing": 8}, False), ({"active": 0}, True)],
)
def test_a_drain_waits_for_a_trainer_that_catches_up_and_for_a_link_that_lives(fields, gives_up):
    statuses, machine = [status(1), status(2, replicas=0, unseen=8, **fields)], Drain(Config())
    awaited = {each.stager: Mock(status=each, **{"member.name": "node"}) for each in statuses}
    assert [machine.has_left_stagers(awaited, statuses, now) for now in (0, 100)] == [False, gives_up]


@pytest.mark.parametrize(("unseen", "takers", "gives_up"), [(8, 1, True), (7, 1, False), (8, 0, False)])
def test_a_drain_gives_up_only_samples_that_stand_still_while_a_trainer_could_take_them(
    unseen, takers, gives_up
):
    machine = Drain(Config())
    for now, held, ends in (0, 8, False), (100, unseen, gives_up):
        awaited = {2: Mock(status=status(2, active=0, replicas=0, unseen=held), **{"member.name": "node"})}
        assert machine.has_left_stagers(awaited, [status(1)] * takers, now) == ends


@pytest.mark.parametrize(("fill", "gives_up"), [(0.0, True), (1.0, False)])
def test_a_drain_gives_up_a_feeders_samples_only_while_a_stager_has_room(fill, gives_up):
    machine, feeder = Drain(Config()), Mock(unanswered_s=100)
    feeder.name = "sim"
    ends = [machine.has_left_feeders([feeder], [status(1, fill=fill)], now) for now in (0, 100)]
    assert ends == [False, gives_up]


def test_a_block_that_is_slow_to_arrive_is_answered_meanwhile():
    view = Mock(clock=lambda: 0.0, most_sample_bytes=0, members={}, **{"host.now": lambda: 0.0})
    link = Mock(received=0)
    inlet = Inlet(Mock(), view, link, Hello(1, 2, "samples", 0.0))
    view.clock = lambda: 10.0
    for link.received, answers in (0, 1), (100, 2), (200, 2):
        inlet.show_progress()
        assert link.send.call_count == answers


def test_only_one_that_asked_before_the_close_is_left_a_farewell():
    with story() as run:
        process, address = run.site.client._process, f"{run.leader}:7400"
        process.dial(address, Receiver()).send(Farewell())
        close(run, 15)
        process.dial(address, Receiver()).send(Farewell())
        run.until("the keepers have gone", lambda: not run.site.of("keeper"), 30)
        run.wait(1.0)
        assert [len(run.seen(Farewell, **{end: "keeper"})) for end in ("to", "sender")] == [2, 1]
