"""A quick part of the sweep of damaged disks, one case at a time so that it needs no namespaces."""

import subprocess

import pytest

from benchmarks.disks import originals, trial
from benchmarks.disks.damage import unknown_files
from benchmarks.disks.main import every_case, parse_case
from headrace.launch.rundir import free_keepers


@pytest.fixture(autouse=True)
def short_delays(monkeypatch):
    monkeypatch.setattr(trial, "DELAYS_S", (0, 0.3))


def perform(case, runs, directory, close=0):
    (directory := directory / case.replace(":", "-")).mkdir()
    case = parse_case(case)
    return trial.Trial(case, runs[case.end], directory / "no other run", directory, close).perform()


def test_three_keepers_resume_whatever_befalls_one(tmp_path):
    with free_keepers(3) as keepers:
        runs = originals.train(tmp_path / "original", keepers, ends=("crashed",))
        assert unknown_files(runs["crashed"].directory) == []
        for case in ("3:crashed:directory:flipped:0:0", "3:crashed:directory:old:0:0"):
            result = perform(case, runs, tmp_path)
            assert result["outcome"] == "resumed", result


def test_a_lone_keeper_resumes_or_refuses_and_the_sweep_sees_one_that_goes_back(tmp_path):
    with free_keepers(1) as keepers:
        runs = originals.train(tmp_path / "original", keepers, ends=("closed",))
        for case, outcome in (
            ("1:closed:head:torn:0:0", "resumed"),
            ("1:closed:directory:old:0:0", "refused"),
        ):
            result = perform(case, runs, tmp_path)
            assert result["outcome"] == outcome, result
        (runs["closed"].directory / "reached-0.json").unlink()
        result = perform("1:closed:directory:old:1:0", runs, tmp_path, close=1)  # the one on the old disk
        assert result["outcome"] == "violation" and "went on from" in result["said"], result


def test_a_lone_keeper_whose_etcd_has_no_room_says_so(tmp_path):
    if subprocess.run(["unshare", "--mount", "mount", "-t", "tmpfs", "trial", tmp_path]).returncode:
        pytest.skip("a full disk needs the right to mount")
    with free_keepers(1) as keepers:
        runs = originals.train(tmp_path / "original", keepers, ends=("closed",))
        result = perform("1:closed:etcd-database:full:0:0", runs, tmp_path)
    assert result["outcome"] == "refused" and "make room" in result["said"], result


def test_the_whole_sweep_has_hundreds_of_cases_and_names_each():
    cases = every_case(7, [1, 3])
    assert len(set(cases)) == len(cases) >= 300
    assert [parse_case(str(case)) for case in cases] == cases
