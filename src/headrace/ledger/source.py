"""Where a ledger's files come from: this machine's keeper directories, or else the keepers.

Only the commit pointer has to be the latest. Every other file is named by its digest, so any copy that
matches will do, and if none does, nothing older is offered in its place.
"""

import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import TypeVar

import msgspec

from headrace.core.bounded_files import read_whole
from headrace.core.columns import Bytes, checksum
from headrace.core.errors import HeadraceError
from headrace.core.handlers import start_without_signals
from headrace.core.messages import Ask, FileChunk, WantFile
from headrace.core.settings.attachments import Endings, ended_before
from headrace.core.settings.config import MB
from headrace.core.settings.run import NO_LOCKS_FILE, Run, are_locks_seen, check_settled, is_held
from headrace.core.stored import migrations
from headrace.core.stored.archive import Archive, Manifest
from headrace.core.stored.forget_notes import read_notes
from headrace.core.stored.forgetting import Forgetting
from headrace.core.stored.records import (
    SEGMENT_START_BYTES,
    Commit,
    CommitPointer,
    FileRef,
    Phase,
    Segment,
    Stalled,
    Started,
    Unrecorded,
    Version,
    previous_in_start,
    previous_segment,
)
from headrace.ledger.traces import traced_feeders
from headrace.protocol.log.forgetting import orders_of
from headrace.ring.lost_calls import all_calls
from headrace.ring.notes import all_notes
from headrace.ring.overruns import read_overruns
from headrace.ring.unread import puts_of_closed_ranks
from headrace.storage.copies import is_in_doubt, outdated_copies, rolled_back, unvouched
from headrace.storage.identity import (
    check_directories,
    check_formats,
    is_a_predecessors,
    is_from_before_a_move,
    is_superseded,
    marks_in_sight,
    unused_mark,
)
from headrace.transport.blocking import Connection
from headrace.transport.keepers import Replies, ask

ASK_S = 3.0  # outlasts a pause of 2 s, which must not pass for a crash
ELECTION_S = 5.0
FETCH_S = 10.0
DISK_S = 2.0  # for a head.json, beside a leader that may answer
MOST_HELD_BYTES = 128 * MB  # of segments that were fetched to follow the chain; any more are fetched twice

SUPERSEDED = "The run got further than the keepers' directories here, as reached-N.json shows"

T = TypeVar("T")

Room = bytearray | memoryview

_being_read: set[Path] = set()


class MissingFile(HeadraceError):
    pass


def pointers_on_disk(run: Run) -> list[CommitPointer]:
    """The commit pointers that can be read here. It is an error if there are some, and none can."""
    return list(_pointers_by_keeper(run).values())


def _pointers_by_keeper(run: Run) -> dict[int, CommitPointer]:
    pointers, problem = {}, None
    for index in run.keepers_in_sight():
        path = run.keeper_directory(index) / "head.json"
        try:
            pointer = CommitPointer.from_json(read_whole(path))
            if not pointer.is_of(run.config.run.id):
                raise ValueError("it belongs to another run")
        except FileNotFoundError:
            continue
        except (OSError, ValueError) as error:
            problem = (
                f"Cannot read {path} ({error}): start the keepers, or copy in another keeper's directory."
            )
        else:
            pointers[index] = pointer
    if problem and not pointers:
        raise HeadraceError(problem)
    return pointers


def ask_own(run: Run, question: Ask, timeout_s: float) -> Replies:
    """As `ask`, but the keepers of a successor count as down."""
    own, replies = _heads_on_disk(run), ask(run, question, timeout_s)
    return Replies(None, []) if _is_a_successor(own, replies) else replies


def has_successor(run: Run, replies: Replies | None = None) -> bool:
    """By those replies, or else by asking."""
    return bool(own := _heads_on_disk(run)) and _is_a_successor(own, replies or ask(run, Ask(), ASK_S))


def refuse_successor(run: Run) -> None:
    """Before an order is sent to the keepers."""
    if has_successor(run):
        raise HeadraceError(
            f"The run in {run.directory} has ended, and a new one that was begun from its run.toml and "
            "secret has its keepers' addresses: give that one's directory."
        )


def _is_a_successor(own: list[CommitPointer], replies: Replies) -> bool:
    """A new run may have this one's id, secret and addresses, so as to keep its ranks."""
    if replies.answer is None:
        return False
    live, begun = replies.answer.pointer, [each for each in own if each.segment]
    is_another = bool(begun) and not any(_are_of_one_run(each, live) for each in begun)
    return is_another or any(live.closes < each.closes for each in own)


