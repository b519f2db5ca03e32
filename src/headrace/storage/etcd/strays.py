"""Sets aside the files of another time that a backup, copied over a member's directory, has left in it.

A copy replaces the files that have the same name, among them the custody note, which names the log's last
file. etcd makes each such file at a fixed size, and outgrows that before it begins the next. So one that
still has that size was the last of its time, and no file follows it.
"""

import contextlib
import logging
from pathlib import Path

from headrace.storage.etcd.wal import LogExtent, read_log, whole_extent

log = logging.getLogger(__name__)

LOG_FILE_BYTES = 64_000_000
SET_ASIDE = "strays"


def set_aside_strays(data: Path, noted: LogExtent) -> None:
    """Call it only while etcd is not running."""
    with contextlib.suppress(OSError, ValueError):  # etcd will say what is wrong
        files, last = sorted(data.glob("member/wal/*.wal")), data / "member/wal" / noted.file
        ends = [path for path in files if _is_unfinished(path)]
        if last not in ends:
            return
        earlier_end = max((path.name for path in ends if path < last), default="")
        _set_aside(data, [path for path in files if not earlier_end < path.name <= last.name])
        # etcd keeps only the snapshots with the highest names, so later ones would push out its own.
        if (end := read_log(data)) and whole_extent(data) >= noted:
            snapshots = data.glob("member/snap/*.snap")
            _set_aside(data, [path for path in snapshots if _position_of(path) > end[:2]])


def _is_unfinished(path: Path) -> bool:
    with path.open("rb") as file:
        file.seek(LOG_FILE_BYTES - 64)
        return file.read(65) == bytes(64)


def _position_of(snapshot: Path) -> tuple[int, ...]:
    """Its term and index."""
    return tuple(int(number, 16) for number in snapshot.stem.split("-"))


def _set_aside(data: Path, paths: list[Path]) -> None:
    for path in paths:
        log.warning("etcd's %s is of another time than the rest, and is set aside", path.name)
        (data / SET_ASIDE).mkdir(mode=0o700, exist_ok=True)
        path.replace(data / SET_ASIDE / path.name)
