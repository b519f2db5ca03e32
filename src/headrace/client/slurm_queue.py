"""Asks Slurm whether a job is still to come, which no file can tell: a job that is cancelled while it waits
runs no code. It is apart from launch/slurm/ because `status` and followers ask too.
"""

import re
import subprocess
import time
from collections.abc import Collection
from contextlib import suppress
from os import environ, utime
from pathlib import Path

import msgspec

ANSWER_S = 10.0
QUEUE_AGE_S = 10.0  # of Slurm's word, for those who look again and again
ANSWER_FILE = "logs/queue.json"


def queued_jobs(user: int) -> set[str] | None:
    """The ids of that user's jobs that run or wait. None if Slurm gives no answer that can be read."""
    with suppress(OSError, subprocess.SubprocessError):
        said = _ask("squeue", "--all", f"--user={user}", "--noheader", "--format=%A")
        ids = re.sub(r"(?m)^CLUSTER: .*", "", said).split()  # a heading, under SLURM_CLUSTERS
        if all(map(str.isdecimal, ids)):
            return set(ids)
    return None


def is_any_queued(jobs: Collection[str], user: int, cluster: str = "") -> bool | None:
    """Whether one of that user's jobs runs or waits. None if that cluster's Slurm does not answer here."""
    if (queued := queued_jobs(user)) is None:
        return None
    if queued.intersection(jobs):
        return True
    with suppress(OSError, subprocess.SubprocessError):
        its_name = rf"(?m)^ClusterName\s*= {re.escape(cluster)}$"
        if not cluster or re.search(its_name, _ask("scontrol", "show", "config")):
            return False
    return None


def was_any_queued(directory: Path, jobs: list[str], cluster: str, max_age_s: float) -> bool | None:
    """The same for a run's jobs. Its readers share an answer, since thousands of followers may want one."""
    path = directory / ANSWER_FILE
    with suppress(OSError, msgspec.MsgspecError):
        asked, answer = msgspec.json.decode(path.read_bytes(), type=tuple[list[str], bool | None])
        if asked == jobs and abs(time.time() - path.stat().st_mtime) < max_age_s:
            return answer
        utime(path)  # so that the others do not ask meanwhile
    answer = None
    with suppress(OSError):
        answer = is_any_queued(jobs, directory.stat().st_uid, cluster)
        if max_age_s:
            path.write_bytes(msgspec.json.encode((jobs, answer)))
    return answer


def _ask(*argv: str) -> str:
    env = {name: value for name, value in environ.items() if not name.startswith("SQUEUE_")}
    return subprocess.run(argv, env=env, capture_output=True, text=True, timeout=ANSWER_S, check=True).stdout
