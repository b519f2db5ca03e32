"""The script that `headrace init` writes, submitted to a real Slurm."""

import contextlib
import ctypes.util
import json
import shlex
import shutil
import sys
import time

import psutil
import pytest

import headrace
from headrace.launch.rundir import free_keepers
from tests.cli.programs import SAMPLES, simulation, training
from tests.system.rig import HEADRACE, Rig, until

needs_mpi = pytest.mark.skipif(not ctypes.util.find_library("mpi"), reason="needs Open MPI")


class User(Rig):
    """Works on the login node."""

    def __init__(self, site, directory, nodes, gpus=0, notice_s=0, is_usual=False):
        super().__init__(directory)
        self.site = site
        site.start(nodes, gpus, notice_s, is_usual)
        site.run(*HEADRACE, "init", self.directory)

    def stage_little(self):
        """Only to save time, where a run is to drain to its end and no time limit is in play."""
        self.edit("run.toml", "# unseen_mb = 0.0", "unseen_mb = 1")

    def expect_crashes(self):
        """Commit often, and do not wait a minute for trainers whose nodes have gone."""
        self.edit("run.toml", "# checkpoint_every_s = 30.0", "checkpoint_every_s = 1")
        self.edit("run.toml", "# wait_for_node_s = 60.0", "wait_for_node_s = 5")

    def edit(self, name, old, new):
        text = (self.directory / name).read_text()
        assert old in text
        (self.directory / name).write_text(text.replace(old, new))

    def submit(self, nodes, *options):
        return self.site.run(
            "sbatch", "--parsable", f"--nodes={nodes}", self.directory / "job.sbatch", *options
        )

    def own_programs(self, compute_s=0.02):
        rank = [sys.executable, "-m", "tests.slurm.mpi_rank", str(self.notes.directory)]
        return (
            *("--simulation", shlex.join(rank), "--srun", "--mpi=pmix", "--ranks-per-node", "2"),
            *("--training", shlex.join(self.command("training", f"--compute-s={compute_s}"))),
        )

    def job(self, number):
        words = self.site.run("scontrol", "show", "job", number).split()
        return dict(word.partition("=")[::2] for word in words)

    def await_end(self, number):
        """Returns its state and its output."""
        until(lambda: self.job(number)["JobState"] in ("COMPLETED", "FAILED"), f"for job {number} to end")
        return self.job(number)["JobState"], self.output(number)

    def output(self, number):
        path = self.site.directory / f"slurm-{number}.out"
        return path.read_text() if path.exists() else ""

    def status(self):
        return json.loads(self.site.run(*HEADRACE, "status", self.directory, "--json"))

    def in_flight(self):
        return self.status().get("samples", {}).get("in_flight", 0)

    def count_steps(self, name):
        """Whether their gradients were applied or not."""
        return sum(step.name == name for step in self.notes.read("step"))

    def await_start(self, restarts):
        """Returns the notes of the simulation's ranks, once they have put a few steps."""
        until(lambda: sum(put.restarts == restarts for put in self.notes.read("put")) > 25, "for the ranks")
        return sorted((s for s in self.notes.read("start") if s.restarts == restarts), key=lambda s: s.rank)

    def kill(self, node, verb):
        for process in self.site.processes(node):
            with contextlib.suppress(psutil.NoSuchProcess):
                if process.cmdline()[1:4] == ["-m", "headrace", verb]:
                    return process.kill()
        pytest.fail(f"{node} runs no {verb}")

    def warn(self, number):
        self.site.run("scancel", "--batch", "--signal=USR1", number)

    def preempt(self, nodes):
        """The job that takes them ends at once."""
        self.site.run("sbatch", "--partition=urgent", f"--nodes={nodes}", "--exclusive", "--wrap=true")

    def await_phase(self, phase):
        until(lambda: self.status()["phase"] == phase, f"for the run to be {phase}")

    def fail(self, node):
        self.site.power_off(node)
        self.write_off(node)

    def write_off(self, node):
        """Slurm would come to this by itself, after SlurmdTimeout."""
        self.site.run("scontrol", "update", f"NodeName={node}", "State=DOWN", "Reason=test")

    def bring_home(self, keepers):
        """Returns the ledger, which cannot be opened here while run.toml names the site's hosts."""
        with free_keepers(keepers) as addresses:
            self.site.run(*HEADRACE, "move", self.directory, "--keepers", ",".join(addresses))
            return headrace.Ledger.open(self.directory, at_hand=True)


