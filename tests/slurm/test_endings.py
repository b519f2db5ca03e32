"""What a time limit, a requeue or a stop does to a job whose simulation is over."""

import shlex
import time

import pytest

from headrace.client.close_detector import latest_pointer
from headrace.client.exits import STOP_FILE
from headrace.core.settings.run import Run
from tests.cli.programs import SAMPLES, simulation, training
from tests.cli.test_last_exits import DRIVER
from tests.slurm.test_jobs import User
from tests.system.rig import HEADRACE, until

ENDS_AT_NOTICE = """
import signal
signal.signal(signal.SIGTERM, lambda *_: sys.exit())
open("listening", "w").close()
time.sleep(3600)
"""
# It is busy until it is told, or the reaper would end it.
WRITES_RESULTS = """
import os
open("working", "w").close()
while not os.path.exists("go-on"): sum(range(100000))
open("results", "w").close()
"""

RESTARTABLE = """
import os, pathlib, headrace, numpy as np
saved = pathlib.Path("restart-" + os.environ["HEADRACE_MEMBER"])
with headrace.Producer() as out:
    if not (int(os.environ["HEADRACE_RESTARTS"]) and saved.exists()):
        out.put(0, x=np.ones((64, 2), "f4"))
saved.touch()
"""

# The job's script, to which the keepers report an error once it is told to.
ERRING = """
import os, runpy, headrace.launch.slurm.job as job
def erring(run, real=job.live_status):
    return real(run) | ({"error": "etcd keeps failing."} if os.path.exists("go-wrong") else {})
job.live_status = erring
runpy.run_module("headrace", run_name="__main__")
"""


def programs(rank, trainer, before="", after=""):
    *python, loop = trainer
    return "--simulation", shlex.join(rank), "--training", shlex.join([*python, before + loop + after])


def test_a_trainer_works_on_after_the_warning_and_a_requeue_does_not_undo_the_close(site, tmp_path):
    user, here = User(site, tmp_path, nodes=1), site.directory
    options = programs(simulation(), training(), after=WRITES_RESULTS)
    job = user.submit(1, *options)
    until(lambda: "The run has closed" in user.output(job) and (here / "working").exists())
    user.warn(job)
    time.sleep(3)  # for the job to do the wrong thing
    assert user.status()["succeeded"] is None
    (here / "go-on").touch()
    assert user.await_end(job)[0] == "COMPLETED" and (here / "results").exists()

    (here / "go-on").unlink()
    job = user.submit(1, *options)
    until(lambda: "The run has closed" in user.output(job))
    before = user.status()
    site.run("scontrol", "requeue", job)
    until(lambda: user.job(job)["JobState"] == "FAILED" or "After 1 requeue" in user.output(job))
    assert "After 1 requeue" not in user.output(job)
    after = user.status()
    assert (after["committed"], after["samples"]) == (before["committed"], before["samples"])
    assert after["verdict"]["code"] == "launch_failed"  # as its trainer never wrote its results


def test_members_whose_samples_the_time_limit_dropped_are_run_again_from_their_start(site, tmp_path):
    user = User(site, tmp_path, nodes=1)
    user.edit("run.toml", "# ranks_per_member = 0", "ranks_per_member = 1")
    user.edit("run.toml", '# stock = "steps"', 'stock = "memory"')
    slow = "trainer.step(loss), time.sleep(0 if 'SLURM_RESTART_COUNT' in os.environ else 2)"
    options = programs([*simulation()[:2], RESTARTABLE], training(batch=4, step=slow), before="import os")
    job = user.submit(1, *options, "--members=2", "--drain-s=0")
    until(lambda: "The simulation has finished" in user.output(job))
    user.warn(job)
    state, said = user.await_end(job)
    assert (state, user.job(job)["Restarts"]) == ("COMPLETED", "1"), said
    assert [member.used >= 64 for member in user.bring_home(keepers=1).members()] == [True, True]


def test_training_on_that_the_time_limit_cuts_short_fails_the_job(site, tmp_path):
    user = User(site, tmp_path, nodes=1)
    user.edit("run.toml", "# train_on_versions = 0", "train_on_versions = 1000000")
    slow = training(step="trainer.step(loss), time.sleep(0.05)")
    job = user.submit(1, *programs(simulation(), slow), "--drain-s=0")
    until(lambda: user.status().get("training_on"))
    user.warn(job)
    state, said = user.await_end(job)
    assert state == "FAILED" and "before the run had trained on" in said, said
    seen = user.status()
    assert seen["succeeded"] is False and seen["committed"] == seen["version"] > 0


