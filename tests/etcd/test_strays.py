"""A backup that was copied over other files leaves etcd's log with files of two times."""

import os

import pytest

from headrace.storage.etcd import strays
from headrace.storage.etcd.wal import LogExtent, LogPosition

FULL, OPEN = strays.LOG_FILE_BYTES + 80, strays.LOG_FILE_BYTES


def lay_out(data, sizes):
    for folder in "wal", "snap":
        (data / "member" / folder).mkdir(parents=True)
    for number, nbytes in enumerate(sizes):
        (path := data / f"member/wal/{number}.wal").touch()
        os.truncate(path, nbytes)


@pytest.mark.parametrize(
    ("sizes", "noted", "left"),
    [
        ([FULL, OPEN], 1, "01"),
        ([FULL, OPEN], 0, "01"),
        ([FULL, OPEN, FULL, OPEN], 1, "01"),
        ([FULL, OPEN, FULL, OPEN], 3, "23"),
        ([OPEN, OPEN], 5, "01"),
    ],
    ids=["sound", "an old note", "put back over later files", "refreshed", "a note of neither"],
)
def test_only_files_that_cannot_be_of_the_noted_log_are_set_aside(tmp_path, sizes, noted, left):
    lay_out(tmp_path, sizes)
    strays.set_aside_strays(tmp_path, LogExtent(f"{noted}.wal"))
    assert sorted(path.stem for path in tmp_path.glob("member/wal/*")) == [*left]
    assert len([*tmp_path.rglob("*.wal")]) == len(sizes)


@pytest.mark.parametrize(("noted_bytes", "left"), [(0, 1), (100, 3)], ids=["whole", "cut short"])
def test_snapshots_beyond_a_whole_log_are_set_aside(tmp_path, monkeypatch, noted_bytes, left):
    lay_out(tmp_path, [OPEN])
    for name in "2-1f", "2-30", "3-40":
        (tmp_path / f"member/snap/{name}.snap").touch()
    monkeypatch.setattr(strays, "read_log", lambda _: LogPosition(2, 0x20, 1))
    strays.set_aside_strays(tmp_path, LogExtent("0.wal", noted_bytes))
    assert len([*tmp_path.glob("member/snap/*")]) == left
