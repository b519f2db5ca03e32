"""Ensembles under `headrace run`. tests/clients/test_boxes_running.py looks at their samples and records."""

import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
import tomllib
from pathlib import Path
from statistics import median

import pytest

import headrace
from headrace.core.settings.config import parse_config
from headrace.core.settings.run import Run
from headrace.launch.members import MemberQueue
from headrace.launch.rundir import create_run
from headrace.ring.unread import bytes_left_behind
from tests.cli.programs import SAMPLES, simulation, training
from tests.system.notes import Notes
from tests.system.rig import ENV, HEADRACE, PATIENCE_S, until

MEMBER = f"""
import os, sys, time, headrace, numpy as np
from tests.system.notes import Notes
notes = Notes(sys.argv[1])
with headrace.Producer() as out:
    notes.write("start", member=out.member, rank=out.rank, of=os.environ["HEADRACE_MEMBERS"], at=time.time())
    out.put(0, x=np.ones(({SAMPLES}, 2), "f4"))
    while out.member == 3 and notes.raised("linger"): time.sleep(0.05)
    if out.member == 1 and out.rank == 1 and notes.raised("fail"): raise SystemExit(3)
"""


def test_a_failing_member_stops_no_other_and_a_later_launch_runs_only_what_is_left(tmp_path):
    notes, directory = Notes(tmp_path / "notes"), tmp_path / "run"
    simulation = shlex.join([sys.executable, "-c", MEMBER, str(notes.directory)])
    command = [*HEADRACE, "run", directory, "--simulation", simulation, "--training", shlex.join(training())]
    command += ["--members=5", "--ranks=2"]

    def launch():
        done = subprocess.run(
            command, capture_output=True, text=True, timeout=PATIENCE_S, env=os.environ | ENV
        )
        starts = sorted(notes.read("start"), key=lambda start: start.at)
        assert {start.of for start in starts} == {"5"}
        return done, [start.member for start in starts]

    notes.flag("fail")
    done, started = launch()
    assert done.returncode == 1 and "rank-1.member-1 exited with 3" in done.stdout
    assert "4 finished, 1 failed (1)" in done.stdout
    assert started == [0, 0, 1, 1, 2, 2, 3, 3, 4, 4]
    audit = subprocess.run([*HEADRACE, "audit", directory], capture_output=True, text=True, check=True).stdout
    assert "Rank 3 (member 1, incarnation" in audit

    notes.lower("fail")
    done, started = launch()
    assert done.returncode == 0, done.stdout + done.stderr
    assert started[10:] == [1, 1]
    ledger = headrace.Ledger.open(directory)
    assert ledger.audit() == [] and ledger.open_ranges() == []
    assert [(member.state, member.used) for member in ledger.members()] == [
        ("finished", 2 * SAMPLES * (2 if member == 1 else 1)) for member in range(5)
    ]

    toml = directory / "run.toml"
    toml.write_text(toml.read_text().replace("# held_out_members = []", "held_out_members = [2]"))
    done, _ = launch()
    assert done.returncode == 2 and "This run began with ranks_per_member = 2 and" in done.stderr


def test_a_stop_starts_no_more_members_and_leaves_those_that_it_cut_short_to_run_again(tmp_path):
    notes, directory = Notes(tmp_path / "notes"), tmp_path / "run"
    notes.flag("linger")
    simulation = [sys.executable, "-c", MEMBER, notes.directory]
    with headrace.LocalRun(directory, simulation=simulation, training=training(), members=6, env=ENV) as run:
        until(lambda: run.status().get("members", {}).get("running") == {"count": 1, "first": [3]})
        until(lambda: run.status()["version"] > 0)
        headrace.stop(directory, wait=False)
        until(lambda: json.loads((directory / "keeper-0/head.json").read_text())["phase"] != "running")
        notes.lower("linger")
        run.wait(PATIENCE_S)
    assert sorted(start.member for start in notes.read("start")) == [0, 1, 2, 3]
    assert headrace.status(directory)["members"]["waiting"] == {"count": 2, "first": [4, 5]}
    assert MemberQueue(Run.open(directory), 6).to_run == [3, 4, 5]


def test_the_guides_scan_learns_what_it_was_never_trained_on(tmp_path):
    guide = (Path(__file__).parents[2] / "docs/guides/ensembles.md").read_text()
    scan, train, _ = re.findall(r"```python\n(.*?)```", guide, re.DOTALL)
    settings = tomllib.loads(re.search(r"```toml\n(.*?)```", guide, re.DOTALL)[1])
    settings["training"]["evaluate_every"] = 2
    programs = {"simulation": [sys.executable, "-c", scan], "training": [sys.executable, "-c", train]}
    with headrace.LocalRun(tmp_path, **programs, members=12, at_once=4, settings=settings) as run:
        run.wait(PATIENCE_S)
    ledger = headrace.Ledger.open(tmp_path)
    assert ledger.audit() == []
    assert [(m.used, m.held_out) for m in ledger.members()] == [
        (0, 76) if m in (3, 8) else (76, 0) for m in range(12)
    ]
    losses = [score.loss for score in ledger.held_out_losses()]
    assert median(losses[-10:]) < median(losses[:5]) / 3


