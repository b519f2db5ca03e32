"""Keeps the machine's other users out of a run's files, and their files out of its processes.

It is a module of its own because launchers, roles and the exports all keep these rules.

A run's directory holds commands for its launcher, and is found by its path again and again. So it is only as
safe as every folder and link on the way to it: whoever can rename one of those can put another in its place.
"""

import grp
import os
import pwd
import shlex
import stat
from collections.abc import Iterator
from pathlib import Path

from headrace.core import durable
from headrace.core.errors import HeadraceError
from headrace.core.handlers import tolerating

# `python -m` looks for every module in the working directory first, where others may be able to write. Our
# own processes have this against it. Any value would do, and this one tells it from the user's.
SAFE_PATH = {"PYTHONSAFEPATH": "headrace"}

OPEN_TO_OTHERS = stat.S_IRWXG | stat.S_IRWXO
WRITABLE_BY_OTHERS = stat.S_IWGRP | stat.S_IWOTH
OTHERS_ENTER = stat.S_IXGRP | stat.S_IXOTH
TRUST_VARIABLE = "HEADRACE_TRUSTED_FOLDERS"
MOST_LINKS = 40  # as in the kernel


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
    check_parents(directory)
    try:
        for parent in reversed(directory.parents):
            if not parent.exists():  # whoever may write there could put another directory in this one's place
                durable.make_folder(parent, 0o755)
        if not directory.is_dir():
            durable.make_folder(directory, 0o700)
        check_parents(directory)  # somebody may have been quicker
        if (facts := directory.stat()).st_uid != os.geteuid():
            raise _anothers(directory)
        if facts.st_mode & WRITABLE_BY_OTHERS and not _close_if_empty(directory, stat.S_IMODE(facts.st_mode)):
            raise _open(directory)
        if facts.st_mode & OPEN_TO_OTHERS:
            directory.chmod(stat.S_IMODE(facts.st_mode) & ~OPEN_TO_OTHERS)
    except OSError as error:
        raise HeadraceError(f"Cannot write in {directory} ({error.strerror}): choose another path.") from None


def check_directory(directory: Path, *names: str) -> None:
    """Refuses one that another user could replace or write in, or whose files of those names they could edit.

    It changes nothing, and leaves what is missing for the caller to find.
    """
    check_parents(directory)
    with tolerating(OSError):
        if _is_trusted(directory):
            return
        if _is_a_stranger(directory.stat().st_uid):
            raise _anothers(directory)
        if is_in_reach(directory) and any(others_may_write(directory / name) for name in ("", *names)):
            raise _open(directory)


def check_parents(path: Path) -> None:
    """Refuses a path that another user could make lead elsewhere, as far as it exists."""
    with tolerating(OSError):
        for folder, name in _lookups(path.absolute()):
            if (danger := _danger_in(folder, name)) and not _is_trusted(folder):
                raise HeadraceError(
                    f"Other users may replace {path}, since {danger}. If you trust all who may write there, "
                    f"`export {TRUST_VARIABLE}={shlex.quote(':'.join([*_trusted(), str(folder)]))}`."
                )


def is_in_reach(folder: Path) -> bool:
    """False if it, or a folder above it, lets no other user in."""
    real = Path(os.path.realpath(folder))
    above = map(os.stat, (real, *real.parents))
    return all(facts.st_mode & OTHERS_ENTER or _is_a_stranger(facts.st_uid) for facts in above)


def others_may_write(path: Path) -> bool:
    facts = path.stat()
    if _is_a_stranger(facts.st_uid) or facts.st_mode & stat.S_IWOTH:
        return True
    return bool(facts.st_mode & stat.S_IWGRP) and not _has_private_group(path, facts.st_gid)


def _lookups(path: Path, links_left: int = MOST_LINKS) -> Iterator[tuple[Path, str]]:
    """Each folder that the kernel looks in on its way to `path`, with the name that it looks for.

    The nearest comes first, as trust in that covers those above it.
    """
    for step in (path, *path.parents):
        if step.name not in ("", "..") and step.parent.is_dir():
            folder = Path(os.path.realpath(step.parent))
            if step.is_symlink() and links_left and step.exists():
                yield from _lookups(folder / step.readlink(), links_left - 1)
            yield folder, step.name


def _danger_in(folder: Path, name: str) -> str:
    """Why another user could rename that entry of the folder, with the cure; empty if none could."""
    facts, entry = folder.stat(), folder / name
    if not others_may_write(folder) or not is_in_reach(folder):
        return ""
    if _is_a_stranger(facts.st_uid):
        return f"{folder} belongs to another user: choose another path"
    if not facts.st_mode & stat.S_ISVTX:
        command = f"chmod +t {shlex.quote(str(folder))}"
        return f"they may rename what is in {folder}: choose another path, or have its owner run `{command}`"
    if os.path.lexists(entry) and _is_a_stranger(entry.lstat().st_uid):
        return f"{entry} belongs to another user: choose another path, or `chown` it"
    return ""


def _is_a_stranger(user: int) -> bool:
    """In a container with no root of its own, root's files show the owner that stands for all it lacks."""
    if user in (0, os.geteuid()):
        return False
    with tolerating(OSError):
        if user == int(Path("/proc/sys/kernel/overflowuid").read_text()):
            rows = (map(int, row.split()) for row in Path("/proc/self/uid_map").read_text().splitlines())
            return any(first <= user < first + count for first, _, count in rows)
    return True


def _has_private_group(path: Path, group_id: int) -> bool:
    """Most distributions give each user a group of their own, and a umask that lets that group write."""
    with tolerating(OSError):
        os.getxattr(path, "system.posix_acl_access")
        return False  # the group's bits then stand for others too
    try:
        user, group = pwd.getpwuid(os.geteuid()), grp.getgrgid(group_id)
    except KeyError:
        return False
    is_own = (group.gr_gid, group.gr_name) == (user.pw_gid, user.pw_name)
    return (is_own or group.gr_name == "root") and {*group.gr_mem} <= {user.pw_name, "root"}


def _trusted() -> list[str]:
    return [each for each in os.environ.get(TRUST_VARIABLE, "").split(":") if each]


def _is_trusted(folder: Path) -> bool:
    """Trust in a folder is trust in those above it, whose owners could replace it."""
    return any(Path(os.path.realpath(each)).is_relative_to(os.path.realpath(folder)) for each in _trusted())


def _anothers(directory: Path) -> HeadraceError:
    return HeadraceError(
        f"{directory} belongs to another user, who could read the model: choose another path or, "
        f"if you trust what it holds, run `chown -R {os.geteuid()} {shlex.quote(str(directory))}`."
    )


def _open(directory: Path) -> HeadraceError:
    return HeadraceError(
        f"Other users may write in {directory}, and so could read the model: choose another path or, "
        f"if you trust what it holds, run `chmod 700 {shlex.quote(str(directory))}`."
    )


def _close_if_empty(directory: Path, mode: int) -> bool:
    if any(directory.iterdir()):
        return False
    directory.chmod(mode & ~OPEN_TO_OTHERS)
    if is_taken := any(directory.iterdir()):  # somebody was quicker, so it must be refused next time too
        directory.chmod(mode)
    return not is_taken
