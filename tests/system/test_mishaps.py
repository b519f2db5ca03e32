"""Slips of whoever runs the system, and damage that no keeper can repair."""

import os
import shutil
import subprocess

import pytest

import headrace
from headrace.core.messages import Ask
from headrace.ledger.keepers import ask
from headrace.wire.run import Run
from tests.system.rig import ENV, HEADRACE, PATIENCE_S, until


def test_a_machine_with_another_seed_or_secret_is_refused_and_told_why(tmp_path):
    with headrace.LocalRun(tmp_path / "run", feeders=0, stagers=0) as run:
        until(lambda: run.status().get("live"))
        afar = shutil.copytree(run.directory, tmp_path / "afar", ignore=shutil.ignore_patterns("keeper-*"))
        settings = (afar / "run.toml").read_text()
        for old, new in ("# seed = 0", "seed = 1"), ("# held_out_share = 0.0", "held_out_share = 0.1"):
            (afar / "run.toml").write_text(settings.replace(old, new))
            assert "seed or held_out_share" in ask(Run.open(afar), Ask(), PATIENCE_S).refusal

        (run.directory / "secret").write_text("another run's secret")
        assert "different secret" in headrace.overview(run.directory)["verdict"]["sentence"]
        with pytest.raises(headrace.HeadraceError, match="different secret"):
            headrace.stop(run.directory)


def test_what_is_lost_on_every_keeper_is_said_and_takes_nothing_else_with_it(rig):
    with rig.launch() as run:
        rig.see_training("trainer-0")
        rig.finish(run)
    min(rig.directory.glob("keeper-0/segment/*")).unlink()
    subprocess.run([*HEADRACE, "export", rig.directory], env=os.environ | ENV, check=True)
    assert (rig.directory / "model.pt").exists()

    shutil.rmtree(rig.directory / "keeper-0/checkpoint")
    with rig.launch() as run:
        until(lambda: "trainer-0" in run.exit_codes())
        until(lambda: run.status().get("trainers") == 0)
        assert "damaged or missing on every keeper" in (run.status()["error"] or "")
        assert "No keeper has a good copy of segment" in run.log_tail("keeper-0")
