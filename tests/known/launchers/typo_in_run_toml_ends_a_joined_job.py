"""A slip in run.toml, mended within two seconds, fails a `--join` job, though the run's own job goes on.

Promise (docs/guides/slurm.md, "More trainers"): the job "follows the run through a crash and a requeue. It ends
when the run closes".

What happens: the user edits run.toml for the next job, saves it with a misspelt setting, and mends that. The
joined job is FAILED, and its trainers and stagers are killed. In the control the edit has no mistake.

Cause: `join_job` (launch/slurm/joining_job.py) opens run.toml twice a second, and lets the error out.
`SimulationJob._look` and `Attachment.ending` do suppress it.
"""

import time

from _rig import CONTROL, cluster, main, need


def test():
    with cluster(2) as site:
        first, joined = site.submit(1), site.submit(1, "--join")
        need(lambda: site.status().get("trainers") == 2, 90, "two trainers")
        sound = site.read("run/run.toml")
        site.configure("training", **{"train_on_s" if CONTROL else "train_on": 60})
        time.sleep(2)
        site.write("run/run.toml", sound)
        state = site.await_end(joined, 15)
        return (
            state != "RUNNING",
            f"the run's job is {site.state(first)}, and the joined one is {state}: {site.last_words(joined)}",
        )


main(test)
