"""Which earlier checkpoints the run keeps, and how good each was.

The commit pointer lists them, and keepers hold and repair whatever it lists (storage/history_repair.py). A
checkpoint that has left the list never returns to it, so a keeper that goes by an old pointer deletes nothing
that a newer one names. No restore reads the list: only the user goes back to an earlier checkpoint (C5).
"""

import math
from collections import OrderedDict, deque
from collections.abc import Iterable
from itertools import pairwise
from statistics import fmean

from msgspec.structs import replace

from headrace.core.checkpoints import best_first
from headrace.core.config import MB, TrainingSettings
from headrace.core.measures import keep_latest
from headrace.core.records import Commit, CommitPointer, Decision, Evaluated, KeptCheckpoint, MeanScore

MOST_KEPT = 16  # every swap and every keeper's heartbeat carries the list
LATEST_FEW, BEST_FEW = 3, 2  # the runner-up too, since the best may be scored by only some trainers so far
LOSS_VERSIONS = 10  # a checkpoint's training loss is the mean over so many
MOST_LOSSES, MOST_SCORES = 4096, 256  # enough for the versions that pass while a checkpoint is stored
# What the earlier checkpoints leave of a disk. Only a commit thins them, so the next must always fit.
SPARE_CHECKPOINTS = 3  # the latest, the next, and one that was given up or has yet to be removed
SPARE_BYTES = 128 * MB  # for the ledger, and for etcd, whose log grows by 64 MB at a time


