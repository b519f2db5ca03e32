"""No command deletes, overwrites or trains what the user did not name."""

import os

import pytest
import torch

from headrace import HeadraceError
from headrace.cli import demo
from headrace.cli.weights import write_weights
from headrace.launch.slurm.verbs import directory_to_train
from tests.cli.test_verbs import succeed


def make_files(directory, *names):
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(name)
    return [directory / name for name in names]


@pytest.fixture
def after_a_demo(tmp_path):
    make_files(tmp_path, "run.toml", "secret", "keeper-0/checkpoint/7", "logs/keeper-0.log", demo.MARK)
    return tmp_path


def test_a_second_demo_removes_only_the_files_of_the_first(after_a_demo):
    mine = make_files(after_a_demo, "mine/keeper-0/checkpoint/9", "model.pt")
    demo._clear(after_a_demo)
    assert all(path.exists() for path in mine)
    assert not (after_a_demo / "keeper-0").exists() and not (after_a_demo / "run.toml").exists()


def test_a_demos_run_that_the_user_has_trained_on_is_not_removed(after_a_demo):
    (later,) = make_files(after_a_demo, "keeper-0/checkpoint/9")
    os.utime(later, (0, (after_a_demo / demo.MARK).stat().st_mtime + 1))
    with pytest.raises(HeadraceError, match="has changed since a demo last ended"):
        demo._clear(after_a_demo)
    assert later.exists() and (after_a_demo / "run.toml").exists()


def test_init_writes_its_batch_script_beside_the_users_own(tmp_path):
    mine = make_files(tmp_path, "job.sbatch", "job-2.sbatch")
    assert "job-3.sbatch" in succeed("init", tmp_path)
    assert [path.read_text() for path in mine] == ["job.sbatch", "job-2.sbatch"]
    assert "headrace slurm" in (tmp_path / "job-3.sbatch").read_text()


def test_an_export_touches_no_file_but_its_output(tmp_path):
    (mine,) = make_files(tmp_path, "model.pt.new")
    write_weights({"weight": torch.ones(2)}, tmp_path / "model.pt")
    assert mine.read_text() == mine.name
    assert {path.name for path in tmp_path.iterdir()} == {"model.pt", mine.name}


def test_a_job_trains_the_run_that_its_script_lies_in(tmp_path):
    make_files(tmp_path, "original/run.toml", "copy/run.toml")
    script, spooled, elsewhere = make_files(tmp_path, "copy/job.sbatch", "spool/slurm_script", "job.sbatch")
    original, copy = tmp_path / "original", tmp_path / "copy"
    assert directory_to_train(spooled, lambda: script) == copy
    assert directory_to_train(script, lambda: None) == copy  # run by hand, in an allocation
    assert directory_to_train(original, lambda: elsewhere) == original
    assert directory_to_train(copy, lambda: script) == copy
    with pytest.raises(HeadraceError, match="is in no run's directory"):
        directory_to_train(spooled, lambda: elsewhere)
    with pytest.raises(HeadraceError, match="lies in one run and would train another"):
        directory_to_train(original, lambda: script)  # as an older `init` wrote it
