"""A change of leader undoes a stop that was acknowledged, if an earlier `stop --train-on-s` is still waiting.

The promises: with `train_on_s`, the run trains on "for this long" (`headrace.stop`), and a stop that has been
acknowledged holds, whichever keeper leads (O16).

What happens: one terminal runs `headrace stop --train-on-s 600`, and waits. The operator then needs the nodes
sooner, and gives `headrace stop --train-on-s 10 --no-wait`, which is acknowledged. The leading keeper dies. The
run trains on for the ten minutes. With `control`, the first command does not wait, and the same keeper dies.

The cause: `stop` (client/client.py) sends its request again to each new leader, and `Shutdown._on_stop`
(protocol/run/shutdown.py) takes that for a later request: it sets `train_on` again, and clears `undo_at`.
"""

import os
import signal
import time

from _rig import CONTROL, HEADRACE, SIMULATE, TRAIN, command, main, must, start, status, until


def check(top):
    import headrace

    run = top / "run"
    with headrace.LocalRun(
        run, simulation=SIMULATE, training=TRAIN, keepers=3, env={"END": 10**6, "STEP_S": 0.2}
    ) as local:
        until(lambda: status(run).get("version", 0) > 100, "training")
        start([*HEADRACE, "stop", run, "--train-on-s", 600, *["--no-wait"] * CONTROL], top / "first")
        leader = until(lambda: (seen := status(run)).get("training_on") and seen, "the training on")["keeper"]
        must(command("stop", run, "--train-on-s", 10, "--no-wait"))
        asked_at = time.monotonic()
        os.kill(local.pid(f"keeper-{leader}"), signal.SIGKILL)
        time.sleep(15)
        late = status(run).get("version")
        until(lambda: status(run).get("phase") == "closed" or time.monotonic() > asked_at + 45, "the close")
        seen, after_s = status(run), time.monotonic() - asked_at
        command("stop", run, "--patience-s", 0)
    return seen["version"] > late, (
        f"{after_s:.0f} s after a stop that asked for 10 s, the run is {seen['phase']}, "
        f"and has made {seen['version'] - late} versions since the 15th second"
    )


main(check)
