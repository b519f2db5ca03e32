"""A few stagers that can call out but cannot be called keep a run from ever closing, even on `headrace stop`.

Promised (R5, O6, R6): when the simulation ends, or on `stop`, the run drains, commits and closes; "the
others go on
without" a node that is cut off.

What happens: one trainer node is healthy, and training goes well. Four more stagers are behind a firewall
that lets no
connection in (a wrong `--host` does the same). Each joins, is never heard, is declared lost after 5 s,
restarts itself
and joins again. The simulation ends, and the run stays in `draining`. `headrace stop` gets it to
`closing`, and there it
stays, with every keeper, feeder and stager running and `stop` never returning.

Cause: protocol/membership.py, `_on_join`, admits new stagers in every phase but `closed`.
protocol/shutdown.py ends the
drain only when every member has answered (`_has_drained`), and closes only when no account is live. With a
few such
stagers out of step, one of them is always a member.

It runs in a network namespace of its own, and needs `unshare`, `ip` and `nft`. With the argument
`control`, there is no
firewall.
"""

import os
import subprocess
import sys
import time

from _cold import commit_on, machines
from _rig import HEADRACE, command, main, status, within


def check(rig):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    if "control" not in sys.argv:
        chain = "chain c { type filter hook input priority 0; ip daddr 127.0.0.2 tcp flags == syn drop; };"
        subprocess.run(["nft", "-f", "-"], input=f"table ip t {{ {chain} }}", text=True, check=True)
    (place,) = machines(rig, 1)
    rig.start_keeper(0, place)
    rig.start_workers()
    commit_on(rig, 10)
    for index in range(4):
        rig.start(
            f"far-{index}", [*HEADRACE, "stager", rig.run, "--node", f"far-{index}", "--host", "127.0.0.2"]
        )
        time.sleep(1.4)
    commit_on(rig, 10)

    rig.flag("finish")
    if within(25, lambda: status(place).get("phase") == "closed"):
        return False, "the run closed when its simulation ended"
    before = status(place).get("phase")
    code, _ = command("stop", place, "--patience-s", 1, timeout_s=35)
    stop = "had not returned after 35 s" if code is None else f"exited with {code}"
    return True, (
        f"25 s after the simulation ended the run was {before}; `stop --patience-s 1` {stop}, and the run is "
        f"{status(place).get('phase')}; {rig.log('keeper-0').count('is lost')} stagers were declared lost"
    )


if not os.environ.get("IN_OWN_NETWORK"):
    private = ["unshare", *["--map-root-user"] * (os.getuid() != 0), "--net"]
    os.execvpe("unshare", [*private, sys.executable, *sys.argv], os.environ | {"IN_OWN_NETWORK": "1"})
main(check)
