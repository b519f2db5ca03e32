"""A keeper that is frozen together with its etcd's doorman, and then killed, waits for a keeper that is gone.

Promised: new versions come again once a quorum is back, with no step by hand beyond restarting processes.
Happens: of three members, one has its keeper and its doorman frozen for 3 s while its etcd writes on. It is killed and started again, and another is lost. It then waits for the lost one, or for `headrace go-on`.
Cause: nobody renews the note of custody (storage/etcd/custody.py), so the log is newer than the note, as it is after a backup has been copied over it.
`control`: the doorman is not frozen, and renews the note in the keeper's place.
"""

import os
import signal
import sys
import time
from pathlib import Path
from unittest.mock import patch

import _tools as tools


def judge(scratch):
    from headrace.storage.etcd.custody import Custody
    from headrace.storage.etcd.recovery import startup_state_on_disk
    from tests.etcd.conftest import Cluster

    cluster, keep = Cluster(scratch, 3), Custody.keep
    try:
        cluster.start(0, 1, 2)
        cluster.put(b"first")
        cluster.voters()
        cluster.until(lambda: all(startup_state_on_disk(cluster.run, n).current for n in range(3)))
        cluster.idle(1.0)  # for each doorman to have seen its keeper's note
        frozen, lost = (2, 1) if cluster.leader() == 1 else (1, 2)
        etcd = cluster.members[frozen].pid
        (doorman,) = Path(f"/proc/{etcd}/task/{etcd}/children").read_text().split()
        with patch.object(Custody, "keep", lambda self, member: self.index == frozen or keep(self, member)):
            if "control" not in sys.argv:
                os.kill(int(doorman), signal.SIGSTOP)
            cluster.idle(3.0)
            cluster.put(b"second")
            cluster.idle(0.5)
            cluster.kill(frozen, lost)
        cluster.idle(3.0)  # until the third has noticed that it has no quorum
        cluster.start(frozen)
        give_up_at = time.monotonic() + 20
        while time.monotonic() < give_up_at:
            if cluster.call(cluster.gateway.read, ""):
                return False, "the two have a quorum again"
            cluster.idle(0.2)
        if not (waiting := cluster.members[frozen].waiting):
            raise tools.CannotTell("the two have no quorum, and do not say that they wait")
        return True, f"after 20 s: {waiting}"
    finally:
        cluster.kill(*cluster.members)


if __name__ == "__main__":
    tools.main(judge)
