"""Asks Slurm whether a simulation's job is still to come for a run.

A job runs no code while it waits, so no file can tell. A training's job that begins after a simulation's end
must know: in a chain of pairs it has to wait, and in a chain for one simulation it has to end.
"""

import os
import re
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

ONLY_SIMULATES = re.compile(r"--only[\s=\"'\\]+simulation\b")
COMMENT = re.compile(r"(?m)(^|\s)#.*")


class QueuedJob(NamedTuple):
    id: str
    array: str  # its own id, if it is in none
    dependency: str  # what is left of it
    name: str
    directory: str
    command: str  # the script's path, and its arguments

    def waits_for(self, other: "QueuedJob", has_started: bool) -> bool:
        for kind, ids in re.findall(r"(after\w*):([^,?]*)", self.dependency):
            is_named = {other.id, other.array} & set(re.findall(r"(?<![\d_+])\d+", ids))
            if is_named and not (has_started and kind == "after"):
                return True
        return "singleton" in self.dependency and self.name == other.name and int(self.id) > int(other.id)


def coming_simulation(ask: Callable[..., str], own_id: str, run: Path, but: str) -> str:
    """The id of a job, other than `but`, that may simulate for the run before this one has ended, or ""."""
    said = ask("squeue", "--all", "--noheader", f"--user={os.getuid()}", "--format=%A|%F|%E|%j|%Z|%o")
    jobs = [QueuedJob(*row) for row in re.findall(r"(?m)^(\d+)" + 4 * r"\|(.*?)" + r"\|(.*)$", said)]
    behind = [job for job in jobs if job.id == own_id or "(failed)" in job.dependency]
    here = {job.directory for job in jobs if job.id == own_id}
    free = set(jobs).difference(behind)
    for first in behind:  # which grows
        behind += (later := [job for job in free if job.waits_for(first, has_started=first.id == own_id)])
        free.difference_update(later)
    for job in {job.array: job for job in sorted(free) if job.id != but}.values():
        if job.directory in here or any(map(run.samefile, _runs_named(job, ""))):
            script = COMMENT.sub("", ask("scontrol", "write", "batch_script", job.id, "-"))
            if ONLY_SIMULATES.search(f"{job.command}\n{script}"):
                runs = _runs_named(job, script)  # none, if a variable has it: that may be this one
                if not runs or any(map(run.samefile, runs)):
                    return job.id
    return ""


def _runs_named(job: QueuedJob, script: str) -> list[Path]:
    """A file stands for the run in whose directory it lies."""
    paths = (Path(job.directory, word) for word in re.findall(r"[^\s=\"']+", f"{job.command} {script}"))
    places = (path.parent if os.path.isfile(path) else path for path in paths)
    return [place for place in places if os.path.isfile(place / "run.toml")]
