"""Takes samples from before a stager's time into its reservoirs, from a file or from another stager."""

from headrace.core.columns import Columns
from headrace.core.eras import Use, place_of
from headrace.core.messages.past import Label, StandsFor
from headrace.core.samples import SampleSet, Span
from headrace.stager.past.choices import Reservoirs
from headrace.stager.samples.blocks import StoredBlock
from headrace.stager.view import View

NEGLIGIBLE = 0.02  # of the run: nobody is asked for the sake of less


def uses_of(view: View) -> list[Use]:
    return list(Use) if view.config.training.replay_share else [Use.EVALUATION]


def is_in_need(view: View, reservoirs: Reservoirs, of_forgotten: bool) -> bool:
    """Whether the stager has had no fair share of some part of the run that is worth asking for."""
    return any(
        sum(era.samples[use] for era in reservoirs[use].thin_eras() if of_forgotten or not era.forgotten[use])
        > NEGLIGIBLE * sum(era.samples[use] for era in reservoirs[use].eras)
        for use in uses_of(view)
    )


class Heir:
    """Takes the eras that are thin as it is made. A sample that comes from two sources is taken once."""

    def __init__(self, view: View, reservoirs: Reservoirs) -> None:
        self._view, self._reservoirs = view, reservoirs
        self.eras: tuple[list[int], list[int]] = [], []
        self._known = SampleSet()
        self._undone: set[tuple[Use, int]] = set()  # eras of which a retrain has spoilt a file's draw
        for use in uses_of(view):
            for era in reservoirs[use].thin_eras():
                self.eras[use].append(era.number)
                for block in reservoirs[use].stratum(era.number).blocks:
                    for lo, hi in block.seen:
                        self._known.add(Span(block.span.put, block.span.lo + lo, block.span.lo + hi))

    def take(self, label: Label, columns: Columns, is_carried: bool = False) -> None:
        view, span, reservoir = self._view, label.span, self._reservoirs[label.use]
        restored_at, checkpoint = view.assignment.recovery.restore if view.assignment else (0, 0)
        is_undone = view.assignment is not None and view.assignment.joining.weights.retraining.undoes(
            label.used_in
        )
        if label.use == Use.REPLAY and is_undone:
            self._undone.add((label.use, label.era))
            return
        if checkpoint < label.used_in < restored_at or not self._wants(label.use, label.era):
            return
        if not (new := [(lo - span.lo, hi - span.lo) for lo, hi in self._known.add(span)]):
            return
        data = view.memory.take(len(columns.data))
        data[:] = columns.data
        block = StoredBlock(
            span, Columns(columns.schema, len(span), data), 0, 0.0, 0.0, view.host.random.random(), []
        )
        block.seen, block.era, block.used_in = new, label.era, label.used_in
        block.used, block.stands_for = 1, 1 / label.chance
        block.is_carried = is_carried
        if is_carried:
            block.uses.extend((label.used_in, 0, len(span)))
        reservoir.add(block)
        reservoir.shrink()

    def credit(self, stands_for: StandsFor) -> None:
        """Call it once a source's whole draw has been taken."""
        for use, reservoir in zip(Use, self._reservoirs, strict=True):
            for era, samples in stands_for[use].items():
                if self._wants(use, era) and (use, era) not in self._undone:
                    stratum, most = reservoir.stratum(era), reservoir.weight(place_of(reservoir.eras, era))
                    stratum.stands_for = min(most, stratum.stands_for + samples)

    def _wants(self, use: Use, era: int) -> bool:
        eras = self._reservoirs[use].eras
        return eras[place_of(eras, era)].number in self.eras[use]