def test_the_script_runs_on_one_node_and_a_failing_simulation_fails_the_job(site, tmp_path):
    user = User(site, tmp_path, nodes=1)
    user.stage_little()
    user.edit("job.sbatch", "--steps=60", "--steps=3")
    state, said = user.await_end(user.submit(1))
    assert state == "COMPLETED", said
    first = user.bring_home(keepers=1)
    assert first.closed and first.audit() == [] and first.totals()["used"] > 0

    broken = "sh -c 'echo broken at start $HEADRACE_RESTARTS; exit 3'"
    state, said = user.await_end(user.submit(1, "--simulation", broken, "--restarts=1"))
    assert state == "FAILED"
    assert "simulation keeps exiting with 3" in said and "broken at start 2" in said
    assert user.status()["verdict"]["headline"] == "The simulation failed"
    second = user.bring_home(keepers=1)
    assert second.closed and second.audit() == [] and second.committed >= first.committed


@needs_mpi
def test_a_simulation_has_finished_only_if_its_tasks_ran(site, tmp_path):
    user = User(site, tmp_path, nodes=1)
    # PMIx cannot make this directory, so no task is launched, and srun exits with 0.
    user.edit("job.sbatch", "\npython=", "\nexport SLURM_PMIX_TMPDIR=/dev/null/pmix\npython=")
    epilog = tmp_path / "the user's epilog"
    epilog.write_text('#!/bin/sh\necho "$SLURM_PROCID" >> "$0.ran"\n')
    epilog.chmod(0o755)

    state, said = user.await_end(user.submit(1, "--simulation=true", "--srun=--mpi=pmix", "--restarts=1"))
    assert state == "FAILED", said
    assert said.count("Starting the simulation") == 2 and "task 0 launch failed" in said
    assert "has finished" not in said

    options = shlex.join(["--task-epilog", str(epilog), "--ntasks=3", "--ntasks-per-node=3"])
    state, said = user.await_end(user.submit(1, "--simulation=true", f"--srun={options}"))
    assert "The simulation has finished" in said and said.count("Starting the simulation") == 1
    assert state == "FAILED" and "Nothing was trained on" in said  # as it put no sample
    assert sorted(epilog.with_suffix(".ran").read_text().split()) == ["0", "1", "2"]


def test_a_check_that_no_node_ran_has_not_passed(site, tmp_path):
    user = User(site, tmp_path, nodes=1)
    (tmp_path / "srun").write_text("#!/bin/sh\necho task 0 launch failed >&2\n")
    (tmp_path / "srun").chmod(0o755)
    user.edit("job.sbatch", "\npython=", f"\nPATH={shlex.quote(str(tmp_path))}:$PATH\npython=")
    state, said = user.await_end(user.submit(1, "--requeues=0"))
    assert state == "FAILED"
    assert "did not run a task on every node" in said and "task 0 launch failed" in said


def test_trainers_share_out_the_gpus_and_fail_the_job_if_all_keep_failing(site, tmp_path):
    user = User(site, tmp_path, nodes=1)
    user.edit("job.sbatch", "\npython=", "\nexport CUDA_VISIBLE_DEVICES=4,7\npython=")
    broken = "sh -c 'echo $HEADRACE_NAME had GPU $LOCAL_RANK of $CUDA_VISIBLE_DEVICES; exit 3'"
    state, said = user.await_end(user.submit(1, "--training", broken, "--trainers-per-node=2"))
    assert state == "FAILED"
    assert "trainer-node1-0 had GPU 0 of 4,7\n" in said and "trainer-node1-1 had GPU 1 of 4,7\n" in said
    assert "Every trainer keeps failing" in said


