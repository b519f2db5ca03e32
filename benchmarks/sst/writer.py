"""A rank's end of SST: a stream of its own, on which each step is one piece for the next reader in turn."""

import math
from typing import Any

import numpy as np

from benchmarks.harness.records import Desk
from benchmarks.harness.samples import Integers, make_keys
from benchmarks.sst.bindings import adios
from benchmarks.sst.launch import Tuning, await_stream, warm_heap
from benchmarks.sst.pieces import Piece, most_bytes


class Writer:
    def __init__(self, desk: Desk, rank: int, queued_bytes: float) -> None:
        """Returns once every reader has connected."""
        workload, tuning = desk.workload(), Tuning.at(desk)
        self._kinds, self._rank, self._readers = (
            workload.kinds,
            rank,
            workload.training.trainers // tuning.cohorts,
        )
        self._random = np.random.default_rng([workload.seed, rank])
        # Small enough, too, that a step reaches every reader.
        step_samples = int(workload.counts(0)[rank].sum())
        samples = min(tuning.piece_kb * 1024 / workload.sample_bytes, step_samples / self._readers)
        self._piece_samples = max(1, round(samples))
        self._room = np.ones(most_bytes(self._kinds, self._piece_samples), np.uint8)
        self._published = desk.counters("published", workload.simulation.ranks)
        warm_heap(queued_bytes)
        if rank > tuning.cohort_of(rank, workload.simulation.ranks, workload.simulation.ranks).start:
            await_stream(desk, rank - 1)
        self._adios = adios.ADIOS()
        self._io = io = self._adios.DeclareIO("samples")
        io.SetEngine("SST")
        queue = {
            "RendezvousReaderCount": str(self._readers),
            "QueueLimit": str(math.ceil(queued_bytes / (self._piece_samples * workload.sample_bytes))),
            "QueueFullPolicy": "Block",
        }
        io.SetParameters(queue | tuning.for_engine())
        self._variable = io.DefineVariable("piece", self._room, [1], [0], [1])
        self._engine = io.Open(str(desk.directory / f"stream-{rank}"), adios.Mode.Write)

    def put(self, step: int, kind: int, count: int, arrays: dict[str, Any], share: float = 1.0) -> Integers:
        """Sends a random `share` of the samples, and returns their indices."""
        spec = self._kinds[kind]
        chosen = self._random.permutation(count)[: int(share * count + self._random.random())]
        keys = make_keys(self._rank, step, kind, chosen)
        fields = [arrays[field.name] for field in spec.fields]
        offsets = fields[0].offsets if spec.mean_rows else np.arange(count + 1)
        sources = [
            (value.values if spec.mean_rows else value).reshape(-1).view(np.uint8).reshape(-1, f.row_bytes)
            for f, value in zip(spec.fields, fields, strict=True)
        ]
        for at in range(0, len(chosen), self._piece_samples):
            some = slice(at, at + self._piece_samples)
            starts, stops = offsets[chosen[some]], offsets[chosen[some] + 1]
            piece = Piece.lay_out(self._kinds, kind, keys[some], stops - starts, self._room)
            for source, column in zip(sources, piece.columns, strict=True):
                if spec.mean_rows:
                    runs = zip(starts.tolist(), stops.tolist(), strict=True)
                    np.concatenate([source[start:stop] for start, stop in runs], out=column)
                else:
                    np.take(source, starts, axis=0, out=column, mode="clip")
            self._engine.BeginStep()
            self._variable.SetShape([piece.nbytes])
            self._variable.SetSelection(([0], [piece.nbytes]))
            self._engine.Put(self._variable, self._room[: piece.nbytes])
            self._engine.EndStep()
            self._published[self._rank] += 1
        return chosen
