"""Records what a machine itself does to a run: cores that stand still, TCP's timeouts, and its counters.

A virtual machine's host can take a core away at any time, and a process inside sees only that it woke late.
So one thread on each core sleeps briefly, at real-time priority where that is allowed, and notes each late
waking. This runs as a process of its own, so that no other work can hold its interpreter's lock.
"""

import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil
from msgspec import Struct, json

SLEEP_S, LATE_S = 0.02, 0.02
TIMEOUTS_EVERY_S, COUNTERS_EVERY_S = 0.1, 0.25
# The first five are in milliseconds of a core. "stolen" is what the host gave to others.
COUNTERS = ("user", "kernel", "idle", "disk", "stolen", "received_kb", "sent_kb", "segments", "resent")


class Interference(Struct):
    """On the machine's monotonic clock. The first two are lists of (began, ended)."""

    stalls: list[tuple[float, float]] = []  # of one core
    timeouts: list[tuple[float, float]] = []  # TCP's retransmission timer fired at least once in between
    counted_at: list[float] = []
    counters: list[list[int]] = []  # by how much each of COUNTERS grew until then

    def shifted(self, by_s: float) -> "Interference":
        spans = ([(a + by_s, b + by_s) for a, b in own] for own in (self.stalls, self.timeouts))
        return Interference(*spans, [at + by_s for at in self.counted_at], self.counters)


@contextmanager
def recording(interface: str) -> Iterator[Interference]:
    """What this yields is filled in when the block ends."""
    found = Interference()
    command = [sys.executable, "-P", __file__, interface]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as child:
        yield found
        recorded = json.decode(child.communicate()[0], type=Interference)
    found.stalls, found.timeouts = recorded.stalls, recorded.timeouts
    found.counted_at, found.counters = recorded.counted_at, recorded.counters


def _watch_core(core: int, stalls: list[tuple[float, float]]) -> None:
    os.sched_setaffinity(0, {core})
    with suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while True:
        due_at = time.monotonic() + SLEEP_S
        time.sleep(SLEEP_S)
        if (now := time.monotonic()) - due_at > LATE_S:
            stalls.append((due_at, now))


def _tcp_timeouts() -> int:
    names, values = Path("/proc/net/netstat").read_text().splitlines()[:2]
    return int(dict(zip(names.split(), values.split(), strict=True))["TCPTimeouts"])


def _watch_tcp(timeouts: list[tuple[float, float]]) -> None:
    count, counted_at = _tcp_timeouts(), time.monotonic()
    while True:
        time.sleep(TIMEOUTS_EVERY_S)
        before, since = count, counted_at
        count, counted_at = _tcp_timeouts(), time.monotonic()
        if count > before:
            timeouts.append((since, counted_at))


def _counters(interface: str) -> list[int]:
    cpu, card = psutil.cpu_times(), psutil.net_io_counters(pernic=True)[interface]
    spent_s = cpu.user + cpu.nice, cpu.system + cpu.irq + cpu.softirq, cpu.idle, cpu.iowait, cpu.steal
    lines = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:"]
    tcp = dict(zip(*lines, strict=True))
    moved = card.bytes_recv // 1000, card.bytes_sent // 1000, int(tcp["OutSegs"]), int(tcp["RetransSegs"])
    return [*(round(1000 * seconds) for seconds in spent_s), *moved]


def _watch_counters(interface: str, seen: Interference) -> None:
    counts = _counters(interface)
    while True:
        time.sleep(COUNTERS_EVERY_S)
        before, counts = counts, _counters(interface)
        seen.counters.append([now - then for now, then in zip(counts, before, strict=True)])
        seen.counted_at.append(round(time.monotonic(), 3))


if __name__ == "__main__":
    seen = Interference()
    for number in os.sched_getaffinity(0):
        threading.Thread(target=_watch_core, args=(number, seen.stalls), daemon=True).start()
    threading.Thread(target=_watch_tcp, args=(seen.timeouts,), daemon=True).start()
    threading.Thread(target=_watch_counters, args=(sys.argv[1], seen), daemon=True).start()
    sys.stdin.read()  # until the parent is done, or dies
    sys.stdout.buffer.write(json.encode(seen))
