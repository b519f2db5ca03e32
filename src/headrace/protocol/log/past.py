"""The leader's record of the eras (core/stored/eras.py): how many samples each had, and which are forgotten.

It also names the files of saved samples that are the run's. A run reads and deletes no others, and a file
stays until the record of a close says that a whole save has drawn from it.

It is part of the log state, so it is a fold of the ledger's entries, and outlives leaders and jobs.
"""

from collections import Counter
from collections.abc import Sequence
from typing import Any

from msgspec import Struct, field
from msgspec.structs import replace

from headrace.core.stored.eras import (
    MOST_MEANINGS,
    Era,
    LeftOut,
    Meaning,
    Past,
    Portion,
    Recollection,
    SampleSave,
    Use,
    gathered,
    place_of,
    spanning,
    stretches,
    united,
)
from headrace.core.stored.forgetting import Forgot
from headrace.core.stored.records import EventBatch

USUAL_ERAS = 16  # beyond so many, the smallest neighbours that have fared alike are merged
MOST_ERAS = 256  # and beyond so many, any neighbours. That takes over a hundred crashes of everything.
MOST_TROUBLES = 8
MOST_UNSEEN_SAVES = 8  # of which no stager found a file. They are kept in mind, as a disk may come back.
MOST_REPLACED_SAVES = 8  # each close tries again to delete so many
LEAST_SAVE_S = 5.0  # even past a stop's deadline, which launchers set well before their own


def _key(era: Era, use: Use) -> int:
    return era.number * len(Use) + use


