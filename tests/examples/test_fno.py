"""neuraloperator's FNO has complex weights, and an entry in its state_dict that is no tensor."""

import json
import os
import re
import runpy
import shlex
import signal
import subprocess
from collections import defaultdict

import numpy as np
import pytest
import safetensors.torch
import torch

import headrace
from tests.examples.rig import EXAMPLES, PATIENCE_S, Example
from tests.system.model import digest
from tests.system.rig import HEADRACE, until

SIMULATE = [str(EXAMPLES / "hw2d" / "simulate.py"), "--tile", "64", "--halo", "0"]


def contributors(notes):
    return {step.id for step in notes.read("step") if step.version is not None}


def train_with_a_late_joiner_and_a_crash(example, training):
    """The simulation goes on until it is stopped, and small buffers keep the drain short."""
    notes = example.notes
    path = os.pathsep.join([str(example.source), example.env["PYTHONPATH"]])
    with headrace.LocalRun(
        example.directory,
        simulation=[HEADRACE[0], *SIMULATE, "--seed", "1", "--steps", str(10**9)],
        training=training,
        stagers=2,
        settings={
            "simulation": {"ranks": 2},
            "staging": {"unseen_mb": 4},
            "training": {"checkpoint_every_s": 2},
        },
        env=example.env | {"PYTHONPATH": path},
    ) as run:
        until(lambda: run.status().get("committed", 0) >= 10, "for a checkpoint")
        run.add_trainer(stager=1)
        until(lambda: len(contributors(notes)) == 2, "for the joiner to train")
        wait_for_shared_versions(run, notes)
        assert any(crash_undoes_something(run, notes) for _ in range(3))
        headrace.stop(example.directory)
    settings = example.directory / "run.toml"
    settings.write_text(re.sub(r"(?m)^unseen_mb.*$", "", settings.read_text()))


def crash_undoes_something(run, notes):
    """It need not, if it strikes at the very version that is being committed. Nothing else excuses it."""
    earlier, known = contributors(notes), len(headrace.Ledger.open(run.directory).versions())
    stagers = [name for name in run.pids() if name.startswith("stager")]  # with the updates for a replay
    for name in ("trainer-0", "trainer-1", *stagers):
        os.kill(run.pid(name), signal.SIGKILL)
    until(lambda: len(contributors(notes)) == len(earlier) + 2, "for both to come back")
    # A trainer hears of a version before the ledger's next segment has it.
    latest = max(step.version for step in notes.read("step") if step.version is not None)
    until(lambda: headrace.Ledger.open(run.directory).versions()[-1].version >= latest, "for the ledger")
    ledger = headrace.Ledger.open(run.directory)
    if any(version.restores for version in ledger.versions()[known:]):
        return True
    last = max(v.version for v in ledger.versions() if any(c.trainer in earlier for c in v.contributions))
    assert last in {commit.version for commit in ledger.commits()}
    return False


def wait_for_shared_versions(run, notes):
    """Trainers that outrun the simulation take turns, since no round waits for one that has no batch.

    So whenever their buffers are empty, they are held until both have a backlog.
    """

    def enough():
        fills = [stager["fill"] for group in run.status().get("groups", []) for stager in group]
        if fills and max(fills) < 0.1:
            notes.flag("hold")
        elif fills and min(fills) >= 0.5 and notes.raised("hold"):
            notes.lower("hold")
        return not notes.raised("hold") and sum(len(steps) == 2 for steps in applied(notes).values()) >= 10

    until(enough, "for both to train at once")


def applied(notes):
    steps = defaultdict(list)
    for step in notes.read("step"):
        if step.version is not None:
            steps[step.version].append(step)
    return steps


def check_gradients(notes, ledger):
    """What each optimizer was handed is the mean of the trainers' complex gradients, weighted by samples."""
    steps, counts = applied(notes), {v.version: len(v.contributions) for v in ledger.versions()}
    # A trainer that was killed may not have noted its last step.
    means = [mean for mean in notes.read("mean") if len(steps[mean.version]) == counts[mean.version]]
    assert sum(counts[mean.version] == 2 for mean in means) >= 10
    for mean in means:
        gradients = np.array([step.gradient for step in steps[mean.version]])
        expected = np.average(gradients, axis=0, weights=[step.size for step in steps[mean.version]])
        assert expected[..., 1].any()
        np.testing.assert_allclose(mean.gradient, expected, rtol=0, atol=1e-6 * np.abs(gradients).max())


def check_exports(directory, weights):
    subprocess.run([*HEADRACE, "export", directory, "-o", directory / "model.safetensors"], check=True)
    for state in (
        torch.load(directory / "model.pt"),
        safetensors.torch.load_file(directory / "model.safetensors"),
    ):
        model = runpy.run_path(str(EXAMPLES / "fno" / "fno.py"))["build"]()
        model.load_state_dict(state)
        assert digest(dict(model.named_parameters())) == weights
    with safetensors.safe_open(directory / "model.safetensors", "pt") as file:
        assert json.loads(file.metadata()["_metadata"])["_name"] == "FNO"


@pytest.mark.timeout(PATIENCE_S)
def test_an_fno_trains_through_a_join_a_crash_and_a_resume(tmp_path):
    example = Example("fno", tmp_path)
    notes, training = example.notes, example.witnessed(EXAMPLES / "hw2d" / "train.py", "--model", "fno")
    train_with_a_late_joiner_and_a_crash(example, training)
    first = headrace.Ledger.open(example.directory)
    restores, earlier = [v for v in first.versions() if v.restores is not None], contributors(notes)
    assert any(version.restores >= 10 for version in restores)

    simulation = [HEADRACE[0], *SIMULATE, "--steps", "2000"]
    score, ledger = example.run(
        "--ranks", "2", "--simulation", shlex.join(simulation), "--training", shlex.join(training)
    )
    assert score["error"] < score["persistence"] / 2

    moves, states = notes.read("version"), defaultdict(set)
    for move in moves:
        states[move.version].add((move.whole, move.weights))
    assert [version for version, seen in states.items() if len(seen) > 1] == []
    for version in restores:
        assert states[version.version] <= states[version.restores]
    resumed = min((move for move in moves if move.id not in earlier), key=lambda move: move.version)
    assert (resumed.how, states[resumed.version]) == ("load", states[first.committed])
    check_gradients(notes, ledger)
    [(_, weights)] = states[ledger.committed]
    check_exports(example.directory, weights)
