import errno
import fcntl
import os
import subprocess
import sys
from pathlib import Path

import pytest

from headrace.core.drafts import draft_in, publish, replacing

OLD = {"a.table": "old", "b.table": "old", "gone.table": "old", "notes": "mine"}
NEW = {"a.table": "new", "b.table": "new", "more.table": "new"}
KILLED = """
import os, sys, pathlib
from headrace.core.drafts import replacing
with replacing(pathlib.Path(sys.argv[1])) as file:
    os.kill(os.getpid(), 9)
"""


def fill(directory, files):
    for name, text in files.items():
        (directory / name).write_text(text)


def files_in(directory, pattern="*"):
    return {file.name: file.read_text() for file in directory.glob(pattern)}


def export(directory):
    with draft_in(directory) as draft:
        fill(draft, NEW)
        publish(draft, ["*.table"], turn=directory)


def test_a_set_of_files_replaces_the_whole_earlier_set_and_nothing_else(tmp_path):
    fill(tmp_path, OLD)
    export(tmp_path)
    assert files_in(tmp_path) == NEW | {"notes": "mine"}


@pytest.mark.parametrize("moment", range(12))
def test_two_sets_never_stand_together_and_an_interrupt_leaves_the_earlier_one(tmp_path, monkeypatch, moment):
    fill(tmp_path, OLD)
    moments, rename = iter(range(100)), Path.replace

    def look():
        assert len(set(files_in(tmp_path, "*.table").values())) <= 1
        if next(moments) == moment:
            raise KeyboardInterrupt

    monkeypatch.setattr(Path, "replace", lambda *paths: (look(), rename(*paths), look()))
    with pytest.raises(KeyboardInterrupt):
        export(tmp_path)
    assert files_in(tmp_path) == OLD


def test_a_killed_process_leaves_the_earlier_file_and_the_next_removes_its_draft(tmp_path):
    (path := tmp_path / "model").write_text("old")
    assert subprocess.run([sys.executable, "-c", KILLED, path]).returncode == -9
    assert path.read_text() == "old" and len(os.listdir(tmp_path)) == 2
    with replacing(path) as file:
        file.write(b"new")
    assert files_in(tmp_path) == {"model": "new"}


def test_drafts_that_may_be_in_use_are_left_alone(tmp_path):
    for name in "today", "long-ago":
        (tmp_path / f".exporting-another-machine@{name}").mkdir()
    os.utime(tmp_path / ".exporting-another-machine@long-ago", (0, 0))
    with draft_in(tmp_path) as live:
        export(tmp_path)
        assert {path.name for path in tmp_path.glob(".*")} == {live.name, ".exporting-another-machine@today"}


def test_exports_take_turns_where_only_a_file_that_is_open_for_writing_can_be_locked(tmp_path, monkeypatch):
    locked = []

    def flock_as_on_nfs(descriptor, how):
        if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY:
            raise OSError(errno.EBADF, "Bad file descriptor")
        locked.append(Path(os.readlink(f"/proc/self/fd/{descriptor}")).name)

    monkeypatch.setattr(fcntl, "flock", flock_as_on_nfs)
    (tmp_path / "run.toml").touch()
    export(tmp_path)
    assert locked == ["run.toml"]
