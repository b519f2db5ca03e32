"""Feeders, ranks and stagers that are late, paused or killed."""

import os
import signal
import socket
from pathlib import Path

import numpy as np
import psutil
import pytest

from headrace import HeadraceError
from headrace.core.stored.records import (
    Dropped,
    Offered,
    Phase,
    RankClosed,
    RankOpened,
    SignedOff,
    Stalled,
    Started,
    Superseded,
)
from headrace.feeder.service import FeederService
from headrace.ring.handover import create_ring_file, socket_address
from headrace.ring.layout import Geometry
from headrace.ring.writer import RingWriter
from tests.producer.rig import each_client

pytestmark = each_client

TILES = np.arange(400 * 16384, dtype="f4").reshape(400, -1)  # 25 MB
EVERY = set(range(400))


def test_a_feeder_that_starts_late_gets_what_fitted_and_hears_of_the_rest(make_world):
    world = make_world("[simulation]\nring_mb = 10")
    out = world.producer()
    receipt = out.put(0, x=TILES)
    assert (receipt.kept, receipt.dropped) == (160, {"ring_full": 240})
    world.feeder()
    world.until(lambda: receipt.staged)
    assert world.fates(receipt)["ring_full"] == set(receipt.indices("ring_full"))
    assert set(world.delivered(receipt)) == set(receipt.indices())
    assert out.put(1, x=TILES).kept in (143, 144)  # a share fills 0.9 of the ring


@pytest.mark.parametrize("then", ["puts", "closes"])
def test_late_feeders_take_the_ring_with_no_call_from_the_rank(world, then):
    out = world.producer()
    first = out.put(0, x=TILES[:5])
    feeder = world.spawn()
    world.until(lambda: len(world.delivered(first)) == 5)  # `staged` would be a call
    world.until(lambda: first.staged)
    feeder.kill()
    feeder.wait()
    second = out.put(1, x=TILES[:5])
    world.spawn()
    world.until(lambda: len(world.delivered(second)) == 5)
    if then == "puts":
        third = out.put(2, x=TILES[:5])
        world.until(lambda: third.staged and len(world.delivered(third)) == 5)
    assert not world.keeper.of(RankClosed)
    out.close()
    world.until(lambda: world.keeper.of(RankClosed))
    world.run_for(0.3)
    assert world.keeper.of(RankClosed) == [RankClosed(0, out.incarnation, "finished")]


def count_lines(feeder):
    """A rank's line is its sign's pipe at first, and then its socket."""
    pipes = sum(path.is_fifo() for path in Path(f"/proc/{feeder.pid}/fd").iterdir())
    return pipes + len(feeder.net_connections("unix"))


def test_a_late_feeder_keeps_one_socket_for_each_rank_and_still_sees_it_go(world):
    ranks = [world.producer(rank) for rank in range(5)]
    receipts = [out.put(0, x=TILES[:5]) for out in ranks]
    feeder = psutil.Process(world.spawn().pid)
    world.until(lambda: all(len(world.delivered(receipt)) == 5 for receipt in receipts))
    lines = count_lines(feeder)
    receipts = [out.put(1, x=TILES[:5]) for out in ranks]  # each rank now dials the feeder too
    world.until(lambda: all(receipt.staged for receipt in receipts))
    assert count_lines(feeder) == lines
    assert not world.keeper.of(RankClosed)
    ranks[0].close()
    world.until(lambda: [row.rank for row in world.keeper.of(RankClosed)] == [0])


def test_a_late_feeder_sees_the_death_of_a_rank_that_never_called_it(world):
    rank = world.spawn_rank(
        "import sys, time, pathlib; out = Producer(sys.argv[1], node='node');"
        "pathlib.Path(sys.argv[1], 'open').touch(); time.sleep(300)"
    )
    world.until((world.directory / "open").exists)
    world.spawn()
    world.until(lambda: world.keeper.of(RankOpened))
    rank.kill()
    world.until(lambda: [row.how for row in world.keeper.of(RankClosed)] == ["died"])


@pytest.mark.parametrize("step", [None, 900])
def test_opening_is_recorded_with_the_first_step_or_else_at_the_end(world, step):
    world.feeder()
    out = world.producer()
    world.until(lambda: world.keeper.of(RankOpened))
    world.run_for(0.1)
    assert not world.keeper.of(Stalled)
    if step:
        out.put(step, x=TILES[:1])
    out.close()
    world.until(lambda: world.keeper.of(Stalled))
    assert {(row.step, row.blocked_ms > 0) for row in world.keeper.of(Stalled)} == {(step or 0, True)}


def test_a_paused_feeder_gets_the_ring_of_a_rank_that_has_long_gone(world):
    feeder = world.spawn()
    world.until(lambda: world.keeper.reports)
    feeder.send_signal(signal.SIGSTOP)
    with world.producer() as out:
        receipts = [out.put(step, x=np.ones(3)) for step in range(2000)]  # more rings than the socket holds
    feeder.send_signal(signal.SIGCONT)
    world.until(lambda: all(receipt.staged for receipt in receipts))
    assert world.keeper.of(RankClosed) == [RankClosed(0, out.incarnation, "finished")]
    assert world.keeper.counts["staged"] == 6000


