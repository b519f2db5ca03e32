"""Runs made to have each bottleneck: the verdict must name it, and the setting that would help."""

import os
import re
import signal
import time

import pytest
from msgspec.structs import replace

import headrace
from headrace.core.monitoring.metrics import (
    CurrentState,
    Interval,
    MetricsHistory,
    Node,
    StagerMetrics,
    TrainerMetrics,
)
from headrace.core.settings.config import Config
from headrace.core.settings.run import Run
from headrace.keeper.metrics import LONGER_S, LONGER_STEPS, RecentWindow, Totals
from headrace.protocol.round.gaps import LongGap
from headrace.protocol.round.slow_nodes import LATE_SLICES
from headrace.watch.overview import compose
from headrace.watch.terminal import _training
from tests.watch.rig import finish, launch, see

SMALL_BUFFERS = {"staging": {"unseen_mb": 0.5}}
BURSTS = {"samples": 2048, "step_s": 1.0, "batch": 128, "compute_s": 0.0}

RUNS = {
    "simulation": ({"samples": 16, "step_s": 0.5, "compute_s": 0.0}, "ok", "put more samples"),
    "training": ({"settings": SMALL_BUFFERS}, "ok", "add about"),
    "exchange": (
        {"settings": SMALL_BUFFERS, "trainers": 2, "parameters": 6_000_000, "compute_s": 0.0, "batch": 8},
        "ok",
        "int8",
    ),
    "loop": ({"settings": SMALL_BUFFERS, "compute_s": 0.0, "after_step_s": 0.1}, "ok", "after trainer.step"),
    "straggler": (
        {"settings": SMALL_BUFFERS | {"training": {"grace_ms": 2000}}, "trainers": 2, "slowness": 4},
        "warning",
        "is trainer-1",
    ),
    "buffers": ({"settings": {"staging": {"unseen_mb": 0.25}}, **BURSTS}, "warning", "staging.unseen_mb"),
    "max_age": (
        {"settings": {"drops": {"max_age_s": 0.3}}, "step_s": 1.5, "batch": 8, "compute_s": 0.02},
        "warning",
        "drops.max_age_s",
    ),
    "ring": ({"settings": {"simulation": {"ring_mb": 1}}, **BURSTS}, "warning", "simulation.ring_mb"),
    "copying": (
        {"settings": {"simulation": {"deadline_ms": 1}}, "samples": 2048, "floats": 8192, "compute_s": 0.0},
        "warning",
        "simulation.deadline_ms",
    ),
}


@pytest.mark.parametrize("bottleneck", RUNS)
def test_the_verdict_settles_on_the_bottleneck(tmp_path, bottleneck):
    pace, level, advice = RUNS[bottleneck]
    with launch(tmp_path, **pace) as run:
        seen = see(
            run, lambda seen: (seen["verdict"]["code"], seen["verdict"]["level"]) == (bottleneck, level), 6
        )
    assert seen["verdict"]["bottleneck"] == bottleneck
    assert advice in seen["verdict"]["sentence"]


def test_trainers_that_seldom_compute_are_not_called_busy_though_nothing_is_shed(tmp_path):
    """The buffers take all of one step, and the drain trains on it."""
    with launch(
        tmp_path, parameters=6_000_000, compute_s=0.0, samples=1000, steps=1, step_s=3, batch=8
    ) as run:
        see(run, lambda seen: seen["samples"]["offered"] == 1000)
        finish(run)
    seen = headrace.overview(run.directory)
    assert not any(seen["samples"]["dropped"].values())
    assert seen["time_shares"]["computing"] < 0.5 and seen["verdict"]["code"] == "exchange"


def test_a_run_with_no_rank_waits_for_samples_only_once_its_buffers_are_empty(tmp_path):
    with launch(tmp_path, samples=5000, floats=4, steps=1, compute_s=0.04, batch=50) as run:
        seen = see(run, lambda seen: seen["verdict"]["code"] in ("backlog", "no_ranks"))
        assert seen["verdict"]["headline"] == "Training on buffered samples"
        assert f"{seen['samples']['in_flight']:,} samples" in seen["verdict"]["sentence"]
        assert seen["time_shares"]["computing"] > 0
        seen = see(run, lambda seen: seen["verdict"]["headline"] == "Waiting for samples")
        assert seen["samples"]["in_flight"] < 500


def test_full_rings_are_blamed_on_a_feeder_that_gets_no_time_and_not_on_their_size(tmp_path):
    with launch(tmp_path, {"simulation": {"ring_mb": 1}}, step_s=0.1, batch=256, compute_s=0.0) as run:

        def starve_the_feeder():
            os.kill(run.pid("feeder-0"), signal.SIGSTOP)
            time.sleep(1.5)
            os.kill(run.pid("feeder-0"), signal.SIGCONT)
            time.sleep(0.3)

        see(run, lambda seen: seen["version"] > 0)
        seen = see(run, lambda seen: seen["verdict"]["code"] == "network", 2, starve_the_feeder)
    assert "full rings" in seen["verdict"]["sentence"]


