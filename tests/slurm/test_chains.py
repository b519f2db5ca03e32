"""Jobs that wait in the queue while others end, or are refused."""

import shlex

import pytest

from headrace.client.close_detector import phase_on_disk
from headrace.core.settings.run import Run
from headrace.core.stored.records import Phase
from tests.cli.programs import SAMPLES, simulation, training
from tests.slurm.test_endings import programs
from tests.slurm.test_jobs import User
from tests.system.rig import HEADRACE, until


def hold(user, nodes, *options):
    return user.site.run(
        "sbatch", "--parsable", f"-N{nodes}", "--hold", user.directory / "job.sbatch", *options
    )


def release(user, job):
    user.site.run("scontrol", "release", job)


def test_a_training_job_ends_well_only_with_its_own_simulation(site, tmp_path):
    def pair(*more):
        simulating = hold(user, 1, *both, "--only=simulation")
        return simulating, hold(user, 1, *both, "--only=training", *(x.format(simulating) for x in more))

    def complete(*jobs):
        for job in jobs:
            state, said = user.await_end(job)
            assert state == "COMPLETED", said

    user, both = User(site, tmp_path, nodes=2), programs(simulation(), training())
    user.edit("run.toml", "# ranks = 0", "ranks = 1")
    first, untold, told = pair(), pair(), pair("--simulation-job={}", "--wait-s=0")
    spare, stray = (
        hold(user, 1, *both, "--only=training", x) for x in (f"--simulation-job={told[0]}", "--wait-s=0")
    )
    for (simulating, learning), sign in (first, "Waiting for"), (untold, "stays open"), (told, "Waiting for"):
        release(user, learning)
        until(lambda learning=learning, sign=sign: sign in user.output(learning))
        release(user, simulating)
        complete(simulating, learning)
    release(user, spare)
    complete(spare)
    release(user, stray)
    state, said = user.await_end(stray)
    assert state == "FAILED" and "--simulation-job" in said, said
    assert user.bring_home(keepers=1).totals()["used"] == 3 * SAMPLES


@pytest.mark.parametrize("is_stopped", [False, True])
def test_a_refused_job_does_not_make_one_that_waits_simulate_again(site, tmp_path, is_stopped):
    user = User(site, tmp_path, nodes=2)
    user.expect_crashes()
    options = [f"--simulation={shlex.join(user.command('simulation'))}"]
    options += [f"--training={shlex.join(user.command('training', '--compute-s=1'))}"]
    waiting = hold(user, 2, *options) if is_stopped else None
    first = user.submit(2, *options)
    until(lambda: len(user.notes.read("step")) > 3, "for a backlog")
    if is_stopped:
        site.run(*HEADRACE, "stop", user.directory, "--no-wait")
        site.run("scancel", first)
    else:
        user.notes.flag("finish")
        user.await_phase("draining")
        until(lambda: phase_on_disk(Run.open(user.directory)) is Phase.DRAINING)
        site.run("scontrol", "requeuehold", waiting := first)
    assert user.await_end(user.submit(2, "--trainer-nodes=5"))[0] == "FAILED"
    release(user, waiting)
    _, said = user.await_end(waiting)
    assert "The run has closed" in said and "HEADRACE_RESTARTS=1" not in said, said
