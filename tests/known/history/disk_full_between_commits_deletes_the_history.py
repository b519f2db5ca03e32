"""A disk that is full for four seconds, while commits are frequent, still costs the earlier checkpoints.

No promise is broken: docs/guides/recovery.md lets checkpoints give way to fit a disk. It is a limit of the patience.

What happens: three keepers share a disk, and commit 4 MB every second. Another program fills the disk, and deletes its
file four seconds later, well within the keepers' ten seconds of patience. None of the earlier checkpoints is left.

The likely cause: `RoomMaker.tick` (keeper/room.py) tells of a moment's lack of space unless a checkpoint was refused
first, and the leader sizes the history by that.

With `control`, the other program leaves 400 MB free.
"""

import contextlib
import os
import shutil
import time

import _rig
from _rig import CONTROL, MB, until


def check(rig):
    def kept():
        return [each["version"] for each in until(rig.checkpoints, "an answer")]

    rig.mount(disk := rig.top / "disk", 1500 * MB)
    rig.run = disk / "run"
    rig.create(3, training={"checkpoint_every_s": 1})
    rig.launch("--keepers", 3, ballast_mb=4)
    until(lambda: len(rig.checkpoints()) >= 6, "six checkpoints", 60)
    before = kept()
    with (disk / "other").open("wb", buffering=0) as other:
        os.posix_fallocate(other.fileno(), 0, shutil.disk_usage(disk).free - (400 if CONTROL else 90) * MB)
        other.seek(0, os.SEEK_END)
        end = time.monotonic() + 4
        while time.monotonic() < end:
            with contextlib.suppress(OSError):
                other.write(bytes(0 if CONTROL else 4 * MB))
            time.sleep(0.01)
        files = len(list(rig.run.glob("keeper-*/checkpoint/*")))
    (disk / "other").unlink()
    time.sleep(5)
    after = kept()
    return not set(before[:-1]) & set(after), f"kept {before}, {files} files while full, and then {after}"


_rig.main(check)