def test_a_run_that_cannot_learn_or_has_nobody_to_train_is_critical(tmp_path):
    with launch(tmp_path, scale="nan") as run:
        seen = see(run, lambda seen: seen["verdict"]["code"] == "non_finite")
        assert (seen["verdict"]["level"], seen["verdict"]["headline"]) == ("critical", "Not learning")
    with launch(tmp_path / "second", ranks=2, compute_s=0.02) as run:
        see(run, lambda seen: seen["version"] > 3 and seen["ranks"] == 2)
        os.kill(run.pid("rank-1"), signal.SIGKILL)
        see(run, lambda seen: "1 rank missing" in seen["verdict"]["headline"])
        run.hold("trainer-0")
        os.kill(run.pid("trainer-0"), signal.SIGSTOP)
        seen = see(run, lambda seen: seen["verdict"]["code"] == "stalled")
        assert "trainer-0 late" in seen["verdict"]["sentence"]
        os.kill(run.pid("trainer-0"), signal.SIGKILL)
        seen = see(run, lambda seen: seen["verdict"]["code"] == "no_trainers")
        assert (seen["verdict"]["level"], seen["trainer_states"]["gone"]) == ("critical", 1)


def test_a_lone_trainer_that_stops_between_two_steps_is_named(tmp_path):
    """It owes its stager nothing then."""
    with launch(tmp_path, compute_s=0.02) as run:
        see(run, lambda seen: seen["version"] > 3)
        (tmp_path / "rest-trainer-0").touch()
        seen = see(run, lambda seen: seen["verdict"]["code"] == "stalled")
        (tmp_path / "rest-trainer-0").unlink()
    assert "trainer-0 late" in seen["verdict"]["sentence"]


@pytest.mark.parametrize("state", [None, "catching_up", "waiting", "training"])
@pytest.mark.parametrize("counted", [{}, {"offered": 5000}])
def test_samples_that_have_just_come_are_neither_waited_for_nor_trained_on(tmp_path, state, counted):
    """The rank has put them and gone, and the trainer's figures are still from before."""
    trainers = [TrainerMetrics(1, "trainer-0", state, 0, 0.0, 0.0, 1.0)] if state else []
    nodes = {1: Node("node-0", 0, StagerMetrics(trainers, {}, 0.0, 0.0, 0.0, 1), False)}
    current = CurrentState(
        lately=Interval(10.0, counted, {}), overall=Interval(10.0, counted, {}), nodes=nodes
    )
    samples = {"offered": 5000, "used": 0, "in_flight": 5000}
    status = {"live": True, "phase": "running", "samples": samples, "trainers": 1, "ranks": 0, "loss": None}
    run = Run(tmp_path, Config(), b"")
    seen = compose(run, status | {"exact": False}, MetricsHistory(current=current), 1.0)
    assert seen["verdict"]["code"] == "measuring"


def test_a_failed_network_card_is_an_incident(tmp_path):
    trainers = [TrainerMetrics(1, "trainer-0", "training", 0, 0.0, 0.0, 1.0)]
    metrics = StagerMetrics(trainers, {}, 0.0, 0.0, 0.0, 1, failed_cards=("10.1.0.2",))
    history = MetricsHistory(current=CurrentState(nodes={1: Node("node-0", 0, metrics, False)}))
    samples = {"offered": 5000, "used": 0, "in_flight": 5000}
    status = {"live": True, "phase": "running", "samples": samples, "trainers": 1, "ranks": 1, "loss": None}
    history = MetricsHistory.unpack(history.pack())
    seen = compose(Run(tmp_path, Config(), b""), status | {"exact": False}, history, 1.0)
    assert "node-0 does without the way to 10.1.0.2" in str(seen["verdict"])


def test_a_closing_run_says_what_it_waits_for(tmp_path):
    samples = {"offered": 5000, "used": 5000, "in_flight": 0}
    status = {"live": True, "phase": "closing", "samples": samples, "loss": None, "exact": False}
    status["waiting_for"] = "the last checkpoint: wait"
    seen = compose(Run(tmp_path, Config(), b""), status, MetricsHistory(), 1.0)
    assert seen["verdict"]["sentence"] == "Finishing: waiting for the last checkpoint; wait."


CALM = Interval(10.0, {"offered": 100, "used": 100}, {"computing": 9.0, "exchanging": 1.0})
SHEDDING = replace(CALM, counts={"offered": 100, "used": 50, "dropped/keep_rate": 50, "versions": 50})


