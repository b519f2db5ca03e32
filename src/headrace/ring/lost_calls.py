"""The note that a rank leaves of its calls of `forget`, if they may go with its ring before they are filed.

The node's next feeder reports them. So does the next leader, since the next job may have other nodes, and
every reader counts them meanwhile. A call that is reported twice changes nothing. Notes would grow with ranks
and starts, so a feeder removes its node's once it has filed all of their calls.

A node's notes are one file, with a line for each call. As in notes.py, it is never synced.
"""

import re
from collections.abc import Container, Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from headrace.core.settings.run import Run
from headrace.core.stored.forgetting import Recanted
from headrace.ring.notes import append_line, notes_path, read_note

SUFFIX = ".forgets"
_LINE = re.compile(rb"^" + rb"(-?\d{1,19}) " * 8 + rb"\.$", re.MULTILINE)


def leave_calls(run: Run, node: str | None, calls: Iterable[Recanted]) -> None:
    rows = ((*words, *attempt) for *words, attempt in msgspec.to_builtins(list(calls)))
    append_line(_path(run, node), b"\n".join(b"%d %d %d %d %d %d %d %d ." % row for row in rows))


def calls_of_node(run: Run, node: str | None) -> list[Recanted]:
    return _read(_path(run, node))


def forget_calls(run: Run, node: str | None, filed: Container[Recanted]) -> bool:
    """Returns False if the notes stay, since they have some other call."""
    if not all(call in filed for call in calls_of_node(run, node)):
        return False
    with suppress(OSError):
        _path(run, node).unlink()
    return True


def all_calls(directory: Path) -> list[Recanted]:
    """Those of every node that shares the directory."""
    return [call for path in notes_of_calls(directory) for call in _read(path)]


def notes_of_calls(directory: Path) -> list[Path]:
    return sorted(directory.glob(f"logs/*{SUFFIX}"))


def _path(run: Run, node: str | None) -> Path:
    return notes_path(run, node).with_suffix(SUFFIX)


def _read(path: Path) -> list[Recanted]:
    calls = []
    for line in dict.fromkeys(_LINE.findall(read_note(path))):
        words = [int(word) for word in line]
        try:
            calls.append(msgspec.convert([*words[:5], words[5:]], Recanted))
        except msgspec.ValidationError:  # it is damaged
            continue
    return calls
