"""Saves a team's state as the file that one trainer would make of it, though no trainer holds it all.

If the whole file is wanted, each trainer writes its boxes straight into the stager's room. For a share, the
tensors pass through a *window* of shared memory, a few at a time, in which their boxes meet. They pass twice,
since the file begins with a checksum of their hashes. As in state/saving.py, threads do this while the loop
computes, and what they read is checked against sums that were taken before the loop ran again (C1).

A share that is streamed (protocol/recovery/share_stream.py) is described before it is written. So the tensors
pass through the window twice, for the header and for the checksum, and go into the room at the third pass.
"""

import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from itertools import accumulate, chain, count
from typing import Any

import numpy as np
import torch
import xxhash

from headrace.core.columns import Bytes
from headrace.core.native.hashing import hash_array_alone
from headrace.core.transfer.chunks import PACE_BYTES, STREAM_AHEAD_BYTES, WHOLE, Share, pace_in
from headrace.core.transfer.files import SILENCE_S
from headrace.storage import snapshot
from headrace.trainer.state.saving import THREAD_FROM_BYTES, run_beside
from headrace.trainer.team.boxes import box_of, cut, writers_of
from headrace.trainer.team.channel import Channel, TeamBroken
from headrace.trainer.team.digest import copy_and_sum, keyed_sums
from headrace.trainer.team.lockstep import Lockstep
from headrace.trainer.team.tensors import local

WINDOW_BYTES = 32 << 20  # or the largest tensor's
HASHING_WINDOW_BYTES, LARGE_BYTES = 256 << 20, 1 << 20  # so that several trainers have a large tensor to hash
LOOK_EVERY_S = 0.005
MARGIN = 1.25  # on the time that writing the rest should take

Take = Callable[[int, Bytes], None]  # an offset in the file, and the piece that is there


class _GivenUp(Exception):
    """By the whole team at once: the save was cancelled, or the state has changed."""


