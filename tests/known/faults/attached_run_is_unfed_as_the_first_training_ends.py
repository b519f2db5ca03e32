"""2045. With a job for each side, an attached run loses what is put as the first training's job ends.

Promise (docs/guides/several-models.md): "either job may be requeued while the other goes on".

What happens: the first run's training job reaches its time limit, while the simulation and the attached run go on.
The attached run trains on every step but those of the next few seconds. In the control no job ends.

Cause: the feeders end at the first run's close, and only then does `SimulationJob._follow_keepers` start new ones.
"""

import shlex

from _rig import CONTROL
from _slurm import main, programs

from tests.fanout.test_running import new_rig, see_new_samples_used


def judge(user):
    other = new_rig(user.directory.parent, "other")
    user.edit("run.toml", "# ranks = 0", "ranks = 1")
    simulating = user.submit(1, *programs(user), "--only=simulation")
    first = user.submit(1, *programs(user), "--only=training", "--drain-s=0", "--requeues=0")
    see_new_samples_used(user, user)
    training = shlex.join(other.command("training"))
    second = user.submit(1, "--attach-as", other.directory, "--training", training)
    see_new_samples_used(user, user, other)
    if not CONTROL:
        user.warn(first)
        user.await_end(first)
    see_new_samples_used(user, other)
    user.notes.flag("finish")
    for job in simulating, second:
        user.await_end(job)
    used = {sample[2] for step in other.notes.read("step") for sample in step.fresh}
    missed = sorted(set(range(min(used), max(used))) - used)
    return bool(missed), f"of steps {min(used)} to {max(used)}, the attached run got nothing of {len(missed)}"


main(judge, nodes=3)
