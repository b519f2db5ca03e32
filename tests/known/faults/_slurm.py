"""A private Slurm (tests/slurm/site.py), for the scripts that need one."""

import shlex
from contextlib import closing

import _rig


def programs(rig):
    """The options that give a job the simulation and the trainer of tests/system."""
    return [f"--{role}={shlex.join(rig.command(role))}" for role in ("simulation", "training")]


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
