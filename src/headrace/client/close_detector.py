"""Detects that the run closed while this process was disconnected, by reading the commit pointer from disk.

Keepers exit soon after a run closes, so a process that was paused or cut off just then has nobody left to
ask. If it can see a keeper's directory, it reads the answer there. A close from before the process began does
not count, since that run may be about to be resumed, and processes may start in any order.

A stager that sees no such directory keeps a link to a keeper, which leaves a Farewell there as it exits. With
neither, the process logs why it waits, and gives up in the end (patience.py).
"""

import contextlib
import logging
import os
from collections.abc import Callable, Sequence

from headrace.client.patience import LOOK_EVERY_S, RunPatience
from headrace.core.columns import Bytes
from headrace.core.errors import HeadraceError
from headrace.core.host import Host, Link, Receiver
from headrace.core.messages import Ask, Farewell, Message
from headrace.core.settings.run import Run
from headrace.core.stored.records import CommitPointer, FileRef, Phase
from headrace.ledger.source import pointers_on_disk
from headrace.storage.identity import high_water
from headrace.transport.keepers import ask

log = logging.getLogger(__name__)

REPLY_S = 0.5
FIRST_COMPLAINT, LOOKS_BETWEEN_COMPLAINTS = 5, 60


def last_close(run: Run) -> FileRef | None:
    """The ledger's final segment, if the disks here say that the run is closed. Each close has its own."""
    pointer = latest_pointer(run)
    return pointer.segment if pointer and pointer.phase is Phase.CLOSED else None


def close_number(run: Run) -> int | None:
    """What a keeper's `--resume` must say to open the run, if the disks here show it as closed."""
    pointer = latest_pointer(run)
    return pointer.close if pointer else None


def phase_on_disk(run: Run) -> Phase | None:
    pointer = latest_pointer(run)
    return pointer.phase if pointer else None


def committed_on_disk(run: Run) -> int:
    pointer = latest_pointer(run)
    return pointer.commit.file.number if pointer and pointer.commit else -1


def latest_pointer(run: Run) -> CommitPointer | None:
    with contextlib.suppress(HeadraceError):
        return max(pointers_on_disk(run), key=lambda pointer: pointer.serial, default=None)
    return None


def is_phase_unknown(run: Run) -> bool:
    """Whether the run has a ledger here, but no commit pointer that can be read. Only a leader can tell."""
    segments = (run.keeper_directory(index).glob("segment/*") for index in run.keepers_in_sight())
    return latest_pointer(run) is None and (any(map(any, segments)) or high_water(run).segment > 0)


class FarewellLink(Receiver):
    """Keepers have few places for these, so each is asked once until something changes."""

    def __init__(self, host: Host, keepers: Sequence[str]) -> None:
        self._host, self._keepers = host, host.random.sample(keepers, len(keepers))
        self._untried = list(self._keepers)
        self._link: Link | None = None
        self._looks_since: int | None = None  # in touch, since a Farewell came

    @property
    def was_told(self) -> bool:
        """Not if the run has been heard since, for longer than what was sent before the close would last."""
        return self._looks_since is not None and self._looks_since < FIRST_COMPLAINT

    def look(self, in_touch: bool) -> None:
        if not in_touch:
            self._untried = list(self._keepers)
            return
        if self._looks_since is not None:
            self._looks_since += 1
        if self._untried and not self._link:
            self._link = self._host.dial(self._untried.pop(), self)
            self._link.send(Farewell())

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        self._untried, self._looks_since = list(self._keepers), 0 if isinstance(message, Farewell) else None
        if self._looks_since is None:
            log.info("A keeper will tell this process of the close, since it sees no keeper's directory")

    def on_down(self, link: Link) -> None:
        self._link = None


class CloseDetector:
    def __init__(self, run: Run, waiting_for: str = "", has_seen_it_open: bool = False) -> None:
        """`waiting_for` names what is missing, if not the keepers."""
        self._run, self._earlier_close = run, None if has_seen_it_open else last_close(run)
        self.patience = RunPatience(run, waiting_for)
        self._looks = 0

    def heard(self) -> None:
        self._looks = 0
        self.patience.look(is_in_vain=False)

    def missed_the_end(self, was_told: bool = False) -> bool:
        """Whether the run has closed meanwhile. Call it every LOOK_EVERY_S while nothing is heard.

        `was_told` says that a link had word of a close, which counts as one on the disk does.
        """
        close = last_close(self._run)
        # A keeper that still answers may only be catching up with an old close, on its way to a resume.
        has_closed = was_told or close not in (None, self._earlier_close)
        if has_closed and not ask(self._run, Ask(), REPLY_S).alive:
            log.warning("The run closed while this process was out of touch")
            return True
        self._looks += 1
        self.patience.look(is_in_vain=True)
        if self._looks % LOOKS_BETWEEN_COMPLAINTS == FIRST_COMPLAINT:
            advice = (
                f"The run had closed already: start its keepers with --resume {close_number(self._run)}, "
                "or end this process."
                if close
                else "Start it, or end this process if `headrace status` beside a keeper says closed."
            )
            log.warning("Still waiting for %s. %s", self.patience.waiting_for, advice)
        return False

    def watch(
        self,
        host: Host,
        in_touch: Callable[[], bool],
        on_closed: Callable[[], None],
        was_told: Callable[[], bool] | None = None,
        is_needed: Callable[[], bool] = lambda: False,
    ) -> None:
        """Check on a timer, for a process with an event loop, and call `on_closed` if the run has closed.

        `was_told` is for a feeder, whose parent in the relay tree leaves it a Farewell. The process exits
        once its patience is over, which does not begin to run out while it `is_needed`.
        """
        keepers = self._run.config.run.keepers
        sees_any = any(os.path.exists(self._run.keeper_directory(n)) for n in self._run.keepers_in_sight())
        farewell = FarewellLink(host, () if sees_any or was_told else keepers)
        farewell.look(in_touch=True)
        farewell.look(in_touch=False)  # that keeper may not be up yet, and is then asked again

        def look() -> None:
            farewell.look(is_in_touch := in_touch())
            if is_in_touch:
                self.heard()
            elif self.missed_the_end(was_told() if was_told else farewell.was_told):
                return on_closed()
            elif is_needed():
                self.patience.look(is_in_vain=False)
            elif self.patience.is_over:
                self.patience.exit()
            host.after(LOOK_EVERY_S, look)

        host.after(LOOK_EVERY_S, look)
