"""A stager as the followers' source of weights (core/transfer/weight_tree.py) and of held-out samples.

While it has a follower, it has a trainer copy out its weights now and then, just after an update. They are
given out only once their replica's digest is the one on record (C1). The pace keeps the cost to a small share
of that trainer's time and of this node's link, whatever the number of followers: see journal/following.md.
With no follower, nothing here runs.
"""

import logging
from dataclasses import dataclass

from msgspec.structs import replace

from headrace.core.columns import Bytes, checksum
from headrace.core.host import Link, Receiver
from headrace.core.messages import (
    Follow,
    HeldOutSamples,
    Message,
    Save,
    Standing,
    Unavailable,
    WantHeldOut,
)
from headrace.core.messages.trainers import WeightsKind
from headrace.core.settings.config import MB
from headrace.core.stored.records import FileRef, Phase
from headrace.core.transfer.chunks import WHOLE
from headrace.core.transfer.weight_tree import SILENT_S, Branch, WeightsFile
from headrace.protocol.recovery.donor import HEADER_BYTES, KEEP_S, SnapshotDonor
from headrace.protocol.replica.session import TrainerSession
from headrace.protocol.replica.session_events import SaveWanted, ShareSaved
from headrace.stager.samples.eval_buffer import EvalBuffer
from headrace.stager.training.trainers import Trainers
from headrace.stager.view import TICK_S, View

log = logging.getLogger(__name__)

MOST_COPIES = 3  # of one kind: the newest, one that is still being sent, and the next
LEAST_GAP_S, COPIED_BYTES_PER_S = 0.25, 100 * MB  # between two copies
LINK_SHARE = 0.2  # of the time, in which weights are leaving the node
BEHIND_VERSIONS = 2  # a trainer that lags by more has no weights worth following
OUT_OF_TOUCH_S = 3.0
NO_ROOM_S = 30.0  # it is remembered for so long after the last follower asked, since each try delays them
MOST_HELD_OUT_BYTES, HELD_OUT_BYTES_PER_S, HELD_OUT_GAP_S = 64 * MB, 50 * MB, 0.02
MOST_READERS = 4  # of held-out samples


@dataclass(slots=True)
class _Feed:
    """Of one kind of weights."""

    branch: Branch
    wanted_at: float = 0.0
    file_bytes: int = 0  # as far as is known
    asked_at: float = float("-inf")
    unconfirmed: tuple[WeightsFile, int] | None = None  # with its replica's digest
    fits: bool = True  # in the node's memory

    @property
    def due_at(self) -> float:
        sending_s = min(self.branch.transfers_s, default=0.0)
        return self.asked_at + max(LEAST_GAP_S, self.file_bytes / COPIED_BYTES_PER_S, sending_s / LINK_SHARE)


