"""The library in a simulation's rank. It uses no network, and no put waits for anybody."""

import mmap
import operator
import os
import threading
import time
import weakref
from collections.abc import Callable, Mapping, Sequence
from functools import partial, wraps
from random import Random
from types import TracebackType
from typing import Any, Concatenate, Literal, ParamSpec, Self, TypeVar

from headrace.core.errors import HeadraceError
from headrace.core.handlers import raise_if_a_handlers, tolerating
from headrace.core.native.atomics import require_ordering
from headrace.core.samples import MAX_COUNT
from headrace.core.settings.config import SimulationSettings
from headrace.core.settings.ensemble import MEMBER_VARIABLE
from headrace.core.settings.memory_budget import mappable_ring_bytes, ring_bytes
from headrace.core.settings.run import Run
from headrace.producer.arguments import checked_step
from headrace.producer.boxes import put_boxes
from headrace.producer.budget import Stopwatch, work_done
from headrace.producer.errands import (
    ERRAND_S,
    UnreadNote,
    await_errands,
    hold_exit_of,
    start_errand,
    try_errand,
)
from headrace.producer.footprint import Footprint
from headrace.producer.gather import CHUNK_BYTES
from headrace.producer.histories import histories_of
from headrace.producer.rank import Rank
from headrace.producer.receipt import BoxReceipts, Receipt
from headrace.producer.share import RingShare
from headrace.ring import declaration
from headrace.ring.endings import leave_ending
from headrace.ring.handover import Doorbell, create_ring_file
from headrace.ring.layout import (
    CLOSED_NS,
    MAX_RELAYED,
    MAX_START,
    OPENED_NS,
    OTHER_SETTINGS,
    PAGE_BYTES,
    START_VARIABLE,
    STREAM_ENDED,
    Ending,
    Geometry,
    RelayedEntry,
)
from headrace.ring.lost_calls import leave_calls
from headrace.ring.notes import leave_note
from headrace.ring.overruns import LIMIT_US, note_overrun
from headrace.ring.rate_gauge import shown_keep_rate
from headrace.ring.unread import describe_ring, folder_of_node, name_of_ring
from headrace.transport.machine import RAM_BYTES, address_space_left, core_waits_s, local_ranks, node_bytes
from headrace.transport.memory import MADV_POPULATE_WRITE

RANK_VARIABLES = ("HEADRACE_RANK", "OMPI_COMM_WORLD_RANK", "PMIX_RANK", "PMI_RANK", "SLURM_PROCID")
SHRINK_S = 0.3  # of the deadline that must be left, to spend a little on giving memory back
RETRY_S = 0.01
# A close waits so long for its feeder, even past the deadline, since it must leave a note otherwise. But it
# waits for neither once the step has taken LAST_ANSWER_S.
ANSWER_S, LAST_ANSWER_S = 0.04, 0.47
LATE_FEEDER_S = 5.0  # from the opening. For so long, a closed ring that no feeder has had is still offered.
RINGING_PUTS = 32  # of a step; then only one in so many rings. The feeder also looks at each tick.

_open_producers: "weakref.WeakSet[Producer]" = weakref.WeakSet()
_lingering: dict["Producer", int] = {}  # the closed ones that still offer their rings, with their bytes

_Arguments = ParamSpec("_Arguments")
_Result = TypeVar("_Result")


def _alone(
    method: Callable[Concatenate["Producer", _Arguments], _Result],
) -> Callable[Concatenate["Producer", _Arguments], _Result]:
    """A ring has one writer. Another thread can wait for its turn, but a signal's handler cannot."""

    @wraps(method)
    def call(self: "Producer", /, *args: _Arguments.args, **kwargs: _Arguments.kwargs) -> _Result:
        with self._lock:
            self._check_open()
            try:
                self._busy = True
                result = method(self, *args, **kwargs)
            finally:
                self._busy = False
            if self._refusal:  # a handler closed it meanwhile, so the feeder may have stopped reading
                raise HeadraceError(self._refusal)
            return result

    return call


