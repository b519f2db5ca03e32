"""A stager on a machine of its own that misses the close waits for ever.

Promised: "Each service exits with 0 once the run has closed."
Happens: two stagers are paused while the run closes. The control can see the keeper's directory, and exits. The other has
only a copy of run.toml and the secret, as the guide for separate machines says, and goes on waiting.
Cause: keepers exit soon after the close, so nobody is left to ask. client/close_detector.py then has only the disk to go by.
Keepers and trainers wait in the same way, and so does a feeder that is cut off.
"""

import contextlib
import shutil
import signal
import subprocess

import _tools as tools

import headrace

PATIENCE_S = 6.0  # a stager looks once a second


def judge(scratch):
    directory, far = scratch / "run", scratch / "far"
    with tools.Processes() as processes:
        with headrace.LocalRun(directory, settings={"run": {"lost_after_s": 1.0}}) as run:
            far.mkdir(0o700)
            for name in ("run.toml", "secret"):
                shutil.copy(directory / name, far)
            control, stager = (
                processes.start(
                    [*tools.HEADRACE, "stager", place, "--node", place.name, "--host", "127.0.0.1"]
                )
                for place in (directory, far)
            )
            tools.until(lambda: sum(map(len, run.status().get("groups", []))) == 3, "the stagers to join", 20)
            for process in (control, stager):
                process.send_signal(signal.SIGSTOP)
            subprocess.run([*tools.HEADRACE, "stop", directory], capture_output=True, timeout=60)
            run.wait(60)
        for process in (control, stager):
            process.send_signal(signal.SIGCONT)
        if code := control.wait(30):
            raise tools.CannotTell(f"the control exited with {code}")
        with contextlib.suppress(subprocess.TimeoutExpired):
            stager.wait(PATIENCE_S)
        how = "is still waiting" if stager.poll() is None else f"has exited with {stager.returncode}"
        return stager.poll() != 0, f"{PATIENCE_S:g} s after the control exited, the other stager {how}"


tools.main(judge)
