"""Whole puts in a feeder: each goes to the backlog with a cutter, at once or when its last target has come.

A *window* is a put's samples with their K targets, and a pair is the case K = 1. Its steps wait in the ring,
which bounds the memory and outlives the feeder. Overlapping windows share one copy of each step, and that is
freed when the last of them is sent or dropped. Nothing else is kept: a feeder that inherits the ring reads
the unsettled entries in order, and makes the same windows again.

A target is the later put of the same box. But a particle that is matched by its id may have moved to any box,
so its target is all of the kind's later puts, and is complete only once the rank has left that step.
With a `domain`, a window waits here until the rank has put its steps. spanning.py then finds their boxes.
"""

from collections import defaultdict, deque
from collections.abc import Callable
from functools import cached_property, partial
from math import inf
from typing import NamedTuple

from headrace.core.columns import Bytes
from headrace.core.samples import Holdout, PutId
from headrace.core.settings.config import Config
from headrace.core.stored.records import Reason
from headrace.feeder.backlog import Backlog
from headrace.feeder.cutter import Arrays, Cutter
from headrace.feeder.held_put import HeldPut
from headrace.feeder.matching import Population
from headrace.feeder.particles import LocalRows, MeshCutter, ParticleCutter
from headrace.feeder.shortfalls import Shortfalls
from headrace.ring.declaration import PLACE_BITS, Recipe
from headrace.ring.layout import TallyEntry, kind_bit


class WholeCopy:
    """A whole put's arrays in the ring. They serve its own samples, and those whose target they are."""

    def __init__(
        self,
        put: PutId,
        box: int,
        recipe: Recipe,
        data: Bytes | Reason,
        put_at: float,
        on_unused: Callable[[], None],
        on_gone: Callable[[bool], None],
    ) -> None:
        """`data` may be why there is none. `on_gone(staged)` waits for both `on_unused` and `finish`."""
        self.put, self.recipe, self.put_at = put, recipe, put_at
        self.box = put.kind, box  # what it shares with its targets, and with no other put of its step
        self.data, self._on_unused, self._on_gone = data, on_unused, on_gone
        self.is_in_ring = not isinstance(data, Reason)
        self.on_released: Callable[[], None] = lambda: None
        self._users = 1  # the first is the put itself
        self._staged: bool | None = None  # until `finish`
        self.targets: list[WholeCopy | WholeStep] = []  # those that have come so far

    @cached_property
    def arrays(self) -> Arrays | Reason:
        """Ask only while it is in use: otherwise the rank may have written something else there."""
        if isinstance(self.data, Reason):
            return self.data
        try:
            return Arrays(self.recipe, self.put.count, self.data)
        except ValueError:
            return Reason.CORRUPT

    def leave_ring(self) -> None:
        """For a box on loan: its users go on with a copy in this process's memory."""
        arrays, self.is_in_ring = self.arrays, False
        assert isinstance(arrays, Arrays) and not isinstance(self.data, Reason)
        self.data = self.data.copy()
        arrays.move_to(Arrays(self.recipe, self.put.count, self.data))
        on_unused, self._on_unused = self._on_unused, lambda: None
        on_unused()

    def counterpart(self, first: "WholeCopy") -> "WholeCopy":
        """As a target of `first`. See `WholeStep`."""
        return self

    def add_target(self, target: "WholeCopy | WholeStep") -> None:
        self.targets.append(target)
        target._users += 1

    def release(self) -> None:
        """The put's own samples need no more of the ring."""
        for target in self.targets:
            target.let_go()
        self.targets = []  # or the first step would keep all later ones alive
        self.let_go()
        on_released, self.on_released = self.on_released, lambda: None
        on_released()

    def hold(self) -> None:
        """Until `let_go`."""
        self._users += 1

    def finish(self, staged: bool) -> None:
        """The last row of the put's own samples has been written."""
        self._staged = staged
        if not self._users:
            self._on_gone(staged)

    def let_go(self) -> None:
        self._users -= 1
        if not self._users:
            self._on_unused()
            if self._staged is not None:
                self._on_gone(self._staged)


