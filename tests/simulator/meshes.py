"""A rank that puts a whole mesh and whole particle arrays. What they become is the reference's word."""

from itertools import accumulate
from typing import Any

import numpy as np

from headrace.core.samples import Permutation, PutId
from headrace.ring.declaration import declare
from tests.meshes import reference
from tests.simulator.simulation import RankLoop
from tests.simulator.truth import Put

TILES = {"tile": (2,), "halo": 1, "periodic": True, "origin": 7, "whole": True}
BUNCHES = {"bunch": 3}


class MeshLoop(RankLoop):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        after, targets = self._scenario.target_after, self._scenario.targets
        self._rank.declare("default", declare(**TILES, target_after=after or None, targets=targets or None))
        self._rank.declare("particles", declare(**BUNCHES))
        # By incarnation and the next target's step: each unfinished window, with its targets' samples so far.
        self._waiting: dict[tuple[int, int], list[tuple[PutId, Put, list[Any]]]] = {}

    def _put_step(self, count: int) -> None:
        put_id, put, samples = self._put_whole("default", 2 * count - 1, TILES)
        unfinished = []
        for earlier_put, earlier, states in self._waiting.pop((put_id.incarnation, put_id.step), []):
            earlier.targets.append(put)
            states.append(samples)
            if len(states) < self._scenario.targets:
                unfinished.append((earlier_put, earlier, states))
            elif all(len(state) == earlier_put.count for state in states):
                kept = [self._kept(earlier_put, earlier.receipt.kept, state) for state in states]
                windows = [
                    np.stack([fields["x"] for _, fields in tiles]) for tiles in zip(*kept, strict=True)
                ]
                earlier.columns.insert(1, as_column(windows))
        if after := self._scenario.target_after:
            put.paired = True
            self._waiting[put_id.incarnation, put_id.step + after] = [*unfinished, (put_id, put, [])]
        if self._process.random.random() < 0.4:
            self._put_whole("particles", self._process.random.randrange(count), BUNCHES)

    def _put_whole(self, kind: str, size: int, how: dict[str, Any]) -> tuple[PutId, Put, list[Any]]:
        given = self._numbers.integers(0, 1 << 16, size, np.uint16)
        samples = reference.cut({"x": given.copy()}, **how)
        receipt = self._rank.put(self.step, kind, {"x": given})
        given.fill(0)
        put_id = PutId(receipt.rank, receipt.incarnation, self.step, kind, len(samples))
        kept = self._kept(put_id, receipt.kept, samples)
        columns = [[fields["x"] for _, fields in kept], [np.array(position, "<i8") for position, _ in kept]]
        if "bunch" in how:
            columns.insert(0, [np.array(len(values), "<u4") for values in columns[0]])
        return put_id, self._note(put_id, receipt, [as_column(arrays) for arrays in columns]), samples

    def _kept(self, put_id: PutId, kept: int, samples: list[Any]) -> list[Any]:
        return [
            samples[index] for index in Permutation(self._scenario.config.run.seed, put_id).indices(0, kept)
        ]


def as_column(arrays: list[Any]) -> tuple[bytes, list[int]]:
    return b"".join(array.tobytes() for array in arrays), [0, *accumulate(array.nbytes for array in arrays)]
