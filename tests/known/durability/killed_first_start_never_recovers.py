"""A keeper that is killed just as its etcd first starts can never start again.

Promised: "Killing ... any process ... may cost time, but never a right answer"; "After a failure, restarting the
processes is all that you need do".

What happens: etcd makes its log, and a moment later writes the first entry, which lists the members. If it is killed
between the two (a few milliseconds on a fast disk, and several syncs on a shared file system), the log is there and
empty. The keeper starts etcd on it again and again. That etcd knows no member, never has a leader, and never exits.
The keeper's log says nothing, and `headrace run` waits for ever.

Cause: storage/etcd/recovery.py, read_log gives LogPosition(0, 0, id) for such a log, which is true, so
storage/etcd/process.py, _live does not clear the directory as it does when there is no log.
"""

import os
import shutil
import time

from _rig import CannotTell, main, status, within


def check(rig):
    from headrace.launch.rundir import free_keepers
    from headrace.storage.etcd.recovery import read_log

    data = rig.run / "keeper-0" / "etcd"
    with free_keepers(1) as keepers:
        rig.make_machines([], keepers)
        for _ in range(15):
            shutil.rmtree(data.parent, ignore_errors=True)
            rig.start_keeper(0, rig.run)
            log, give_up_at = str(data / "member" / "wal"), time.monotonic() + 20
            while not os.path.exists(log) and time.monotonic() < give_up_at:
                pass
            rig.kill()
            time.sleep(0.3)
            if os.path.exists(log) and not (read_log(data) or (0, 0))[1]:
                break
        else:
            raise CannotTell("no kill came before etcd's first entry")
        keeper = rig.start_keeper(0, rig.run)
        if within(25, lambda: status(rig.run).get("live")):
            return False, "the keeper took charge after its restart"
        said = rig.log("keeper-0")
        return (
            True,
            f"restarted, the keeper did not take charge in 25 s (exit {keeper.poll()}); its log has {len(said)} bytes",
        )


main(check)