class WholeStep:
    """All of a kind's puts in one step, as the target of windows whose rows are matched by id."""

    def __init__(self) -> None:
        self.copies: dict[tuple[str, int], WholeCopy] = {}  # those that have rows, by box
        self.put_at = 0.0
        self._users = 1  # the first user is whoever gathers it

    def gather(self, copy: WholeCopy) -> None:
        self.copies[copy.box], self.put_at = copy, copy.put_at
        copy._users += 1

    def counterpart(self, first: WholeCopy) -> WholeCopy:
        """The put whose scalars are the targets of `first`: that of the same box, or else the first."""
        return self.copies.get(first.box) or next(iter(self.copies.values()))

    @cached_property
    def population(self) -> Population:
        puts = [copy.arrays for copy in self.copies.values() if isinstance(copy.arrays, Arrays)]
        ids = [put.ids for put in puts if put.ids is not None]
        return Population(ids, [[array for array, _ in put.fields] for put in puts])

    def let_go(self) -> None:
        self._users -= 1
        for copy in () if self._users else self.copies.values():
            copy.let_go()


class _Window(NamedTuple):
    first: WholeCopy
    held: HeldPut  # the samples of `first`


class _WaitingWindows(NamedTuple):
    """The unfinished windows that wait for one target."""

    target_step: int
    windows: list[_Window]


