"""A stager as a donor of snapshots: the state machine that serves keepers and joiners with a replica's state.

A trainer saves a share of its state into the shared memory, and readers then ask for it chunk by chunk. A
share is described only once its digest is the one on record for its version, so a replica that has gone wrong
is never copied or committed (C1).

    UNCONFIRMED   saved here; the leader has not yet recorded a digest for its version
    ARRIVING      coming in for a joiner on this node, and passed on to other joiners as it does
    READY         whole, and known to be its version's state

A team's share may be READY before it is written: see share_stream.py.
Whoever asks hangs up, served or not. stager/training/catch_up.py is the shell.
"""

from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import Any

from headrace.core.layout import ModelSpec
from headrace.core.messages import Snapshot, Unavailable, WantChunk, WantSnapshot
from headrace.core.settings.memory_budget import MOST_UPDATES
from headrace.core.stored.records import FileRef, FirstWeights
from headrace.core.transfer.chunks import MOST_SHARES, Share, chunk_at, chunk_bytes
from headrace.core.transfer.fetch import WINDOW
from headrace.protocol.effects import Buffer
from headrace.protocol.recovery.share_stream import ShareStream, StreamEffect
from headrace.protocol.replica.node import needing_snapshot
from headrace.protocol.replica.session import TrainerSession
from headrace.protocol.replica.session_events import RunFacts, ShareSaved, Ticked

KEEP_S = 2.0  # after its last reader, since joiners come in crowds and can share a snapshot
MOST_KEPT_BYTES = 1 << 30  # a larger one takes so long to arrive that a crowd has asked for it by then
MOST_HELD = 3  # one for a checkpoint, one for joiners, and one that is being replaced
LARGE_MODEL_BYTES = 4 << 20  # saving one takes long enough to be worth waiting for the best moment
HEADER_BYTES = 64 << 10  # room for a file's header to grow
PLAIN_SAVES = 8  # are made after a stream has failed, since the next might fail alike

Reader = Any  # the shell's name for whoever is asking, which is only compared here

# Events.


@dataclass(slots=True)
class ReaderAsked:
    reader: Reader
    message: WantSnapshot | WantChunk


@dataclass(slots=True)
class ReaderGone:
    reader: Reader


@dataclass(slots=True)
class DigestsRecorded:
    """There is a new assignment, which may have the digest of a version."""


@dataclass(slots=True)
class TrainerMoved:
    """A trainer has been sent another version. If it is asked at once, it saves exactly that one."""


@dataclass(slots=True)
class NoRoomToSave:
    """Answers `AskToSave`, if there was not that much memory."""


@dataclass(slots=True)
class ArrivalBegan:
    """A snapshot is being fetched into this buffer. Whoever described it has held it against the record."""

    snapshot: Snapshot
    data: Buffer


@dataclass(slots=True)
class ArrivalGrew:
    filled: int  # bytes


@dataclass(slots=True)
class ArrivalEnded:
    whole: bool


# Effects.


@dataclass(slots=True)
class AnswerReader:
    reader: Reader
    message: Snapshot | Unavailable


@dataclass(slots=True)
class SendChunk:
    """The chunk at this offset of the file is at `start` in the buffer."""

    reader: Reader
    file: FileRef
    offset: int
    data: Buffer
    start: int


@dataclass(slots=True)
class DropReader:
    reader: Reader


@dataclass(slots=True)
class AskToSave:
    """Set this much memory aside, and have the session send a Save. Its answer comes as `ShareSaved`."""

    session: TrainerSession
    untrained: bool
    share: Share
    room_bytes: int
    source: FileRef | None = None  # see Save, as for the next
    may_stream: bool = False


DonorEvent = (ReaderAsked | ReaderGone | DigestsRecorded | TrainerMoved | ShareSaved | NoRoomToSave) | (
    ArrivalBegan | ArrivalGrew | ArrivalEnded | Ticked
)
DonorEffect = AnswerReader | SendChunk | DropReader | AskToSave | StreamEffect
Effects = list[DonorEffect]


class SharePhase(Enum):
    UNCONFIRMED = auto()
    ARRIVING = auto()
    READY = auto()


@dataclass(eq=False)
class _HeldShare:
    snapshot: Snapshot
    data: Buffer
    phase: SharePhase
    filled: int  # the chunks before this offset in the file are there
    used_at: float
    from_peer: bool = False
    offer: tuple[ModelSpec, FirstWeights] | None = None  # of the trainer that saved it, if on this node
    source: FileRef | None = None  # see Save
    readers: dict[Reader, list[int]] = field(default_factory=dict)  # and the offsets that each waits for
    stream: ShareStream | None = None

    def answers(self, wanted: WantSnapshot) -> bool:
        if self.stream and self.stream.spent:
            return False
        snapshot = self.snapshot
        recent = wanted.version <= snapshot.version and (wanted.version < 0) == (snapshot.version < 0)
        return recent and (snapshot.share, self.source) == (wanted.share, wanted.source)


