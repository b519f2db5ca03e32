"""A record that is stored as a list is known by its fields' places, which only a migration may move."""

import json
from pathlib import Path

import msgspec
from msgspec import inspect

from headrace.core.monitoring.metrics import MetricsHistory
from headrace.core.stored.migrations import FORMER_PLACES
from tests.packaging.test_versions import STORED


def places(node):
    """The name and the fields of each such record in a type."""
    if isinstance(node, inspect.NamedTupleType) or getattr(node, "array_like", False):
        yield node.cls.__name__, " ".join(field.name for field in node.fields)
    for part in msgspec.structs.astuple(node) if isinstance(node, inspect.Type | inspect.Field) else ():
        for each in part if isinstance(part, tuple) else [part]:
            yield from places(each)


PLACES = dict(each for kind in (*STORED, MetricsHistory) for each in places(inspect.type_info(kind)))


def test_no_field_of_an_earlier_format_is_read_as_another():
    for name, former in json.loads(Path(__file__).with_name("format-5-places.json").read_text()).items():
        read_as = FORMER_PLACES.get(name, PLACES.get(name, ""))
        pairs = zip(former.split(), read_as.split(), strict=False)
        assert all(now in (then, "-") for then, now in pairs), f'add "{name}": "{former}" to FORMER_PLACES'
