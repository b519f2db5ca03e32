"""Takes samples from before a stager's time into its reservoirs, from a file or from another stager."""

from itertools import chain

from headrace.core.columns import Bytes, Columns
from headrace.core.messages import Message, PastBlock
from headrace.core.messages.past import Label, StandsFor
from headrace.core.samples import SampleSet, Span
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
        self._uses = uses_of(view)
        self.eras: tuple[list[int], list[int]] = [], []
        # What has come, even if it has been let go since. A bequest is too large, and has no repeats.
        self._taken = None if is_bequest else SampleSet()
        # By era: how many samples a used one of worth 1 stands for here. A bequest must not swamp those.
        replays, self._units = reservoirs[Use.REPLAY], dict[int, float]()
        for at, stratum in enumerate(replays.strata if is_bequest else ()):
            if stratum.samples:
                unit = max(1.0, replays.part(at) / stratum.samples) / stratum.mean_worth
                self._units[replays.eras[at].number] = unit
        for use in self._uses:
            eras = reservoirs[use].eras if undone else reservoirs[use].thin_eras()
            self.eras[use].extend(era.number for era in eras)

    def take_message(self, message: Message, payload: Bytes) -> bool:
        """False if it is not a sound block."""
        if not isinstance(message, PastBlock):
            return False
        try:
            columns = Columns(message.schema, len(message.label.span), payload)
        except ValueError:
            return False
        self.take(message.label, columns, message.is_original, message.is_carried)
        return True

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
        if self._taken is None and not self._overlapping(span, label.use):  # as for most of a bequest
            new = [(0, span.hi - span.lo)] if span.lo < span.hi else []
        else:
            if is_original or was_carried:
                self._drop_copies(span)
            new = self._lacking(span, label.use)
        if not new:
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

    def _overlapping(self, span: Span, use: Use) -> list[StoredBlock]:
        undone = self._undone.pool.by_put.overlapping(span) if self._undone and use is Use.REPLAY else []
        return self._reservoirs[use].by_put.overlapping(span) + undone

    def _lacking(self, span: Span, use: Use) -> list[tuple[int, int]]:
        """The ranges that are not here yet, counted from its start."""
        reservoir, undone = self._reservoirs[use], self._undone if use is Use.REPLAY else None
        known = self._taken or SampleSet()
        for block in self._overlapping(span, use):
            for lo, hi in undone.with_the_used(block) if undone else block.seen * reservoir.holds(block):
                known.add(Span(span.put, block.span.lo + lo, block.span.lo + hi))
        return [(lo - span.lo, hi - span.lo) for lo, hi in known.add(span)]

    def _drop_copies(self, span: Span) -> None:
        """They give way to what a bequest has of them."""
        reservoir = self._reservoirs[Use.REPLAY]
        for block in reservoir.by_put.overlapping(span):
            if not (block.is_copy and reservoir.holds(block)):
                continue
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
            return use in self._uses
        eras = self._reservoirs[use].eras
        return eras[place_of(eras, era)].number in self.eras[use]


def _undone_versions(view: View) -> Undone:
    if view.assignment is None:
        return Undone()
    return Undone((view.assignment.recovery.restore,), view.assignment.joining.weights.retraining)
