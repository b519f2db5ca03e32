"""Turns one kind of a saved step into the `declare` and `put` that the live run made."""

import math
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import asdict, replace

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
        own = [values for name, values in self.fields.items() if name not in cut.shared and values.ndim]
        each_size = (v.size / math.prod(cut.tile) if cut.tile else len(v) / (cut.bunch or 1) for v in own)
        shared = sum(self.fields[name].nbytes for name in cut.shared) * max(each_size, default=0)
        return (self.nbytes * halo + shared) * (1 + (cut.targets or bool(cut.target_after)))


class AsBridge:
    def __init__(self, name: str, kind: Kind, share: RowShare) -> None:
        self._intake = Intake(name, kind, share)

    def read(self, frame: Frame) -> ReadPut | None:
        load = self._intake.read(frame)
        return load and ReadPut(load.declared, load.fields, (0, *load.layout))


class AsProducer:
    def __init__(self, name: str, kind: Kind, declared: Declared, share: RowShare, is_stream: bool) -> None:
        if not is_stream:  # which reads those by name, since they may be attributes or have no steps
            cut = tuple(each for each in kind.take if each.strip("/") not in declared.uncut)
            kind = replace(kind, take=cut or kind.take)
        self._name, self._kind, self._declared, self._share = name, kind, declared, share
        if share.ranks > 1 and declared.domain is not True:
            raise HeadraceError(
                f"Several ranks would each put all of the kind {name!r}: replay it with one rank, give each "
                "its own files by {rank} in their name, or set `domain = true`."
            )

    def read(self, frame: Frame) -> ReadPut | None:
        kind, declared = self._kind, self._declared
        if not (arrays := frame.arrays(kind)):
            return None
        options = {key: getattr(kind, key) for key in AS_IN_DECLARE} | asdict(declared)
        options |= {"match": declared.match or kind.matched_by, "domain": declared.domain or None}
        options["shared"] = [kind.rename.get(name, name) for name in declared.shared_names]
        if isinstance(name := options["origin"], str):
            options["origin"] = np.atleast_1d(frame.scalar(name)).tolist()
        mesh = [name for name in arrays if name not in declared.uncut and not self._species_of(name)]
        rows = None
        if options["domain"] is True:
            if not mesh:
                raise ValueError("Give the sizes of the `domain`: no mesh says what they are.")
            rows = self._share_domain(arrays[mesh[0]].shape, options)
        fields = {
            name: each.read(rows if rows is not None and name in mesh else np.arange(each.shape[0]))
            for name, each in arrays.items()
        }
        for name in kind.scalars:
            fields[name] = np.asarray(frame.scalar(name))
            if fields[name].shape:
                raise ValueError(f"Name only single numbers in `scalars`: {name!r} has {fields[name].size}.")
        fields |= {name: np.asarray(frame.scalar(name)) for name in declared.uncut if name not in fields}
        weight = {"weight": fields.pop(name.strip("/"))} if (name := options.pop("weight")) else {}
        fields, as_declared = self._renamed(fields), declaration.declare(**options)
        if weight.keys() & fields.keys():
            raise ValueError("Use `rename` to give the field 'weight' another name.")
        if rows is not None:
            fields |= self._own_particles(fields, rows, options["domain"][0])
        return ReadPut(as_declared, fields | weight)

    def _species_of(self, name: str) -> str | None:
        species, slash, _ = self._kind.rename.get(name, name).partition("/")
        return species if slash and species in (self._declared.particles or ()) else None

    def _own_particles(self, fields: dict[str, Values], rows: Values, all_rows: int) -> dict[str, Values]:
        """Those in this rank's rows. A stray one goes to the nearest rank, whose feeder names it."""
        own: dict[str, Values] = {}
        for species, name in (self._declared.particles or {}).items():
            cells = fields.get(f"{species}/{name}")
            its = {key: values for key, values in fields.items() if key.startswith(f"{species}/")}
            if cells is None or any(values.shape[:1] != cells.shape[:1] for values in its.values()):
                raise ValueError(
                    f"Take '{species}/{name}', and only fields of {species!r} with as many rows."
                )
            along = (cells if cells.ndim == 1 else cells[:, 0]).clip(0, all_rows - 1)
            is_own = (rows[0] <= along) & (along <= rows[-1]) if len(rows) else np.zeros(len(along), bool)
            own |= {key: values[is_own] for key, values in its.items()}
        return own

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