@pytest.mark.parametrize("durable", [True, False])
def test_a_new_feeder_never_resends_what_the_dead_one_may_have_sent(world, durable):
    world.keeper.confirming = durable
    world.publish([world.stagers[:1]])
    world.stagers[0].answering = False
    process = world.spawn()
    out = world.producer()
    world.until(lambda: world.keeper.reports)
    (old,) = world.keeper.reports
    receipt = out.put(0, x=TILES)
    world.until(lambda: world.stagers[0].blocks and world.keeper.counts["offered"])
    world.until(lambda: not durable or world.keeper.reports[old].durable == world.keeper.last_batch[old])
    process.kill()
    process.wait()
    world.until(lambda: not world.stagers[0].links)
    arrived = set(world.delivered(receipt))
    if not durable:
        world.keeper.rows.clear()
        world.keeper.counts.clear()

    world.keeper.confirming = world.stagers[0].answering = True
    new = world.feeder().id
    following = out.put(1, x=TILES[:5])
    world.until(lambda: following.staged and world.fates(receipt)["staged"] == world.fates(receipt)[new])
    fates = world.fates(receipt)
    assert world.keeper.of(Superseded) == [Superseded(old)]
    assert arrived <= EVERY - fates[new] <= fates[old] and fates[new]
    assert set(world.delivered(receipt)) == arrived | fates[new]
    assert sum(put.count for put in {row.put for row in world.keeper.of(Offered)}) == 405
    # An heir repeats the rows but not the counts, so a running total is then only a least value.
    assert world.keeper.counts["offered"] == (405 if durable else 5) and not receipt.staged


def test_a_killed_rank_is_recorded_and_its_samples_still_arrive(world):
    world.feeder()
    code = (
        "import os, sys, time, numpy\n"
        "out = Producer(sys.argv[1], rank=7, node='node'); out.put(0, x=numpy.ones(9))\n"
        "if not os.fork(): time.sleep(1); os._exit(0)\n"
        "os.kill(os.getpid(), 9)"
    )
    world.spawn_rank(code)
    world.until(lambda: world.keeper.of(RankClosed) and world.keeper.counts["staged"] == 9)
    assert [(row.rank, row.how) for row in world.keeper.of(RankClosed)] == [(7, "died")]


def test_a_frozen_stager_holds_up_only_its_own_blocks(make_world):
    world = make_world("[simulation]\nring_mb = 48\n[staging]\nfeeder_links = 1", groups=2, members=1)
    frozen = world.stagers[0]
    frozen.answering = False
    world.feeder()
    out = world.producer()
    receipts = [out.put(0, x=TILES)]
    world.until(lambda: len(world.delivered(receipts[0])) == 400)
    world.run_for(0.3)
    for step in range(1, 4):  # twice round the ring
        receipts.append(out.put(step, x=TILES[:300]))
        assert not receipts[-1].dropped
        world.until(lambda: receipts[-1].staged)
    assert frozen.blocks and not receipts[0].staged
    frozen.catch_up()
    world.until(lambda: receipts[0].staged)
    assert world.fates(receipts[0])["staged"] == EVERY and not world.fates(receipts[0])["doubted"]


@pytest.mark.parametrize("how", ["link breaks", "leaves the layout"])
def test_unanswered_blocks_are_doubted_and_not_sent_again(world, how):
    lost, *others = world.stagers
    world.publish([[lost], others])
    lost.answering = False
    world.feeder()
    receipt = world.producer().put(0, x=TILES)
    world.until(lambda: len(world.delivered(receipt)) == 400)
    if how == "link breaks":
        for link in lost.links:
            link.close()
    else:
        world.publish([others])
    world.until(lambda: world.fates(receipt)["doubted"] | world.fates(receipt)["staged"] == EVERY)
    assert len(world.fates(receipt)["doubted"]) == sum(len(block.span) for block, _ in lost.blocks) > 0
    assert len(world.delivered(receipt)) == 400 and not receipt.staged


def test_a_feeder_sends_no_more_than_a_stager_gives_it_credit_for(world):
    stager = world.stagers[0]
    world.publish([[stager]])
    stager.answering, stager.credit = False, 1
    world.feeder()
    receipt = world.producer().put(0, x=TILES)
    world.until(lambda: stager.blocks)
    world.run_for(0.2)
    assert len(stager.blocks) == 1 and len(world.delivered(receipt)) < 400
    stager.catch_up()
    world.until(lambda: receipt.staged)
    assert len(world.delivered(receipt)) == 400


def test_suspected_and_unreachable_stagers_are_passed_over(world):
    suspected, deaf, *_ = world.stagers
    world.keeper.assignment.suspected = [suspected.member.id]
    deaf.on_message = lambda *_: None
    world.feeder()
    receipt = world.producer().put(0, x=TILES)
    world.until(lambda: receipt.staged)
    assert not suspected.blocks and set(world.delivered(receipt)) == EVERY


