"""Keeps the machine's other users out of a run's files, and their files out of its processes.

It is a module of its own because launchers, roles and the exports all keep these rules.
"""

import os
import shlex
import stat
from pathlib import Path

from headrace.core.errors import HeadraceError

# `python -m` looks for every module in the working directory first, where others may be able to write. Our
# own processes have this against it. Any value would do, and this one tells it from the user's.
SAFE_PATH = {"PYTHONSAFEPATH": "headrace"}

OPEN_TO_OTHERS = stat.S_IRWXG | stat.S_IRWXO
WRITABLE_BY_OTHERS = stat.S_IWGRP | stat.S_IWOTH


def drop_safe_path() -> None:
    """For a process that starts the user's programs, which need their own directories on the path."""
    for name, value in SAFE_PATH.items():
        if os.environ.get(name) == value:
            del os.environ[name]


def make_private(directory: Path) -> None:
    """Makes the directory if need be, and closes it to everybody but its owner, whatever the umask.

    One in which others could have put something is refused: they might own a keeper's directory, or have
    changed the batch script. Only the user can tell.
    """
    try:
        for parent in reversed(directory.parents):
            if not parent.exists():  # whoever may write there could put another directory in this one's place
                parent.mkdir(mode=0o755, exist_ok=True)
        directory.mkdir(mode=0o700, exist_ok=True)
        facts, quoted = directory.stat(), shlex.quote(str(directory))
        if facts.st_uid != os.geteuid():
            raise HeadraceError(
                f"{directory} belongs to another user, who could read the model: choose another path or, "
                f"if you trust what it holds, run `chown -R {os.geteuid()} {quoted}`."
            )
        if facts.st_mode & WRITABLE_BY_OTHERS and not _close_if_empty(directory, stat.S_IMODE(facts.st_mode)):
            raise HeadraceError(
                f"Other users may write in {directory}, and so could read the model: choose another path or, "
                f"if you trust what it holds, run `chmod 700 {quoted}`."
            )
        if facts.st_mode & OPEN_TO_OTHERS:
            directory.chmod(stat.S_IMODE(facts.st_mode) & ~OPEN_TO_OTHERS)
    except OSError as error:
        raise HeadraceError(f"Cannot write in {directory} ({error.strerror}): choose another path.") from None


def _close_if_empty(directory: Path, mode: int) -> bool:
    if any(directory.iterdir()):
        return False
    directory.chmod(mode & ~OPEN_TO_OTHERS)
    if is_taken := any(directory.iterdir()):  # somebody was quicker, so it must be refused next time too
        directory.chmod(mode)
    return not is_taken