def test_with_no_spare_a_failed_node_means_a_commit_and_a_requeue_up_to_the_limit(site, tmp_path):
    user = User(site, tmp_path, nodes=4)
    user.edit("job.sbatch", "--steps=60", "--steps=6000")
    job = user.submit(3, "--requeues=1", "--drain-s=0", "--address={node}.fast")
    reached = 0
    for restarts, node in enumerate(("node2", "node3")):
        started = f"HEADRACE_RESTARTS={restarts}"
        until(lambda started=started: started in user.output(job), started)
        until(lambda before=reached: user.status()["version"] > before, "for training")
        reached = user.status()["version"]
        user.fail(node)
    state, said = user.await_end(job)
    assert state == "FAILED"
    assert said.count("no spare is left") == 2
    assert "keepers are at node3.fast:" in said and "keepers are at node4.fast:" in said
    assert "requeued 1 time(s)" in said
    ledger = user.bring_home(keepers=3)
    assert ledger.closed and ledger.audit() == [] and ledger.committed >= reached


@needs_mpi
def test_a_job_gains_trainers_meets_its_time_limit_and_resumes_on_other_hosts(site, tmp_path):
    user = User(site, tmp_path, nodes=6)
    # By default a stager keeps only a few steps' worth, which may fall below what a drain can take.
    user.edit("run.toml", '# stock = "steps"', 'stock = "memory"')
    programs = user.own_programs(compute_s=0.1)
    job = user.submit(3, *programs, "--warn=USR2")
    ranks = user.await_start(restarts=0)
    assert [(s.rank, s.ranks, s.host) for s in ranks] == [(r, 4, f"node{1 + r // 2}") for r in range(4)]
    user.see_training("trainer-node3-0")

    extra = user.submit(1, *programs, "--join")
    user.see_training("trainer-node3-0", f"trainer-node4.{extra}-0")
    for victim in ("stager", "keeper"):
        user.kill("node3", victim)
        user.see_training("trainer-node3-0")

    # Slow steps take 4, 10 and 25 s. So on any machine, in the 30 s allowed for draining, each of the two
    # trainers gets through no more than the batch that it is on and three others, each with 32 fresh samples.
    most_drained = 2 * 4 * 32
    until(lambda: user.in_flight() > 1.5 * most_drained, "for the buffers to fill")
    user.edit("run.toml", 'stock = "memory"', '# stock = "steps"')
    user.stage_little()  # both for the next job: this one's processes have read run.toml
    site.run("scontrol", "update", "NodeName=node[1-3]", "State=DRAIN", "Reason=test")
    site.run("scontrol", "update", f"JobId={job}", "TimeLimit=5")  # so that Slurm sends the warning
    # Not before the simulation stops, or the stagers would thin their stock to suit the slower trainers.
    until(lambda: any(save.warned for save in user.notes.read("save")), "for the warning")
    user.notes.flag("be-slow")
    user.await_phase("draining")
    applied, steps = user.applied(), user.count_steps("trainer-node3-0")
    assert user.in_flight() > most_drained, "the buffers are not too full to drain"
    until(lambda: user.job(job)["Restarts"] == "1", "for the requeue")
    user.notes.lower("be-slow")
    assert user.applied() - applied, "nothing was trained on during the drain"
    assert user.count_steps("trainer-node3-0") - steps <= 4, "the drain was not cut short after 30 s"
    site.run("scontrol", "update", f"JobId={job}", "TimeLimit=60")  # or it would be warned again
    assert user.await_end(extra)[0] == "COMPLETED"
    reached = max(move.version for move in user.notes.read("version"))

    resumed = user.await_start(restarts=1)
    (warned,) = (save for save in user.notes.read("save") if save.warned)
    assert {(s.host, s.step) for s in resumed} == {("node4", warned.step), ("node5", warned.step)}
    user.see_training("trainer-node6-0")
    user.notes.flag("finish")
    state, said = user.await_end(job)
    assert state == "COMPLETED"
    assert f"has closed, with version {reached} committed" in said

    loaded = next(move for move in user.notes.read("version") if move.name == "trainer-node6-0")
    assert loaded.version == reached
    ledger = user.check(user.bring_home(keepers=3))
    assert all(version.survives for version in ledger.versions())
    assert ledger.totals()["dropped"]["run_ended"] > 0, "the buffers were not too full to drain"


