"""The stager's catch-up links: the shell around protocol/recovery/catch_up.py and protocol/recovery/donor.py.

Those machines decide what to fetch, from whom, and what to give. Here links are dialled and watched, memory
is set aside, and the bytes of updates and snapshots are moved.
"""

from headrace.core.columns import Bytes, checksum
from headrace.core.host import NOTHING, Link, Receiver
from headrace.core.messages import (
    FileChunk,
    LoggedUpdate,
    Message,
    Save,
    Snapshot,
    Unavailable,
    WantChunk,
    WantSnapshot,
    WantUpdates,
)
from headrace.core.native.sums import Vector
from headrace.core.settings.config import MB
from headrace.core.stored.records import Decision
from headrace.core.transfer.chunks import MOST_CHUNK_BYTES, chunk_at, pace_in
from headrace.core.transfer.fetch import WINDOW, Fetch, Outcome
from headrace.core.transfer.files import Standstill
from headrace.protocol.recovery import catch_up, donor
from headrace.protocol.recovery.share_stream import GiveBack, PaceSaver
from headrace.protocol.replica.session_events import SaveWanted, StatusChanged
from headrace.protocol.round.attempt import digest_of_slices
from headrace.stager.training.trainers import Trainers
from headrace.stager.view import View

FETCH_BYTES = 32 * MB  # of updates, in one answer


class UpdateLinks(Receiver):
    """Puts updates in the log: those that the all-reduce delivers, and those that it fetches from a donor."""

    def __init__(
        self, view: View, log: catch_up.UpdateLog, trainers: Trainers, joiner: catch_up.Joiner
    ) -> None:
        self._view, self._log, self._trainers, self._joiner = view, log, trainers, joiner
        self._fetch: tuple[Link, int, Standstill] | None = None  # with the donor

    def add(self, decision: Decision, vector: Vector, token: int = 0) -> None:
        self._step(catch_up.UpdateCame(decision, vector, token))

    def clear(self) -> None:
        self._step(catch_up.LogOutdated())

    def fetch(self, lacks: int) -> None:
        """Call often, with the version to fetch; 0 if none is lacking."""
        self._take_kept_means()
        if self._trainers.last_checkpoint.is_coming:  # which needs the link, and makes updates needless
            return self._step(catch_up.TransferEnded(whole=True))
        stalled = False
        if self._fetch:
            link, source, standstill = self._fetch
            self._view.catch_up_from.look(link, source)
            stalled = standstill.too_long()
        if self._fetch or lacks:
            self._step(catch_up.LogPolled(lacks, stalled))

    def _take_kept_means(self) -> None:
        """Trainers have kept them from the stager before. Any that was not decided is dropped."""
        view, kept_means, model = self._view, self._trainers.kept_means, self._view.layout.model
        if not (model and view.assignment and (decision := view.assignment.decision)):
            return
        for check in [check for check, (kept, _) in kept_means.items() if kept.base < decision.version]:
            kept, data = kept_means.pop(check)
            if len(data) != model.nbytes or decision.version in self._log.entries:
                continue
            mean = data.view(model.dtype)
            digest = digest_of_slices((lo, checksum(mean[lo:hi])) for lo, hi in kept.slices)
            if digest != decision.update:  # I2: a trainer's copy of a mean counts only with the decided bits
                continue
            vector = view.memory.slot(model.nbytes).view(model.dtype)
            vector[:] = mean
            self.add(decision, vector)
            view.changed()

    def place(self, link: Link, message: Message, nbytes: int) -> Bytes:
        model = self._view.layout.model
        fits = model is not None and nbytes == model.nbytes
        return self._view.memory.slot(nbytes) if fits else super().place(link, message, nbytes)

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        model = self._view.layout.model
        if self._fetch and isinstance(message, LoggedUpdate) and model and len(payload) == model.nbytes:
            self._view.catch_up_from.note(self._fetch[1])
            self._view.load.note("in", len(payload), self._view.version)
            self._step(catch_up.UpdateFetched())
            self.add(message.decision, payload.view(model.dtype))
        else:
            self._step(catch_up.TransferEnded(whole=isinstance(message, Unavailable)))

    def on_down(self, link: Link) -> None:
        self._step(catch_up.TransferEnded(whole=False))

    def _step(self, event: catch_up.LogEvent) -> None:
        view, trainers = self._view, self._trainers
        for effect in self._log.step(event, view.facts, view.clock()):
            match effect:
                case catch_up.PassUpdatesOn():
                    trainers.send_updates()
                    trainers.serve_batches()
                    joining = self._joiner.is_needed or any(
                        s.replica.skips_ahead for s in trainers.sessions.values()
                    )
                    lacks, has_trainers = trainers.lacks(), bool(trainers.sessions)
                    self._step(catch_up.UpdatesPassedOn(lacks, joining, self._joiner.version, has_trainers))
                case catch_up.AskDonor(source, request, limit_s):
                    link = view.dial(source, "catch_up", self)
                    link.send(request)
                    self._fetch = link, source, Standstill(link, view.clock, limit_s)
                case catch_up.EndTransfer() if self._fetch:
                    self._fetch[0].close()
                    self._fetch = None
                case StatusChanged():
                    view.changed()


