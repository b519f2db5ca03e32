"""Real hosts on real sockets, with the loop turned by the test."""

import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from headrace.core.columns import checksum
from headrace.core.host import Receiver
from headrace.core.messages import LoggedUpdate
from headrace.core.settings.config import Config, RunSettings
from headrace.core.settings.run import Run
from headrace.core.stored.records import Decision
from headrace.transport.host import RealHost

ANY_PORT = "127.0.0.1:0"
RUN = Run(Path(), Config(), b"the secret of these tests")
OTHER_RUN = Run(Path(), Config(), b"the secret of another run")


def with_tls(setting: str) -> Run:
    return Run(Path(), Config(RunSettings(tls=setting)), RUN.secret)


class Recorder(Receiver):
    def __init__(self) -> None:
        self.links, self.messages, self.payloads, self.down = [], [], [], []

    def on_message(self, link, message, payload):
        self.links.append(link)
        self.messages.append(message)
        self.payloads.append(payload)

    def on_down(self, link):
        self.down.append(link)


class Echo(Receiver):
    def on_message(self, link, message, payload):
        link.send(message, *([payload] if len(payload) else []))


def cargo(*parts):
    """Arguments for `send`."""
    return LoggedUpdate(checksum(*parts), Decision(1)), *parts


def noise(nbytes: int):
    return np.frombuffer(np.random.default_rng(nbytes).bytes(nbytes), np.uint8)


def until(host: RealHost, done: Callable[[], object], timeout_s: float = 60) -> None:
    deadline = time.monotonic() + timeout_s

    def look():
        assert time.monotonic() < deadline, "it never happened"
        host.stop() if done() else host.after(0.001, look)

    host.after(0, look)
    host.run()


def idle(host: RealHost, duration_s: float) -> None:
    host.after(duration_s, host.stop)
    host.run()


def off_loop(host: RealHost, work):
    """Do something that blocks, while the loop turns."""
    results = []
    host.in_thread(work, results.append)
    until(host, lambda: results)
    return results[0]
