"""Which earlier checkpoints the run keeps, and how good each was.

The commit pointer lists them, and keepers hold and repair whatever it lists (storage/history_repair.py). A
checkpoint that has left the list never returns to it, so a keeper that goes by an old pointer deletes nothing
that a newer one names. No restore reads the list: only the user goes back to an earlier checkpoint (C5).
"""

import logging
import math
from collections import OrderedDict, deque
from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from statistics import fmean
from typing import Literal

from msgspec.structs import replace

from headrace.core.messages import DiskRoom
from headrace.core.monitoring.measures import keep_latest
from headrace.core.settings.config import MB, TrainingSettings
from headrace.core.stored.checkpoints import in_order_of_going, is_for_going_back, precious
from headrace.core.stored.eras import united
from headrace.core.stored.records import (
    Commit,
    CommitPointer,
    Decision,
    Evaluated,
    Grade,
    KeptCheckpoint,
    MeanScore,
)
from headrace.protocol.effects import Notice

MOST_KEPT = 16  # every swap and every keeper's heartbeat carries the list
LOSS_VERSIONS = 10  # a checkpoint's training loss is the mean over so many
MOST_LOSSES, MOST_SCORES = 4096, 256  # enough for the versions that pass while a checkpoint is stored
FULL_FOR_S = 10.0  # before that is taken to last
# What the earlier checkpoints leave of a disk. If that proves too little, more give way (keeper/room.py).
SPARE_CHECKPOINTS = 3  # the latest, the next, and one that was given up or has yet to be removed
SPARE_BYTES = 128 * MB  # for the ledger, and for etcd, whose log grows by 64 MB at a time
HOLD_S = (
    120.0  # after a retrain or a follower was last heard from. One is silent while it reads a checkpoint.
)
MOST_HOLDS = 1024
RETRAIN, EARLIER_SCORERS = -1, -2  # in place of a follower's id


