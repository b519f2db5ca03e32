"""With one keeper of three gone, another that is frozen and then killed does not come back without `headrace go-on`.

Promised: "New versions come again once a quorum is back, with no step by hand beyond restarting processes." A majority
is enough if its keepers were "restarted within ten minutes, on files that nothing else touched" (docs/reference/commands.md).

What happens: keeper 2 is lost, and the run goes on. Another keeper's process is frozen for 3 s while its etcd runs on, and
is then killed and started again. The two wait for keeper 2, and nothing is committed until the user says `go-on`.

Cause: storage/etcd/custody.py, `Custody.is_unbroken`: etcd's files were written more than LAST_WRITES_S after the
keeper's last note, which is how a copy looks too.

With `control`, the keeper is killed without being frozen.
"""

import signal
import sys
import time

from _rig import CannotTell, main, status, until, within

from headrace.launch.rundir import free_keepers


def check(rig):
    def committed():
        return status(rig.run).get("committed", -1)

    with free_keepers(3) as addresses:
        rig.make_machines([], addresses)
        for index in range(3):
            rig.start_keeper(index, rig.run)
        rig.start_workers()
        until(lambda: committed() > 0, "a commit", 30)
        rig.kill("keeper-2")
        before = rig.latest()
        until(lambda: committed() > before + 10, "a commit by two keepers", 30)

        follower = 1 - until(lambda: (seen := status(rig.run)).get("live") and seen, "a leader")["keeper"]
        if "control" not in sys.argv:
            rig.processes[f"keeper-{follower}"].send_signal(signal.SIGSTOP)
            time.sleep(3)
        rig.kill(f"keeper-{follower}")
        before = rig.latest()
        rig.start_keeper(follower, rig.run)
        if within(25, lambda: committed() > before + 10):
            return False, "the two keepers went on by themselves"
        if "go-on" not in str(waiting := status(rig.run).get("waiting")):
            raise CannotTell(f"nothing was committed, but not for want of keeper 2: {waiting}")
    return True, f"25 s after the restart nothing more is committed: {waiting}"


main(check)
