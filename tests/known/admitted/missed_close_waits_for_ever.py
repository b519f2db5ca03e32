"""A keeper that misses the close waits for ever.

Promised: "Each service exits with 0 once the run has closed."
Happens: one keeper of three is down while the run closes. The others have exited when it is started again, and it goes on waiting.
Cause: it cannot tell a close from an outage of the others or a resume, in which its copy is needed. A feeder or a stager that sees no
keeper's directory waits in the same way if it was cut off for long, and so does a trainer whose stager has died.
"""

import contextlib
import subprocess

import _tools as tools

from headrace.launch.rundir import free_keepers

PATIENCE_S = 30.0  # one that hears of the close stays for 15 s, in case others come


def judge(scratch):
    directory = scratch / "run"
    with tools.Processes() as processes, free_keepers(3) as addresses:
        init = [*tools.HEADRACE, "init", directory, "--keepers", ",".join(addresses)]
        subprocess.run(init, check=True, capture_output=True)
        keepers = [processes.start([*tools.HEADRACE, "keeper", directory, "--index", n]) for n in range(3)]
        live = tools.until(lambda: (seen := tools.status(directory)).get("live") and seen, "a leader")
        keepers.pop(index := (live["keeper"] + 1) % 3).kill()
        processes.start([*tools.HEADRACE, "stop", directory])
        tools.until(lambda: all(each.poll() is not None for each in keepers), "the others to exit", 90)
        late = processes.start([*tools.HEADRACE, "keeper", directory, "--index", index])
        with contextlib.suppress(subprocess.TimeoutExpired):
            late.wait(PATIENCE_S)
        how = "is still waiting" if late.poll() is None else f"has exited with {late.returncode}"
        return late.poll() is None, f"{PATIENCE_S:g} s after its start, the keeper {how}"


tools.main(judge)
