"""Nested Python state as JSON, with its tensors set aside. Nothing is pickled.

None, booleans, integers, strings and finite floats stand for themselves. Anything else is a list
`[tag, payload]`. What is code rather than state, such as a schedule's lambda, is *local*: it is not
written, and a reader takes its own from the same place in a state of the same shape.
"""

import math
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable
from enum import Enum
from typing import Any

import numpy as np

from headrace.core.errors import HeadraceError

LOCAL = ["local", None]
ABSENT = object()

_PLAIN = frozenset({type(None), bool, int, str})
_MAPPINGS: dict[str, type] = {"counter": Counter, "ordered": OrderedDict, "dict": dict}
_SEQUENCES: dict[str, type] = {"list": list, "tuple": tuple, "set": set, "frozenset": frozenset}


def encode(value: Any, other: Callable[[Any], Any], *, canonical: bool = False) -> Any:
    """`other` gives the node for a value that only the caller knows, or None.

    With `canonical`, the order in which a dictionary was filled makes no difference.
    """

    def node(value: Any) -> Any:
        kind = type(value)
        if kind in _PLAIN:
            return value
        if kind is float:
            return value if math.isfinite(value) else ["float", repr(value)]
        if kind is list:  # this and the next are only short cuts, for what a digest meets most often
            return ["list", [item if type(item) in _PLAIN else node(item) for item in value]]
        if kind is dict and canonical:
            keys = sorted(value, key=repr)
            return ["dict", [[key if type(key) in _PLAIN else node(key), node(value[key])] for key in keys]]
        if (known := other(value)) is not None:
            return known
        if isinstance(value, dict):
            tag = "dict" if canonical else next(t for t, base in _MAPPINGS.items() if isinstance(value, base))
            keys = sorted(value, key=repr) if canonical else list(value)
            return [tag, [[node(key), node(value[key])] for key in keys]]
        for tag, base in _SEQUENCES.items():
            if isinstance(value, base):
                items: Any = sorted(value, key=repr) if isinstance(value, set | frozenset) else value
                return [tag, [node(item) for item in items]]
        if isinstance(value, np.ndarray | np.generic) and value.dtype.kind in "biufcSU":
            shape = value.shape if isinstance(value, np.ndarray) else None
            return ["numpy", [value.dtype.str, shape, value.tobytes().hex()]]
        if kind is deque:
            return ["deque", [value.maxlen, [node(item) for item in value]]]
        if kind is range:
            return ["range", [value.start, value.stop, value.step]]
        if kind is complex:
            return ["complex", repr(value)]
        if kind is bytes:
            return ["bytes", value.hex()]
        if callable(value) or isinstance(value, Enum):
            return LOCAL
        raise HeadraceError(
            f"A {kind.__name__} in the state_dict of the model, optimizer or scheduler cannot be saved "
            "without pickling: keep only tensors, numbers, strings and containers of them there."
        )

    return node(value)


def decode(tree: Any, other: Callable[[str, Any, Any], Any], like: Any = ABSENT) -> Any:
    """Local values come from `like`. Where it has none, a dictionary omits them and a list holds None.

    `other` makes the caller's own kinds of value, from a tag, a payload and what `like` has in that place.
    A tree that `encode` did not make may raise any of ValueError, TypeError and LookupError.
    """
    if not isinstance(tree, list):
        return tree
    tag, payload = tree
    if tag in _MAPPINGS:
        mapping = defaultdict(like.default_factory) if isinstance(like, defaultdict) else _MAPPINGS[tag]()
        for key_node, value_node in payload:
            key = decode(key_node, other)
            value = decode(value_node, other, like.get(key, ABSENT) if isinstance(like, dict) else ABSENT)
            if value is not ABSENT:
                mapping[key] = value
        return mapping
    if tag in _SEQUENCES:
        alike = dict(enumerate(like)) if isinstance(like, list | tuple) else {}
        items = (decode(item, other, alike.get(i, ABSENT)) for i, item in enumerate(payload))
        return _SEQUENCES[tag](None if item is ABSENT else item for item in items)
    match tag:
        case "local":
            return like
        case "float":
            return float(payload)
        case "complex":
            return complex(payload)
        case "bytes":
            return bytes.fromhex(payload)
        case "range":
            return range(*payload)
        case "deque":
            return deque((decode(item, other) for item in payload[1]), payload[0])
        case "numpy":
            dtype, shape, text = payload
            array = np.frombuffer(bytearray.fromhex(text), np.dtype(dtype))
            return array[0] if shape is None else array.reshape(shape)
    return other(tag, payload, like)
