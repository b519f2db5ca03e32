"""The C library behind the Python producer's interface, so that the same tests run on both.

It only translates. It copies no values and checks nothing, beyond what C's types could not even express.
"""

import ctypes as c
import json
import operator
import os
import time
from functools import cache

import numpy as np

from headrace import HeadraceError, Ragged

ABI, BAD_ARGUMENT, FINISHED, ABORTED, WHOLE = 6, 1, 1, 2, 2
REASONS = ("deadline", "ring_full", "run_ended", "keep_rate")
Axes = c.c_int64 * 8
UNPLACED = 3


def words(*names):
    return [(name, c.c_int64) for name in names]


class Field(c.Structure):
    _fields_ = (
        *[("name", c.c_char_p), ("dtype", c.c_char_p), ("data", c.c_void_p), *words("ndim"), ("shape", Axes)],
        *[("strides", c.POINTER(c.c_int64)), ("offsets", c.c_void_p), *words("samples")],
    )


class Declaration(c.Structure):
    _fields_ = (
        *words("mesh_axes"),
        *[(name, Axes) for name in ("tile", "halo", "ghosts", "periodic", "origin")],
        *words("bunch", "target_after"),
        ("attributes", c.c_char_p),
        ("match", c.c_char_p),
        ("axes", c.POINTER(c.c_int64)),
        *words("targets", "edge"),
        ("domain", Axes),
        *words("coarsen"),
        *[("shared", c.c_char_p), *words("max_weight"), ("particles", c.c_char_p), *words("cells_reversed")],
    )


class Receipt(c.Structure):
    _fields_ = words("rank", "incarnation", "step", "offered", "kept", *REASONS, *"abcd", "first")

    @property
    def dropped(self):
        return {reason: count for reason in REASONS if (count := getattr(self, reason))}

    @property
    def staged(self):
        return self.producer.library.headrace_staged(self.producer.handle, c.byref(self))

    def indices(self, reason=None):
        lo = {None: 0, "keep_rate": self.offered - self.keep_rate}.get(reason, self.kept)
        index = self.producer.library.headrace_index
        priorities = range(lo, lo + getattr(self, reason or "kept"))
        return np.array(
            sorted(index(c.byref(self), c.c_int64(priority)) for priority in priorities), np.int64
        )


@cache
def load(path):
    library = c.CDLL(path)
    library.headrace_message.restype = c.c_char_p
    library.headrace_member.restype = c.c_int64
    library.headrace_staged.restype = c.c_bool
    library.headrace_index.restype = library.headrace_incarnation.restype = c.c_int64
    return library


def text(value):
    return None if value is None else os.fsencode(value)