class CheckpointHistory:
    def __init__(
        self,
        pointer: CommitPointer,
        used: int,
        scores: Iterable[Evaluated],
        settings: TrainingSettings,
        restore: tuple[int, int] = (0, 0),
    ) -> None:
        """`used` is as in `KeptCheckpoint`, for the pointer's commit. `scores` are the latest evaluations.

        `restore` is the latest one's version and checkpoint.
        """
        self._settings, self._kept = settings, list(pointer.history)
        if pointer.commit and not self._kept:  # an earlier release kept no history
            self._kept = [KeptCheckpoint(pointer.commit, 1, used)]
        self.wanted: int | None = None  # a version that the next commit must leave
        self._disk_room = math.inf  # the least that a keeper has told of since the last commit
        self._losses: OrderedDict[int, float] = OrderedDict()  # of this term's latest updates
        self._scores = {each.version: each for each in [*(k.score for k in self._kept if k.score), *scores]}
        self._named = deque[tuple[str, MeanScore]](maxlen=MOST_LOSSES)  # for a commit that is on its way
        self._note_restore(*restore)

    def note_room(self, nbytes: int) -> None:
        """Only from a disk that has just taken a checkpoint: one that is full for a while costs none."""
        self._disk_room = min(self._disk_room, nbytes)

    def note_version(self, decision: Decision) -> None:
        if decision.restores is not None:
            self._losses.clear()
            return self._note_restore(decision.version, decision.restores)
        self._losses[decision.version] = decision.loss
        if len(self._losses) > MOST_LOSSES:
            self._losses.popitem(last=False)

    def _note_restore(self, version: int, checkpoint: int) -> None:
        """What it undid vouches for no checkpoint. A retrain takes no score, or going back would cost one."""
        self._restore, undone = (version, checkpoint), range(checkpoint + 1, version)
        self._scores = {v: score for v, score in self._scores.items() if v not in undone}
        self._kept = [
            replace(
                kept,
                score=None if kept.score and kept.score.version in undone else kept.score,
                scores={name: score for name, score in kept.scores.items() if score.version not in undone},
            )
            for kept in self._kept
        ]

    def _may_be_undone(self, version: int) -> bool:
        """For a score that comes late. Of the restores, only the latest is known."""
        return version < self._restore[0] and all(each.version != version for each in self._kept)

    def note_score(self, score: Evaluated) -> None:
        earlier = self._scores.get(score.version)
        if not earlier and self._may_be_undone(score.version):
            return
        self._scores[score.version] = earlier.pooled(score) if earlier else score
        if len(self._scores) > MOST_SCORES:
            del self._scores[min(self._scores)]

    def note_named_score(self, name: str, score: MeanScore) -> None:
        if self._may_be_undone(score.version):
            return
        self._named.append((name, score))
        for place in range(len(self._kept)):
            self._attach(place, name, score)

    def _attach(self, place: int, name: str, score: MeanScore) -> None:
        kept = self._kept[place]
        known = kept.scores.get(name)
        if kept.version <= score.version < self._end_of(place, known.version if known else None):
            scores, decisive = dict(kept.scores), self._settings.best_by.removeprefix("-")
            if decisive in scores:  # so that it is not the one to make room
                keep_latest(scores, [(decisive, scores[decisive])])
            keep_latest(
                scores, [(name, known.pooled(score) if known and known.version == score.version else score)]
            )
            self._kept[place] = replace(kept, scores=scores)

    def _end_of(self, place: int, scored_at: int | None) -> int:
        """The first version whose score does not count for that checkpoint."""
        kept, (restored_at, checkpoint) = self._kept[place], self._restore
        since = restored_at if kept.version == checkpoint else kept.version
        end = since + self._settings.evaluate_every if scored_at is None else scored_at + 1
        for last, following in pairwise(self._kept[place:]):
            # Other weights began somewhere between these two: their first commit may have been thinned out.
            if following.commit.first_weights != kept.commit.first_weights:
                return min(end, last.version + 1)
        return end

    def add(self, commit: Commit, used: int) -> None:
        last, version = self._kept[-1] if self._kept else None, commit.file.number
        if last and (last.commit.state, last.commit.first_weights) == (commit.state, commit.first_weights):
            self._kept[-1] = replace(last, commit=commit)  # its file was lost, and has been saved again
            return
        recent = range(version - LOSS_VERSIONS + 1, version + 1)
        loss = fmean([self._losses[each] for each in recent if each in self._losses] or [math.nan])
        number = last.number + 1 if last else 1
        self._kept.append(KeptCheckpoint(commit, number, used, loss if math.isfinite(loss) else None))
        for named in self._named:
            self._attach(len(self._kept) - 1, *named)
        self._thin()

    def kept(self) -> tuple[KeptCheckpoint, ...]:
        """Oldest first, with the latest."""
        best_by = self._settings.best_by
        self._kept = [replace(self._scored(place), best_by=best_by) for place in range(len(self._kept))]
        return tuple(self._kept)

    def _scored(self, place: int) -> KeptCheckpoint:
        """An evaluation from before a checkpoint would vouch for one that had just begun to diverge."""
        kept = self._kept[place]
        end = self._end_of(place, kept.score.version if kept.score else None)
        if (version := min((v for v in self._scores if kept.version <= v < end), default=None)) is None:
            return kept
        score = self._scores[version]
        return replace(kept, score=score if math.isfinite(score.loss) else None)

    def _thin(self) -> None:
        kept = list(self.kept())
        largest = max(each.commit.file.nbytes for each in kept)
        on_disk = max(self._disk_room - SPARE_CHECKPOINTS * largest - SPARE_BYTES, largest)  # the best stays
        room, self._disk_room = min(self._settings.history_bytes(largest), on_disk), math.inf
        # If `best_by` is misspelt, or nobody gives that score, the held-out loss still keeps its best.
        best = (best_first(kept) or best_first(kept, by_loss=True))[:BEST_FEW]
        abandoned = kept[-1].commit.retraining.abandoned
        needed, self.wanted = (self.wanted, *abandoned[-1:]), None  # these stay, even beyond the bound

        def worth(place: int) -> tuple[int, bool, bool, float]:
            each, age = kept[place], kept[-1].number - kept[place].number
            gap_without = kept[place + 1].number - (kept[place - 1].number if place else 0)
            merit = BEST_FEW - best.index(each) if each in best else 0
            return merit, each.version in abandoned, age < LATEST_FEW, gap_without / age

        while len(kept) > MOST_KEPT or sum(each.commit.file.nbytes for each in kept[:-1]) > room:
            if not (spare := [place for place, each in enumerate(kept[:-1]) if each.version not in needed]):
                break
            del kept[min(spare, key=worth)]
        self._kept = kept
