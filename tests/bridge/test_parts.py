import time

import numpy as np
import openpmd_api
import pytest
from adios2 import bindings as adios
from hypothesis import given
from hypothesis import strategies as st

from headrace import HeadraceError
from headrace.bridge import long_double
from headrace.bridge.bridge import Reservation
from headrace.bridge.description import _differ
from headrace.bridge.settings import BridgeSettings, RowShare
from headrace.bridge.step import Step, WriterBlock, fill, requests
from headrace.bridge.stream import claim_name
from headrace.ring.layout import Geometry, RelayedEntry
from headrace.ring.reader import RingReader
from headrace.ring.writer import RingWriter


@given(st.integers(1, 9), st.integers(0, 60), st.integers(1, 12))
def test_any_number_of_bridges_cut_the_tiles_that_one_would(tile, spare, ranks):
    def starts(rows):
        return [min(at, rows.stop - tile) for at in range(rows.start, rows.stop, tile)]

    shares = [RowShare(rank, ranks).rows(tile + spare, tile, overlap=True) for rank in range(ranks)]
    assert all(len(rows) >= tile for rows in shares if rows)
    assert [at for rows in shares for at in starts(rows)] == starts(range(tile + spare))


spans = st.tuples(st.integers(0, 4), st.integers(0, 4)).map(sorted)


@given(st.lists(st.tuples(spans, spans)), st.booleans())
def test_blocks_fill_an_array_only_if_every_cell_is_in_one(boxes, nearly):
    boxes += [([0, 3], [0, 4]), ([0, 4], [1, 4])] * nearly
    written = np.zeros((4, 4), bool)
    for rows, columns in boxes:
        written[slice(*rows), slice(*columns)] = True
    blocks = [
        WriterBlock((bottom - top, right - left), (top, left)) for (top, bottom), (left, right) in boxes
    ]
    assert fill(blocks, (4, 4)) == written.all()


def test_two_readers_never_open_under_one_name(tmp_path):
    """These two have one pid, so they must get different seconds."""
    (contact := tmp_path / "stream.sst").write_text("contact")
    began = int(time.time())
    with claim_name(contact), claim_name(contact), claim_name(contact):
        assert int(time.time()) >= began + 2
    assert contact.read_text() == "contact"


def test_steps_relayed_while_the_ring_has_no_slot_are_recorded_later():
    geometry = Geometry(slots=16, names_bytes=0)
    memory = bytearray(geometry.data_at)
    writer, reader, heard = RingWriter(memory, geometry, 0, 1), RingReader(memory), []
    for number in range(30):
        writer.publish_relayed(RelayedEntry(1, 7, number, number))
        while number >= 20 and reader.unread:  # the feeder comes late
            place, entry = reader.next()
            reader.mark_settled(place, staged=False)
            heard.append(entry)
    assert [entry.number for entry in heard[1:]] == list(range(30))


def test_room_is_reserved_for_steps_that_wait_and_for_kinds_that_come_late():
    room, paired = Reservation(), {"mesh": (800, 30)}
    assert [room.to_reserve(step, paired) for step in range(0, 60, 10)] == [1800, 2700, 3600, 4500, 0, 0]
    assert room.to_reserve(60, paired | {"dust": (2000, None)}) == 9000
    assert room.to_reserve(70, paired | {"dust": (2100, None)}) == 0
    assert not any(room.to_reserve(step, paired) for _ in range(5) for step in range(0, 40, 10))


def test_a_long_double_attribute_keeps_all_the_digits_of_a_double(tmp_path):
    series = openpmd_api.Series(str(tmp_path / "units.bp"), openpmd_api.Access.create)
    series.set_attribute("one", np.longdouble(1.23456789012))
    series.set_attribute("two", np.array([1 / 3, 1e-300], np.longdouble))
    series.close()
    library = adios.ADIOS()
    io = library.DeclareIO("units")
    engine = io.Open(str(tmp_path / "units.bp"), adios.Mode.ReadRandomAccess)
    assert {io.InquireAttribute(name).Type() for name in ("/one", "/two")} == {"long double"}
    attributes = Step(io, engine).attributes("")
    assert (attributes["one"], attributes["two"]) == (1.23456789012, [1 / 3, 1e-300])
    with pytest.raises(HeadraceError, match="write it as a double"):  # not what the pointer should lead to
        long_double.read(io.InquireAttribute("/openPMD"))
    engine.Close()


@pytest.mark.parametrize("most_bytes", [8, 20, 56, 100, 280, 700, 840])
def test_a_large_read_is_made_in_requests_that_sst_can_answer(monkeypatch, most_bytes):
    monkeypatch.setattr("headrace.bridge.step.MOST_REQUEST_BYTES", most_bytes)
    whole, out = np.random.rand(6, 5, 7), np.zeros((3, 5, 7))
    for corner, part in requests(out, [2, 0, 0]):
        assert part.nbytes <= most_bytes and part.flags.c_contiguous
        part += whole[tuple(slice(at, at + size) for at, size in zip(corner, part.shape, strict=True))]
    assert (out == whole[2:5]).all()


def test_a_unit_may_change_by_rounding_and_by_no_more():
    single = np.float32(5e-7)
    assert not _differ([5e-07, 1.0], [5.000000000000002e-07, 1.0], "gridSpacing", {})
    assert not _differ(float(single), float(np.nextafter(single, 1)), "unitSI", {})
    assert not _differ([0.0], [3e-21], "gridGlobalOffset", {"gridSpacing": [5e-7]})
    assert _differ([1e9], [1e9 + 0.1], "gridGlobalOffset", {"gridSpacing": [1.0]})
    for was, now in (5e-7, 5.0001e-7), (1e-30, 2e-30), ("m", "cm"), (10**9, 10**9 + 1), ([1.0], [1.0, 1.0]):
        assert _differ(was, now, "unitSI", {})


def test_a_file_with_a_byte_order_mark_reads_like_one_without(tmp_path):
    (path := tmp_path / "bridge.toml").write_text("[kinds.k]\r\n", "utf-8-sig")
    assert list(BridgeSettings.load(path).kinds) == ["k"]
