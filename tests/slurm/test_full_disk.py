"""A job outlasts a disk that is full for a while. These need no Slurm."""

import errno
import subprocess
from types import SimpleNamespace

from headrace.launch.slurm import job
from headrace.launch.slurm.steps import TaskEnds


def test_tasks_that_can_write_no_byte_still_show_that_they_ended(tmp_path):
    ends = TaskEnds(tmp_path, 0)
    epilog = ends.add_epilog([], {})[0].partition("=")[2]
    for task in range(3):
        assert not ends.are_complete()
        env = {"SLURM_STEP_NUM_TASKS": "3", "SLURMD_NODENAME": f"node{task}", "SLURM_PROCID": str(task)}
        limit = "trap '' XFSZ; ulimit -f 0; " * (task > 0)
        subprocess.run(["sh", "-c", f"{limit}exec {epilog}"], env=env, check=True, capture_output=True)
    assert ends.are_complete()


def test_a_member_that_finds_no_room_for_its_notes_is_started_later(tmp_path, monkeypatch):
    def start(*arguments):
        if not is_freed:
            raise OSError(errno.ENOSPC, "No space left on device")
        return "started"

    monkeypatch.setattr(job, "Simulation", start)
    slurm_job = SimpleNamespace(_supervisor=None, _allocation=None, _run=SimpleNamespace(directory=tmp_path))
    slurm_job._options = SimpleNamespace(ranks_per_node=1, srun=[], simulation=[])
    slurm_job._simulations, slurm_job._exits, slurm_job._lacks_room = [], {}, False
    for is_freed in (False, True):
        assert job.SlurmJob._start(slurm_job, ["node1"], 1, 5) is is_freed
        assert slurm_job._simulations == ["started"] * is_freed
