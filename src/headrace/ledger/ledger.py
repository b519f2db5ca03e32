"""A run's durable records, as questions and answers. docs/ledger.md explains them."""

import os
import weakref
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import cached_property
from typing import Any, Literal, NamedTuple, get_args

import numpy as np
from numpy.typing import NDArray

from headrace.core.errors import HeadraceError
from headrace.core.samples import Holdout, Permutation, PutId, SampleId
from headrace.core.settings.config import Config
from headrace.core.settings.run import Run
from headrace.core.stored import records
from headrace.core.stored.archive import Archive
from headrace.core.stored.records import Phase, Reason
from headrace.ledger.audit import Violation, audit, longest_block_ms, unproven
from headrace.ledger.facts import EVERY, Facts
from headrace.ledger.fates import ANY_RANK, Fate, Fates, JudgedSpans, OpenRange
from headrace.ledger.history import CommitInfo, HeldOutLoss, History, NamedScore, VersionInfo
from headrace.ledger.members import EnsembleMember, ensemble_members
from headrace.ledger.nodes import NodeStarts, node_starts
from headrace.ledger.skips import Skip, skips
from headrace.ledger.source import Source
from headrace.ledger.survey import Bias, Survey

MOST_READ_AHEAD = 8192  # steps times ranks

_Lot = tuple[int, int, int, str]  # rank, incarnation, step and kind


class KnownLot(NamedTuple):
    """All that a rank put of one kind in one step, be that in one put or in several."""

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
    reason: str = Reason.RING_FULL.value


Part = Literal["model", "ema", "optimizer", "scheduler", "outside", "optimized"]  # of a checkpoint