class FollowerLinks(Receiver):
    def __init__(self, view: View, trainers: Trainers, donor: SnapshotDonor, held_out: EvalBuffer) -> None:
        """The donor is only read."""
        self._view, self._trainers, self._donor, self._held_out = view, trainers, donor, held_out
        self._feeds: dict[WeightsKind, _Feed] = {}
        self._assigned_at = self._current_at = float("-inf")
        self._readers: list[Link] = []
        self._read_from = 0.0  # no held-out samples are given before this time

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        if isinstance(message, Follow):
            # One child, since this node's link is the training's.
            feed = self._feeds.setdefault(message.kind, _Feed(Branch(self._view.clock, places=1)))
            feed.wanted_at = self._view.clock()
            self._review()
            feed.branch.on_message(link, message, payload)
        elif isinstance(message, WantHeldOut):
            self._give_held_out(link, message.size)
            link.finish()
        else:
            link.close()

    def on_assignment(self) -> None:
        self._assigned_at = self._view.clock()
        if self._feeds:
            self._review()

    def on_update_sent(self) -> None:
        if self._feeds:
            self._ask([*self._trainers.sessions.values()])

    def tick(self) -> None:
        if not self._feeds:
            return
        now = self._view.clock()
        for kind, feed in list(self._feeds.items()):
            feed.branch.tick()
            feed.wanted_at = now if feed.branch.followers else feed.wanted_at
            if now > max(feed.wanted_at + (KEEP_S if feed.fits else NO_ROOM_S), feed.due_at):
                del self._feeds[kind]
        self._make_room()
        self._review()
        # No update has come that a copy could follow, and perhaps none will.
        idle_s = now - self._view.opened_at - TICK_S
        self._ask([each for each in self._trainers.sessions.values() if idle_s > 2 * each.speed.turnaround_s])

    def on_saved(self, kind: WeightsKind, event: ShareSaved) -> None:
        saved = event.saved
        if (feed := self._feeds.get(kind)) is None or saved.version < 0:
            return
        feed.file_bytes = saved.nbytes
        self._make_room()
        if saved.nbytes > event.room_bytes:
            feed.asked_at = float("-inf")
        elif saved.checksum is not None and feed.fits:
            file = FileRef("checkpoint", saved.version, saved.checksum, saved.nbytes)
            feed.unconfirmed = WeightsFile(file, event.room[: file.nbytes], file.nbytes), saved.state
            self._confirm(feed)

    def _make_room(self) -> None:
        """Followers for whom there is none are sent away, and then read checkpoints."""
        reserved = 0
        for feed in self._feeds.values():
            nbytes = MOST_COPIES * (feed.file_bytes + HEADER_BYTES)
            if feed.fits and self._view.make_room_for_followers(reserved + nbytes):
                reserved += nbytes
            elif feed.fits:
                log.warning(
                    "Followers get only checkpoints, since %.0f MB more do not fit: raise staging.memory_mb",
                    nbytes / MB,
                )
                feed.fits, feed.unconfirmed = False, None
                feed.branch.stand(None)
                feed.branch.offer(None)
        self._view.make_room_for_followers(reserved)

    def _review(self) -> None:
        """Followers are sent away once another stager is likely to have later weights."""
        view, now = self._view, self._view.clock()
        least = max(0, view.version - BEHIND_VERSIONS)
        if view.closing or any(each.replica.version >= least for each in self._trainers.active()):
            self._current_at = now
        standing = None
        if view.assignment and now < min(self._current_at + SILENT_S, self._assigned_at + OUT_OF_TOUCH_S):
            recovery = view.assignment.recovery
            standing = Standing(
                recovery.committed, recovery.restore, view.assignment.phase is Phase.CLOSED, recovery.founding
            )
        for feed in self._feeds.values():
            feed.branch.stand(standing if feed.fits else None)
            self._confirm(feed)

    def _confirm(self, feed: _Feed) -> None:
        if feed.unconfirmed is None:
            return
        (weights, state), newest = feed.unconfirmed, feed.branch.newest
        recorded = self._donor.digest_on_record(weights.version)
        if recorded is None and weights.version >= self._view.version:
            return
        if self._view.facts.vote.is_unchecked(weights.version):  # a second node has yet to check it (I3)
            return
        feed.unconfirmed = None
        if recorded != state:  # C1: followers get no weights but those on record
            return
        if newest is None or newest.version < weights.version:
            feed.branch.offer(weights)

    def _ask(self, sessions: list[TrainerSession]) -> None:
        view, now = self._view, self._view.clock()
        if self._donor.is_asked or view.closing:  # checkpoints and joiners go first
            return
        for kind, feed in sorted(self._feeds.items(), key=lambda item: item[1].asked_at):
            has = feed.branch.newest.version if feed.branch.newest else -1
            if now < feed.due_at or has >= view.version or feed.unconfirmed or not feed.branch.followers:
                continue
            if feed.branch.files >= MOST_COPIES:
                continue
            able = (
                each
                for each in sessions
                if each.replica.sent == view.version and each.replica.follows_updates
                if each.is_active(view.facts, now) and not each.saving
            )
            if session := max(able, key=lambda each: each.heard_at, default=None):
                feed.asked_at = now
                try:
                    room = view.memory.take(feed.file_bytes + HEADER_BYTES)
                except MemoryError:
                    continue
                request = Save(False, WHOLE, view.memory.locate(room), len(room), weights=kind)
                self._trainers.step(session, SaveWanted(request, room))

    def _give_held_out(self, link: Link, size: int) -> None:
        view = self._view
        self._readers = [each for each in self._readers if each.backlog]
        if view.clock() < self._read_from or len(self._readers) >= MOST_READERS:
            return link.send(Unavailable())
        draws = self._held_out.draw_for_follower(size, MOST_HELD_OUT_BYTES)
        ref = self._held_out.lay_out(draws, self._trainers.server.schemas)
        pieces, nbytes = [], 0
        for number, draw in enumerate(draws):
            columns, extents = draw.block.columns, []
            for start, stop in columns.extents(draw.lo, draw.hi):
                pieces.append(columns.data[start:stop])
                extents.append((nbytes, nbytes := nbytes + stop - start))
            ref.parts[number] = replace(ref.parts[number], extents=extents)
        link.send(HeldOutSamples(checksum(*pieces), ref), *pieces)
        self._readers.append(link)
        self._read_from = view.clock() + max(HELD_OUT_GAP_S, nbytes / HELD_OUT_BYTES_PER_S)
