"""Takes samples from before a stager's time into its reservoirs, from a file or from another stager."""

from itertools import chain

from headrace.core.columns import Columns
from headrace.core.messages.past import Label, StandsFor
from headrace.core.samples import PutId, SampleSet, Span
from headrace.core.stored.eras import Use, place_of
from headrace.core.stored.undoing import Undone
from headrace.stager.past.choices import Reservoirs
from headrace.stager.past.outdated import OutdatedSamples
from headrace.stager.samples.blocks import StoredBlock
from headrace.stager.samples.undone import UndoneSamples
from headrace.stager.view import View

NEGLIGIBLE = 0.02  # of the run: nobody is asked a third time for the sake of less


def uses_of(view: View) -> list[Use]:
    return list(Use) if view.config.training.replay_share else [Use.EVALUATION]


def is_in_need(view: View, reservoirs: Reservoirs, of_forgotten: bool, least: float = NEGLIGIBLE) -> bool:
    """Whether the stager has had no fair share of some part of the run that is worth asking for."""
    return any(
        sum(era.samples[use] for era in reservoirs[use].thin_eras() if of_forgotten or not era.forgotten[use])
        > least * sum(era.samples[use] for era in reservoirs[use].eras)
        for use in uses_of(view)
    )


class Heir:
    """A sample that comes from two sources is taken once.

    From other stagers it takes the eras that are thin as it is made. With `undone` its sources are files,
    which may be deleted afterwards, or a bequest, which has no other home. So it then takes every era, and
    also the samples whose use is undone.
    """

    def __init__(
        self,
        view: View,
        reservoirs: Reservoirs,
        outdated: OutdatedSamples,
        undone: UndoneSamples | None = None,
        is_bequest: bool = False,
    ) -> None:
        self._view, self._reservoirs, self._outdated, self._undone = view, reservoirs, outdated, undone
        self._has_files = undone is not None and not is_bequest
        self.eras: tuple[list[int], list[int]] = [], []
        self._known, self._own = (
            SampleSet(),
            SampleSet(),
        )  # all that it has; and, for a bequest, its non-copies
        self._copies: dict[PutId, list[StoredBlock]] = {}  # which give way to what a bequest has of them
        # By era: how many samples a used one of worth 1 stands for here. A bequest must not swamp those.
        replays, self._units = reservoirs[Use.REPLAY], dict[int, float]()
        for at, stratum in enumerate(replays.strata if is_bequest else ()):
            if stratum.samples:
                unit = max(1.0, replays.part(at) / stratum.samples) / stratum.mean_worth
                self._units[replays.eras[at].number] = unit
        for block in (block for block in replays.blocks if block.is_copy) if is_bequest else ():
            self._copies.setdefault(block.span.put, []).append(block)
        for use in uses_of(view):
            held = undone.with_the_used() if undone and use is Use.REPLAY else reservoirs[use]
            for era in held.eras if undone else held.thin_eras():
                self.eras[use].append(era.number)
                for block in held.stratum(era.number).blocks:
                    for lo, hi in block.seen:
                        self._known.add(span := Span(block.span.put, block.span.lo + lo, block.span.lo + hi))
                        if is_bequest and not block.is_copy:
                            self._own.add(span)

    def take(
        self, label: Label, columns: Columns, is_original: bool = False, was_carried: bool = False
    ) -> None:
        """The last two are as in PastBlock."""
        view, span, reservoir = self._view, label.span, self._reservoirs[label.use]
        is_carried, is_used = self._has_files or was_carried, label.use == Use.REPLAY
        admitted = self._outdated.admit(span.put.kind, columns, label.load)
        if not (admitted and self._wants(label.use, label.era)):
            return
        if is_used and not (is_carried or is_original) and label.used_in in _undone_versions(view):
            return
        ranges = self._known.add(span)
        if is_original or was_carried:
            ranges = self._own.add(span)
            self._drop_copies(span)
        if not (new := [(lo - span.lo, hi - span.lo) for lo, hi in ranges]):
            return
        data = view.memory.take(len(columns.data))
        data[:] = columns.data
        block = StoredBlock(span, Columns(admitted.schema, len(span), data), 0, 0.0, 0.0, 0.0, [])
        block.seen, block.era, block.used_in = new, label.era, label.used_in
        block.used, block.stands_for, block.attempt = 1, 1 / label.chance, label.attempt
        block.is_carried, block.is_bequeathed = is_carried, is_original
        block.worth, block.load = label.worth or 1.0, label.load
        block.worth /= self._units.get(label.era, 1.0) if is_used else 1.0
        block.luck = reservoir.key_for(block)
        if is_used:
            block.uses.extend(chain(*label.uses or [(label.used_in, 0, len(span))]))
        if is_original or was_carried:  # its giver may know of a retrain that is still to be heard of here
            block.used_in = max(block.uses[::3], default=block.used_in)
        if self._undone and is_used and not block.is_copy:
            self._undone.take(block)
        else:
            reservoir.add(block)
        reservoir.shrink()

    def _drop_copies(self, span: Span) -> None:
        reservoir = self._reservoirs[Use.REPLAY]
        for block in (block for block in self._copies.get(span.put, ()) if block in reservoir):
            first, stop = span.lo - block.span.lo, span.hi - block.span.lo
            rest = (each for lo, hi in block.seen for each in ((lo, min(hi, first)), (max(lo, stop), hi)))
            if (seen := [(lo, hi) for lo, hi in rest if lo < hi]) != block.seen:
                reservoir.remove(block)
                block.seen = seen
                if seen:
                    reservoir.add(block)

    def credit(self, stands_for: StandsFor) -> None:
        """Call it once a source's whole draw has been taken."""
        for use, reservoir in zip(Use, self._reservoirs, strict=True):
            for era, samples in stands_for[use].items():
                if self._wants(use, era):
                    stratum, most = reservoir.stratum(era), reservoir.weight(place_of(reservoir.eras, era))
                    stratum.stands_for = min(most + stratum.left_out, stratum.stands_for + samples)

    def _wants(self, use: Use, era: int) -> bool:
        if self._undone:
            return use in uses_of(self._view)
        eras = self._reservoirs[use].eras
        return eras[place_of(eras, era)].number in self.eras[use]


def _undone_versions(view: View) -> Undone:
    if view.assignment is None:
        return Undone()
    return Undone((view.assignment.recovery.restore,), view.assignment.joining.weights.retraining)
