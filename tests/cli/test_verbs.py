"""The command as a user meets it, on real runs."""

import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import safetensors.torch
import torch

import headrace
from headrace.cli import demo
from headrace.client.close_detector import phase_on_disk
from headrace.core.settings.run import Run
from headrace.core.stored.records import Phase
from headrace.examples.turbulence.evaluate import score
from headrace.examples.turbulence.plasma import SAMPLES_PER_STEP
from headrace.examples.turbulence.surrogate import Surrogate

EXAMPLE = [sys.executable, "-m"]
SIMULATION = [*EXAMPLE, "headrace.examples.turbulence.simulate", "--steps=4", "--wait-for-trainers=1"]
TRAINING = [*EXAMPLE, "headrace.examples.turbulence.train"]


def headrace_command(*words):
    argv = [sys.executable, "-m", "headrace", *map(str, words)]
    return subprocess.run(argv, capture_output=True, text=True, timeout=240, check=False)


def succeed(*words):
    result = headrace_command(*words)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def run_example(directory):
    commands = ["--simulation", shlex.join(SIMULATION), "--training", shlex.join(TRAINING)]
    return succeed("run", directory, "--ranks=2", *commands)


def wait_until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, "timed out"
        time.sleep(0.1)


@pytest.mark.parametrize(
    ("words", "fix"),
    [
        (["status", "{}/nowhere"], "headrace init"),
        (["feeder", "{}/nowhere"], "headrace init"),
        (["init", "{}"], "edit it"),
        (["init", "{}/new", "--keepers", "a:1,b:2"], "1, 3 or 5"),
        (["init", "{}/new", "--keepers", "a:1,a:2,a:3"], "3 apart"),
        (["keeper", "{}", "--index", "1"], "from 0 to 0"),
        (["run", "{}", "--simulation", "no-such-program"], "python sim.py"),
        (["run", "{}", "--keepers", "2"], "1, 3 or 5"),
        (["init", "{}/caf\udce9"], "not UTF-8"),
        (["status", "{}/caf\udce9", "--json"], "not UTF-8"),
        (["demo", "{}"], "name another path"),
    ],
)
def test_a_mistake_gets_one_sentence_that_names_the_fix(tmp_path, words, fix):
    succeed("init", tmp_path)
    result = headrace_command(*(word.format(tmp_path) for word in words))
    assert result.returncode == 2
    assert fix in result.stderr
    assert result.stderr.count("\n") == 1


def test_roles_load_neither_pytorch_nor_rich():
    roles = ", ".join(f"headrace.{role}.service" for role in ("feeder", "stager", "keeper"))
    code = f"import sys, headrace.cli.main, {roles}; print(*sys.modules)"
    assert not {"torch", "rich"} & set(
        subprocess.check_output([sys.executable, "-c", code], text=True).split()
    )


def test_a_run_is_audited_exported_and_resumed(tmp_path):
    assert "closed" in run_example(tmp_path)
    first = json.loads(succeed("status", tmp_path, "--json"))
    assert (first["live"], first["phase"]) == (False, "closed")
    assert first["samples"]["offered"] == first["samples"]["used"] == 4 * SAMPLES_PER_STEP

    told = succeed("audit", tmp_path, "--sample", "1:3:7", "--kind", "particles")
    assert "audit passed" in told
    assert "(particles" in told and "): used, version" in told and "(tiles" not in told
    assert headrace_command("audit", tmp_path, "--sample", "1:4:0").returncode == 2

    succeed("export", tmp_path)
    succeed("export", tmp_path, "-o", tmp_path / "model.safetensors")
    weights = torch.load(tmp_path / "model.pt", weights_only=True)
    Surrogate().load_state_dict(weights)
    torch.testing.assert_close(
        safetensors.torch.load_file(tmp_path / "model.safetensors"), weights, rtol=0, atol=0
    )

    run_example(tmp_path)
    second = headrace.status(tmp_path)
    assert second["committed"] > first["committed"]
    assert second["samples"]["used"] == 8 * SAMPLES_PER_STEP
    succeed("audit", tmp_path)

    for checkpoints in tmp_path.glob("keeper-*/checkpoint"):
        shutil.rmtree(checkpoints)
    damaged = headrace_command("audit", tmp_path)
    assert damaged.returncode == 1
    assert "Violation" in damaged.stdout


def test_stop_ends_a_run_with_an_endless_simulation_and_a_trainer_that_never_started(tmp_path):
    def wrap(name, argv):
        return ["sleep", "300"] if name == "trainer-1" else argv

    endless = [*SIMULATION, "--steps=100000", "--step-ms=1000"]
    with headrace.LocalRun(tmp_path, simulation=endless, training=TRAINING, trainers=2, wrap=wrap) as run:
        wait_until(lambda: run.status().get("version", 0) > 3)
        assert "stager-0" in succeed("status", tmp_path)
        succeed("stop", tmp_path)
        run.wait()
        assert run.pids() == {}
        assert run.exit_codes()["trainer-0"] == 0
    succeed("audit", tmp_path)


