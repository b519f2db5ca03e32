"""Processes that have nobody left to tell them that the run is over, or that it cannot go on."""

import os
import shutil
import signal
import subprocess
from contextlib import ExitStack

import pytest

import headrace
from headrace.core.settings.run import Run
from headrace.ledger.source import pointers_on_disk
from headrace.protocol.replica.session import NO_VERDICT
from tests.cli.programs import SAMPLES, simulation, training
from tests.cli.test_failures import after_loop, awaiting
from tests.system.rig import ENV, HEADRACE, PATIENCE_S, until

QUICK = {"run": {"lost_after_s": 3}}


def close_empty_run(directory, **counts):
    with headrace.LocalRun(directory, feeders=0, stagers=0, **counts) as run:
        until(lambda: run.status().get("live"))
        headrace.stop(directory)
        run.wait(PATIENCE_S)


def test_those_frozen_while_the_run_closes_end_by_themselves(rig):
    with rig.launch(trainers=2, stagers=2, feeders=2, settings=QUICK) as run:
        rig.see_training("trainer-0", "trainer-1")
        frozen = {name: run.pid(name) for name in ("feeder-1", "stager-1")}
        for pid in frozen.values():
            os.kill(pid, signal.SIGSTOP)
        rig.notes.flag("finish")
        until(lambda: run.closed)
        os.kill(frozen["feeder-1"], signal.SIGCONT)
        os.kill(frozen["stager-1"], signal.SIGCONT)
        until(lambda: {*frozen, "trainer-1"} <= run.exit_codes().keys())
        assert [run.exit_codes()[name] for name in frozen] == [0, 0]
        assert "closed while this process was out of touch" in run.log_tail("feeder-1")
        # It can read the final version, but not what became of a gradient that its stager had taken.
        refusals = [note.error for note in rig.notes.read("refusal")]
        ends = [note.version for note in rig.notes.read("end") if note.name == "trainer-1"]
        outcome = refusals, run.exit_codes()["trainer-1"], ends
        assert refusals == [NO_VERDICT] or outcome == ([], 0, [run.status()["committed"]])


@pytest.mark.parametrize("then", [signal.SIGCONT, signal.SIGKILL])
def test_a_trainer_whose_stager_missed_the_close_ends_with_the_final_version(tmp_path, then):
    rank = simulation(then=awaiting(tmp_path / "go"))
    train = after_loop(training(), "print('holds', trainer.version)")
    settings = QUICK | {"training": {"replay_share": 0.0, "checkpoint_every_s": 0.2}}
    with headrace.LocalRun(tmp_path / "run", simulation=rank, training=train, settings=settings) as run:
        until(lambda: (seen := run.status()).get("live") and seen["samples"]["used"] == SAMPLES)
        final = until(
            lambda: (seen := run.status()).get("live") and seen["committed"] == seen["version"] and seen
        )
        run.hold("stager-0")
        os.kill(stager := run.pid("stager-0"), signal.SIGSTOP)
        (tmp_path / "go").touch()
        until(lambda: run.closed)
        os.kill(stager, then)
        until(lambda: "trainer-0" in run.exit_codes())
        assert run.log_tail("trainer-0").endswith(f"holds {final['committed']}")


def test_a_feeder_with_no_disk_in_common_that_is_frozen_while_the_run_closes_ends_by_itself(tmp_path):
    (far := tmp_path / "far").mkdir(0o700)
    with headrace.LocalRun(tmp_path / "run", feeders=0, stagers=0, settings=QUICK) as run:
        for name in ("run.toml", "secret"):
            shutil.copy(run.directory / name, far)
        command = [*HEADRACE, "feeder", far, "--node", "far", "--host", "127.0.0.1"]
        with subprocess.Popen(command, env=os.environ | ENV) as feeder:
            try:
                until(lambda: run.status().get("feeders"))
                feeder.send_signal(signal.SIGSTOP)
                headrace.stop(run.directory)
                run.wait(PATIENCE_S)
                feeder.send_signal(signal.SIGCONT)
                assert feeder.wait(PATIENCE_S) == 0
            finally:
                feeder.kill()


