"""Catching up: the updates that a stager missed, or a whole replica."""

from headrace.core.bounds import Name
from headrace.core.messages.base import Cargo, Message
from headrace.core.records import Decision


class WantUpdates(Message):
    first: int
    last: int


class LoggedUpdate(Cargo):
    decision: Decision


class WantSnapshot(Message):
    """A snapshot of at least this version. With -1, any trainer's untrained state, to be version 0."""

    version: int


class Snapshot(Cargo):
    """A replica's whole state, as safetensors. Also from stager to trainer, to load, and back."""

    version: int
    state: int


class Unavailable(Message):
    error: Name = ""  # from a keeper, if it will stay so until somebody steps in
