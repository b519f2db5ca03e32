"""Known bug N7: a version that was decided is undone, with its trainer alive, when its stager restarts.

The promise: "All live trainers apply the same sequence of parameter versions", and `Trainer.step`:
"It returns once the gradient's fate is known and, if it was applied, the model holds that version or a later
one." docs/concepts.md has a stager's death lose only "the samples in its memory".

What happens: a stager is killed while etcd decides a version, and is started again.
`step` then says "applied", in a version that no model ever holds: the next one restores the one before.
The control leaves the stager alive.

The cause: the mean is only in stagers' memory (`UpdateLog`, protocol/recovery/catch_up.py). With one stager the
leader decides on one copy (`Round._decide_if_held`), and `Restores.consider` goes back once that is gone.
"""

import time

import psutil
from _rig import CONTROL, main, until


def judge(c):
    c.begin(1, checkpoint_every_s=600)
    until(60, lambda: c.held() > 30, "30 versions")
    etcd = [
        each for each in psutil.Process(c.processes["keeper-0"].pid).children(True) if "etcd" in each.name()
    ]
    for each in etcd:  # a slow disk, so that the stager dies while a version is being decided
        each.suspend()
    time.sleep(0.5)
    held, since = c.held(), time.time()
    if not CONTROL:
        c.kill("stager-n0")
        c.stager("n0")
    for each in etcd:
        each.resume()
    until(90, lambda: c.held() > held + 5, "training to go on")
    told, lost = c.notes("step", since=since)[0]["version"], c.undone()
    return bool(
        lost
    ), f"`step` said that its gradient is in version {told}; undone, with the trainer alive: {lost}"


main(judge)
