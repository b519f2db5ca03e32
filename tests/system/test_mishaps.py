"""Slips of whoever runs the system, and damage that no keeper can repair."""

import os
import shutil
import subprocess

import pytest

import headrace
from headrace.core.messages import Ask
from headrace.core.settings.run import Run
from headrace.core.stored.records import CommitPointer
from headrace.transport.keepers import ask
from tests.system.rig import ENV, HEADRACE, PATIENCE_S, until


def test_a_machine_with_another_seed_or_secret_is_refused_and_told_why(tmp_path):
    with headrace.LocalRun(tmp_path / "run", feeders=0, stagers=0) as run:
        until(lambda: run.status().get("live"))
        afar = shutil.copytree(run.directory, tmp_path / "afar", ignore=shutil.ignore_patterns("keeper-*"))
        settings = (afar / "run.toml").read_text()
        for old, new in ("# seed = 0", "seed = 1"), ("# held_out_share = 0.0", "held_out_share = 0.1"):
            (afar / "run.toml").write_text(settings.replace(old, new))
            assert "seed, held_out_steps, held_out_share" in ask(Run.open(afar), Ask(), PATIENCE_S).refusal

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


def test_a_keeper_notices_what_was_done_to_its_directory_or_its_address(tmp_path):
    keeper, settings = tmp_path / "keeper-0", tmp_path / "run.toml"
    with headrace.LocalRun(tmp_path, feeders=0) as run:
        until(lambda: run.status().get("groups"))
        keeper.rename(tmp_path / "deleted")
        with pytest.raises(headrace.HeadraceError, match="lost etcd's data"):  # and it begins no new run
            run.wait(PATIENCE_S)
    shutil.rmtree(keeper)
    (tmp_path / "deleted").rename(keeper)

    before = settings.read_text()
    settings.write_text(before.replace("127.0.0.1", "localhost"))
    moved = subprocess.run(
        [*HEADRACE, "keeper", tmp_path], capture_output=True, text=True, timeout=PATIENCE_S
    )
    assert moved.returncode == 2 and "only with `headrace move`" in moved.stderr
    settings.write_text(before)

    (keeper / "head.json").write_bytes(CommitPointer(serial=1000).to_json())
    with (
        headrace.LocalRun(tmp_path, feeders=0, stagers=0) as run,
        pytest.raises(headrace.HeadraceError, match="etcd has forgotten"),
    ):
        run.wait(PATIENCE_S)
