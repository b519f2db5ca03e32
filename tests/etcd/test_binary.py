import sys

import pytest

from headrace.core.errors import HeadraceError
from headrace.storage.etcd.process import find_etcd


def etcd_of_version(directory, version):
    directory.mkdir(parents=True)
    (directory / "etcd").write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    (directory / "etcd").chmod(0o755)
    return directory / "etcd"


@pytest.fixture(autouse=True)
def bare_machine(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path / "path"))
    monkeypatch.setattr(sys, "prefix", str(tmp_path / "venv"))


@pytest.mark.parametrize("version", ["3.3.25", "3.4.21", "3.5.0", "3.5.1", "3.5.5", "3.5.6"])
def test_an_unsafe_version_is_refused_and_passed_over(tmp_path, version):
    etcd_of_version(tmp_path / "path", version)
    with pytest.raises(HeadraceError, match=f"{version}, which can corrupt data"):
        find_etcd()
    own = etcd_of_version(tmp_path / "venv/bin", "3.4.23")
    assert find_etcd() == own


@pytest.mark.parametrize("version", ["3.4.28", "3.4.45"])
def test_one_that_cannot_serve_on_a_socket_is_refused(tmp_path, version):
    etcd_of_version(tmp_path / "path", version)
    with pytest.raises(HeadraceError, match=f"{version}, which cannot serve on a Unix socket"):
        find_etcd()


@pytest.mark.parametrize("version", ["3.4.22", "3.4.27", "3.5.7", "3.5.16"])
def test_a_safe_version_on_the_path_comes_first(tmp_path, version):
    etcd_of_version(tmp_path / "venv/bin", "3.4.23")
    on_path = etcd_of_version(tmp_path / "path", version)
    assert find_etcd() == on_path


def test_with_none_it_says_how_to_get_one():
    with pytest.raises(HeadraceError, match=r"python -m headrace\.keeper\.etcd\.binary"):
        find_etcd()
