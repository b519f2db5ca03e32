"""A save belongs to the run's directory under any name, and to no copy of it."""

from pathlib import Path
from types import SimpleNamespace

from headrace.core.settings.run import Run
from headrace.launch.rundir import create_run
from headrace.storage.sample_files import Folder


def test_a_directory_with_the_same_inode_on_another_volume_is_a_copy(tmp_path, monkeypatch):
    (tmp_path / "run").mkdir()
    create_run(tmp_path / "run", {"run": {"keepers": ["127.0.0.1:1"]}})
    original = Folder(Run.open(tmp_path / "run")).place.owner
    run = Run.open((tmp_path / "run").rename(tmp_path / "renamed"))
    assert Folder(run).place.owner == original
    with monkeypatch.context() as snapshot:
        snapshot.setattr("os.statvfs", lambda _: SimpleNamespace(f_fsid=-1))
        assert Folder(run).place.owner != original
    with monkeypatch.context() as clone:
        clone.setattr(Path, "is_mount", lambda _: True)
        assert Folder(run).place.owner != original
