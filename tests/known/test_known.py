"""Shows each bug in the known issues, as a test that is expected to fail.

A script is one case of its bug, and its docstring gives the promise, what happens and the likely cause. It
exits with 1 while the bug shows, with 0 once the behaviour is right, and with 2 if it cannot tell. Many are
races, so a miss is reported and fails nothing. But a script that crashes every time guards nothing, and
fails. `make known` runs them.

When you fix a bug, give it a test beside its part, and remove its scripts, its line in bugs.toml and its row
in the README.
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
LIMIT_S, CLEARING_UP_S = 420, 30
SLOWEST = ("822",)  # it takes minutes, so it begins first
TRIES = 3  # a script that misses its moment can raise, too
EXCEPTION = r"[\w.]+(Error|Exception|Expired)\b"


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


def show(script: Path, log: Path) -> None:
    for _ in range(TRIES):
        code = run(script, log)
        output = log.read_text(errors="replace").strip()
        last = output.rpartition("\n")[2]
        # An exception gives status 1 too, or 2 if a rig catches it, and is no sign of the bug.
        died = "Traceback (most recent call last):" in output and re.match(EXCEPTION, last)
        if code not in (0, 1, 2, None) or (
            code and (died or re.match(f"(?i:could not tell): {EXCEPTION}", last))
        ):
            continue
        if code == 1:
            raise StillShowsError(last)
        if code != 0:
            pytest.skip(f"{script.name} could not tell: {last}")
        return
    pytest.fail(f"{script.name} crashed {TRIES} times, so mend it:\n{output[-3000:]}")


@pytest.mark.skipif(os.geteuid() != 0, reason="the scripts make namespaces and mounts, which needs root")
@pytest.mark.xfail(raises=StillShowsError, reason="see the known issues")
@pytest.mark.parametrize(
    "script",
    [
        pytest.param(script, id=f"bug_{bug}_{Path(script).stem}")
        for bug in sorted(SCRIPTS, key=lambda bug: bug not in SLOWEST)
        for script in SCRIPTS[bug]
    ],
)
def test_the_behaviour_is_right(script, tmp_path):
    show(HERE / script, tmp_path / "output")


@pytest.mark.parametrize(
    ("code", "outcome"),
    [
        ("exit(1)", StillShowsError),
        ("exit(2)", pytest.skip.Exception),
        ("import os; os.gone", pytest.fail.Exception),
        ("print('Could not tell:', repr(KeyError('gone'))); exit(2)", pytest.fail.Exception),
        ("import os; os.kill(os.getpid(), 9)", pytest.fail.Exception),
    ],
)
def test_a_script_that_crashes_fails(code, outcome, tmp_path):
    (script := tmp_path / "script.py").write_text(code)
    with pytest.raises((StillShowsError, pytest.skip.Exception, pytest.fail.Exception)) as caught:
        show(script, tmp_path / "output")
    assert caught.type is outcome
