import json
from contextlib import suppress

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra import numpy as arrays

from headrace.core.columns import Columns, checksum, encode_schema, parse_schema

shapes = st.lists(st.integers(0, 3), max_size=2).map(tuple)
PADDED = np.dtype([("a", "i1"), ("b", "f8")], align=True)


@given(arrays.nested_dtypes(max_leaves=4) | st.just(PADDED), shapes, st.booleans())
def test_any_dtype_survives_the_schema(dtype, shape, ragged):
    (field,) = parse_schema(encode_schema([("é", dtype, shape, ragged)]))
    assert (field.name, field.dtype, field.shape, field.ragged) == ("é", dtype, shape, ragged)


def block(rows, first=0):
    """Samples numbered from `first`, each with a tile and a list of so many particles."""
    numbers = np.arange(first, first + len(rows))
    columns = np.array(rows, "<u4"), np.repeat(numbers, 6).astype("f4"), np.repeat(numbers, rows).astype("i2")
    return np.frombuffer(b"".join(column.tobytes() for column in columns), np.uint8)


SCHEMA = encode_schema([("a", np.dtype("f4"), (2, 3), False), ("b", np.dtype("i2"), (), True)])


@given(st.lists(st.integers(0, 5), min_size=1, max_size=12), st.data())
def test_a_cut_is_the_block_of_those_samples_alone(rows, data):
    lo = data.draw(st.integers(0, len(rows) - 1))
    hi = data.draw(st.integers(lo + 1, len(rows)))
    parts = Columns(SCHEMA, len(rows), block(rows)).cut(lo, hi)
    expected = block(rows[lo:hi], lo)
    assert b"".join(parts) == expected.tobytes() and checksum(*parts) == checksum(expected)


@pytest.mark.parametrize(("count", "end"), [(3, -1), (3, 5), (2, None), (4, None), (2**40, None), (-1, None)])
def test_bytes_that_do_not_fit_the_schema_are_refused(count, end):
    with pytest.raises(ValueError):
        Columns(SCHEMA, count, block([1, 0, 2])[:end])


@pytest.mark.parametrize("field", ['"O",[]', '[["x","O"]],[]', '"f4",[-1]', '"nonsense",[]', "7,[]"])
def test_objects_and_nonsense_are_no_schema(field):
    with pytest.raises(ValueError):
        parse_schema(f'[["a",{field},false]]'.encode())


descriptions = st.recursive(
    st.sampled_from(["f4", "O", "V0", "", "(2,)i1", "T", "x"])
    | st.integers()
    | st.none()
    | st.text(max_size=4),
    lambda inner: st.lists(inner, max_size=3) | st.dictionaries(st.text(max_size=2), inner, max_size=2),
)


@pytest.mark.filterwarnings("ignore")
@given(descriptions, descriptions)
def test_a_hostile_description_raises_nothing_but_value_error(name, description):
    for descr in (description, [[name, description]], [["x", "f4", description]]):
        with suppress(ValueError):
            (field,) = parse_schema(json.dumps([["a", descr, [], False]]).encode())
            assert not field.dtype.hasobject