@needs_mpi
def test_a_job_outlives_a_failed_node_and_is_requeued_when_its_first_node_fails(site, tmp_path):
    user = User(site, tmp_path, nodes=10)
    user.stage_little()
    user.expect_crashes()
    job = user.submit(5, *user.own_programs(), "--trainer-nodes=2", "--spare-nodes=1", "--ranks-per-node=1")
    assert {s.host for s in user.await_start(restarts=0)} == {"node1", "node2"}
    user.see_training("trainer-node4-0", "trainer-node5-0")
    user.kill("node4", "slurm-node")  # and with it everything of Headrace's on that node
    user.see_training("trainer-node4-0")

    user.fail("node2")
    assert {s.host for s in user.await_start(restarts=1)} == {"node1", "node3"}
    user.see_training("trainer-node4-0", "trainer-node5-0")
    assert user.job(job)["Restarts"] == "0"

    extra = user.submit(1, *user.own_programs(), "--join")
    joiner = f"trainer-node6.{extra}-0"
    user.see_training(joiner)
    committed = until(lambda: max(0, user.status()["committed"]))
    for node in ("node3", "node5", "node1"):  # two keepers, and the batch script
        site.power_off(node)
    user.write_off("node[1,3,5]")
    resumed = user.await_start(restarts=2)
    assert {s.host for s in resumed} == {"node4", "node7"}
    user.see_training("trainer-node9-0", "trainer-node10-0", joiner)
    user.fail("node10")  # a trainer and a keeper: the job must still end by itself
    user.see_training("trainer-node9-0")
    user.notes.flag("finish")
    state, said = user.await_end(job)
    assert state == "COMPLETED", said
    assert user.await_end(extra)[0] == "COMPLETED"

    ledger = user.bring_home(keepers=3)
    user.check_whatever_happened(ledger)
    assert max(v.restores for v in ledger.versions() if v.restores is not None) >= committed
    assert max(put_id.step for put_id in ledger.lots()) > resumed[0].step > 0


@needs_mpi
def test_a_pause_outlasts_a_busy_trainer_and_a_killed_job_but_a_stop_is_for_good(site, tmp_path):
    user = User(site, tmp_path, nodes=1)
    user.edit("run.toml", "# lost_after_s = 5.0", "lost_after_s = 1")  # so that a short time is too busy
    job = user.submit(1, *user.own_programs())
    user.await_start(restarts=0)
    user.notes.flag("be-busy")
    user.warn(job)
    user.await_phase("draining")
    site.run("scancel", job)
    until(lambda: user.job(job)["JobState"] == "CANCELLED")
    user.notes.lower("be-busy")

    job = user.submit(1, *user.own_programs(), "--drain-s=0")
    user.await_start(restarts=1)
    user.see_training("trainer-node1-0")
    user.notes.flag("be-busy")
    site.run(*HEADRACE, "stop", user.directory, "--no-wait")
    time.sleep(2)
    user.warn(job)
    time.sleep(5)
    user.notes.lower("be-busy")
    state, said = user.await_end(job)
    reached = max(step.version or 0 for step in user.notes.read("step"))
    assert (state, user.job(job)["Restarts"]) == ("COMPLETED", "0")
    assert f"has closed, with version {reached} committed" in said
    ledger = user.bring_home(keepers=1)
    user.check_whatever_happened(ledger)
    assert ledger.versions()[reached].survives


def test_a_node_that_slurm_gave_up_on_but_still_runs_makes_way_for_the_requeued_job(site, tmp_path):
    user = User(site, tmp_path, nodes=6)
    user.edit("run.toml", "# checkpoint_every_s = 30.0", "checkpoint_every_s = 1")
    job = user.submit(3, "--drain-s=0")
    until(lambda: "HEADRACE_RESTARTS=0" in user.output(job), "for the simulation")
    committed = until(lambda: max(0, user.status()["committed"]))
    for process in site.processes("node2"):
        with contextlib.suppress(psutil.NoSuchProcess):
            if process.name() in ("slurmd", "slurmstepd"):
                process.suspend()
    user.write_off("node2")
    site.run("scontrol", "update", "NodeName=node3", "State=DRAIN", "Reason=test")
    user.fail("node1")
    until(lambda: "HEADRACE_RESTARTS=1" in user.output(job), "for the requeued job")
    assert "etcd" not in {process.name() for process in site.processes("node2")}
    assert user.job(job)["Restarts"] == "1"
    assert user.status()["committed"] >= committed


