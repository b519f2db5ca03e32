"""For `--lose-nothing`: the program waits between steps until the run has room. `put` still never waits.

A stager's fill is known only with a delay. So what has been put, and has yet to be settled in the ring, is
bounded too, by a part of the smallest buffer.
"""

import sys
import time
from collections.abc import Mapping
from typing import Any

from headrace.client.client import status_of
from headrace.core.errors import HeadraceError
from headrace.core.settings.config import MB
from headrace.core.settings.run import Run
from headrace.core.stored.records import Reason
from headrace.producer.producer import Producer
from headrace.producer.receipt import Receipt

FULL, UNDER_WAY = 0.3, 0.15  # of a stager's buffer. From a half on, stagers hand no samples over.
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


class Brake:
    def __init__(self, run: Run, out: Producer, ranks: int, window_steps: int) -> None:
        """The puts of the last `window_steps` steps cannot settle, since they wait for their targets."""
        self._run, self._writer, self._ranks, self._window_steps = run, out._rank.writer, ranks, window_steps
        self._remind = out._doorbell.ring
        self._puts: list[tuple[int, int, float]] = []  # the step's place, the serial, and the bytes
        self._place = 0
        self.room_bytes = 0  # for what is under way
        self._first: Mapping[str, Any] | None = None
        self._status: Mapping[str, Any] = {}
        self._looked_at, self._had_trainer_at = 0.0, float("inf")

    def note(self, receipt: Receipt, staged_bytes: float) -> None:
        if lost := [
            reason for reason, count in receipt.dropped.items() if count and not self._writer.stopped
        ]:
            raise HeadraceError(
                f"Step {receipt.step} lost samples as {lost[0]}: give the replay more memory, or more ranks."
            )
        if receipt._entry:
            self._puts.append((self._place, receipt._entry.serial, staged_bytes + PUT_OVERHEAD_BYTES))

    def await_room(self, is_end: bool = False) -> None:
        """Call it before each step, and after the last. It returns at once if the run has been stopped."""
        self._place, tell_at = self._place + 1, time.monotonic() + TELL_AFTER_S
        while not self._writer.stopped and (why := self._lack(is_end)):
            if time.monotonic() > tell_at:
                print(f"Waiting for {why}.", file=sys.stderr, flush=True)
                tell_at = float("inf")
            self._remind()
            time.sleep(POLL_S)

    def _lack(self, is_end: bool) -> str:
        self._writer.reclaim()
        live = {entry.serial for entry in self._writer._live}
        self._puts = [put for put in self._puts if put[1] in live]
        self._look()  # after the ring, so that what has left it is in the fill
        if not (stagers := [each for group in self._status.get("groups", ()) for each in group]):
            return "the run's keepers and a stager"
        if not all(each["unseen_mb"] for each in stagers):
            return "the stagers to report"
        if (
            max(each["fill"] for each in stagers) > FULL
            or min(self._status["keep_rate"], self._writer.keep_rate) < 1
        ):
            return "" if is_end else "the trainers to use what the stagers hold"
        part = UNDER_WAY * MB * min(each["unseen_mb"] for each in stagers) / self._ranks
        self.room_bytes = room = int(min(part, self._writer.most_bytes / 4, MOST_BYTES))
        is_crowded = is_end or sum(put[2] for put in self._puts) > room or len(self._puts) > MOST_PUTS
        may_settle = self._puts and self._puts[0][0] < self._place - self._window_steps
        return "earlier steps to reach the stagers" if is_crowded and may_settle else ""

    def _look(self) -> None:
        if (now := time.monotonic()) < self._looked_at + LOOK_EVERY_S:
            return
        self._status = status = status_of(self._run)
        self._looked_at = time.monotonic()
        if not status["live"] or status["phase"] != "running":
            return
        self._first = self._first or status
        if lost := losses(self._first, status):
            were = "may have been" if None in map(status["samples"]["dropped"].get, lost) else "were"
            raise HeadraceError(
                f"Samples {were} dropped as {', '.join(lost)}: see `headrace status` for why."
            )
        if any(each["trainers"] for group in status["groups"] for each in group):
            self._had_trainer_at = now
        elif now > self._had_trainer_at + self._run.config.training.wait_for_node_s:
            raise HeadraceError("The trainers have gone before the replay's end: see their logs.")
