"""Every benchmark runs at a tiny size, here or in another test, so that none stops working unnoticed."""

import os
import shutil
import subprocess
import sys

import pytest
import torch

from benchmarks.__main__ import modules
from benchmarks.harness.drive import ROOT
from check.cluster.site import refusal
from tests.benchmarks.tiny import RUNS

ELSEWHERE = {
    "chaos": "check/test_seeds.py::test_every_promise_holds_through_aimed_faults_and_a_crash_of_everything",
    "check": "benchmarks/test_check.py::test_the_command_ends_with_its_verdict",
    "checkpoint": "benchmarks/test_checkpoint.py::test_a_checkpoint_from_two_trainers_shares",
    "disks": "benchmarks/test_disks.py::test_three_keepers_resume_whatever_befalls_one",
    "diverging": "watch/test_diverging.py::test_on_real_loss_curves_no_sound_run_gets_it",
    "goodput": "benchmarks/test_goodput.py::test_the_command_ends_with_its_figures",
    "learning": "cli/test_turbulence.py::test_the_benchmark_overloads_the_real_system",
    "ledger": "benchmarks/test_ledger_rate.py::test_every_row_and_receipt_reaches_the_disk",
    "mutants": "benchmarks/test_mutants.py::test_only_an_assertion_or_an_invariant_kills",
    "networks": "benchmarks/test_networks.py::test_it_imposes_its_conditions",
    "step": "benchmarks/test_step.py::test_a_tiny_instance_gives_its_ratios",
    "stream": "benchmarks/test_stream.py::test_a_small_stream_is_checked_against_its_ledger",
    "uneven": "benchmarks/test_uneven.py::test_a_calm_run_gives_its_figures",
    "weather": "benchmarks/test_weather.py::test_a_tiny_run_feels_its_spells",
}
LACKS = {
    "gpu": lambda: not torch.cuda.is_available() and "it needs a CUDA GPU",
    "plugin": lambda: not (shutil.which("c++") and shutil.which("cmake")) and "it needs c++ and cmake",
    "science": lambda: not shutil.which("mpirun") and "it needs MPI",
    "soak": refusal,
    "span": lambda: not (shutil.which("mpicc") and shutil.which("mpirun")) and "it needs MPI",
}


@pytest.mark.parametrize("name", sorted(modules()))
def test_a_benchmark_has_a_tiny_run(name):
    if name not in RUNS:
        assert name in ELSEWHERE, f"Give `{name}` a tiny run in tests/benchmarks/tiny.py."
        path, _, test = ELSEWHERE[name].partition("::")
        assert f"\ndef {test}" in (ROOT / "tests" / path).read_text()


@pytest.mark.parametrize("name", RUNS)
def test_a_tiny_run_reaches_its_figures(name, tmp_path):
    if name in LACKS and (why := LACKS[name]()):
        pytest.skip(why)
    command = [sys.executable, "-m", "tests.benchmarks.tiny", name, str(tmp_path)]
    assert subprocess.run(command, cwd=ROOT, env=os.environ | {"OMP_NUM_THREADS": "1"}).returncode == 0
