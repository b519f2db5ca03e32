"""Other users can neither reach a run's files nor have their own run by its roles."""

import os
import shlex
import stat
import subprocess
import sys

import pytest

from headrace.core.errors import HeadraceError
from headrace.core.settings.privacy import make_private
from headrace.launch.rundir import free_keepers
from tests.cli.programs import simulation, training

COMMAND = [
    sys.executable,
    "-P",
    "-m",
    "headrace",
]  # as the installed script, which ignores the working directory
NOBODY = 65534


def command(*words, **options):
    argv = [*COMMAND, *map(str, words)]
    return subprocess.run(argv, capture_output=True, text=True, timeout=120, umask=0, **options)


def mode(path):
    return stat.S_IMODE(path.stat().st_mode)


def test_a_run_in_a_shared_directory_imports_nothing_from_it_and_leaves_nothing_open(tmp_path):
    for module in ("secrets", "statistics", "msgspec"):
        (tmp_path / f"{module}.py").write_text("open('imported', 'w').close()")
    rank, trainer = (shlex.join([sys.executable, "-P", *argv[1:]]) for argv in (simulation(), training()))
    for words in (
        ("run", "run", "--simulation", rank, "--training", trainer),
        ("export", "run", "-o", "model.pt"),
        ("ledger", "export", "run", "-o", "tables"),
    ):
        done = command(*words, cwd=tmp_path)
        assert done.returncode == 0, done.stdout + done.stderr
    assert not (tmp_path / "imported").exists()
    assert [mode(tmp_path / name) for name in ("run", "tables", "model.pt")] == [0o700, 0o700, 0o600]
    assert {mode(table) for table in (tmp_path / "tables").iterdir()} == {0o600}


@pytest.mark.parametrize(("before", "has_files"), [(0o2775, False), (0o2755, True)])
def test_a_directory_that_others_cannot_have_written_in_is_made_private(tmp_path, before, has_files):
    tmp_path.chmod(before)
    if has_files:
        (tmp_path / "simulate.py").touch()
    assert command("init", tmp_path).returncode == 0
    assert mode(tmp_path) == 0o2700  # a site's quota may go by the group that this bit hands down


@pytest.mark.parametrize("verb", ["run", "keeper"])
@pytest.mark.parametrize("fix", ["chmod 700", "chown"])
def test_a_directory_that_others_may_have_written_in_is_refused(tmp_path, verb, fix):
    if fix == "chown" and os.geteuid():
        pytest.skip("only root can give a directory away")
    with free_keepers(1) as (address,):
        assert command("init", tmp_path, "--keepers", address).returncode == 0
        if fix == "chown":
            os.chown(tmp_path, NOBODY, NOBODY)
        else:
            tmp_path.chmod(0o770)
        done = command(verb, tmp_path)
    os.chown(tmp_path, os.geteuid(), os.getegid())
    assert done.returncode == 2 and fix in done.stderr
    assert not (tmp_path / "keeper-0").exists()


def test_others_may_not_write_in_the_parents_that_are_made_for_a_run(tmp_path):
    assert command("init", tmp_path / "runs/today/mine").returncode == 0
    assert [mode(tmp_path / name) for name in ("runs", "runs/today")] == [0o755, 0o755]


def test_a_file_that_arrives_just_as_the_directory_is_closed_is_noticed(tmp_path, monkeypatch):
    def late_chmod(path, bits):
        (path / "keeper-0").mkdir(exist_ok=True)
        os.chmod(path, bits)

    tmp_path.chmod(0o777)
    monkeypatch.setattr(type(tmp_path), "chmod", late_chmod)
    for _ in range(2):
        with pytest.raises(HeadraceError, match="Other users may write"):
            make_private(tmp_path)
