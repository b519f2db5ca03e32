"""Counts what a stager spends. The totals cost it next to nothing, and the lanes about a seventh more."""

import resource
import socket
import struct
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from benchmarks.scaling.logbook import after
from headrace.protocol.effects import Stream
from headrace.stager.control import GroupRelay, Uplink
from headrace.stager.samples.shuffle import Inlet, Shuffler
from headrace.stager.stager import Stager
from headrace.stager.training.reducer import Reducer
from headrace.stager.training.trainers import Trainers
from headrace.transport.link import SocketLink

OTHER = "other"
LANE_OF_RECEIVER = {
    "GradientLinks": "gradients",
    "Inlet": "samples",
    "Outlet": "samples",
    "Uplink": "control",
    "GroupRelay": "control",
}
TIMERS = {
    "gradients": [(Reducer, "step"), (Reducer, "_send_unhurried")],
    "samples": [(Trainers, "serve_batches"), (Shuffler, "tick"), (Shuffler, "_shuffle"), (Inlet, "_answer")],
    "control": [(Stager, "_send_status"), (Stager, "_obey"), (GroupRelay, "_flush"), (Uplink, "_pulse")],
}
BYTES_RECEIVED = struct.Struct("128xQ")  # of Linux's `tcp_info`


def lane_of(link: SocketLink, *_: object) -> str:
    return LANE_OF_RECEIVER.get(type(link.receiver).__name__, OTHER)


class Totals:
    """A stager's processor time, and its *tail*: that from its whole gradient until the decided mean."""

    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self._tail: tuple[int, float] | None = None  # the round's base, and the clock as the tail began
        step = Reducer.step

        def stepping(reducer: Reducer, event: Any) -> None:
            machine = reducer.machine
            if isinstance(event, Stream) and (0, len(event.slots[0])) in list(event.written):
                self._tail = machine.base, time.thread_time()
            step(reducer, event)
            if self._tail and machine._delivered > self._tail[0]:
                self.counts["tail_cpu_ms"] += 1e3 * (time.thread_time() - self._tail[1])
                self._tail = None

        Reducer.step = stepping

    def read(self) -> dict[str, float]:
        used = resource.getrusage(resource.RUSAGE_SELF)
        return dict(self.counts) | {
            "stager_ms": 1e3 * (used.ru_utime + used.ru_stime),
            "kernel_ms": 1e3 * used.ru_stime,
            "sleeps": used.ru_nvcsw,
            "version_ms": 1e3 * time.monotonic(),
        }


class Lanes:
    """Gives each moment of the loop's processor time to the lane of the innermost metered call."""

    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self._lane, self._since = OTHER, time.thread_time()
        self._links: set[SocketLink] = set()
        for method in "_read", "_write":
            self._time(SocketLink, method, lane_of)
        for lane, methods in TIMERS.items():
            for owner, method in methods:
                self._time(owner, method, lambda *_, lane=lane: lane)
        after(SocketLink, "__init__")(lambda _, link, *__: self._links.add(link))
        after(SocketLink, "send")(lambda _, link, *__: self.counts.update([f"{lane_of(link)}_messages_out"]))
        close = SocketLink.close

        def closing(link: SocketLink) -> None:
            if link in self._links:
                self._links.remove(link)
                self.counts["mb_in"] += received_mb(link)
            close(link)

        SocketLink.close = closing

    def read(self) -> dict[str, float]:
        return dict(self.counts) | {"mb_in": self.counts["mb_in"] + sum(map(received_mb, self._links))}

    def _time(self, owner: type, method: str, lane: Callable[..., str]) -> None:
        original = getattr(owner, method)

        def timed(*arguments: Any, **options: Any) -> Any:
            outer = self._switch(lane(*arguments))
            try:
                return original(*arguments, **options)
            finally:
                self._switch(outer)

        setattr(owner, method, timed)

    def _switch(self, lane: str) -> str:
        before, now = self._lane, time.thread_time()
        self.counts[f"{before}_ms"] += 1e3 * (now - self._since)
        self._lane, self._since = lane, now
        return before


def received_mb(link: SocketLink) -> float:
    nbytes = 0
    for sock in link.socks:
        with suppress(OSError):  # it is closed, or not TCP
            info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, BYTES_RECEIVED.size)
            nbytes += BYTES_RECEIVED.unpack(info)[0]
    return nbytes / 1e6
