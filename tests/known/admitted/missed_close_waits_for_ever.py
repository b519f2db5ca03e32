"""A keeper that misses the close waits for ever.

Promised: "Each service exits with 0 once the run has closed."
Happens: one keeper of three is paused while the run closes. The others have exited when it wakes, and it goes on waiting.
Cause: it cannot tell a close from an outage of the others, in which its copy is needed. A feeder or a stager that sees no
keeper's directory waits in the same way if it was cut off for long, and so does a trainer whose stager has died.
"""

import contextlib
import signal
import subprocess

import _tools as tools

from headrace.launch.rundir import free_keepers

PATIENCE_S = 10.0


def judge(scratch):
    directory = scratch / "run"
    with tools.Processes() as processes, free_keepers(3) as addresses:
        init = [*tools.HEADRACE, "init", directory, "--keepers", ",".join(addresses)]
        subprocess.run(init, check=True, capture_output=True)
        keepers = [processes.start([*tools.HEADRACE, "keeper", directory, "--index", n]) for n in range(3)]
        live = tools.until(lambda: (seen := tools.status(directory)).get("live") and seen, "a leader")
        (paused := keepers.pop(live["keeper"] - 1)).send_signal(signal.SIGSTOP)
        processes.start([*tools.HEADRACE, "stop", directory])
        tools.until(lambda: all(each.poll() is not None for each in keepers), "the others to exit", 90)
        paused.send_signal(signal.SIGCONT)
        with contextlib.suppress(subprocess.TimeoutExpired):
            paused.wait(PATIENCE_S)
        how = "is still waiting" if paused.poll() is None else f"has exited with {paused.returncode}"
        return paused.poll() is None, f"{PATIENCE_S:g} s after it woke, the keeper {how}"


tools.main(judge)