@pytest.mark.parametrize(
    ("amiss", "level", "words"),
    [
        ({}, "ok", "Healthy, with no bottleneck"),
        ({"lately": replace(CALM, blocked=(612.0, 40, 7))}, "critical", "rank 7 for 612 ms in step 40"),
        ({"congested": True}, "critical", "the ledger cannot be written"),
        ({"lately": replace(CALM, counts={"offered": 100, "used": 70})}, "ok", "buffers filling"),
        (
            {"lately": replace(CALM, spent_s={"computing": 2.0, "replaying": 8.0})},
            "ok",
            "the simulation: nothing shed and trainers idle 0% of the time, and replaying",
        ),
        (
            {"lately": replace(CALM, spent_s={"computing": 0.4, "exchanging": 9.6})},
            "ok",
            "gradient exchange: nothing shed, but trainers computing only 4% of the time",
        ),
        (
            {"lately": replace(CALM, spent_s={"computing": 0.4, "exchanging": 4.6, "between": 5.0})},
            "ok",
            "the rest of the training loop",
        ),
        ({"lately": SHEDDING, "swap_s": 0.11, "sync_s": 0.1}, "warning", "the keepers' disk"),
        ({"lately": SHEDDING, "swap_s": 0.11, "sync_s": 0.001}, "ok", "the bottleneck is training"),
        ({"lately": SHEDDING, "swap_s": 0.02, "sync_s": 0.02}, "ok", "the bottleneck is training"),
        ({"commit_age_s": 200.0}, "warning", "checkpoint overdue"),
        (
            {"lately": replace(CALM, counts=CALM.counts | {"dropped/rolled_back": 9})},
            "warning",
            "rolled back",
        ),
    ],
)
def test_what_is_hard_to_bring_about_is_told_from_a_scene_made_by_hand(tmp_path, amiss, level, words):
    samples = {"offered": 100, "used": 100, "unaccounted": 0}
    status = {"live": True, "phase": "running", "samples": samples, "trainers": 1, "ranks": 1, "loss": 0.5}
    metrics_history = MetricsHistory(
        current=replace(CurrentState(lately=CALM, overall=CALM, step_s=0.2), **amiss)
    )
    verdict = compose(Run(tmp_path, Config(), b""), status | {"exact": False}, metrics_history, 1.0)[
        "verdict"
    ]
    assert verdict["level"] == level and words in verdict["sentence"]


def test_undone_samples_are_not_blamed_on_a_crash_as_a_retrain_undoes_them_too(tmp_path):
    samples = {"offered": 100, "used": 91, "unaccounted": 0}
    status = {"live": True, "phase": "running", "samples": samples, "trainers": 1, "ranks": 1, "loss": 0.5}
    lately = replace(CALM, counts=CALM.counts | {"dropped/rolled_back": 9})
    history = MetricsHistory(current=CurrentState(lately=lately, overall=CALM, step_s=0.2))
    seen = compose(Run(tmp_path, Config(), b""), status | {"exact": False}, history, 1.0)
    (incident,) = seen["verdict"]["incidents"]
    assert "9 samples undone by a restore or a retrain" in incident["sentence"]


def test_slow_nodes_and_the_longest_gap_are_shown_with_their_reasons(tmp_path):
    samples = {"offered": 100, "used": 100, "unaccounted": 0}
    status = {"live": True, "phase": "running", "samples": samples, "trainers": 1, "ranks": 1, "loss": 0.5}
    gap = LongGap(7, 1.5, "slices to arrive", ["gpu3"])._asdict()
    status |= {"exact": False, "version": 9, "committed": 0, "long_gaps": {"count": 1, "longest": gap}}
    status["groups"] = [
        [{"name": "gpu3", "slow": LATE_SLICES, "sidelined": False}, {"name": "gpu4", "slow": None}]
    ]
    history = MetricsHistory(current=CurrentState(lately=CALM, overall=CALM, step_s=0.2))
    seen = compose(Run(tmp_path, Config(), b""), status, history, 1.0)
    (incident,) = seen["verdict"]["incidents"]
    assert incident["sentence"].startswith(
        "1 node slow: gpu3 owns no slices (its slices are slow to arrive);"
    )
    assert "1.50 s, waited for slices to arrive (gpu3)" in "".join(map(str, _training(seen, 80)))


@pytest.mark.parametrize("step_s", [0.5, 3])
def test_the_share_shed_stays_near_the_truth_as_a_backlog_is_thinned_at_once(tmp_path, step_s):
    lately, longer, shares = RecentWindow(), RecentWindow(LONGER_S, LONGER_STEPS), []
    status = {"live": True, "phase": "running", "trainers": 1, "ranks": 1, "loss": 0.5, "exact": False}
    for now in (half / 2 for half in range(300)):
        offered = round(100 * step_s * (now // step_s))
        counts = {
            "offered": offered,
            "used": round(60 * now),
            "dropped/buffer_full": (now > 36) * offered * 2 // 5,
        }
        totals = Totals(now, counts, {"computing": now}, 0.0, (0.0, 0, 0))
        current = CurrentState(lately=lately.add(totals, step_s), longer=longer.add(totals, step_s))
        history = MetricsHistory(current=replace(current, overall=CALM, step_s=step_s))
        seen = compose(Run(tmp_path, Config(), b""), status | {"samples": counts}, history, 1.0)
        shares += map(int, re.findall(r"(\d+)% of samples shed", seen["verdict"]["sentence"]))
    assert len(shares) > 220 and 33 <= min(shares) <= max(shares) <= 45
