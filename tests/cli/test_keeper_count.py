"""A run never has fewer keepers than its user asked for."""

from contextlib import ExitStack
from types import SimpleNamespace

import pytest

import headrace
from headrace.core.settings.run import Run
from headrace.launch.move import note_begun
from headrace.launch.rundir import create_run
from headrace.launch.slurm.job import _count_keepers


def prepare(directory, keepers):
    with ExitStack() as exits:
        headrace.LocalRun(directory, keepers=keepers)._prepare(exits)
    return Run.open(directory).config


@pytest.mark.parametrize("text", ["", "run.seed = 0\n", "[run]\n# keepers = []\n", "run = { seed = 0 }\n"])
def test_a_run_toml_that_names_no_keepers_is_given_as_many_as_were_asked_for(tmp_path, text):
    create_run(tmp_path, {})
    (tmp_path / "run.toml").write_text(text + "[training]\ncheckpoint_every_s = 5\n")
    config = prepare(tmp_path, 3)
    assert len(config.run.keepers) == 3 and config.training.checkpoint_every_s == 5
    assert prepare(tmp_path, 1) == prepare(tmp_path, 3) == config


@pytest.mark.parametrize("has_begun", [False, True])
def test_a_run_that_has_fewer_is_refused(tmp_path, has_begun):
    create_run(tmp_path, {} if has_begun else {"run": {"keepers": ["127.0.0.1:7400"]}})
    if has_begun:
        note_begun(Run.open(tmp_path))
    with pytest.raises(headrace.HeadraceError, match="has 1 keeper"):
        prepare(tmp_path, 3)


@pytest.mark.parametrize(("named", "nodes", "keepers"), [(1, 2, 1), (1, 3, 3), (3, 2, 3), (5, 8, 5)])
def test_a_slurm_job_has_at_least_as_many_as_run_toml_names(tmp_path, named, nodes, keepers):
    create_run(tmp_path, {"run": {"keepers": [f"n{index}.invalid:7400" for index in range(named)]}})
    assert _count_keepers(Run.open(tmp_path), SimpleNamespace(nodes=range(nodes))) == keepers
