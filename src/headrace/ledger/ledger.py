"""A run's durable records, as questions and answers. docs/api.md lists them; docs/ledger.md explains."""

import os
from collections import Counter
from collections.abc import Callable, Iterable
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import astuple
from numpy.typing import NDArray

from headrace.core import records
from headrace.core.config import Config
from headrace.core.errors import HeadraceError
from headrace.core.holdout import Holdout
from headrace.core.records import Phase, Reason
from headrace.core.tickets import Lot, Lottery, SampleId
from headrace.ledger.audit import Violation, audit, blocks
from headrace.ledger.bias import Bias, bias
from headrace.ledger.fates import Fate, Fates, OpenRange, reached
from headrace.ledger.fold import Fold
from headrace.ledger.history import Commit, HeldOutLoss, History, Version
from headrace.ledger.skips import Skip, skips
from headrace.ledger.source import Source
from headrace.wire.run import Run


class KnownLot(NamedTuple):
    rank: int
    incarnation: int
    step: int
    kind: str
    count: int  # type: ignore[assignment]


class UnrecordedSteps(NamedTuple):
    rank: int
    incarnation: int
    first_step: int
    last_step: int
    samples: int


class Ledger:
    """The records as they stood when it was made."""

    def __init__(
        self,
        segments: Iterable[records.Segment],
        config: Config,
        read_checkpoint: Callable[[records.Commit], bytes],
        *,
        down: bool = False,
        traces: Iterable[int] = (),
    ) -> None:
        """Does no I/O. `read_checkpoint` raises HeadraceError if it cannot; `down` means no keeper is up."""
        self._config, self._read_checkpoint = config, read_checkpoint
        self._fold = fold = Fold()
        for segment in segments:
            fold.add(segment)
        fold.add_traces(traces)
        self.closed = fold.phase is Phase.CLOSED
        crashed = down and not self.closed
        self._history = History(fold, crashed)
        self._fates = Fates(fold, self._history, crashed)
        self.committed = self._history.committed

    @staticmethod
    def open(run_dir: str | os.PathLike[str] | None = None) -> "Ledger":
        run = Run.open(run_dir)
        source = Source.with_records(run)
        segments = source.segments()
        return Ledger(segments, run.config, source.checkpoint, down=source.down, traces=source.traces())

    def lots(self) -> list[KnownLot]:
        return sorted(KnownLot(*astuple(lot)) for lot in self._fold.lots)

    def fates(
        self, lot: KnownLot | Lot | tuple[int, int, int, str, int]
    ) -> list[tuple[Fate, NDArray[np.int64]]]:
        """Each fate, with the indices that met it in ascending order."""
        lot = lot if isinstance(lot, Lot) else Lot(*lot)
        if lot not in self._fold.lots:
            fate = self._fates.of_unknown_lot(lot.rank, lot.incarnation, lot.step)
            return [(fate, np.arange(lot.count, dtype=np.int64))] if lot.count else []
        indices = Lottery(self._config.run.seed, lot).indices(0, lot.count)
        return [
            (fate, np.sort(indices[np.asarray(tickets.to_array())]))
            for fate, tickets in self._fates.tickets(lot).items()
        ]

    def fate(self, sample_id: SampleId | tuple[int, int, int, str, int]) -> Fate:
        rank, incarnation, step, kind, index = sample_id
        lot = self._lots.get((rank, incarnation, step, kind))
        if lot is None:
            return self._fates.of_unknown_lot(rank, incarnation, step)
        if not 0 <= index < lot.count:
            raise ValueError(f"That lot has {lot.count} samples: give an index from 0 to below that.")
        ticket = Lottery(self._config.run.seed, lot).ticket(int(index))
        return next(fate for lo, hi, fate in self._fates.claims(lot) if lo <= ticket < hi)

    def totals(self) -> dict[str, Any]:
        states: Counter[str] = Counter()
        dropped: Counter[str] = Counter()
        for by_fate in self._counts.values():
            for fate, count in by_fate.items():
                if fate.reason:
                    dropped[fate.reason] += count
                else:
                    states[fate.state] += count
        for steps in self.unrecorded():
            dropped[Reason.RING_FULL.value] += steps.samples
        return {
            "offered": states.total() + dropped.total(),
            "staged": sum(reached(facts, hop=1) for facts in self._fold.lots.values()),
            **{state: states[state] for state in ("used", "held_out", "in_flight", "open", "unaccounted")},
            "dropped": dict(sorted(dropped.items())),
        }

    def unrecorded(self) -> list[UnrecordedSteps]:
        return sorted(
            UnrecordedSteps(rank, incarnation, puts.first_step, puts.last_step, puts.samples)
            for (rank, incarnation), life in self._fold.incarnations.items()
            for puts in life.unrecorded.values()
        )

    def open_ranges(self) -> list[OpenRange]:
        return self._fates.open_ranges(self._config.simulation.ranks)

    def unfinished_ranks(self) -> set[int]:
        latest = {rank: life for (rank, _), life in self._fold.incarnations.items()}  # in the ledger's order
        never_heard_of = set(range(self._config.simulation.ranks)) - latest.keys()
        return never_heard_of | {rank for rank, life in latest.items() if not life.closed}

    def endings(self) -> dict[tuple[int, int], str]:
        return {key: life.closed for key, life in self._fold.incarnations.items() if life.closed}

    def skipped_steps(self) -> list[Skip]:
        return skips(self._fold, self.open_ranges())

    def max_block_ms(self, raw: bool = True) -> float:
        """If not `raw`, less the rank's waits for a core."""
        return max((b.raw_ms if raw else b.unexcused_ms for b in blocks(self._fold)), default=0.0)

    def used_by_lot(self) -> dict[Lot, int]:
        return {
            lot: sum(count for fate, count in by_fate.items() if fate.state == "used")
            for lot, by_fate in self._counts.items()
        }

    def bias(self) -> list[Bias]:
        return bias(self._fold, self._counts, Holdout(self._config))

    def versions(self) -> list[Version]:
        return self._history.versions()

    def held_out_losses(self) -> list[HeldOutLoss]:
        return self._history.held_out_losses()

    def commits(self) -> list[Commit]:
        return [Commit(commit.file.number, commit.state, commit.time) for commit in self._history.commits]

    def trainer_events(self) -> list[records.TrainerEvent]:
        return list(self._fold.trainer_events)

    def audit(self) -> list[Violation]:
        violations = audit(self._fold, self._history, self._counts, Holdout(self._config))
        if self._history.commits:
            try:
                self._read_checkpoint(self._history.commits[-1])
            except HeadraceError as error:
                violations.append(Violation("P4", str(error)))
        return sorted(violations, key=lambda violation: violation.promise)

    def state_dict(self) -> dict[str, Any]:
        return weights_of(self._history.commits[-1] if self._history.commits else None, self._read_checkpoint)

    @cached_property
    def _lots(self) -> dict[tuple[int, int, int, str], Lot]:
        return {(lot.rank, lot.incarnation, lot.step, lot.kind): lot for lot in self._fold.lots}

    @cached_property
    def _counts(self) -> dict[Lot, Counter[Fate]]:
        return {lot: self._fates.counts(lot) for lot in self._fold.lots}


def weights_of(commit: records.Commit | None, read: Callable[[records.Commit], bytes]) -> dict[str, Any]:
    """The head names the latest commit, so this works even where the rest of the ledger is damaged."""
    if commit is None:
        raise HeadraceError("The run has no checkpoint yet: wait until a trainer has joined it.")
    try:
        from headrace.wire import snapshot
    except ImportError as error:
        raise HeadraceError(f"Weights need {error.name}: run `pip install 'headrace[train]'`.") from None
    data = read(commit)
    try:
        return dict(snapshot.loads(data)["model"])
    except (ValueError, TypeError, KeyError) as error:
        raise HeadraceError(
            f"The latest checkpoint makes no sense ({error}): "
            "read it with the version of Headrace that wrote it."
        ) from None
