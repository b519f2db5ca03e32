"""`poll()` raises into the simulation, and ends it, when the run has no weights of the kind that it follows.

The promise (docs/guides/following.md): "If the follower itself fails, `poll()` logs why and `ended` turns true,
where a `for` loop would raise." Its docstring: "So that a simulation goes on, a follower that has failed only
logs why".

What happens: a simulation polls `follow(ema=True)`, and gets the average for a while. The user then changes the
training script, which no longer has an `ema_decay`, and runs `headrace retrain --from scratch`. The next
`poll()` raises HeadraceError, and the simulation dies. A schedule-free optimizer does the same to a plain
`follow()`. In the `control`, the new script keeps its `ema_decay`.

The cause: `Follower.poll` (follower/follower.py) calls `snapshot.weights_in` with no guard, and that raises the
"refusal" that `weights_alone` (storage/snapshot.py) put in the file.
"""

from pathlib import Path

from _rig import CONTROL, SIMULATION, TRAINING, cli, init, launch, main, steps_put, until

POLLING = SIMULATION.replace("as out:", "as out, headrace.follow(ema=True) as follower:").replace(
    "        time.sleep",
    "        if follower.poll():\n            open('followed', 'w').close()\n        time.sleep",
)


def judge():
    Path("simulate.py").write_text(POLLING)
    Path("train.py").write_text(TRAINING.replace("evaluate=", "ema_decay=0.9, evaluate="))
    init("run")
    run = launch("run")
    until(lambda: Path("followed").exists())
    if not CONTROL:
        Path("train.py").write_text(TRAINING)
    retrain = cli("retrain", "run", "--from", "scratch").done()
    before = steps_put()
    until(lambda: run.poll() is not None or steps_put() > before + 200)
    log = Path("run/logs/rank-0.log").read_text()
    if "Traceback" in log and "in poll" in log:
        return (
            True,
            f"the simulation died in poll() after {steps_put()} of 100,000 steps: {log.splitlines()[-1]}",
        )
    assert retrain.returncode == 0 and run.poll() is None, retrain.text
    return False, f"the simulation went on for {steps_put() - before} steps after the retrain"


main(judge)
