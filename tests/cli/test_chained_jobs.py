"""Whose ending a job that only trains takes for its own, and what it makes of Slurm's answers."""

import itertools
import math
import os
from types import SimpleNamespace

import pytest

from headrace.client.slurm_queue import is_any_queued
from headrace.core.errors import HeadraceError
from headrace.launch.slurm.allocation import GUESSED_LEFT_S, Allocation
from headrace.launch.slurm.simulation_job import OtherJob
from headrace.launch.starts import StartsWriter, claim_simulation
from tests.cli.test_outcome import new_run


@pytest.fixture
def slurm(monkeypatch):
    """Its `jobs` are in the queue. Each look at the clock is much later than the last."""
    clock = SimpleNamespace(monotonic=itertools.count(step=100).__next__)
    monkeypatch.setattr("headrace.launch.slurm.simulation_job.time", clock)
    slurm = SimpleNamespace(jobs=set(), queue=lambda: slurm.jobs)
    return slurm


def test_an_earlier_ending_is_never_a_success_but_the_next_one_is(tmp_path, slurm):
    StartsWriter(run := new_run(tmp_path)).note(job="1", failure="")
    other = OtherJob(run, slurm, 0.0, earlier="1")
    assert "--simulation-job" in other.ending().failure and not other.ending().is_for_good
    StartsWriter(run).note(job="3")
    with claim_simulation(tmp_path):
        assert other.ending() is None
    StartsWriter(run).note(job="3", failure="")
    assert other.ending().failure == ""


@pytest.mark.parametrize("submitted_at", [0.0, math.inf])
def test_a_named_job_counts_whenever_it_ended(tmp_path, slurm, submitted_at):
    StartsWriter(run := new_run(tmp_path)).note(job="1", failure="")
    assert OtherJob(run, slurm, submitted_at, named="1", earlier="1").ending().failure == ""


def test_a_named_job_is_awaited_until_slurm_says_that_it_has_gone(tmp_path, slurm):
    other = OtherJob(run := new_run(tmp_path), slurm, 0.0, named="3", earlier="1")
    for ended in "", "1", "2":
        if ended:
            StartsWriter(run).note(job=ended, failure="")
        for slurm.jobs in {"3"}, None:
            assert other.ending() is None
        slurm.jobs = set()
        assert ("job 3" in other.ending().failure) == (ended != "2")  # which has taken its place


def answer(directory, monkeypatch, squeue):
    for name, script in {"squeue": squeue, "scontrol": "echo $3", "sinfo": ""}.items():
        (directory / name).write_text(f"#!/bin/sh\n{script}\n")
        (directory / name).chmod(0o755)
    for name, value in {"SLURM_JOB_NODELIST": "a", "SLURM_JOB_ID": "7", "PATH": str(directory)}.items():
        monkeypatch.setenv(name, value)


@pytest.mark.parametrize("said", ["", "echo Down for maintenance", "echo '7|N/A'", "echo '7|N/A|INVALID'"])
def test_an_answer_that_cannot_be_read_decides_nothing(tmp_path, monkeypatch, said):
    answer(tmp_path, monkeypatch, f"echo '7|N/A|7|N/A|0|a|1{'|N/A' * 5}'")
    allocation = Allocation()
    answer(tmp_path, monkeypatch, said)
    assert (allocation.queue(), allocation.seconds_left()) == (None, GUESSED_LEFT_S)
    assert allocation.living_nodes() == ["a"]
    assert is_any_queued(["6"], os.getuid()) is (None if said else False)
    for ask in Allocation, allocation.submitted_at, lambda: allocation.address("a"):
        with pytest.raises(HeadraceError):
            ask()
