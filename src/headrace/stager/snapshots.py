"""Whole replicas on the move: to joiners, and to the keeper as checkpoints.

A snapshot is given out only once its digest is the one on record for its version, so a replica that has
gone wrong is never a donor and never saved.
"""

from dataclasses import dataclass
from functools import partial

from headrace.core.columns import Bytes
from headrace.core.files import Download, Standstill, transfer_time_s
from headrace.core.host import Link, Receiver
from headrace.core.memory_budget import MOST_UPDATES
from headrace.core.messages import Message, Snapshot, Unavailable, WantSnapshot, WantUpdates
from headrace.stager.trainers import Trainers
from headrace.stager.updates import UpdateLog
from headrace.stager.view import View

KEEP_S = 2.0  # joiners come in crowds, and can share a snapshot
FRESH_VERSIONS = 8
FIRST_TIMEOUT_S = 1.5


@dataclass(slots=True)
class Saved:
    snapshot: Snapshot
    data: Bytes
    used_at: float


class Donor(Receiver):
    """Answers other processes on the catch-up lane. Whoever asks hangs up, served or not."""

    def __init__(self, view: View, trainers: Trainers, log: UpdateLog) -> None:
        self._view, self._trainers, self._log = view, trainers, log
        self._requests: dict[Link, int] = {}
        self._saved: Saved | None = None
        self._states: dict[int, int] = {}  # recent versions' digests, as recorded by the keeper

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        if isinstance(message, WantUpdates) and not link.backlog:  # or answers would pile up unread
            self._log.serve(link, message)
        elif isinstance(message, WantSnapshot):
            self._requests[link] = message.version
            self.serve()
        else:
            link.close()
            self.on_down(link)

    def on_down(self, link: Link) -> None:
        self._requests.pop(link, None)

    def on_order(self) -> None:
        order = self._view.order
        if order and order.decision:
            if order.decision.base_state:
                self._states[order.decision.version - 1] = order.decision.base_state
            if order.state:
                self._states[order.decision.version] = order.state
            while len(self._states) > MOST_UPDATES:
                del self._states[next(iter(self._states))]
        self.serve()

    def on_saved(self, snapshot: Snapshot, data: Bytes) -> None:
        self._saved = Saved(snapshot, data, self._view.clock()) if len(data) else None
        self.serve()

    def serve(self) -> None:
        if self._saved and not self._serve_saved(self._saved):
            return
        if not self._requests:
            return
        view, version = self._view, max(self._requests.values())
        active = self._trainers.active()
        if version < 0:
            donors = [seat for seat in active[:1] if seat.sent < 0]
        else:
            donors = [seat for seat in active if seat.sent >= min(version, view.version) and seat.sent >= 0]
        if not donors:
            while self._requests:
                self._requests.popitem()[0].send(Unavailable())
        elif version <= view.version and not any(seat.saving for seat in donors):
            seat = max(donors, key=lambda seat: seat.heard_at)
            self._trainers.oblige(seat)
            seat.saving = True
            seat.link.send(WantSnapshot(version))

    def _serve_saved(self, saved: Saved) -> bool:
        """False while its digest may yet go on record."""
        snapshot, now = saved.snapshot, self._view.clock()
        on_record = snapshot.state if snapshot.version < 0 else self._states.get(snapshot.version)
        if on_record is None and snapshot.version >= self._view.version and self._requests:
            return False
        if on_record == snapshot.state:
            for link, version in list(self._requests.items()):
                if version <= snapshot.version and (version < 0) == (snapshot.version < 0):
                    link.send(snapshot, saved.data)
                    saved.used_at = now
                    del self._requests[link]
        if on_record != snapshot.state or now - saved.used_at > KEEP_S:
            self._saved = None
        return True


class Joiner(Receiver):
    """Fetches a snapshot for the trainers here that need one, from the donor that the keeper names."""

    def __init__(self, view: View, trainers: Trainers, log: UpdateLog) -> None:
        self._view, self._trainers, self._log = view, trainers, log
        self._link: Link | None = None
        self._donor = 0
        self._downloading = False
        self._timeout_s = FIRST_TIMEOUT_S
        self._standstill: Standstill
        self._retry_at = 0.0

    def fetch(self) -> None:
        view, order = self._view, self._view.order
        if order is None:
            return
        if self._link:
            view.catch_up_from.look(self._link, self._donor)
        gone = self._donor in order.quiet and order.snapshot_donors.get(view.me) != self._donor
        if self._link and (gone or self._standstill.too_long()):
            self._timeout_s = min(2 * self._timeout_s, 600)  # the donor's steps may really be that long
            self._end()
        wanted = self._trainers.wanting_snapshot()
        self._log.joining = bool(wanted)
        donor = order.snapshot_donors.get(view.me)
        if not wanted or donor is None or self._link or self._downloading or view.clock() < self._retry_at:
            return
        self._retry_at = view.clock() + 2 * order.beat_s
        if donor in view.members:
            first, last = self._log.newest_run
            oldest = max(first - 1, view.version - FRESH_VERSIONS) if last == view.version else view.version
            self._link, self._donor = view.dial(donor, "catch_up", self), donor
            self._link.send(WantSnapshot(max(oldest, 0, order.committed, *(s.furthest for s in wanted))))
            self._standstill = Standstill(self._link, view.clock, self._timeout_s)
        elif donor == 0 and order.checkpoint:
            self._downloading = True
            snapshot = Snapshot(order.checkpoint.digest, view.version, order.state)
            keeper = view.host.random.choice(view.config.run.keepers)
            Download(view.host, keeper, order.checkpoint, partial(self._on_downloaded, snapshot))

    def place(self, link: Link, message: Message, nbytes: int) -> Bytes:
        self._standstill.limit_s = transfer_time_s(nbytes)
        return super().place(link, message, nbytes)

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        self._end()
        if isinstance(message, Snapshot):
            self._timeout_s = FIRST_TIMEOUT_S
            self._trainers.load(message, payload)

    def on_down(self, link: Link) -> None:
        self._end()

    def _on_downloaded(self, snapshot: Snapshot, data: Bytes | None, denied: bool) -> None:
        self._downloading = False
        if data is not None:
            self._trainers.load(snapshot, data)

    def _end(self) -> None:
        if self._link:
            self._link.close()
            self._link = None
