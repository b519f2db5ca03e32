"""From a simulation's steps, in the order written, to puts. A bridge and a replay differ only before this."""

from collections.abc import Mapping

from headrace.bridge.arrays import Frame
from headrace.bridge.intake import Intake, PutArguments
from headrace.bridge.rewinds import Rewinds
from headrace.bridge.settings import BridgeSettings, Declared, RowShare


class Pipeline:
    """For each step: `read` it while it is open, let `rewinds` follow it, and put what `in_history` gives."""

    def __init__(
        self, settings: BridgeSettings, share: RowShare, declared: Mapping[str, Declared] | None = None
    ) -> None:
        self._scalars = settings.scalars
        self._intakes = [
            Intake(name, kind, share, declared[name] if declared else Declared())
            for name, kind in settings.kinds.items()
        ]
        self.rewinds = Rewinds(settings.fixed_pace)

    def read(self, frame: Frame) -> dict[str, PutArguments]:
        # Scalars may differ between an ensemble's members, which share batches.
        own = {
            name: value for name, value in frame.attributes.items() if name.strip("/") not in self._scalars
        }
        frame = frame._replace(attributes=own)
        return {intake.name: load for intake in self._intakes if (load := intake.read(frame))}

    def in_history(self, step: int, loads: dict[str, PutArguments]) -> dict[str, PutArguments]:
        """In the order in which to put them, and with layouts by which no pair spans a rewind.

        A kind with a domain goes by the rank's own rewinds instead. If a step is done again, such a put
        begins the new attempt, so it comes first.
        """
        is_again = self.rewinds.note_kinds(step, loads.keys())
        return {
            kind: load._replace(layout=() if load.has_domain else (self.rewinds.possible, *load.layout))
            for kind, load in sorted(loads.items(), key=lambda item: not (is_again and item[1].has_domain))
        }
