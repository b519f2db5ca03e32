"""One node's trainer makes no call for long, while the others train, err, leave or see the run close."""

import os
import signal
import sys
import time
from contextlib import contextmanager

import pytest

import headrace
from headrace.core.settings.memory_budget import JOINING_UPDATES
from tests.system.notes import Notes
from tests.system.rig import ENV, until

LEAVE_TIMEOUT_S = 15
SIMULATION = """
import itertools, time, headrace, numpy as np
with headrace.Producer() as out:
    for step in itertools.count():
        out.put(step, x=np.ones((20, 2), "f4"))
        time.sleep(0.05)
"""


@contextmanager
def launch(folder, nodes, framework="plain", **training):
    """Each node has one trainer, and the log has room for few updates."""
    notes = Notes(folder / "notes")
    with headrace.LocalRun(
        folder / "run",
        simulation=[sys.executable, "-c", SIMULATION],
        training=[sys.executable, "-m", "tests.system.validating", str(notes.directory), framework],
        stagers=nodes,
        trainers=nodes,
        env=ENV,
        settings={"run": {"lost_after_s": 30}, "training": {"update_log_mb": 0.1, **training}},
    ) as run:
        until(lambda: len({step.name for step in notes.read("step")}) == nodes)
        yield run, notes


def begin_validation(notes, name):
    """Returns the version that it holds."""
    notes.flag(f"{name}-validates")
    return until(lambda: [each for each in notes.read("validation") if each.name == name])[0].version


def awaits_check(run):
    return "as the second node" in (run.status().get("waiting_for") or "")


@pytest.mark.parametrize("is_stager_killed", [False, True])
def test_the_other_nodes_wrong_step_is_never_committed(tmp_path, is_stager_killed):
    with launch(tmp_path, 2, checkpoint_every_s=1) as (run, notes):
        begin_validation(notes, "trainer-0")
        wrong = begin_validation(notes, "trainer-1") + 3
        notes.flag(f"trainer-0-errs-in-{wrong}")
        notes.lower("trainer-0-validates")
        until(lambda: any(step.bias > 100 for step in notes.read("step")) and awaits_check(run))
        if is_stager_killed:  # its trainer has yet to read the updates that it sent
            os.kill(stager := run.pid("stager-1"), signal.SIGKILL)
            until(lambda: run.pid("stager-1") not in (None, stager))
        notes.lower("trainer-1-validates")
        until(lambda: run.status()["committed"] > wrong)
        assert headrace.Ledger.open(run.directory).state_dict()["bias"].max() < 100


def test_close_outwaits_a_validation_on_the_only_other_node(tmp_path):
    with launch(tmp_path, 2, leave_timeout_s=LEAVE_TIMEOUT_S) as (run, notes):
        begin_validation(notes, "trainer-0")
        held = begin_validation(notes, "trainer-1")
        notes.flag(f"trainer-0-leaves-after-{held + 2}")
        notes.lower("trainer-0-validates")
        until(lambda: notes.read("closing"))
        time.sleep(LEAVE_TIMEOUT_S + 2)
        assert awaits_check(run)
        notes.lower("trainer-1-validates")
        until(lambda: notes.read("end"))
        assert run.status()["committed"] >= held + 2


@pytest.mark.parametrize("framework", ["plain", "accelerate", "lightning"])
def test_a_main_trainer_that_validates_across_the_close_is_the_one_to_save(tmp_path, framework):
    if framework != "plain":
        pytest.importorskip(framework)
    with launch(tmp_path, 3, framework) as (run, notes):
        (main,) = until(lambda: {step.name for step in notes.read("step") if step.is_main})
        held = begin_validation(notes, main)
        until(lambda: run.status()["version"] > held + 2 * JOINING_UPDATES)
        headrace.stop(run.directory, patience_s=1, wait=False)
        until(lambda: run.status()["phase"] == "closed")
        notes.lower(f"{main}-validates")
        until(lambda: len(notes.read("end")) == 3)
        assert [end.name for end in notes.read("end") if end.is_main] == [main]