class DonorLinks(Receiver):
    """Answers the stagers and keepers that ask for updates, snapshots and chunks."""

    def __init__(self, view: View, log: catch_up.UpdateLog, trainers: Trainers) -> None:
        self._view, self._log, self._trainers = view, log, trainers
        self.machine = donor.SnapshotDonor()

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        """A peer that does not read is dropped, or its answers would pile up."""
        if isinstance(message, WantUpdates) and not link.backlog:
            self._send_updates(link, message)
        elif (isinstance(message, WantSnapshot) and not link.backlog) or (
            isinstance(message, WantChunk) and link.backlog <= WINDOW * MOST_CHUNK_BYTES
        ):
            self.step(donor.ReaderAsked(link, message))
        else:
            link.close()
            self.on_down(link)

    def on_down(self, link: Link) -> None:
        self.step(donor.ReaderGone(link))

    def step(self, event: donor.DonorEvent) -> None:
        view = self._view
        for effect in self.machine.step(event, view.facts, self._trainers.sessions.values(), view.clock()):
            match effect:
                case donor.SendChunk(link, file, offset, data, start):
                    chunk = data[start : start + chunk_at(file.nbytes, offset)]
                    link.send(FileChunk(checksum(chunk), file, offset), chunk)
                    view.load.note("out", len(chunk), view.version)
                case donor.AnswerReader(link, message):
                    link.send(message)
                case donor.DropReader(link):
                    link.close()
                case donor.AskToSave():
                    self._ask_to_save(effect)
                case PaceSaver(room, wanted):
                    pace_in(room)[:] = wanted
                case GiveBack(room, start, stop):
                    view.memory.spend(room[start:stop])

    def _ask_to_save(self, ask: donor.AskToSave) -> None:
        memory = self._view.memory
        try:
            room = (memory.file if ask.untrained else memory.take)(ask.room_bytes)
        except MemoryError:
            return self.step(donor.NoRoomToSave())
        request = Save(
            ask.untrained, ask.share, memory.locate(room), len(room), ask.source, may_stream=ask.may_stream
        )
        self._trainers.step(ask.session, SaveWanted(request, room))

    def _send_updates(self, link: Link, wanted: WantUpdates) -> None:
        version, nbytes = wanted.first, 0
        while (entry := self._log.find(version)) and version <= wanted.last and nbytes < FETCH_BYTES:
            decision, vector, _ = entry
            link.send(LoggedUpdate(checksum(vector), decision), vector)
            version, nbytes = version + 1, nbytes + vector.nbytes
        self._view.load.note("out", nbytes, self._view.version)
        link.send(Unavailable())


class JoinerLinks(Receiver):
    """Fetches a snapshot into the shared memory, where trainers load it and the donor passes it on."""

    def __init__(self, view: View, log: catch_up.UpdateLog, trainers: Trainers, giver: DonorLinks) -> None:
        self._view, self._log, self._trainers, self._giver = view, log, trainers, giver
        self.machine = catch_up.Joiner(log.failed)
        self._keeper = view.me  # they are asked in turn
        self._asking: tuple[Link, Standstill] | None = None
        self._fetch: Fetch | None = None
        self._data, self._filled = NOTHING, 0

    def on_assignment(self) -> None:
        if self._trainers.last_checkpoint.is_coming:
            return self._step(catch_up.DonorAnswered(Unavailable())) if self.machine.phase else None
        if self._fetch and self.machine.source:
            self._view.catch_up_from.look(self._fetch.links[0], self.machine.source)
        self._step(
            catch_up.JoinPolled(
                self._trainers.wanting_snapshot(),
                self._log.newest_run,
                timed_out=self._asking is not None and self._asking[1].too_long(),
                still_s=self._fetch.still_s if self._fetch else 0.0,
            )
        )

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        self._step(catch_up.DonorAnswered(message))

    def on_down(self, link: Link) -> None:
        self._step(catch_up.TransferEnded(whole=False))

    def _step(self, event: catch_up.JoinEvent) -> None:
        view = self._view
        for effect in self.machine.step(event, view.facts, view.clock()):
            match effect:
                case catch_up.AskDonor(source, request, limit_s):
                    link = view.dial(source, "catch_up", self)
                    link.send(request)
                    self._asking = link, Standstill(link, view.clock, limit_s)
                case catch_up.FetchFromDonor(snapshot) if self._asking:
                    (link, _), self._asking = self._asking, None
                    self._start_fetch(link, snapshot)
                case catch_up.FetchFromKeeper(snapshot):
                    keepers = view.config.run.keepers
                    self._keeper = (self._keeper + 1) % len(keepers)
                    self._start_fetch(view.host.dial(keepers[self._keeper], self), snapshot)
                case catch_up.LoadIntoTrainers(snapshot):
                    data, self._data, self._fetch = self._data, NOTHING, None
                    self._giver.step(donor.ArrivalEnded(whole=True))
                    self._trainers.load(snapshot, data, self._giver.machine.passes_on)
                case catch_up.EndTransfer():
                    self._end_transfer()
                case StatusChanged():
                    view.changed()

    def _start_fetch(self, link: Link, snapshot: Snapshot) -> None:
        view = self._view
        try:
            self._data, self._filled = view.memory.file(snapshot.file.nbytes, warm=True), 0
        except MemoryError:
            link.close()
            return self.on_down(link)
        self._giver.step(donor.ArrivalBegan(snapshot, self._data))
        self._fetch = Fetch(view.host, snapshot.file, [link], self._on_chunk, self._on_fetched)

    def _on_chunk(self, chunk: Bytes) -> None:
        assert self._fetch is not None
        self._data[self._filled : self._filled + len(chunk)] = chunk
        self._filled += len(chunk)
        self._view.load.note("in", len(chunk), self._view.version)
        self._giver.step(donor.ArrivalGrew(self._filled))
        self._fetch.taken()

    def _on_fetched(self, outcome: Outcome) -> None:
        self._step(catch_up.TransferEnded(whole=outcome == "whole"))

    def _end_transfer(self) -> None:
        if self._asking:
            self._asking[0].close()
        if self._fetch:
            self._fetch.cancel()
            self._giver.step(donor.ArrivalEnded(whole=False))
        self._asking, self._fetch, self._data = None, None, NOTHING