def test_a_job_refuses_a_file_system_whose_locks_hold_only_on_one_node(site, tmp_path):
    user = User(site, tmp_path, nodes=2)
    for path in (shared := user.directory / "launcher.lock", own := tmp_path / "own.lock"):
        path.touch()
    site.run("mount", "--bind", own, shared, on="node2")
    state, said = user.await_end(user.submit(2))
    assert state == "FAILED" and "does not hold between nodes" in said
    job = user.submit(2, "--no-locks")
    until(lambda: "the keepers are at" in user.output(job), "for the job to start")


def test_an_ensembles_members_share_nodes_and_each_is_restarted_alone(site, tmp_path):
    user = User(site, tmp_path, nodes=3)
    user.edit("run.toml", "# ranks_per_member = 0", "ranks_per_member = 2")
    user.edit("run.toml", "# held_out_members = []", "held_out_members = [5]")
    then = (
        "from tests.system.notes import Notes; start = int(os.environ['HEADRACE_RESTARTS']); "
        f"Notes({str(user.notes.directory)!r}).write("
        "'start', member=out.member, rank=out.rank, start=start, node=os.uname().nodename); "
        "sys.exit(out.member == 2 and not start)"
    )
    programs = "--simulation", shlex.join(simulation(then=then)), "--training", shlex.join(training())
    state, said = user.await_end(user.submit(3, *programs, "--members=6", "--ranks-per-node=4"))
    assert state == "COMPLETED", said
    starts = user.notes.read("start")
    assert {(s.member, s.start) for s in starts} == {(member, 0) for member in range(6)} | {(2, 1)}
    first_wave = {s.member: s.node for s in starts if s.member in (5, 0, 1, 2) and not s.start}
    assert first_wave == {5: "node1", 0: "node1", 1: "node2", 2: "node2"}
    ledger = user.bring_home(keepers=3)
    assert ledger.audit() == [] and ledger.named_ranks() == set(range(12))
    assert [(m.state, m.held_out, m.used >= 2 * SAMPLES) for m in ledger.members()] == [
        *[("finished", 0, True)] * 5,
        ("finished", 2 * SAMPLES, False),
    ]


def test_a_copys_script_trains_only_the_copy_whose_stream_stays_open_between_two_producers(site, tmp_path):
    user = User(site, tmp_path, nodes=1)
    user.edit("run.toml", "# ranks = 0", "ranks = 1")
    copy = shutil.copytree(user.directory, user.directory.with_name("a copy"))
    (site.directory / "secrets.py").write_text("raise SystemExit('a file of the working directory was run')")
    rank, trainer = ([sys.executable, "-P", *command[1:]] for command in (simulation(2), training()))
    programs = "--simulation", shlex.join(rank), "--training", shlex.join(trainer)
    state, said = user.await_end(
        site.run("sbatch", "--parsable", "--nodes=1", copy / "job.sbatch", *programs)
    )
    assert state == "COMPLETED", said
    assert list(copy.glob("keeper-0/checkpoint/*")) and not list(user.directory.glob("keeper-*"))
    (site.directory / "secrets.py").unlink()
    user.directory = copy
    assert user.bring_home(keepers=1).totals()["used"] == 2 * SAMPLES


def test_a_new_job_goes_on_after_a_cancelled_drain_and_a_stop_in_the_queue_is_for_good(site, tmp_path):
    user = User(site, tmp_path, nodes=1)
    user.edit("run.toml", "# checkpoint_every_s = 30.0", "checkpoint_every_s = 1")
    endless = shlex.join(simulation(close="", then="time.sleep(300)"))
    slow = shlex.join(training(batch=1, step="time.sleep(0.5), trainer.step(loss)"))
    programs = "--simulation", endless, "--training", slow, "--drain-s=0"
    job = user.submit(1, *programs)
    until(lambda: user.status()["committed"] > 0)
    site.run(*HEADRACE, "stop", user.directory, "--no-wait")
    site.run("scancel", job)
    until(lambda: user.job(job)["JobState"] == "CANCELLED")
    assert user.status()["phase"] == "draining"

    job = user.submit(1, *programs)
    until(lambda: "Starting the simulation" in user.output(job) or user.job(job)["JobState"] == "COMPLETED")
    assert user.job(job)["JobState"] == "RUNNING", user.output(job)
    committed = user.status()["committed"]
    until(lambda: user.status()["committed"] > committed)
    site.run("scontrol", "update", "NodeName=node1", "State=DRAIN", "Reason=test")
    user.warn(job)
    until(lambda: user.job(job)["JobState"] == "PENDING")
    assert user.status()["verdict"]["code"] == "paused"
    site.run(*HEADRACE, "stop", user.directory)
    site.run("scontrol", "update", "NodeName=node1", "State=RESUME")
    state, said = user.await_end(job)
    assert state == "COMPLETED" and said.count("Starting the simulation") == 1, said
    assert user.status()["succeeded"]


