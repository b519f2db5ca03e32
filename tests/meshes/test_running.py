"""Whole arrays on a running system. `Rig.check` holds the ledger against receipts, batches and the audit."""

import os
import signal
import sys
import time
from collections import Counter
from contextlib import contextmanager

import pytest

import headrace
from tests.meshes.stream import TARGET_AFTER
from tests.system.rig import ENV, Rig, samples, until

PAIRED = ("state", "rows")
UNTHINNED = {"staging": {"stock": "memory"}}  # even if a feeder's restarts leave the trainer 30 s behind


@pytest.fixture
def rig(tmp_path):
    return Rig(tmp_path)


@contextmanager
def running(rig, step_s, compute_s=0.0, **options):
    simulation, training = (
        [sys.executable, "-m", f"tests.meshes.{program}", str(rig.notes.directory), str(seconds)]
        for program, seconds in (("simulation", step_s), ("training", compute_s))
    )
    with headrace.LocalRun(
        rig.directory, simulation=simulation, training=training, ranks=2, env=ENV, **options
    ) as run:
        until(lambda: rig.notes.read("ready"))
        rig.notes.flag("go-on")
        yield run


def step_now(rig):
    return max((put.put[2] for put in rig.notes.read("put")), default=0)


def see_steps(rig, steps):
    goal = step_now(rig) + steps
    until(lambda: step_now(rig) >= goal)


def replace_feeder(rig, run):
    """Kills it, and waits until what the next one sends is trained on: a new pid may not be serving yet."""
    feeder = until(lambda: run.pid("feeder-0"))
    os.kill(feeder, signal.SIGKILL)
    until(lambda: run.pid("feeder-0") not in (None, feeder))
    later = step_now(rig) + 2  # than any that the dead one had, since a rank notes a put once it has made it
    until(lambda: {s[0] for n in rig.notes.read("step") for s in n.fresh if s[2] >= later} == {0, 1})


def kept_too_late_for_a_target(rig):
    puts = rig.notes.read("put")
    last = {put.put[0]: put.put[2] for put in puts}
    return {
        (*put.put[:4], index)
        for put in puts
        if put.put[3] in (*PAIRED, "ions") and put.put[2] + TARGET_AFTER > last[put.put[0]]
        for index in put.kept
    }


def test_under_a_light_load_all_is_used_but_the_steps_that_have_no_target(rig):
    with running(rig, step_s=0.2, feeders=2, settings={"run": {"seed": 11}}) as run:
        see_steps(rig, 10)
        ledger = rig.finish(run)
    assert ledger.totals()["dropped"] == {"no_target": 2 * TARGET_AFTER * (12 + 4)}
    assert set(samples(ledger, "no_target")) == kept_too_late_for_a_target(rig)
    assert {sample[3] for sample in samples(ledger, "used")} == {
        *PAIRED,
        "fields",
        "electrons",
        "probes",
    }


def test_a_feeder_that_is_killed_or_paused_loses_no_step_that_waits(rig):
    with running(rig, step_s=0.1, settings=UNTHINNED) as run:
        for _ in range(3):
            see_steps(rig, 6)
            replace_feeder(rig, run)
        os.kill(run.pid("feeder-0"), signal.SIGSTOP)
        time.sleep(2)
        os.kill(run.pid("feeder-0"), signal.SIGCONT)
        see_steps(rig, 6)
        ledger = rig.finish(run)
    assert ledger.open_ranges() == [] and any(row.node and row.may_lack_starts for row in ledger.nodes())
    assert set(ledger.totals()["dropped"]) <= {"no_target", "lost"}
    assert set(samples(ledger, "no_target")) == kept_too_late_for_a_target(rig)
    # Only what was on its way may be lost. The 3 steps that wait at each death would be 3 x 2 x 3 puts.
    lost_puts = {sample[:4] for sample in samples(ledger, "lost") if sample[3] == "state"}
    assert len(lost_puts) < 3 * 2 * TARGET_AFTER


def test_overload_is_shed_by_priority_from_every_part_of_the_mesh(rig):
    """About two thousand samples a second are offered to a trainer that can take three hundred."""
    settings = {"staging": {"unseen_mb": 4.0, "reservoir_mb": 1.0}}
    with running(rig, step_s=0.05, compute_s=0.1, settings=settings) as run:
        until(lambda: run.status().get("keep_rate", 1) < 0.5)
        settled = step_now(rig)
        rig.see_training("trainer-0", steps=60)
        ledger = rig.finish(run)
    puts = rig.notes.read("put")
    shed = {(*put.put[:4], index) for put in puts for index in set(range(put.put[4])) - set(put.kept)}
    assert {reason for put in puts for reason in put.dropped} == {"keep_rate"}
    assert set(samples(ledger, "keep_rate")) == shed
    assert set(samples(ledger, "no_target")) == kept_too_late_for_a_target(rig)
    assert set(ledger.totals()["dropped"]) <= {"keep_rate", "no_target", "thinned", "buffer_full"}
    used = [sample for sample in samples(ledger, "used") if sample[2] > settled]
    for kind, tiles in (("fields", 27), ("state", 12)):
        thirds = Counter(3 * index // tiles for _, _, _, its_kind, index in used if its_kind == kind)
        assert [3 * thirds[third] / thirds.total() for third in range(3)] == pytest.approx([1] * 3, rel=0.35)


def test_a_stop_and_a_killed_rank_each_account_for_the_steps_that_wait(rig):
    with running(rig, step_s=0.2) as run:
        see_steps(rig, 6)
        os.kill(run.pid("rank-1"), signal.SIGKILL)
        until(lambda: run.status()["samples"]["dropped"].get("no_target"))
        headrace.stop(rig.directory)
    ledger = headrace.Ledger.open(rig.directory)
    rig.check_whatever_happened(ledger)
    assert set(ledger.totals()["dropped"]) == {"no_target", "run_ended"}
    assert Counter(sample[0] for sample in samples(ledger, "no_target")) == {1: TARGET_AFTER * (12 + 4)}


def test_particles_matched_by_id_arrive_exact_through_a_feeders_death_and_pause(rig):
    rig.notes.flag("with-ions")
    with running(rig, step_s=0.2, settings=UNTHINNED) as run:
        see_steps(rig, 6)
        replace_feeder(rig, run)
        see_steps(rig, 6)
        os.kill(run.pid("feeder-0"), signal.SIGSTOP)
        time.sleep(1)
        os.kill(run.pid("feeder-0"), signal.SIGCONT)
        see_steps(rig, 6)
        ledger = rig.finish(run)
    assert ledger.open_ranges() == [] and any(row.node and row.may_lack_starts for row in ledger.nodes())
    assert set(ledger.totals()["dropped"]) <= {"no_target", "lost"}
    assert set(samples(ledger, "no_target")) == kept_too_late_for_a_target(rig)
    assert len({sample[2] for sample in samples(ledger, "used") if sample[3] == "ions"}) > 10
    assert not [wrong for step in rig.notes.read("step") for wrong in step.wrong]
