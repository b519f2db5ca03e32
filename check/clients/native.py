"""The C library behind the calls of `headrace.Producer`, written from headrace.h."""

import ctypes
import json
import shutil
import subprocess
from ctypes import POINTER, byref, c_char_p, c_int64, c_void_p
from pathlib import Path
from typing import Any

import numpy as np

import headrace

ABI, FINISHED = 6, 1
REASONS = ("deadline", "ring_full", "run_ended", "keep_rate")
Axes = c_int64 * 8


def buildable() -> bool:
    return all(map(shutil.which, ("cmake", "cc")))


def build(directory: Path) -> Path:
    """As the guide says. Returns the shared library."""
    source = Path(__file__).parents[2] / "clients"
    for arguments in (
        ["-S", source, "-B", directory, "-DHEADRACE_FORTRAN=OFF"],
        ["--build", directory, "-j4"],
    ):
        subprocess.run(["cmake", *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)
    return next(directory.rglob("libheadrace.so"))


def load(path: str) -> ctypes.CDLL:
    library = ctypes.CDLL(path)
    library.headrace_message.restype = c_char_p
    library.headrace_staged.restype = ctypes.c_bool
    library.headrace_index.restype = c_int64
    return library


class Field(ctypes.Structure):
    _fields_ = (
        ("name", c_char_p),
        ("dtype", c_char_p),
        ("data", c_void_p),
        ("ndim", c_int64),
        ("shape", Axes),
        ("strides", POINTER(c_int64)),
        ("offsets", POINTER(c_int64)),
        ("samples", c_int64),
    )

    @classmethod
    def of(cls, name: str, array: Any) -> "Field":
        offsets, samples = None, 0
        if isinstance(array, headrace.Ragged):
            offsets, samples = array.offsets.ctypes.data_as(POINTER(c_int64)), len(array.offsets) - 1
            array = array.values
        layout = array.ndim, Axes(*array.shape), Axes(*array.strides)
        return cls(name.encode(), array.dtype.str.encode(), array.ctypes.data, *layout, offsets, samples)


class Declaration(ctypes.Structure):
    _fields_ = (
        ("mesh_axes", c_int64),
        *((name, Axes) for name in ("tile", "halo", "ghosts", "periodic", "origin")),
        ("bunch", c_int64),
        ("target_after", c_int64),
        ("attributes", c_char_p),
        ("match", c_char_p),
        ("axes", POINTER(c_int64)),
        ("targets", c_int64),
        ("edge", c_int64),
        ("domain", Axes),
        ("coarsen", c_int64),
        ("shared", c_char_p),
        ("max_weight", c_int64),
        ("particles", c_char_p),
        ("cells_reversed", c_int64),
    )


class Receipt(ctypes.Structure):
    _fields_ = tuple(
        (name, c_int64)
        for name in (
            *("rank", "incarnation", "step", "offered", "kept"),
            *(f"dropped_{reason}" for reason in REASONS),
            *("start", "stride", "serial", "slot", "first"),
        )
    )
    producer: "Producer"
    kind: str

    @property
    def dropped(self) -> dict[str, int]:
        return {reason: count for reason in REASONS if (count := getattr(self, f"dropped_{reason}"))}

    @property
    def staged(self) -> bool:
        return bool(self.producer.library.headrace_staged(self.producer.handle, byref(self)))

    def indices(self, reason: str | None = None) -> np.ndarray:
        shed_from = self.offered - self.dropped_keep_rate
        ranges = {None: range(self.kept), "keep_rate": range(shed_from, self.offered)}
        index = self.producer.library.headrace_index
        tickets = ranges.get(reason, range(self.kept, shed_from))
        return np.array([index(byref(self), c_int64(ticket)) for ticket in tickets], np.int64)


class Producer:
    def __init__(self, library: ctypes.CDLL, rank: int) -> None:
        self.library, self.handle = library, c_void_p()
        self._check(library.headrace_open_abi(ABI, byref(self.handle), None, c_int64(rank), None))

    def _check(self, status: int) -> None:
        if status:
            raise ValueError(f"status {status}: {self.library.headrace_message().decode()}")

    def declare(
        self,
        kind: str,
        *,
        attributes: object = None,
        axes: tuple[int, ...] = (),
        match: str = "",
        **rules: Any,
    ) -> None:
        if rules.pop("whole", False):
            rules["periodic"] = tuple(2 * flag for flag in rules["periodic"])  # HEADRACE_WHOLE
        if isinstance(halo := rules.get("halo"), int):
            rules["halo"] = (halo,) * len(rules["tile"])
        declaration = Declaration(
            edge=rules.pop("edge", None) == "repeat",
            mesh_axes=len(rules.get("tile", ())),
            attributes=attributes and json.dumps(attributes).encode(),
            axes=Axes(*axes) if axes else None,
            match=match.encode() or None,
            shared=",".join(rules.pop("shared", ())).encode() or None,
            particles=",".join(map("/".join, rules.pop("particles", {}).items())).encode() or None,
            **{name: rule for name, rule in rules.items() if rule is not None},
        )
        self._check(self.library.headrace_declare(self.handle, kind.encode(), byref(declaration)))

    def wants(self, step: int, kind: str) -> bool:
        answer = ctypes.c_bool()
        self._check(self.library.headrace_wants(self.handle, c_int64(step), kind.encode(), byref(answer)))
        return answer.value

    def put(self, step: int, *, kind: str, origin: tuple[int, ...] = (), **arrays: Any) -> Receipt:
        arrays = {name: np.asarray(each) if np.isscalar(each) else each for name, each in arrays.items()}
        fields = (Field * len(arrays))(*(Field.of(name, array) for name, array in arrays.items()))
        receipt = Receipt()
        receipt.producer, receipt.kind = self, kind
        arguments = c_int64(step), kind.encode(), fields, len(fields), byref(receipt)
        if origin:
            at = Axes(*origin), len(origin)
            self._check(self.library.headrace_put_at(self.handle, *arguments[:2], *at, *arguments[2:]))
        else:
            self._check(self.library.headrace_put(self.handle, *arguments))
        return receipt

    def close(self) -> None:
        self._check(self.library.headrace_close(self.handle, FINISHED))
