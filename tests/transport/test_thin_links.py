"""Real sockets behind a real queue, in a network namespace of the test's own."""

import ctypes
import json
import os
import subprocess
import sys
import time
from pathlib import Path
from unittest.mock import Mock

import pytest

from headrace.core.messages import Taken
from headrace.transport import rate_caps
from headrace.transport.host import RealHost
from headrace.transport.sockets import TcpInfo
from tests.transport.rig import RUN, Recorder, cargo, noise, until

# The queue is in a router. TCP keeps one on the sender's own machine short by itself.
THIN = """mount -t tmpfs none /run && sysctl -qw net.ipv4.ip_forward=1 || exit 77
for n in 1 2; do
    ip netns add n$n && ip link add v$n type veth peer name eth0 netns n$n || exit 77
    ip address add 10.0.$n.1/24 dev v$n && ip link set v$n up
    ip -n n$n address add 10.0.$n.2/24 dev eth0 && ip -n n$n link set eth0 up
    ip -n n$n route add default via 10.0.$n.1
done
tc qdisc add dev v2 root tbf rate 20mbit burst 128kb latency 750ms || exit 77
"""
BULK_BYTES = 6 << 20


def enter(namespace: str) -> None:
    with Path("/run/netns", namespace).open() as handle:
        assert ctypes.CDLL(None).setns(handle.fileno(), 0) == 0


def send_bulk_beside_pings(threads: bool) -> dict:
    """Runs inside the namespace."""
    host, bulk, pings, sent_at, delays_s, counts = RealHost(RUN), Recorder(), Recorder(), [], [], set()
    os.open("/proc/self/ns/net", os.O_RDONLY)  # or the router, with its links, would go once this has left it
    enter("n2")
    addresses = [host.listen("10.0.2.2:0", receiver, limit=4) for receiver in (bulk, pings)]
    enter("n1")
    link, control = host.dial(addresses[0], Recorder(), bulk=True), host.dial(addresses[1], Recorder())
    for each in link, control:
        each.send(Taken(0))
    until(host, lambda: bulk.messages and pings.messages)
    for end in (link, bulk.links[0]) if threads else ():
        end.use_threads()
    pings.on_message = lambda _, ping, __: delays_s.append(time.monotonic() - sent_at[ping.blocks])

    def ping() -> None:
        control.send(Taken(len(sent_at)))
        sent_at.append(time.monotonic())
        counts.add(bulk.links[0].received)
        host.after(0.05, ping)

    host.after(0.05, lambda: link.send(*cargo(noise(BULK_BYTES))))
    ping()
    until(host, lambda: len(bulk.messages) > 1)
    took_s, delays_s = time.monotonic() - sent_at[0], sorted(delays_s)
    return {
        "delay_s": delays_s[len(delays_s) // 2],
        "worst_s": delays_s[-1],
        "took_s": took_s,
        "counts": len(counts),
    }


@pytest.mark.parametrize("threads", [False, True])
def test_small_messages_do_not_queue_behind_bulk_whose_bytes_are_counted_as_they_come(threads):
    script = f'{THIN} exec "$0" -m {__name__} {int(threads)}'
    argv, root = ["unshare", "-rnm", "sh", "-c", script, sys.executable], Path(__file__).parents[2]
    done = subprocess.run(argv, capture_output=True, text=True, check=False, cwd=root)
    if done.returncode == 77 or done.stderr.startswith("unshare"):
        pytest.skip("no network namespace with tbf can be made here")
    assert not done.returncode, done.stderr
    figures = json.loads(done.stdout)
    # The queue's length in seconds is set by the link's rate, and not by this machine's speed.
    assert figures["delay_s"] < 0.15, figures
    assert figures["counts"] > 10, figures


def look(flow: rate_caps.Flow, in_flight: int, acked: int, rtt_s: float) -> int:
    flow.update(TcpInfo(in_flight, 0, max(0, flow.acked) + acked, 0, rtt_s, 1e-4))
    return flow.cap


def test_a_late_acknowledgement_on_a_fast_link_sets_no_cap():
    flow = rate_caps.Flow()
    assert {look(flow, 1 << 20, 2 << 20, 0.04) for _ in range(10)} == {rate_caps.UNCAPPED}


def test_a_cap_goes_once_the_queue_has():
    flow = rate_caps.Flow()
    assert 0 < [look(flow, 1 << 20, 100_000, 0.4) for _ in range(3)][-1] < 100_000 / rate_caps.LOOK_EVERY_S
    assert [look(flow, 3000, 100_000, 1e-3) for _ in range(25)][-1] == rate_caps.UNCAPPED


@pytest.mark.parametrize(("flows", "capped"), [(2, True), (20, False)])
def test_a_host_that_is_fast_over_all_its_sockets_caps_none(monkeypatch, flows, capped):
    """Each socket achieves 2.5 MB/s behind a standing queue."""
    looks, loop = [], Mock()
    loop.after = lambda _, action: looks.append(action)
    caps, sockets = rate_caps.RateCaps(loop), {Mock(): rate_caps.Flow() for _ in range(flows)}
    monkeypatch.setattr(
        rate_caps.sockets,
        "tcp_info",
        lambda sock: TcpInfo(1 << 20, 0, max(0, sockets[sock].acked) + 100_000, 0, 0.4, 1e-4),
    )
    for sock, flow in sockets.items():
        caps.watch(sock, flow)
    for _ in range(10):
        looks.pop()()
    assert {flow.cap != rate_caps.UNCAPPED for flow in sockets.values()} == {capped}


if __name__ == "__main__":
    print(json.dumps(send_bulk_beside_pings(sys.argv[1] == "1")))
