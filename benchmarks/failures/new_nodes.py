"""The job's only training node fails, Slurm gives it up, and a second job adds another at once.

The gap is the longest time between two versions. It includes that job's start, and its import of PyTorch.
"""

from pathlib import Path
from typing import Any

from benchmarks.failures import on_slurm

MOST = {"new_nodes_gap_s": 10.0}


def measure(directory: Path) -> dict[str, Any]:
    with on_slurm.user_of_a_site(directory, nodes=4) as user:
        job = user.submit(3, *on_slurm.programs(user))
        on_slurm.train_for_a_while(user)
        user.fail("node3")
        user.submit(1, *on_slurm.programs(user), "--join")
        on_slurm.train_for_a_while(user)
        figures = on_slurm.stop_and_judge(user, job)
    return {"new_nodes_gap_s": figures["longest_gap_s"], **figures}
