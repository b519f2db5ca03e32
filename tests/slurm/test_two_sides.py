"""The training's troubles are kept from the simulation, in one job or in two."""

import shlex

from tests.cli.programs import SAMPLES, simulation, training
from tests.cli.test_failures import ENDLESS
from tests.slurm.test_endings import programs
from tests.slurm.test_jobs import User, needs_mpi
from tests.system.rig import HEADRACE, samples, until


@needs_mpi
def test_the_simulation_outlives_every_training_node_and_another_job_takes_the_training_up(site, tmp_path):
    user = User(site, tmp_path, nodes=4)
    user.stage_little()
    user.expect_crashes()
    job = user.submit(3, *user.own_programs(), "--trainer-nodes=2")
    user.see_training("trainer-node2-0", "trainer-node3-0")
    user.fail("node2")
    user.see_training("trainer-node3-0")
    committed = until(lambda: max(0, user.status()["committed"]))
    user.fail("node3")  # and so most keepers
    until(lambda: "with --join" in user.output(job))
    extra = user.submit(1, *user.own_programs(), "--join")
    user.see_training(f"trainer-node4.{extra}-0")
    user.edit("run.toml", "[training]", "[trainig]")
    pulse = user.directory / "jobs" / f"{extra}.0" / "brief.json"  # which that job touches at each look
    for _ in range(2):
        touched = pulse.stat().st_mtime_ns
        until(lambda touched=touched: pulse.stat().st_mtime_ns != touched, "for the job to outlive a slip")
    user.edit("run.toml", "[trainig]", "[training]")
    user.notes.flag("finish")
    state, said = user.await_end(job)
    assert state == user.await_end(extra)[0] == "COMPLETED", said
    assert {start.restarts for start in user.notes.read("start")} == {0}
    user.check_whatever_happened(ledger := user.bring_home(keepers=3))
    assert max(v.restores for v in ledger.versions() if v.restores is not None) >= committed


@needs_mpi
def test_each_side_has_a_job_that_is_retrained_or_requeued_while_the_other_goes_on(site, tmp_path):
    def see_new_samples_used():
        latest = max(put.put[2] for put in user.notes.read("put"))
        until(
            lambda: any(s[2] > latest for step in user.notes.read("step") for s in step.fresh), "for samples"
        )

    user = User(site, tmp_path, nodes=2)
    user.stage_little()
    user.expect_crashes()
    simulating = user.submit(1, *user.own_programs(), "--only=simulation", "--wait-s=0", "--warn=USR2")
    user.await_start(restarts=0)
    learning = user.submit(1, *user.own_programs(), "--only=training", "--drain-s=0")
    see_new_samples_used()
    second = shlex.join(["env", "HEADRACE_NAME=second", *user.command("training")])
    site.run(*HEADRACE, "retrain", user.directory, "--training", second)
    user.see_training("second")
    user.warn(learning)
    until(lambda: "After 1 requeue" in user.output(learning))
    see_new_samples_used()
    site.run("scontrol", "requeue", learning)  # with no close
    until(lambda: "After 2 requeue" in user.output(learning))
    see_new_samples_used()
    user.see_training("second")
    assert {start.restarts for start in user.notes.read("start")} == {0}

    user.warn(simulating)
    user.await_start(restarts=1)
    see_new_samples_used()
    user.notes.flag("finish")
    for job, restarts in (simulating, "1"), (learning, "2"):
        state, said = user.await_end(job)
        assert (state, user.job(job)["Restarts"]) == ("COMPLETED", restarts), said
    user.check_whatever_happened(ledger := user.bring_home(keepers=1))
    stepped = user.notes.read("step") + user.notes.read("cut")
    trained_on = {tuple(sample) for step in stepped for sample in step.fresh}
    assert set(samples(ledger, "used")) <= trained_on


