"""A closed run whose latest checkpoint is damaged cannot go back to an earlier one, as its error advises.

The promise (docs/guides/recovery.md): "A retrain needs a run that is open. To go back in one that has closed,
launch it again first." The run's own error says "go back to an earlier one with `headrace retrain --from`".

What happens: the only copy of the latest checkpoint is damaged after the close. The run is launched again, and
as soon as `status` gives that advice, it is followed. The launcher ends the run on that very error, so the
retrain fails, though the earlier checkpoint is sound.

The cause: the error of `Restores.consider` (protocol/recovery/restores.py) is fatal to the launcher
(`heed_error` in launch/local.py), and `retrain` (client/retrain.py) needs live keepers.

With `control`, no file is damaged.
"""

import _rig
from _rig import CONTROL, until


def check(rig):
    rig.create(training={"checkpoint_every_s": 1})
    launcher = rig.launch()
    until(lambda: len(rig.checkpoints()) >= 3, "three checkpoints")
    rig.flag("finish")
    launcher.wait(90)
    earlier = rig.checkpoints()[-2]["version"]
    if not CONTROL:
        latest = max(rig.run.glob("keeper-0/checkpoint/*"), key=lambda path: path.stat().st_mtime)
        latest.write_bytes(latest.read_bytes()[:-8] + b"damaged!")
    launcher = rig.launch(name="resume")
    is_time = lambda status: status.get("live") and (CONTROL or status.get("error"))
    until(lambda: launcher.poll() is not None or is_time(rig.status()), "the resume")
    code, said = rig.retrain(earlier, timeout_s=45)
    print(rig.log("resume")[-500:])
    return (
        code != 0,
        f"retrain --from {earlier} exited with {code} ({said!r}); the launcher's status is {launcher.poll()}",
    )


_rig.main(check)
