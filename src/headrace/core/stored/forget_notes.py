"""The orders of `headrace forget`, as files in the run's directory. Each keeper that takes charge reads them,
so an order needs no keeper to be up. Keepers may all read one copy of that directory, so each note has a
spare.
"""

from pathlib import Path

import msgspec

from headrace.core import durable
from headrace.core.columns import checksum
from headrace.core.errors import HeadraceError
from headrace.core.stored.forgetting import Forgetting

FOLDER, SUFFIX, SPARE = "forget", ".order", ".spare"


def _name(order: Forgetting, content: bytes) -> str:
    return f"{order.first}-{order.last}.{checksum(content):016x}{SUFFIX}"


def write_note(directory: Path, order: Forgetting) -> None:
    content = msgspec.msgpack.encode(order)
    try:
        durable.make_folder(directory / FOLDER, 0o700)
        path = directory / FOLDER / _name(order, content)
        for copy in path.with_suffix(SPARE), path:
            durable.write(copy, content)
    except OSError as error:
        raise HeadraceError(
            f"Cannot write in {directory / FOLDER} ({error.strerror}): mend that, and try again."
        ) from None


def read_notes(directory: Path) -> list[Forgetting]:
    return [_read(path) for path in sorted((directory / FOLDER).glob(f"[0-9]*{SUFFIX}"))]


def _read(path: Path) -> Forgetting:
    for copy in path.with_suffix(SPARE), path:
        try:
            order = msgspec.msgpack.decode(content := copy.read_bytes(), type=Forgetting)
            if path.name == _name(order, content):
                return order
            trouble = "it is damaged"
        except (OSError, ValueError, msgspec.MsgspecError) as error:
            trouble = str(error)
    raise HeadraceError(f"Cannot read {path} ({trouble}): delete it, and give that `headrace forget` again.")
