"""Changes to files that outlast a power cut. Whatever is confirmed as saved is written through these.

A file's bytes and its name are made durable apart: the bytes by syncing the file, and the name by syncing its
folder. So a file is synced before it is renamed, or a cut could leave an empty one in an earlier one's place,
and its folder afterwards, or a cut could undo the rename. Each function blocks, and raises OSError.
"""

import errno
import os
import tempfile
from pathlib import Path


def sync(path: Path) -> None:
    """A file's bytes, or a folder's names."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_folder(folder: Path) -> None:
    """Nothing can be done for a folder that we may not list, or on a file system that syncs no folders."""
    try:
        sync(folder)
    except OSError as error:
        if error.errno not in (errno.EACCES, errno.EINVAL):
            raise


def rename(source: Path, target: Path, is_synced: bool = False) -> None:
    """`is_synced` says that the source's writer has synced it."""
    if not is_synced:
        sync(source)
    source.replace(target)
    sync_folder(target.parent)


def write(path: Path, content: bytes) -> None:
    """A private file, whole or not at all. Many may write it at once, and the last one holds."""
    descriptor, draft = tempfile.mkstemp(prefix=f"{path.name}.", dir=path.parent)
    try:
        with open(descriptor, "wb") as file:
            file.write(content)
        rename(Path(draft), path)
    finally:
        Path(draft).unlink(missing_ok=True)


def remove(path: Path) -> None:
    path.unlink(missing_ok=True)
    sync_folder(path.parent)


def make_folder(folder: Path, mode: int = 0o777) -> None:
    """With any parents that it lacks. One that is there is synced too, as its maker may have been killed."""
    if not folder.parent.exists():
        make_folder(folder.parent)
    folder.mkdir(mode, exist_ok=True)
    sync_folder(folder.absolute().parent)
