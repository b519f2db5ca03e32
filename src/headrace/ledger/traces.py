"""The one thing that a feeder leaves on disk: its id, for the next feeder of its node and for readers.

One that dies before it has reached a keeper is in no record, and neither are its ranks' puts. Its successor
tells the ledger that it existed, so that those ranks get an open range. If no successor ever does, a reader
who shares the run directory with that node still finds it.
"""

import logging
import os
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote

log = logging.getLogger(__name__)


def swap_trace(directory: Path, node: str, feeder: int) -> int:
    """Returns the id of the node's last feeder, or 0. No failure here may keep a feeder from its work."""
    path, before = directory / "logs" / f"{quote(node, safe='')}.feeder", b""
    try:
        path.parent.mkdir(exist_ok=True)
        with open(os.open(path, os.O_RDWR | os.O_CREAT, 0o644), "r+b", buffering=0) as file:
            before = file.read(20)
            file.seek(0)
            file.write(b"%019d\n" % feeder)
            os.fsync(file)
    except OSError as error:
        log.warning(
            "Cannot write %s (%s): a crash before a keeper answers may go unreported.", path, error.strerror
        )
    return _feeder_in(before)


def traced_feeders(directory: Path) -> set[int]:
    """The last feeder of each node whose trace can be read here."""
    feeders = set()
    for path in directory.glob("logs/*.feeder"):
        with suppress(OSError), path.open("rb") as file:
            feeders.add(_feeder_in(file.read(20)))
    return feeders - {0}


def _feeder_in(trace: bytes) -> int:
    return int(trace) if trace.strip().isdigit() and int(trace) < 2**63 else 0
