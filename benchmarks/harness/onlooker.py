"""Somebody who has the dashboard open: the real server, asked as often as its page asks."""

import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.request import urlopen

import msgspec

from headrace.watch.overview import EVERY_S


@contextmanager
def looking_on(run_dir: Path) -> Iterator[list[str]]:
    """Yields a list that grows by the verdict of each look at the live run."""
    verdicts: list[str] = []
    done = threading.Event()

    def poll(url: str) -> None:
        while not done.wait(EVERY_S):
            with urlopen(url.replace("/?", "/overview.json?")) as reply:
                seen = msgspec.json.decode(reply.read())
            if seen.get("live"):
                verdicts.append(seen["verdict"]["sentence"])

    argv = [sys.executable, "-m", "headrace", "dashboard", str(run_dir), "--port=0"]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, text=True) as server:
        try:
            assert server.stdout is not None
            poller = threading.Thread(target=poll, args=(server.stdout.readline().split()[1],))
            poller.start()
            try:
                yield verdicts
            finally:
                done.set()
                poller.join()
        finally:
            server.terminate()
