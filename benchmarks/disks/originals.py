"""Trains the runs that the sweep damages: one that has crashed and one that has closed, each with a past."""

import os
import signal
import subprocess
from pathlib import Path
from typing import NamedTuple

import headrace
from headrace.client.close_detector import committed_on_disk
from headrace.core.settings.run import Run
from tests.system.rig import PATIENCE_S, Rig, until

ENDS = ("crashed", "closed")


class Original(NamedTuple):
    directory: Path
    earlier: Path  # the same run, some commits before
    states: dict[int, str]  # by version: the digest of model, optimizer and scheduler that the trainer noted


def copy(source: Path, target: Path) -> None:
    """Sparsely, since etcd's log is nearly all zeros."""
    subprocess.run(["cp", "-aT", "--sparse=always", source, target], check=True)


def train(
    directory: Path, keepers: list[str], ends: tuple[str, ...] = ENDS, with_snapshot: bool = False
) -> dict[str, Original]:
    """By how it ended. etcd takes some hundred swaps to make its first snapshot."""
    directory.mkdir()
    rig, originals, earlier = Rig(directory), {}, directory / "first"
    settings = {
        "run": {"keepers": keepers},
        "training": {"checkpoint_every_s": 0.5},
        "ledger": {"compact_after_mb": 0.004},
    }
    for end in ("first", *ends):
        with rig.launch(["--step-s=0.05"], settings=settings) as run:
            _see_commits(rig)
            until(lambda: any(rig.directory.glob("keeper-0/archive/*")), "for an archive")
            if end == "crashed":
                until(lambda: not with_snapshot or any(rig.directory.glob("keeper-0/etcd/*/snap/*.snap")))
                _crash(run)
            else:
                rig.notes.flag("finish")
                headrace.stop(rig.directory, 0)
                run.wait(PATIENCE_S)
                rig.notes.lower("finish")
        copy(rig.directory, directory / end)
        states = {note.version: note.whole for note in rig.notes.read("version")}
        originals[end], earlier = Original(directory / end, earlier, states), directory / end
    return {end: originals[end] for end in ends}


def _see_commits(rig: Rig) -> None:
    rig.see_training("trainer-0")
    for _ in range(2):
        before = committed_on_disk(run := Run.open(rig.directory))
        until(lambda run=run, before=before: committed_on_disk(run) > before, "for a commit")


def _crash(run: headrace.LocalRun) -> None:
    pids = run.pids()
    for name in pids:
        run.hold(name)
    for how in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids.values():
            os.killpg(pid, how)
    until(lambda: not run.pids())
