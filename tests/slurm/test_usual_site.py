"""Endings on a Slurm with the usual KillWait, which keeps track of orphans."""

import shlex
import subprocess

from tests.cli.programs import simulation, training
from tests.slurm.test_endings import programs
from tests.slurm.test_jobs import User
from tests.system.rig import ENV, HEADRACE, until

# At the notice, rank 0 exits with an error at once. Rank 1 writes its file only once it is told to.
WRITES_RESTART_FILE = """
import signal
signal.signal(signal.SIGTERM, lambda *_: open(f"noticed-{out.rank}", "w").close())
open(f"listening-{out.rank}", "w").close()
while not os.path.exists(f"noticed-{out.rank}"): time.sleep(0.05)
while out.rank and not os.path.exists("go-on"): time.sleep(0.05)
open(f"restart-{out.rank}", "w").close()
sys.exit(143)
"""
FOR_EVER = simulation(close="", then="time.sleep(3600)")


def test_a_cancelled_job_stays_cancelled(site, tmp_path):
    user = User(site, tmp_path, nodes=2, is_usual=True)
    job = user.submit(2, *programs(FOR_EVER, training(batch=8)))
    until(lambda: user.status().get("version", 0) > 0)
    site.run("scancel", job)
    until(lambda: user.job(job)["JobState"] not in ("RUNNING", "COMPLETING"))
    assert (user.job(job)["JobState"], user.job(job)["Restarts"]) == ("CANCELLED", "0")


def test_at_a_preemption_with_no_time_limit_ranks_behind_a_script_write_their_restart_files(site, tmp_path):
    user, here = User(site, tmp_path, nodes=1, notice_s=600, is_usual=True), site.directory
    rank = ["sh", "-c", '"$@"; exit', "sh", *simulation(close="", then=WRITES_RESTART_FILE)]
    options = *programs(rank, training(batch=8)), "--ranks-per-node=2", "--requeues=0"
    job = site.run("sbatch", "--parsable", "-N1", "--time=UNLIMITED", user.directory / "job.sbatch", *options)
    until(lambda: user.status().get("version", 0) > 2 and len([*here.glob("listening-*")]) == 2)
    site.run("scontrol", "update", "PartitionName=all", "State=DOWN")  # so that the job stays in the queue
    user.preempt(nodes=1)
    until(lambda: "taking the job's nodes" in user.output(job) and (here / "restart-0").exists())
    looks = [user.status()["phase"] for _ in range(3)]  # while a job that did not wait would go on
    (here / "go-on").touch()
    until(lambda: user.job(job)["Restarts"] == "1" or "submit it again" in user.output(job))
    assert (here / "restart-1").exists() and "Requeueing" in user.output(job), user.output(job)
    assert looks == ["running"] * 3 and any((user.directory / "carry-over").iterdir())


def test_a_stop_that_reaches_no_keeper_is_passed_on_by_the_job(site, tmp_path):
    user = User(site, tmp_path, nodes=1)
    job = user.submit(1, *programs(FOR_EVER, training(batch=8)))
    until(lambda: user.status().get("version", 0) > 0)
    cut_off = ["unshare", "--net", *HEADRACE, "stop", user.directory]
    done = subprocess.run(cut_off, env=ENV, capture_output=True, text=True)
    assert done.returncode == 0 or "on record" in " ".join(done.stderr.split()), done.stderr
    state, said = user.await_end(job)
    assert (state, user.job(job)["Restarts"]) == ("COMPLETED", "0"), said


def test_a_step_that_srun_refuses_fails_the_job_and_an_exact_one_does_not(site, tmp_path):
    user = User(site, tmp_path, nodes=1)
    sbatch = "sbatch", "--parsable", "-N1", user.directory / "job.sbatch", *programs(simulation(), training())
    state, said = user.await_end(site.run("env", "SLURM_EXACT=1", *sbatch))
    assert state == "COMPLETED", said

    refusing = (
        'case "$*" in *slurm-node*) echo No such step >&2; exit 1;; esac; PATH=${PATH#*:} exec srun "$@"'
    )
    (srun := site.directory / "srun").write_text(f"#!/bin/sh\n{refusing}\n")
    srun.chmod(0o755)
    user.edit("job.sbatch", "\nexec ", f"\nPATH={shlex.quote(str(site.directory))}:$PATH\nexec ")
    job = site.run(*sbatch)
    until(lambda: user.job(job)["JobState"] == "FAILED" or user.job(job)["Restarts"] != "0")
    assert user.job(job)["Restarts"] == "0" and "No such step" in user.output(job)
