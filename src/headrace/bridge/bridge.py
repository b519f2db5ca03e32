"""The bridge's main loop. A bridge is a rank whose arrays come from an ADIOS2 stream.

For each step it reads its share, lets the writer go, and only then puts. It records the step once every kind
is in, and the ledger concludes which were skipped. service.py decides how the rank has ended.
"""

import logging
from collections.abc import Mapping
from functools import partial

from headrace.bridge import openpmd
from headrace.bridge.arrays import Frame
from headrace.bridge.intake import PutArguments
from headrace.bridge.pipeline import Pipeline
from headrace.bridge.plain import PlainFrames
from headrace.bridge.progress import Progress
from headrace.bridge.remembered import RememberedAttributes
from headrace.bridge.scalars import StreamScalars
from headrace.bridge.settings import BridgeSettings, RowShare
from headrace.bridge.step import Step
from headrace.bridge.stream import SstStream
from headrace.core.errors import HeadraceError
from headrace.producer.producer import Producer

log = logging.getLogger(__name__)

STEPS = 2  # one on its way out, and one coming in
HEADROOM = 1.125  # so that slow growth does not reserve in every step


class Reservation:
    """How much of its ring a bridge reserves. Whole arrays that meet fresh memory can miss the deadline.

    A simulation knows its sizes in advance, but a bridge learns them as they come: particles multiply, some
    kinds are only in some steps, and paired steps wait for their targets. So it reserves again as the need
    grows.
    """

    def __init__(self) -> None:
        self._waiting: list[tuple[int, int]] = []  # the step of each put's last target, and its bytes
        self._step = self._reserved = 0

    def to_reserve(self, step: int, puts: Mapping[str, tuple[int, int | None]]) -> int:
        """The bytes to reserve before a step's puts, or 0 if there is room already.

        `puts` has each kind's bytes, and for how many steps they wait for their last target.
        """
        rewound, self._step = step < self._step, step
        self._waiting = [(until, nbytes) for until, nbytes in self._waiting if until >= step and not rewound]
        need = STEPS * sum(nbytes for nbytes, _ in puts.values())
        need += sum(nbytes for _, nbytes in self._waiting)
        self._waiting += [(step + wait, nbytes) for nbytes, wait in puts.values() if wait]
        if need <= self._reserved:
            return 0
        self._reserved = int(HEADROOM * need)
        return self._reserved


class Bridge:
    """It outlasts a stream, since a writer may open another of the same name."""

    def __init__(
        self, out: Producer, settings: BridgeSettings, share: RowShare, *, holds_steps_out: bool
    ) -> None:
        self._out, self._settings = out, settings
        self._pipeline = Pipeline(settings, share)
        self._scalars = StreamScalars(settings.scalars)
        self._plain = PlainFrames(settings, self._scalars, holds_steps_out=holds_steps_out)
        self._reservation = Reservation()
        self._last_step = self.earlier_steps = 0  # the simulation's, and how many earlier streams had
        self.knows_earlier_steps = True  # or else `earlier_steps` counts only the streams that it has read

    def relay(self, stream: SstStream, remembered: RememberedAttributes, progress: Progress) -> None:
        """Put every step of the stream, until the writer closes it."""
        due = progress.due
        for step in stream.steps():
            count = self.earlier_steps + step.number
            try:
                if step.number < due:
                    remembered.pass_over(step)
                    stream.release()
                    continue
                self._scalars.hear(step, count)
                frames = self._frames(step, count, remembered)
                loads = [(frame.step, self._pipeline.read(frame)) for frame in frames]
                stream.release()
            except RuntimeError:  # how ADIOS2 says that a read failed
                raise stream.broken() from None
            progress.begin(step.number)
            if self._settings.step_variable or all(frame.is_openpmd for frame in frames):
                self._pipeline.rewinds.follow(count, [frame.step for frame in frames])
            for number, by_kind in loads:
                self._put(number, self._pipeline.in_history(number, by_kind))
            self._out.relayed(stream.id, step.number, self._last_step)
            _tell_of_gap(due, step.number)
            due = step.number + 1
        remembered.forget()
        progress.forget()
        if stream.length is not None:
            self._out.relayed(stream.id, max(due, stream.length), None)
            _tell_of_gap(due, stream.length)
        self.earlier_steps += due + 1 if stream.length is None else max(due, stream.length)  # in doubt, a gap

    def break_off(self, progress: Progress) -> None:
        """The stream has ended with no close. Whatever comes next is another attempt."""
        self.earlier_steps += progress.due + 1
        self._pipeline.rewinds.possible += 1

    def _frames(self, step: Step, count: int, remembered: RememberedAttributes) -> list[Frame]:
        if not openpmd.is_openpmd(step):
            return [
                self._plain.of(step, count if self.knows_earlier_steps else None, remembered.complete(step))
            ]
        if self._settings.step is not None:
            raise HeadraceError("Remove `step` from the bridge's file: an openPMD iteration has its number.")
        return openpmd.frames(step, partial(self._scalars.read, step))

    def _put(self, step: int, loads: dict[str, PutArguments]) -> None:
        puts = {kind: (load.nbytes, load.reach) for kind, load in loads.items()}
        if nbytes := self._reservation.to_reserve(step, puts):
            self._out.reserve(nbytes)
        for kind, load in loads.items():
            self._out._redeclare(kind, load.declared)
        for kind, load in loads.items():
            self._out._put_part(step, kind, load.values, load.layout)
        self._last_step = step


def _tell_of_gap(due: int, reached: int) -> None:
    if due < reached:
        log.warning("Steps %d to %d of the stream never reached this process.", due, reached - 1)