def _are_of_one_run(own: CommitPointer, live: CommitPointer) -> bool:
    if migrations.COMMON_FOUNDING in (own.founding, live.founding):  # only a common past shows it then
        return own.segment == live.segment or not set(own.terms).isdisjoint(live.terms)
    return own.identity == live.identity


def _heads_on_disk(run: Run) -> list[CommitPointer]:
    """A keeper's disk may hang while the run goes on, so each is read on a thread, and only one at a time."""
    heads, looks = [], []

    def look(path: Path) -> None:
        with suppress(OSError, ValueError):
            if (pointer := CommitPointer.from_json(read_whole(path))).is_of(run.config.run.id):
                heads.append(pointer)
        _being_read.discard(path)

    for index in run.keepers_in_sight():
        if (path := run.keeper_directory(index) / "head.json") not in _being_read:
            _being_read.add(path)
            looks.append(threading.Thread(target=look, args=(path,), name="headrace-head", daemon=True))
            start_without_signals(looks[-1].start)
    give_up_at = time.monotonic() + DISK_S
    for each in looks:
        each.join(max(0.0, give_up_at - time.monotonic()))
    return list(heads)


def await_keepers(run: Run) -> Replies:
    """Ask the keepers, and wait for the end of an election if there is one."""
    deadline = time.monotonic() + ELECTION_S
    while (
        not (replies := ask_own(run, Ask(), ASK_S)).answer and replies.alive and time.monotonic() < deadline
    ):
        time.sleep(0.1)
    return replies


def noted_orders(directory: Path) -> list[Forgetting]:
    """The orders to forget that the command and ranks have left, whether a leader has taken them or not."""
    return read_notes(directory) + orders_of(all_calls(directory))


