"""The archive's files, as a keeper goes through them: all, but only a few in each turn of its loop."""

import sys

import msgspec
from hypothesis import given
from hypothesis import strategies as st

from headrace.core.stored.archive import ArchivePart, Manifest
from headrace.core.stored.records import ArchiveRef, Commit, FileRef
from headrace.storage import archive_files
from headrace.storage.archive_files import FileSet, named_by
from headrace.storage.repair import DELETE_AFTER_S
from tests.storage.test_ledger_repair import SEGMENTS, Keeper

numbers = st.integers(0, 3) | st.integers(0, 2**63 - 1)
files = st.builds(FileRef, st.just("archive"), numbers, numbers, numbers)
ranges = st.none() | st.tuples(st.integers(-(2**63), 300), numbers)
parts = st.builds(
    ArchivePart,
    files,
    st.lists(files, max_size=20).map(tuple),
    ranges,
    ranges,
    *[numbers] * 3,
    st.floats(),
    index=st.none() | files,
)


def order(file):
    return file.number, file.digest, file.nbytes


@given(files, st.lists(parts, max_size=20))
def test_a_manifest_that_is_read_bit_by_bit_names_the_same_files(summary, listed):
    manifest = Manifest(FileRef("segment", 1, 2, 3), 4, Commit(summary, 5, 6.0), summary, listed)
    found = named_by(memoryview(msgspec.msgpack.encode(manifest)))
    assert sorted(found, key=order) == sorted(manifest.files(), key=order)


@given(st.lists(files), st.lists(files, max_size=5))
def test_a_file_set_is_a_sorted_set(added, others):
    usual, archive_files.PAGE_BYTES = archive_files.PAGE_BYTES, 2 * archive_files.RECORD.size
    try:
        held, expected = FileSet(), sorted(set(added), key=order)
        for file in added + added[:3]:
            held.add(file)
    finally:
        archive_files.PAGE_BYTES = usual
    assert (list(held), len(held), held.after(None)) == (expected, len(expected), next(iter(expected), None))
    for file in added + others:
        assert (file in held) == (file in expected)
        assert held.after(file) == next((each for each in expected if order(each) > order(file)), None)


def started_with_parts(count):
    """A keeper, and the files of its archive."""
    keeper = Keeper()
    held = [keeper.file("archive", 1 + n // 4, b"%d" % n) for n in range(2 * count + 1)]
    listed = [ArchivePart(held[2 * n], (held[2 * n + 1],), None, None, 1, n, 1, 0.0) for n in range(count)]
    manifest = Manifest(keeper.pointer.segment, 0, None, held[-1], listed)
    file = keeper.file("archive", count, msgspec.msgpack.encode(manifest))
    archive = ArchiveRef(file, SEGMENTS, keep_from=SEGMENTS)
    keeper.noted = keeper.pointer = msgspec.structs.replace(keeper.pointer, archive=archive)
    keeper.platter.files = dict(keeper.elsewhere)
    keeper.platter.mark = keeper.platter.mark._replace(whole_to=SEGMENTS, archive_to=count)
    keeper.start(scrub_mb_s=0.1)
    return keeper, {*held, file}


def most_calls_in_a_turn(count):
    """From a keeper's start, through a manifest of so many parts, to the deleting of what that replaces."""
    keeper, held = started_with_parts(count)
    pruned, calls = [], [0]
    keeper.disk.prune = lambda kind, below, keep: pruned.append(set() if kind == "segment" else keep)

    def count_call(frame, event, argument):
        calls[-1] += "headrace/" in frame.f_code.co_filename

    sys.setprofile(count_call)
    try:
        keeper.world.run(DELETE_AFTER_S + 2, or_until=lambda: calls.append(0))
    finally:
        sys.setprofile(None)
    assert set(pruned[0]) == held
    return max(calls)


def test_a_turn_of_the_loop_is_no_longer_with_a_larger_archive():
    assert most_calls_in_a_turn(3000) < 1.5 * most_calls_in_a_turn(300)


def test_the_last_check_of_a_large_archive_shows_progress_so_that_it_is_waited_for():
    keeper, held = started_with_parts(1500)
    keeper.world.run(2)
    before = keeper.copy.progress
    keeper.copy.check_again()
    keeper.world.run(1)
    assert keeper.copy.progress - before >= len(held) // archive_files.SLICE
