"""How a fault reaches into a rank or a trainer: by files in the folder `orders`.

The file `LIFE` has something for that process to do between two steps. The file `MOMENT.LIFE` asks it to ring
a bell when it reaches that moment, and to stand still until the fault has struck. `MOMENT` asks any one.
"""

import contextlib
import json
import os
import signal
import socket
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from check.records import Event, Recorder, now


@contextlib.contextmanager
def _bell_address(directory: Path) -> Iterator[str]:
    """The socket's path, by way of a descriptor, as a deep directory would not fit in an address."""
    fd = os.open(directory, os.O_RDONLY)
    try:
        yield f"/proc/self/fd/{fd}/bell"
    finally:
        os.close(fd)


class Orders:
    """The script's side."""

    def __init__(self, directory: Path, life: str, record: Recorder) -> None:
        self._directory, self._life, self._record = directory, life, record

    def take(self) -> Event:
        """Empty if there is none."""
        if not (path := self._directory / self._life).exists():
            return {}
        order: Event = json.loads(path.read_text())
        path.unlink()
        return order

    def await_doom(self) -> None:
        """While the file `deadly` is there, this has the process killed."""
        while (self._directory / "deadly").exists():
            (self._directory / f"doomed.{self._life}").touch()
            time.sleep(1)

    def _asking(self, moment: str) -> list[Path]:
        return [
            path for name in (moment, f"{moment}.{self._life}") if (path := self._directory / name).exists()
        ]

    def is_awaited(self, moment: str) -> bool:
        return bool(self._asking(moment))

    def reached(self, moment: str) -> None:
        for path in self._asking(moment)[:1]:
            began = now()
            with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as bell:
                path.unlink()
                bell.settimeout(2)
                with _bell_address(self._directory) as address:
                    bell.connect(address)
                bell.recv(1)
            self._record("stood still", began=began)

    @contextlib.contextmanager
    def inside(self, moment: str, after_s: float, still: Callable[[], bool] = lambda: True) -> Iterator[None]:
        """Reach `moment` in the middle of the block, if that lasts. It borrows the process's timer."""
        if not self.is_awaited(moment):
            yield
            return
        timer = signal.setitimer(signal.ITIMER_REAL, 0)
        handler = signal.signal(signal.SIGALRM, lambda *_: self.reached(moment) if still() else None)
        signal.setitimer(signal.ITIMER_REAL, after_s)
        try:
            yield
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)
            signal.signal(signal.SIGALRM, handler)
            signal.setitimer(signal.ITIMER_REAL, *timer)


class Bell:
    """The fault's side."""

    def __init__(self, directory: Path) -> None:
        self._directory, self._socket = directory, socket.socket(socket.AF_UNIX)
        with _bell_address(directory) as address:
            self._socket.bind(address)
        self._socket.listen()

    def wait(self, moment: str, life: str, patience_s: float) -> socket.socket | None:
        """Whoever rang stands still until the socket is closed. With no `life`, anybody may ring."""
        self._socket.setblocking(False)
        with contextlib.suppress(BlockingIOError):  # one that answered an earlier order too late
            self._socket.accept()[0].close()
        self._socket.settimeout(patience_s)
        (order := self._directory / (f"{moment}.{life}" if life else moment)).touch()
        try:
            return self._socket.accept()[0]
        except TimeoutError:
            order.unlink(missing_ok=True)
            return None
