"""An etcd member's memory, counted so that it rises with a leak and not with the first use of a fixed queue.

A member allocates some 11 MiB of queues for its peers as it starts, and touches them only over hours, at
elections and on new links. Its resident memory therefore rises although nothing leaks. Go's runtime knows
how much of the heap it *holds*: all that it has taken from the kernel and not given back, touched or not.
That has the queues in it from the start, and every page that a leak makes resident adds to it.

So the heap counts for what Go holds, or for what is resident if that is more. All the rest, such as the
mapped database, counts for what the kernel says is resident.
"""

import http.client
import re
import ssl
import tomllib
from pathlib import Path

import psutil

# Go puts its heap, with the goroutines' stacks, at the first of these on x86-64, and at the second on ARM.
HEAP_STARTS, HEAP_SPAN_BYTES = (0xC0 << 32, 0x40 << 32), 1 << 36
ANSWER_WITHIN_S = 0.5
STAT = re.compile(rb"^go_memstats_(\w+)_bytes (\S+)$", re.MULTILINE)


class EtcdMemory:
    def __init__(self, run: Path) -> None:
        self._run = run
        self._last: dict[str, tuple[int, int]] = {}  # by keeper: its member's pid, and what it last held

    def read(self, keeper: str, member: psutil.Process) -> int:
        """In bytes. A member that has never answered counts for what is resident."""
        if member.status() != psutil.STATUS_STOPPED and (held := self._ask_held(keeper)):
            self._last[keeper] = member.pid, held
        pid, held = self._last.get(keeper, (0, 0))
        heap = rest = 0
        for mapping in member.memory_maps(grouped=False):
            start = int(mapping.addr.partition("-")[0], 16)
            if any(0 <= start - first < HEAP_SPAN_BYTES for first in HEAP_STARTS):
                heap += mapping.rss
            else:
                rest += mapping.rss
        return rest + max(heap, held if pid == member.pid and heap else 0)

    def _ask_held(self, keeper: str) -> int | None:
        """From the member's metrics, on the port after its keeper's, with the keeper's certificate."""
        keepers = tomllib.loads((self._run / "run.toml").read_text())["run"]["keepers"]
        host, _, port = keepers[int(keeper.removeprefix("keeper-"))].rpartition(":")
        context, tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), self._run / keeper / "tls"
        connection = http.client.HTTPSConnection(
            host, int(port) + 1, timeout=ANSWER_WITHIN_S, context=context
        )
        try:
            context.load_verify_locations(tls / "authority.pem")
            context.load_cert_chain(tls / "certificate.pem", tls / "key.pem")
            connection.request("GET", "/metrics")
            stats = {name: float(value) for name, value in STAT.findall(connection.getresponse().read())}
            return round(stats[b"heap_sys"] - stats[b"heap_released"] + stats[b"stack_sys"])
        except (OSError, http.client.HTTPException, KeyError):
            return None
        finally:
            connection.close()
