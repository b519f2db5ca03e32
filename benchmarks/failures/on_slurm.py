"""Runs a job on the tests' own Slurm, which is real, and sees only its own network. It needs root.

The ranks and trainers are the tests' too. Every setting has its default, and training takes less than is put.
"""

import traceback
from collections.abc import Iterator
from contextlib import closing, contextmanager
from itertools import pairwise
from pathlib import Path
from typing import Any

from tests.slurm.site import Site, why_not
from tests.slurm.test_jobs import User
from tests.system.rig import HEADRACE, until

COMPUTE_S, VERSIONS = 0.25, 40


@contextmanager
def user_of_a_site(directory: Path, nodes: int, notice_s: int = 0) -> Iterator[User]:
    if reason := why_not():
        raise SystemExit(f"This case {reason}.")
    with closing(Site(directory / "site")) as site:
        yield User(site, directory, nodes, notice_s=notice_s)


def programs(user: User) -> tuple[str, ...]:
    return user.own_programs(COMPUTE_S)


def train_for_a_while(user: User) -> None:
    """So many versions take a third of the interval between two commits."""
    before = latest_version(user)
    until(lambda: latest_version(user) >= before + VERSIONS, "for training")


def latest_version(user: User) -> int:
    return max((move.version for move in user.notes.read("version")), default=0)


def stop_and_judge(user: User, job: str) -> dict[str, Any]:
    """The figures that every case has."""
    user.site.run(*HEADRACE, "stop", user.directory, "--patience-s", "5")
    user.notes.flag("finish")
    state, _ = user.await_end(job)
    ledger, failures = user.bring_home(keepers=3), [f"the job has {state}"] * (state != "COMPLETED")
    try:
        user.check_whatever_happened(ledger)
    except AssertionError:
        failures.append(traceback.format_exc(limit=-1))
    updates, totals = [version for version in ledger.versions() if version.contributions], ledger.totals()
    return {
        "versions": len(updates),
        "versions_undone": sum(not version.survives for version in updates),
        "longest_gap_s": round(max(later.time - earlier.time for earlier, later in pairwise(updates)), 1),
        "used_share": round(totals["used"] / totals["offered"], 2),
        "samples_lost": totals["dropped"].get("lost", 0),
        "failures": failures,
    }