def test_a_simulations_job_gives_its_nodes_back_with_nothing_lost_and_a_cancelled_one_is_a_failure(
    site, tmp_path
):
    user = User(site, tmp_path, nodes=2)
    user.edit("run.toml", "# ranks = 0", "ranks = 1")
    user.edit("run.toml", "# train_on_s = 0.0", "train_on_s = 3000")
    slow = training(step="trainer.step(loss), time.sleep(0.05)")
    learning = user.submit(1, *programs(["not-on-these-nodes"], slow), "--only=training")
    state, said = user.await_end(user.submit(1, *programs(simulation(), slow), "--only=simulation"))
    assert state == "COMPLETED", said
    until(lambda: user.status().get("training_on"))
    site.run(*HEADRACE, "stop", user.directory, "--train-on-s=0")
    assert user.await_end(learning)[0] == "COMPLETED" and not user.status()["verdict"]["incidents"]
    ledger = user.bring_home(keepers=1)
    assert (ledger.totals()["used"], ledger.open_ranges(), ledger.audit()) == (SAMPLES, [], [])

    user.edit("run.toml", "train_on_s = 3000", "")
    learning = user.submit(1, *programs(ENDLESS, slow), "--only=training", "--wait-s=0")
    until(lambda: user.status().get("trainers"))  # it does not take the earlier simulation's end for its own
    simulating = user.submit(1, *programs(ENDLESS, slow), "--only=simulation")
    until(lambda: user.status()["samples"]["used"] == 2 * SAMPLES)
    site.run("scancel", simulating)
    state, said = user.await_end(learning)
    assert state == "FAILED" and f"job {simulating} ended before its simulation did" in said, said


def test_an_ensemble_in_two_jobs_runs_again_the_members_whose_samples_a_requeue_lost(site, tmp_path):
    def submit(side):
        step = "import os; trainer.step(loss), time.sleep(2 * os.path.exists('slow'))"
        rank = simulation(then="while out.member and not os.path.exists('go-on'): time.sleep(0.05)")
        options = programs(rank, training(batch=2, step=step))
        return user.submit(1, *options, "--members=2", "--drain-s=0", f"--only={side}")

    user, here = User(site, tmp_path, nodes=2), site.directory
    user.edit("run.toml", "# ranks_per_member = 0", "ranks_per_member = 1")
    user.edit("run.toml", '# stock = "steps"', 'stock = "memory"')
    (here / "slow").touch()
    simulating, learning = submit("simulation"), submit("training")
    until(lambda: user.status()["samples"]["offered"] == 2 * SAMPLES)
    user.warn(learning)  # one member has gone, and the other still runs
    until(lambda: "1 member(s) ran earlier" in user.output(simulating))
    (here / "go-on").touch()
    state, said = user.await_end(simulating)
    assert state == "COMPLETED" and [said.count(f"Starting member {m}") for m in (0, 1)] == [2, 2], said

    site.run("scontrol", "requeue", learning)  # and now nobody is left to run them again
    until(lambda: "After 2 requeue" in user.output(learning))
    state, said = user.await_end(learning)
    assert state == "FAILED" and "member(s), so submit both jobs again" in said, said

    (here / "slow").unlink()
    for job in submit("training"), submit("simulation"):
        state, said = user.await_end(job)
        assert state == "COMPLETED", said
    ledger = user.bring_home(keepers=1)
    assert [member.used >= SAMPLES for member in ledger.members()] == [True, True] and not ledger.audit()


def test_an_ensembles_own_job_repeats_no_staged_member_and_ends_at_a_stop(site, tmp_path):
    def submit(side):
        rank = simulation(then="while out.member and not os.path.exists('go-on'): time.sleep(0.05)")
        step = "import os; trainer.step(loss), time.sleep(2 * (not os.path.exists('hurry')))"
        return user.submit(1, *programs(rank, training(batch=2, step=step)), "--members=3", f"--only={side}")

    user, here = User(site, tmp_path, nodes=2), site.directory
    user.edit("run.toml", "# ranks_per_member = 0", "ranks_per_member = 1")
    user.edit("run.toml", '# stock = "steps"', 'stock = "memory"')
    simulating, learning = submit("simulation"), submit("training")
    until(lambda: user.status()["samples"]["offered"] == 2 * SAMPLES)
    user.warn(simulating)
    until(lambda: user.output(simulating).count("Starting member") >= 3)
    (here / "hurry").touch()
    site.run(*HEADRACE, "stop", user.directory, "--train-on-s=0")
    (here / "go-on").touch()
    state, said = user.await_end(simulating)
    starts = [said.count(f"Starting member {member}") for member in range(3)]
    assert (state, starts, said.count("Requeueing")) == ("COMPLETED", [1, 2, 0], 1), said
    state, said = user.await_end(learning)
    assert state == "COMPLETED", said
