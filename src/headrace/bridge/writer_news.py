"""How the bridge that starts a writer tells the other bridges what has become of it.

A closed stream is not the end: the writer may open another, or may be failing. Only its parent learns which.
So that bridge keeps a note up to date, and the others go on, finish or fail by it. One that has no place
in common with it goes by how the ledger says that its rank has ended.
"""

import os
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from headrace.bridge.progress import open_own
from headrace.core.errors import HeadraceError
from headrace.core.settings.run import Run
from headrace.core.stored.checksums import seal_json, unseal_json
from headrace.ring.layout import START_VARIABLE
from headrace.transport.process_tree import own_marks

RENEWED_EVERY_S = 1.0
MOST_STREAMS = 64
READINGS, READ_AGAIN_S = 1000, 0.01  # of a note that is being written, or is about to be


class WriterState(msgspec.Struct):
    streams: list[int] = []  # the latest that it has opened
    steps_before: dict[int, int] = {}  # each of those, in all the streams
    steps: int = 0  # of all that it has closed
    has_finished: bool = False
    failure: str = ""
    told_at: float = 0.0
    lengths: dict[int, int] = {}  # of those of `streams` whose close it saw
    start: int = 0  # its HEADRACE_START
    marks: dict[str, str] = {}  # by launcher, the command that it is a part of


class AlreadyOverError(HeadraceError):
    """The writer finished before this bridge was started again."""

    def __init__(self, lengths: dict[int, int]) -> None:
        super().__init__("The writer has finished, so what this rank's earlier bridge did not read is lost.")
        self.lengths = lengths


def ending_in_ledger(run: Run, rank: int) -> str:
    """Of its latest start. Empty if that has none yet, or if no keeper can say."""
    from headrace.ledger.ledger import Ledger  # which few bridges ever need

    with suppress(HeadraceError, OSError):
        life = Ledger.open(run.directory).summary.latest_lives().get(rank)
        return (life and life.ending) or ""
    return ""


class WriterNews:
    def __init__(
        self, paths: Sequence[Path], wait_s: float, firsts_ending: Callable[[], str], *, shares_stream: bool
    ) -> None:
        """`paths` are the places for the note, the best first. `shares_stream` is with the first bridge."""
        self._firsts_ending, self._shares_stream = firsts_ending, shares_stream
        self._ask_at = 0.0
        self._paths, self._wait_s = paths, max(wait_s, 10 * RENEWED_EVERY_S)
        start = int(os.environ.get(START_VARIABLE) or 0)
        self._state = WriterState(start=start, marks=own_marks())  # as this bridge has seen it itself
        self._heard: WriterState | None = None
        self._heard_at = 0.0

    def joined(self, stream_id: int) -> None:
        state = self._state
        state.streams = [*state.streams[1 - MOST_STREAMS :], stream_id]
        state.steps_before = {each: state.steps_before.get(each, state.steps) for each in state.streams}
        self._heard = None

    def closed(self, steps: int, length: int | None = None) -> None:
        """The stream has ended, and all so far have had this many. `length` is its own, if that is known."""
        state = self._state
        state.steps = steps
        state.lengths = {each: known for each, known in state.lengths.items() if each in state.streams}
        if length is not None:
            state.lengths[state.streams[-1]] = length

    def steps_before(self, stream_id: int) -> int | None:
        """For another bridge of the first one's stream. None unless the first says, as it joins."""
        for _ in range(READINGS):
            if (state := self._read()) is None or stream_id in state.steps_before:
                return state.steps_before[stream_id] if state else None
            time.sleep(READ_AGAIN_S)
        return None

    def tell(self, *, has_finished: bool = False, failure: str = "") -> None:
        state = self._state
        state.has_finished, state.failure, state.told_at = has_finished, failure, time.monotonic()
        for path in self._paths:
            with suppress(OSError):
                path.parent.mkdir(0o700, exist_ok=True)
                with open(open_own(path, os.O_WRONLY | os.O_CREAT), "wb") as file:
                    file.truncate(file.write(seal_json(msgspec.json.encode(state))))
                return
            with suppress(OSError):  # an old one would mislead
                path.unlink()

    def renew(self) -> None:
        if time.monotonic() - self._state.told_at >= RENEWED_EVERY_S:
            self.tell()

    def has_finished(self) -> bool:
        """For the other bridges. Raises if the writer has failed, or if this bridge has missed a stream."""
        if not (own := self._state.streams):
            return False  # the note may still be that of an earlier writer
        state = self._read() or self._ask()
        if state != self._heard:
            self._heard, self._heard_at = state, time.monotonic()
        if state.failure:
            raise HeadraceError(f"The bridge that starts the writer has failed. {state.failure}")
        if time.monotonic() - self._heard_at > self._wait_s:
            raise HeadraceError(
                f"The bridge that starts the writer has been silent for {self._wait_s:g} s: see its log."
            )
        since = state.streams[state.streams.index(own[0]) if own[0] in state.streams else 0 :]
        if state.has_finished and self._shares_stream and set(since) - set(own):
            raise HeadraceError(
                "The writer opened and closed a stream that this bridge never joined, so its share is lost: "
                "set the writer's RendezvousReaderCount to the number of bridges."
            )
        return state.has_finished

    def check_not_over(self) -> None:
        """For a bridge that waits for its first stream. A note may be an earlier writer's, unless one
        launcher started both bridges, as separate commands, and has since started only this one again."""
        own, state = self._state, self._read()
        if not (state and state.has_finished) or own.streams or state.start >= own.start:
            return
        if any(state.marks.get(launcher, command) != command for launcher, command in own.marks.items()):
            raise AlreadyOverError(state.lengths)

    def _ask(self) -> WriterState:
        if (began := time.monotonic()) < self._ask_at:
            return WriterState()
        ending = self._firsts_ending()
        self._ask_at = began + max(RENEWED_EVERY_S, 5 * (time.monotonic() - began))
        failure = f"Its rank has {ending}: see its log." if ending in ("aborted", "died") else ""
        return WriterState(has_finished=ending in ("finished", "unknown"), failure=failure)

    def _read(self) -> WriterState | None:
        for path in self._paths:
            with suppress(OSError), open(path, "rb", opener=open_own) as file:
                try:
                    return msgspec.json.decode(unseal_json(file.read()), type=WriterState)
                except ValueError:  # it is being written
                    return self._heard or WriterState()
        return None
