import numpy as np
import pytest

from headrace.core.columns import Columns, encode_schema
from headrace.core.monitoring.measures import MOST_RANGES
from headrace.core.samples import PutId, Span
from headrace.stager.samples.blocks import Draw, StoredBlock
from headrace.stager.samples.ranges import FieldRanges


def draw_of(*arrays, fresh=True):
    schema = encode_schema((f"f{n:02}", each.dtype, each.shape[1:], False) for n, each in enumerate(arrays))
    columns = Columns(schema, 2, np.frombuffer(b"".join(each.tobytes() for each in arrays), np.uint8))
    return Draw(StoredBlock(Span(PutId(0, 1, 0, "k", 2), 0, 2), columns, 0, 0.0, 0.0, 0.0, []), 0, 2, fresh)


def told(ranges, draw, batches=70):
    news = [measures.ranges for _ in range(batches) if (measures := ranges.news_in([draw]))]
    assert all(len(each) <= MOST_RANGES for each in news)
    return {field: (low, high) for each in news for field, low, high in each}


@pytest.mark.parametrize("dtype", ["f2", "f4", ">f8", "c8", "g"])
def test_a_range_is_told_until_it_is_known_and_again_when_one_cell_leaves_it(dtype):
    ranges, odd, tile = FieldRanges(), np.zeros((2, 3), "u1"), np.zeros((2, 32, 32), dtype)
    tile[0, 0, :4] = -1, 1, np.nan, np.inf
    assert list(told(ranges, draw_of(odd, tile)).values()) == [(-1, 1)]
    assert told(ranges, draw_of(odd, tile)) == {}
    tile[1, 7, 9] = 50
    assert told(ranges, draw_of(odd, tile, fresh=False)) == {}
    assert list(told(ranges, draw_of(odd, tile)).values()) == [(-1, 50)]


@pytest.mark.parametrize("fields", [1, 16, 40])
def test_every_field_has_its_turn_and_an_empty_one_has_no_range(fields):
    arrays = [np.full((2, 1), float(n)) for n in range(fields)]
    found = told(FieldRanges(), draw_of(*arrays, np.zeros((2, 0))))
    assert sorted(low for low, _ in found.values()) == list(range(fields))


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("odd", [np.uint32([0x7F800001]).view("f4"), np.array([np.finfo("g").max])])
def test_a_signalling_nan_or_a_huge_value_is_left_out_with_no_warning(odd):
    values = np.concatenate([odd, np.array([-1, 0, 2], odd.dtype)]).reshape(2, 2)
    assert list(told(FieldRanges(), draw_of(values)).values()) == [(-1, 2)]
