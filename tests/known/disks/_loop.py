"""A machine's disk as an ext4 image, whose power can be cut, and which can be rolled back."""

import fcntl
import os
import struct
import subprocess
import sys
from pathlib import Path

from _harness import shell, until

SHUTDOWN, WITHOUT_FLUSH, FIBMAP = 0x8004587D, 2, 1


class Disk:
    """Its loop device is freed when this process ends. It keeps its number until then."""

    def __init__(self, image, path, mb=400, may_rot=False):
        self.image, self.path = image, path
        with image.open("wb") as file:
            file.truncate(mb << 20)
        shell(
            "mkfs.ext4",
            "-q",
            "-F",
            "-b",
            4096,
            "-m",
            0,
            "-E",
            "nodiscard,lazy_itable_init=0,lazy_journal_init=1",
            image,
        )
        path.mkdir(parents=True, exist_ok=True)
        if may_rot:
            (view := image.with_suffix(".view")).touch()
            subprocess.Popen([sys.executable, Path(__file__).with_name("_sectors.py"), image, view])
            until(lambda: view.stat().st_size, "FUSE", 20)
        shell("mount", "-o", "loop", view if may_rot else image, path)
        self.device = shell("findmnt", "-n", "-o", "SOURCE", path)
        self._holder = os.open(self.device, os.O_RDONLY)

    def cut_power(self):
        """Whatever has not been synced is lost. Call `remount` once its processes are gone."""
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
        finally:
            os.close(descriptor)

    def spoil_sector(self, path, number):
        """That 4 KB of the file can no longer be read, once the disk has been mounted again."""
        with path.open("rb") as file:
            os.fsync(file)
            (block,) = struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", number)))
        assert block
        (draft := self.image.with_suffix(".draft")).write_text(str(block * 4096))
        draft.rename(f"{self.image}.bad")

    def snapshot(self, copy):
        shell("fsfreeze", "-f", self.path)
        try:
            shell("cp", "--sparse=always", self.image, copy)
        finally:
            shell("fsfreeze", "-u", self.path)

    def remount(self, snapshot=None):
        until(
            lambda: subprocess.run(["umount", self.path], capture_output=True).returncode == 0,
            "an unmount",
            20,
        )
        if snapshot:
            shell("cp", "--sparse=always", snapshot, self.image)
        shell("blockdev", "--flushbufs", self.device)
        shell("mount", self.device, self.path)
