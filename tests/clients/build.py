"""Builds and installs the clients as the guide says, once for all workers."""

import fcntl
import os
import shutil
import subprocess
from pathlib import Path
from typing import NamedTuple

import pytest

ROOT = Path(__file__).parents[2]
SANITIZE = "-fsanitize=address,undefined,float-divide-by-zero,float-cast-overflow -fno-sanitize-recover=all"
PREFIX_VARIABLE = "HEADRACE_TEST_PREFIX"  # an installation to test, instead of a fresh one


class Installed(NamedTuple):
    prefix: Path

    @property
    def library(self):
        return self.prefix / "lib" / "libheadrace.so"

    def flags(self, package):
        env = os.environ | {"PKG_CONFIG_PATH": str(self.prefix / "lib" / "pkgconfig")}
        return run("pkg-config", "--cflags", "--libs", package, env=env).split()


def need(*programs):
    if missing := [program for program in programs if not shutil.which(program)]:
        pytest.skip(f"there is no {' and no '.join(missing)} to compile with")


def run(*command, timeout=280, **options):
    done = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def cmake(source, build, *options):
    run("cmake", "-S", source, "-B", build, *options)
    run("cmake", "--build", build, "-j", "2")


def installed(tmp_path_factory, sanitized=False):
    if PREFIX_VARIABLE in os.environ:
        return Installed(Path(os.environ[PREFIX_VARIABLE]))
    need("cc", "cmake")
    base = tmp_path_factory.getbasetemp()
    shared = (base.parent if "PYTEST_XDIST_WORKER" in os.environ else base) / f"clients-{sanitized:d}"
    shared.mkdir(exist_ok=True)
    with (shared / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (shared / "prefix").exists():
            options = [f"-DCMAKE_C_FLAGS={SANITIZE if sanitized else ''}", "-DCMAKE_INSTALL_LIBDIR=lib"]
            cmake(ROOT / "clients", shared / "build", *options)
            run("cmake", "--install", shared / "build", "--prefix", shared / "elsewhere")
            (shared / "elsewhere").rename(shared / "prefix")  # so every test also shows that it can be moved
    return Installed(shared / "prefix")