def test_a_trainer_that_fails_after_its_loop_fails_the_job(site, tmp_path):
    user = User(site, tmp_path, nodes=1)
    *python, loop = training()
    programs = "--simulation", shlex.join(simulation()), "--training", shlex.join([*python, f"{loop}1 / 0"])
    state, said = user.await_end(user.submit(1, *programs))
    assert state == "FAILED" and "ZeroDivisionError" in said
    assert user.status()["verdict"]["code"] == "trainer_failed"


def test_training_on_outlasts_an_idle_node_and_is_joined_by_a_second_job(site, tmp_path):
    user = User(site, tmp_path, nodes=4)
    user.edit("run.toml", "# train_on_s = 0.0", "train_on_s = 3000")
    slow = training(step="trainer.step(loss), time.sleep(0.05)")
    programs = "--simulation", shlex.join(simulation()), "--training", shlex.join(slow), "--drain-s=0"
    job = user.submit(3, *programs)
    until(lambda: user.status().get("training_on"))
    user.fail("node2")
    until(lambda: "Slurm has given up on node2" in user.output(job))
    extra = user.submit(1, *programs, "--join")
    until(lambda: user.status().get("trainers") == 2 or "no spare" in user.output(job), "for the second job")
    assert user.status().get("training_on") and "no spare" not in user.output(job)
    site.run(*HEADRACE, "stop", user.directory, "--train-on-s=0")
    assert user.await_end(job)[0] == user.await_end(extra)[0] == "COMPLETED"


def test_a_member_that_was_given_up_fails_a_job_that_is_requeued_while_it_trains_on(site, tmp_path):
    user = User(site, tmp_path, nodes=1)
    user.edit("run.toml", "# ranks_per_member = 0", "ranks_per_member = 1")
    user.edit("run.toml", "# train_on_s = 0.0", "train_on_s = 3000")
    user.edit("run.toml", "# checkpoint_every_s = 30.0", "checkpoint_every_s = 1")
    rank = ["sh", "-c", f"[ $HEADRACE_MEMBER != 0 ] || exit 3; exec {shlex.join(simulation())}"]
    slow = training(step="trainer.step(loss), time.sleep(0.05)")
    programs = "--simulation", shlex.join(rank), "--training", shlex.join(slow)
    job = user.submit(1, *programs, "--members=2", "--restarts=0")
    until(lambda: (seen := user.status()).get("training_on") and seen["committed"] > 0)
    site.run("scontrol", "requeue", job)
    until(lambda: "After 1 requeue(s)" in user.output(job) and user.status()["live"])
    site.run(*HEADRACE, "stop", user.directory, "--train-on-s=0")
    state, said = user.await_end(job)
    assert state == "FAILED" and "member-0 exited with 3" in said, said


def test_a_pause_is_neither_a_failure_nor_a_success(site, tmp_path):
    user = User(site, tmp_path, nodes=1)
    heed = "import signal; signal.signal(signal.SIGUSR1, lambda *_: (out.close(), sys.exit()))"
    polite = simulation(close=f"{heed}; open('{tmp_path}/heeds', 'w')", then="time.sleep(300)")
    programs = "--simulation", shlex.join(polite), "--training", shlex.join(training())
    job = user.submit(1, *programs, "--warn=USR1", "--drain-s=0")
    until(lambda: (tmp_path / "heeds").exists() and user.status()["version"] > 0)
    site.run("scontrol", "update", "NodeName=node1", "State=DRAIN", "Reason=test")
    user.warn(job)
    until(lambda: user.job(job)["JobState"] == "PENDING")
    seen = user.status()
    assert (seen["succeeded"], seen["verdict"]["level"], seen["verdict"]["code"]) == (
        None,
        "waiting",
        "paused",
    )
