"""For `--lose-nothing`: the program waits between steps until the run has room. `put` still never waits.

A stager's fill is known only with a delay. So what has been put, and has yet to be settled in the ring, is
bounded too, by a part of the smallest buffer. That does not bound large steps, so each of those waits until
the fill, and the puts that it may not show yet, leave room for it.
"""

import math
import sys
import time
from collections import deque
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from typing import Any

from headrace.bridge.intake import PutArguments
from headrace.client.client import status_of
from headrace.core.errors import HeadraceError
from headrace.core.settings.config import MB
from headrace.core.settings.run import Run
from headrace.core.stored.records import Reason
from headrace.producer.producer import Producer
from headrace.producer.receipt import Receipt

FULL, UNDER_WAY = 0.3, 0.15  # of a stager's buffer. From a half on, stagers hand no samples over.
BRIM, EMPTY = 0.85, 0.05  # likewise: what a step may fill it to, and the least that is ever waited for
SHOWN_AFTER_S = 1.5  # for a put to leave the ring once it can, and again for the fill to show it
MOST_PUTS, MOST_BYTES, PUT_OVERHEAD_BYTES = 512, 256 * MB, 4096
LOOK_EVERY_S, POLL_S, TELL_AFTER_S = 0.1, 0.02, 10.0
# The data's own ends and gaps, and the doing of the script or the user.
NO_LOSS = {
    *(Reason.NO_TARGET, Reason.HELD_OUT_OVERLAP, Reason.NON_FINITE),
    *(Reason.SKIPPED, Reason.FORGOTTEN, Reason.ROLLED_BACK),
}


def check_settings(run: Run) -> None:
    if run.config.staging.stock != "memory" or run.config.drops.max_age_s:
        raise HeadraceError(
            f'To lose nothing, set stock = "memory" under [staging] in {run.directory / "run.toml"}, '
            "and no max_age_s."
        )


def losses(before: Mapping[str, Any], now: Mapping[str, Any]) -> list[str]:
    """The reasons for which samples were lost between two statuses."""
    earlier, later = before["samples"]["dropped"], now["samples"]["dropped"]

    def has_risen(reason: str) -> bool:
        if None not in (earlier.get(reason, 0), later[reason]):
            return bool(later[reason] > earlier.get(reason, 0))
        if reason == Reason.LOST:  # whose count stays unknown in a large ledger
            return bool(now["lost_processes"] > before["lost_processes"])
        return reason not in earlier

    return [reason for reason in later if reason not in NO_LOSS and has_risen(reason)]


def with_counts(run: Run, status: Mapping[str, Any]) -> Mapping[str, Any]:
    """A status leaves some counts unknown if the ledger is large. This reads them from it all the same."""
    if None not in (dropped := status["samples"]["dropped"]).values():
        return status
    exact = status_of(run, exact=True)["samples"]["dropped"]
    known = {reason: exact.get(reason, 0) if count is None else count for reason, count in dropped.items()}
    return {**status, "samples": {"dropped": known}}


def staged_bytes(put: PutArguments) -> float:
    """About what its samples take in a stager."""
    if not (cut := put.declared.cut):
        return put.nbytes + PUT_OVERHEAD_BYTES
    halo = math.prod(1 + 2 * halo / tile for tile, halo in zip(cut.tile, cut.halo, strict=True))
    own = {name: values for name, values in put.fields.items() if name not in cut.shared and values.ndim}
    rows = sum(values.nbytes for name, values in own.items() if cut.species_of(name) is not None)
    each_size = (
        v.size / math.prod(cut.tile) if cut.tile else len(v) / (cut.bunch or 1) for v in own.values()
    )
    shared = sum(put.fields[name].nbytes for name in cut.shared) * max(each_size, default=0)
    state = ((put.nbytes - rows) / cut.cube_cells + rows) * halo + shared
    return state * (1 + cut.later_steps) + PUT_OVERHEAD_BYTES


@dataclass
class _Put:
    place: int  # of its step, among those that were replayed
    serial: int
    nbytes: float  # in a stager
    due_steps: range  # while the rank is at one of these, it waits for a target
    shown_at: float | None = None  # by when the fill has it; None while it waits for a target