class CheckpointHistory:
    def __init__(
        self,
        pointer: CommitPointer,
        used: int,
        scores: Iterable[Evaluated],
        settings: TrainingSettings,
        restore: tuple[int, int] = (0, 0),
        now: float = 0.0,
    ) -> None:
        """`used` is as in `KeptCheckpoint`, for the pointer's commit. `scores` are the latest evaluations.

        `restore` is the latest one's version and checkpoint.
        """
        self._settings, self._kept = settings, list(pointer.history)
        if pointer.commit and not self._kept:  # an earlier release kept no history
            self._kept = [KeptCheckpoint(pointer.commit, 1, used)]
        self._holds: dict[int, tuple[tuple[int, ...], float]] = {}  # by holder: versions, and until when
        for holder, purpose in (RETRAIN, "retrain"), (EARLIER_SCORERS, "score"):
            self._hold(holder, tuple(each.version for each in self._kept if each.held_for == purpose), now)
        self._rooms: dict[int, DiskRoom] = {}  # by keeper
        self._short_since = math.inf  # the first of the latest commits, if each found a disk short of room
        self._notices: list[Notice] = []
        self._told_of = MOST_KEPT  # the fewest checkpoints that the log has said there to be room for
        self._losses: OrderedDict[int, float] = OrderedDict()  # of the latest updates
        self._scores = {each.version: each for each in [*(k.score for k in self._kept if k.score), *scores]}
        self._grades: dict[int, Grade] = {}  # by version
        self._named = deque[tuple[str, MeanScore]](maxlen=MOST_LOSSES)  # for a commit that is on its way
        self._blown_up = deque[int](maxlen=MOST_SCORES)  # versions, for some trainer
        self._note_restore(*restore)

    def note_rooms(self, rooms: dict[int, DiskRoom], now: float) -> bool:
        """Returns whether the list has changed for that."""
        before, self._rooms = self._rooms, rooms
        self._holds = {holder: hold for holder, hold in self._holds.items() if now < hold[1]}
        if rooms == before:
            return False
        damaged = {version for room in rooms.values() for version in room.damaged}
        kept, self._kept = (
            self._kept,
            [replace(each, is_damaged=each.version in damaged) for each in self._kept],
        )
        is_marked_anew = kept != self._kept
        return self._fit_disks() or is_marked_anew

    def take_notices(self) -> list[Notice]:
        notices, self._notices = self._notices, []
        return notices

    def hold_for_retrain(self, version: int, now: float) -> None:
        self._hold(RETRAIN, (version,), now)

    def hold_for_scorer(self, scorer: int, versions: tuple[int, ...], now: float) -> None:
        self._hold(scorer, versions, now)

    def _hold(self, holder: int, versions: tuple[int, ...], now: float) -> None:
        if holder < 0 or holder in self._holds or len(self._holds) < MOST_HOLDS:
            self._holds[holder] = versions, now + HOLD_S

    def _held_for(self, version: int) -> Literal["", "score", "retrain"]:
        holders = [holder for holder, (versions, _) in self._holds.items() if version in versions]
        return "retrain" if RETRAIN in holders else "score" if holders else ""

    def note_losses(self, losses: Iterable[tuple[int, float]]) -> None:
        """Of the last updates before this term."""
        self._losses.update(losses)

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
        self._grades = {v: each for v, each in self._grades.items() if v not in undone}
        self._blown_up = deque((each for each in self._blown_up if each not in undone), MOST_SCORES)
        self._kept = [
            replace(
                kept,
                blew_up_at=None if (kept.blew_up_at or 0) in undone else kept.blew_up_at,
                score=None if kept.score and kept.score.version in undone else kept.score,
                grade=None if kept.grade and kept.grade.version in undone else kept.grade,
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
        if not math.isfinite(score.loss):
            return self._blown_up.extend({score.version}.difference(self._blown_up))
        self._scores[score.version] = earlier.pooled(score) if earlier else score
        if len(self._scores) > MOST_SCORES:
            del self._scores[min(self._scores)]

    def note_grade(self, grade: Grade | None) -> None:
        """It is given again whenever another trainer's comparison has come."""
        if grade and (grade.version in self._grades or not self._may_be_undone(grade.version)):
            self._grades[grade.version] = grade
            if len(self._grades) > MOST_SCORES:
                del self._grades[min(self._grades)]

    def note_named_score(self, name: str, score: MeanScore, is_followers: bool = False) -> None:
        """A follower's score of one checkpoint says nothing of another, which it may have skipped."""
        if self._may_be_undone(score.version):
            return
        self._named.append((name, score))
        own = [place for place, each in enumerate(self._kept) if each.version == score.version]
        for place in own if own and is_followers else range(len(self._kept)):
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

    def _end_of(self, place: int, scored_at: int | None, evaluations: int = 1) -> int:
        """The first version whose score does not count for that checkpoint."""
        kept, (restored_at, checkpoint) = self._kept[place], self._restore
        since = restored_at if kept.version == checkpoint else kept.version
        end = since + evaluations * self._settings.evaluate_every if scored_at is None else scored_at + 1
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
        if last and last.commit.retraining != commit.retraining:
            self._holds.pop(RETRAIN, None)
        recent = range(max(version - LOSS_VERSIONS, self._restore[0]) + 1, version + 1)
        loss = fmean([self._losses.get(each, math.nan) for each in recent] or [math.nan])
        number = last.number + 1 if last else 1
        self._kept.append(KeptCheckpoint(commit, number, used, loss if math.isfinite(loss) else None))
        for named in self._named:
            self._attach(len(self._kept) - 1, *named)
        self._fit_bounds()
        self._fit_disks(commit.time)

    def kept(self) -> tuple[KeptCheckpoint, ...]:
        """Oldest first, with the latest."""
        best_by = self._settings.best_by
        self._kept = [
            replace(self._scored(place), best_by=best_by, held_for=self._held_for(each.version))
            for place, each in enumerate(self._kept)
        ]
        return tuple(self._kept)

    def _scored(self, place: int) -> KeptCheckpoint:
        """An evaluation from before a checkpoint would vouch for one that had just begun to diverge."""
        kept = self._kept[place]
        # The stagers may hear of a save just too late for one evaluation.
        end = self._end_of(place, kept.grade.version if kept.grade else None, evaluations=2)
        if compared := [version for version in self._grades if kept.version <= version < end]:
            kept = replace(kept, grade=self._grades[min(compared)])
        end = self._end_of(place, kept.score.version if kept.score else None)
        if (version := min((v for v in self._scores if kept.version <= v < end), default=None)) is None:
            return kept
        score, blew_up = self._scores[version], version in (kept.blew_up_at, *self._blown_up)
        score = replace(score, steps=united(score.steps, 1), missing=score.missing and (), comparison=None)
        return replace(kept, score=score, blew_up_at=version if blew_up else None)

    def _fit_bounds(self) -> None:
        """Those that are held, or are for going back, stay even beyond the setting."""
        kept = self.kept()
        room = self._settings.history_bytes(max(each.commit.file.nbytes for each in kept))
        # One that stays only for its score takes the room of no other.
        unheld = [replace(each, held_for="") if each.held_for == "score" else each for each in kept]
        beyond = {each.version for each in _beyond(unheld, room) if not is_for_going_back(each, unheld)}
        self._kept = [each for each in kept if each.version not in beyond or each.held_for]
        for each in list(in_order_of_going(self._kept))[: max(0, len(self._kept) - MOST_KEPT)]:
            self._kept.remove(each)

    def _crowded_out(self, room: DiskRoom) -> set[int]:
        """The versions for which that keeper's figures leave no room."""
        if not (space := room.space):
            return set()
        kept, places = self.kept(), [each.space.file_system for each in self._rooms.values() if each.space]
        largest, staying = max(each.commit.file.nbytes for each in kept), precious(kept)
        free = (space.free_bytes - SPARE_BYTES) / (
            places.count(space.file_system) if space.file_system else 1
        )
        left = space.checkpoint_bytes + free - SPARE_CHECKPOINTS * largest
        beyond = _beyond(kept, max(left, largest))  # one stays, to go back to
        return {each.version for each in beyond if each not in staying and not each.held_for}

    def _making_way(self, committed_at: float) -> dict[int, set[int]]:
        """By keeper. A disk may be full for a moment, so at first the history only stops growing."""
        crowded = {keeper: self._crowded_out(room) for keeper, room in self._rooms.items()}
        if not (versions := set[int]().union(*crowded.values())):
            self._short_since = math.inf
            return {}
        self._short_since = min(self._short_since, committed_at)
        if committed_at - self._short_since >= FULL_FOR_S:
            return crowded
        first = next(each.version for each in in_order_of_going(self.kept()) if each.version in versions)
        return {keeper: its & {first} for keeper, its in crowded.items()}

    def _fit_disks(self, committed_at: float | None = None) -> bool:
        """Keepers measure their disks as they store a checkpoint, so the figures count only at a commit."""
        kept, going, short = self.kept(), set[int](), list[int]()
        making_way = {} if committed_at is None else self._making_way(committed_at)
        for keeper, room in sorted(self._rooms.items()):
            versions = {each.version for each in kept[:-1] if each.version in room.gives_up}
            versions |= making_way.get(keeper, set())
            going, short = going | versions, short + [keeper] * bool(versions)
        self._kept = [each for each in kept if each.version not in going]
        is_forced = any(going.intersection(room.gives_up) for room in self._rooms.values())
        if is_forced or (going and len(self._kept) < self._told_of):
            self._told_of = len(self._kept)
            text = (
                f"The disk of keeper {', '.join(map(str, short))} is short of room, so only "
                f"{len(self._kept)} checkpoint(s) stay: deleting {', '.join(map(str, sorted(going)))}"
            )
            self._notices.append(Notice(logging.WARNING, text))
        return bool(going)


def _beyond(history: Sequence[KeptCheckpoint], room: float) -> Iterator[KeptCheckpoint]:
    """Those that must go for the earlier ones to fit so many bytes."""
    nbytes = sum(each.commit.file.nbytes for each in history[:-1])
    for each in in_order_of_going(history):
        if nbytes <= room:
            return
        nbytes -= each.commit.file.nbytes
        yield each
