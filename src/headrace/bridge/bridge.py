"""The bridge's main loop. A bridge is a rank whose arrays come from an ADIOS2 stream.

For each step it reads its share, lets the writer go, and only then puts. It records the step once every kind
is in, and the ledger concludes which were skipped. service.py decides how the rank has ended.
"""

import logging

from headrace.bridge import openpmd
from headrace.bridge.arrays import Array, Frame, choose, listed
from headrace.bridge.intake import Intake, PutArguments
from headrace.bridge.progress import Progress
from headrace.bridge.remembered import RememberedAttributes
from headrace.bridge.rewinds import Rewinds
from headrace.bridge.settings import BridgeSettings, Kind, RowShare
from headrace.bridge.step import Step
from headrace.bridge.stream import SstStream
from headrace.core.errors import HeadraceError
from headrace.producer.producer import Producer

log = logging.getLogger(__name__)

STEPS = 2  # one on its way out, and one coming in
HEADROOM = 1.125  # so that slow growth does not reserve in every step


def plain_frames(step: Step, step_variable: str | None, has_all_attributes: bool) -> list[Frame]:
    """Read a stream that is not openPMD: each variable is a field, and each step a simulation step."""
    names = {name.strip("/"): name for name in step.variables}
    counter = step_variable and step_variable.strip("/")

    def arrays(kind: Kind) -> dict[str, Array]:
        if kind.species or kind.moving:
            raise HeadraceError("This stream is not openPMD: remove `species` and `moving` from its kinds.")
        offered = [name for name in names if kind.take or (name != counter and step.is_array(names[name]))]
        return {name: step.array(names[name]) for name in choose(offered, kind, f"Step {step.number}")}

    number: int | None = step.number
    if counter is not None:
        name = names.get(counter)
        number = step.integer(name) if name else None
    if number is None or not 0 <= number < 1 << 63:
        raise HeadraceError(
            f"Set `step` to a variable that is one integer from 0 on, not {step_variable!r}: "
            f"step {step.number} of the stream has {listed(names)}."
        )
    return [
        Frame(number, step.attributes(""), arrays, is_openpmd=False, has_all_attributes=has_all_attributes)
    ]


class Reservation:
    """How much of its ring a bridge reserves. Whole arrays that meet fresh memory can miss the deadline.

    A simulation knows its sizes in advance, but a bridge learns them as they come: particles multiply, some
    kinds are only in some steps, and paired steps wait for their targets. So it reserves again as the need
    grows.
    """

    def __init__(self) -> None:
        self._waiting: list[tuple[int, int]] = []  # the step of each put's last target, and its bytes
        self._step = self._reserved = 0

    def to_reserve(self, step: int, puts: dict[str, tuple[int, int | None]]) -> int:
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
    def __init__(
        self,
        out: Producer,
        settings: BridgeSettings,
        share: RowShare,
        remembered: RememberedAttributes,
        progress: Progress,
    ) -> None:
        self._out, self._settings, self._remembered, self._progress = out, settings, remembered, progress
        self._intakes = [Intake(name, kind, share) for name, kind in settings.kinds.items()]
        self._reservation, self._rewinds = Reservation(), Rewinds(settings.fixed_pace)
        self._last_step: int | None = None

    def relay(self, stream: SstStream) -> None:
        """Put every step of the stream, until the writer closes it."""
        due = self._progress.due
        for step in stream.steps():
            try:
                if step.number < due:
                    self._remembered.pass_over(step)
                    stream.release()
                    continue
                frames = self._frames(step)
                loads = [(frame.step, self._read(frame)) for frame in frames]
                stream.release()
            except RuntimeError:  # how ADIOS2 says that a read failed
                raise stream.broken() from None
            self._progress.begin(step.number)
            if self._settings.step is not None or all(frame.is_openpmd for frame in frames):
                self._rewinds.follow(step.number, [frame.step for frame in frames])
            for number, by_kind in loads:
                self._put(number, by_kind)
            self._out.relayed(stream.id, step.number, self._last_step or 0)
            _tell_of_gap(due, step.number)
            due = step.number + 1
        self._remembered.forget()
        self._progress.forget()
        if stream.length is not None:
            self._out.relayed(stream.id, max(due, stream.length), None)
            _tell_of_gap(due, stream.length)

    def _frames(self, step: Step) -> list[Frame]:
        if not openpmd.is_openpmd(step):
            return plain_frames(step, self._settings.step, self._remembered.complete(step))
        if self._settings.step is not None:
            raise HeadraceError("Remove `step` from the bridge's file: an openPMD iteration has its number.")
        return openpmd.frames(step)

    def _read(self, frame: Frame) -> dict[str, PutArguments]:
        if frame.step == self._last_step:
            raise HeadraceError(f"The stream has the step {frame.step} twice running: number each anew.")
        return {intake.name: load for intake in self._intakes if (load := intake.read(frame))}

    def _put(self, step: int, loads: dict[str, PutArguments]) -> None:
        puts = {
            kind: (load.nbytes, (load.options["target_after"] or 0) * (load.options["targets"] or 1))
            for kind, load in loads.items()
        }
        if nbytes := self._reservation.to_reserve(step, puts):
            self._out.reserve(nbytes)
        for kind, load in loads.items():
            # The bridges have shared out the first axis, so there is no doubt that it is the mesh's.
            axes = range(len(tile)) if (tile := load.options.get("tile")) else None
            self._out.declare(kind, axes=axes, **load.options)
        for kind, load in loads.items():
            self._out._put_part(step, kind, load.fields, (self._rewinds.possible, *load.layout))
        self._last_step = step


def _tell_of_gap(due: int, reached: int) -> None:
    if due < reached:
        log.warning("Steps %d to %d of the stream never reached this process.", due, reached - 1)