def test_the_run_closes_when_its_last_rank_is_killed(tmp_path):
    endless = [*SIMULATION, "--steps=100000", "--step-ms=1000"]
    with headrace.LocalRun(tmp_path, simulation=endless, training=TRAINING) as run:
        wait_until(lambda: run.status().get("version", 0) > 3)
        os.kill(run.pid("rank-0"), signal.SIGKILL)
        run.wait()
    assert headrace.Ledger.open(tmp_path).closed


def test_a_run_cut_short_while_draining_is_open_for_the_next_simulation(tmp_path):
    put = "import headrace, numpy\nwith headrace.Producer() as out: out.put(0, x=numpy.zeros(3))"
    idle = {"training": ["sleep", "300"], "settings": {"run": {"lost_after_s": 1}}}
    with headrace.LocalRun(tmp_path, simulation=[sys.executable, "-c", put], **idle):
        wait_until(lambda: phase_on_disk(Run.open(tmp_path)) is Phase.DRAINING)
    with headrace.LocalRun(tmp_path, simulation=["sleep", "300"], **idle) as run:
        assert run.status()["phase"] == "running"

    shutil.rmtree(tmp_path / "keeper-0" / "etcd")
    hopeless = headrace_command("run", tmp_path)
    assert hopeless.returncode == 2 and "lost etcd's data" in hopeless.stderr


def test_a_trainer_may_work_on_after_its_loop(tmp_path):
    training = ["sh", "-c", f"{shlex.join(TRAINING)} && sleep 6 && touch {tmp_path}/evaluated"]
    with headrace.LocalRun(tmp_path, simulation=SIMULATION, training=training) as run:
        run.wait()
    assert (tmp_path / "evaluated").exists()


@pytest.mark.parametrize("is_frozen", [False, True])
def test_after_the_close_an_idle_rank_is_waited_for_unless_it_is_frozen(
    tmp_path, monkeypatch, caplog, is_frozen
):
    monkeypatch.setattr("headrace.launch.reaper.GRACE_S", 0.1)
    monkeypatch.setattr("headrace.launch.reaper.IDLE_S", 1.0)
    script = f"""
import headrace, os, time
headrace.Producer().close()
while not os.path.exists("{tmp_path}/go"): time.sleep(0.2)
print("done")
"""
    with headrace.LocalRun(tmp_path, simulation=[sys.executable, "-c", script], stagers=0) as run:
        wait_until(lambda: run.status().get("live") and headrace.Ledger.open(tmp_path).endings())
        headrace.stop(tmp_path, patience_s=0)  # the stream stays open for as long as the rank lives
        with ThreadPoolExecutor(1) as pool:
            waiting = pool.submit(run.wait)
            try:
                wait_until(lambda: "rank-0 is waited for" in caplog.text or waiting.done())
                if is_frozen:
                    os.kill(run.pid("rank-0"), signal.SIGSTOP)
            finally:
                (tmp_path / "go").touch()
        waiting.result()
        assert run.exit_codes()["rank-0"] == -signal.SIGKILL * is_frozen
        assert "which is frozen" in caplog.text if is_frozen else run.log_tail("rank-0").endswith("done")


def test_the_demo_survives_its_faults_and_learns(tmp_path):
    said = succeed("demo", tmp_path, "--seconds=12")
    for line in ("Pausing trainer-1", "Killing stager-4", "audit passed", "Held-out loss"):
        assert line in said
    assert (tmp_path / "prediction.png").read_bytes().startswith(b"\x89PNG")
    ledger, model = headrace.Ledger.open(tmp_path), Surrogate()
    assert ledger.totals()["offered"] > 2 * ledger.totals()["used"]
    untrained = score(model, seed=0).by_region
    model.load_state_dict(ledger.state_dict())
    assert all(loss < untrained[region] for region, loss in score(model, seed=0).by_region.items())
    demo._clear(tmp_path)
    assert {path.name for path in tmp_path.iterdir()} == {demo.MARK, "launcher.lock"}


def test_a_stager_under_a_limit_on_file_size_says_which_limit_to_lift(tmp_path):
    succeed("init", tmp_path)
    argv = [
        "sh",
        "-c",
        'ulimit -f 1000; exec "$@"',
        "-",
        sys.executable,
        "-m",
        "headrace",
        "stager",
        tmp_path,
    ]
    result = subprocess.run(argv, capture_output=True, text=True, timeout=240, check=False)
    assert result.returncode == 2 and "lift `ulimit -f`" in result.stderr


def test_a_role_lifts_its_soft_limit_on_descriptors_and_a_second_stager_is_told_why_not(tmp_path):
    def wrap(name, argv):
        return ["sh", "-c", 'ulimit -Sn 16; exec "$@"', "-", *argv]

    with headrace.LocalRun(tmp_path, wrap=wrap) as run:
        wait_until(lambda: run.closed or (run.status().get("groups") and run.status().get("feeders")))
        twin = headrace_command("stager", tmp_path, "--node", "stager-0")
    assert twin.returncode == 2 and "has a stager already" in twin.stderr
