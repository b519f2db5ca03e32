"""Runs programs under an earlier commit of this checkout's history."""

import contextlib
import os
import subprocess
import sysconfig


@contextlib.contextmanager
def release(commit, top):
    if not (place := top / commit).exists():
        place.mkdir()
        archive = subprocess.run(["git", "archive", commit, "src"], check=True, capture_output=True).stdout
        subprocess.run(["tar", "x", "-C", place], input=archive, check=True)
        for source in place.rglob("*.c"):
            built = source.with_suffix(sysconfig.get_config_var("EXT_SUFFIX"))
            include = sysconfig.get_paths()["include"]
            subprocess.run(
                ["cc", "-O2", "-shared", "-fPIC", "-I", include, source, "-o", built, "-lz"], check=True
            )
    os.environ["PYTHONPATH"] = str(place / "src")
    try:
        yield
    finally:
        del os.environ["PYTHONPATH"]
