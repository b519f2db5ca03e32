"""Messages of the right types with a few senseless values, made from the protocol's own definitions."""

import math

from msgspec import inspect

from headrace.core.columns import checksum
from headrace.core.messages import Cargo
from headrace.core.stored.records import pack_rows
from tests.hostile.attacker import framed

# No string may look like host:port, or a role would look the name up.
PLAIN = {int: [0, 1, 1], float: [0.0, 0.5], str: ["ghost"], bytes: [b""], bool: [False, True]}
ABSURD = {
    int: [-1, -(2**63), 2**31 - 1, 2**40, 2**62, 2**64 - 1],
    float: [math.nan, math.inf, -math.inf, -1.0, 1e308, 5e-324],
    str: ["", "\0", "%s{}\n", "@", ":99999", "x" * 2_000_000],
    bytes: [b"\xff" * 9, b"[" * 5000, b'[["x","O",[],false]]', b'[["x","<f4",[1000000000000],true]]'],
    bool: [False, True],
}
LEAVES = {
    inspect.IntType: int,
    inspect.FloatType: float,
    inspect.StrType: str,
    inspect.BytesType: bytes,
    inspect.BoolType: bool,
    inspect.AnyType: float,
}


def absurd_message(kind, random):
    """Some have no senseless value at all, and are only out of place."""
    return _draw(inspect.type_info(kind), random, odds=random.choice([0, 0.05, 0.15, 0.4]))


def with_payload(message, random):
    if not isinstance(message, Cargo):
        return framed(message)
    payload = random.randbytes(random.choice([1, 4, 1000]))
    message.check = checksum(payload)
    return framed(message, payload)


def _draw(shape, random, odds):
    def draw(inner):
        return _draw(inner, random, odds)

    match shape:
        case inspect.StructType():
            values = {field.name: draw(field.type) for field in shape.fields}
            # Keepers file an event batch unopened; test_files.py has what a reader makes of a bad one.
            try:
                return shape.cls(**values | ({"rows": pack_rows([])} if "rows" in values else {}))
            except ValueError:  # it checks itself, but a sender need not
                return list(values.values()) if shape.array_like else values
        case inspect.ListType() | inspect.VarTupleType():
            return [draw(shape.item_type) for _ in range(random.randrange(3))]
        case inspect.TupleType():
            return [draw(item) for item in shape.item_types]
        case inspect.NamedTupleType():
            return shape.cls(*(draw(field.type) for field in shape.fields))
        case inspect.DictType():
            return {draw(shape.key_type): draw(shape.value_type) for _ in range(random.randrange(3))}
        case inspect.UnionType():
            return draw(random.choice(shape.types))
        case inspect.LiteralType():
            return random.choice(shape.values)
        case inspect.EnumType():
            return random.choice(list(shape.cls))
        case inspect.NoneType():
            return None
    return random.choice((ABSURD if random.random() < odds else PLAIN)[LEAVES[type(shape)]])
