"""Lightning, Accelerate and a Loader, each through a paused and a killed trainer. See frameworks.py."""

import csv
import os
import signal
import subprocess
from collections import defaultdict
from itertools import groupby

import numpy as np
import psutil
import pytest
import torch
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

import headrace
from headrace.core.settings.run import Run
from headrace.watch.prometheus import exposition
from headrace.watch.scalars import write_scalars
from tests.system.framework_loops import Model
from tests.system.frameworks import CLIP_NORM, EMA_DECAY, LAST_STEP, RANKS, RATE, fields_of, serial_of
from tests.system.model import digest
from tests.system.rig import ENV, HEADRACE, PATIENCE_S, until

TRAINERS = 3


def launch(rig, loop, *options, first_step=0, trainers=TRAINERS):
    return headrace.LocalRun(
        rig.directory,
        simulation=rig.command("frameworks", "simulate", str(first_step)),
        training=rig.command("frameworks", loop, *options),
        ranks=RANKS,
        trainers=trainers,
        stagers=2,
        env=ENV,
    )


def see_versions(rig, run, count):
    first = run.status()["version"]
    until(lambda: run.status()["version"] >= first + count, "for versions")


def latest_main(rig):
    return max((move for move in rig.notes.read("version") if move.main), key=lambda move: move.version)


def train_through_faults(rig, loop):
    """One trainer is paused, so that its gradient misses. Then the main one is killed, and is restarted."""
    notes = rig.notes
    with launch(rig, loop) as run:
        until(lambda: len(notes.read("ready")) == TRAINERS, "for the trainers")
        notes.flag("start")
        until(
            lambda: len({m.id for m in notes.read("version") if m.version > 20}) == TRAINERS,
            "for all to train",
        )
        victim = latest_main(rig)
        paused = run.pid(min({f"trainer-{n}" for n in range(TRAINERS)} - {victim.name}))
        os.kill(paused, signal.SIGSTOP)
        try:
            see_versions(rig, run, 5)
        finally:
            os.kill(paused, signal.SIGCONT)
        see_versions(rig, run, 10)
        os.kill(run.pid(victim.name), signal.SIGKILL)
        until(lambda: len({move.id for move in notes.read("version")}) > TRAINERS, "for its successor")
        see_versions(rig, run, 20)
        assert run.status()["metrics"]["serial"] > 0
        assert b'headrace_metric{name="serial"}' in exposition(headrace.overview(rig.directory))
        ledger = finish(rig, run)
    # The main trainer changed only because it died, and no version had two.
    mains = sorted((move.version, move.id) for move in notes.read("version") if move.main)
    assert len(dict(mains)) == len(mains)
    first, second = (main for main, _ in groupby(main for _, main in mains))
    assert first == victim.id != second
    assert len(ledger.versions()) - 1 - len(mains) <= 3
    return ledger


def finish(rig, run):
    rig.notes.flag("finish")
    run.wait(PATIENCE_S)
    rig.notes.lower("finish")
    ledger = headrace.Ledger.open(rig.directory)
    rig.check_whatever_happened(ledger)
    assert "run_ended" not in ledger.totals()["dropped"]
    check_gradients(rig, ledger)
    return ledger


def serials_by_fate(ledger):
    serials = defaultdict(set)
    for put in ledger.lots():
        for fate, indices in ledger.fates(put):
            which = fate.version if fate.state == "used" else fate.reason
            serials[which].update(serial_of(put.rank, put.step, indices).tolist())
    return serials


def updates(rig):
    """What some trainer saw of each version that it applied."""
    return {move.version: move for move in rig.notes.read("version") if move.how == "update"}


