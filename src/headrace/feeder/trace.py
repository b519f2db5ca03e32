"""The one thing that a feeder leaves on disk: its id, for the next feeder of its node.

One that dies before it has reached a keeper is in no record, and neither are its ranks' puts. Its successor
tells the ledger that it existed, so that those ranks get an open range.
"""

import logging
import os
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
    return int(before) if before.strip().isdigit() and int(before) < 2**63 else 0
