"""Whatever replaces a user's files is first written whole, in a hidden directory beside them."""

import fcntl
import os
import shutil
import socket
import tempfile
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from headrace.core import durable

PREFIX = ".exporting-"
ABANDONED_S = 86_400.0  # for a draft of another machine, whose lock may not be seen from here


@contextmanager
def draft_in(directory: Path) -> Iterator[Path]:
    """A private directory, for the block. It also removes those of processes that were killed."""
    while True:
        draft = Path(tempfile.mkdtemp(prefix=_own_prefix(), dir=directory))
        try:
            with _lock(draft):
                if draft.exists():  # or another process has taken it for abandoned, before it was locked
                    _sweep(directory)
                    yield draft
                    return
        finally:
            shutil.rmtree(draft, ignore_errors=True)


@contextmanager
def replacing(path: Path) -> Iterator[BinaryIO]:
    """A private file, which takes that one's place at once if the block ends well."""
    with draft_in(path.parent) as draft:
        with (draft / path.name).open("wb") as file:
            yield file
        durable.rename(_seal(draft / path.name), path, is_synced=True)


def publish(draft: Path, patterns: Iterable[str], turn: Path) -> None:
    """Moves a draft's files beside it, in place of all that match the patterns.

    No old file ever stands beside a new one, and an error or an interrupt puts the old ones back. Processes
    take turns by a lock in `turn`, a run's directory, which other users must be unable to open.
    """
    directory, new = draft.parent, [_seal(file) for file in draft.iterdir()]
    aside = Path(tempfile.mkdtemp(dir=draft))
    with _lock(_lock_file(turn)):
        old = {file for pattern in patterns for file in directory.glob(pattern) if not file.is_dir()}
        moves = [(file, aside / file.name) for file in old] + [(file, directory / file.name) for file in new]
        try:
            for source, target in moves:
                source.replace(target)
            durable.sync_folder(directory)
        except BaseException:
            for source, target in reversed(moves):
                if not os.path.lexists(source):
                    target.replace(source)
            raise


def _seal(file: Path) -> Path:
    file.chmod(0o600)
    durable.sync(file)
    return file


def _lock_file(run_directory: Path) -> Path:
    """On NFS a folder's lock holds on one machine only. That must do in a run that cannot be written."""
    settings = run_directory / "run.toml"
    return settings if os.access(settings, os.W_OK) else run_directory


def _own_prefix() -> str:
    return f"{PREFIX}{socket.gethostname()}@"


def _sweep(directory: Path) -> None:
    for draft in directory.glob(f"{PREFIX}*"):
        with suppress(OSError):
            if (found := draft.lstat()).st_uid != os.geteuid():
                continue
            with _lock(draft, fcntl.LOCK_NB) as is_free:
                is_dead = is_free and draft.name.startswith(_own_prefix())
                if is_dead or time.time() - found.st_mtime > ABANDONED_S:
                    shutil.rmtree(draft) if draft.is_dir() else draft.unlink()


@contextmanager
def _lock(path: Path, flags: int = 0) -> Iterator[bool | None]:
    """False if another process has it, or it is gone. None if its file system has no locks."""
    try:
        # NFS gives this lock only on a file that is open for writing, which a folder cannot be.
        descriptor = os.open(path, (os.O_RDONLY if path.is_dir() else os.O_RDWR) | os.O_NONBLOCK)
    except FileNotFoundError:
        yield False
        return
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | flags)
            is_held: bool | None = os.path.samestat(os.fstat(descriptor), path.stat())
        except (BlockingIOError, FileNotFoundError):
            is_held = False
        except OSError:
            is_held = None
        yield is_held
    finally:
        os.close(descriptor)
