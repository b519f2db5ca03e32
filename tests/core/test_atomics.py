import struct

import pytest

from headrace.core.native import atomics
from headrace.ring.layout import Geometry, Ring

native_only = pytest.mark.skipif(not atomics.NATIVE, reason="the native atomics were not built")


def test_words_are_the_memorys_own_little_endian_bytes():
    memory = bytearray(24)
    integers, doubles = atomics.integers(memoryview(memory)), atomics.doubles(memoryview(memory))
    integers[0], integers[1], doubles[2] = -(2**63), 2**63 - 1, 0.25
    assert struct.unpack("<2qd", memory) == (-(2**63), 2**63 - 1, 0.25)
    memory[:] = struct.pack("<2qd", -1, 5, -1.0)
    assert (integers[0], integers[1], doubles[2]) == (-1, 5, -1.0)


@native_only
def test_every_word_of_a_ring_goes_through_the_atomics():
    geometry = Geometry(slots=8, names_bytes=64)
    ring = Ring(bytearray(geometry.data_at), geometry)
    parts = (ring.header, ring.header_floats, ring.queue, ring.table)
    assert {type(words).__module__ for words in parts} == {"headrace.core.native._atomics"}


@native_only
@pytest.mark.parametrize(
    ("index", "value", "error"),
    [(2, 1, IndexError), (-1, 1, IndexError), (0, 2**63, OverflowError), (0, 1.5, TypeError)],
)
def test_a_bad_store_raises_and_changes_nothing(index, value, error):
    memory = bytearray(40)
    with pytest.raises(error):
        atomics.integers(memoryview(memory)[8:28])[index] = value
    assert not any(memory)


@native_only
def test_the_memory_must_be_aligned_and_writable_and_is_held_while_the_words_live():
    memory = bytearray(24)
    with pytest.raises(ValueError, match="aligned"):
        atomics.integers(memoryview(memory)[4:20])
    with pytest.raises(TypeError):
        atomics.integers(memoryview(bytes(24)))
    words = atomics.integers(memoryview(memory))
    with pytest.raises(BufferError):
        memory.clear()
    del words
    memory.clear()
