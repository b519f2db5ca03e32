"""N152. A stager that gets SIGTERM together with the leading keeper hands on nothing.

Promise (docs/reference/commands.md): at SIGTERM a stager first hands its samples to other stagers, for
`run.lost_after_s` at most, so stagers can be restarted one by one with no loss.

What happens: a training node that also has the leading keeper of three is shut down, so both get SIGTERM. The
stager exits at once, and its samples are `lost`, though another keeper leads soon after and the other
stager has room. In the control the keeper that ends is not the leader.

Cause: `Parting._is_over` (stager/farewell.py) takes a moment with no link to a relay to mean that a launcher is
ending everything. A change of leader is such a moment too.
"""

import re
import signal
import time

import _rig
from _rig import CONTROL, until, within


def judge(cluster):
    cluster.begin(2, keepers=3)
    cluster.order("slow")  # so that unseen samples gather
    time.sleep(4)
    cluster.order("quiet")
    time.sleep(1)
    leader = int(re.search(r"keeper (\d) in charge", cluster.command("status").stdout)[1])
    keeper = cluster.processes[f"keeper-{(leader + CONTROL) % 3}"]
    stager, began = cluster.processes["stager-n0"], time.monotonic()
    for process in keeper, stager:
        process.send_signal(signal.SIGTERM)
    stager.wait(60)
    took_s = time.monotonic() - began
    cluster.kill("trainer-n0")
    until(60, lambda: cluster.status().get("live"), "a leader")
    lost = within(30, lambda: cluster.status().get("samples", {}).get("dropped", {}).get("lost", 0))
    return lost > 0, f"the stager ended after {took_s:.1f} s, and {lost} samples were lost"


_rig.main(judge)
