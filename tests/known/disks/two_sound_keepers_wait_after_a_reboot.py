"""Known bug N69. After a reboot, two sound keepers of three wait for the third until somebody runs `go-on`.

The promise (docs/guarantees.md, and docs/reference/guarantees.md): "New versions come again once a majority of
keepers and one trainer are up. Restarting processes is all it takes."

What happens: keeper 2's machine is destroyed, and the run goes on. Then keeper 1's machine reboots, with its disk
intact. Keeper 0, the stager and the trainer never stop, and keeper 0 has every commit. Nothing is committed again.

The cause: after a reboot `Custody.is_unbroken` (storage/etcd/custody.py) is false, so `starters` (recovery.py)
has only one usable log. It does not ask whether the keeper that kept running was in the last quorum.

With `control`, keeper 1 is restarted with no reboot.
"""

import _rig
from _rig import CONTROL, within


def check(rig):
    rig.create()
    rig.start_keepers()
    rig.start_workers()
    rig.commit_after(0)
    rig.kill(2)
    before = rig.commit_after(rig.commit_after(0) + 50)
    rig.kill(1)
    if not CONTROL:
        rig.reboot()
    rig.start_keepers(1)
    goes_on = bool(within(40, lambda: rig.committed() > before + 100))
    return (
        not goes_on,
        f"commits went on after {before} within 40 s: {goes_on}; status says: {rig.status().get('waiting')}",
    )


_rig.main(check)