class TeamSaving:
    """Implements `interfaces.Saving` and `Streamable`. The threads have a channel of their own."""

    def __init__(self, lockstep: Lockstep, channel: Channel, state: Any, share: Share, room: Bytes) -> None:
        self._lockstep, self._channel, self._share, self._room = lockstep, channel, share, room
        self._text, self._tensors = snapshot.flatten(state, canonical=False)
        self._sizes = [tensor.numel() * tensor.element_size() for tensor in self._tensors]
        boxes = [*map(box_of, self._tensors)]
        writers = writers_of(lockstep.exchange("a save", boxes))
        self._own = {
            number: (local(tensor).detach(), box)
            for number, (tensor, box) in enumerate(zip(self._tensors, boxes, strict=True))
            if writers[number][box] == channel.number and local(tensor).numel()
        }
        self._sums = dict(zip(self._own, keyed_sums([*self._own.values()]), strict=True))
        self.nbytes = sum(self._sizes)  # and the header's, once that is made
        self._checksum: int | None = None
        self._is_cancelled = self._has_started = False
        self._ended, self._hurry = threading.Event(), threading.Event()
        self._tell: Callable[[int, int, int], None] | None = None

    def stream(self, tell: Callable[[int, int, int], None], within_s: float) -> None:
        self._tell = tell if self.nbytes >= THREAD_FROM_BYTES else None
        self._end_by = time.monotonic() + within_s

    def start(self) -> None:
        self._has_started = True
        run_beside(self._run, self.nbytes)

    def done(self) -> bool:
        return all(self._lockstep.exchange("a save's progress", self._ended.is_set()))

    def wait(self) -> int | None:
        self._hurry.set()
        self._ended.wait()
        return self._lockstep.exchange("a save's end", self._checksum)[0]

    def cancel(self) -> None:
        self._is_cancelled = True
        self._hurry.set()
        if self._has_started:
            self._ended.wait()

    def _run(self) -> None:
        try:
            with suppress(_GivenUp, TeamBroken):
                self._write()
        except BaseException as error:
            self._channel.give_up(repr(error))  # or the other threads would wait for this one
        finally:
            self._ended.set()

    def _write(self) -> None:
        header, self._order = snapshot.header_of(self._text, self._tensors, [0] * len(self._tensors))
        self._first, self.nbytes = len(header), self.nbytes + len(header)
        spare = len(self._room) - self._share.room(self.nbytes)
        if self._tell and spare >= PACE_BYTES:
            self._write_as_read(self._tell)
        elif spare >= 0:
            (self._write_whole if self._share == WHOLE else self._write_share)()

    def _write_whole(self) -> None:
        self._fill(places := self._places(self._order, self._room[self._first :]))
        header = self._header(places)
        if not self._channel.number:
            self._room[: len(header)] = header
            self._checksum = xxhash.xxh3_64_intdigest(self._room[: self.nbytes].data)

    def _write_share(self) -> None:
        self._checksum = self._checksum_of(self._hashed_header(), self._keep)

    def _write_as_read(self, tell: Callable[[int, int, int], None]) -> None:
        header = self._hashed_header()
        self._checksum = checksum = self._checksum_of(header, lambda at, piece: None)
        if is_captain := not self._channel.number:
            pace_in(self._room)[:] = STREAM_AHEAD_BYTES
        writing_s, began = 0.0, time.monotonic()
        for filled in chain(
            [0], self._lay_out(header) if self._share == WHOLE else self._show(header, self._keep)
        ):
            if is_captain:
                tell(self.nbytes, checksum, filled)
            writing_s += time.monotonic() - began
            latest = self._end_by - MARGIN * writing_s * (self.nbytes / max(1, filled) - 1)
            is_wanted = is_captain and self._await_readers(filled, latest)
            began = time.monotonic()
            if not self._channel.exchange("the readers", is_wanted)[0]:
                return

    def _await_readers(self, filled: int, latest: float) -> bool:
        """Until they are near, or `latest`. False if the stager has no more use for the share."""
        pace, mark, deadline = pace_in(self._room), 0, 0.0
        while 0 < (wanted := int(pace[0])) <= filled < self.nbytes:
            if time.monotonic() > latest or self._hurry.wait(LOOK_EVERY_S):
                break
            if wanted >= mark:
                mark, deadline = wanted + WINDOW_BYTES, time.monotonic() + SILENCE_S
            elif time.monotonic() > deadline:
                self._hurry.set()
        return wanted > 0

    def _lay_out(self, header: Bytes) -> Iterator[int]:
        """Writes the whole file into the room. Yields how far it has come."""
        if not self._channel.number:
            self._room[: len(header)] = header
        at = len(header)
        for group in self._groups(WINDOW_BYTES):
            self._fill(places := self._places(group, self._room[at:]))
            yield (at := at + sum(len(place) for _, place in places))

    def _checksum_of(self, header: Bytes, also: Take) -> int:
        """The file's, in the captain."""
        checksum = xxhash.xxh3_64()

        def take(at: int, piece: Bytes) -> None:
            also(at, piece)
            if not self._channel.number:
                checksum.update(piece.data)

        [*self._show(header, take)]
        return checksum.intdigest()

    def _keep(self, at: int, piece: Bytes) -> None:
        """Each trainer copies a part of the piece, since the room's new pages are slow to come."""
        start, stop = (len(piece) * (self._channel.number + n) // self._channel.size for n in (0, 1))
        self._share.keep(self.nbytes, self._room, at + start, piece[start:stop])

    def _show(self, header: Bytes, take: Take) -> Iterator[int]:
        """Has every trainer `take` the whole file, in order. Yields how far all have come."""
        take(0, header)
        at, window = len(header), self._window(WINDOW_BYTES)
        for group in self._groups(WINDOW_BYTES):
            self._fill(self._places(group, window))
            take(at, piece := window[: sum(self._sizes[number] for number in group)])
            self._channel.exchange("a free window", None)
            yield (at := at + len(piece))

    def _hashed_header(self) -> Bytes:
        return self._header(self._gathered(HASHING_WINDOW_BYTES))

    def _header(self, wholes: Iterable[tuple[int, Bytes]]) -> Bytes:
        """The trainers take turns at hashing."""
        channel, large = self._channel, count()
        turns = ((n, whole, next(large) if len(whole) >= LARGE_BYTES else n) for n, whole in wholes)
        hashes = {
            n: hash_array_alone(whole) for n, whole, turn in turns if turn % channel.size == channel.number
        }
        for some in channel.exchange("the hashes", dict(hashes)):
            hashes |= some
        header, _ = snapshot.header_of(self._text, self._tensors, [hashes[n] for n in sorted(hashes)])
        return np.frombuffer(header, np.uint8)

    def _fill(self, places: list[tuple[int, Bytes]]) -> None:
        """Returns once every trainer's boxes of these tensors are there."""
        is_sound = all(not self._is_cancelled and self._put(n, at) for n, at in places if n in self._own)
        if not all(self._channel.exchange("the boxes", is_sound and not self._is_cancelled)):
            raise _GivenUp

    def _gathered(self, window_bytes: int) -> Iterator[tuple[int, Bytes]]:
        """Each whole tensor's number and bytes, which last until the next is taken."""
        window = self._window(window_bytes)
        for group in self._groups(len(window)):
            self._fill(places := self._places(group, window))
            yield from places
            self._channel.exchange("a free window", None)

    def _window(self, nbytes: int) -> Bytes:
        return self._channel.shared_memory(max([nbytes, *self._sizes]))

    def _groups(self, most_bytes: int) -> Iterator[list[int]]:
        group: list[int] = []
        nbytes = 0
        for number in self._order:
            if group and nbytes + self._sizes[number] > most_bytes:
                yield group
                group, nbytes = [], 0
            group.append(number)
            nbytes += self._sizes[number]
        yield group

    def _places(self, numbers: list[int], room: Bytes) -> list[tuple[int, Bytes]]:
        """End to end. The file has the widest elements first, so each tensor is aligned."""
        starts = accumulate((self._sizes[number] for number in numbers), initial=0)
        return [(n, room[at : at + self._sizes[n]]) for n, at in zip(numbers, starts, strict=False)]

    def _put(self, number: int, whole: Bytes) -> bool:
        values, box = self._own[number]
        place = cut(torch.from_numpy(whole).view(values.dtype).view(self._tensors[number].shape), box)
        return copy_and_sum(values, box, place) == self._sums[number]
