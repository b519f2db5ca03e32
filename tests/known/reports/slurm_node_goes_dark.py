"""Under Slurm, one passing error while restarting a process ends everything on that node for good, and silently.

Promised (docs/guides/slurm.md): if "a keeper, feeder, stager or trainer dies", the job "restarts it".

What happens: a trainer is killed, and its log cannot be opened for the next 3 s, as when a shared file system has a
hiccup. (A failed fork is the same.) The node's supervisor ends its keeper, feeder and stager too, and never starts
any again. Nothing is logged. The job neither fails nor requeues: it holds its nodes until the time limit, also after
the simulation has finished.

Cause: launch/supervisor.py, `_supervise`, ends all on any OSError and sets `failure`. launch/slurm/node.py,
`run_node`, never looks at `supervisor.failure`, so it waits for ever. launch/slurm/job.py, `_watch`, has no limit on
the time without a keeper.
"""

import contextlib
import time

import psutil
from _rig import TRAIN, conclude, python, until
from _slurm import cluster


def commands(site):
    found = {}
    for process in site.processes("node1"):
        with contextlib.suppress(psutil.Error):
            found[process] = process.cmdline()
    return found


with cluster(nodes=1) as user:
    site = user.site
    (site.directory / "train.py").write_text(TRAIN.format(inputs=4, options="", before="", after="", then=""))
    job = user.submit(1, "--simulation", python("simulate.py", 400), "--training", python("train.py"))
    if not until(lambda: user.status()["version"] > 10, 50):
        conclude(2, f"The job did not train: {user.output(job)[-300:]!r}")
    log = user.directory / "logs/trainer-node1-0.log"
    log.unlink()
    log.mkdir()  # so that opening it fails
    next(process for process, words in commands(site).items() if words[1:] == ["train.py"]).kill()
    time.sleep(3)
    log.rmdir()
    moved_on = lambda: user.job(job)["JobState"] != "RUNNING" or user.job(job)["Restarts"] != "0"  # noqa: E731
    if until(moved_on, 80):
        conclude(0, f"The job went on to {user.job(job)['JobState']}.")
    roles = [words[3] for words in commands(site).values() if words[1:3] == ["-m", "headrace"]]
    said = user.output(job).strip().splitlines()[-1]
conclude(
    int("keeper" not in roles), f"80 s later the job is RUNNING, with only {roles}. Its last line: {said}"
)
