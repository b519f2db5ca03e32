"""A feeder's id on disk, which lets the ledger learn of a feeder that died before it reached a keeper.

It is read by the next feeder of its node and by the ledger's readers.

A feeder that dies so early is in no record, and neither are its ranks' puts. Its successor
tells the ledger that it existed, so that starts on its node are in doubt. If no successor ever does, a
reader who shares the run directory with that node still finds it.

One that exits in order with no rank served adds its predecessor's id, which readers then take in its place.
"""

import logging
import os
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote, unquote

log = logging.getLogger(__name__)

LINE_BYTES = 20


def swap_trace(directory: Path, node: str, feeder: int) -> int:
    """Returns the id of the node's last feeder, or 0. No failure here may keep a feeder from its work."""
    path, before = _path(directory, node), b""
    try:
        path.parent.mkdir(exist_ok=True)
        with open(os.open(path, os.O_RDWR | os.O_CREAT, 0o644), "r+b", buffering=0) as file:
            before = file.read(LINE_BYTES)
            file.seek(0)
            file.write(b"%019d\n" % feeder)
            file.truncate()
            os.fsync(file)
    except OSError as error:
        log.warning(
            "Cannot write %s (%s): a crash before a keeper answers may go unreported.", path, error.strerror
        )
    return _feeder_in(before)


def note_idle(directory: Path, node: str, predecessor: int) -> None:
    """Call it while the node's socket is still held, so that no successor has written yet."""
    with suppress(OSError), _path(directory, node).open("r+b") as file:
        file.seek(LINE_BYTES)
        file.write(b"%019d\n" % predecessor)


def traced_feeders(directory: Path) -> dict[int, str]:
    """The last feeder of each node whose trace can be read here, with that node's name."""
    feeders = {}
    for path in directory.glob("logs/*.feeder"):
        with suppress(OSError), open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb", buffering=0) as file:
            trace = file.read(2 * LINE_BYTES) or b""
            line = trace[LINE_BYTES:] if len(trace) == 2 * LINE_BYTES else trace[:LINE_BYTES]
            if feeder := _feeder_in(line):
                feeders[feeder] = unquote(path.stem)
    return feeders


def _path(directory: Path, node: str) -> Path:
    return directory / "logs" / f"{quote(node, safe='')}.feeder"


def _feeder_in(trace: bytes) -> int:
    return int(trace) if trace.strip().isdigit() and int(trace) < 2**63 else 0
