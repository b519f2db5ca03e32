"""A crowd of connections that lasts a few seconds leaves etcd deaf for good, and the next cut then stops the run.

Promised: strangers who hold connections to etcd can stall the run *while they hold them*, and "new versions come again
once a majority of keepers and one trainer are up" (docs/reference/guarantees.md).

What happens: etcd limits its clients to 150 fewer than its descriptors, but not its peer port. If `accept` fails there once,
for lack of a descriptor, the goroutine that accepts ends, and the member never takes a peer's call again. The strangers
then leave. All looks well, since the members' old connections still work. But after any later cut of over 5 s they
must connect anew and cannot, so there is no quorum and no version, for good. Every process is alive, so none is restarted.

Cause: `EtcdSupervisor._live` (storage/etcd/process.py) restarts etcd only if it exits; `_report_crowd` only logs.
"""

import ctypes
import subprocess
import time

from _common import *

CLONE_NEWNET = 0x40000000
DESCRIPTORS = 1024  # a keeper's hard limit, to keep this small: a higher one only takes a larger crowd


def crowd(ports, count):
    held = []
    for port, calls in [(port, count) for port in ports] + [(port + 1, 300) for port in ports]:
        for _ in range(calls):
            try:
                held.append(socket.create_connection(("127.0.0.1", port), 1))
            except OSError:
                break
    time.sleep(2)
    say(len(held))


def recovery_s(place, patience_s):
    """Cuts this namespace's network for 8 s, and returns how long it then takes to train again, or None."""
    for state, seconds in (("down", 8), ("up", 0)):
        subprocess.run(["ip", "link", "set", "lo", state], check=True)
        time.sleep(seconds)
    healed_at = time.time()
    return (
        time.time() - healed_at
        if until(lambda: len(times(place, "steps", healed_at)) > 20, patience_s)
        else None
    )


def check():
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        raise CannotTell("it needs a network namespace of its own")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

    import resource

    from headrace.core.run import Run

    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)

    def wrap(name, argv):
        return ["prlimit", f"--nofile={DESCRIPTORS}", *argv] if name.startswith("keeper") else argv

    with workplace() as place, live_run(place, keepers=3, wrap=wrap) as run:
        if (control := recovery_s(place, 25)) is None:
            raise CannotTell("the run did not recover from the cut even with no crowd")
        time.sleep(3)
        ports = [
            int(address.rpartition(":")[2]) + 1 for address in Run.open(run.directory).config.run.keepers
        ]
        with stranger(crowd, ports, DESCRIPTORS) as other:
            hear(other)
        time.sleep(8)
        after = recovery_s(place, 45)
        alive = len(run.pids())
    if after is None:
        return (
            True,
            f"after a crowd had come and gone, a cut of 8 s stopped training for all of the next 45 s, with {alive} processes up (before the crowd: {control:.1f} s)",
        )
    return False, f"training came back {after:.1f} s after the cut (before the crowd: {control:.1f} s)"


main(check)
