"""Replicas whose steps keep disagreeing: a majority goes on, and a run that has none stops and says why."""

from contextlib import contextmanager
from dataclasses import replace

from headrace.core.host import Receiver
from headrace.core.messages import Stop
from headrace.core.records import Phase
from headrace.protocol.recovery import checkpoint_schedule
from tests.simulator.model import Replica
from tests.simulator.scenario import draw
from tests.simulator.site import Site
from tests.simulator.story import _undisturbed
from tests.simulator.training import TrainingLoop
from tests.simulator.world import World


@contextmanager
def run_with_a_wrong_step(trainers, monkeypatch):
    """Yields the site, the errors that trainers were dismissed with, and who is wrong."""
    apply, errors, wrong = Replica.apply, [], {"trainer-0"}

    def spoilt(replica, *update):
        replica.glitch = world.running.name.split("#")[0] in wrong
        apply(replica, *update)

    def give_up(loop, error):
        errors.append(str(error))
        loop._process.exit()

    monkeypatch.setattr(Replica, "apply", spoilt)
    monkeypatch.setattr(TrainingLoop, "_give_up", give_up)
    scenario = replace(draw(20), homes=tuple(range(trainers)), stagers=trainers, faults_s=0.0)
    world = World(20, False)
    site = Site(world, scenario)
    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
        yield site, errors, wrong


def restore_times(site):
    return [v.time for number, v in site.truth.decided.items() if number and v.decision.restores is not None]


def run_until_both_are_dismissed(site, errors):
    errors.clear()
    site.world.run(20, or_until=lambda: len(errors) >= 2)
    assert len(errors) >= 2 and all("not reproducible" in error for error in errors)


def test_a_run_that_keeps_splitting_evenly_stops_and_goes_on_once_its_trainers_are_mended(monkeypatch):
    with run_with_a_wrong_step(2, monkeypatch) as (site, errors, wrong):
        run_until_both_are_dismissed(site, errors)
        # The very first split that has both the count and the time does it.
        splits = restore_times(site)
        due = [at - splits[0] >= checkpoint_schedule.LONGEST_BURST_S for at in splits]
        assert due[checkpoint_schedule.MOST_SPLITS - 1 :].count(True) == 1
        # Restarted, they last for one split each, and what one does before the other comes is not kept.
        committed = site.truth.seen_commit
        for _ in range(8):
            splits = restore_times(site)
            run_until_both_are_dismissed(site, errors)
            assert len(restore_times(site)) <= len(splits) + 1 and site.truth.seen_commit == committed
        wrong.clear()
        splits, stopped_at = restore_times(site), max(site.truth.decided)
        site.world.run(5)
        assert site.truth.seen_commit > stopped_at and restore_times(site) == splits


def test_probation_does_not_hold_a_stop_past_its_deadline(monkeypatch):
    with run_with_a_wrong_step(2, monkeypatch) as (site, errors, _):
        run_until_both_are_dismissed(site, errors)
        site.posts["trainer-0"].holds = 1
        site.world.run(4)
        trained, truth = max(site.truth.decided), site.truth
        assert truth.seen_commit < trained
        site.client._process.dial(f"keeper-{truth.pointer.keeper}:7400", Receiver()).send(Stop(30, True, 2))
        site.world.run(5)
        assert truth.pointer.phase is Phase.CLOSED and truth.pointer.commit.file.number >= trained


def test_splits_that_have_gone_on_for_long_enough_must_also_be_five(monkeypatch):
    monkeypatch.setattr(checkpoint_schedule, "LONGEST_BURST_S", 0.0)
    with run_with_a_wrong_step(2, monkeypatch) as (site, errors, _):
        run_until_both_are_dismissed(site, errors)
        assert len(restore_times(site)) == 5


def test_one_wrong_replica_among_three_stops_nothing(monkeypatch):
    with run_with_a_wrong_step(3, monkeypatch) as (site, errors, _):
        site.world.run(15)
        assert not errors and not restore_times(site) and site.truth.seen_commit > 20
