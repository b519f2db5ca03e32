"""The orders of `headrace forget`, as files in the run's directory. Each keeper that takes charge reads them,
so an order needs no keeper to be up."""

from pathlib import Path

import msgspec

from headrace.core import durable
from headrace.core.columns import checksum
from headrace.core.drafts import replacing
from headrace.core.errors import HeadraceError
from headrace.core.stored.forgetting import Forgetting

FOLDER, SUFFIX = "forget", ".order"


def _name(order: Forgetting, content: bytes) -> str:
    return f"{order.first}-{order.last}.{checksum(content):016x}{SUFFIX}"


def write_note(directory: Path, order: Forgetting) -> None:
    content = msgspec.msgpack.encode(order)
    try:
        durable.make_folder(directory / FOLDER, 0o700)
        with replacing(directory / FOLDER / _name(order, content)) as file:
            file.write(content)
    except OSError as error:
        raise HeadraceError(
            f"Cannot write in {directory / FOLDER} ({error.strerror}): mend that, and try again."
        ) from None


def read_notes(directory: Path) -> list[Forgetting]:
    return [_read(path) for path in sorted((directory / FOLDER).glob(f"[0-9]*{SUFFIX}"))]


def _read(path: Path) -> Forgetting:
    try:
        order = msgspec.msgpack.decode(content := path.read_bytes(), type=Forgetting)
        if path.name == _name(order, content):
            return order
        trouble = "it is damaged"
    except (OSError, msgspec.MsgspecError) as error:
        trouble = str(error)
    raise HeadraceError(f"Cannot read {path} ({trouble}): delete it, and give that `headrace forget` again.")
