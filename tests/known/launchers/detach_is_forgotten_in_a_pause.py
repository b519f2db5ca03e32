"""`headrace detach` succeeds while the attached job waits in the queue, and that job then attaches itself again.

Promise (docs/reference/commands.md): "headrace detach RUN_DIR: stop a run that shares another's simulation", and a
stop "exits with 0 only if the run has closed and no launcher is about to open it again. It ends a Slurm job's
pause too." (docs/guides/several-models.md: "either job may be requeued while the other goes on.")

What happens: the job with `--attach-as` meets its time limit and is requeued. While it waits for nodes, the user
runs `headrace detach`, which exits with 0. The job then starts, opens the run, attaches it and trains on. In the
control the user runs `headrace stop`, and the job ends at once.

Cause: `detach` (launch/attachment.py) calls `stop` only if a keeper is alive, so it leaves no mark for launchers.
"""

from _rig import CONTROL, ENDED, cluster, main, need


def test():
    with cluster(2) as site:
        site.submit(1)
        second = site.submit(1, "--attach-as", "second")
        site.await_training("second")
        site.run("scontrol", "update", "partition=all", "state=down")  # the queue is long
        site.warn(second)
        need(lambda: site.state(second) == "PENDING", 60, "the requeue")
        code, said = site.headrace("stop" if CONTROL else "detach", "second")
        before = site.status("second")["version"]
        site.run("scontrol", "update", "partition=all", "state=up")
        need(
            lambda: site.state(second) in ENDED or site.status("second").get("version", 0) > before + 20,
            90,
            "the job",
        )
        after = site.status("second")
        return code == 0 and after["phase"] != "closed", (
            f"the command exited with {code} ({said}) at version {before}; "
            f"then the job is {site.state(second)}, and the run is {after['phase']} at version {after['version']}"
        )


main(test)