class Producer:
    """Hands the arrays of one rank of a simulation to its node's feeder.

    Use it in a `with` block: `declare` and `reserve` first, if at all, and then `put` at each step. Leaving
    the block says that the rank has finished; leaving it by an exception does not.

    Args:
        run: The run's directory. The default is `HEADRACE_RUN`.
        rank: This rank's number. The default is `HEADRACE_RANK`, or that of MPI or Slurm, or 0.
        node: The name of the feeder's node. The default is `HEADRACE_NODE`, or the host name.
        member: In an ensemble, which simulation this is. The default is `HEADRACE_MEMBER`.
    """

    def __init__(
        self,
        run: str | os.PathLike[str] | None = None,
        *,
        rank: int | None = None,
        node: str | None = None,
        member: int | None = None,
    ) -> None:
        self._stopwatch = Stopwatch(time.monotonic, core_waits_s, work_done)
        self._stopwatch.start()
        self._stopwatch.may_sleep()
        self._open(run, rank, node, member)
        self._rank.spend()

    def _open(
        self, run: str | os.PathLike[str] | None, rank: int | None, node: str | None, member: int | None
    ) -> None:
        require_ordering()
        opened = Run.for_rank(run)
        rank = (_number_in(*RANK_VARIABLES) or 0) if rank is None else operator.index(rank)
        if not 0 <= rank <= MAX_COUNT:
            raise ValueError(f"Give a rank from 0 to {MAX_COUNT}, not {rank}.")
        member = _number_in(MEMBER_VARIABLE) if member is None else operator.index(member)
        self._own_rank, self._directory = rank, opened.directory.absolute()
        if member is not None:
            rank = _rank_in_run(opened.config.simulation, member, rank)
        self._member = opened.config.simulation.member_of(rank)
        if (start := _number_in(START_VARIABLE) or 0) > MAX_START:
            raise HeadraceError(f"Set {START_VARIABLE} to this start's number, not '{start}'.")
        geometry = Geometry()
        self._data_at = geometry.data_at
        most_bytes = min(
            ring_bytes(opened.config, node_bytes(), local_ranks(), geometry.attached_at), RAM_BYTES
        )
        if (left := address_space_left()) is not None:
            most_bytes = min(most_bytes, mappable_ring_bytes(opened.config, left))
        try:
            fd, self._memory = create_ring_file(self._data_at, self._data_at + most_bytes)
        except OSError as error:
            raise_if_a_handlers(error)
            raise HeadraceError(
                f"Cannot make this rank's shared memory ({error.strerror}): raise the limits in `ulimit -a`."
            ) from None
        self._doorbell = doorbell = Doorbell(opened, node, fd)
        self._lock = lock = threading.RLock()
        self._busy = False

        def remind() -> None:
            if lock.acquire(blocking=False):  # or else a put is about to ring
                try:
                    doorbell.ring()
                finally:
                    lock.release()

        self._share = share = RingShare(opened, node, doorbell, geometry.attached_at)
        # Not SystemRandom: each of its draws lets go of the interpreter, and a step may make thousands.
        self._rank = Rank(
            opened.config, rank, self._memory, geometry, self._stopwatch, Random(), remind, share.most_bytes
        )
        if opened.config.simulation.ranks_per_member:
            self._rank.writer.begin_at(shown_keep_rate(opened, node))
        self._rank.writer.note_time(OPENED_NS, time.monotonic())
        self._rank.writer.note_start(start, time.time())
        self._rank.go_on_from(histories_of((self._directory, opened.config.run.id, rank, start)))
        self._leave_calls = partial(leave_calls, opened, node)
        self._leave_ending = partial(leave_ending, opened, node)
        name = name_of_ring(rank, self._rank.writer.last_words.opened_ns)
        self._note = UnreadNote(folder_of_node(opened, node) / name, self._rank.writer)
        self._noting = (0, 0.0)  # a step, and how long its puts have spent on that note
        self._refusal = ""
        self._last_serial = 0  # that it had published as it closed
        self._footprint = Footprint()
        _open_producers.add(self)
        hold_exit_of(os.getpid())
        # Nothing else would show that a rank ran if it is not declared, and its node is never heard of.
        if not doorbell.ring() or 0 < opened.config.simulation.ranks <= rank:
            start_errand(partial(leave_note, opened, node, rank, self._rank.incarnation))
        if doorbell.is_connected:
            start_errand(share.read_notes)
        share.show()
        await_errands()

    @property
    def rank(self) -> int:
        """This rank's number as it was given: within its member if one was named, else in the whole run."""
        return self._own_rank

    @property
    def member(self) -> int:
        """Which simulation of an ensemble this is; 0 if the run is none."""
        return self._member

    @property
    def incarnation(self) -> int:
        """Names this life of the rank. A new `Producer` begins another, as does an earlier step."""
        return self._rank.incarnation

    @_alone
    def reserve(self, nbytes: int) -> None:
        """Make this many bytes of shared memory ready, up to the ring's limit, so that puts are fast.

        Call it once, before the first step, with two steps' worth or more. It is needed if a step has more
        than a few hundred MB. A GB may take a second, which the 500 ms do not cover.
        """
        if operator.index(nbytes) < 0:
            raise ValueError(f"Reserve 0 bytes or more, not {nbytes}.")
        writer = self._rank.writer
        self._rank.heed_share()
        writer.note_reserved(min(writer.most_bytes, operator.index(nbytes)))
        nbytes = min(writer.most_bytes, operator.index(nbytes) + CHUNK_BYTES)
        writer.grow(nbytes)
        self._footprint.reserve(nbytes)
        try:
            self._memory.madvise(MADV_POPULATE_WRITE, self._data_at, nbytes)
        except (OSError, ValueError) as error:
            raise_if_a_handlers(error)
            writer.data[:nbytes:PAGE_BYTES] |= 0
        self._share.show()

    @_alone
    def declare(
        self,
        kind: str,
        *,
        tile: Sequence[int] | None = None,
        axes: int | Sequence[int] | None = None,
        halo: int | Sequence[int] = 0,
        ghosts: int | Sequence[int] = 0,
        periodic: bool | Sequence[bool] = False,
        edge: Literal["repeat"] | None = None,
        bunch: int | None = None,
        origin: int | Sequence[int] | None = None,
        target_after: int | None = None,
        targets: int | None = None,
        match: str | None = None,
        attributes: dict[str, Any] | None = None,
        whole: bool = False,
        domain: Sequence[int] | None = None,
        coarsen: int = 1,
        shared: str | Sequence[str] = (),
        max_weight: int | None = None,
        particles: Mapping[str, str] | None = None,
    ) -> None:
        """Say how a kind's whole arrays are cut into samples.

        Call it before the kind's first put, and again only to move `origin`. `put` then makes one plain copy
        of the arrays, in any memory order, and the feeder cuts them.

        Args:
            kind: Your name for these samples.
            tile: A size for each of the mesh's axes, of which there may be 1 to 8. Any other axes are
                components. Where the tile does not divide the mesh, the last is moved back to end at the
                edge. A sample's `index` counts tiles in C order.
            axes: Which of the arrays' axes those are; by default the first. For channels first give `(-2,
                -1)`, which also suits fields that have none. A sample keeps its array's order of axes.
            halo: Cells added at both ends of a tile, and of its target. This and the next two take one value,
                or one for each axis.
            ghosts: Cells at both ends of the array that belong to a neighbour. Only halos read them.
            periodic: If true, a halo that reaches beyond the array wraps round, ghosts not counted. So the
                array must span that axis, and with any `origin`, even 0, you must say so by `whole`.
            edge: `"repeat"` lets a halo repeat the array's outermost cells, as suits a wall. Without it, a
                halo that is wider than `ghosts` is refused along any axis that is not `periodic`.
            bunch: Instead of `tile`, for particles: this many consecutive rows make a sample, and the last
                has the rest. Fields arrive as `Ragged`.
            origin: Where the first cell that is not a ghost, or the first row, lies in the whole domain.
            target_after: Each sample of step `s` also gets `target/NAME`, the same sample of step `s +
                target_after`. With no `tile` or `bunch`, the first axis indexes samples.
            targets: Makes a window instead of a pair: `target/NAME` has this many later states, up to 256,
                each `target_after` steps after the one before.
            match: Required with `target_after` unless there is a `tile`. The name of an integer field that
                identifies each row; or `"@row"`, your word that rows never change their order, come or go.
                With a `domain` and `particles`, it names each species' ids, and a particle is found again
                anywhere in its tile and the `halo`, on any rank.
            attributes: A dictionary that JSON can hold, such as units; allowed alone too. At most 64 KiB,
                since it travels with every block. Ranks whose attributes differ never share a batch.
            whole: Your word that an array which has an `origin` spans each `periodic` axis.
            domain: The whole mesh's size along each of the tile's axes. Tiles then lie on it, and may span
                boxes and ranks: with `tile=domain`, a sample is the whole field. Every rank puts the kind at
                each of its steps, and a step's boxes cover the domain once. `periodic` and `edge` are then
                about the domain's edges, and ghosts are never read.
            coarsen: With `domain`, averages cubes of this many cells a side. All other lengths still count
                the simulation's cells, and this must divide them, and each box's origin and size.
            shared: The names of small arrays that are not cut, such as a vector of parameters. Each sample
                gets all of them, and so does its target. Together they may have 64 KiB.
            max_weight: A power of two, up to 1,024. `put` then takes a `weight`, and a sample that weighs `w`
                is `w` times as likely to be kept. Alone, it makes each row a sample, with its `position`.
            particles: With `tile`, the field that has each species' cells, as `{"e": "cell"}`. `put` then
                takes `e={"cell": cells, "v": v}`, and each sample has `e/v` of the particles in its tile.
        """
        self._stopwatch.start()
        try:
            self._rank.declare(kind, declaration.declare(
                tile=tile, axes=axes, halo=halo, ghosts=ghosts, periodic=periodic, bunch=bunch, origin=origin,
                edge=edge, target_after=target_after, targets=targets, match=match, attributes=attributes,
                whole=whole, domain=domain, coarsen=coarsen, shared=shared, max_weight=max_weight,
                particles=particles,
            ))  # fmt: skip
        except BaseException:
            self._rank.kinds.note_misdeclared(kind)
            raise
        self._rank.spend()

    @_alone
    def _redeclare(self, kind: str, declared: declaration.Declaration) -> None:
        """A bridge declares at every step, and its attributes may have changed."""
        self._stopwatch.start()
        self._rank.kinds.revise(kind, declared.attributes)
        self._rank.declare(kind, declared)
        self._rank.spend()

    @_alone
    def wants(self, step: int, kind: str | None = None) -> bool:
        """Whether that step's puts of the kind may read their arrays. If not, the arrays may be stale.

        Call `put` either way, with arrays of the right shapes, so that the samples are counted. Once a kind
        has been asked about, ask before each of its steps, and at most 16 steps ahead. It never waits, so
        ranks may answer differently: make no collective call depend on it.
        """
        return self._rank.wants(step, kind)

    def put(self, /, step: int, kind: str | None = None, **fields: Any) -> Receipt:
        """Offer one step's arrays for training. They may be changed again as soon as this returns.

        It waits for no other process, and overload or a failure elsewhere never makes it raise. What cannot
        be kept is dropped, and the receipt says why.

        Args:
            step: The simulation's step. Going back to an earlier one begins a new incarnation.
            kind: Your name for these samples; `"default"` if left out. A kind keeps its fields, dtypes and
                shapes.
            **fields: Arrays, by name. Unless the kind is declared, the first axis indexes samples. A single
                number arrives with each sample. For a kind that is cut, `origin` places this put alone.
                For a kind with `target_after`, `part` numbers the step's puts from 0, and a part that comes
                again begins a new incarnation: the step is being done again. Rows that are matched by id need
                it if a step has several puts. With `max_weight`, `weight` is one number from 1, or an array
                with one for each sample: with a `domain`, for each tile of the domain.
        """
        return self._put_part(step, kind, fields, ())

    @_alone
    def put_boxes(
        self, /, step: int, kind: str, origins: Any, *, part: int | None = None, **fields: Any
    ) -> BoxReceipts:
        """Offer many boxes of one shape, just as a `put` of each would, but far quicker for those not kept.

        Use it if a step has over a few thousand boxes. If any box is wrong, none is put.

        Args:
            step: As for `put`.
            kind: One that is declared with a `tile`, and no `domain`, `max_weight` or `particles`.
            origins: Whole numbers, with a row for each box.
            part: As for `put`. All the boxes are one part.
            **fields: By name, an array whose first axis counts the boxes, or a list with an array or a
                number for each. A single number, or a `shared` array, goes to every box.
        """
        return put_boxes(self._rank, step, kind, origins, part, fields, self._after_put)

    def _put_part(
        self, step: int, kind: str | None, fields: dict[str, Any], layout: Sequence[int]
    ) -> Receipt:
        """A bridge gives a `layout`, and no `part`. Only puts of one layout are paired."""
        with self._lock:  # as `_alone`, whose call would add a sixth to a put that is only counted
            self._check_open()
            try:
                self._busy = True
                receipt = self._rank.put(step, kind, fields, layout, self._after_put)
            finally:
                self._busy = False
            if self._refusal and not (receipt._entry and receipt._entry.serial <= self._last_serial):
                raise HeadraceError(self._refusal)  # a handler closed it first, so no feeder sees this put
            return receipt

    def _after_put(self) -> float:
        budget = self._rank.budget
        if (puts := budget.puts - budget.brief_puts) < RINGING_PUTS or not puts % RINGING_PUTS:
            self._share.show()
            feeder = self._rank.writer.feeder
            if not (self._doorbell.ring() and feeder):
                self._note_calls()
                self._note_unread_puts(puts, feeder)
            elif self._note.text:
                self._note.set(b"", feeder)
        writer = self._rank.writer
        self._footprint.note(
            self._rank.step or 0, writer.extents.top, self._stopwatch.since, writer.warmed_bytes
        )
        if budget.left_s > SHRINK_S and (spare := self._footprint.give_back()):
            self._stopwatch.may_sleep()
            with tolerating(OSError):  # memory that is locked stays, as the simulation asked
                self._memory.madvise(mmap.MADV_REMOVE, self._data_at + spare.start, len(spare))
        return self._rank.spend()

    def _note_unread_puts(self, puts: int, feeder: int) -> None:
        """The rank may be killed once this put returns. So a step waits for the note, though only briefly."""
        step, began = self._rank.step or 0, time.monotonic()
        spent_s = self._noting[1] if self._noting[0] == step else 0.0
        if self._rank.writer.stopped or self._refusal or (spent_s > ERRAND_S and puts >= RINGING_PUTS):
            return
        if self._note.set(self._describe_ring(), feeder):
            await_errands(min(ERRAND_S - spent_s, self._rank.budget.left_s / 8))
        self._noting = step, spent_s + time.monotonic() - began

    def _note_calls(self) -> None:
        """Those of `forget` that would be lost with the ring."""
        if calls := self._rank.writer.take_unfiled_calls():
            start_errand(partial(self._leave_calls, calls))
            await_errands(min(ERRAND_S, self._rank.budget.left_s / 8))

    def _describe_ring(self) -> bytes:
        nbytes = self._doorbell.resident_bytes if self._doorbell.is_connected else 0
        return describe_ring(self._memory, self._rank.writer.last_words, nbytes, self._doorbell.sign)

    @_alone
    def relayed(self, stream: int, number: int, step: int | None) -> None:
        """For a program that passes on another's stream, so that the ledger can report missed steps.

        Args:
            stream: An integer that differs for each stream.
            number: The stream's own count of the step that has just been put, from 0. At the stream's end,
                its number of steps.
            step: The step as which it was put; `None` at the stream's end.
        """
        if not all(0 <= operator.index(word) < MAX_RELAYED for word in (stream, number)):
            raise ValueError(f"Give a stream and a number from 0 to {MAX_RELAYED - 1}.")
        step = STREAM_ENDED if step is None else checked_step(step)
        self._rank.writer.publish_relayed(RelayedEntry(self.incarnation, stream, number, step))
        self._doorbell.ring()

    @_alone
    def forget(self, first: int, last: int) -> None:
        """Take what this rank has put at these steps so far out of the run, as after a blow-up.

        Call it on every rank. Earlier starts' puts go too, and what is put later stays. It waits for nobody,
        so trainers may get those samples for a moment longer. It does not mend the weights.

        Args:
            first: The first step. A pair or a window goes if any of its states is of one of the steps.
            last: The last.
        """
        self._stopwatch.start()
        self._rank.forget(first, last)
        if not (self._doorbell.ring() and self._rank.writer.is_taken):
            self._note_calls()
        self._rank.spend()

    def close(self) -> None:
        """Say that this rank has finished."""
        self._end("finished")

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        ends_well = kind is None or (isinstance(error, SystemExit) and error.code in (None, 0))
        self._end("finished" if ends_well else "aborted")

    def _end(self, how: Ending) -> None:
        with self._lock:
            if self._refusal:
                return
            began = self._stopwatch.start()
            writer = self._rank.writer
            if not self._busy:
                writer.publish_forget()
            self._note_calls()
            writer.note_time(CLOSED_NS, time.monotonic())
            self._rank.close(how)
            self._last_serial = writer.published
            give_up_at = began + self._rank.budget.left_s - 2 * RETRY_S
            last_wait_at = began + LAST_ANSWER_S - self._rank.budget.spent_s
            answer_by = min(began + ANSWER_S, last_wait_at)
            feeder = writer.feeder
            self._doorbell.ring()
            # The notes come before the last offer, so a feeder that starts now gets one or the other.
            if not self._doorbell.is_answered(answer_by) and not writer.refused:
                start_errand(partial(self._leave_ending, writer.last_words))
                if self._doorbell.is_connected or (self._rank.step is not None and not writer.stopped):
                    self._note.set(self._describe_ring(), feeder, is_last=True)
                await_errands(min(ERRAND_S, last_wait_at - time.monotonic()))
            while not (has_feeder := self._doorbell.ring()) and time.monotonic() < give_up_at:
                time.sleep(RETRY_S)
            self._rank.spend()
            # The memory stays mapped: unmapping gigabytes would break the deadline. The feeder empties it.
            if self._busy and not self._refusal:
                self._doorbell.let_go_of_header(self._memory)
            is_unread = not (has_feeder or writer.is_taken or self._refusal) and self._rank.step is not None
            lingers = is_unread and how != "aborted" and self._linger()
            self._disown("This Producer is closed: put before closing it, or open a new one.", lingers)
            self._rank.spend()
            for is_worked in False, True:
                step, us = writer.longest_block(is_worked)
                if us > LIMIT_US:
                    start_errand(partial(note_overrun, self._directory, self._rank.rank, step, us, is_worked))
                    await_errands()

    def _linger(self) -> bool:
        """Goes on offering the ring, on a thread that the process's exit waits for. Returns whether it does.

        A short simulation may end before a feeder that was started with it is up.
        """
        give_up_at = self._rank.writer.last_words.opened_ns / 1e9 + LATE_FEEDER_S
        if time.monotonic() > give_up_at or sum(_lingering.copy().values()) > self._rank.writer.most_bytes:
            return False

        def offer() -> None:
            while self in _lingering:
                time.sleep(RETRY_S)
                with self._lock:
                    if self._doorbell.ring() or time.monotonic() > give_up_at:
                        self._disown(self._refusal)

        _lingering[self] = self._doorbell.resident_bytes
        return try_errand(offer, is_long=True)

    def _disown(self, refusal: str, lingers: bool = False) -> None:
        self._refusal = refusal
        self._share.close()
        if not lingers:
            self._doorbell.close()
            _open_producers.discard(self)
            _lingering.pop(self, None)

    def _check_open(self) -> None:
        if self._refusal:
            raise HeadraceError(self._refusal)
        if self._busy:
            raise HeadraceError("This call interrupts another: let a signal's handler only set a flag.")
        if (refused := self._rank.writer.refused) == OTHER_SETTINGS:
            raise HeadraceError(
                "Give this rank the run.toml that the run began with: its feeder has another seed or "
                "ranks_per_member, and takes nothing from it."
            )
        if refused:
            raise HeadraceError(
                "Install the same Headrace as the feeder runs: it reads rings of another version."
            )


