"""2049. A training job closes the run, though the next simulation's job is in the queue.

Promise (docs/guides/slurm.md): "The two jobs may start, end and be requeued in any order."

What happens: one simulation's job ends while a training job and the next simulation's are held in the queue. The
latter has its side in a variable. The training job starts, takes that end for its own simulation's, and closes the
run. In the control, `--only simulation` stands in the script.

Cause: `coming_simulation` (launch/slurm/chain.py) knows a simulation's job only by its text.
"""

from _rig import CONTROL, until
from _slurm import main, programs


def judge(user):
    side, job = "simulation" if CONTROL else "$SIDE", user.directory / "job.sbatch"
    (script := user.directory / "next.sbatch").write_text(f"#!/bin/sh\nexec bash {job} --only {side}\n")
    held = "sbatch", "--parsable", "--nodes=1", "--hold"
    user.site.run(*held, "--export=ALL,SIDE=simulation", script)
    training = user.site.run(*held, job, *programs(user), "--only=training")
    user.notes.flag("finish")
    user.await_end(user.submit(1, *programs(user), "--only=simulation", "--wait-s=1"))
    user.site.run("scontrol", "release", training)
    signs = "stays open", "The run has closed"
    said = until(lambda: [sign for sign in signs if sign in user.output(training)], "it to wait or to close")
    return signs[1] in said, f"with a simulation's job in the queue, the training job said {said}"


main(judge, nodes=1)
