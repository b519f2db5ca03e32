"""What really happened, put together from the records alone."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import TypeVar

from observer import records
from observer.records import Event, Lot, Moved, Offered, Put, Putting, Started, State, Stepped
from observer.witness import PRECISIONS, Key, Precision

E = TypeVar("E", bound=Event)


@dataclass
class Process:
    started: Started
    events: list[Event]
    truncated: bool  # its machine was lost, and with it the end of its records

    def of(self, kind: type[E]) -> list[E]:
        return [event for event in self.events if isinstance(event, kind)]

    def __str__(self) -> str:
        return f"{self.started.role} {self.started.name} ({self.started.token:012x})"


@dataclass
class Offer:
    process: Process
    offered: Offered
    tampered: bool
    is_outdated: bool = False  # its trainer had seen a later version committed, so it could not count
    outcome: Stepped | None = None  # None if the process died in the call

    @property
    def size(self) -> int:
        return len(self.offered.fresh) + len(self.offered.replayed)

    def __str__(self) -> str:
        return f"step {self.offered.number} of {self.process}"


@dataclass
class History:
    processes: list[Process]
    puts: dict[Lot, list[tuple[Putting, Put]]] = field(default_factory=lambda: defaultdict(list))
    unfinished_puts: list[Putting] = field(default_factory=list)
    # A step's several puts of one kind. `puts` has them joined into one, as the ledger does.
    boxes: dict[Lot, list[tuple[Putting, Put]]] = field(default_factory=dict)
    offers: dict[Key, Offer] = field(default_factory=dict)
    # By version, who saw what. A replica that the observer itself corrupted is no witness until it is healed.
    states: dict[int, dict[State, Process]] = field(default_factory=lambda: defaultdict(dict))
    updates: dict[int, dict[str, Moved]] = field(default_factory=lambda: defaultdict(dict))

    @classmethod
    def read(cls, directories: Iterable[Path], truncated_hosts: Collection[str] = ()) -> "History":
        history = cls([])
        for started, *events in records.read_all(directories):
            assert isinstance(started, Started)
            process = Process(started, events, started.host in truncated_hosts)
            history.processes.append(process)
            history._add_puts(process)
            history._add_steps(process)
        for lot, puts in history.boxes.items():
            history.puts[lot].append(_joined(puts))
        return history

    def of(self, kind: type[E]) -> Iterator[tuple[Process, E]]:
        return ((process, event) for process in self.processes for event in process.of(kind))

    def in_role(self, role: str) -> list[Process]:
        return [process for process in self.processes if process.started.role == role]

    @cached_property
    def setup(self) -> records.Setup | None:
        return next((setup for _, setup in self.of(records.Setup)), None)

    @cached_property
    def precision(self) -> Precision:
        return PRECISIONS[self.setup.wire_dtype if self.setup else "float32"]

    @cached_property
    def faultless(self) -> bool:
        """Known to have had no fault. Of a run that was started by hand, that is never known."""
        lost_machine = any(process.truncated for process in self.processes)
        return self.setup is not None and not lost_machine and not any(self.of(records.Fault))

    def _add_puts(self, process: Process) -> None:
        pending = None
        for event in process.events:
            if isinstance(event, Putting):
                pending = event
            elif isinstance(event, Put) and pending:
                among = self.puts if pending.origin is None else self.boxes
                among.setdefault(event.lot, []).append((pending, event))
                pending = None
        if pending:
            self.unfinished_puts.append(pending)

    def _add_steps(self, process: Process) -> None:
        tampered, offer, committed = False, None, -1
        for event in process.events:
            if isinstance(event, records.Tampered):
                tampered = True
            elif isinstance(event, Moved):
                tampered = tampered and event.how != "load"
                if event.how == "update":  # even a corrupted replica is handed the true gradient
                    self.updates[event.version].setdefault(event.gradient, event)
                if not tampered:
                    self.states[event.version].setdefault(event.state, process)
            elif isinstance(event, records.SawCommit):
                committed = event.version
            elif isinstance(event, Offered):
                offer = Offer(process, event, tampered, is_outdated=committed > event.base)
                self.offers[process.started.token, event.number] = offer
                if not tampered:
                    self.states[event.base].setdefault(event.state, process)
            elif isinstance(event, Stepped) and offer:
                offer.outcome = event


def _joined(puts: list[tuple[Putting, Put]]) -> tuple[Putting, Put]:
    kept, dropped, counts = [], defaultdict(list), Counter()
    for asked, put in puts:
        kept += [asked.first + index for index in put.kept_indices]
        counts.update(put.dropped)
        for reason, indices in put.dropped_indices.items():
            dropped[reason] += [asked.first + index for index in indices]
    one, receipts = puts[0][0], [put for _, put in puts]
    offered, copied = sum(put.offered for put in receipts), sum(put.kept for put in receipts)
    return (
        Putting(one.rank, one.life, one.step, one.kind, sum(asked.count for asked, _ in puts)),
        Put(receipts[0].lot, offered, copied, dict(counts), kept, dict(dropped)),
    )
