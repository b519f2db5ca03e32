"""A private Slurm (tests/slurm/site.py), for the scripts that need one."""

import shlex
from contextlib import closing

import _rig


def programs(rig):
    """The options that give a job the simulation and the trainer of tests/system."""
    return [f"--{role}={shlex.join(rig.command(role))}" for role in ("simulation", "training")]


def begin_slowly(user):
    """Returns a job on two nodes, once it has a backlog that would take long to drain."""
    job = user.submit(
        2, programs(user)[0], f"--training={shlex.join(user.command('training', '--compute-s=1'))}"
    )
    _rig.until(lambda: len(user.notes.read("step")) > 3, "a backlog")
    return job


def simulates_after_a_refusal(user, held):
    """Whether that job does, once it is released. In the control, no job is refused first."""
    if not _rig.CONTROL and user.await_end(user.submit(2, "--trainer-nodes=5"))[0] != "FAILED":
        raise _rig.CannotTell("the job with the slip was not refused")
    user.site.run("scontrol", "release", held)
    user.site.run("scontrol", "update", f"JobId={held}", "StartTime=now")

    def simulates():
        return "HEADRACE_RESTARTS=1" in user.output(held)

    _rig.until(lambda: simulates() or user.job(held)["JobState"] in ("COMPLETED", "FAILED"), "the held job")
    return simulates(), f"the job that had waited started the simulation again: {simulates()}"


def main(judge, nodes):
    """As the rig's, but `judge` gets a `User` of that Slurm."""

    def check(top):
        from tests.slurm.site import Site, why_not
        from tests.slurm.test_jobs import User

        if reason := why_not():
            raise _rig.CannotTell(f"it {reason}")
        (top / "user").mkdir()
        with closing(Site(top / "site")) as site:
            return judge(User(site, top / "user", nodes))

    _rig.main(check)
