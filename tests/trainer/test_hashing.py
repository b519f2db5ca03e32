import subprocess
import sys
import threading

import numpy as np
import pytest
import torch
import xxhash

from headrace.core.native import hashing
from headrace.core.native.hashing import CHUNK_BYTES, hash_array, hash_arrays
from headrace.trainer.device import digest, hash_tensors


def noise(nbytes):
    return np.random.default_rng(nbytes).integers(0, 256, nbytes, np.uint8)


@pytest.mark.parametrize("threads", [2, 4])
def test_hashes_depend_neither_on_threads_nor_on_strides_nor_on_neighbours(monkeypatch, threads):
    square = noise(4 * 1500**2).view(np.float32).reshape(1500, 1500)
    arrays = [noise(0), np.array(1.5), square, noise(CHUNK_BYTES), square.T, noise(3 * CHUNK_BYTES + 1)[::2]]
    monkeypatch.setattr(hashing, "usable_threads", lambda: 1)
    alone = [hash_array(array.copy(order="C")) for array in arrays]
    monkeypatch.setattr(hashing, "usable_threads", lambda: threads)
    assert hash_arrays(arrays) == alone and len(set(alone)) == len(arrays)


def test_a_change_at_either_end_of_any_chunk_or_in_their_order_changes_the_hash():
    array = noise(9 * CHUNK_BYTES + 3)
    seen = [hash_array(array)]
    for start in range(0, len(array), CHUNK_BYTES):
        for place in (start - 1, start):
            array[place] ^= 1
            seen.append(hash_array(array))
            array[place] ^= 1
    array[: 2 * CHUNK_BYTES] = np.roll(array[: 2 * CHUNK_BYTES], CHUNK_BYTES)
    assert len({*seen, hash_array(array)}) == len(seen) + 1


def test_a_helper_that_is_stuck_in_a_chunk_delays_nobody(monkeypatch):
    array, stuck, released = noise(16 * CHUNK_BYTES), threading.Event(), threading.Event()
    expected, caller, plain = hash_array(array), threading.current_thread(), hashing.hash_chunks

    def hash_chunks(chunks):
        if threading.current_thread() is caller:
            assert stuck.wait(30)
            return plain(chunks)
        stuck.set()
        released.wait()
        return 0

    monkeypatch.setattr(hashing, "_pool", hashing._Pool())
    monkeypatch.setattr(hashing, "usable_threads", lambda: 2)
    monkeypatch.setattr(hashing, "hash_chunks", hash_chunks)
    try:
        assert hash_array(array) == expected
    finally:
        released.set()


def test_hashing_works_in_a_forked_child_and_at_exit():
    script = """
import atexit, os, threading, numpy as np
from headrace.core.native import hashing
hashing.usable_threads = lambda: 3
array = np.arange(1 << 22)
def report():
    print(hashing.hash_array(array), threading.active_count(), flush=True)
report()
atexit.register(report)
if os.fork():
    os.wait()
else:
    report()
"""
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, timeout=60)
    assert done.stdout.splitlines() == [f"{hash_array(np.arange(1 << 22))} 3"] * 4, done.stderr


def test_a_digest_tells_apart_tensors_with_the_same_bytes_but_not_tensors_with_other_strides():
    values = torch.randn(4, 6)
    views = [values.view(kind) for kind in (torch.int32, torch.bfloat16, torch.float16, torch.complex64)]
    assert len({digest([tensor]) for tensor in (values, values.view(6, 4), *views)}) == 6
    assert digest([values[0], values[1]]) != digest([values[1], values[0]])
    for tensor in views:
        assert digest([tensor.t().contiguous().t()]) == digest([tensor])
    assert digest([views[-1].conj()]) == digest([views[-1].conj().resolve_conj()]) != digest([views[-1]])


def test_a_digest_takes_a_known_hash_in_place_of_reading_the_tensor():
    state = {"wave": torch.randn(3, dtype=torch.complex64), "rest": torch.randn(3)}
    before, known = digest(state), {id(state["wave"]): hash_tensors([state["wave"]])[0]}
    state["wave"].zero_()
    assert digest(state, known) == before != digest(state)


@pytest.mark.parametrize("is_native", [hashing.NATIVE, False])
def test_chunks_of_any_length_and_alignment_have_the_hashes_of_the_xxhash_package(is_native, monkeypatch):
    monkeypatch.setattr(hashing, "NATIVE", is_native)
    draw = np.random.default_rng(0)
    data = draw.integers(0, 256, hashing.CHUNK_BYTES + 64, np.uint8)
    lengths = [*range(3200), *draw.integers(3200, hashing.CHUNK_BYTES, 50), hashing.CHUNK_BYTES]
    chunks = [data[draw.integers(64) :][:length] for length in lengths]
    assert hashing.hash_chunks(chunks) == [xxhash.xxh3_64_intdigest(chunk.tobytes()) for chunk in chunks]
