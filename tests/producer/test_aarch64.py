"""The ring on 64-bit ARM: both libraries and the feeder, cross-compiled and run under qemu-user.

This shows that they build, refuse and work there, and that the compiler emitted the ordering instructions.
It shows no weak ordering: qemu gives the guest its host's order, so on x86 a missing fence would pass.
"""

import os
import re
import shlex
import shutil
from pathlib import Path

import pytest

from headrace.ring.layout import Geometry
from tests.clients.build import PREFIX_VARIABLE, ROOT, cmake, run

ARM_ROOT = ROOT / ".venv" / "aarch64"
GCC, OBJDUMP, QEMU = "aarch64-linux-gnu-gcc", "aarch64-linux-gnu-objdump", "qemu-aarch64"
HEADERS = [f"-isystem{ARM_ROOT}/usr/include{part}" for part in ("/python3.11", "/aarch64-linux-gnu", "")]

WITHOUT_ATOMICS = """
import platform, sys
from pathlib import Path
import pytest
from headrace import HeadraceError, Producer
from headrace.feeder.service import run_feeder
from headrace.core.settings.run import Run, create_secret

assert platform.machine() == "aarch64"
directory = Path(sys.argv[1])
create_secret(directory)
(directory / "run.toml").write_text("")
with pytest.raises(HeadraceError, match="On aarch64, Headrace needs its C extension"):
    Producer(directory, rank=0)
with pytest.raises(HeadraceError, match="On aarch64, Headrace needs its C extension"):
    run_feeder(Run.open(directory), "node", "127.0.0.1")
"""


@pytest.fixture
def python(tmp_path):
    """An ARM interpreter that imports a copy of the package, in `tmp_path`, with no extension built yet."""
    if missing := [program for program in (GCC, OBJDUMP, QEMU, "cmake") if not shutil.which(program)]:
        pytest.skip(f"there is no {' and no '.join(missing)}: install the packages that .ci/run lists")
    if not (ARM_ROOT / "ready").exists():
        pytest.skip("there is no Python for aarch64: run .ci/aarch64-root")
    shutil.copytree(ROOT / "src/headrace", tmp_path / "src/headrace", ignore=shutil.ignore_patterns("*.so"))
    # A script, so that the processes which a test starts through sys.executable are emulated too.
    script = tmp_path / "python"
    settings = [f"PYTHONHOME={ARM_ROOT}/usr", f"PYTHONPATH={tmp_path}/src:{ARM_ROOT}/wheels"]
    command = ["env", *settings, QEMU, "-L", ARM_ROOT, "-0", script, ARM_ROOT / "usr/bin/python3.11"]
    script.write_text(f'#!/bin/sh\nexec {shlex.join(map(str, command))} "$@"\n')
    script.chmod(0o755)
    return script


def build_extension(source: Path) -> Path:
    library = source.with_suffix(".so")
    run(GCC, "-O2", "-Wall", "-Werror", "-shared", "-fPIC", *HEADERS, source, "-o", library)
    return library


def build_c_library(build: Path, prefix: Path) -> Path:
    options = {
        "CMAKE_SYSTEM_NAME": "Linux",
        "CMAKE_C_COMPILER": GCC,
        "CMAKE_C_FLAGS": shlex.join(["-Werror", *HEADERS]),
        "CMAKE_INSTALL_LIBDIR": "lib",
        "HEADRACE_FORTRAN": "OFF",
        "OPENSSL_INCLUDE_DIR": ARM_ROOT / "usr/include",
        "OPENSSL_CRYPTO_LIBRARY": ARM_ROOT / "usr/lib/aarch64-linux-gnu/libcrypto.so",
        "XXHASH_INCLUDE_DIR": ARM_ROOT / "usr/include",
    }
    cmake(ROOT / "clients", build, *(f"-D{name}={value}" for name, value in options.items()))
    run("cmake", "--install", build, "--prefix", prefix)
    return prefix / "lib/libheadrace.so"


def instructions(library: Path, function: str) -> set[str]:
    listing = run(OBJDUMP, "--no-show-raw-insn", f"--disassemble={function}", library)
    return set(re.findall(r"(?m)^\s+[0-9a-f]+:\s+(\w+)", listing))


def test_both_libraries_release_and_acquire_and_pass_the_conformance_tests(python, tmp_path):
    build_extension(tmp_path / "src/headrace/core/native/_runs.c")
    atomics = build_extension(tmp_path / "src/headrace/core/native/_atomics.c")
    library = build_c_library(tmp_path / "build", tmp_path / "prefix")
    # STLR is a store with release order, and LDAR a load with acquire order.
    assert "stlr" in instructions(atomics, "store_word") & instructions(library, "hr_publish_put")
    assert "ldar" in instructions(atomics, "load_word") & instructions(library, "hr_reclaim")

    env = {"PATH": os.environ["PATH"], PREFIX_VARIABLE: str(tmp_path / "prefix")}
    # qemu takes 8 ms to map each GB, which the kernel does at once. A ring that may grow to a large machine's
    # share of memory would so use up the first step's deadline. This gives each a 64th of that share.
    env["HEADRACE_LOCAL_RANKS"] = "64"
    options = ["-q", "-p", "no:cacheprovider", f"--basetemp={tmp_path}/inner"]
    tests = ["tests/producer/test_conformance.py", "tests/core/test_atomics.py"]
    summary = run(python, "-m", "pytest", *options, *tests, cwd=ROOT, env=env).splitlines()[-1]
    assert "passed" in summary and "skipped" not in summary, summary


def test_a_rank_and_a_feeder_refuse_to_start_without_the_atomics(python, tmp_path):
    run(python, "-c", WITHOUT_ATOMICS, tmp_path)


def test_a_rings_data_starts_on_a_page_even_where_pages_have_64_kib():
    """As on Grace. Otherwise the madvise by which a put gives memory back would raise."""
    assert Geometry().data_at % (64 << 10) == 0