class SnapshotDonor:
    def __init__(self) -> None:
        self._requests: dict[Reader, tuple[WantSnapshot, float]] = {}  # and when each came
        self._held: list[_HeldShare] = []
        self._arrival: _HeldShare | None = None  # the one that the joiner is fetching
        self._states: dict[int, int] = {}  # recent versions' digests, as recorded by the leader
        self._saved: deque[int] = deque(maxlen=MOST_SHARES)  # their digests are kept, however slow the saves
        self._file_bytes = 0  # a snapshot's size is at most this, as far as is known
        self._plain_saves = 0  # that are still to be made

    @property
    def passes_on(self) -> bool:
        return any(held.from_peer for held in self._held)

    @property
    def is_asked(self) -> bool:
        return bool(self._requests)

    def digest_on_record(self, version: int) -> int | None:
        return self._states.get(version)

    def step(
        self, event: DonorEvent, run: RunFacts, sessions: Iterable[TrainerSession], now: float
    ) -> Effects:
        """The node's sessions are only read."""
        effects: Effects = []
        match event:
            case DigestsRecorded():
                self._note_states(run)
            case Ticked():
                effects = self._drop_streams(list(sessions), now) + self._drop_unused(now)
            case ReaderAsked(reader, WantSnapshot() as wanted):
                self._requests[reader] = wanted, now
                if wanted.state:
                    self._states[wanted.version] = wanted.state
            case ShareSaved():
                effects = self._on_saved(event, run, now)
            case ReaderAsked(reader, WantChunk() as wanted):
                return self._on_want_chunk(reader, wanted, now)
            case ReaderGone(reader):
                self._forget(reader, now)
                return []
            case NoRoomToSave():
                self._file_bytes = 0
                return []
            case ArrivalBegan(snapshot, data):
                self._arrival = _HeldShare(snapshot, data, SharePhase.ARRIVING, 0, now, from_peer=True)
                return self._hold(self._arrival, now)
            case ArrivalGrew(filled):
                return self._on_arrival_grew(filled, now)
            case ArrivalEnded(whole):
                arrival, self._arrival = self._arrival, None
                is_kept = arrival and whole and (arrival.readers or arrival.filled <= MOST_KEPT_BYTES)
                return self._drop(arrival, now) if arrival and not is_kept else []
        if self._requests:
            effects += self._check_records(run, now)
            effects += self._serve(run, list(sessions), now)
        return effects

    # Finding a share for each request.

    def _serve(self, run: RunFacts, sessions: list[TrainerSession], now: float) -> Effects:
        effects: Effects = []
        active = [session for session in sessions if session.is_active(run, now)]
        # Those whose first weights the leader may ask for. The stager's status names the first one's model.
        newcomers = active if run.version < 0 else [s for s in sessions if s.offers_its_start(run, now)]
        # A trainer is silent while it saves, for as long as that takes. It is for the reader to give up.
        coming = [_share_saved_by(s) for s in sessions if s.saving and not s.dismissed]
        saving = {session: _share_saved_by(session) for session in active + newcomers if session.saving}
        for reader, (wanted, asked_at) in list(self._requests.items()):
            able = _able_to_save(wanted, newcomers if wanted.version < 0 else active, run)
            fits = [h for h in self._held if h.answers(wanted)]
            if wanted.version < 0 <= run.version:  # those of an earlier trainer may still be here
                offered = [(run.version + 1, each.offer) for each in able]
                fits = [h for h in fits if (h.snapshot.file.number, h.offer) in offered]
            # One that is still arriving may be slow, so it is the last resort.
            fits = [h for h in fits if h.phase is not SharePhase.ARRIVING] if able else fits
            ready = [
                h
                for h in fits
                if h.phase is not SharePhase.UNCONFIRMED
                # I3: a joiner is given no step that a second node has yet to check.
                if wanted.is_for_commit or not run.vote.is_unchecked(h.snapshot.version)
            ]
            if held := next(reversed(ready), None):
                self._requests.pop(reader, None)
                held.readers.setdefault(reader, [])
                effects.append(AnswerReader(reader, held.snapshot))
            elif not fits and not able and wanted.share not in coming:
                self._requests.pop(reader, None)
                effects.append(AnswerReader(reader, Unavailable()))
            elif not fits and wanted.share not in saving.values():
                free = [session for session in able if session not in saving]
                if session := self._choose_saver(wanted, now - asked_at, free, run):
                    saving[session] = wanted.share
                    effects += self._ask_to_save(session, wanted, now)
        return effects

    def _choose_saver(
        self, wanted: WantSnapshot, waited_s: float, free: list[TrainerSession], run: RunFacts
    ) -> TrainerSession | None:
        ready = [
            each
            for each in free
            if each.replica.sent >= wanted.version and not self._is_off_record(each, run)
        ]
        if (session := max(ready, key=lambda each: each.heard_at, default=None)) is None:
            return None
        # A trainer that is in a round would save just before its update, which has to wait for that. Just
        # after the update, it has a whole gradient's time. The shares of one version cannot wait, though.
        has_submitted = session.submitted_on == session.replica.sent >= 0
        in_round = not session.replica.owed and (session.is_computing or has_submitted)
        is_worth_waiting = in_round and session.model.nbytes >= LARGE_MODEL_BYTES and wanted.share.parts == 1
        return None if is_worth_waiting and waited_s < 2 * session.speed.turnaround_s else session

    def _ask_to_save(self, session: TrainerSession, wanted: WantSnapshot, now: float) -> Effects:
        file_bytes = max(self._file_bytes, session.state_bytes + HEADER_BYTES)  # Saved says if it is too few
        self._saved.append(session.replica.sent)
        may_stream, self._plain_saves = not self._plain_saves, max(0, self._plain_saves - 1)
        room_bytes = wanted.share.room(file_bytes)
        ask = AskToSave(session, wanted.version < 0, wanted.share, room_bytes, wanted.source, may_stream)
        return [*self._make_room(wanted.share, now), ask]

    def _on_saved(self, event: ShareSaved, run: RunFacts, now: float) -> Effects:
        saved = event.saved
        if event.share.room(saved.nbytes) > event.room_bytes:
            self._file_bytes = saved.nbytes + HEADER_BYTES
            return []
        if saved.checksum is None or not saved.nbytes:
            return []
        if event.filled:
            return self._on_stream_grew(event.room, event.filled, now)
        number = run.version + 1 if saved.version < 0 else saved.version  # first weights become the next
        file = FileRef("checkpoint", number, saved.checksum, saved.nbytes)
        snapshot = Snapshot(file, saved.version, saved.state, event.share)
        phase = SharePhase.READY if saved.version < 0 else SharePhase.UNCONFIRMED
        held = _HeldShare(
            snapshot, event.room, phase, file.nbytes, now, offer=event.offer, source=event.source
        )
        if event.filled == 0:
            held.filled, held.stream = 0, ShareStream(event.room, event.share, file.nbytes)
        return self._hold(held, now)

    # Streams.

    def _on_stream_grew(self, room: Buffer, filled: int, now: float) -> Effects:
        if (held := next((each for each in self._held if each.data is room), None)) is None:
            return []
        nbytes = held.snapshot.file.nbytes
        held.filled = nbytes if filled >= nbytes else filled - filled % chunk_bytes(nbytes)
        return [effect for reader in held.readers for effect in self._send_chunks(held, reader, now)]

    def _drop_streams(self, sessions: list[TrainerSession], now: float) -> Effects:
        """Those that their trainers have left unfinished, and those that can serve nobody any more."""
        effects: Effects = []
        for held in self._held.copy():
            if stream := held.stream:
                is_growing = any(each.saving and each.saving.room is held.data for each in sessions)
                is_cut_short = held.filled < held.snapshot.file.nbytes and not is_growing
                if is_cut_short or stream.is_in_the_way or (stream.spent and not held.readers):
                    effects += self._drop(held, now)
        return effects

    # Holding shares against the record.

    def _note_states(self, run: RunFacts) -> None:
        if run.assignment and (decision := run.assignment.decision):
            if decision.base_state:
                self._states[decision.version - 1] = decision.base_state
            if run.assignment.state:
                self._states[decision.version] = run.assignment.state
            while len(self._states) > MOST_UPDATES:
                del self._states[next(version for version in self._states if version not in self._saved)]

    def _check_records(self, run: RunFacts, now: float) -> Effects:
        """A share waits while its version's digest may yet go on record, and goes if that is another."""
        # I18: an update may reach a trainer before `DigestsRecorded` has noted the digest that came with it,
        # and a share that is judged without that digest is thrown away.
        self._note_states(run)
        effects: Effects = []
        for held in [held for held in self._held if held.phase is SharePhase.UNCONFIRMED]:
            version, state = held.snapshot.version, held.snapshot.state
            if self._is_refuted(version, state, run):  # C1: a share of other weights is never given out
                effects += self._drop(held, now)
            elif version in self._states:
                held.phase = SharePhase.READY
        return effects

    def _is_refuted(self, version: int, state: int, run: RunFacts) -> bool:
        """Another digest is on record for that version, or it is too late for any to be."""
        recorded = self._states.get(version)
        return version < run.version if recorded is None else recorded != state

    def _is_off_record(self, session: TrainerSession, run: RunFacts) -> bool:
        """Whatever it saved now would be thrown away."""
        held = session.replica
        return held.sent == held.version >= 0 and self._is_refuted(held.version, held.state, run)

    # Chunks.

    def _on_want_chunk(self, reader: Reader, wanted: WantChunk, now: float) -> Effects:
        file, offset = wanted.file, wanted.offset
        alike = [
            held
            for held in self._held
            if held.phase is not SharePhase.UNCONFIRMED
            and held.snapshot.file == file
            and held.snapshot.share.locate(file.nbytes, offset) is not None
            and not (held.stream and held.stream.refuses(offset))
        ]
        if not alike or not chunk_at(file.nbytes, offset):
            return [AnswerReader(reader, Unavailable())]
        held = max(alike, key=lambda held: held.filled)
        waiting = held.readers.setdefault(reader, [])
        if len(waiting) >= WINDOW:
            self._forget(reader, now)
            return [DropReader(reader)]
        waiting.append(offset)
        pacing = held.stream.on_asked(reader, offset) if held.stream else []
        return [*pacing, *self._send_chunks(held, reader, now)]

    def _on_arrival_grew(self, filled: int, now: float) -> Effects:
        if (held := self._arrival) is None:
            return []
        held.filled, held.used_at = filled, now
        if filled == held.snapshot.file.nbytes:
            held.phase = SharePhase.READY
        return [effect for reader in held.readers for effect in self._send_chunks(held, reader, now)]

    def _send_chunks(self, held: _HeldShare, reader: Reader, now: float) -> Effects:
        effects: Effects = []
        file, waiting = held.snapshot.file, held.readers[reader]
        while waiting and waiting[0] < held.filled:
            offset, held.used_at = waiting.pop(0), now
            start = held.snapshot.share.locate(file.nbytes, offset) or 0
            effects.append(SendChunk(reader, file, offset, held.data, start))
        return effects

    # Memory.

    def _hold(self, held: _HeldShare, now: float) -> Effects:
        effects = self._make_room(held.snapshot.share, now)
        self._held.append(held)
        return effects

    def _make_room(self, share: Share, now: float) -> Effects:
        """For a newer snapshot, which will answer every request that an idle one of the same share could."""
        effects: Effects = []
        for held in self._held.copy():
            if held.phase is SharePhase.READY and not held.readers and held.snapshot.share == share:
                effects += self._drop(held, now)
        if len(self._held) < MOST_HELD:
            return effects
        spare = min(self._held, key=lambda old: (bool(old.readers), old.used_at))
        return effects + self._drop(spare, now)

    def _drop_unused(self, now: float) -> Effects:
        effects: Effects = []
        for held in self._held.copy():
            wanted = held.readers or any(held.answers(wanted) for wanted, _ in self._requests.values())
            is_needed = wanted or held.phase is SharePhase.ARRIVING
            if not is_needed and now - held.used_at > KEEP_S:
                effects += self._drop(held, now)
        return effects

    def _drop(self, held: _HeldShare, now: float) -> Effects:
        if held in self._held:
            self._held.remove(held)
        readers = list(reversed(held.readers))
        held.readers.clear()
        for reader in readers:
            self._forget(reader, now)
        if held.stream and held.stream.has_failed:
            self._plain_saves = PLAIN_SAVES
        return [*map(DropReader, readers), *(held.stream.end() if held.stream else ())]

    def _forget(self, reader: Reader, now: float) -> None:
        self._requests.pop(reader, None)
        for held in self._held:
            if held.readers.pop(reader, None) is not None:
                held.used_at = now
                if held.stream:
                    held.stream.forget(reader)


def _share_saved_by(session: TrainerSession) -> Share | None:
    """None if it is copying its weights for followers, which answers no request here."""
    return session.saving.request.share if session.saving and not session.saving.request.weights else None


def _able_to_save(wanted: WantSnapshot, active: list[TrainerSession], run: RunFacts) -> list[TrainerSession]:
    """The trainers that hold this version, or will if it is decided. Its update may still be arriving."""
    if (version := wanted.version) < 0:
        return [session for session in active[:1] if session.replica.sent < 0]
    due, stranded = min(version, run.version), needing_snapshot(active, run)
    return [
        session
        for session in active
        if session.replica.sent >= max(0, due - 1)
        # I18: nobody has the update that it would need.
        if session.replica.sent >= due or session not in stranded
        if session.replica.sent >= due or not session.replica.stays_put(run)
    ]
