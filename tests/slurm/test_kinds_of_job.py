"""Tasks of an array, heterogeneous jobs, and jobs that another job submits."""

import re
import shlex

import pytest

from headrace.launch.slurm.allocation import Allocation
from tests.cli.programs import SAMPLES, simulation, training
from tests.cli.test_failures import awaiting
from tests.slurm.test_endings import programs
from tests.slurm.test_jobs import User
from tests.system.rig import until


def test_a_task_with_its_arrays_id_names_only_itself_and_hurries_if_slurm_is_silent(monkeypatch, tmp_path):
    unset = "|N/A" * 5
    answers = {
        "squeue": f"echo '8|N/A|7|0|0|node1|1{unset}'; echo '7|N/A|7|1|2|node2|1{unset}'",
        "scontrol": 'echo "$@" > "$0.asked"; echo $3',
        "scancel": 'echo "$@" > "$0.asked"',
    }
    for name, script in answers.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / name).chmod(0o755)
    for name, value in {"SLURM_JOB_NODELIST": "node2", "SLURM_JOB_ID": "7", "PATH": str(tmp_path)}.items():
        monkeypatch.setenv(name, value)
    allocation = Allocation()
    assert (allocation.nodes, allocation.requeues) == (["node2"], 2)
    allocation.requeue()
    allocation.cancel()
    assert [path.read_text() for path in sorted(tmp_path.glob("*.asked"))] == ["7_1\n", "requeue 7_1\n"]
    (tmp_path / "squeue").unlink()
    assert allocation.seconds_left() < 300 and allocation.living_nodes() == ["node2"]


@pytest.mark.parametrize(
    ("end", "partition", "qos", "notice_s"),
    [
        ("$((now + 90))", 600, "", 90),
        ("NONE", 600, "", 600),
        ("NONE", 0, "00:05:00", 300),
        ("NONE", 0, "", 30),
    ],
)
def test_a_notice_has_a_length_with_or_without_a_time_limit(
    monkeypatch, tmp_path, end, partition, qos, notice_s
):
    notice, job = f"7|N/A|UNLIMITED|$now|1|{end}|all|low", "7|N/A|7|N/A|0|node1|1" + "|N/A" * 5
    answers = {
        "squeue": f'now=1000; case "$*" in *TimeLeft*) echo "{notice}";; *) echo "{job}";; esac',
        "scontrol": f"[ $2 = partition ] && echo GraceTime={partition} Hidden=NO || echo $3",
        "sacctmgr": f"echo {qos}" if qos else "exit 1",
    }
    for name, script in answers.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / name).chmod(0o755)
    for name, value in {"SLURM_JOB_NODELIST": "node1", "SLURM_JOB_ID": "7", "PATH": str(tmp_path)}.items():
        monkeypatch.setenv(name, value)
    monkeypatch.setattr("time.time", lambda: 1000.0)
    assert (allocation := Allocation()).seconds_left() == notice_s and allocation.is_preempted


def test_a_job_takes_nothing_over_from_the_job_that_submitted_it(site, tmp_path):
    user = User(site, tmp_path, nodes=1)
    options = *programs(simulation(), training()), "--ranks-per-node=2"
    sbatch = shlex.join(["sbatch", "--parsable", "-N1", "--mem=1", f"{user.directory}/job.sbatch", *options])
    stale = "SLURM_RESTART_COUNT=30 SLURM_GPUS_PER_NODE=4 SLURM_HET_SIZE=2 PMIX_RANK=0"
    first = "--array=3", "--mem-per-cpu=1", "--cpus-per-task=3", "--output=slurm-first.out"
    user.await_end(site.run("sbatch", "--parsable", *first, "--wrap", f"srun env {stale} {sbatch}"))
    state, said = user.await_end(user.output("first").strip())
    assert state == "COMPLETED" and "After 0 requeue(s)" in said, said
    ledger = user.bring_home(keepers=1)
    assert (ledger.named_ranks(), ledger.totals()["used"]) == ({0, 1}, 2 * SAMPLES)


def test_a_heterogeneous_job_keeps_each_side_in_its_component_through_a_failure_and_a_requeue(site, tmp_path):
    user = User(site, tmp_path, nodes=5)
    for name, nodes in (("gpu", "node[4-5]"), ("cpu", "node[1-3]")):
        site.run("scontrol", "create", f"PartitionName={name}", f"Nodes={nodes}")
    second = "#SBATCH hetjob\n#SBATCH --partition=gpu --nodes=2 --exclusive --no-kill\n"
    user.edit("job.sbatch", "#SBATCH --no-kill\n", f"#SBATCH --no-kill --partition=cpu\n{second}")
    options = "--trainer-nodes=2", "--min-simulation-nodes=1"
    job = user.submit(2, *programs(simulation(then=awaiting("go-on")), training()), *options)
    until(lambda: user.status().get("samples", {}).get("used") == 2 * SAMPLES, "for the first start")
    user.fail("node2")
    until(lambda: user.status()["samples"]["used"] == 3 * SAMPLES, "for a start on one node")
    assert user.job(f"{job}+0")["Restarts"] == "0", user.output(job)
    user.warn(job)
    # Only the backfill scheduler starts such a job, and it looks at the queue only after a change.
    nudge = "scontrol", "update", "PartitionName=gpu", "State=UP"
    until(lambda: site.run(*nudge) or "HEADRACE_RESTARTS=2" in user.output(job), "for the requeued job")
    (site.directory / "go-on").touch()
    state, said = user.await_end(f"{job}+0")
    assert state == "COMPLETED", said
    roles = {path.stem for path in user.directory.glob("logs/[fs]*er-node?.log")}
    assert roles == {"stager-node4", "stager-node5", "feeder-node1", "feeder-node2", "feeder-node3"}
    assert user.bring_home(keepers=3).totals()["used"] == 5 * SAMPLES


@pytest.mark.parametrize("request_", ["--gpus-per-task=1", "--gpus-per-node=4", "--gpus=8"])
def test_trainers_get_their_whole_node_whatever_the_job_asks_for_each_rank(site, tmp_path, request_):
    user = User(site, tmp_path, nodes=2, gpus=4)
    # Before 23.11, sites tell their users to export the first.
    user.edit("job.sbatch", "\npython=", "\nexport SRUN_CPUS_PER_TASK=1 OMP_PROC_BIND=spread\npython=")
    say = "sh -c 'echo has $SLURM_CPUS_ON_NODE $CUDA_VISIBLE_DEVICES $OMP_PROC_BIND.; exec sleep 600'"
    asked = "--nodes=2", "--ntasks-per-node=4", "--cpus-per-task=1", request_
    options = "--simulation", say, "--ranks-per-node=4", "--training", say
    site.run("sbatch", *asked, user.directory / "job.sbatch", *options)
    log = user.directory / "logs/trainer-node2-0.log"
    assert until(lambda: log.exists() and re.findall(r"has (.*?) ?\.", log.read_text())) == ["4 0,1,2,3"]
