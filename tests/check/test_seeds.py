"""A few short seeds of the check, and of chaos. How fast a run recovers is for the benchmark to judge."""

import json
import subprocess
import sys

import pytest

from benchmarks import chaos
from check.run import ROOT
from tests.check import rig

FAULTS = ["kill reducer", "kill active keeper", "pause training node", "kill simulation node", "no trainers"]


def check(*options):
    return subprocess.run([sys.executable, "-m", "check", *options], cwd=ROOT, capture_output=True, text=True)


@rig.needs_namespaces
@pytest.mark.timeout(600)
@pytest.mark.parametrize(
    ("options", "must_judge"),
    [
        ("--seed 20 --seconds 10", "D7 D8 V8 Q10 C6 L2"),
        ("--seed 3 --seconds 20", "R1 R3"),
        ("--seed 4 --seconds 1 --faults close_and_resume", "R7"),
        ("--seed 6 --seconds 15 --faults forgetting", "Q20"),
    ],
)
def test_a_seed_keeps_every_promise(tmp_path, options, must_judge):
    done = check(*options.split(), f"--keep={tmp_path}")
    assert done.returncode == 0, done.stdout + done.stderr
    assert set(must_judge.split()) <= set(json.loads(done.stdout)["checked"].split())


@rig.needs_namespaces
def test_every_promise_holds_through_aimed_faults_and_a_crash_of_everything(tmp_path):
    only = [f"--only={fault}" for fault in FAULTS]
    size = ["--trainers=4", "--ranks=2", "--calm=2", f"--faults={len(FAULTS)}", "--size=small", "--ways"]
    result = chaos.main(["--seed=2", f"--directory={tmp_path / 'run'}", *size, *only])
    assert result["violations_by_promise"] == {}
    assert result["faults_fired"] == len(FAULTS) + 1
    assert result["closed"] and result["restores"] >= 1
    assert result["offered"] > 3 * sum(result["used_by_kind"].values()) > 0


@pytest.mark.parametrize(
    ("option", "words"), [("--faults=kil", "kill_two"), ('--mix={"kepers":1}', "keepers")]
)
def test_a_misspelt_option_is_refused_with_the_choices(option, words):
    done = check(option)
    assert done.returncode == 2 and words in done.stderr