class Windows:
    """One ring's."""

    def __init__(
        self, backlog: Backlog, config: Config, holdout: Holdout, gather: Callable[[WholeCopy], None]
    ) -> None:
        """`gather` is given the first step of each finished window that spans ranks."""
        self._gather_pieces = gather
        self._backlog, self._seed, self._holdout = backlog, config.run.seed, holdout
        self._is_only_rank = (config.simulation.ranks_per_member or config.simulation.ranks) == 1
        self._waiting: defaultdict[tuple[str, int], deque[_WaitingWindows]] = defaultdict(deque)  # by box
        self._arriving: dict[tuple[str, int], WholeStep] = {}  # in the present step, likewise
        self.shortfalls = Shortfalls()
        self._incarnation = self._step = 0
        self._tallied = range(0)  # the last steps for which the rank had no slot
        self._torn = (
            0  # the bits of the kinds, matched by id, that had no slot for some rows in the last of those
        )

    def reach(self, incarnation: int, step: int) -> None:
        """The rank has come this far, so earlier targets will never be put."""
        if incarnation != self._incarnation:
            self.end_step()
            self.give_up()
            self._incarnation, self._step, self._tallied = incarnation, step, range(0)
        elif step > self._step:  # a step may have thousands of puts
            self.end_step()
            self.give_up(before=step)
            self._step = step

    def end_step(self) -> None:
        """The rank has put all that it will in the present step."""
        while self._arriving:
            box, target = self._arriving.popitem()
            waiting = self._waiting[box]
            if unfinished := self._extend(waiting.popleft(), target):
                _queue(waiting, self._step + unfinished[0].first.recipe.cut.target_after, unfinished)
            target.let_go()

    def skip(self, tally: TallyEntry) -> None:
        # The header's tally is read before the entries, which may have a later one.
        if tally.incarnation == self._incarnation and tally.last_step + 1 >= self._tallied.stop:
            self.shortfalls.note_tally()
            if tally.first_step > self._step:
                self.end_step()
            self._torn = tally.id_kinds | (self._torn if tally.last_step in self._tallied else 0)
            for box in [box for box in self._arriving if tally.id_kinds & kind_bit(box[0])]:
                self._drop_oldest(box, Reason.TARGET_DROPPED)
            if tally.last_step > self._step:
                self.end_step()
            self.give_up(before=tally.first_step)  # some may have waited for the last tally's last step
            self._tallied = range(tally.first_step, tally.last_step + 1)
            self.give_up(before=tally.last_step)

    def give_up(self, reason: Reason = Reason.NO_TARGET, before: float = inf) -> None:
        for box, waiting in list(self._waiting.items()):
            while waiting and waiting[0].target_step < before:
                was_tallied = waiting[0].target_step in self._tallied
                self._drop_oldest(box, Reason.TARGET_DROPPED if was_tallied else reason)
            if not waiting:  # boxes come and go
                del self._waiting[box]

    def add(self, copy: WholeCopy, held: HeldPut | None) -> None:
        """After `reach`. `held` has the put's unsent samples, if there are any."""
        put, cut = copy.put, copy.recipe.cut
        if not cut.target_after:
            return self._send(_Window(copy, held)) if held else None
        box = (put.kind, copy.box[1] >> PLACE_BITS) if cut.id_field else copy.box
        waiting, windows = self._waiting[box], []
        if waiting and waiting[0].target_step == put.step:
            if cut.id_field:
                self._gather(box, copy)
            else:
                windows = self._extend(waiting.popleft(), copy)
        if held and self._holdout.splits(put, cut.target_after, cut.later_steps):
            self._drop(_Window(copy, held), Reason.HELD_OUT_OVERLAP)
        elif held:
            windows.append(_Window(copy, held))
        if windows:
            _queue(waiting, put.step + cut.target_after, windows)

    def _gather(self, box: tuple[str, int], copy: WholeCopy) -> None:
        """Without one of the puts, the particles that moved to it would seem to have left the rank."""
        if not copy.put.count:
            return
        target = self._arriving.setdefault(box, WholeStep())
        if copy.put.step in self._tallied and self._torn & kind_bit(copy.put.kind):
            self._drop_oldest(box, Reason.TARGET_DROPPED)
        elif copy.box in target.copies or (
            target.copies and not copy.recipe.is_like(target.counterpart(copy).recipe)
        ):
            self._drop_oldest(box, Reason.NO_TARGET)
        elif isinstance(copy.arrays, Reason):
            self._drop_oldest(box, copy.arrays)
        else:
            target.gather(copy)

    def _drop_oldest(self, box: tuple[str, int], reason: Reason) -> None:
        for window in self._waiting[box].popleft().windows:
            self._drop(window, reason)
        if target := self._arriving.pop(box, None):
            target.let_go()

    def _drop(self, window: _Window, reason: Reason) -> None:
        self.shortfalls.note_drop(window.first.box, window.held, reason)
        window.held.drop_unsent(reason)

    def _extend(self, chain: _WaitingWindows, target: WholeCopy | WholeStep) -> list[_Window]:
        """Gives each window its next target. Returns those that need more."""
        unfinished = []
        for window in chain.windows:
            first, cut = window.first, window.first.recipe.cut
            if not cut.domain and (reason := _why_no_target(first, target.counterpart(first))):
                self._drop(window, reason)
                continue
            first.add_target(target)  # even one with no box, so that an heir finds that it was put
            if chain.target_step < first.put.step + cut.later_steps * cut.target_after:
                unfinished.append(window)
            else:
                window.held.put_at = target.put_at  # a window's age counts from when it was complete
                self._send(window)
        return unfinished

    def _send(self, window: _Window) -> None:
        first, held = window
        cut, states = first.recipe.cut, []
        if cut.domain:
            return self._gather_pieces(first)
        for copy in (first, *(target.counterpart(first) for target in first.targets)):
            if isinstance(copy.arrays, Reason):
                return held.drop_unsent(copy.arrays)
            states.append(copy.arrays)
        populations = [target.population for target in first.targets if isinstance(target, WholeStep)]
        cutter: MeshCutter = Cutter(
            cut,
            held.draw(self._seed),
            states[0],
            states[1:],
            populations,
            partial(self._tell_of_unmatched, held),
        )
        if cut.particles:
            cutter = ParticleCutter(
                first.recipe, cutter, [[[LocalRows(b)] for b in s.species] for s in states]
            )
        held.cut_with(cutter)
        self.shortfalls.settle(first.box, held)
        self._backlog.add(held)

    def _tell_of_unmatched(self, held: HeldPut, unmatched: int, rows: int) -> None:
        if not self._is_only_rank:  # or else they were looked for everywhere
            held.tell_of_unmatched(unmatched, rows, "on that rank", "put them as `particles` of a `domain`")


def _queue(waiting: deque[_WaitingWindows], target_step: int, windows: list[_Window]) -> None:
    if waiting and waiting[-1].target_step == target_step:
        waiting[-1].windows.extend(windows)
    else:
        waiting.append(_WaitingWindows(target_step, windows))


def _why_no_target(first: WholeCopy, later: WholeCopy) -> Reason | None:
    """None if `later` can be a target of the samples of `first`."""
    by_id = first.recipe.cut.id_field is not None  # then rows may have come, gone or moved
    if not later.recipe.is_like(first.recipe) or not (
        later.put.count if by_id else later.put.count == first.put.count
    ):
        return Reason.NO_TARGET
    own, target = first.arrays, later.arrays
    if isinstance(own, Reason):
        return own
    if isinstance(target, Reason):
        return target
    return None if by_id or (own.sizes, own.origin) == (target.sizes, target.origin) else Reason.NO_TARGET
