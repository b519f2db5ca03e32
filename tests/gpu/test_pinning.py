"""What a trainer has registered with CUDA, which is played here, against the pages that its stager frees."""

import mmap
import os
from random import Random

import pytest
import torch

from headrace.core.host import IDLE_AGES
from headrace.trainer.cuda.pinning import Pinning
from headrace.transport.memory import Arena, ArenaView


@pytest.mark.parametrize("seed", range(4))
def test_no_lent_memory_is_pinned_from_before_its_pages_went_back(seed, monkeypatch):
    arena, pinning, random, registered, lent = Arena(), Pinning(torch.device("cpu")), Random(seed), {}, []
    pinning.share(memory := ArenaView(arena.fd).data)

    def call(function, address, nbytes=0, flags=0):
        """A registered page is marked, and one that has gone back since reads as zeros."""
        start = address - memory.ctypes.data
        if function == "cudaHostUnregister":
            return registered.pop(start)
        assert not (start % mmap.PAGESIZE or nbytes % mmap.PAGESIZE or overlapping(start, nbytes))
        registered[start], memory[start : start + nbytes : mmap.PAGESIZE] = nbytes, 1
        return True

    def overlapping(start, nbytes):
        return [at for at, size in registered.items() if at < start + nbytes and start < at + size]

    def pass_time():
        arena.trim(), arena.age(), arena.shed()
        if arena._remover:
            arena._remover.join()

    monkeypatch.setattr(pinning, "_call", call)
    for act in random.choices(["slot", "piece", "end", "wait", "wait"], k=600):
        nbytes = random.choice([300_000, 500_000])
        if act == "slot":
            lent.append(arena.slot(nbytes))
            pinning.pin(start := arena.locate(lent[-1]))
            assert overlapping(start, nbytes) == [start] and lent[-1][:: mmap.PAGESIZE].all()
        elif act == "piece":
            lent.append(arena.take(nbytes))
            pinning.unpin_ended()
            assert not overlapping(arena.locate(lent[-1]), nbytes)
        elif act == "end":
            lent = random.sample(lent, len(lent) // 2)
        else:
            pass_time()
    lent.clear()
    for _ in range(IDLE_AGES + 8):
        pass_time()
    pinning.unpin_ended()
    assert not registered and os.fstat(arena.fd).st_blocks * 512 < 300_000
