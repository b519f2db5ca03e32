"""Free ports for keepers on this machine.

A port is only found free, not held, since the keeper must bind it. So launchers also claim each triple
by an abstract socket, which the kernel frees with its owner; and the ports lie below the ephemeral
range, where no outgoing connection can take one while its keeper is restarting.
"""

import random
import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from headrace.core.errors import HeadraceError

FIRST_PORT = 10_002


@contextmanager
def free_keepers(count: int) -> Iterator[list[str]]:
    """Addresses, each with the two ports after it, that no other launcher picks during the block."""
    ephemeral = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    # Where nearly every port is ephemeral there is no safe one, and a free one has to do.
    ports = list(range(FIRST_PORT, (ephemeral if ephemeral > FIRST_PORT + 1000 else 32768) - 2, 3))
    random.SystemRandom().shuffle(ports)
    with ExitStack() as claims:
        found: list[str] = []
        while len(found) < count:
            if not ports:
                raise HeadraceError("No port is free for a keeper: name some in run.keepers.")
            if claim := _claim(port := ports.pop()):
                claims.enter_context(claim)
                found.append(f"127.0.0.1:{port}")
        yield found


def _claim(port: int) -> socket.socket | None:
    claim = socket.socket(socket.AF_UNIX)
    try:
        claim.bind(f"\0headrace-port-{port}")
        for offset in range(3):
            with socket.socket() as probe:
                probe.bind(("127.0.0.1", port + offset))
    except OSError:
        claim.close()
        return None
    return claim
