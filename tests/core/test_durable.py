"""What a command has confirmed is still there after a power cut."""

import errno
import os
from pathlib import Path

import pytest

from headrace.client.exits import try_to_write
from headrace.core import durable
from headrace.core.drafts import draft_in, publish, replacing
from headrace.core.settings.run import Run
from headrace.core.stored.forget_notes import write_note
from headrace.core.stored.forgetting import Forgetting
from headrace.launch.move import move_keepers
from headrace.launch.rundir import claim_directory, create_run, free_keepers
from headrace.launch.slurm.verbs import write_script


@pytest.fixture
def after_a_cut(tmp_path, monkeypatch):
    """Gives the files that are certain to be there: a folder has the names, and a file the bytes, that it had
    when it was last synced.
    """
    synced, held = {}, []

    def fsync(file):
        path = Path(f"/proc/self/fd/{file if isinstance(file, int) else file.fileno()}")
        held.append(os.open(path, os.O_PATH))  # so that its inode's number is not used again
        names = {each.name: each.lstat().st_ino for each in path.iterdir()} if path.is_dir() else None
        synced[path.stat().st_ino] = path.read_bytes() if names is None else names

    def files(inode=tmp_path.stat().st_ino, path=Path()):  # noqa: B008
        if not isinstance(found := synced.get(inode), dict):
            return {str(path): found}
        return {k: v for name, each in found.items() for k, v in files(each, path / name).items()}

    monkeypatch.setattr(os, "fsync", fsync)
    yield files
    for descriptor in held:
        os.close(descriptor)


def test_an_order_to_forget(tmp_path, after_a_cut):
    write_note(tmp_path, Forgetting.of(3, 5, []))
    (note,) = tmp_path.glob("forget/*.order")
    assert after_a_cut()[f"forget/{note.name}"] == note.read_bytes()


def test_exported_weights(tmp_path, after_a_cut):
    with replacing(tmp_path / "model.pt") as file:
        file.write(b"weights")
    assert after_a_cut()["model.pt"] == b"weights"


def test_exported_tables_in_new_folders(tmp_path, after_a_cut):
    durable.make_folder(output := tmp_path / "a/b")
    with draft_in(output) as draft:
        (draft / "x.table").write_bytes(b"rows")
        publish(draft, ["*.table"], turn=tmp_path)
    assert after_a_cut()["a/b/x.table"] == b"rows"


def test_a_launchers_record(tmp_path, after_a_cut):
    assert try_to_write(tmp_path / "exits.json", [1]) is None
    assert after_a_cut() == {"exits.json": b"[1]"}


def test_a_new_run_in_new_folders(tmp_path, after_a_cut):
    with claim_directory(directory := tmp_path / "runs/first"):
        create_run(directory, {})
        write_script(directory)
    for name in "run.toml", "secret", "job.sbatch":
        assert after_a_cut()[f"runs/first/{name}"] == (directory / name).read_bytes()


def test_a_move_leaves_no_sign_of_being_cut_short(tmp_path, after_a_cut):
    create_run(tmp_path, {})
    with free_keepers(1) as keepers:
        move_keepers(Run.open(tmp_path), keepers)
    assert "keeper-0/identity.json" in after_a_cut() and "keeper-0/moving" not in after_a_cut()


def test_only_a_real_failure_to_sync_a_folder_is_an_error(tmp_path, monkeypatch):
    def fail(_):
        raise OSError(code, os.strerror(code))

    monkeypatch.setattr(os, "fsync", fail)
    code = errno.EINVAL
    durable.sync_folder(tmp_path)
    code = errno.EIO
    with pytest.raises(OSError, match="Input/output"):
        durable.sync_folder(tmp_path)
