"""Held-out samples on a running system: evaluated, accounted for, and never in any batch."""

import os
import signal
import subprocess
import time
from collections import defaultdict

import numpy as np
import pytest

import headrace
from tests.system.rig import HEADRACE, samples, until

SHARE, EVERY, REWIND_AT = 0.2, 4, 20
SETTINGS = {
    "run": {"lost_after_s": 2},
    "staging": {"held_out_mb": 1},
    "training": {"held_out_share": SHARE, "evaluate_every": EVERY, "checkpoint_every_s": 3600},
}


def start(rig, run):
    """Returns once both trainers are at work, and the ranks have been let go."""
    until(lambda: len({move.name for move in rig.notes.read("version")}) == 2, "for the trainers")
    rig.notes.flag("go-on")
    return until(lambda: (status := run.status()).get("held_out_loss") and status, "for a held-out loss")


def check_kept_apart(rig, ledger):
    held_out, evaluations = samples(ledger, "held_out"), rig.notes.read("evaluation")
    evaluated = [sample for evaluation in evaluations for sample in evaluation.ids]
    aside = {(rank, step) for rank, _, step, _, _ in held_out + evaluated}
    assert not aside & {tuple(put) for batch in rig.notes.read("batch") for put in batch.puts}
    assert {kind for *_, kind, _ in evaluated} == {"tiles", "probes"}
    assert [
        evaluation
        for evaluation in evaluations
        if evaluation.wrong or evaluation.learning or evaluation.version % EVERY
    ] == []
    assert all(batch.learning for batch in rig.notes.read("batch"))
    assert "diverged" not in {event.what for event in ledger.trainer_events()}
    totals = ledger.totals()
    assert totals["held_out"] == len(held_out)
    assert totals["offered"] == totals["used"] + totals["held_out"] + sum(totals["dropped"].values())
    return aside


def test_the_ledger_and_status_give_the_losses_that_the_trainers_measured(rig):
    simulation = ["--steps=0", "--step-s=0.1"]
    with rig.launch(simulation, ["--evaluate"], ranks=2, trainers=2, stagers=2, settings=SETTINGS) as run:
        live = start(rig, run)
        until(lambda: len(rig.notes.read("put")) > 200)
        assert run.status()["samples"]["held_out"] > 0
        ledger = rig.finish(run)
    check_kept_apart(rig, ledger)
    assert ledger.totals()["held_out"] / ledger.totals()["offered"] == pytest.approx(SHARE, abs=0.05)

    evaluations = defaultdict(list)
    for evaluation in rig.notes.read("evaluation"):
        evaluations[evaluation.version].append(evaluation)
    assert live["held_out_version"] in evaluations
    series = ledger.held_out_losses()
    whole = series[:-3]  # a score that a lagging trainer gives after the close is not recorded
    assert [score.version for score in whole] == sorted(evaluations)[: len(whole)] != []
    for score in whole:
        sizes = [len(evaluation.ids) for evaluation in evaluations[score.version]]
        assert score.samples == sum(sizes)
        assert score.loss == pytest.approx(
            np.average([e.loss for e in evaluations[score.version]], weights=sizes)
        )
    ended = headrace.status(rig.directory)
    assert (ended["held_out_version"], ended["held_out_loss"]) == series[-1][:2]
    # The room is for ten puts, and the last evaluations still reach back into the first half of the run.
    last_steps = [
        sample[2]
        for version in sorted(evaluations)[-5:]
        for evaluation in evaluations[version]
        for sample in evaluation.ids
    ]
    assert min(last_steps) < max(put_id.step for put_id in ledger.lots()) / 2


def test_nothing_held_out_is_trained_on_through_a_rewind_a_pause_a_crash_and_a_restore(rig):
    simulation = ["--steps=1000000", "--step-s=0.1", f"--rewind-at={REWIND_AT}"]
    with rig.launch(simulation, ["--evaluate"], ranks=2, trainers=2, stagers=2, settings=SETTINGS) as run:
        start(rig, run)
        os.kill(paused := run.pid("trainer-0"), signal.SIGSTOP)
        time.sleep(1)
        os.kill(paused, signal.SIGCONT)
        os.kill(run.pid("stager-1"), signal.SIGKILL)
        rig.see_training("trainer-0", "trainer-1")
        for name in ("trainer-0", "trainer-1", "stager-0", "stager-1"):  # with the updates for a replay
            os.kill(run.pid(name), signal.SIGKILL)
        restores = until(
            lambda: [v.version for v in headrace.Ledger.open(rig.directory).versions()[1:] if v.loss is None]
        )
        until(lambda: run.status().get("held_out_version", -1) > restores[0], "for a loss after the restore")
        until(lambda: sum(put.put[2] == 2 * REWIND_AT for put in rig.notes.read("put")) == 4)
        rig.notes.flag("finish")
        run.wait(120)
    ledger = headrace.Ledger.open(rig.directory)
    rig.check_whatever_happened(ledger)
    aside = check_kept_apart(rig, ledger)
    lives = defaultdict(set)
    for put_id in ledger.lots():
        lives[put_id.rank, put_id.step].add(put_id.incarnation)
    assert any(len(lives[put]) == 2 for put in aside), "no held-out step was put again"
    assert {score.survives for score in ledger.held_out_losses()} == {False, True}


def test_a_run_that_has_begun_refuses_another_share_or_seed(rig):
    with rig.launch(ranks=1, trainers=1, keepers=1, settings=SETTINGS) as run:
        rig.see_training("trainer-0")
        rig.finish(run)
    settings = rig.directory / "run.toml"
    first, refusal = settings.read_text(), f"began with seed = 0 and held_out_share = {SHARE}"
    for old, new in ((f"share = {SHARE}", "share = 0.1"), ("# seed = 0", "seed = 1")):
        settings.write_text(first.replace(old, new))
        for verb in (["keeper", "--index=0", "--resume=1"], ["stager"], ["audit"], ["ledger", "export"]):
            done = subprocess.run(
                [*HEADRACE, *verb, rig.directory], capture_output=True, text=True, timeout=30
            )
            assert done.returncode and refusal in done.stderr
        with pytest.raises(headrace.HeadraceError, match=refusal), rig.launch(ranks=1, trainers=1):
            pass
    settings.write_text(first)
    assert headrace.Ledger.open(rig.directory).audit() == []