class Ledger:
    """A run's records, as they stood when it was opened: each sample's fate, and each version's making.

    Get one from `Ledger.open`. A large archive's files are read as questions need them.

    Attributes:
        closed (bool): Whether the run has ended cleanly.
        committed (int): The latest checkpoint's version. If a live run has replaced that checkpoint by the
            time that `state_dict` first reads it, this becomes the version that was read.
        caveats (list[str]): Sentences on what could not be reached, and what was assumed in its place.
    """

    def __init__(
        self,
        segments: Iterable[records.Segment],
        config: Config,
        read_checkpoint: Callable[[records.Commit], bytes],
        *,
        down: bool = False,
        traces: Mapping[int, str] | None = None,
        notes: Iterable[records.Started] = (),
        unread: Iterable[records.Unrecorded] = (),
        archive: Archive | None = None,
        only_rank: int | None = None,
    ) -> None:
        """`segments` are those after the archive, and `down` means that no keeper is up.

        `read_checkpoint` raises HeadraceError if it cannot. With `only_rank`, it opens sooner, and must be
        asked about nothing but that rank's samples and open ranges.
        """
        self._config, self._read_checkpoint = config, read_checkpoint
        self._facts = facts = Facts(archive, only_rank=only_rank)
        try:
            for segment in segments:
                facts.add(segment)
                if facts.is_full:
                    facts.seal()
            facts.finish()
            facts.preload()
        except OSError as error:
            raise HeadraceError(f"Cannot write the reader's scratch files ({error}): set TMPDIR.") from None
        self.summary = facts.summary
        self.summary.add_traces(traces or {})
        self.closed = self.summary.phase is Phase.CLOSED
        self.crashed = down and not self.closed
        self._noted = {(note.rank, note.incarnation) for note in notes}
        if self.closed or self.crashed:  # until then, a feeder may yet take those ranks
            self.summary.started.update(self._noted)
            for count in unread:
                self.summary.add_count(count)
            if (None, 0) in self._noted:
                self.summary.met_unnamed_starts.add(0)  # a note does not name its node
        self.is_ensemble = config.simulation.ranks_per_member > 0
        self.committed = self.summary.committed
        self.caveats: list[str] = []
        self._overruns: list[records.Stalled] = []
        self._checkpoint = b""
        self._fates = Fates(facts, self.crashed)
        self._last_lookup: tuple[range, range, JudgedSpans] | None = None  # ranks, steps, and their puts

    @staticmethod
    def open(
        run_dir: str | os.PathLike[str] | None = None, *, close: int | None = None, at_hand: bool = False
    ) -> "Ledger":
        """Read a run's records, from the keepers if they are up and else from the disk.

        It raises if there may be later records than those on the disks in sight. `close` then reads the run
        as it was at the close of that number, and `at_hand` reads whatever is here.
        """

        def read(source: Source) -> Ledger:
            ledger = Ledger.of(source)
            if source.config.ledger.shrink_after_s:  # it may be asked long after keepers have replaced parts
                ledger._facts.pin()
            return ledger

        return Source.with_records(Run.open(run_dir), at_hand, close).follow(read)

    @staticmethod
    def of(source: Source, only_rank: int | None = None) -> "Ledger":
        def read_checkpoint(commit: records.Commit) -> bytes:
            found, data = source.checkpoint(commit)
            asker.committed = found.file.number
            return data

        archive, traces = source.archive(), source.traces()
        ledger = Ledger(
            (segment for _, segment in source.stream()),
            source.config,
            read_checkpoint,
            down=source.crashed,
            traces=traces,
            notes=source.notes(),
            unread=source.unread_puts(),
            archive=archive,
            only_rank=only_rank,
        )
        asker = weakref.proxy(ledger)  # a cycle would keep its database and scratch files after their use
        ledger.caveats, ledger._overruns = source.caveats(), source.overruns()
        ledger._fates.leave_out(source.ended_before(), ledger.is_ensemble)
        return ledger

    def lots(self, at: tuple[int, int] | None = None, *, member: int | None = None) -> list[KnownLot]:
        """Each known `(rank, incarnation, step, kind, count)`, with all of a step's puts of that kind as one.

        With `at=(rank, step)` or a `member`, only those. `count` reaches to the last index on record. A crash
        or a full ring can leave out earlier puts: `fates` then skips their indices, and `fate` tells of them.
        """
        known = self._facts.puts() if at is None else self._look_up(*at).places.get(at, ())
        put_ids = (put for put in known if member in (None, self.member_of(put.rank)))
        return sorted(KnownLot(*lot, count) for lot, count in _lot_sizes(put_ids).items())

    def fates(
        self, lot: KnownLot | PutId | tuple[int, int, int, str, int]
    ) -> list[tuple[Fate, NDArray[np.int64]]]:
        """For one of `lots()`: each fate, with the indices that met it in ascending order."""
        whole = lot if isinstance(lot, PutId) else PutId(*lot)
        judged = self._look_up(whole.rank, whole.step)
        places = judged.places.get((whole.rank, whole.step), {})
        puts = [put for put in places if _lot_of(put) == _lot_of(whole)]
        # A count that is not the ledger's own may take in puts that are not on record.
        is_own = isinstance(lot, KnownLot) and lot.count == _lot_sizes(puts).get(_lot_of(whole))
        unknown = np.full(whole.count, not is_own)
        if not is_own:
            puts = [put for put in puts if 0 <= put.first - whole.first <= whole.count - put.count]
        by_fate: dict[Fate, list[NDArray[np.int64]]] = {}
        for put in puts:
            unknown[put.first - whole.first :][: put.count] = False
            indices = put.first + Permutation(self._config.run.seed, put).indices(0, put.count)
            for lo, hi, fate in judged.spans(places[put]):
                by_fate.setdefault(fate, []).append(indices[lo:hi])
        if unknown.any():
            fate = self._fates.of_unknown_put(whole.rank, whole.incarnation, whole.step)
            by_fate.setdefault(fate, []).append(whole.first + np.flatnonzero(unknown))
        return [(fate, np.sort(np.concatenate(met))) for fate, met in by_fate.items()]

    def fate(self, sample_id: SampleId | tuple[int, int, int, str, int]) -> Fate:
        """What became of one sample."""
        rank, incarnation, step, kind, index = sample_id
        judged = self._look_up(rank, step)
        places = judged.places.get((rank, step), {})
        puts = [put for put in reversed(places) if (put.incarnation, put.kind) == (incarnation, kind)]
        put = next((put for put in puts if 0 <= index - put.first < put.count), None)
        if put is None:
            fate = self._fates.of_unknown_put(rank, incarnation, step)
            count = max((put.first + put.count for put in puts), default=0)
            # Beyond the known puts there may be a later one, whose records are missing for a known reason.
            if puts and (index < 0 or (index >= count and fate.state == "unaccounted")):
                raise ValueError(f"That put has {count} samples: give an index from 0 to below that.")
            return fate
        priority = Permutation(self._config.run.seed, put).priority(int(index) - put.first)
        return next(fate for lo, hi, fate in judged.spans(places[put]) if lo <= priority < hi)

    def samples_at(self, rank: int, step: int, index: int) -> list[SampleId]:
        """The samples on record with that index, one for each incarnation and kind that has it."""
        puts = self._look_up(rank, step).places.get((rank, step), ())
        lots = {_lot_of(put) for put in puts if 0 <= index - put.first < put.count}
        return [SampleId(*lot, index) for lot in sorted(lots)]

    def totals(self) -> dict[str, Any]:
        """The counts that `status` has as `samples`, with `open` and `unaccounted`."""
        states, dropped = self._survey.states, self._survey.dropped.copy()
        for steps in self.unrecorded():
            dropped[steps.reason] += steps.samples
        return {
            "offered": states.total() + dropped.total(),
            "staged": self._survey.staged,
            **{state: states[state] for state in ("used", "held_out", "in_flight", "open", "unaccounted")},
            "dropped": dict(sorted(dropped.items())),
        }

    def unrecorded(self) -> list[UnrecordedSteps]:
        """`(rank, incarnation, first_step, last_step, samples, reason)` for puts that were only counted.

        They have no entry in `lots()`, and are dropped as `ring_full`, `no_feeder` or `other_release`.
        """
        return sorted(
            UnrecordedSteps(rank, incarnation, *puts)
            for (rank, incarnation), life in self.summary.incarnations.items()
            for puts in life.unrecorded.values()
        )

    def open_ranges(self) -> list[OpenRange]:
        """`(rank, incarnation, from_step)` wherever records may never have left their node.

        Incarnation 0, and rank -1, stand for any that was never heard of.
        """
        return self._fates.open_ranges(self._config.simulation.ranks)

    def nodes(self) -> list[NodeStarts]:
        """`(node, starts, may_lack_starts)` for each simulation node that was heard from.

        A node whose feeder did not sign off may have had starts, of any rank, that no record names. The last
        row is always `(None, None, True)`: nothing is known of any other node.
        """
        return node_starts(self.summary, self.crashed)

    def may_lack(self, rank: int, step: int) -> bool:
        """Whether that rank may have put something in that step of which the ledger has no record."""
        ranges = self.open_ranges()
        named = {gap.rank for gap in ranges} | self.named_ranks()
        if any(gap.rank == (rank if rank in named else ANY_RANK) and step >= gap.from_step for gap in ranges):
            return True
        has_started = rank in named or any(rank == its for its, _ in self._noted | self.summary.started)
        is_mistaken = rank < 0 or (0 < self._config.simulation.ranks <= rank and not has_started)
        if not is_mistaken and any(row.node and row.may_lack_starts for row in self.nodes()):
            return True
        if self.closed or self.crashed or is_mistaken:
            return False
        # While the run goes on, a put may be in the ring of a start that nobody has heard of yet.
        lives = [incarnation for its_rank, incarnation in self.summary.incarnations if its_rank == rank]
        waiting = any(self._fates.of_unknown_put(rank, life, step).state == "open" for life in lives)
        return waiting or not self.lots(at=(rank, step))

    def unfinished_ranks(self) -> set[int]:
        """Those whose latest incarnation has not ended, or that were declared and never heard of."""
        latest = self.summary.latest_lives()
        never_heard_of = set(range(self._config.simulation.ranks)) - latest.keys()
        return never_heard_of | {rank for rank, life in latest.items() if not life.ending}

    def endings(self) -> dict[tuple[int, int], str]:
        """How each `(rank, incarnation)` ended, if it has: `finished`, `aborted`, `died` or `rewound`.

        A bridge or the ADIOS2 plugin gives `unknown` if it did not see how its simulation ended.
        """
        return {key: life.ending for key, life in self.summary.incarnations.items() if life.ending}

    def member_of(self, rank: int) -> int:
        """The member of an ensemble to which a rank belongs."""
        return self._config.simulation.member_of(rank)

    def members(self) -> list[EnsembleMember]:
        """Each `(member, state, offered, used, held_out, dropped)`. Empty unless the run is an ensemble."""
        if not self.is_ensemble:
            return []
        return ensemble_members(self._config, self.summary, self.judged(), self._fates.gone_ranks)

    def named_ranks(self) -> set[int]:
        """Those that any record names."""
        return {rank for rank, _ in self.summary.incarnations} | {put.rank for put in self._facts.unoffered()}

    def skipped_steps(self) -> list[Skip]:
        """Each gap in a bridge's stream.

        It has the `rank`, the `stream`, `first` and `last` in the stream's own count, the `reason`, and the
        steps on either side, `after_step` and `before_step`.
        """
        return skips(self.summary, self.history.relayed, self.open_ranges())

    def max_block_ms(self, raw: bool = True) -> float:
        """The longest that a step blocked a rank. If not `raw`, less its waits for a core."""
        return longest_block_ms([*self.history.stalls, *self._overruns], self._survey, raw)

    def used_by_lot(self) -> dict[PutId, int]:
        """How many samples of each of `lots()` were used."""
        by_put, used = dict(self.each_puts_use()), Counter[_Lot]()
        for put, samples in by_put.items():
            used[_lot_of(put)] += samples
        return {PutId(*lot, count): used[lot] for lot, count in _lot_sizes(by_put).items()}

    def each_puts_use(self) -> Iterator[tuple[PutId, int]]:
        """As `used_by_lot`, but for each put, and without holding them all."""
        for judged in self.judged():
            yield from zip(
                judged.claims.puts, judged.samples_by_put(lambda f: f.state == "used"), strict=True
            )

    def used_by_step(self) -> dict[int, tuple[int, int]]:
        """`{step: (used, offered)}`, in samples of the known puts."""
        survey = self._survey
        return {step: (survey.used_by_step[step], count) for step, count in survey.offered_by_step.items()}

    def bias(self) -> list[Bias]:
        """How evenly samples were kept and used, by kind, rank and stretch of steps."""
        return self._survey.bias.rows()

    def versions(self) -> list[VersionInfo]:
        """Every version of the model.

        Each has `version`, `time`, `restores`, `survives`, `state`, `loss`, `metrics`, and `contributions` of
        `(trainer, number, samples, loss)`.
        """
        return self.history.versions()

    def hyperparameters(self) -> dict[int, dict[str, Any]]:
        """The optimizer's and scheduler's settings, by the first version that was made under each."""
        return self.history.hyperparameters()

    def held_out_losses(self) -> list[HeldOutLoss]:
        """`(version, loss, samples, survives, steps, missing)` for each version that was evaluated."""
        return self.history.held_out_losses()

    def scores(self) -> list[NamedScore]:
        """`(version, name, value, survives)` for each named score, from `evaluate` or from a follower."""
        return self.history.named_scores()

    def commits(self) -> list[CommitInfo]:
        """The checkpoints, as `(version, state, time)`."""
        return [CommitInfo(commit.file.number, commit.state, commit.time) for commit in self.history.commits]

    def trainer_events(self) -> list[records.TrainerEvent]:
        """Which trainers attached, loaded a snapshot, diverged or left."""
        return list(self.history.trainer_events)

    def audit(self) -> list[Violation]:
        """The ways in which the records break the guarantees. It is empty if there is none.

        The run has passed only if `unproven()` is empty too.
        """
        violations = audit(self._facts, self.history, self._survey, self._overruns)
        if self.summary.commit:
            committed = self.committed
            try:
                self._read_checkpoint(self.summary.commit)
                self.committed = committed  # it stays the version of what `state_dict` has given
            except HeadraceError as error:
                violations.append(Violation("P4", str(error)))
        return sorted(violations, key=lambda violation: violation.promise)

    def unproven(self) -> list[str]:
        """A sentence for each step that took over 500 ms, in which its rank was either frozen or blocked."""
        return list(unproven([*self.history.stalls, *self._overruns], self._survey))

    def state_dict(self, part: Part = "model") -> dict[str, Any]:
        """The latest checkpoint's weights and buffers, for `model.load_state_dict`. It needs PyTorch.

        `part` may also be `"ema"`, `"optimizer"`, `"scheduler"` or `"outside"`. That last has the parameters
        that the optimizer holds and the model does not, numbered from 0 in the optimizer's order.
        """
        return parts_of(self.summary.commit, self._one_checkpoint, [part])[part]

    def _one_checkpoint(self, commit: records.Commit) -> bytes:
        """A live run may replace it between two calls, whose parts must be of one version."""
        data = self._checkpoint or self._read_checkpoint(commit)
        self._checkpoint = b"" if self.closed else data
        return data

    def judged(self, wanted: Callable[[int], bool] = lambda step: True) -> Iterator[JudgedSpans]:
        """Every put's fates, in batches by step and rank. Steps that are not `wanted` may be left out."""
        if self._facts.is_one_batch:
            return iter([self._whole])
        if self._config.ledger.shrink_after_s:
            self._facts.pin()
        return self._facts.map(self._fates.judge, wanted)

    @cached_property
    def history(self) -> History:
        return History(self._facts, self._fates.surviving)

    @cached_property
    def _survey(self) -> Survey:
        return Survey(self.judged(), Holdout(self._config), self._fates.surviving)

    @cached_property
    def _whole(self) -> JudgedSpans:
        return self._fates.judge(self._facts.select(EVERY, EVERY))

    def _look_up(self, rank: int, step: int) -> JudgedSpans:
        """It reads further and further ahead for a caller who goes through the steps, rank by rank."""
        if self._facts.is_one_batch:
            return self._whole
        rank, step, more_ranks, more_steps = int(rank), int(step), 1, 1
        if self._last_lookup:
            ranks, steps, judged = self._last_lookup
            if rank in ranks and step in steps:
                return judged
            if rank in ranks and step >= steps.stop:
                more_steps = min(4 * len(steps), MOST_READ_AHEAD)
            elif rank == ranks.stop and 0 < steps.stop - step <= MOST_READ_AHEAD:
                more_steps = steps.stop - step
                more_ranks = min(4 * len(ranks), MOST_READ_AHEAD // more_steps)
        ranks, steps = range(rank, rank + more_ranks), range(step, step + more_steps)
        judged = self._fates.judge(self._facts.select((step, steps[-1]), (rank, ranks[-1])))
        self._last_lookup = ranks, steps, judged
        return judged


def _lot_of(put: PutId) -> _Lot:
    return put.rank, put.incarnation, put.step, put.kind


def _lot_sizes(puts: Iterable[PutId]) -> dict[_Lot, int]:
    sizes = Counter[_Lot]()
    for put in puts:
        sizes[_lot_of(put)] = max(sizes[_lot_of(put)], put.first + put.count)
    return sizes


def parts_of(
    commit: records.Commit | None, read: Callable[[records.Commit], bytes], parts: list[Part]
) -> dict[Part, dict[str, Any]]:
    """The commit pointer names the latest commit, so this works even where the rest of the ledger
    is damaged.
    """
    if not set(parts) <= set(get_args(Part)):
        raise ValueError(f"Ask for one of the parts {get_args(Part)}.")
    if commit is None:
        raise HeadraceError("The run has no checkpoint yet: wait until a trainer has joined it.")
    try:
        from headrace.storage import snapshot
    except ImportError as error:
        raise HeadraceError(f"Weights need {error.name}: run `pip install 'headrace[train]'`.") from None
    data = read(commit)
    try:
        state = snapshot.loads(data)
        if "model" in parts and "optimizer" not in parts:
            snapshot.require_trained_weights(state)
        state["outside"] = dict(enumerate(state.get("outside", ())))
        readers: dict[str, Callable[[dict[str, Any]], Any]] = {
            "model": snapshot.model_weights,
            "ema": snapshot.averaged_weights,
            "optimizer": snapshot.optimizer_state,
            "scheduler": snapshot.scheduler_state,
        }
        return {p: readers[p](state) if p in readers else dict(state.get(p) or {}) for p in parts}
    except (ValueError, TypeError, KeyError) as error:
        raise HeadraceError(
            f"The latest checkpoint makes no sense ({error}): "
            "read it with the version of Headrace that wrote it."
        ) from None