def test_a_stager_with_no_disk_in_common_that_is_frozen_while_the_run_closes_ends_by_itself(tmp_path):
    (far := tmp_path / "far").mkdir(0o700)
    settings = QUICK | {"training": {"wait_for_node_s": 1}}
    with headrace.LocalRun(tmp_path / "run", feeders=0, stagers=0, settings=settings) as run:
        for name in ("run.toml", "secret"):
            shutil.copy(run.directory / name, far)
        command = [*HEADRACE, "stager", far, "--node", "far", "--host", "127.0.0.1"]
        with subprocess.Popen(command, env=os.environ | ENV, stderr=subprocess.PIPE, text=True) as stager:
            try:
                assert any("will tell this process of the close" in line for line in stager.stderr)
                stager.send_signal(signal.SIGSTOP)
                headrace.stop(run.directory)
                run.wait(PATIENCE_S)
                stager.send_signal(signal.SIGCONT)
                assert stager.wait(PATIENCE_S) == 0
            finally:
                stager.kill()


def test_a_trainer_with_no_disk_in_common_whose_stager_missed_the_close_ends_with_the_final_version(tmp_path):
    (far := tmp_path / "far").mkdir(0o700)
    rank = simulation(then=awaiting(tmp_path / "go"))
    train = after_loop(training(), "print('holds', trainer.version)")
    settings = QUICK | {"training": {"replay_share": 0.0, "checkpoint_every_s": 0.2}}
    env = os.environ | ENV | {"HEADRACE_RUN": str(far), "HEADRACE_NODE": "far"}
    with ExitStack() as exits:
        run = exits.enter_context(
            headrace.LocalRun(tmp_path / "run", simulation=rank, stagers=0, settings=settings)
        )
        for name in ("run.toml", "secret"):
            shutil.copy(run.directory / name, far)
        stager = subprocess.Popen([*HEADRACE, "stager", far, "--host", "127.0.0.1"], env=env)
        trainer = subprocess.Popen(train, env=env, stdout=subprocess.PIPE, text=True)
        for process in stager, trainer:
            exits.enter_context(process)
            exits.callback(process.kill)
        until(lambda: (seen := run.status()).get("live") and seen["samples"]["used"] == SAMPLES)
        final = until(
            lambda: (seen := run.status()).get("live") and seen["committed"] == seen["version"] and seen
        )
        stager.send_signal(signal.SIGSTOP)
        (tmp_path / "go").touch()
        until(lambda: "Staying for far" in run.log_tail("keeper-0"))
        stager.send_signal(signal.SIGCONT)
        assert trainer.communicate(timeout=PATIENCE_S)[0].endswith(f"holds {final['committed']}\n")
        assert (trainer.returncode, stager.wait(PATIENCE_S)) == (0, 0)


def test_a_role_started_on_a_closed_run_says_so_and_waits_for_the_resume(tmp_path):
    close_empty_run(tmp_path)
    command = [*HEADRACE, "stager", str(tmp_path), "--node", "early"]
    with subprocess.Popen(command, env=os.environ | ENV, stderr=subprocess.PIPE, text=True) as stager:
        try:
            assert any("closed already: start its keepers with --resume" in line for line in stager.stderr)
            with headrace.LocalRun(tmp_path, feeders=0, stagers=0) as run:
                until(lambda: run.status().get("groups"))
        finally:
            stager.kill()


def test_a_keeper_killed_before_it_has_reopened_the_run_still_reopens_it(tmp_path):
    close_empty_run(tmp_path)
    with headrace.LocalRun(tmp_path, feeders=0, stagers=0) as run:
        os.kill(run.pid("keeper-0"), signal.SIGKILL)
        until(lambda: run.closed or run.status().get("phase") == "running")
        assert not run.closed


def test_status_says_when_most_keepers_have_lost_their_disks(tmp_path):
    close_empty_run(tmp_path, keepers=3)
    for index in (0, 1):
        shutil.rmtree(tmp_path / f"keeper-{index}" / "etcd")
    with headrace.LocalRun(tmp_path, feeders=0, stagers=0) as run:
        with pytest.raises(headrace.HeadraceError, match="Most keepers have lost"):
            run.wait(PATIENCE_S)
        assert "Most keepers have lost" in headrace.status(tmp_path)["error"]
        with pytest.raises(headrace.HeadraceError, match="Most keepers have lost"):
            headrace.stop(tmp_path)


def test_one_keeper_with_resume_is_enough_though_another_takes_charge(tmp_path):
    close_empty_run(tmp_path, keepers=3)
    last = (max(pointers_on_disk(Run.open(tmp_path)), key=lambda pointer: pointer.serial).keeper + 2) % 3

    def only_one(name, argv):
        return [word for word in argv if word != "--resume=1" or name == f"keeper-{last}"]

    with headrace.LocalRun(tmp_path, feeders=0, stagers=0, wrap=only_one) as run:
        until(lambda: run.closed or run.status().get("phase") == "running")
        assert not run.closed
