"""What was started by hand, and can find its run nowhere, gives up after run.give_up_s (I18)."""

import os
import shutil
import signal
import subprocess
from contextlib import ExitStack
from types import SimpleNamespace

import pytest
import torch

import headrace
from headrace.client.close_detector import CloseDetector
from headrace.core.errors import GAVE_UP
from headrace.core.settings.run import JOINED_VARIABLE, Run
from headrace.launch.rundir import create_run, free_keepers
from tests.cli.programs import SAMPLES, simulation, training
from tests.system.rig import ENV, HEADRACE, PATIENCE_S, until


def start(exits, argv, **env):
    process = subprocess.Popen(argv, env=os.environ | ENV | env, stderr=subprocess.PIPE, text=True)
    exits.enter_context(process)
    exits.callback(process.kill)
    return process


@pytest.mark.parametrize(
    ("meanwhile", "looks"), [("nothing", 10), ("a leader", 16), ("a rank", 16), ("a launcher", None)]
)
def test_only_an_unbroken_wait_with_no_rank_and_no_launcher_counts(tmp_path, monkeypatch, meanwhile, looks):
    create_run(tmp_path, {"run": {"give_up_s": 10}})
    if meanwhile == "a launcher":
        monkeypatch.setenv(JOINED_VARIABLE, str(tmp_path / "joined"))
    due, look = [], 0
    host = SimpleNamespace(after=lambda _, act: due.append(act), random=SimpleNamespace(sample=lambda *_: []))
    CloseDetector(Run.open(tmp_path)).watch(
        host,
        in_touch=lambda: meanwhile == "a leader" and look == 6,
        on_closed=pytest.fail,
        is_needed=lambda: meanwhile == "a rank" and look == 6,
    )
    with pytest.raises(SystemExit, match=str(GAVE_UP)) if looks else ExitStack():
        for look in range(1, 100):  # noqa: B007
            due.pop()()
    assert look == (looks or 99)


def test_each_role_exits_with_a_status_and_a_sentence_of_its_own(tmp_path):
    with free_keepers(3) as keepers, ExitStack() as exits:
        create_run(tmp_path, {"run": {"keepers": keepers, "give_up_s": 2}})
        for role in [start(exits, [*HEADRACE, verb, tmp_path]) for verb in ("keeper", "feeder", "stager")]:
            last_words = role.communicate(timeout=PATIENCE_S)[1].splitlines()[-1]
            assert role.returncode == GAVE_UP and last_words.startswith("Gave up after 2 s of waiting for a ")


def test_a_trainer_first_saves_the_version_that_only_it_holds(tmp_path):
    (far := tmp_path / "far").mkdir(0o700)
    settings = {"training": {"replay_share": 0.0, "checkpoint_every_s": 1e6, "leave_timeout_s": 0.1}}
    rank = simulation(then="time.sleep(1000)")
    program = training(step=f"trainer.step(loss); torch.save(model.state_dict(), '{tmp_path}/own.pt')")
    with ExitStack() as exits:
        run = exits.enter_context(headrace.LocalRun(tmp_path / "run", simulation=rank, settings=settings))
        shutil.copy(run.directory / "secret", far)
        text = (run.directory / "run.toml").read_text()
        (far / "run.toml").write_text(text.replace("[run]", "[run]\ngive_up_s = 2"))
        until(lambda: run.status().get("groups"))
        trainer = start(exits, program, HEADRACE_RUN=str(far), HEADRACE_NODE="stager-0")
        until(lambda: run.status().get("samples", {}).get("used") == SAMPLES)
        version = run.status()["version"]
        until(lambda: run.status()["trainers"] and (tmp_path / "own.pt").exists())
        for name in "keeper-0", "stager-0":
            run.hold(name)
            os.kill(run.pid(name), signal.SIGKILL)
        said = trainer.communicate(timeout=PATIENCE_S)[1]
    (path,) = far.glob("uncommitted-*.pt")
    assert trainer.returncode == 1 and "Gave up after 2 s" in said and f"has been saved in {path}" in said
    saved = torch.load(path, weights_only=True)
    assert 0 < saved["version"] <= version and saved["optimizer"]["param_groups"]
    torch.testing.assert_close(dict(saved["model"]), dict(torch.load(tmp_path / "own.pt")), rtol=0, atol=0)