class Chronicle(Struct, array_like=True):
    eras: list[Era] = field(default_factory=list)
    begun_in: list[tuple[int, int]] = field(default_factory=list)  # each one's job and term
    origin: int = 0  # the mark of every save of format 6
    job: int = 0  # as in Past
    saved_job: int = -1  # the latest at whose close every stager saved all that it meant to
    next_version: int = 0
    is_reviewed: bool = True  # no stager has spoken or gone since the last `review`
    closing: list[int] = field(default_factory=list)  # during a close: the stagers that it began with
    files: int = 0  # that stagers wrote at the last close
    files_found: int | None = None  # the most of those that this job's stagers have seen
    troubles: list[tuple[int, str]] = field(default_factory=list)  # each with its job
    redone: int = 0  # uses since the last commit that a retrain made fresh again. No era counts those.
    mark: int = 0  # these three are as in Past
    saves: list[SampleSave] = field(default_factory=list)
    replaced: list[SampleSave] = field(default_factory=list)
    is_loaded: bool = False  # every live stager has said what it has
    meanings: tuple[Meaning, ...] = ()  # as in Past
    held_out: dict[int, tuple[Portion, ...]] = field(default_factory=dict)  # by era
    left_out: tuple[LeftOut, ...] = ()  # of eras that are not forgotten whole
    missing: tuple[Portion, ...] = ()  # as in Past
    misfits: tuple[str, ...] = ()  # this job's latest, as in EventBatch
    # Both by era and use. The edition at which saved samples last showed its forgotten share; and how many
    # have been taken off its count since the last whole save, which is the count that such a share is of.
    judged_at: dict[int, int] = field(default_factory=dict)
    gone: dict[int, int] = field(default_factory=dict)

    def for_stagers(self, consumers: int, most_s: float, left_s: float) -> Past:
        """`most_s` is the setting for a save, and `left_s` the time until a stop's deadline."""
        save_s = min(most_s, max(LEAST_SAVE_S, left_s))
        saves = None if self.is_loaded and not self.mark else tuple(self.saves)
        replaced = tuple(self.replaced) if self.mark else ()
        return Past(
            tuple(self.eras) or (Era(),),
            self.mark,
            self.job,
            consumers,
            save_s,
            saves,
            replaced,
            self.meanings,
            self.missing,
        )

    def figures(self) -> dict[str, Any]:
        """Under the keys of `headrace.status`."""
        names = {"replayed": Use.REPLAY, "evaluated": Use.EVALUATION}
        forgotten = {name: figures for name, use in names.items() if (figures := self._forgotten(use))}
        troubles = [*(text for _, text in self.troubles), *self._missing_files()]
        return {"forgotten": forgotten, "carry_over_errors": troubles, "box_errors": list(self.misfits)}

    def _forgotten(self, use: Use) -> dict[str, Any]:
        lost = [era.samples[use] for era in self.eras if era.forgotten[use]]
        left_out = [each for each in self.left_out if each.use == use]
        if not (lost or left_out):
            return {}
        portions = [portion for each in left_out for portion in each.portions]
        steps = stretches((era.forgotten[use], era.steps) for era in self.eras if era.samples[use])
        steps = united([*steps, *(each for portion in portions for each in portion.steps)])
        kinds = sorted({portion.kind for portion in portions if portion.kind})
        samples = sum(lost) + sum(each.samples for each in left_out)
        return {"samples": samples, "steps": [*map(list, steps)]} | ({"kinds": kinds} if kinds else {})

    def _held_out_in(self, era: Era) -> tuple[Portion, ...]:
        """An earlier release recorded neither kinds nor members."""
        unknown = Portion(None, (), (era.steps,) if era.steps else ())
        return self.held_out.get(era.number) or ((unknown,) if era.samples[Use.EVALUATION] else ())

    def _missing_files(self) -> list[str]:
        if self.files_found is None or self.files_found >= self.files:
            return []
        return [
            f"No stager found {self.files - self.files_found} of the {self.files} file(s) of saved samples."
        ]

    def begin(self, used: int, held_out: int, last_step: int) -> None:
        """The figures are those so far, which are 0 unless an older release began the run."""
        knows_steps = (used or held_out) and last_step  # the first releases recorded no step
        self.eras = [Era(samples=(used, held_out), steps=(0, last_step) if knows_steps else None)]
        self.begun_in = [(0, 0)]

    def begin_era(self, term: int) -> None:
        """Call it when stagers or trainers come or go."""
        self.is_reviewed = self.is_loaded = False
        if not any(self.eras[-1].samples):
            self.eras[-1], self.begun_in[-1] = replace(self.eras[-1], steps=None), (self.job, term)
            return
        self.eras.append(Era(self.eras[-1].number + 1, self.next_version))
        self.begun_in.append((self.job, term))
        if len(self.eras) > USUAL_ERAS:
            self._merge_two(term)

    def _merge_two(self, term: int) -> None:
        """An era is forgotten whole or not at all, so two that may differ in that stay apart.

        They may if only one is in a save, or if a change of leader parts them, which may have been a crash.
        """

        def cost(at: int) -> tuple[bool, int]:
            pair = self.eras[at : at + 2]
            lives = {(max(job, self.saved_job), its == term) for job, its in self.begun_in[at : at + 2]}
            fates = [{era.forgotten[use] for era in pair if era.samples[use]} for use in Use]
            return max(len(lives), *map(len, fates)) > 1, sum(sum(era.samples) for era in pair)

        at = min(range(len(self.eras) - 2), key=cost)
        if cost(at)[0] and len(self.eras) <= MOST_ERAS:
            return
        first, second = self.eras[at], self.eras.pop(at + 1)
        del self.begun_in[at]
        self.held_out[first.number] = gathered(self._held_out_in(first) + self._held_out_in(second), 1)
        self.held_out.pop(second.number, None)
        for use in Use:
            self.judged_at.pop(_key(second, use), None)
            if gone := self.gone.pop(_key(second, use), 0):
                self.gone[_key(first, use)] = self.gone.get(_key(first, use), 0) + gone
        self.eras[at] = replace(
            first,
            samples=(first.samples[0] + second.samples[0], first.samples[1] + second.samples[1]),
            steps=spanning(first.steps, second.steps),
            forgotten=(first.forgotten[0] or second.forgotten[0], first.forgotten[1] or second.forgotten[1]),
        )

    def count_version(self, version: int, used: int) -> None:
        """`used` is negative for a restore, which undoes the latest samples."""
        self.next_version = version + 1
        for at in reversed(range(len(self.eras))):
            era = self.eras[at]
            if used < 0 and (gone := self.gone.get(key := _key(era, Use.REPLAY))):  # those are off already
                self.gone[key], used = max(0, gone + used), min(0, gone + used)
            left = max(0, era.samples[Use.REPLAY] + used)
            forgotten = era.forgotten[Use.REPLAY] and left > 0, era.forgotten[Use.EVALUATION]
            self.eras[at] = replace(era, samples=(left, era.samples[Use.EVALUATION]), forgotten=forgotten)
            if not (used := used + era.samples[Use.REPLAY] - left):
                return

    def enter_batch(self, batch: EventBatch) -> None:
        self.is_reviewed &= batch.recollection is None
        if self.job:  # the first has no saved samples
            self.meanings = tuple(dict.fromkeys(self.meanings + batch.meanings))[:MOST_MEANINGS]
        for kept in batch.kept:
            era = self.eras[at := place_of(self.eras, kept.era)]
            if kept.portions:
                self.held_out[era.number] = gathered(self._held_out_in(era) + kept.portions, 1)
            samples = era.samples[Use.REPLAY], era.samples[Use.EVALUATION] + kept.held_out
            self.eras[at] = replace(era, samples=samples, steps=spanning(era.steps, kept.steps))
        for forgot in batch.forgot:
            self._count_out(forgot)
        for text in batch.troubles:
            self._note_trouble(text)
        if batch.misfits:
            self.misfits = tuple(dict.fromkeys(self.misfits + batch.misfits))[-MOST_TROUBLES:]

    def _count_out(self, forgot: Forgot) -> None:
        """A stager that sweeps tells of its own part. One that loads the files tells the share of the whole
        that is forgotten, whatever has been told before, so its word replaces the earlier ones."""
        era = self.eras[at := place_of(self.eras, forgot.era)]
        key, left = _key(era, forgot.use), era.samples[forgot.use]
        if self.judged_at.get(key) == forgot.edition:
            return
        gone, more = self.gone.get(key, 0), forgot.samples
        if forgot.is_whole:
            self.judged_at[key] = forgot.edition
            more = round((left + gone) * more / forgot.among) - gone if forgot.among else more
        more = min(left, max(0, more))
        used, held_out = (era.samples[use] - more * (use == forgot.use) for use in Use)
        self.eras[at], self.gone[key] = replace(era, samples=(used, held_out)), gone + more

    def _note_trouble(self, text: str) -> None:
        others = [each for each in self.troubles if each[1] != text]
        self.troubles = [*others, (self.job, text)][-MOST_TROUBLES:]

    def review(self, live: Sequence[Recollection | None]) -> None:
        """Works out what is forgotten. None is a live stager that has yet to say what it has."""
        self.is_reviewed, reports = True, {each for each in live if each}
        all_heard = self.is_loaded = bool(reports) and all(live)
        for at, era in enumerate(self.eras[:-1]):
            informed = [each for each in reports if era.number < each.open_era]
            is_sure = all_heard and len(informed) == len(reports)
            replay, evaluation = (
                era.samples[use] > 0
                and (is_sure or era.forgotten[use])
                and all(era.number in each.lacks[use] for each in informed)
                for use in Use
            )
            self.eras[at] = replace(era, forgotten=(replay, evaluation))
        self._review_missing([each for report in reports for each in report.left_out], all_heard)
        if all_heard:
            by_disk = dict(sorted(each.found for each in reports))
            # A file that was loaded earlier in the job is not missed until something is forgotten.
            earlier = 0 if any(any(era.forgotten) for era in self.eras) else self.files_found or 0
            self.files_found = max(earlier, sum(by_disk.values()))

    def _review_missing(self, left_out: list[LeftOut], all_heard: bool) -> None:
        by_era: dict[tuple[Use, int], list[LeftOut]] = {}
        for each in left_out if all_heard else (*left_out, *self.left_out):
            if not self.eras[place_of(self.eras, each.era)].forgotten[each.use]:
                by_era.setdefault((each.use, each.era), []).append(each)
        self.left_out = tuple(
            LeftOut(*key, max(e.samples for e in own), gathered((p for e in own for p in e.portions), 1))
            for key, own in sorted(by_era.items())
        )
        lost = [self._held_out_in(era) for era in self.eras if era.forgotten[Use.EVALUATION]]
        lost += [each.portions for each in self.left_out if each.use == Use.EVALUATION]
        self.missing = gathered(portion for portions in lost for portion in portions)

    def begin_close(self, stagers: list[int]) -> None:
        """Their ids are random, and none outlives a job. So two closes' marks differ, whatever their past."""
        self.closing, self.mark = stagers, sum(stagers) % (1 << 62) + 1

    def close_job(self, present: Sequence[Recollection | None]) -> None:
        """With the last word of each stager that was there as the close began."""
        for text in self._missing_files():
            self._note_trouble(text)
        words = {id: each for id, each in zip(self.closing, present, strict=True) if each}
        self.files, self.files_found = sum(each.has_file for each in words.values()), None
        silent = [
            id for id in self.closing if id not in words or not (words[id].has_file or words[id].is_saved)
        ]
        self.closing = []
        if unsaved := sum(not (each and each.is_saved) for each in present):
            if any(any(era.samples) for era in self.eras):
                self._note_trouble(
                    f"{unsaved} of {len(present)} stager(s) made no whole save of their samples."
                )
        elif self.files:
            self.saved_job, self.gone = self.job, {}
            self._replace_saves(list(words.values()))
        if self.files or silent:
            places = Counter(each.place for each in words.values())
            place = max(places, key=places.__getitem__, default=None)
            mark = self.origin if words and place is None else self.mark
            self.saves.append(SampleSave(mark, self.job, self.files, place, tuple(silent)))

    def _replace_saves(self, words: list[Recollection]) -> None:
        """A save is replaced once each file that was told of, or seen, has been drawn from."""
        saves, self.saves, unseen = self.saves, [], []
        for save in saves:
            own = [load for each in words for load in each.loads if load.job == save.job]
            drawn = {*save.drawn, *(writer for load in own for writer in load.drawn)}
            seen = max((load.seen for load in own), default=0)
            if len(drawn.difference(save.silent)) >= save.files and len(drawn) >= len(save.drawn) + seen:
                self.replaced = [*self.replaced, replace(save, silent=(), drawn=())][-MOST_REPLACED_SAVES:]
            else:
                self.saves.append(replace(save, drawn=tuple(sorted(drawn))))
                unseen += [] if seen else [save.job]
        self.saves = [save for save in self.saves if save.job not in unseen[:-MOST_UNSEEN_SAVES]]

    def open_job(self, term: int) -> None:
        self.troubles = [each for each in self.troubles if each[0] == self.job]
        self.job, self.mark, self.meanings, self.misfits = self.job + 1, 0, (), ()
        self.begin_era(term)