def _number_in(*variables: str) -> int | None:
    """From the first that is set."""
    name = next((name for name in variables if os.environ.get(name)), None)
    if name is None:
        return None
    if not os.environ[name].isdecimal():
        what = {MEMBER_VARIABLE: "member", START_VARIABLE: "start"}.get(name, "rank")
        raise HeadraceError(f"Set {name} to this {what}'s number, not {os.environ[name]!r}.")
    return int(os.environ[name])


def _rank_in_run(settings: SimulationSettings, member: int, rank: int) -> int:
    """The run numbers ranks through all members: see core/settings/ensemble.py."""
    if not (size := settings.ranks_per_member):
        raise HeadraceError(
            "Set simulation.ranks_per_member in run.toml, since only an ensemble has members."
        )
    if rank >= size:
        raise ValueError(f"Give a rank from 0 to {size - 1}, as ranks_per_member says, not {rank}.")
    members = (settings.ranks or MAX_COUNT) // size
    if not 0 <= member < members:
        raise ValueError(f"Give a member from 0 to {members - 1}, as simulation.ranks says, not {member}.")
    return member * size + rank


def _disown_in_child() -> None:
    """A ring has one writer, and a child that kept the socket open would hide the rank's death."""
    for producer in list(_open_producers):
        producer._lock = threading.RLock()  # a thread of the parent's may have held it
        producer._disown("This Producer belongs to the parent process: open a new one after the fork.")


os.register_at_fork(after_in_child=_disown_in_child)
