"""An image of a file system on a loop device, whose content can be exchanged as a volume's can."""

import sys
from contextlib import contextmanager

from _harness import shell

BESIDE = "beside" in sys.argv[1:]  # the copy is mounted from another device, where it is told apart


def image(path):
    shell("truncate", "-s", "600M", path)
    shell("mkfs.ext4", "-q", path)
    return path


def snapshot(original, point, copy):
    shell("fsfreeze", "-f", point)
    try:
        shell("cp", "--sparse=always", original, copy)
    finally:
        shell("fsfreeze", "-u", point)


@contextmanager
def volume(path, point):
    """Yields a function that mounts a copy in its place."""

    def put_back(copy):
        shell("umount", point)
        if BESIDE:
            return shell("mount", "-o", "loop", copy, point)
        shell("dd", f"if={copy}", f"of={device}", "bs=4M", "conv=fsync")
        return shell("mount", device, point)

    point.mkdir(parents=True, exist_ok=True)
    device = shell("losetup", "--find", "--show", image(path))
    try:
        with open(device, "rb"):  # so that it lasts until this process ends, and no longer
            shell("losetup", "--detach", device)
            shell("mount", device, point)
            point.chmod(0o700)
            yield put_back
    finally:
        shell("umount", "--lazy", point)
