"""Saves a team's state as the file that one trainer would make of it, though no trainer holds it all.

If the whole file is wanted, each trainer writes its boxes straight into the stager's room. For a share, the
tensors pass through a *window* of shared memory, a few at a time, in which their boxes meet. They pass twice,
since the file begins with a checksum of their hashes. As in state/saving.py, threads do this while the loop
computes, and what they read is checked against sums that were taken before the loop ran again (C1).
"""

import threading
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import accumulate
from typing import Any

import numpy as np
import torch
import xxhash

from headrace.core.chunks import WHOLE, Share, ShareWriter
from headrace.core.columns import Bytes
from headrace.core.hashing import hash_array_alone
from headrace.storage import snapshot
from headrace.trainer.state.saving import run_beside
from headrace.trainer.team.boxes import box_of, cut, writers_of
from headrace.trainer.team.channel import Channel, TeamBroken
from headrace.trainer.team.digest import keyed_sum
from headrace.trainer.team.lockstep import Lockstep
from headrace.trainer.team.tensors import local

WINDOW_BYTES = 32 << 20  # or the largest tensor's
ALIGNMENT = 64


class _GivenUp(Exception):
    """By the whole team at once: the save was cancelled, or the state has changed."""


class TeamSaving:
    """Implements `interfaces.Saving`. The threads have a channel of their own."""

    def __init__(self, lockstep: Lockstep, channel: Channel, state: Any, share: Share, room: Bytes) -> None:
        self._lockstep, self._channel, self._share, self._room = lockstep, channel, share, room
        self._text, self._tensors = snapshot.flatten(state, canonical=False)
        self._sizes = [tensor.numel() * tensor.element_size() for tensor in self._tensors]
        boxes = [*map(box_of, self._tensors)]
        writers = writers_of(lockstep.exchange("a save", boxes))
        self._own = {
            number: (local(tensor).detach(), box, keyed_sum(local(tensor), box))
            for number, (tensor, box) in enumerate(zip(self._tensors, boxes, strict=True))
            if writers[number][box] == channel.number and local(tensor).numel()
        }
        self.nbytes = sum(self._sizes)  # and the header's, once that is made
        self._checksum: int | None = None
        self._is_cancelled = self._has_started = False
        self._ended = threading.Event()

    def start(self) -> None:
        self._has_started = True
        run_beside(self._run, self.nbytes)

    def done(self) -> bool:
        return all(self._lockstep.exchange("a save's progress", self._ended.is_set()))

    def wait(self) -> int | None:
        self._ended.wait()
        return self._lockstep.exchange("a save's end", self._checksum)[0]

    def cancel(self) -> None:
        self._is_cancelled = True
        if self._has_started:
            self._ended.wait()

    def _run(self) -> None:
        try:
            with suppress(_GivenUp, TeamBroken):
                (self._write_whole if self._share == WHOLE else self._write_share)()
        except BaseException as error:
            self._channel.give_up(repr(error))  # or the other threads would wait for this one
        finally:
            self._ended.set()

    def _write_whole(self) -> None:
        header, order = snapshot.header_of(self._text, self._tensors, [0] * len(self._tensors))
        self.nbytes += len(header)
        if self.nbytes > len(self._room):
            return
        starts = accumulate((self._sizes[number] for number in order), initial=len(header))
        places = [(n, self._room[at : at + self._sizes[n]]) for n, at in zip(order, starts, strict=False)]
        self._fill(places)
        header, _ = self._header(places)
        if not self._channel.number:
            self._room[: len(header)] = np.frombuffer(header, np.uint8)
            self._checksum = xxhash.xxh3_64_intdigest(self._room[: self.nbytes].data)

    def _write_share(self) -> None:
        channel = self._channel
        window = channel.shared_memory(max([WINDOW_BYTES, *self._sizes]))
        header, order = self._header(self._gathered([*range(len(self._tensors))], window))
        self.nbytes += len(header)
        if self._share.room(self.nbytes) > len(self._room):
            return
        writer = None if channel.number else ShareWriter(self._share, self.nbytes, self._room)
        if writer:
            writer.add(np.frombuffer(header, np.uint8))
        for _, whole in self._gathered(order, window):
            if writer:
                writer.add(whole)
        self._checksum = writer.checksum() if writer else None

    def _header(self, wholes: Iterable[tuple[int, Bytes]]) -> tuple[bytes, list[int]]:
        """The trainers take turns at hashing."""
        channel = self._channel
        hashes = {n: hash_array_alone(whole) for n, whole in wholes if n % channel.size == channel.number}
        for some in channel.exchange("the hashes", dict(hashes)):
            hashes |= some
        return snapshot.header_of(self._text, self._tensors, [hashes[n] for n in sorted(hashes)])

    def _fill(self, places: list[tuple[int, Bytes]]) -> None:
        """Returns once every trainer's boxes of these tensors are there."""
        is_sound = all(not self._is_cancelled and self._put(n, at) for n, at in places if n in self._own)
        if not all(self._channel.exchange("the boxes", is_sound and not self._is_cancelled)):
            raise _GivenUp

    def _gathered(self, order: list[int], window: Bytes) -> Iterator[tuple[int, Bytes]]:
        """Each whole tensor's number and bytes, which last until the next is taken."""
        for group in self._groups(order, window):
            self._fill(group)
            yield from group
            self._channel.exchange("a free window", None)

    def _groups(self, order: list[int], window: Bytes) -> Iterator[list[tuple[int, Bytes]]]:
        group: list[tuple[int, Bytes]] = []
        at = 0
        for number in order:
            if at + (size := self._sizes[number]) > len(window):
                yield group
                group, at = [], 0
            group.append((number, window[at : at + size]))
            at += size + -size % ALIGNMENT
        yield group

    def _put(self, number: int, whole: Bytes) -> bool:
        values, box, expected = self._own[number]
        place = cut(torch.from_numpy(whole).view(values.dtype).view(self._tensors[number].shape), box)
        return keyed_sum(place.copy_(values), box) == expected
