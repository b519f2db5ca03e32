"""A training's job that starts after a simulation's end waits only for another that can come."""

import itertools
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from headrace.core.errors import HeadraceError
from headrace.core.stored.records import Phase
from headrace.launch.slurm.chain import coming_simulation
from headrace.launch.slurm.simulation_job import OtherJob
from headrace.launch.starts import StartsWriter
from tests.cli.test_outcome import new_run

SIMULATE, TRAIN = "run/job.sbatch --only simulation", "run/job.sbatch --only=training"
USUAL = '# sbatch job.sbatch --only simulation\nexec headrace slurm "$0" "$@"'


@pytest.mark.parametrize(
    ("dependency", "command", "script", "is_awaited"),
    [
        ("(null)", SIMULATE, USUAL, True),
        ("after:5(unfulfilled)", SIMULATE, USUAL, True),
        ("afterok:55(unfulfilled),afterok:3_5(unfulfilled)", SIMULATE, USUAL, True),
        ("(null)", "(null)", "headrace slurm run --only=simulation", True),
        ("(null)", "own.sbatch", 'headrace slurm $RUN --only "simulation"', True),
        ("(null)", TRAIN, USUAL, False),
        ("(null)", "other/job.sbatch --only simulation", USUAL, False),
        ("(null)", "own.sbatch", "headrace slurm other --only simulation", False),
        ("afterok:4(unfulfilled),afterany:5(unfulfilled)", SIMULATE, USUAL, False),
        ("after:6(unfulfilled)", SIMULATE, USUAL, False),
        ("singleton(unfulfilled)", SIMULATE, USUAL, False),
        ("afterok:1(failed)", SIMULATE, USUAL, False),
    ],
)
def test_which_job_is_awaited(tmp_path, dependency, command, script, is_awaited):
    for name in ("run", "other"):
        (new_run(tmp_path / name).directory / "job.sbatch").touch()
    jobs = {1: ("", SIMULATE), 5: ("", TRAIN), 6: ("afterok:5(unfulfilled)", TRAIN), 7: (dependency, command)}
    queue = "\n".join(f"{id}|{id}|{after}|headrace|{tmp_path}|{words}" for id, (after, words) in jobs.items())

    def ask(*argv):
        return queue if argv[0] == "squeue" else script

    assert coming_simulation(ask, "5", tmp_path / "run", but="1") == ("7" if is_awaited else "")


def test_an_earlier_end_holds_only_once_no_other_simulation_is_coming(tmp_path, monkeypatch):
    clock = SimpleNamespace(monotonic=itertools.count(step=100).__next__)
    monkeypatch.setattr("headrace.launch.slurm.simulation_job.time", clock)
    StartsWriter(run := new_run(tmp_path)).note(job="1", failure="")
    other = OtherJob(run, Mock(coming_simulation=Mock(side_effect=[HeadraceError("silent"), "3", ""])), 0.0)
    assert [other.ending() is None for _ in range(4)] == [True, True, False, False]

    always = Mock(coming_simulation=lambda *_: "5")
    assert OtherJob(run, always, 0.0, Phase.DRAINING).ending()
    assert (other := OtherJob(run, always, 0.0)).ending() is None
    StartsWriter(run).note(job="3", failure="")
    assert other.ending()
