"""With five keepers, one whose refill is stuck keeps every other from being refilled, and the run is then lost.

The promises: a commit survives the loss of any two of five keepers (docs/configuration.md), a keeper with an
empty disk is refilled by a restart (docs/protocol.md), and "new versions come again once a majority of keepers
and one trainer are up" (docs/reference/guarantees.md).

What happens: keeper 4 gets a new disk that has no room for etcd's log, and is switched off. Keeper 3 then gets
a new, sound disk. It copies the checkpoints and the ledger, and `status` shows nothing wrong with it, but its
etcd never joins. Long after, keeper 2's machine is destroyed, and keeper 1 is restarted. Keepers 0, 1 and 3 are
sound and up, yet nothing is committed again, and `go-on` is refused.

The cause: `EtcdSupervisor._join` (storage/etcd/process.py) removes the old member and adds a learner. etcd
allows one learner at a time, and nobody removes that of a keeper which is stuck or gone. So keeper 3 takes its
own vote away, and is refused a new one for ever ("too many learner members").

With `control`, keeper 4 is switched off without having been started on the small disk.
"""

import time

import _rig
from _rig import CONTROL, command, within


def check(rig):
    rig.create(keepers=5)
    rig.start_keepers()
    rig.start_workers()
    rig.commit_after(0)
    rig.kill(4)
    rig.replace_disk(4)
    if not CONTROL:
        rig.mount_tmpfs(rig.home(4), 30)
        rig.start_keepers(4)
        time.sleep(8)
        rig.kill(4)
    rig.commit_after(rig.committed())

    rig.kill(3)
    rig.replace_disk(3)
    rig.start_keepers(3)
    is_refilled = bool(within(30, lambda: "votes again" in rig.log("keeper-3")))
    before = rig.commit_after(rig.committed())
    status = rig.status()
    print(
        "After keeper 3's restart, status has",
        {key: status.get(key) for key in ("error", "waiting", "waiting_for")},
    )
    print(rig.log("keeper-3")[-300:])

    rig.kill(2)
    rig.replace_disk(2)
    if not within(60, lambda: rig.committed() > before + 30):
        return (
            True,
            f"keeper 3 voted again within 30 s: {is_refilled}; with keepers 0, 1 and 3 up, commits stopped near {before}",
        )
    before = rig.committed()
    rig.kill(1)
    rig.start_keepers(1)
    goes_on = lambda: rig.committed() > before + 100
    code, said = (0, "not needed") if within(25, goes_on) else command("go-on", rig.work, "--without", "2,4")
    is_back = bool(within(20, goes_on))
    return not is_back, (
        f"keeper 3 voted again within 30 s: {is_refilled}; with keepers 0, 1 and 3 up, commits went on after "
        f"{before}: {is_back}; go-on exited with {code}: {said}"
    )


_rig.main(check)