class Brake:
    def __init__(self, run: Run, out: Producer, ranks: int, window_steps: int) -> None:
        """The puts of the last `window_steps` steps may not settle, since they wait for their targets."""
        self._run, self._writer, self._ranks, self._window_steps = run, out._rank.writer, ranks, window_steps
        self._remind = out._doorbell.ring
        self._puts: list[_Put] = []  # those in the ring
        self._left: deque[tuple[float, float]] = deque()  # `shown_at` and bytes of those that lately left it
        self._left_bytes = 0.0
        self._place = 0
        self.room_bytes = 0  # for what is under way
        self._first: Mapping[str, Any] | None = None
        self._status: Mapping[str, Any] = {}
        self._asked_at = 0.0  # when the asking for that status began
        self._looked_at, self._had_trainer_at = 0.0, float("inf")

    def note(self, receipt: Receipt, put: PutArguments) -> None:
        if lost := [
            reason for reason, count in receipt.dropped.items() if count and not self._writer.stopped
        ]:
            raise HeadraceError(
                f"Step {receipt.step} lost samples as {lost[0]}: give the replay more memory, or more ranks."
            )
        if receipt._entry:
            waits = range(receipt.step, receipt.step + put.reach)
            self._puts.append(_Put(self._place, receipt._entry.serial, staged_bytes(put), waits))
        for each in self._puts:
            if each.shown_at is None and receipt.step not in each.due_steps:
                each.shown_at = time.monotonic() + SHOWN_AFTER_S

    def await_room(self, step: int, puts: Collection[PutArguments]) -> None:
        """Call it before each step. It returns at once if the run has been stopped."""
        self._await(step, sum(map(staged_bytes, puts)))

    def await_end(self) -> None:
        """Call it after the last step."""
        self._await(None, 0.0)
        if self._first and not self._writer.stopped:
            self._check_losses(with_counts(self._run, self._status))

    def _await(self, step: int | None, nbytes: float) -> None:
        self._place, tell_at = self._place + 1, time.monotonic() + TELL_AFTER_S
        while not self._writer.stopped and (why := self._lack(step, nbytes)):
            if time.monotonic() > tell_at:
                print(f"Waiting for {why}.", file=sys.stderr, flush=True)
                tell_at = float("inf")
            self._remind()
            time.sleep(POLL_S)

    def _lack(self, step: int | None, nbytes: float) -> str:
        """`step` is the next, which brings `nbytes`; None at the end."""
        self._follow_ring()
        self._look()  # after the ring, so that what has left it is in the fill
        if not (stagers := [each for group in self._status.get("groups", ()) for each in group]):
            return "the run's keepers and a stager"
        if not all(each["unseen_mb"] for each in stagers):
            return "the stagers to report"
        fill, least = max(each["fill"] for each in stagers), MB * min(each["unseen_mb"] for each in stagers)
        if nbytes > (total := MB * sum(each["unseen_mb"] for each in stagers)):
            raise HeadraceError(
                f"Step {step} has {nbytes / MB:,.0f} MB of samples, and the stagers hold {total / MB:,.0f}: "
                "to lose nothing, raise staging.unseen_mb to a few steps' worth."
            )
        ranks = self._count_ranks()
        own = least * min(1.0, len(stagers) / ranks)  # the buffer that this rank can count on
        is_full = fill > max(EMPTY, min(FULL, BRIM - nbytes / own))
        if is_full or min(self._status["keep_rate"], self._writer.keep_rate) < 1:
            return "" if step is None else "the trainers to use what the stagers hold"
        self.room_bytes = room = int(min(UNDER_WAY * least / ranks, self._writer.most_bytes / 4, MOST_BYTES))
        live = self._puts
        is_crowded = step is None or sum(put.nbytes for put in live) > room or len(live) > MOST_PUTS
        may_settle = live and live[0].place < self._place - self._window_steps
        unshown = sum(put.nbytes for put in live if (put.shown_at or 0) > self._asked_at)
        unshown += self._left_bytes if self._left else 0
        is_large = (self._window_steps + 1) * nbytes > FULL * own  # or else `room` is bound enough
        may_overflow = is_large and unshown and fill + (unshown + nbytes) / own > BRIM
        return "earlier steps to reach the stagers" if (is_crowded and may_settle) or may_overflow else ""

    def _follow_ring(self) -> None:
        self._writer.reclaim()
        live = {entry.serial for entry in self._writer._live}
        for put in self._puts:
            if put.serial not in live:
                self._left.append((time.monotonic() + SHOWN_AFTER_S, put.nbytes))
                self._left_bytes += put.nbytes
        self._puts = [put for put in self._puts if put.serial in live]
        while self._left and self._left[0][0] <= self._asked_at:
            self._left_bytes -= self._left.popleft()[1]

    def _count_ranks(self) -> int:
        """Those that put now. The environment may count only one member's."""
        members, per_member = self._status.get("members"), self._run.config.simulation.ranks_per_member
        return max(self._ranks, int(members["running"]["count"]) * per_member if members else 0)

    def _check_losses(self, status: Mapping[str, Any]) -> None:
        if self._first and (lost := losses(self._first, status)):
            were = "may have been" if None in map(status["samples"]["dropped"].get, lost) else "were"
            raise HeadraceError(
                f"Samples {were} dropped as {', '.join(lost)}: see `headrace status` for why."
            )

    def _look(self) -> None:
        if (now := time.monotonic()) < self._looked_at + LOOK_EVERY_S:
            return
        self._status = status = status_of(self._run)
        self._asked_at, self._looked_at = now, time.monotonic()
        if not status["live"] or status["phase"] != "running":
            return
        self._first = self._first or with_counts(self._run, status)
        self._check_losses(status)
        if any(each["trainers"] for group in status["groups"] for each in group):
            self._had_trainer_at = now
        elif now > self._had_trainer_at + self._run.config.training.wait_for_node_s:
            raise HeadraceError("The trainers have gone before the replay's end: see their logs.")
