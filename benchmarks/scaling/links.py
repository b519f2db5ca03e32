"""Measures what each training machine's link carries, both ways at once, while all the others are as busy.

Each sends to the next few machines in the list, and so hears from as many. With several partners, neither one
slow machine nor a limit on each pair sets the figure. Then it times one of its cores.
"""

import argparse
import json
import socket
import threading
import time
import timeit
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, NamedTuple

PARTNERS, CHUNK_BYTES = 4, 1 << 18
WARM_UP_S, LINGER_S, PATIENCE_S = 1.0, 1.0, 90.0


class Pump:
    """Sends or receives on one connection as fast as it can, until either end shuts it."""

    def __init__(self, connection: socket.socket, sends: bool) -> None:
        self.nbytes = 0
        self._connection = connection
        self._move = connection.send if sends else connection.recv_into
        self._thread = threading.Thread(target=self._run)

    def __enter__(self) -> "Pump":
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        with suppress(OSError):  # the other end was first
            self._connection.shutdown(socket.SHUT_RDWR)
        self._thread.join()
        self._connection.close()

    def _run(self) -> None:
        chunk = bytearray(CHUNK_BYTES)
        with suppress(OSError):
            while moved := self._move(chunk):
                self.nbytes += moved


def dial(address: tuple[str, int]) -> socket.socket:
    give_up_at = time.monotonic() + PATIENCE_S
    while time.monotonic() < give_up_at:
        with suppress(OSError):  # that machine has not started yet
            return socket.create_connection(address, PATIENCE_S)
        time.sleep(0.1)
    raise SystemExit(f"Nobody listens at {address}: start `links` on every machine in --machines.")


def time_a_core() -> float:
    """The milliseconds that a fixed loop of Python takes, since the control plane's work is of that kind."""
    return 1000 * min(timeit.repeat("{n: str(n) for n in range(50_000)}", number=1, repeat=20))


def measure_link(options: argparse.Namespace) -> dict[str, Any]:
    machines, index = options.machines, options.index
    partners = [machines[(index + n) % len(machines)] for n in range(1, min(PARTNERS + 1, len(machines)))]
    with socket.create_server(machines[index]) as listener, ExitStack() as pumps:
        listener.settimeout(PATIENCE_S)
        sending = [pumps.enter_context(Pump(dial(partner), sends=True)) for partner in partners]
        receiving = [pumps.enter_context(Pump(listener.accept()[0], sends=False)) for _ in partners]

        def totals() -> list[float]:
            return [time.monotonic(), *(sum(pump.nbytes for pump in way) for way in (sending, receiving))]

        time.sleep(max(WARM_UP_S, options.start - time.time()))
        before = totals()
        time.sleep(options.seconds)
        seconds, sent, received = (now - then for now, then in zip(totals(), before, strict=True))
        time.sleep(LINGER_S)  # for the partners' clocks
    result = {"sent_bytes_s": sent / seconds, "received_bytes_s": received / seconds}
    result["loop_ms"] = time_a_core()
    options.records.mkdir(parents=True, exist_ok=True)
    (options.records / f"link-{index}.json").write_text(json.dumps(result))
    return result


class Hardware(NamedTuple):
    bytes_s: float  # its link's, in the slower direction
    loop_ms: float


def read_hardware(records: Path) -> dict[int, Hardware]:
    """By training machine."""
    found = {int(path.stem[5:]): json.loads(path.read_text()) for path in records.glob("link-*.json")}
    return {
        index: Hardware(min(own["sent_bytes_s"], own["received_bytes_s"]), own["loop_ms"])
        for index, own in found.items()
    }


def read_links(records: Path) -> list[float]:
    return [machine.bytes_s for machine in read_hardware(records).values()]