def test_a_ring_without_the_secret_is_refused(world):
    world.feeder()
    geometry = Geometry(16, 64)
    fd, memory = create_ring_file(geometry.data_at, geometry.data_at)
    RingWriter(memory, geometry, rank=1, incarnation=1)
    with socket.socket(socket.AF_UNIX) as stranger, open(fd):
        stranger.connect(socket_address(world.run, "node"))
        socket.send_fds(stranger, [bytes(32)], [fd])
        receipt = world.producer(rank=2).put(0, x=np.ones(1))
        world.until(lambda: receipt.staged)
        assert stranger.recv(1) == b""
    assert [row.rank for row in world.keeper.of(RankOpened)] == [2]


@pytest.mark.parametrize(
    ("began_with", "edit"),
    [
        ("", ("[run]", "[run]\nseed = 7")),
        ("[simulation]\nranks_per_member = 4", ("= 4", "= 3")),
        ("[simulation]\nranks_per_member = 0", ("= 0", "= 3")),
    ],
)
def test_a_rank_with_other_settings_is_refused_told_so_and_given_a_range(make_world, began_with, edit):
    world = make_world(began_with)
    world.feeder()
    settings = world.directory / "run.toml"
    unedited = settings.read_text()
    settings.write_text(unedited.replace(*edit))
    stray = (refused := world.producer(rank=1)).put(0, x=np.ones(8))
    settings.write_text(unedited)
    receipt = world.producer(rank=2).put(0, x=np.ones(8))
    world.until(lambda: receipt.staged)
    assert not stray.staged
    assert [row.rank for row in world.keeper.of(RankOpened)] == [2]
    assert world.keeper.of(Started) == [Started(None, 0)]
    with pytest.raises(HeadraceError, match="another seed or ranks_per_member"):
        refused.put(1, x=np.ones(8))


def test_a_feeder_with_other_settings_does_not_end_a_rank_that_the_run_has_known(world, capfd):
    def is_turned_away():
        out.put(1, x=np.ones(8))
        return "did not prove" in capfd.readouterr().err

    feeder, out = world.spawn(), world.producer()
    first = out.put(0, x=np.ones(8))
    world.until(lambda: first.staged)
    feeder.kill()
    feeder.wait()
    settings = world.directory / "run.toml"
    unedited = settings.read_text()
    settings.write_text(unedited.replace("[run]", "[run]\nseed = 7"))
    feeder = world.spawn()
    world.until(lambda: world.run_for(0.1) or is_turned_away())
    feeder.kill()
    feeder.wait()
    settings.write_text(unedited)
    world.spawn()
    last = out.put(2, x=np.ones(8))
    world.until(lambda: last.staged)


def test_a_finished_ring_is_emptied_and_unmapped_in_a_few_turns_however_large_it_may_grow(
    make_world, monkeypatch
):
    world, turns, empty = make_world("[simulation]\nring_mb = 100000"), [], FeederService._empty
    monkeypatch.setattr(FeederService, "_empty", lambda *given: turns.append(1) or empty(*given))
    world.feeder()
    out, path = world.producer_and_ring()
    with path.open("rb") as file:
        out.reserve(40 << 20)
        out.put(0, x=np.ones(8))
        out.close()
        world.until(lambda: os.fstat(file.fileno()).st_blocks * 512 < 4 << 20)
        world.run_for(0.2)
    assert 2 <= len(turns) <= 4


def test_a_node_has_one_feeder(world):
    world.feeder()
    with pytest.raises(HeadraceError, match="has a feeder already"):
        world.feeder()


def test_a_rank_that_died_before_the_stop_leaves_no_target_though_a_paused_feeder_hears_the_stop_first(world):
    feeder = world.spawn()
    rank = world.spawn_rank(
        "import sys, time, numpy; out = Producer(sys.argv[1], node='node');"
        "out.declare('k', tile=(4,), target_after=1); out.put(0, 'k', x=numpy.ones(8)); time.sleep(300)"
    )
    world.until(lambda: world.keeper.counts["offered"])
    feeder.send_signal(signal.SIGSTOP)
    os.waitpid(feeder.pid, os.WUNTRACED)
    world.run_for(0.1)  # so that the keeper's link is the first with something to read
    rank.kill()
    rank.wait()
    world.keeper.assignment.phase = Phase.DRAINING
    world.run_for(0.1)
    feeder.send_signal(signal.SIGCONT)
    world.until(lambda: world.keeper.of(Dropped))
    assert [row.reason for row in world.keeper.of(Dropped)] == ["no_target"]


def test_a_feeder_that_wakes_to_the_close_takes_every_waiting_ring_first(world):
    feeder = world.spawn()
    world.until(lambda: world.keeper.reports)
    feeder.send_signal(signal.SIGSTOP)
    os.waitpid(feeder.pid, os.WUNTRACED)
    world.keeper.assignment.phase = Phase.CLOSING
    world.run_for(0.2)
    for rank in range(8):
        with world.producer(rank=rank) as out:
            out.put(0, x=np.ones(5))
    feeder.send_signal(signal.SIGCONT)
    world.until(lambda: world.keeper.of(SignedOff))
    assert sorted(row.put.rank for row in world.keeper.of(Offered)) == list(range(8))