@pytest.mark.parametrize(("carry_over_mb", "to_run"), [(256, [2, 3]), (0, [2, 0, 3])])
def test_a_finished_held_out_member_keeps_no_other_waiting(tmp_path, carry_over_mb, to_run):
    settings = {"training": {"held_out_members": [0]}, "staging": {"carry_over_mb": carry_over_mb}}
    programs = {"simulation": simulation(), "training": training()}
    with headrace.LocalRun(tmp_path, **programs, members=2, settings=settings) as run:
        run.wait(PATIENCE_S)
    assert MemberQueue(run.opened, 4).to_run == to_run
    shutil.rmtree(tmp_path / "carry-over", ignore_errors=True)
    assert MemberQueue(run.opened, 4).to_run == [2, 0, 3]


@pytest.mark.parametrize(("stagers", "to_run"), [(1, []), (0, [0])])
def test_beside_the_same_training_only_a_member_whose_samples_were_not_sent_is_run_again(
    tmp_path, stagers, to_run
):
    put = "import headrace, numpy\nwith headrace.Producer() as out: out.put(0, x=numpy.zeros((8, 2)))"
    member = simulation() if stagers else [sys.executable, "-c", put]
    settings = {"simulation": {"ranks": 0, "ranks_per_member": 1}}
    with headrace.LocalRun(tmp_path, stagers=stagers, settings=settings) as run:
        until(lambda: run.status().get("open_feeders"))
        env = ENV | {"HEADRACE_RUN": str(tmp_path), "HEADRACE_NODE": "feeder-0", "HEADRACE_MEMBER": "0"}
        subprocess.run(member, env=env, check=True, timeout=PATIENCE_S)
        os.kill(run.pid("feeder-0"), signal.SIGUSR2)  # as the simulation's job does before its requeue
        until(lambda: run.status().get("open_feeders") == 0)
        until(lambda: headrace.Ledger.open(tmp_path).summary.signed_off)
        (tmp_path / "finished-members").write_text("0 0\n")
        assert MemberQueue(run.opened, 1, is_same_training=True).to_run == to_run


def test_held_out_members_go_first(tmp_path):
    create_run(tmp_path, {"simulation": {"ranks_per_member": 1}, "training": {"held_out_members": [50, 7]}})
    assert MemberQueue(Run.open(tmp_path), 100).to_run[:4] == [7, 50, 0, 1]


@pytest.mark.parametrize(
    ("text", "fix"),
    [
        ("[simulation]\nranks = 5\nranks_per_member = 2", "a multiple of ranks_per_member"),
        ("[training]\nheld_out_members = [0]", "set simulation.ranks_per_member"),
        ("[simulation]\nranks = 4\nranks_per_member = 2\n[training]\nheld_out_members = [2]", "from 0 to 1"),
    ],
)
def test_settings_that_contradict_each_other_are_refused(text, fix):
    with pytest.raises(headrace.HeadraceError, match=fix):
        parse_config(text.encode())


LARGE_MEMBER = """
import sys, time, headrace, numpy as np
from tests.system.notes import Notes
notes = Notes(sys.argv[1])
while not notes.raised("go"): time.sleep(0.05)
with headrace.Producer() as out:
    receipts = [out.put(step, x=np.ones((4, 1 << 18), "f4")) for step in range(10)]
notes.write("done", no_room=sum(receipt.dropped.get("ring_full", 0) for receipt in receipts))
"""


def test_no_member_starts_while_a_paused_feeder_holds_the_memory_that_it_needs(tmp_path, monkeypatch):
    notes, looks = Notes(tmp_path / "notes"), []

    def look(*arguments):
        looks.append(bytes_left_behind(*arguments))
        return looks[-1]

    monkeypatch.setattr("headrace.launch.local_launcher.bytes_left_behind", look)
    with headrace.LocalRun(
        tmp_path / "run", simulation=[sys.executable, "-c", LARGE_MEMBER, str(notes.directory)], members=2,
        settings={"simulation": {"memory_mb": 128}}, env=ENV,  # of which the rings have 64
    ) as run:  # fmt: skip
        until(lambda: run.status().get("feeders"), "for the feeder")
        os.kill(feeder := run.pid("feeder-0"), signal.SIGSTOP)
        try:
            notes.flag("go")
            until(lambda: sum(map(bool, looks)) >= 5, "for the launcher to hold the second member back")
            assert len(notes.read("done")) == 1
        finally:
            os.kill(feeder, signal.SIGCONT)
        until(lambda: len(notes.read("done")) == 2, "for the second member")
        assert [member.no_room for member in notes.read("done")] == [0, 0]
