"""If the leader's machine stops taking connections, it stays in charge, commits nothing, and training
stops for good.

Promised (R2, R1, C4): training goes on while a node is cut off; "new versions come again once a majority
of keepers and
one trainer are up"; commits come at the configured interval.

What happens: three keepers. A firewall begins to drop what is sent to the leader's three ports, while the
calls that it
makes itself still work. The other two keepers, their etcd members, the stager and the trainer are healthy
and all reach
each other. Nothing is committed from then on. Training goes on for at most 256 versions, all of which a
crash would
undo, and then stands for as long as the rule does. No other keeper takes charge, and `status` and `stop`
find no leader.
The same rule on a standby's ports costs nothing.

Cause: heartbeats travel on links that their sender dials (keeper/peers.py). The standbys still hear the
leader, so
protocol/election.py never has them read etcd. The leader hears no standby, so it can store no segment on
two disks, but
it does not resign for that. It dials the stagers and other etcd members itself, so it is not `deaf` and
its swaps succeed.

It runs in a network namespace of its own, and needs `unshare`, `ip` and `nft`. With the argument
`control`, the rule is on
a standby's ports.
"""

import os
import subprocess
import sys
import time
import tomllib

from _cold import commit_on, committed, machines
from _rig import main, status


def check(rig):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    places = machines(rig, 3)
    for index, place in enumerate(places):
        rig.start_keeper(index, place)
    rig.start_workers()
    commit_on(rig, 50)
    victim = (status(rig.run)["keeper"] + ("control" in sys.argv)) % 3
    port = int(tomllib.loads((rig.run / "run.toml").read_text())["run"]["keepers"][victim].split(":")[1])
    chain = f"chain c {{ type filter hook input priority 0; th dport {port}-{port + 2} drop; }};"
    subprocess.run(["nft", "-f", "-"], input=f"table ip t {{ {chain} }}", text=True, check=True)

    time.sleep(25)
    version, commit = rig.latest(), committed(rig)
    time.sleep(20)
    line = (
        f"from 25 to 45 s after keeper {victim} could no longer be called, the version went from {version} "
        "to "
        f"{rig.latest()} and the commit from {commit} to {committed(rig)}"
    )
    return rig.latest() == version or committed(rig) == commit, line


if not os.environ.get("IN_OWN_NETWORK"):
    private = ["unshare", *["--map-root-user"] * (os.getuid() != 0), "--net"]
    os.execvpe("unshare", [*private, sys.executable, *sys.argv], os.environ | {"IN_OWN_NETWORK": "1"})
main(check)
