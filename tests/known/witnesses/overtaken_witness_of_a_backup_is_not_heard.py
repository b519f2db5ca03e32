"""A keeper goes back to a backup while a node is paused, and the run passes that node's versions again.

The promise: "No keeper takes charge from an etcd that is behind ... what a live process was told"
(docs/protocol.md, I1).

What happens: the node wakes, and takes the other weights that now have its commit's number, with no `error`.
In the control nothing is paused, and the keeper refuses to lead.

The cause: a testimony has only numbers, and the new history has passed them all.
"""

import shutil
import signal
import time

from _rig import CONTROL, main, until, within


def judge(c):
    c.begin(2, checkpoint_every_s=1, lost_after_s=2, wait_for_node_s=2)
    c.kill("keeper-0")
    shutil.copytree(c.run, backup := c.folder / "backup")
    goal = c.held() + 50
    c.keeper(0)
    committed = until(60, lambda: (n := c.status()["committed"]) > goal and n, "a later commit")
    c.signal(signal.SIGSTOP, *(far := [] if CONTROL else ["stager-n1", "trainer-n1"]))
    c.kill("keeper-0", "stager-n0", "trainer-n0", "feeder")
    c.run, c.env["HEADRACE_RUN"], goal = backup, str(backup), c.held() + 10
    c.keeper(0)
    c.start("feeder", [*c.processes["feeder"].args[:-1], backup], HEADRACE_NODE="sim")
    c.stager("n0")
    c.trainer("n0")
    until(90, lambda: (now := c.status())["committed"] > goal or now["error"], "versions, or a refusal")
    c.signal(signal.SIGCONT, *far)
    woken = time.time()
    within(20, lambda: c.status()["error"] or "trainer-n1" in c.contributors(since=woken + 2))
    error = c.status()["error"]
    return not error, error or f"commit {committed} is lost, with no error"


main(judge)
