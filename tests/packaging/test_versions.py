"""A message or a stored record changes only with its version number, or two commits would mix in a run."""

import hashlib
from enum import Enum

import msgspec
import pytest
from msgspec import inspect

from headrace.core.messages import all_messages
from headrace.core.settings.run import FixedSettings
from headrace.core.stored.archive import Manifest
from headrace.core.stored.records import CommitPointer, DecidedVersion, Row, Segment
from headrace.ledger.fold import Events, Summary
from headrace.ledger.step_index import StepIndex
from headrace.protocol.log.log_state import FinalAttendance, LogState
from headrace.storage.identity import FORMAT, HighWaterMark, Identity
from headrace.transport.handshake import PROTOCOL

STORED = [
    *(CommitPointer, DecidedVersion, Segment, Row, LogState, FinalAttendance),
    *(Manifest, StepIndex, Summary, Events, FixedSettings, Identity, HighWaterMark),
]
# Add a line, and change none: each number that has been released stands for one form.
MESSAGES = {
    4: "710419e1efd13d70",
    5: "338934fb017a91bc",
    6: "08fdec9b47fe0767",
    7: "ccda6008ab890d0b",
    8: "1359f0e446e8c86e",
    9: "e4bb0f771f20678d",
    10: "33d45f121bfa3654",
}

RECORDS = {
    3: "bb916638e1921fd7",
    4: "fc9552a35a0e217e",
    5: "7d9ae254c93b0a69",
    6: "9d1e23397c767302",
    7: "e9b6f03eba5084cc",
    8: "3bd83c4102efc863",
    9: "1cacd288512d2290",
}


def form(node, within=()):
    """What decides the bytes: the names, order and types of fields, but no class's name or module."""
    if isinstance(node, inspect.Field):
        return [node.encode_name, node.required, form(node.type, within)]
    if isinstance(node, inspect.Type):
        if (cls := getattr(node, "cls", None)) and cls in within:
            return within.index(cls)
        parts = {name: value for name, value in msgspec.structs.asdict(node).items() if name != "cls"}
        values = [each.value for each in cls] if cls and issubclass(cls, Enum) else None
        return [
            type(node).__name__,
            values,
            [[name, form(part, (*within, cls))] for name, part in parts.items()],
        ]
    return [form(each, within) for each in node] if isinstance(node, tuple) else repr(node)


def digest(kinds):
    forms = sorted(repr(form(inspect.type_info(kind))) for kind in kinds)
    return hashlib.sha256("".join(forms).encode()).hexdigest()[:16]


def test_the_messages_are_those_of_the_protocols_number():
    ours = [kind for kind in all_messages() if kind.__module__.startswith("headrace.")]
    number = int.from_bytes(PROTOCOL[-2:], "little")
    assert MESSAGES.get(number) == digest(ours), "raise PROTOCOL in transport/handshake.py, and add its line"


def test_the_stored_records_are_those_of_the_formats_number():
    assert RECORDS.get(FORMAT) == digest(STORED), (
        "raise FORMAT in core/stored/migrations.py, and add its line"
    )


@pytest.mark.parametrize(
    "fields",
    [[("a", int)], [("b", int), ("a", dict[int, int])], [("a", dict[int, tuple[int, int]]), ("b", int)]],
)
def test_a_change_of_a_field_changes_the_digest(fields):
    first = [("a", dict[int, int]), ("b", int)]
    digests = [
        digest([msgspec.defstruct(name, each)])
        for name, each in zip("ABC", (first, first, fields), strict=True)
    ]
    assert digests[0] == digests[1] != digests[2]
