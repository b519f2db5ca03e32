"""N51. A relay on a stopped etcd member's port gets a keeper's call through to another member, and can delay it.

Promise (docs/reference/guarantees.md): strangers are kept out, even if they take a stopped process's port.

What happens, in a network of its own: one member of three is stopped, and a plain forwarder takes its port. A keeper's
client calls that address, is answered by another member, and waits as long as the forwarder likes. Headrace's own
links refuse such a call (tests/hostile/test_relay.py).

Cause: all members have one certificate, and etcd's TLS names no addresses.
"""

import select
import socket
import threading
import time
from contextlib import suppress

from _rig import main

from headrace.storage.etcd.client import AdminClient, NoAnswer
from headrace.storage.etcd.settings import client_addresses

DELAY_S = 0.5


def forward(listener, target):
    """Only for the first caller, whose bytes it holds back."""
    with suppress(OSError), listener.accept()[0] as caller, socket.create_connection(target) as member:
        while data := (source := select.select([caller, member], [], [])[0][0]).recv(1 << 16):
            time.sleep(DELAY_S * (source is caller))
            (member if source is caller else caller).sendall(data)


def check(top):
    from tests.etcd.conftest import Cluster

    cluster = Cluster(top, 3)
    try:
        cluster.start(0, 1, 2)
        cluster.voters()
        cluster.kill(2)
        cluster.put(b"a leader is up")
        live, _, stopped = client_addresses(cluster.run)
        with socket.create_server(stopped) as listener:
            threading.Thread(target=forward, args=(listener, live), daemon=True).start()
            began = time.monotonic()
            try:
                AdminClient(stopped, cluster.context, 10).commit_nothing()
            except NoAnswer as error:
                return False, f"the call failed: {error}"
            return True, f"a call to the stopped member was answered, after {time.monotonic() - began:.1f} s"
    finally:
        cluster.kill(*cluster.members)
        cluster.host.close()


main(check)
