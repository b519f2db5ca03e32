"""7030. A paused stager of a run that crashed stops a new run with the same run.toml and secret.

The promise: a run can be begun again from those two files, and new versions come while a majority of its keepers
and a trainer are up. In the control the old stager is killed with the rest.

The cause: it testifies to commits of another founding, and with no note of that run's close, the new keeper cannot
tell it from a witness of emptied disks (storage/closed_runs.py).
"""

import shutil
import signal
import time

from _rig import CONTROL, HEADRACE, ROLES, main, until, within


def judge(c):
    c.begin(1, checkpoint_every_s=1)
    until(60, lambda: c.status()["committed"] > 0, "a commit")
    time.sleep(1)  # for the stager to be told of it
    c.signal(signal.SIGKILL if CONTROL else signal.SIGSTOP, "stager-n0")
    c.kill(*c.processes.keys() - {"stager-n0"})
    old, c.run = c.run, c.folder / "new"
    c.run.mkdir(0o700)
    for name in "run.toml", "secret":
        shutil.copy(old / name, c.run)
    c.env["HEADRACE_RUN"] = str(c.run)
    c.keeper(0)
    c.start("feeder", [*HEADRACE, "feeder", c.run], HEADRACE_NODE="sim")
    c.start("simulation", [*ROLES, "simulate"], HEADRACE_NODE="sim")
    c.stager("n1")
    c.trainer("n1")
    until(
        90, lambda: "trainer-n1" in c.contributors() and c.status()["committed"] > 0, "the new run to train"
    )
    c.signal(signal.SIGCONT, "stager-n0")
    error = within(10, lambda: c.status().get("error"))
    since = time.time() + 1
    goes_on = within(5, lambda: c.contributors(since))
    return not goes_on and bool(error), f"the new run goes on: {bool(goes_on)}; its error: {error}"


main(judge)
