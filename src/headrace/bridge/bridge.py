"""A bridge is a rank whose arrays come from a stream.

For each step it reads its share, lets the writer go, and only then puts. It records the step once every kind
is in, and the ledger concludes which were skipped. It finishes only if the writer closed the stream: any
error leaves the `with` block as an abort, and the feeder sees a death for itself.
"""

import logging

from headrace.bridge import openpmd, plain
from headrace.bridge.arrays import Frame
from headrace.bridge.intake import Intake, Load
from headrace.bridge.reservation import Reservation
from headrace.bridge.settings import Settings
from headrace.bridge.share import Share
from headrace.bridge.step import Step
from headrace.bridge.stream import Stream
from headrace.core.errors import HeadraceError
from headrace.producer.producer import Producer

log = logging.getLogger(__name__)


class Bridge:
    def __init__(self, out: Producer, settings: Settings, share: Share) -> None:
        self._out, self._settings = out, settings
        self._intakes = [Intake(name, kind, share) for name, kind in settings.kinds.items()]
        self._reservation = Reservation()
        self._last_step: int | None = None

    def relay(self, stream: Stream) -> None:
        """Until the writer closes the stream."""
        due = 0
        for step in stream.steps():
            try:
                loads = [(frame.step, self._read(frame)) for frame in self._frames(step)]
                stream.release()
            except RuntimeError:  # how ADIOS2 says that a read failed
                raise stream.broken() from None
            for number, by_kind in loads:
                self._put(number, by_kind)
            self._out.relayed(stream.id, step.number, self._last_step or 0)
            _tell_of_gap(due, step.number)
            due = step.number + 1
        if stream.length is not None:
            self._out.relayed(stream.id, max(due, stream.length), None)
            _tell_of_gap(due, stream.length)

    def _frames(self, step: Step) -> list[Frame]:
        if not openpmd.is_openpmd(step):
            return plain.frames(step, self._settings.step)
        if self._settings.step is not None:
            raise HeadraceError("Remove `step` from the bridge's file: an openPMD iteration has its number.")
        return openpmd.frames(step)

    def _read(self, frame: Frame) -> dict[str, Load]:
        if frame.step == self._last_step:
            raise HeadraceError(f"The stream has the step {frame.step} twice running: number each anew.")
        return {intake.name: load for intake in self._intakes if (load := intake.read(frame))}

    def _put(self, step: int, loads: dict[str, Load]) -> None:
        puts = {kind: (load.nbytes, load.options["target_after"]) for kind, load in loads.items()}
        if nbytes := self._reservation.to_reserve(step, puts):
            self._out.reserve(nbytes)
        for kind, load in loads.items():
            self._out.declare(kind, **load.options)
        for kind, load in loads.items():
            self._out.put(step, kind, **load.fields)
        self._last_step = step


def _tell_of_gap(due: int, reached: int) -> None:
    if due < reached:
        log.warning("Steps %d to %d of the stream never reached this process.", due, reached - 1)
