"""Slurm preempts the job for another, with 20 s of notice, and later starts it again."""

from pathlib import Path
from typing import Any

from benchmarks.failures import on_slurm
from tests.system.rig import until

MOST = {"preempted_undone": 0, "preempted_unsaved": False}
NODES, NOTICE_S = 3, 20


def measure(directory: Path) -> dict[str, Any]:
    with on_slurm.user_of_a_site(directory, NODES, NOTICE_S) as user:
        job = user.submit(NODES, *on_slurm.programs(user), "--trainer-nodes=2")
        on_slurm.train_for_a_while(user)
        user.preempt(NODES)
        until(lambda: user.job(job)["Restarts"] == "1", "for the requeue")
        saves = len([path for path in (user.directory / "carry-over").rglob("*") if path.is_file()])
        on_slurm.train_for_a_while(user)
        figures = on_slurm.stop_and_judge(user, job)
    return {"preempted_undone": figures["versions_undone"], "preempted_unsaved": not saves, **figures}
