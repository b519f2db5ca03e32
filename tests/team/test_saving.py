"""A team's file is a lone trainer's, whole or in shares. Here the teammates are threads."""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch

from headrace.core.columns import checksum
from headrace.core.transfer.chunks import WHOLE, Share, ShareWriter, pace_in
from headrace.storage import snapshot
from headrace.trainer.team import saving

SIZE = 3


class Channel:
    size = SIZE

    def __init__(self, number, barrier, said, window):
        self.number, self._barrier, self._said, self._window = number, barrier, said, window

    def exchange(self, what, value):
        self._said[self.number] = value
        self._barrier.wait()
        everyone = [*self._said]
        self._barrier.wait()
        return everyone

    def shared_memory(self, nbytes):
        return self._window[:nbytes]

    def give_up(self, why):
        self._barrier.abort()
        raise AssertionError(why)


def state_of(seed):
    draw = torch.Generator().manual_seed(seed)
    dtypes = [torch.uint8, torch.float64, torch.bfloat16, torch.float32] * 2
    sizes = torch.randint(40_000, [len(dtypes)], generator=draw).tolist()
    tensors = [(200 * torch.rand(n, 3, generator=draw)).to(t) for n, t in zip(sizes, dtypes, strict=True)]
    return {"rate": 0.1, "tensors": [*tensors, torch.ones(0, 2), torch.tensor(5)]}


def saved(state, share, room, meanwhile=lambda: None, tell=None, within_s=1e9):
    shared = threading.Barrier(SIZE), [None] * SIZE, np.zeros(1 << 20, np.uint8)

    def save(number):
        channel = Channel(number, *shared)
        own = saving.TeamSaving(channel, channel, state, share, room)
        channel.exchange("", None)
        meanwhile()
        channel.exchange("", None)
        if tell:
            own.stream(tell, within_s)
        own.start()
        own._ended.wait()  # `wait` would hurry it
        return own.wait(), own.nbytes

    with ThreadPoolExecutor(SIZE) as pool:
        (result,) = set(pool.map(save, range(SIZE)))
    return result


@pytest.fixture(autouse=True)
def small_window(monkeypatch):
    monkeypatch.setattr(saving, "WINDOW_BYTES", 1 << 10)
    monkeypatch.setattr(saving, "THREAD_FROM_BYTES", 0)
    monkeypatch.setattr(saving, "STREAM_AHEAD_BYTES", 1)


@pytest.mark.parametrize("share", [WHOLE, Share(1, 3)])
def test_the_file_is_a_lone_trainers(share):
    for seed in range(20):  # their checksums have unequal numbers of digits
        file = snapshot.dumps(state := state_of(seed))
        room, expected = np.zeros((2, share.room(len(file))), np.uint8)
        ShareWriter(share, len(file), expected).add(np.frombuffer(file, np.uint8))
        assert saved(state, share, room) == (checksum(file), len(file))
        assert (room == expected).all()


@pytest.mark.parametrize("share", [WHOLE, Share(1, 3)])
def test_a_change_while_it_is_copied_spoils_it(share):
    state, room = state_of(0), np.zeros(8 << 20, np.uint8)
    assert saved(state, share, room, lambda: state["tensors"][3][-1].fill_(-1))[0] is None


@pytest.mark.parametrize("share", [WHOLE, Share(1, 3)])
def test_too_little_room_is_left_alone_and_the_size_is_reported(share):
    room = np.zeros(1000, np.uint8)
    assert saved(state_of(0), share, room) == (None, len(snapshot.dumps(state_of(0))))
    assert not room.any()


@pytest.mark.parametrize(
    ("is_read", "silence_s", "within_s"), [(True, 1e9, 1e9), (False, 0, 1e9), (False, 1e9, 0)]
)
@pytest.mark.parametrize("share", [WHOLE, Share(1, 3)])
def test_a_stream_is_described_first_and_is_finished_even_if_nobody_reads(
    share, is_read, silence_s, within_s, monkeypatch
):
    monkeypatch.setattr(saving, "SILENCE_S", silence_s)
    file, told = snapshot.dumps(state := state_of(0)), []
    room = np.zeros(share.room(len(file)) + 16, np.uint8)

    def tell(nbytes, check, filled):
        expected = np.zeros(len(room) - 16, np.uint8)
        ShareWriter(share, len(file), expected).add(np.frombuffer(file, np.uint8)[:filled])
        assert (nbytes, check) == (len(file), checksum(file)) and (room[:-16] == expected).all()
        told.append(filled)
        pace_in(room)[:] = filled * is_read + 1

    saved(state, share, room, tell=tell, within_s=within_s)
    assert told[0] == 0 and told[-1] == len(file) and len(told) > 8


def test_a_stream_stops_when_it_is_told_to_or_when_the_state_changes():
    state, room = state_of(0), np.zeros(8 << 20, np.uint8)
    for spoil in (lambda: pace_in(room).fill(0), lambda: state["tensors"][3].add_(1)):
        told = []
        saved(state, WHOLE, room, tell=lambda *news, spoil=spoil, told=told: (told.append(news), spoil()))
        assert told[-1][2] < told[-1][0]


def test_complex_weights_are_read_in_place_wherever_they_lie():
    for dtype in (torch.float32, torch.float64):
        for length in range(4):
            state = [torch.ones(length, dtype=dtype), torch.randn(5, dtype=dtype.to_complex())]
            torch.testing.assert_close(snapshot.views(snapshot.dumps(state), None), state, rtol=0, atol=0)
