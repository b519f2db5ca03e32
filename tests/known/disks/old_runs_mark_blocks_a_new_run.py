"""A new run cannot begin where an earlier run's `reached-N.json` lies, and is told that it has lost its data.

The promises: a mistake gives one sentence that names the fix (docs/api.md), and `id` is drawn "so that two runs
... stay apart" (docs/configuration.md). "Then copy the directory to every machine" (docs/guides/machines.md).

What happens: a new run is made and copied to the keepers' machines, to the same path as the last. Each keeper
says that its directory "belongs to another run: move it away", which is done. The keepers then say "Most keepers
have lost etcd's data, so this run cannot go on: put their keeper directories back, or start a new run". Neither
helps, and nothing names the file that is in the way.

The cause: `HighWaterMark` (storage/identity.py) has no run id, so `was_founded` and `high_water` take any run's
mark for this one's.

With `control`, the marks are moved away too.
"""

import shutil

import _rig
from _rig import CONTROL, within


def check(rig):
    rig.create()
    rig.start_keepers()
    rig.start_workers()
    rig.commit_after(0)
    rig.close()
    shutil.rmtree(rig.work)
    rig.create()
    rig.start_keepers()
    if rig.exits(patience_s=15) != [None] * 3:
        print(rig.log("keeper-0").splitlines()[-1])
    rig.kill()
    for index in rig.everyone:
        rig.home(index).rename(rig.top / f"earlier-{index}")
        if CONTROL:
            (rig.machine(index) / f"reached-{index}.json").unlink()
    rig.start_keepers()
    rig.start_workers()
    within(50, lambda: rig.committed() > 0 or rig.status().get("error"))
    committed, error = rig.committed(), rig.status().get("error") or ""
    is_named = "reached-" in error + rig.log("keeper-0")
    return (
        committed <= 0 and not is_named,
        f"the new run has committed {committed}, and its error is {error!r}",
    )


_rig.main(check)
