"""Forgetting on a running system: from three languages, on a closed run, and across starts and jobs."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import headrace
from headrace.core.settings.run import Run
from headrace.launch.calls_of_first import CallsOfFirst
from tests.clients.build import installed, need, run
from tests.docs.pages import Page, shell
from tests.system.rig import ENV, PATIENCE_S, until

HERE = Path(__file__).parent
OPENING = """
import numpy as np, headrace
out = headrace.Producer()
out.declare("s", tile=(4,), target_after=2, targets=2)
def put(first, end, bad_from):
    for step in range(first, end):
        out.put(step, kind="s", bad=np.full(8, step >= bad_from, "f4"))
"""
SIMULATE = """
put(0, 30, 20); put(15, 22, 99); out.forget(22, 29); put(22, 40, 99); put(35, 50, 45); out.forget(45, 60)
put(49, 54, 99)
out.close()
"""
TRAIN = """
import json, os, sys, time, torch, headrace
while not os.path.exists(sys.argv[1] + "/train"): time.sleep(0.05)
model, seen = torch.nn.Linear(4, 1), set()
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01))
for batch in trainer.batches(8):
    loss = model(batch["bad"]).square().mean(); loss.backward(); trainer.step(loss)
    is_bad = torch.cat([batch["bad"], batch["target/bad"].flatten(1)], 1).any(1).tolist()
    seen |= {(each.rank, each.step, bad) for each, bad in zip(batch.kinds["s"].ids, is_bad)}
json.dump(sorted(seen), open(sys.argv[1] + "/seen.json", "w"))
"""


def job(here, simulation, forgotten, **options):
    """The trainer begins once the stager has heard of those steps. Returns what it was served."""
    (here / "train").unlink(missing_ok=True)
    with headrace.LocalRun(
        here / "run",
        simulation=[sys.executable, "-c", OPENING + simulation],
        training=[sys.executable, "-c", TRAIN, str(here)],
        settings={"training": {"train_on_versions": 150}},
        env=ENV,
        **options,
    ) as running:

        def is_done():
            status, endings = running.status(), headrace.Ledger.open(here / "run").endings()
            finished = sum(how == "finished" for how in endings.values())
            return finished == forgotten[1] and status.get("is_forgetting") is False and status

        until(lambda: running.status()["live"] and running.status()["forgotten_steps"] == forgotten[0])
        until(is_done)
        (here / "train").touch()
        running.wait(PATIENCE_S)
    assert headrace.Ledger.open(here / "run").audit() == []
    return {tuple(each) for each in json.loads((here / "seen.json").read_text())}


def test_ranks_in_three_languages_forget_just_what_they_had_put(tmp_path, tmp_path_factory):
    need("gfortran", "pkg-config")
    clients = installed(tmp_path_factory)
    run("cc", HERE / "simulate.c", "-o", tmp_path / "rank-1", *clients.flags("headrace"))
    run("gfortran", HERE / "simulate.f90", "-o", tmp_path / "rank-2", *clients.flags("headrace-fortran"))

    def wrap(name, argv):
        return [str(tmp_path / name)] if (tmp_path / name).exists() else argv

    seen = job(tmp_path, SIMULATE, ([[22, 29], [45, 60]], 3), ranks=3, wrap=wrap)
    # Steps 20 and 21 were bad, and were not named. So the windows of 16 and 17 stay, and no later one.
    due = {(step, False) for step in (*range(41), 49)} | {(16, True), (17, True)}
    assert seen == {(rank, *each) for rank in range(3) for each in due}
    status = headrace.status(tmp_path / "run")
    assert status["samples"]["dropped"]["forgotten"] == 3 * 2 * (len(range(18, 26)) + len(range(41, 46)))
    assert [each["steps"] for each in status["rewinds"]] == [[15, 29], [35, 39], [49, 49]]
    assert status["unsure_forgets"] == []


def test_no_later_job_has_what_a_closed_run_or_a_later_start_has_forgotten(tmp_path):
    directory = tmp_path / "run"
    assert job(tmp_path, "put(0, 40, 30); out.close()", ([], 1)) == {(0, s, s >= 26) for s in range(36)}
    with pytest.raises(headrace.HeadraceError, match="has put none of the steps 40 to 50"):
        headrace.forget(directory, 40, 50)
    done = headrace.forget(directory, 10, 10)
    assert not (done.is_live or done.has_spared) and done.retrain_from < done.first_use
    saved = headrace.SavedSamples(directory)
    assert {saved[at]["@id"].step for at in range(len(saved))} == set(range(36)) - {6, 8, 10}

    seen = job(tmp_path, "out.forget(30, 39); put(28, 44, 99); out.close()", ([[10, 10], [30, 39]], 2))
    assert seen == {(0, step, False) for step in {*range(26), *range(28, 40)} - {6, 8, 10}}
    assert headrace.status(directory)["rewinds"] == [{"member": 0, "steps": [28, 39]}]
    assert not any(each["bad"].any() or each["target/bad"].any() for each in headrace.SavedSamples(directory))


def test_a_call_that_one_rank_lacks_is_reported_until_the_command_is_given(tmp_path):
    directory, simulation = tmp_path / "run", "put(0, 20, 99); out.rank or out.forget(5, 9); out.close()"
    job(tmp_path, simulation, ([[5, 9]], 2), ranks=2)
    assert headrace.status(directory)["unsure_forgets"] == [{"member": None, "steps": [5, 9]}]
    for verb in "status", "audit":
        said = subprocess.run(
            [sys.executable, "-m", "headrace", verb, directory], capture_output=True, text=True
        )
        assert "forget RUN_DIR --steps 5-9" in " ".join(said.stdout.split())
    headrace.forget(directory, 5, 9)
    assert headrace.status(directory)["unsure_forgets"] == []


def test_a_call_that_no_feeder_took_holds_for_readers_for_an_attached_run_and_in_the_next_job(tmp_path):
    directory, other = tmp_path / "run", tmp_path / "other"
    job(tmp_path, "put(0, 20, 14); out.close()", ([], 1))
    shutil.copytree(directory, other)
    call = (
        "import sys, headrace; out = headrace.Producer(sys.argv[1], node='gone'); out.forget(14, sys.maxsize)"
    )
    subprocess.run([sys.executable, "-c", call, directory], env=ENV | {"HEADRACE_START": "2"}, check=True)
    assert {each["@id"].step for each in headrace.SavedSamples(directory)} == set(range(10))
    assert len({each["@id"].step for each in headrace.SavedSamples(other)}) == 16
    CallsOfFirst(Run.open(other), Run.open(directory)).take_over(PATIENCE_S)
    assert {each["@id"].step for each in headrace.SavedSamples(other)} == set(range(10))

    seen = job(tmp_path, "put(0, 5, 99); out.close()", ([[14, sys.maxsize]], 2))
    assert seen == {(0, step, False) for step in range(10)}
    for note in (directory / "logs").glob("*.forgets"):
        note.unlink()
    assert headrace.status(directory)["forgotten_steps"] == [[14, sys.maxsize]]


def test_the_guide(tmp_path):
    (page := Page("docs/guides/forgetting.md")).save_files(tmp_path)
    said = " ".join(shell(page.blocks("sh")[0], tmp_path).split())
    assert "went back from step 49 to 35" in said and "headrace retrain my-run --from 0" in said
    assert all(line in said for line in page.blocks("text")[0].splitlines()[:2])
