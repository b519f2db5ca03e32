"""What the C library lets through of a declaration, the feeder must be able to cut."""

import json
from random import Random

import numpy as np
import pytest
from hypothesis import HealthCheck, assume, given, settings

from headrace import Producer, Ragged
from headrace.core.stored.records import Offered
from headrace.ring.declaration import read_recipe
from headrace.ring.reader import RingReader
from tests.meshes import reference
from tests.meshes.test_cutting import meshes, particles
from tests.producer.test_declared import as_delivered


def test_arrays_in_any_order_are_cut_as_the_reference_cuts_them(make_world):
    world = make_world(every_s=0.01)
    world.feeder()
    out, kinds = world.producer(), map(str, range(10_000))

    @settings(max_examples=120, deadline=None, derandomize=True, suppress_health_check=list(HealthCheck))
    @given(meshes() | particles())
    def check(case):
        (how, fields), kind = case, next(kinds)
        assume(not any(array.dtype.names for array in fields.values()))
        out.declare(kind, **how)
        receipt = out.put(int(kind), kind=kind, **fields)
        world.until(lambda: receipt.staged)
        assert world.delivered(receipt) == as_delivered(reference.cut(fields, **how), ragged="bunch" in how)

    check()


def test_attributes_are_accepted_only_if_the_feeder_can_read_them(world):
    good = json.dumps(
        {"n": {"unit": "µm😀\n", "si": -1.5e-19}, "axes": [0, 10, True, None, {}], "big": 1e300}
    )
    accepted = 0
    for seed in range(3000):
        if not seed % 250:  # a rank has only so many kinds
            out, path = world.producer_and_ring()
            reader = RingReader(np.memmap(path))
            reader.next()
        random, text = Random(seed), bytearray(good.encode())
        for _ in range(random.randint(1, 2) if seed else 0):
            at = random.randrange(len(text))
            text[at : at + random.randrange(2)] = random.choice(
                [b"", "é".encode(), bytes([random.choice(b'{}[]",:\\ 09.e-ud\t\xc3\xff')])]
            )
        try:
            out.declare(str(seed), bunch=1, attributes=bytes(text))
        except ValueError:
            assert seed
            continue
        out.put(seed, kind=str(seed), x=np.ones(1))
        assert read_recipe(reader.name(reader.next()[1])[1]), text
        accepted += 1
    assert 300 < accepted < 2000


def test_attributes_that_grow_as_the_feeder_rewrites_them_are_still_read(world):
    out, path = world.producer_and_ring()
    reader = RingReader(np.memmap(path))
    reader.next()
    out.declare("k", bunch=1, attributes=b'{"a": [%s]}' % b",".join([b"1e15"] * 4000))
    out.put(0, kind="k", x=np.ones(1))
    assert read_recipe(reader.name(reader.next()[1])[1])


def test_wrong_declarations_and_puts_are_refused_and_leave_no_trace(world):
    world.feeder()
    out, mesh = world.producer(), np.ones((8, 8))
    out.declare("k", tile=(4, 4), target_after=1)
    first = out.put(0, kind="k", x=mesh)
    for how, words in [
        ({"tile": (4, 0)}, "1 or more"),
        ({"tile": (4,), "halo": -1}, "nothing negative"),
        ({"tile": (4, 4), "halo": (1, 1, 1)}, "only for the mesh's axes"),
        ({"bunch": 4, "halo": 1}, "only for the mesh's axes"),
        ({"tile": (4,), "bunch": 4}, "not both"),
        ({"bunch": -1}, "`bunch`"),
        ({"tile": (4,), "origin": (1, 1)}, "makes 1"),
        ({"attributes": [1]}, "JSON object"),
        ({"attributes": {"a": "x" * 70000}}, "at most 65536"),
        ({"tile": (2, 2), "target_after": 1}, "before its first put"),
    ]:
        with pytest.raises(ValueError, match=words):
            out.declare("k", **how)
    for fields, words in [
        ({"x": np.ones(8)}, "2 axes or more"),
        ({"x": Ragged(mesh, [0, 8])}, "one whole array"),
        ({"x": np.ones((3, 8))}, "at least as large"),
        ({"x": mesh, "y": np.ones((8, 9))}, "the same size"),
        ({"x": mesh.astype("f4")}, "Keep the fields.*<f8.*<f4"),
        ({"x": np.ones((8, 8, 2))}, "Keep the fields"),
        ({"x": np.zeros((8, 8), "M8[s]")}, "a dtype from headrace.h"),
        ({"target/x": mesh}, "Rename"),
        ({'"': mesh}, "no quote"),
        ({"\udcff": mesh}, "UTF-8"),
        ({"x": np.broadcast_to(1.0, (4, 4, 1 << 24))}, "1 GiB"),
    ]:
        with pytest.raises(ValueError, match=words):
            out.put(1, kind="k", **fields)
    out.declare("vast", tile=(2,), edge="repeat", halo=1 << 50)
    with pytest.raises(ValueError, match="1 GiB"):
        out.put(1, kind="vast", x=np.ones((4, 0)))
    out.put(1, kind="k", x=mesh)
    world.until(lambda: len(world.delivered(first)) == 4 and len(world.keeper.of(Offered)) >= 2)
    assert [row.put.step for row in world.keeper.of(Offered)] == [0, 1]


def test_a_paired_step_is_copied_only_if_it_is_kept_or_awaited(world):
    out, path = world.producer_and_ring()
    reader = RingReader(np.memmap(path))
    reader.next()
    out.declare("k", tile=(4, 4), target_after=2)
    copied = []
    for step, keep_rate in enumerate([0, 1, 0, 0, 0, 0]):
        reader.steer(keep_rate, stopped=False)
        out.put(step, kind="k", x=np.ones((8, 8)))
        copied.append(reader.next()[1].first_chunk >= 0)
    assert copied == [False, True, False, True, False, False]


@pytest.mark.parametrize("text", [b'{"unit": "m"}', b'{"b":{"y":1e0,"x":"\\u00e9"},"a":[1.50]}', b"{ }"])
def test_attributes_arrive_alike_however_a_rank_spelt_them(world, text):
    world.feeder()
    python = Producer(world.directory, rank=1, node="node")
    for out, attributes in (world.producer(), text), (python, json.loads(text)):
        with out:
            out.declare("k", attributes=attributes)
            receipt = out.put(0, kind="k", x=np.ones(3))
            world.until(lambda receipt=receipt: receipt.staged)
    assert len({block.schema for stager in world.stagers for block, _ in stager.blocks}) == 1
