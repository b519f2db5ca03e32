"""Finds data that an HDF5 file only claims to have. The library reads those as zeros, with no error."""

import os
from functools import cached_property
from pathlib import Path
from typing import Any

from headrace.core.errors import HeadraceError


class Holes:
    """Of one dataset. A step that was written in part may be sparse on purpose, and passes."""

    def __init__(self, dataset: Any) -> None:
        self._dataset = dataset

    def check(self, what: str, axis: int, place: int | None) -> None:
        """`place` is along the axis of steps, if it has one."""
        dataset = self._dataset
        if dataset.is_virtual and self._missing_source:
            raise HeadraceError(f"{what} has a part in {self._missing_source}: copy that file too.")
        if dataset.is_virtual or dataset.external or not dataset.size:
            return
        if not dataset.id.get_storage_size():
            raise HeadraceError(f"{what} was never written: leave that file out, or it out of `take`.")
        if place is None or not dataset.chunks or axis >= dataset.ndim:
            return
        if place - place % dataset.chunks[axis] not in self._chunk_starts[axis]:
            raise HeadraceError(
                f"{what} was never written at place {place} of its {dataset.shape[axis]} steps, "
                "as after a crash: resize it to the steps that were."
            )

    @cached_property
    def _chunk_starts(self) -> list[set[int]]:
        """Along each axis, of the chunks that were written."""
        starts = [set[int]() for _ in self._dataset.shape]

        def note(chunk: Any) -> None:
            for along, at in zip(starts, chunk.chunk_offset, strict=True):
                along.add(at)

        self._dataset.id.chunk_iter(note)
        return starts

    @cached_property
    def _missing_source(self) -> str | None:
        """The library looks beside the file, and in the working directory. A name with % is a pattern."""
        if os.environ.get("HDF5_VDS_PREFIX"):
            return None
        beside = Path(self._dataset.file.filename).parent
        for name in sorted({source.file_name for source in self._dataset.virtual_sources()} - {"."}):
            path = Path(Path(name).name if os.path.isabs(name) else name)
            if "%" not in name and not any(each.exists() for each in (Path(name), path, beside / path)):
                return str(name)
        return None
