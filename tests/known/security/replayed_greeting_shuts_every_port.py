"""A stranger who has overheard one greeting can keep everybody out of the run's own ports, so nothing is saved.

Promised: a stranger cannot hold the run up through Headrace's own ports; only etcd's need a firewall
(docs/reference/guarantees.md, "Strangers"). Commits come at the configured interval (P4).

What happens: a greeting stays valid for the run's whole life, at every port. One is handed to whoever listens on a
keeper's port while that keeper is down: here, before the run starts. Replayed, it holds one of a listener's few places
for a second. So a listener takes only 20 to 64 callers a second from its queue, and a few hundred connections there
make every real caller time out. Checkpoints, which need a new link to a stager, stop for as long as that lasts, and
`headrace status` and `headrace stop` reach no keeper. As many silent connections do no harm.

Cause: `SocketLink.make_way` (transport/link.py) gives CROWDED_TICKS to a link that has `greeted`, though a greeting
proves nothing, and `Listener._full` (transport/listener.py) lets such links fill the places.
"""

import socket
import subprocess
import time

from _common import *

CROWD, ATTACK_S = 600, 25


def overhear(port):
    with socket.create_server(("127.0.0.1", port)) as server:
        say("listening")
        caller = server.accept()[0]
        time.sleep(0.3)
        greeting = caller.recv(4096)
        caller.close()
    say(greeting.hex())


def crowd(ports, greeting, count):
    """Keeps that many connections at each port."""
    poll, open_to = select.epoll(), {}

    def call(port):
        sock = socket.create_connection(("127.0.0.1", port))
        sock.send(bytes.fromhex(greeting))
        open_to[sock.fileno()] = sock, port
        poll.register(sock, select.EPOLLRDHUP)

    for port in ports * count:
        call(port)
    say("crowding")
    while True:
        for descriptor, _ in poll.poll():
            sock, port = open_to.pop(descriptor)
            sock.close()
            call(port)


def under_a_crowd(place, ports, greeting, seconds):
    """How many checkpoints reached the disk, and how many of three calls of `status` reached a keeper."""
    import headrace

    def saved():
        return {path.name for path in (place / "run").glob("keeper-*/checkpoint/*") if "." not in path.name}

    with stranger(crowd, ports, greeting, CROWD) as other:
        hear(other)
        time.sleep(2)
        before, seen, stop_at = saved(), set(), time.monotonic() + seconds
        answers = sum(bool(headrace.status(place / "run").get("live")) for _ in range(3))
        while time.monotonic() < stop_at:
            seen |= saved()
            time.sleep(0.1)
        if other.poll() is not None:
            raise CannotTell("the other user's process ended early")
    return len(seen - before), answers


def check():
    import resource

    from headrace.launch.rundir import create_run, free_keepers

    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    with workplace() as place, free_keepers(1) as keepers:
        (place / "run").mkdir(mode=0o700)
        create_run(
            place / "run", {"run": {"keepers": keepers, "tls": "all"}, "training": {"checkpoint_every_s": 2}}
        )
        with stranger(overhear, int(keepers[0].rpartition(":")[2])) as other:
            hear(other)
            subprocess.run(headrace_command("status", place / "run"), capture_output=True)
            greeting = hear(other)
        with live_run(place) as run:
            ports = tcp_ports(run.pid("keeper-0")) + tcp_ports(run.pid("stager-0"))
            control = under_a_crowd(place, ports, "", 10)
            commits, answers = under_a_crowd(place, ports, greeting, ATTACK_S)
    if control[0] < 2:
        raise CannotTell(f"only {control[0]} checkpoint(s) came in 10 s under a silent crowd")
    return commits < 3 or not answers, (
        f"in {ATTACK_S} s of replayed greetings, {commits} checkpoints were saved (one is due every 2 s) and `status` "
        f"reached a keeper {answers} times of 3; under as many silent callers, {control[0]} in 10 s and {control[1]} of 3"
    )


main(check)
