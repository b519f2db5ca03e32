"""Where a ledger's files come from: this machine's keeper directories, or else the keepers.

Only the head has to be the latest. Every other file is named by its digest, so any copy that matches
will do, and if none does, nothing older is offered in its place.
"""

import time
from collections.abc import Iterator
from contextlib import closing, suppress

import msgspec

from headrace.core.columns import checksum
from headrace.core.errors import HeadraceError
from headrace.core.messages import Ask, FileChunk, WantFile
from headrace.core.records import Commit, FileRef, Head, Segment
from headrace.ledger.keepers import Replies, ask
from headrace.ledger.traces import traced_feeders
from headrace.wire.blocking import Connection
from headrace.wire.run import Run
from headrace.wire.settled import check_settled

ASK_S = 3.0  # outlasts a pause of 2 s, which must not pass for a crash
ELECTION_S = 5.0
FETCH_S = 10.0


class MissingFile(HeadraceError):
    pass


def heads_on_disk(run: Run) -> list[Head]:
    """Those that can be read. It is an error if there are some, and none can."""
    paths = [run.keeper_directory(index) / "head.json" for index in range(len(run.config.run.keepers))]
    heads, problem = [], None
    for path in paths:
        try:
            head = Head.from_json(path.read_bytes())
        except FileNotFoundError:
            continue
        except (OSError, ValueError) as error:
            problem = (
                f"Cannot read {path} ({error}): start the keepers, or copy in another keeper's directory."
            )
        else:
            heads.append(head)
    if problem and not heads:
        raise HeadraceError(problem)
    return heads


def await_keepers(run: Run) -> Replies:
    """Ask, and sit out an election."""
    deadline = time.monotonic() + ELECTION_S
    while not (replies := ask(run, Ask(), ASK_S)).answer and replies.alive and time.monotonic() < deadline:
        time.sleep(0.1)
    return replies


class Source:
    def __init__(self, run: Run, replies: Replies) -> None:
        self._run = run
        self.down, self.silent = not replies.alive, replies.silent
        heads = [replies.answer.head] if replies.answer else heads_on_disk(run)
        self.head = max(heads, key=lambda head: head.serial, default=None)
        everyone = range(len(run.config.run.keepers))
        self._keepers = [] if self.down else list(dict.fromkeys([*replies.alive, *everyone]))
        self._connections: dict[int, Connection] = {}

    @staticmethod
    def with_records(run: Run) -> "Source":
        check_settled(run)
        source = Source(run, await_keepers(run))
        if source.head is None:
            raise HeadraceError(
                f"No keeper is in charge and {run.directory} holds no records: "
                "start the run, or read it on a keeper's machine."
            )
        return source

    def segments(self) -> list[Segment]:
        """Oldest first."""
        return [segment for _, segment in self.backwards()][::-1]

    def backwards(self) -> Iterator[tuple[FileRef, Segment]]:
        """Newest first, for as long as they are asked for."""
        with closing(self):
            yield from self._backwards()

    def stream(self) -> Iterator[tuple[FileRef, Segment]]:
        """Oldest first, one at a time. Each is read twice, because the chain is linked from its end."""
        with closing(self):
            for file in [file for file, _ in self._backwards()][::-1]:
                yield file, decode_segment(file, self._read(file))

    def _backwards(self) -> Iterator[tuple[FileRef, Segment]]:
        file, commit = self.head.segment if self.head else None, None
        while file:
            segment = decode_segment(file, self._read(file))
            commit = commit or next((e for e in reversed(segment.entries) if isinstance(e, Commit)), None)
            yield file, segment
            file = segment.previous
        if self.head and self.head.commit != commit:
            raise HeadraceError(
                f"The head and the segments in {self._run.directory} name different checkpoints: "
                "start the keepers, and read the ledger from them."
            )

    def traces(self) -> set[int]:
        return traced_feeders(self._run.directory)

    def checkpoint(self, commit: Commit) -> bytes:
        """That one or, if the run has moved on and deleted it, a later one."""
        try:
            with closing(self):
                return self._read(commit.file)
        except MissingFile:
            now = Source(self._run, await_keepers(self._run))
            if now.head and now.head.commit and now.head.commit.file.number > commit.file.number:
                return now.checkpoint(now.head.commit)
            raise

    def close(self) -> None:
        while self._connections:
            self._connections.popitem()[1].close()

    def _read(self, file: FileRef) -> bytes:
        for index in range(len(self._run.config.run.keepers)):
            with suppress(OSError):
                data = (self._run.keeper_directory(index) / file.kind / file.name).read_bytes()
                if checksum(data) == file.digest:
                    return data
        for index in list(self._keepers):
            try:
                if checksum(data := self._fetch(index, file)) == file.digest:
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

    def _fetch(self, index: int, file: FileRef) -> bytes:
        """As much as that keeper has."""
        if index not in self._connections:
            self._connections[index] = Connection(self._run, self._run.config.run.keepers[index], ASK_S)
        connection = self._connections[index]
        connection.send(WantFile(file))
        data = bytearray()
        while len(data) < file.nbytes:
            reply = connection.receive(FETCH_S)
            if reply is None:
                raise TimeoutError
            if not isinstance(reply[0], FileChunk):
                break
            data += bytes(reply[1])
        return bytes(data)


def decode_segment(file: FileRef, data: bytes) -> Segment:
    try:
        segment = msgspec.msgpack.decode(data, type=Segment)
        before = segment.previous.number if segment.previous else 0
        if not file.number == segment.number == before + 1:
            raise ValueError(f"it calls itself {segment.number}, after {before}")
    except (ValueError, RecursionError, msgspec.MsgspecError) as error:
        raise HeadraceError(
            f"Segment {file.number} of the ledger makes no sense ({error}): "
            "read it with the version of Headrace that wrote it."
        ) from None
    return segment