class Source:
    def __init__(self, run: Run, replies: Replies, pointer: CommitPointer | None = None) -> None:
        self._run, self.config = run, run.config
        self.down, self.silent = not replies.alive, replies.silent
        everyone, in_sight = range(len(run.config.run.keepers)), run.keepers_in_sight()
        self.is_leaders = bool(pointer or replies.answer)
        self._refusal = replies.refusal
        # A keeper may go on if it is frozen, refuses this reader, or has an address that means nothing here.
        self.silent |= self.down and any(n not in in_sight or is_held(run.keeper_lock(n)) for n in everyone)
        seems_crashed = self.down and not self.silent and not replies.refusal
        self.crashed = seems_crashed and all(
            are_locks_seen(run.directory, run.keeper_lock(i)) for i in everyone
        )
        self._lacks_locks = seems_crashed and not self.crashed
        if not self.is_leaders:
            check_formats(run)
        marks = [] if self.is_leaders else marks_in_sight(run)  # first, in case the run is going on
        on_disk = {} if self.is_leaders else _pointers_by_keeper(run)
        pointers = (
            [pointer] if pointer else [replies.answer.pointer] if replies.answer else [*on_disk.values()]
        )
        self.pointer = max(pointers, key=lambda pointer: pointer.serial, default=None)
        self.is_superseded = any(self.pointer and is_superseded(self.pointer, mark) for mark in marks)
        unused = {
            index
            for index in on_disk
            if unused_mark(run, index).exists() or is_from_before_a_move(run, index)
        }
        self._is_unused = 0 < len(pointers) <= len(unused)  # the run may not have been resumed at all
        self._replaced = sorted(unused) if all(is_a_predecessors(run, index) for index in unused) else []
        outdated = outdated_copies(run, self.pointer) if self.pointer and not self.is_leaders else set()
        went_back = rolled_back(run) & on_disk.keys() if on_disk else set()
        outdated |= went_back
        # A copy that its keeper could not confirm is as good as it gets only if no directory is missing.
        is_short = len(on_disk) < len(everyone)
        doubted = {index for index in on_disk if is_short and is_in_doubt(run.keeper_directory(index))}
        self._left_out = (
            ", besides copies that a move left behind"
            if unused
            else ", besides copies that were made before the run went on"
            if outdated
            else ", besides copies on which a keeper has yet to catch up" * bool(doubted)
        )
        self._directories = len(pointers) - (0 if self._is_unused else len(unused | outdated | doubted))
        # A pointer is sure to be on two disks only (C3), so any two that are out of sight may have a later.
        self.may_be_behind = not self.is_leaders and bool(pointers) and self._directories < len(everyone) - 1
        # Keepers would not go on from these either: one may be an old image, beside a laggard.
        is_open = self.pointer is not None and self.pointer.close is None
        self._is_unvouched = is_short and is_open and bool(on_disk) and bool(unvouched(run) & on_disk.keys())
        self.may_be_behind |= self._is_unvouched
        self.may_be_behind |= self._is_unused or 0 < len(on_disk) == len(went_back)
        self._keepers = [] if self.down else list(dict.fromkeys([*replies.alive, *everyone]))
        self._disks = in_sight
        self._chosen_close: int | None = None
        self._connections: dict[int, Connection] = {}

    @staticmethod
    def with_records(run: Run, at_hand: bool = False, close: int | None = None) -> "Source":
        """It refuses records that may not be the latest, unless `at_hand` or asked for that `close`."""
        check_settled(run)
        check_directories(run)
        source = Source(run, await_keepers(run))
        if source.pointer is None:
            raise HeadraceError(
                f"No keeper is in charge and {run.directory} holds no records: "
                "start the run, or read it on a keeper's machine."
            )
        if close is not None:
            source._choose(close, source.pointer)
        if (doubts := source.doubts()) and not at_hand:
            number = source.pointer.closes
            raise HeadraceError(
                f"{doubts[0]} Start the keepers, or copy their latest directories here, or "
                + (
                    f"read close {number}, which is the one here, with --close {number} (in Python, "
                    f"close={number}). `headrace stop` prints each close's number."
                    if source.pointer.close
                    else "take what is here with --at-hand (in Python, at_hand=True)."
                )
            )
        return source

    def _choose(self, close: int, latest: CommitPointer) -> None:
        """What a close holds never changes, so nothing about it is in doubt."""
        in_sight = [latest] if close in (latest.close, 0) else pointers_on_disk(self._run)
        if not (found := [pointer for pointer in in_sight if pointer.close == close]):
            state = "is open" if latest.close is None else f"is at close {latest.close}"
            raise HeadraceError(
                f"Close {close} is not here, where the run {state}: leave --close out, or read the directory "
                "of a keeper that has not run since that close."
            )
        self.pointer = max(found, key=lambda pointer: pointer.serial)
        if close:  # 0 is any close of a release that did not count them, so it vouches for nothing
            self.is_superseded = self.may_be_behind = self._is_unused = self._is_unvouched = False
        self._chosen_close = close

    def doubts(self) -> list[str]:
        """Why there may be later records than these."""
        if self.is_superseded:
            return [f"{SUPERSEDED}, so later commits are missing."]
        if self._is_unused and self._replaced:
            return [f"Keeper {self._replaced[0]} has been replaced since. The other keepers have more."]
        if self._is_unused:
            return [
                "No keeper has run here since `headrace move`. If the run went on elsewhere, there is more."
            ]
        if self.may_be_behind and self.pointer and self.pointer.phase is Phase.CLOSED:
            return [f"{self._in_sight()}. If the run was resumed without it, the others have more."]
        if self._is_unvouched and self._directories >= len(self.config.run.keepers) - 1:
            return [
                f"{self._in_sight()}. After a reboot, or on another machine, nothing shows that none of them "
                "went back to a snapshot, so the missing one may have later commits."
            ]
        if self.may_be_behind:
            return [f"{self._in_sight()}, so this may be behind the others."]
        return []

    def caveats(self) -> list[str]:
        """What a reader of this source could not reach, and what it takes for granted."""
        is_closed = self.pointer is not None and self.pointer.phase is Phase.CLOSED
        said = self.doubts()
        if self.crashed and not is_closed:
            said.append(
                "No keeper is up and the run has not closed, so it is read as crashed: see docs/ledger.md."
            )
        elif self._lacks_locks and not is_closed:
            said.append(
                "No keeper answers, and this file system's locks cannot show whether one runs elsewhere. So "
                "it is unknown whether the run has crashed, and it is read as a run that goes on. If no job "
                f"of it runs, read it where locks work, without the file `{NO_LOCKS_FILE}`."
            )
        elif not self.is_leaders and not is_closed:
            said.append(
                "No keeper answers for the run, but one may be only frozen, out of reach or waiting for the "
                f"others. So it is read from the disk, as a run that goes on. {self._refusal}".rstrip()
            )
        return said

    def _in_sight(self) -> str:
        keepers = len(self.config.run.keepers)
        return (
            f"Only {self._directories} of the {keepers} keepers' directories can be read here{self._left_out}"
        )

    @staticmethod
    def at(run: Run, pointer: CommitPointer, keeper: int) -> "Source":
        """For a process beside that keeper, which has been told the commit pointer."""
        source = Source(run, Replies(None, [keeper]), pointer)
        source._disks.sort(key=lambda index: index != keeper)
        return source

    def follow(self, read: Callable[["Source"], T]) -> T:
        """Reads from this source or, if compaction has since deleted one of its files, from a newer one."""
        try:
            return read(self)
        except MissingFile:
            now = self._afresh()
            if now.pointer and self.pointer and _generation(now.pointer) > _generation(self.pointer):
                return now.follow(read)
            raise

    def _afresh(self) -> "Source":
        """The run as it is now, unless a close was asked for and it has gone on since."""
        now = Source(self._run, await_keepers(self._run))
        if self._chosen_close is None:
            return now
        if now.pointer is None or now.pointer.close != self._chosen_close:
            return self
        now._choose(self._chosen_close, now.pointer)
        return now

    def archive(self) -> Archive | None:
        def read(file: FileRef) -> bytes:
            with closing(self):
                return self._read(file)

        def locate(file: FileRef) -> Path | None:
            found = self._on_disk(file)
            return found[0] if found else None

        if not self.pointer or not self.pointer.archive:
            return None
        try:
            return Archive(migrations.decode(read(self.pointer.archive.manifest), Manifest), read, locate)
        except msgspec.MsgspecError as error:
            raise _senseless(self.pointer.archive.manifest, error) from None

    def backwards(self) -> Iterator[tuple[FileRef, Segment]]:
        """Yield segments, newest first, as far back as keepers keep them."""
        file = self.pointer.segment if self.pointer else None
        with closing(self):
            while self.pointer and file and file.number >= self.pointer.first_segment:
                segment = decode_segment(file, self._read(file))
                yield file, segment
                file = segment.previous

    def stream(self, most: int | None = None) -> Iterator[tuple[FileRef, Segment]]:
        """Those after the archive, oldest first: all of them, or the oldest `most`."""
        archive, pointer = self.archive(), self.pointer or CommitPointer()
        through, commit = (archive.manifest.through, archive.manifest.commit) if archive else (None, None)
        with closing(self):
            chain, file = deque(self._chain(pointer.segment, through), most), pointer.segment
            while chain:
                file, held = chain.pop()
                segment = decode_segment(file, held or self._read(file))
                commit = next((e for e in reversed(segment.entries) if isinstance(e, Commit)), commit)
                yield file, segment
        if file == pointer.segment and pointer.commit != commit:
            raise HeadraceError(
                f"The commit pointer and the segments in {self._run.directory} name different checkpoints: "
                "start the keepers, and read the ledger from them."
            )

    def overruns(self) -> list[Stalled]:
        return read_overruns(self._run.directory)

    def orders_to_forget(self) -> list[Forgetting]:
        return noted_orders(self._run.directory)

    def traces(self) -> dict[int, str]:
        return traced_feeders(self._run.directory)

    def notes(self) -> list[Started]:
        return all_notes(self._run.directory)

    def unread_puts(self) -> list[Unrecorded]:
        return puts_of_closed_ranks(self._run.directory)

    def ended_before(self) -> Endings:
        return ended_before(self._run.directory)

    def is_untrained(self, commit: Commit) -> bool:
        """Whether it is of a model's first weights. In an older run, only its segment may tell."""
        if commit.untrained is not None:
            return commit.untrained
        decision = self.pointer.decision if self.pointer else None
        if commit.file.number == 0 or (decision and decision.is_untrained):
            return True
        with suppress(HeadraceError):  # a checkpoint can be read where the rest of the ledger is damaged
            for _, segment in self.backwards():
                if commit in segment.entries:
                    made = (entry.decision for entry in segment.entries if isinstance(entry, Version))
                    return any(each.is_untrained and each.version == commit.file.number for each in made)
        return False

    def file(self, file: FileRef) -> bytes:
        with closing(self):
            return self._read(file)

    def fill(self, room: Bytes, file: FileRef) -> None:
        """As `file`, but into memory of just its size, with no other copy on the way."""
        with closing(self):
            for path in self._paths(file):
                with suppress(OSError), path.open("rb") as opened:
                    if opened.readinto(room.data) and checksum(room) == file.digest:
                        return
            self._from_keepers(file, lambda: room.data)

    def checkpoint(self, commit: Commit) -> tuple[Commit, bytes]:
        """Reads this checkpoint or, if the run has moved on and deleted it, a later one, and says which."""
        try:
            return commit, self.file(commit.file)
        except MissingFile:
            now = self._afresh()
            if now.pointer and now.pointer.commit and now.pointer.commit.file.number > commit.file.number:
                return now.checkpoint(now.pointer.commit)
            raise

    def close(self) -> None:
        while self._connections:
            self._connections.popitem()[1].close()

    def _chain(self, file: FileRef | None, through: FileRef | None) -> Iterator[tuple[FileRef, bytes | None]]:
        """Newest first, as segments are linked. Some of those that had to be read come with their bytes."""
        read_bytes = 0
        while file and file != through:
            data, previous = None, self._previous_on_disk(file, through)
            if previous is None:
                data, read_bytes = self._read(file), read_bytes + file.nbytes
                try:
                    previous = previous_segment(data)
                except (ValueError, RecursionError, msgspec.MsgspecError) as error:
                    raise _senseless(file, error) from None
            yield file, data if read_bytes <= MOST_HELD_BYTES else None
            file = previous

    def _previous_on_disk(self, file: FileRef, through: FileRef | None) -> FileRef | None:
        """Reads only the segment's first bytes, so that a long backlog can be followed without reading it.

        Those bytes cannot be checked against the digest. So they are believed only if they name the archive's
        last segment, or else a file beside this one by number, 64-bit digest and size, as no damage would.
        """
        for index in self._disks:
            directory = self._run.keeper_directory(index) / file.kind
            with suppress(OSError), (directory / file.name).open("rb", buffering=0) as opened:
                named = previous_in_start(opened.read(SEGMENT_START_BYTES))
                if named is None or named.number != file.number - 1:
                    continue
                if named == through or (directory / named.name).stat().st_size == named.nbytes:
                    return named
        return None

    def _paths(self, file: FileRef) -> list[Path]:
        return [self._run.keeper_directory(index) / file.kind / file.name for index in self._disks]

    def _on_disk(self, file: FileRef) -> tuple[Path, bytes] | None:
        for path in self._paths(file):
            with suppress(OSError):
                if checksum(data := read_whole(path, file.nbytes)) == file.digest:
                    return path, data
        return None

    def _read(self, file: FileRef) -> bytes:
        if found := self._on_disk(file):
            return found[1]
        return bytes(self._from_keepers(file, bytearray))

    def _from_keepers(self, file: FileRef, room: Callable[[], Room]) -> Room:
        for index in list(self._keepers):
            try:
                if checksum(data := self._fetch(index, file, room())) == file.digest:
                    return data
            except OSError:
                # It goes to the back of the line, or it would hold up every file.
                self._keepers.remove(index)
                self._keepers.append(index)
                if connection := self._connections.pop(index, None):
                    connection.close()
        raise MissingFile(
            f"There is no good copy of {file.kind} {file.number}: start the keepers that have it, "
            f"or put it back as {self._run.directory}/keeper-N/{file.kind}/{file.name}."
        )

    def _fetch(self, index: int, file: FileRef, data: Room) -> Room:
        """As much as that keeper has."""
        if index not in self._connections:
            self._connections[index] = Connection(self._run, self._run.config.run.keepers[index], ASK_S)
        connection = self._connections[index]
        connection.send(WantFile(file, for_reader=True))
        at = 0
        while at < file.nbytes:
            reply = connection.receive(FETCH_S)
            if reply is None:
                raise TimeoutError
            if not isinstance(reply[0], FileChunk) or at + len(reply[1]) > file.nbytes:
                break
            data[at : at + len(reply[1])] = reply[1].data
            at += len(reply[1])
        return data


def _generation(pointer: CommitPointer) -> int:
    return pointer.archive.manifest.number if pointer.archive else 0


def decode_segment(file: FileRef, data: bytes) -> Segment:
    try:
        segment = migrations.decode(data, Segment)
        before = segment.previous.number if segment.previous else 0
        if not file.number == segment.number == before + 1:
            raise ValueError(f"it calls itself {segment.number}, after {before}")
    except (ValueError, RecursionError, msgspec.MsgspecError) as error:
        raise _senseless(file, error) from None
    return segment


def _senseless(file: FileRef, error: Exception) -> HeadraceError:
    return HeadraceError(
        f"{file.kind.capitalize()} {file.number} of the ledger makes no sense ({error}): "
        "read it with the version of Headrace that wrote it."
    )