def test_the_drain_waits_for_a_trainer_that_is_starting_but_not_for_one_that_has_gone(site, tmp_path):
    user = User(site, tmp_path, nodes=1)
    hurried = (
        "import runpy, headrace.launch.slurm.job as job, headrace.launch.lifecycle as lifecycle; "
        "lifecycle.STOP_PATIENCE_S = 2; job.ROLES_START_S = 0; "
        "job.SlurmJob._check_is_led = lambda job: None; runpy.run_module('headrace', run_name='__main__')"
    )
    user.edit("job.sbatch", '-m headrace slurm "$0"', f'-c {shlex.quote(hurried)} slurm "$0"')
    late = "import os, time\nwhile not os.path.exists('go-on'): time.sleep(0.1)"
    leaves = "trainer.step(loss), trainer.close()"
    job = user.submit(1, *programs(simulation(), training(SAMPLES // 4, leaves), before=late))
    user.await_phase("draining")
    time.sleep(6)  # for the job to do the wrong thing
    assert user.status()["phase"] == "draining"
    (site.directory / "go-on").touch()
    state, said = user.await_end(job)
    assert state == "COMPLETED", said
    assert 0 < user.status()["samples"]["used"] < SAMPLES


def test_a_stop_waits_for_a_rank_that_writes_its_output_and_ends_one_that_still_puts(site, tmp_path):
    user, here = User(site, tmp_path, nodes=1), site.directory
    user.edit("run.toml", "# ranks_per_member = 0", "ranks_per_member = 1")
    rank = simulation(close="", then=f"out.member and time.sleep(300)\nout.close(){WRITES_RESULTS}")
    job = user.submit(1, *programs(rank, training()), "--members=2", "--ranks-per-node=2")
    until(lambda: (here / "working").exists() and user.status()["samples"]["used"] == 2 * SAMPLES)
    site.run(*HEADRACE, "stop", user.directory)
    until(lambda: "Waiting for member-0" in user.output(job) or user.job(job)["JobState"] != "RUNNING")
    (here / "go-on").touch()
    state, said = user.await_end(job)
    assert state == "COMPLETED" and (here / "results").exists(), said


def test_a_stop_ends_a_driver_that_goes_on_to_a_member_that_nobody_declared(site, tmp_path):
    user = User(site, tmp_path, nodes=1)
    user.edit("run.toml", "# ranks_per_member = 0", "ranks_per_member = 1")
    between = "    while not member and not os.path.exists('go-on'): time.sleep(0.05)\n"
    job = user.submit(1, *programs([*simulation()[:2], "import os" + DRIVER + between], training(batch=8)))
    until(lambda: (seen := user.status())["version"] > 0 and seen["members"]["finished"]["count"])
    site.run(*HEADRACE, "stop", user.directory)
    until(lambda: "Waiting for simulation" in user.output(job))
    (site.directory / "go-on").touch()
    state, said = user.await_end(job)
    assert state == "COMPLETED", said


@pytest.mark.parametrize("is_stopped", [False, True])
def test_an_error_of_the_keepers_fails_the_job_once_its_simulation_is_over(site, tmp_path, is_stopped):
    user, here = User(site, tmp_path, nodes=1), site.directory
    user.edit("job.sbatch", '-m headrace slurm "$0"', f'-c {shlex.quote(ERRING)} slurm "$0"')
    rank = simulation(
        close="", then=WRITES_RESULTS + "out.close()"
    )  # one that had closed would be waited for
    job = user.submit(1, *programs(rank, training(batch=8)))
    until(lambda: (here / "working").exists() and latest_pointer(Run.open(user.directory)).decision.version)
    (here / "go-wrong").touch()
    until(lambda: "left to finish" in user.output(job) or user.job(job)["JobState"] == "FAILED")
    (user.directory / STOP_FILE if is_stopped else here / "go-on").touch()  # such a run would hear no stop
    state, said = user.await_end(job)
    assert state == "FAILED" and "etcd keeps failing. The simulation is left to finish" in said, said
    assert (here / "results").exists() != is_stopped and user.status()["committed"] > 0


def test_a_job_after_a_crash_that_left_the_drain_only_in_etcd_runs_its_own_simulation(site, tmp_path):
    user, here = User(site, tmp_path, nodes=1), site.directory
    head = user.directory / "keeper-0" / "head.json"
    stuck = training(batch=8, step="trainer.step(loss), time.sleep(300)")
    job = user.submit(1, *programs(simulation(then=WRITES_RESULTS), stuck))
    until((here / "working").exists)
    before_the_drain = head.read_bytes()
    (here / "go-on").touch()
    until(lambda: b"draining" in head.read_bytes())
    site.run("scancel", "--signal=KILL", job)
    until(lambda: user.job(job)["JobState"] == "CANCELLED")
    head.write_bytes(before_the_drain)
    (here / "results").unlink()

    state, said = user.await_end(user.submit(1, *programs(simulation(then=WRITES_RESULTS), training())))
    assert state == "COMPLETED" and "the end of an earlier job" in said, said
    assert (here / "results").exists()


def test_the_notice_of_a_preemption_commits_the_latest_version_and_saves_the_samples(site, tmp_path):
    """The trainer's wrapper dies of the notice, and the simulation exits at it as if it had finished."""
    user = User(site, tmp_path, nodes=1, notice_s=600)
    user.edit("run.toml", "# checkpoint_every_s = 30.0", "checkpoint_every_s = 3600")
    rank = simulation(close="", then=ENDS_AT_NOTICE)
    trainer = ["sh", "-c", '"$@"; exit', "sh", *training(batch=8)]
    job = user.submit(1, "--simulation", shlex.join(rank), "--training", shlex.join(trainer), "--requeues=0")
    until(lambda: user.status().get("version", 0) > 2 and (site.directory / "listening").exists())
    site.run("scontrol", "update", "PartitionName=all", "State=DOWN")  # so that the job stays in the queue
    user.preempt(nodes=1)
    until(lambda: user.job(job)["Restarts"] == "1", "for the requeue")
    assert user.status()["verdict"]["code"] == "paused"
    assert any((user.directory / "carry-over").iterdir())
    versions = list(user.bring_home(keepers=1).versions())
    assert len(versions) > 3 and all(version.survives for version in versions)
