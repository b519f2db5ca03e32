"""With one message, another user of the node freezes its stager or its feeder, for as long as that user likes.

Promised: a node's Unix sockets are "open only to the same user". All that another user is said to be able to do to
a feeder or a stager is to block its restart, while it is down anyway (docs/reference/guarantees.md, "Strangers").

What happens: anybody can connect to their abstract sockets, and send a descriptor before being accepted. The role sees
the wrong user and closes the connection, on its event loop. That closes the unread descriptor too. If it is a TCP socket
with SO_LINGER and unsent data, the close waits for the time that the sender chose: here 15 s, but it may be years. The
process stays alive, so no launcher restarts it. A frozen stager is declared lost, with its samples.

Cause: `peer.close()` in `FeederService._accept` (feeder/service.py), and `SocketLink.close` (transport/link.py) after
`Handshake._check_user` has refused.
"""

import time

from _common import *

LINGER_S = 15


def leave(names, seconds):
    kept = [leave_a_lingering_socket(name, seconds) for name in names]
    say(sum(map(bool, kept)))
    sys.stdin.read()


def longest_halt_s(place, run, role, linger_s, watch_s):
    began = time.time()
    if not until(lambda: len(times(place, "steps", began)) > 20, 30):
        raise CannotTell("training did not go on")
    with stranger(leave, abstract_names(run.pid(role)), linger_s, uses=[leave_a_lingering_socket]) as other:
        hear(other)
        began = time.time()
        time.sleep(watch_s)
        return longest_gap(place, "steps", began, time.time())


def check():
    # With no replays, training stands still as soon as no sample arrives.
    with workplace() as place, live_run(place, settings={"training": {"replay_share": 0.0}}) as run:
        control = longest_halt_s(place, run, "stager-0", 0, 5)
        halts = {
            role: longest_halt_s(place, run, role, LINGER_S, LINGER_S) for role in ("feeder-0", "stager-0")
        }
    if control > 3:
        raise CannotTell(f"training stood still for {control:.1f} s in the control")
    told = ", ".join(f"{seconds:.1f} s after a message to {role}" for role, seconds in halts.items())
    return max(halts.values()) > LINGER_S / 2, f"training stood still for {told} (control: {control:.1f} s)"


main(check)
