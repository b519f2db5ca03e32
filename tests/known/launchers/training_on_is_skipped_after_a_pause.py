"""If the simulation finishes while the training's job waits after its time limit, `train_on_s` is silently ignored.

Promise (docs/guides/slurm.md): "The two jobs may start, end and be requeued in any order", and when the simulation
finishes "The training's job drains, trains on, and closes the run." (docs/guides/long-runs.md): the next job loads
the saved samples.

What happens: with `train_on_s = 8`, the training's job closes in order at its time limit, and is requeued. The
simulation finishes meanwhile. The requeued job makes no version at all, and is COMPLETED. In the control the
simulation finishes once that job is back, and it trains on.

Cause: not traced. The leader does enter training on, and stays there for the 8 s, so it seems that a stager with only
saved samples serves no batch (stager/samples/). `Shutdown._has_trained_enough` (protocol/run/shutdown.py) then goes by
the time alone. The first job had spent 8 s training on in its pause, though the simulation had not ended.
"""

import time

from _rig import CONTROL, cluster, main, need


def test():
    with cluster(2) as site:
        site.configure("training", train_on_s=8)
        simulation, training = site.submit(1, "--only", "simulation"), site.submit(1, "--only", "training")
        site.await_training(version=30)
        site.run("scontrol", "update", "partition=all", "state=down")  # the queue is long
        site.warn(training)
        need(lambda: site.state(training) == "PENDING", 60, "the requeue")
        before = site.status()["version"]
        if not CONTROL:
            time.sleep(3)
            site.write("finish")
            need(lambda: site.state(simulation) == "COMPLETED", 60, "the simulation's end")
        site.run("scontrol", "update", "partition=all", "state=up")
        if CONTROL:
            site.await_training(version=before + 5)
            before = site.status()["version"]
            site.write("finish")
        if (state := site.await_end(training, 90)) not in ("COMPLETED", "FAILED"):
            raise RuntimeError(f"the job is {state}")
        more, saved = (
            site.status()["committed"] - before,
            [p for p in site.directory.glob("run/carry-over/**/*") if p.is_file()],
        )
        return state == "COMPLETED" and more < 20, (
            f"with train_on_s = 8 and {len(saved)} file(s) of saved samples, the job made {more} versions "
            f"after the simulation's end, and is {state}"
        )


main(test)
