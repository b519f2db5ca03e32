"""A job outlasts a disk that is full for a while. These need no Slurm."""

import errno
import subprocess
from types import SimpleNamespace

from headrace.core.settings.run import Run
from headrace.launch.rundir import create_run
from headrace.launch.slurm.placement import place
from headrace.launch.slurm.shell import JobShell
from headrace.launch.slurm.steps import TaskEnds
from headrace.launch.starts import StartsWriter, read_starts


def test_tasks_that_can_write_no_byte_still_show_that_they_ended(tmp_path):
    ends = TaskEnds(tmp_path, 0)
    epilog = ends.add_epilog([], {})[0].partition("=")[2]
    for task in range(3):
        assert not ends.are_complete()
        env = {"SLURM_STEP_NUM_TASKS": "3", "SLURMD_NODENAME": f"node{task}", "SLURM_PROCID": str(task)}
        limit = "trap '' XFSZ; ulimit -f 0; " * (task > 0)
        subprocess.run(["sh", "-c", f"{limit}exec {epilog}"], env=env, check=True, capture_output=True)
    assert ends.are_complete()


def test_a_start_that_finds_no_room_for_its_record_is_put_off_and_not_counted(tmp_path, monkeypatch):
    def no_room(file):
        raise OSError(errno.ENOSPC, "No space left on device")

    create_run(tmp_path, {"run": {"keepers": ["127.0.0.1:1"]}})
    started, run = [], Run.open(tmp_path)
    shell = SimpleNamespace(
        _starts=StartsWriter(run),
        _supervisor=SimpleNamespace(add=started.append),
        _allocation=SimpleNamespace(nodes=["node1"], env={}, srun=lambda *_: []),
        _placement=place(["node1"], 1, 0),
        _options=SimpleNamespace(ranks_per_node=1, srun=[], simulation=[]),
        _simulations=[],
        _probes={},
        _warnings=[],
        _lacks_room=False,
        _fewest_nodes=1,
        queue=None,
    )
    monkeypatch.setattr("os.fsync", no_room)
    assert not JobShell.launch_simulation(shell, run, None, 0) and not started
    monkeypatch.undo()
    assert JobShell.launch_simulation(shell, run, None, 0)
    assert [child.env["HEADRACE_RESTARTS"] for child in started] == ["0"]
    assert read_starts(run).restarts == {"simulation": 1}
