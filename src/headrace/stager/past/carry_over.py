"""A stager's dealings with the run's past, in their order.

1. At its first assignment it loads its share of the last save.
2. It then asks other stagers for what it still lacks, and tells the leader what it has.
3. Once the run is closing, which is after the last commit, it saves. It signs off only then, or when the
   time for that is up.
4. Once the run has closed, it deletes the files that, by the record, the new save has drawn from.
"""

import logging
from typing import Self

from headrace.core.stored.eras import Past, Recollection, Use
from headrace.core.stored.records import Phase
from headrace.stager.past.bequest import Testator
from headrace.stager.past.choices import Reservoirs
from headrace.stager.past.files import DiskTask, InThread, SampleFiles, Script
from headrace.stager.past.heir import uses_of
from headrace.stager.past.sharing import Asker, Giver
from headrace.stager.samples.spoilt_scores import SPOILT
from headrace.stager.samples.undone import UndoneSamples
from headrace.stager.view import View
from headrace.storage.sample_files import Folder

log = logging.getLogger(__name__)

LOADING_SHARE = 0.25  # of the time for a save, for a load or a chore that the close has overtaken
TIDY_S = 2.0
WAKING_S = 1.0  # for reading what was sent during a freeze
LONGEST_TROUBLE = 1024


class CarryOver:
    def __init__(
        self,
        view: View,
        reservoirs: Reservoirs,
        undone: UndoneSamples,
        folder: Folder,
        in_thread: InThread,
        former: Self | None = None,
    ) -> None:
        self._view, self._reservoirs, self._undone, self._in_thread = view, reservoirs, undone, in_thread
        self._folder = folder
        self._files: SampleFiles = SampleFiles(view, reservoirs, undone, folder, self.complain)
        if former:
            self._files = former._files
            self._files.move_to(view, self.complain)
        self._asker = Asker(view, reservoirs, self._files.outdated)
        self.giver = Giver(view, reservoirs, undone, self._files.outdated)
        self._past: Past | None = None
        self._load: DiskTask | None = None
        self._save: DiskTask | None = None
        self._tidy: DiskTask | None = None
        self._closing: tuple[float, float] | None = None  # since when, and the time for a save
        self._tidy_until = 0.0
        self._frozen_s, self._waking_until = view.host.now() - view.clock(), 0.0
        self._told: Recollection | None = None
        self.may_sign_off = False

    @property
    def is_loading(self) -> bool:
        if self._load is None:  # the leader names the saves until it has heard from every stager
            return self._past is not None and self._past.job > 0 and not self._view.closing
        return not self._load.is_over

    @property
    def is_saving(self) -> bool:
        """Or about to, and its time for that is not up."""
        is_under_way = not (self.may_sign_off or (self._save and self._save.is_over))
        return is_under_way and self._closing is not None and self._view.host.now() < sum(self._closing)

    @property
    def is_tidying(self) -> bool:
        return self._tidy is not None and not self._tidy.is_over and self._view.host.now() < self._tidy_until

    def follow(self, past: Past, last_samples: bool = False) -> None:
        """Call it with each assignment, before any sample is marked as used."""
        before, self._past = self._past, past
        for reservoir in self._reservoirs:
            reservoir.follow(past.eras, past.consumers or len(self._view.members))
        self._files.outdated.note_recorded(past.meanings)
        if last_samples:
            self._files.outdated.expect_no_fresh()
        if self._load is None and self.is_loading and past.saves is not None:
            self._note_loading()
            self._load = self._start(self._files.load(past))
        if before and before.eras[-1].number != past.eras[-1].number:
            self._asker.start_afresh()

    def note_fresh(self, schemas: dict[str, bytes]) -> None:
        """Call it when samples have come, before any is served. Give the latest for training, by kind."""
        if self._past and self._past.job:
            self._files.outdated.note_fresh(
                [*schemas.items(), *self._reservoirs[Use.EVALUATION].latest_schemas.items()]
            )

    def tick(self, has_trainers: bool) -> None:
        view = self._view
        self._note_freeze()
        self.giver.tick(has_trainers)
        self._files.outdated.tick(view.clock())
        if self._load and view.clock() > self._load.moved_at + view.config.staging.carry_over_s:
            self._give_up(self._load, "load")
        if self._files.outdated.to_read_again and not (self.is_loading or view.closing):
            self._load = self._start(self._files.load_again())
        self._note_loading()
        if self._past and not self.is_loading:
            self._asker.tick(has_trainers)
            self._tell(self._past)

    def save(self) -> None:
        """Call it with each assignment of a run that is closing, until `may_sign_off`."""
        view, past, now = self._view, self._past, self._view.host.now()
        assert past is not None and view.assignment is not None
        saves = view.config.staging.carry_over_mb > 0
        self._note_freeze()
        if self.may_sign_off or view.assignment.phase is Phase.CLOSED or view.clock() < self._waking_until:
            return
        since, save_s = self._closing = self._closing or (now, past.save_s)
        if self._load and self.is_loading and saves:
            if now < since + LOADING_SHARE * save_s:
                return
            self._give_up(self._load, "load")
        if SPOILT in self._reservoirs[Use.EVALUATION].chores and now < since + LOADING_SHARE * save_s:
            return
        if (
            self._save is None
            and saves
            and (self._undone.nbytes or any(each.samples for each in self._reservoirs))
        ):
            self._save = self._start(self._files.save(past, since + save_s - now))
        if self._save and now >= since + save_s:
            self._give_up(self._save, "save")
        if self._save is None or self._save.is_over:
            self.may_sign_off = True
            self._tell(past)

    def bequeath(self) -> Testator:
        return Testator(self._view, self._reservoirs, self._undone)

    def tidy(self) -> None:
        """Call it once the run has closed."""
        view = self._view
        if self._past and view.config.staging.carry_over_mb and self._tidy is None:
            self._tidy, self._tidy_until = self._start(self._files.tidy(self._past)), view.host.now() + TIDY_S

    def _note_loading(self) -> None:
        for reservoir in self._reservoirs:
            reservoir.is_loading = self.is_loading

    def _note_freeze(self) -> None:
        """After a long one, the word that the run is closing may be from before the next job began."""
        view = self._view
        before_s, self._frozen_s = self._frozen_s, view.host.now() - view.clock()
        if self._frozen_s - before_s > view.config.run.lost_after_s:
            self._waking_until = view.clock() + WAKING_S

    def _start(self, script: Script) -> DiskTask:
        return DiskTask(script, self._in_thread, self._view.clock)

    def _give_up(self, task: DiskTask, verb: str) -> None:
        if not task.is_over:
            task.is_over = True
            self.complain(
                f"There was no time to {verb} the samples in {self._folder.path}: see to that disk."
            )

    def _tell(self, past: Past) -> None:
        files, open_era, uses = self._files, past.eras[-1].number, uses_of(self._view)
        used, held_out = (
            tuple(era for era in each.lacks() if era != open_era) if each.use in uses else ()
            for each in self._reservoirs
        )
        is_saved = self.may_sign_off and (self._save is None or files.is_whole)
        recollection = Recollection(
            open_era,
            (used, held_out),
            files.found,
            files.has_file,
            is_saved,
            self._folder.place,
            files.loads if is_saved else (),
            tuple(each for use in uses for each in self._reservoirs[use].left_out),
        )
        if recollection != self._told:
            self._view.event_buffer.recollection = self._told = recollection

    def complain(self, sentence: str) -> None:
        log.warning("%s", sentence)
        self._view.event_buffer.troubles.append(sentence[-LONGEST_TROUBLE:])
