"""What every message is. On the wire, its class's name comes first and then its fields, in order."""

from msgspec import Struct


class Message(Struct, array_like=True, tag=True):
    pass


class Cargo(Message):
    """A message with a payload, which the receiving link holds against `check`."""

    check: int  # columns.checksum of the payload


def all_messages() -> list[type[Message]]:
    return [kind for kind in (*Message.__subclasses__(), *Cargo.__subclasses__()) if kind is not Cargo]
