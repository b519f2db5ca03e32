"""Runs to watch, and the command as a user types it."""

import subprocess
import sys
import time
from contextlib import contextmanager

import headrace
from tests.system.rig import ENV, HEADRACE, PATIENCE_S


def launch(tmp_path, settings=None, trainers=1, ranks=1, keepers=1, **pace):
    """Each trainer has a stager. The ranks go on until `finish`."""
    options = [f"--{name}={value}" for name, value in (pace | {"trainers": trainers}).items()]

    def program(role):
        return [sys.executable, "-m", "tests.watch.programs", role, str(tmp_path / "finish"), *options]

    return headrace.LocalRun(
        tmp_path / "run",
        simulation=program("simulate"),
        training=program("train"),
        ranks=ranks,
        trainers=trainers,
        stagers=trainers,
        keepers=keepers,
        settings=settings,
        env=ENV,
    )


def finish(run):
    (run.directory.parent / "finish").touch()
    run.wait(PATIENCE_S)


def see(run, condition, in_a_row=1, meanwhile=lambda: time.sleep(0.5)):
    """The live overview, once it has met the condition in so many looks running."""
    give_up_at, met = time.monotonic() + PATIENCE_S, 0
    while True:
        seen = headrace.overview(run.directory)
        met = met + 1 if seen["live"] and condition(seen) else 0
        if met == in_a_row:
            return seen
        assert time.monotonic() < give_up_at, f"waited in vain; the verdict is {seen['verdict']}"
        meanwhile()


def command(*words):
    return subprocess.run([*HEADRACE, *map(str, words)], capture_output=True, text=True, check=False)


@contextmanager
def dashboard(directory):
    """Yields the process, and the address that it prints."""
    argv = [*HEADRACE, "dashboard", str(directory), "--port=0"]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process, process.stdout.readline().split()[1]
        finally:
            process.kill()
