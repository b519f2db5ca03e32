"""A leader that is cut off from the feeders, or from the only trainer's node, stays in charge for as long
as that lasts.

Promised (R1, R8, C4): new versions come once a majority of keepers and one trainer are up; commits come at
the configured
interval. The election hands over for just this reason if the leader reaches no stager with a trainer.

What happens: three keepers. The paths between the leader's machine and one other node break. Both standbys
reach everybody.
- By default that node is the simulation's. Its feeder is declared lost, and asks the standbys in vain. No
record becomes
  durable, so the ring fills, every sample is dropped as `ring_full`, and training stops.
- With `stager` it is the node with the only trainer. A second stager relays its assignments, so training
goes on, but
  nothing is ever committed again: a crash would undo all of it.

Cause: protocol/election.py, `_is_better_placed`, counts only stagers that ask to join, and only if the
leader is `deaf`. A
feeder that keeps asking a standby counts for nothing. keeper/checkpoint_links.py asks a donor on a direct
link, and
failing again and again at that leads to nothing.

It runs as root in a network namespace of its own, and needs `unshare`, `setpriv`, `ip` and `nft`. A
process's group stands
for its machine. With the argument `control`, the node is cut from a standby.
"""

import os
import subprocess
import sys
import time

from _cold import commit_on, committed, machines
from _rig import HEADRACE, main, status, until

SIMULATE = """
import itertools, time, numpy as np, headrace
with headrace.Producer() as out:
    for step in itertools.count():
        out.put(step, x=np.random.randn(2, 8).astype("f4"))
        time.sleep(0.002)
"""
NODE, KEEPER = 4000, 4001  # groups; the keepers' count up


def on(group, *argv):
    return ["setpriv", f"--regid={group}", "--clear-groups", *argv]


def check(rig):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    places = machines(rig, 3)
    for place in (rig.run, *places):
        settings = (place / "run.toml").read_text()
        (place / "run.toml").write_text(settings.replace("[training]", "[training]\nmax_replays = 0", 1))
    for index, place in enumerate(places):
        rig.start(f"keeper-{index}", on(KEEPER + index, *HEADRACE, "keeper", place, "--index", index))
    cut = "stager" if "stager" in sys.argv else "feeder"
    for role in ("feeder", "stager"):
        rig.start(role, on(NODE if role == cut else 0, *HEADRACE, role, rig.run))
    rig.start("spare", [*HEADRACE, "stager", rig.run, "--node", "spare"])
    rig.start("trainer", rig.training)
    rig.start("rank", [sys.executable, "-c", SIMULATE])
    commit_on(rig, 50)

    leader = until(lambda: (now := status(rig.run)).get("live") and now, "a leader")["keeper"]
    victim = KEEPER + (leader + ("control" in sys.argv)) % 3
    # A connection is marked by each of the two groups that sends on it, and is dead once it has both marks.
    rules = (
        f"meta skgid {NODE} ct mark set ct mark or 1; meta skgid {victim} ct mark set ct mark or 2; ct mark "
        "3 drop;"
    )
    table = f"table ip t {{ chain c {{ type filter hook output priority 0; {rules} }}; }}"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)

    time.sleep(35)
    version, commit = rig.latest(), committed(rig)
    time.sleep(15)
    line = (
        f"from 35 to 50 s after the {cut} was cut from keeper {victim - KEEPER}, the version went from "
        f"{version} to "
        f"{rig.latest()} and the commit from {commit} to {committed(rig)}; keeper "
        f"{status(rig.run).get('keeper')} leads"
    )
    return rig.latest() == version or committed(rig) == commit, line


if not os.environ.get("IN_OWN_NETWORK"):
    os.execvpe(
        "unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"IN_OWN_NETWORK": "1"}
    )
main(check)
