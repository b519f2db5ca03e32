"""Turns one kind of a saved step into the `declare` and `put` that the live run made."""

import math
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import asdict

from headrace.bridge.arrays import Frame, Values, listed
from headrace.bridge.intake import Intake
from headrace.bridge.settings import Kind, RowShare
from headrace.core.errors import HeadraceError
from headrace.replay.settings import Declared
from headrace.ring import declaration
from headrace.ring.declaration import Declaration

AS_IN_DECLARE = ("tile", "halo", "ghosts", "periodic", "edge", "bunch", "target_after", "targets")


class ReadPut(NamedTuple):
    declared: Declaration
    fields: dict[str, Values]
    layout: tuple[int, ...] = ()

    @property
    def nbytes(self) -> int:
        return sum(values.nbytes for values in self.fields.values())

    @property
    def staged_bytes(self) -> float:
        """About what its samples take in a stager."""
        if not (cut := self.declared.cut):
            return self.nbytes
        sides = zip(cut.tile, cut.halo, strict=False)
        halo = math.prod(1 + 2 * halo / tile for tile, halo in sides)
        return self.nbytes * halo * (1 + (cut.targets or bool(cut.target_after)))


class AsBridge:
    def __init__(self, name: str, kind: Kind, share: RowShare) -> None:
        self._intake = Intake(name, kind, share)

    def read(self, frame: Frame) -> ReadPut | None:
        load = self._intake.read(frame)
        return load and ReadPut(load.declared, load.fields, (0, *load.layout))


class AsProducer:
    def __init__(self, name: str, kind: Kind, declared: Declared, share: RowShare) -> None:
        self._name, self._kind, self._declared, self._share = name, kind, declared, share
        if share.ranks > 1 and declared.domain is not True:
            raise HeadraceError(
                f"Several ranks would each put all of the kind {name!r}: replay it with one rank, give each "
                "its own files by {rank} in their name, or set `domain = true`."
            )

    def read(self, frame: Frame) -> ReadPut | None:
        kind = self._kind
        if not (arrays := frame.arrays(kind)):
            return None
        options = {key: getattr(kind, key) for key in AS_IN_DECLARE} | asdict(self._declared)
        options |= {"match": kind.matched_by, "domain": self._declared.domain or None}
        if isinstance(name := options["origin"], str):
            options["origin"] = np.atleast_1d(frame.scalar(name)).tolist()
        shape, rows = next(iter(arrays.values())).shape, None
        if options["domain"] is True:
            rows = self._share_domain(shape, options)
        fields = {
            name: each.read(np.arange(each.shape[0]) if rows is None else rows)
            for name, each in arrays.items()
        }
        for name in kind.scalars:
            fields[name] = np.asarray(frame.scalar(name))
            if fields[name].shape:
                raise ValueError(f"Name only single numbers in `scalars`: {name!r} has {fields[name].size}.")
        return ReadPut(declaration.declare(**options), self._renamed(fields))

    def _share_domain(self, shape: tuple[int, ...], options: dict[str, Any]) -> Any:
        """Puts the arrays' own size in `options`. Returns this rank's rows, or None for all."""
        tile, axes = options["tile"], options["axes"]
        axes = range(len(tile or shape)) if axes is None else np.atleast_1d(axes).tolist()
        if not all(-len(shape) <= axis < len(shape) for axis in axes) or options["origin"] is not None:
            raise ValueError(f"With `domain = true`, give no `origin`, and only axes that {shape} has.")
        options["domain"] = domain = tuple(shape[axis] for axis in axes)
        options["tile"], options["origin"] = tile or domain, (origin := [0] * len(domain))
        if self._share.ranks == 1:
            return None
        if axes[0] % len(shape):
            raise ValueError("Ranks share the arrays' first axis, which is not the mesh's: replay with one.")
        rows = self._share.rows(shape[0], options["coarsen"], overlap=False)
        origin[0] = rows.start
        return np.arange(rows.start, rows.stop)

    def _renamed(self, fields: dict[str, Values]) -> dict[str, Values]:
        rename = self._kind.rename
        if unknown := sorted(rename.keys() - fields.keys()):
            raise ValueError(f"Rename only {listed(fields)}, not {listed(unknown)}.")
        renamed = {rename.get(name, name): values for name, values in fields.items()}
        if len(renamed) < len(fields) or "origin" in renamed:
            raise ValueError("Use `rename` to give each field a name of its own, other than 'origin'.")
        return renamed