class NativeProducer:
    def __init__(self, library, run=None, *, rank=-1, node=None, abi=ABI, member=-1):
        self.library, self.handle = load(os.fspath(library)), c.c_void_p()
        who = c.c_int64(member), c.c_int64(rank), text(node)
        self._check(self.library.headrace_open_member_abi(abi, c.byref(self.handle), text(run), *who))
        self.member = self.library.headrace_member(self.handle)

    @property
    def incarnation(self):
        return self.library.headrace_incarnation(self.handle)

    def reserve(self, nbytes):
        self._check(self.library.headrace_reserve(self.handle, c.c_int64(nbytes)))

    def declare(
        self, kind, *, tile=(), origin=None, bunch=None, target_after=None, match=None, attributes=None,
        axes=None, targets=None, edge=None, whole=False, coarsen=0, shared=(), max_weight=0, particles=None,
        **per_axis,
    ):  # fmt: skip
        declared = Declaration(len(tile), Axes(*tile), bunch=bunch or 0, target_after=target_after or 0)
        declared.coarsen, declared.max_weight = coarsen, max_weight
        declared.shared = ",".join(shared).encode() or None
        declared.particles = ",".join(map("/".join, (particles or {}).items())).encode() or None
        declared.match = None if match is None else match.encode()
        declared.targets, declared.edge = targets or 0, {None: 0, "repeat": 1}.get(edge, -1)
        if axes is not None:
            declared.axes = Axes(*np.atleast_1d(axes))
        declared.origin = Axes(*np.atleast_1d(origin or 0))
        for name, value in per_axis.items():
            setattr(declared, name, Axes(*map(int, value if np.ndim(value) else [value] * (len(tile) or 1))))
        word = WHOLE if whole else UNPLACED if origin is None else 1
        declared.periodic = Axes(*(word * flag for flag in declared.periodic))
        if attributes is not None:
            declared.attributes = (
                attributes if isinstance(attributes, bytes) else json.dumps(attributes).encode()
            )
        self._check(self.library.headrace_declare(self.handle, text(kind), c.byref(declared)))

    def forget(self, first, last):
        self._check(self.library.headrace_forget(self.handle, c.c_int64(first), c.c_int64(last)))

    def wants(self, step, kind=None):
        answer = c.c_bool()
        self._check(self.library.headrace_wants(self.handle, c.c_int64(step), text(kind), c.byref(answer)))
        return answer.value

    def put(self, step, kind=None, origin=None, part=None, **values):
        for species in [name for name, value in values.items() if isinstance(value, dict)]:
            values |= {f"{species}/{name}": rows for name, rows in values.pop(species).items()}
        alive, receipt = [], Receipt()
        fields = (Field * len(values))(*(_field(name, value, alive) for name, value in values.items()))
        step = c.c_int64(operator.index(step))
        rest = fields, len(fields), c.byref(receipt)
        began = time.thread_time()
        if part is not None:
            where = (None, 0) if origin is None else (Axes(*np.atleast_1d(origin)), np.size(origin))
            which = step, text(kind), c.c_int64(part)
            self._check(self.library.headrace_put_part(self.handle, *which, *where, *rest))
        elif origin is None:
            self._check(self.library.headrace_put(self.handle, step, text(kind), *rest))
        else:
            where = Axes(*np.atleast_1d(origin)), np.size(origin)
            self._check(self.library.headrace_put_at(self.handle, step, text(kind), *where, *rest))
        receipt.library_s = time.thread_time() - began  # without this class's own work on the arguments
        receipt.kind, receipt.producer = kind or "default", self
        return receipt

    def put_boxes(self, step, kind, origins, part=-1, **values):
        origins, alive = np.array(origins, np.int64), []
        fields = (Field * len(values))(*(_field(name, value, alive) for name, value in values.items()))
        receipts = (Receipt * len(origins))()
        which = c.c_int64(step), text(kind), c.c_int64(part), c.c_int64(len(origins))
        where = origins.ctypes, origins.shape[1]
        self._check(
            self.library.headrace_put_boxes(self.handle, *which, *where, fields, len(fields), receipts)
        )
        for receipt in (receipts := list(receipts)):
            receipt.kind, receipt.producer = kind, self
        return receipts

    def close(self, how=FINISHED):
        self._check(self.library.headrace_close(self.handle, how))

    def __enter__(self):
        return self

    def __exit__(self, kind, error, trace):
        self.close(ABORTED if kind else FINISHED)

    def __del__(self):
        self.library.headrace_free(self.handle)

    def _check(self, status):
        if status:
            message = self.library.headrace_message().decode(errors="replace")
            raise (ValueError if status == BAD_ARGUMENT else HeadraceError)(message)


def _field(name, value, alive):
    array = np.asarray(value.values if isinstance(value, Ragged) else value)
    field = Field(text(name), array.dtype.str.encode(), array.ctypes.data, array.ndim, Axes(*array.shape))
    if not array.flags.c_contiguous:
        field.strides = Axes(*array.strides)
    if isinstance(value, Ragged):
        offsets = np.asarray(value.offsets).astype(np.int64, order="C", casting="safe", copy=False)
        field.offsets, field.samples = offsets.ctypes.data, len(offsets) - 1
        alive.append(offsets)
    alive += [array, field]
    return field
