"""The C library's tests again, under the sanitizers, in parts that several workers can share."""

import os
import re
import sys

import pytest

from tests.clients.build import PREFIX_VARIABLE, ROOT, installed, run

FILES = [
    *sorted(ROOT.glob("tests/producer/test_*.py")),
    ROOT / "tests/clients/test_settings.py",
    ROOT / "tests/clients/test_declaring.py",
    ROOT / "tests/puts/test_cases.py",
    ROOT / "tests/puts/test_mistakes.py",
]
CHOSEN = "(test_settings or test_declaring or [c] or [c- or -c]) and not (heavy or far_too_large)"
PARTS = 6


@pytest.mark.parametrize("part", range(PARTS))
def test_the_same_tests_pass_under_the_sanitizers(tmp_path_factory, tmp_path, part):
    """AddressSanitizer must be the first library in a process, so they run in a pytest of their own."""
    variables = {
        PREFIX_VARIABLE: str(installed(tmp_path_factory, sanitized=True).prefix),
        "LD_PRELOAD": run("cc", "-print-file-name=libasan.so").strip(),
        "ASAN_OPTIONS": "detect_leaks=0",  # Python's own; misuse.cpp looks for the library's
    }
    pytests = [sys.executable, "-m", "pytest", "-q", "--capture=sys", f"--basetemp={tmp_path}", "-k", CHOSEN]
    printed = run(*pytests, *FILES[part::PARTS], env=os.environ | variables, cwd=ROOT, timeout=880)
    assert int(re.search(r"(\d+) passed", printed)[1]) > 40 / PARTS
