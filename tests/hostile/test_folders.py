"""A path is refused if another user could make it lead elsewhere, and only then."""

import os
import shlex

import pytest

from headrace.core.errors import HeadraceError
from headrace.core.settings.privacy import TRUST_VARIABLE, make_private
from headrace.core.settings.run import Run
from headrace.launch.rundir import create_run
from tests.hostile.test_private_files import NOBODY, command

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a directory away")


def build(top, layout):
    """Each entry is a mode, or a link's target; with `user` or `group`, that is another's."""
    (top / "a/b/run").mkdir(0o700, parents=True)
    create_run(top / "a/b/run", {})
    for name, words in ({"a": "755", "a/b": "755", "a/b/run/run.toml": "644"} | layout).items():
        what, *anothers = words.split()
        if what.isdigit():
            if not (top / name).exists():
                (top / name).mkdir()
            (top / name).chmod(int(what, 8))
        else:
            (top / name).symlink_to(what)
        os.lchown(top / name, *(NOBODY if each in anothers else 0 for each in ("user", "group")))


SAFE = [
    ({}, "a/b/run"),
    ({"a/b": "1777"}, "a/b/run"),
    ({"a/b": "3775 group"}, "a/b/run"),
    ({"a/b": "2755 group"}, "a/b/run"),
    ({"a/b": "775"}, "a/b/run"),
    ({"a": "700", "a/b": "777 user"}, "a/b/run"),
    ({"c": "1777", "c/link": "../a/b"}, "c/link/run"),
    ({}, "a/b/../b/run"),
]
UNSAFE = [
    ({"a/b": "2775 group"}, "a/b/run", "chmod \\+t"),
    ({"a": "777", "a/b": "700"}, "a/b/run", "chmod \\+t"),
    ({"a": "777", "a/b": "777"}, "a/b/run", "chmod \\+t"),
    ({"a/b": "755 user"}, "a/b/run", "another user"),
    ({"a": "700 user"}, "a/b/run", "another user"),
    ({"a/b": "1777 user"}, "a/b/run", "another user"),
    ({"c": "1777", "c/link": "../a/b user"}, "c/link/run", "another user"),
    ({"c": "777", "c/link": "../a/b/run"}, "c/link", "chmod \\+t"),
    ({"a/b": "777", "link": "a/b/run"}, "link", "chmod \\+t"),
]


@pytest.mark.parametrize(("layout", "path"), SAFE)
def test_a_path_that_nobody_else_can_change_is_taken(open_folder, layout, path):
    build(open_folder, layout)
    Run.open(open_folder / path)
    make_private(open_folder / path / "new/deeper")


@pytest.mark.parametrize(("layout", "path", "words"), UNSAFE)
def test_any_other_is_refused_until_its_folder_is_trusted(open_folder, monkeypatch, layout, path, words):
    build(open_folder, layout)
    with pytest.raises(HeadraceError, match=words):
        make_private(open_folder / path / "new/deeper")
    assert not (open_folder / path / "new").exists()
    with pytest.raises(HeadraceError, match=words) as refusal:
        Run.open(open_folder / path)
    (advice,) = shlex.split(str(refusal.value).rpartition("`export ")[2].removesuffix("`."))
    monkeypatch.setenv(*advice.split("="))
    Run.open(open_folder / path)


@pytest.mark.parametrize(
    "layout",
    [
        {"a/b/run": "775 group"},
        {"a/b/run": "1777"},
        {"a/b/run": "700 user"},
        {"a/b/run": "755", "a/b/run/run.toml": "664 group"},
    ],
)
def test_no_command_opens_a_directory_that_others_control(open_folder, monkeypatch, layout):
    build(open_folder, layout)
    with pytest.raises(HeadraceError, match=r"chmod 700|chown"):
        Run.open(open_folder / "a/b/run")
    Run.for_rank(open_folder / "a/b/run")
    monkeypatch.setenv(TRUST_VARIABLE, str(open_folder / "a/b/run"))
    Run.open(open_folder / "a/b/run")


def test_a_stager_refuses_an_unsafe_place_for_its_samples_as_it_starts(open_folder):
    build(open_folder, {"scratch": "777"})
    create_run(open_folder / "a/b/run", {"staging": {"carry_over_dir": str(open_folder / "scratch")}})
    done = command("stager", open_folder / "a/b/run")
    assert done.returncode == 2 and f"chmod +t {open_folder / 'scratch'}" in done.stderr
