"""A stager that joins from a machine with the same host name has a live, briefly paused stager declared lost.

The promise (R9, D13; I17 in docs/protocol.md): a stager is declared dead only after `lost_after_s` of silence, "or when it
is silent and its node has restarted it". Machines may share a name: `Member.node` (core/layout.py) says "A name alone
will not do, as cloned machines share it".

What happens: two machines have one name, and `lost_after_s` is 30. The first's stager pauses for a few seconds, in which
the second's joins. The first is declared lost at once, with all its unseen samples and its reservoir.

The cause: `Membership._admit` (protocol/run/membership.py) finds namesakes by `member.name`, and not by `member.node`,
which has the address too. `_uncallable` goes by the name as well.

Control: the machines have different names.
"""

import signal
import time

from _rig import CONTROL, CannotTell, main, until

LOST_AFTER_S = 30


def judge(c):
    c.begin(1, keepers=1, lost_after_s=LOST_AFTER_S, stock="memory", env={"PUT": 256})
    time.sleep(3)
    paused_at = time.time()
    c.signal(signal.SIGSTOP, "stager-n0")
    c.stager("n1", HEADRACE_NODE="n1" if CONTROL else "n0")
    until(20, lambda: c.log("keeper-k0").count(" joins") == 2, "the other machine's stager to join")
    time.sleep(0.3)
    c.signal(signal.SIGCONT, "stager-n0")
    if (paused_s := time.time() - paused_at) > LOST_AFTER_S - 5:
        raise CannotTell("the pause was too long")
    time.sleep(3)
    lost = c.ledger().totals()["dropped"].get("lost", 0)
    return (
        lost > 0,
        f"a stager paused for {paused_s:.1f} s, with lost_after_s = {LOST_AFTER_S}, and {lost} of its samples are lost",
    )


main(judge)
