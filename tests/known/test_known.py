"""Shows each bug in docs/known-issues.md, as a test that is expected to fail.

A script is one case of its bug, and its docstring gives the promise, what happens and the likely cause. It
exits with 1 while the bug shows, with 0 once the behaviour is right, and with 2 if it cannot tell, as without
root. Many are races, so a pass does not fail the build. `make test` runs them after the other tests, which
they would starve.

When you fix a bug, give it a test beside its part, and remove its scripts, its line in bugs.toml and its row
on that page.
"""

import os
import re
import signal
import subprocess
import sys
import tomllib
from contextlib import suppress
from pathlib import Path

import pytest

HERE = Path(__file__).parent
ROOT = HERE.parents[1]
SCRIPTS = tomllib.loads((HERE / "bugs.toml").read_text())
LIMIT_S, CLEARING_UP_S = 240, 30


class StillShowsError(Exception):
    pass


def run(script: Path, log: Path) -> int | None:
    """None if it ran out of time."""
    with log.open("w") as output:
        streams = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": output}
        process = subprocess.Popen([sys.executable, script], cwd=ROOT, start_new_session=True, **streams)
    try:
        return process.wait(LIMIT_S)
    except subprocess.TimeoutExpired:
        process.send_signal(signal.SIGINT)  # so that it ends what it started
        with suppress(subprocess.TimeoutExpired):
            process.wait(CLEARING_UP_S)
        return None
    finally:
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


@pytest.mark.xfail(raises=StillShowsError, reason="see docs/known-issues.md")
@pytest.mark.parametrize(("bug", "script"), [(bug, script) for bug in SCRIPTS for script in SCRIPTS[bug]])
def test_the_behaviour_is_right(bug, script, tmp_path):
    code = run(HERE / script, log := tmp_path / "output")
    lines = log.read_text(errors="replace").strip().splitlines() or [""]
    # A script that dies of an exception exits with 1 too, which is no sign of the bug.
    crashed = "Traceback (most recent call last):" in lines and re.match(
        r"[\w.]+(Error|Exception|Expired)\b", lines[-1]
    )
    if code == 1 and not crashed:
        raise StillShowsError(f"{bug}: {lines[-1]}")
    if code != 0:
        pytest.skip(f"{script} could not tell: {lines[-1]}")


def test_the_page_lists_just_these_bugs_and_every_script_is_run():
    page = (ROOT / "docs/known-issues.md").read_text()
    assert re.findall(r"(?m)^\| (\d+) \|", page) == list(SCRIPTS)
    assert {HERE / script for scripts in SCRIPTS.values() for script in scripts} == set(
        HERE.glob("*/[a-z]*.py")
    )
