"""Reads what one machine packed, and shifts its times so that the window opens at 0."""

import dataclasses
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import cached_property
from itertools import pairwise
from pathlib import Path
from zipfile import ZipFile

import msgspec
import numpy as np
from msgspec.structs import replace

from benchmarks.harness.evidence import Notebooks
from benchmarks.harness.faults import Strike
from benchmarks.harness.records import Desk, Record
from benchmarks.harness.watcher import Sweep
from benchmarks.scaling.interference import COUNTERS, Interference
from benchmarks.scaling.logbook import Line, read_logbook
from benchmarks.scaling.machine import ROLES, Report

TIMES = {"began", "ended", "asked", "served", "offered", "time"}  # the fields of records that are moments
FROZEN_S = 1.5  # a machine whose watcher missed this long was paused


class Machine:
    def __init__(self, path: Path) -> None:
        with ZipFile(path) as archive, tempfile.TemporaryDirectory() as scratch:
            self.report = report = msgspec.msgpack.decode(archive.read("report"), type=Report)
            (Path(scratch) / "notebooks").mkdir()
            archive.extractall(scratch)
            desk = Desk(Path(scratch))
            self.workload = desk.workload()
            self.notebooks: Notebooks = [(n, list(map(self._shift, own))) for n, own in desk.notebooks()]
        self._path = path
        self.sweeps = [
            Sweep(
                sweep["time"] - report.opens_at,
                sweep["machine_cpu_s"],
                *(Counter(sweep[name]) for name in ("sockets", "memory", "cpu_s")),
            )
            for sweep in report.sweeps
        ]

    @cached_property
    def lines(self) -> dict[str, list[Line]]:
        """Its logbooks, by process. One that was restarted has all its lives together."""
        found, opens_at = defaultdict(list), self.report.opens_at
        with ZipFile(self._path) as archive:
            for name in (name for name in archive.namelist() if name.startswith("logbooks/")):
                for line in read_logbook(archive.read(name)):
                    line.first, line.last = line.first - opens_at, line.last - opens_at
                    found[Path(name).stem].append(line)
        return found

    @cached_property
    def interference(self) -> Interference:
        return self.report.interference.shifted(-self.report.opens_at)

    @cached_property
    def _totals(self) -> np.ndarray:
        seen = self.interference
        return np.cumsum(seen.counters[: len(seen.counted_at)], 0)

    def counted(self, began: float, ended: float) -> dict[str, float]:
        """By how much each of the machine's counters grew meanwhile."""
        times = self.interference.counted_at
        grown = (np.diff(np.interp([began, ended], times, totals))[0] for totals in self._totals.T)
        return dict(zip(COUNTERS, grown, strict=True))

    def strikes(self) -> Iterator[Strike]:
        """Its own, and pauses of the whole machine from outside."""
        for strike in self.report.strikes:
            began, ended = (moment - self.report.opens_at for moment in (strike.began, strike.ended))
            yield dataclasses.replace(strike, began=began, ended=ended)
        for before, after in pairwise(self.sweeps):
            if after.time - before.time > FROZEN_S and 0 < before.time < self.workload.seconds:
                yield Strike("pause", list(self.report.starts), before.time, after.time)

    def cores(self) -> dict[str, float]:
        """Busy on average in the window, by role. "machine" includes the kernel's work for the network."""
        first, last = (min(self.sweeps, key=lambda s: abs(s.time - at)) for at in (0, self.workload.seconds))
        spent = {**(last.cpu_s - first.cpu_s), "machine": last.machine_cpu_s - first.machine_cpu_s}
        return {role: seconds / (last.time - first.time) for role, seconds in spent.items()}

    def _shift(self, record: Record) -> Record:
        moments = TIMES.intersection(record.__struct_fields__)
        return replace(record, **{name: getattr(record, name) - self.report.opens_at for name in moments})


def read_machines(records: Path) -> dict[str, list[Machine]]:
    """By role, in order of index."""
    found = {role: [Machine(path) for path in records.glob(f"{role}-*.zip")] for role in ROLES}
    return {role: sorted(some, key=lambda machine: machine.report.index) for role, some in found.items()}
