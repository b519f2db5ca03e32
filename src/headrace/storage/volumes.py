"""Which machine and volume a directory is on.

A volume's snapshot or clone has the same files, inodes and times, and often its id. Only the way in which it
is mounted differs: from another device or server, or on another machine. Where that changes for the volume
itself, it is taken for a copy, which is the safe mistake.
"""

import os
from pathlib import Path

import xxhash

from headrace.core.stored.redundancy import DiskPlace

# One machine at a time mounts these. Any other kind may be shared.
LOCAL_KINDS = {b"btrfs", b"ext2", b"ext3", b"ext4", b"f2fs", b"xfs", b"zfs"}
OWN_KINDS = LOCAL_KINDS | {b"overlay", b"ramfs", b"tmpfs"}  # no other machine sees these either
BOOT_ID = "/proc/sys/kernel/random/boot_id"


def place_of(directory: Path) -> DiskPlace:
    kind, source = _mount_of(directory)
    is_local = kind in OWN_KINDS
    return DiskPlace(_name_for(_read(BOOT_ID)), is_local, 0 if is_local else _name_for(source))


def _name_for(text: bytes) -> int:
    return 1 + xxhash.xxh3_64_intdigest(text) % (1 << 61) if text else 0


def volume_of(directory: Path) -> bytes:
    """Digests of what is mounted there and, if that is local, of this boot and of this machine's names."""
    kind, source = _mount_of(directory)
    parts = [source]
    if kind in LOCAL_KINDS:
        parts = [
            b"%s %d" % (source, os.statvfs(directory).f_fsid),
            _read(BOOT_ID),
            _read("/etc/machine-id") + os.fsencode(os.uname().nodename),
        ]
    return "/".join(map(xxhash.xxh3_64_hexdigest, parts)).encode()


def is_on_another_disk(directory: Path, noted: bytes) -> bool:
    """Only if both are local. A shared file system may go by another name on each machine.

    A reboot keeps a machine's names, and a container its boot. Earlier releases noted nothing.
    """
    (source, *machine), (here, *this_machine) = noted.split(b"/"), volume_of(directory).split(b"/")
    return bool(machine and this_machine) and (source != here or set(machine).isdisjoint(this_machine))


def _mount_of(directory: Path) -> tuple[bytes, bytes]:
    """The kind and the source of the uppermost mount that it lies in."""
    path, found = directory.resolve(), {}
    for line in _read("/proc/self/mountinfo").splitlines():
        mount, _, volume = line.partition(b" - ")
        kind, source, *_ = volume.split(b" ")
        point = mount.split(b" ")[4].decode("unicode_escape").encode("latin-1")
        found[Path(os.fsdecode(point))] = kind, source
    return next((found[each] for each in (path, *path.parents) if each in found), (b"", b""))


def _read(path: str) -> bytes:
    return Path(path).read_bytes() if os.access(path, os.R_OK) else b""
