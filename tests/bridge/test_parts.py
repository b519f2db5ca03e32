import time

from hypothesis import given
from hypothesis import strategies as st

from headrace.bridge.contact import claim_name
from headrace.bridge.share import Share


@given(st.integers(1, 9), st.integers(0, 60), st.integers(1, 12))
def test_any_number_of_bridges_cut_the_tiles_that_one_would(tile, spare, ranks):
    def starts(rows):
        return [min(at, rows.stop - tile) for at in range(rows.start, rows.stop, tile)]

    shares = [Share(rank, ranks).rows(tile + spare, tile, overlap=True) for rank in range(ranks)]
    assert all(len(rows) >= tile for rows in shares if rows)
    assert [at for rows in shares for at in starts(rows)] == starts(range(tile + spare))


def test_two_readers_never_open_under_one_name(tmp_path):
    """These two have one pid, so they must get different seconds."""
    (contact := tmp_path / "stream.sst").write_text("contact")
    began = int(time.time())
    with claim_name(contact), claim_name(contact), claim_name(contact):
        assert int(time.time()) >= began + 2
    assert contact.read_text() == "contact"
