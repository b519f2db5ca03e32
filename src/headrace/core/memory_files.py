"""Files that live only in memory, and go with their last holder: Linux's `memfd_create` and its seals.

They are reached through the C library, and not `os` and `fcntl`. conda-forge builds Python against a C
library that is too old for them, so its modules lack those names on every machine.
"""

import ctypes
import fcntl
import os

# From linux/memfd.h and linux/fcntl.h. They are the same on every processor.
_MFD_CLOEXEC, _MFD_ALLOW_SEALING = 1, 2
_F_ADD_SEALS, _F_GET_SEALS = 1033, 1034
_F_SEAL_SEAL, _F_SEAL_SHRINK, _F_SEAL_GROW = 1, 2, 4

_libc = ctypes.CDLL(None, use_errno=True)


def create(name: str, *, sealable: bool = False) -> int:
    """The descriptor of a new, empty one. `name` shows only in /proc."""
    fd: int = _libc.memfd_create(os.fsencode(name), _MFD_CLOEXEC | (_MFD_ALLOW_SEALING if sealable else 0))
    if fd < 0:
        raise OSError(number := ctypes.get_errno(), os.strerror(number))
    return fd


def seal_size(fd: int) -> None:
    """From now on nobody can change its size, so that no holder's mapping can fault."""
    fcntl.fcntl(fd, _F_ADD_SEALS, _F_SEAL_SHRINK | _F_SEAL_GROW | _F_SEAL_SEAL)


def can_shrink(fd: int) -> bool:
    return not fcntl.fcntl(fd, _F_GET_SEALS) & _F_SEAL_SHRINK