def check_gradients(rig, ledger):
    """The ledger names, for each version, just those samples that its mean was the first to hold."""
    seen, claimed, earlier = updates(rig), serials_by_fate(ledger), set()
    versions = [version for version in ledger.versions() if version.restores is None]
    assert [version.version for version in versions if version.survives] == sorted(seen)
    for version in versions:
        mean = seen[version.version]
        assert set(mean.serials) - earlier == claimed[version.version]
        earlier.update(mean.serials)
        samples = sum(contribution.samples for contribution in version.contributions)
        times = np.array(mean.shares) * samples  # more than once only if several trainers replayed it
        assert times == pytest.approx(times.round(), abs=1e-3) and times.round().sum() == samples
        assert mean.norm == pytest.approx(CLIP_NORM, rel=1e-3)  # the mean was clipped, not its parts
        assert version.metrics["serial"] == pytest.approx(np.dot(mean.shares, mean.serials), rel=1e-4)
        assert mean.metrics == {"loss": version.loss, **version.metrics}
    assert max(len(version.contributions) for version in versions) > 1


def scalars(directory, tag):
    return {event.step: event.value for event in EventAccumulator(str(directory)).Reload().Scalars(tag)}


def test_lightning(rig):
    ledger, home = train_through_faults(rig, "lightning"), rig.notes.directory
    seen = updates(rig)
    assert len(rig.notes.read("end")) == TRAINERS
    assert [move.rate for move in seen.values()] == pytest.approx([RATE * 0.99 ** (v // 2) for v in seen])
    assert all(note.step == note.version for note in rig.notes.read("counted"))
    assert "validation" in headrace.status(rig.directory)["metrics"]
    skipped = {serial for note in rig.notes.read("skipped") for serial in note.serials}
    assert set() < serials_by_fate(ledger)["skipped"] <= skipped

    # Each main trainer wrote its own stretch of the log, by version, and the second kept the first one's.
    (before,), after = (
        home.glob("logged/version_0/metrics-before-*.csv"),
        home / "logged/version_0/metrics.csv",
    )
    rows = [list(csv.DictReader(path.read_text().splitlines())) for path in (before, after)]
    first, second = ([int(row["step"]) for row in part if row["serial_step"]] for part in rows)
    assert len(first) > 15 and len(second) > 15 and max(first) < min(second)
    assert any(row["lr-Adam"] for row in rows[1])
    assert "rate: 0.01" in (home / "logged/version_0/hparams.yaml").read_text()
    saved = [torch.load(path) for path in home.glob("saved/*.ckpt")]
    assert min(s["global_step"] for s in saved) <= max(first) + 1 < max(s["global_step"] for s in saved)
    for checkpoint in saved:
        weights = {name.removeprefix("model."): value for name, value in checkpoint["state_dict"].items()}
        assert (
            digest([weights, checkpoint["optimizer_states"][0], {}]) == seen[checkpoint["global_step"]].whole
        )


def test_accelerate(rig):
    train_through_faults(rig, "accelerate")
    seen, tracked = updates(rig), rig.notes.directory / "tracked"
    assert [move.rate for move in seen.values()] == pytest.approx([RATE * 0.99**version for version in seen])
    assert len(list(tracked.iterdir())) == 2  # only the two main trainers opened a tracker
    assert max(scalars(tracked, "loss")) > max(seen) - 30


def test_a_loader_with_everyday_habits_and_then_other_hyperparameters(rig):
    ledger = train_through_faults(rig, "plain")
    assert max(note.batches for note in rig.notes.read("prefetched")) <= 2  # fewer if the stager is slow
    for check in (check_schedule, check_metrics, check_statistics, check_export, resume_with_other_rates):
        check(rig, ledger)


def check_schedule(rig, ledger):
    """The rate falls with the simulation's step, and is never ahead of it."""
    seen = updates(rig)
    rates = [seen[version].rate for version in sorted(seen)]
    last_step = max(put.step for put in ledger.lots())
    assert rates == sorted(rates, reverse=True) and len(set(rates)) > 3
    assert RATE * (1 - min(1, last_step / LAST_STEP) / 2) <= rates[-1] + 1e-12
    assert rates[-1] <= RATE * (1 - min(1, (last_step - 60) / LAST_STEP) / 2) + 1e-12


def check_metrics(rig, ledger):
    series = {version.version: version.metrics["serial"] for version in ledger.versions()[1:]}
    overview = headrace.overview(rig.directory)
    assert overview["metrics"] == {"serial": series[max(series)]}
    assert overview["curves"]["metrics"]["serial"][-1][0] == max(series)
    write_scalars(Run.open(rig.directory), rig.directory / "scalars", watch=False, exact=True)
    assert scalars(rig.directory / "scalars", "metrics/serial") == pytest.approx(series)


def check_statistics(rig, ledger):
    serials = np.array([serial for move in updates(rig).values() for serial in move.serials])
    steps = range(max(put.step for put in ledger.lots()) + 1)
    x = np.concatenate([fields_of(rank, step)["x"] for step in steps for rank in range(RANKS)])
    x, state = x[serials].astype("f8"), ledger.state_dict()
    assert state["norm.minimum"].tolist() == x.min(0).tolist()
    assert state["norm.maximum"].tolist() == x.max(0).tolist()
    assert (abs(state["norm.mean"].numpy() - x.mean(0)) < 0.1 * x.std(0)).all()
    assert state["norm.variance"].numpy() == pytest.approx(x.var(0), rel=0.15)


def check_export(rig, ledger):
    subprocess.run([*HEADRACE, "export", rig.directory, "--ema", "--optimizer"], check=True)
    exported = torch.load(rig.directory / "model.pt", weights_only=True)
    notes = {note.version: note for note in rig.notes.read("average")}
    average = np.zeros(8)
    for version in range(1, exported["version"] + 1):
        average += max(1 - EMA_DECAY, 1 / version) * (notes[version].bias - average)
    assert exported["version"] == ledger.committed == max(notes)
    assert exported["model"]["layers.0.bias"].numpy() == pytest.approx(average, abs=1e-5)
    assert digest(exported["model"]) == digest(ledger.state_dict("ema")) == notes[max(notes)].whole

    model = Model(headrace.RunningNorm(3))
    optimizer = torch.optim.Adam(model.parameters())
    model.load_state_dict(ledger.state_dict())
    optimizer.load_state_dict(exported["optimizer"])
    state = [model.state_dict(), optimizer.state_dict(), {"average": exported["model"]}]
    assert digest(state) == updates(rig)[max(notes)].whole
    assert exported["scheduler"]["last_epoch"] == exported["version"]


def resume_with_other_rates(rig, closed):
    """After a clean close, and then after a crash of everything that loses some versions."""
    notes = rig.notes
    with launch(rig, "plain", str(RATE / 10), first_step=LAST_STEP, trainers=2) as run:
        until(lambda: max(updates(rig)) > closed.committed + 20, "for versions at the lower rate")
        everybody = [psutil.Process(pid) for pid in run.pids().values()]
        everybody += [child for process in everybody for child in process.children()]
        for name in run.pids():
            run.hold(name)
        for number in (signal.SIGSTOP, signal.SIGKILL):  # so that none sees another go
            for process in reversed(everybody):
                os.kill(process.pid, number)
    lost = max(updates(rig))
    with launch(rig, "plain", str(RATE / 100), first_step=2 * LAST_STEP, trainers=2) as run:
        until(lambda: max(updates(rig)) > lost + 20, "for versions at the lowest rate")
        notes.flag("finish")
        run.wait(PATIENCE_S)
    ledger = headrace.Ledger.open(rig.directory)
    rig.check_whatever_happened(ledger)  # which holds every version to one state, on every trainer
    (restore,) = [version for version in ledger.versions()[1:] if version.restores is not None]
    rates = {version: settings["lr"] for version, settings in ledger.hyperparameters().items()}
    assert rates == {1: RATE, closed.committed + 1: RATE / 10, restore.version + 1: RATE / 100}
    for version, move in updates(rig).items():
        first_rate = rates[max(since for since in rates if since <= version)]
        assert first_rate / 2 <= move.rate <= first_rate
    assert updates(rig)[ledger.committed].rate == pytest.approx(RATE / 200)
    steps = {int(state["step"]) for state in ledger.state_dict("optimizer")["state"].values()}
    assert steps == {sum(v.survives and v.restores is None for v in ledger.versions())}  # the moments went on
