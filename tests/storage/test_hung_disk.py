"""A keeper's disk stops answering, in whole runs in the simulator."""

import pytest

from headrace.core.messages import Ask
from headrace.keeper.metrics import LONGEST_LOAD_S
from headrace.storage.hung_disk import WatchedDisk
from tests.protocol.script import story
from tests.simulator.storage import Disk


class Hang:
    """Holds back the work of one keeper's disk, in the lanes whose names begin so."""

    def __init__(self, monkeypatch):
        self.platter, self.lanes, self.held = None, "", []
        self._queue = queue = Disk._queue

        def queue_or_hold(disk, lane, *job):
            if disk._platter is self.platter and lane.startswith(self.lanes):
                self.held.append((disk, lane, *job))
            else:
                queue(disk, lane, *job)

        monkeypatch.setattr(Disk, "_queue", queue_or_hold)

    def begin(self, run, keeper, lanes=""):
        self.platter, self.lanes = run.site.platters[int(keeper.removeprefix("keeper-"))], lanes

    def end(self):
        self.platter = None
        for job in self.held:
            self._queue(*job)


@pytest.fixture
def hang(monkeypatch):
    return Hang(monkeypatch)


@pytest.mark.parametrize("lanes", ["", "read", "checkpoint"])
def test_a_restore_goes_round_the_leaders_hung_disk(hang, lanes):
    with story(homes=(0,)) as run:
        hang.begin(run, leader := run.leader, lanes)
        if lanes == "checkpoint":  # it has to take a peer's copy, and cannot write that
            del hang.platter.files[run.pointer.commit.file]
        run.lose_every_replica()
        run.until("the run is restored", lambda: run.restores, within_s=15.0)
        run.train(3, within_s=15.0)
        assert run.leader == leader
        hang.end()
        run.close_and_audit()


def test_a_hung_disk_with_the_only_copy_is_waited_for_and_named(hang):
    with story(homes=(0,)) as run:
        hang.begin(run, run.leader, "read")
        for disk in run.standbys_disks:
            del disk.files[run.pointer.commit.file]
        run.lose_every_replica()
        run.wait(15.0)
        run.next(Ask)
        run.wait(0.5)
        assert "hangs" in run.waiting_for and not run.restores
        hang.end()
        run.train(3, within_s=15.0)
        assert run.restores


@pytest.mark.parametrize("whose", ["leader", "standby"])
def test_nothing_piles_up_for_a_hung_disk(hang, whose):
    with story(homes=(0,), checkpoint_every_s=0.5) as run:
        hang.begin(run, run.leader if whose == "leader" else f"keeper-{(run.pointer.keeper + 1) % 3}")
        run.wait(12.0)  # by when each chore has come round once
        held, committed = len(hang.held), run.committed
        run.wait(8.0)
        assert len(hang.held) == held and run.committed > committed
        hang.end()
        run.until(
            "it has caught up", lambda: all(d.holds(run.pointer.commit.file) for d in run.site.platters)
        )
        run.close_and_audit()


@pytest.mark.parametrize("others_have_it", [True, False])
def test_a_new_leader_whose_read_hangs_does_not_keep_the_ledger_in_memory(hang, others_have_it):
    with story(homes=(0,)) as run:
        old, new = run.leader, f"keeper-{(run.pointer.keeper + 1) % 3}"
        hang.begin(run, new, "read segment")
        for disk in () if others_have_it else run.site.platters:
            if disk is not hang.platter:
                del disk.files[run.pointer.segment]
        run.kill(old)
        run.until("a standby leads", lambda: run.leader == new)
        run.start(old)
        run.wait(6.0 if others_have_it else LONGEST_LOAD_S + 6.0)
        assert run.leader == new
        assert len(run.site.posts[new].program.leader.commit_log.take_news()) < 10


def test_a_leader_whose_disk_stays_hung_makes_way_for_one_that_can_compact(hang, monkeypatch):
    monkeypatch.setattr("headrace.keeper.leader.MAKE_WAY_AFTER_S", 3.0, raising=False)
    with story(homes=(0,)) as run:
        hang.begin(run, hung := run.leader)
        run.until("a standby leads", lambda: run.leader != hung, within_s=10.0)
        term = run.pointer.term
        run.train(3)
        run.wait(6.0)
        assert run.pointer.term == term and not run.restores
        hang.end()
        run.close_and_audit()


def test_keepers_whose_disks_all_hang_do_not_take_turns_without_pause(monkeypatch):
    monkeypatch.setattr("headrace.keeper.leader.MAKE_WAY_AFTER_S", 5.0)
    monkeypatch.setattr(WatchedDisk, "overdue_s", 1000.0)
    with story(homes=(0,)) as run:
        term = run.pointer.term
        run.wait(10.0)
        assert term < run.pointer.term <= term + 2
