"""A job that trains another run on the simulation of a job that is running."""

import shlex

import headrace
from headrace.launch.rundir import free_keepers
from tests.fanout.test_running import check, new_rig, see_new_samples_used
from tests.slurm.test_jobs import User
from tests.system.rig import HEADRACE, until


def test_a_job_is_attached_by_one_command_follows_its_requeue_and_ends_with_the_stream(site, tmp_path):
    user, other = User(site, tmp_path, nodes=2), new_rig(tmp_path, "other")
    user.edit("run.toml", "# ranks = 0", "ranks = 1")
    programs = ("--simulation", shlex.join(user.command("simulation")))
    first = user.submit(1, *programs, "--training", shlex.join(user.command("training")))
    see_new_samples_used(user, user)
    training = shlex.join(other.command("training"))
    second = user.submit(1, "--attach-as", other.directory, "--training", training, "--drain-s=0")
    see_new_samples_used(user, user, other)
    user.warn(second)
    until(lambda: "After 1 requeue" in user.output(second))
    see_new_samples_used(user, user, other)
    user.notes.flag("finish")
    for job in first, second:
        state, said = user.await_end(job)
        assert state == "COMPLETED", said

    assert not user.bring_home(keepers=1).open_ranges()
    with free_keepers(1) as (address,):
        site.run(*HEADRACE, "move", other.directory, "--keepers", address)
        check(other, user, headrace.Ledger.open(other.directory, at_hand=True), is_cut=True)


def test_a_simulations_own_job_feeds_an_attached_run_while_the_first_training_comes_and_goes(site, tmp_path):
    user, other = User(site, tmp_path, nodes=3), new_rig(tmp_path, "other")
    user.edit("run.toml", "# ranks = 0", "ranks = 1")
    programs = ("--simulation", shlex.join(user.command("simulation")))
    programs += ("--training", shlex.join(user.command("training")))
    simulating = user.submit(1, *programs, "--only=simulation")
    first = user.submit(1, *programs, "--only=training", "--drain-s=0", "--requeues=1")
    see_new_samples_used(user, user)
    second = user.submit(
        1, "--attach-as", other.directory, "--training", shlex.join(other.command("training"))
    )
    see_new_samples_used(user, user, other)
    user.warn(first)
    until(lambda: "After 1 requeue" in user.output(first))
    see_new_samples_used(user, user, other)
    user.warn(first)
    user.await_end(first)
    see_new_samples_used(user, other)
    user.notes.flag("finish")
    for job in simulating, second:
        state, said = user.await_end(job)
        assert state == "COMPLETED", said
    with free_keepers(1) as (address,):
        site.run(*HEADRACE, "move", other.directory, "--keepers", address)
        ledger = headrace.Ledger.open(other.directory, at_hand=True)
    logs = [*user.directory.glob("logs/feeder*.log"), *other.directory.glob("logs/keeper*.log")]
    print(user.notes.read("put")[-1].put, said, *(log.read_text() for log in logs), sep="\n")
    assert (ledger.open_ranges(), ledger.audit()) == ([], [])
    assert "run_ended" not in ledger.totals()["dropped"]
