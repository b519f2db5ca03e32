"""Faults in the save of samples at a close, in its files, and in their load by the next job."""

import contextlib
import fcntl
import signal
from collections.abc import Iterator

from check.cluster.cluster import Cluster
from check.cluster.gauges import saved_files
from check.records import until


def kill_in_save(c: Cluster) -> None:
    def has_begun() -> bool:
        return bool(saved_files(c.root) - c.saved.keys())

    until(lambda: has_begun() or c.seen.status.get("phase") == "closed", 100, 0.0005)
    _kill_some(c, "save" if has_begun() else "any")


def damage(c: Cluster) -> None:
    for path in sorted(saved_files(c.root)):
        content, how = path.read_bytes(), c.random.choice(["", "", "flipped", "short", "missing"])
        if content and how:
            at = c.random.randrange(len(content))
            rest = bytes([content[at] ^ 1]) + content[at + 1 :] if how == "flipped" else b""
            path.unlink() if how == "missing" else path.write_bytes(content[:at] + rest)
            c.record("fault", name=f"saved samples {how}")


@contextlib.contextmanager
def killed_in_load(c: Cluster) -> Iterator[None]:
    """Start the stagers within it. A lease holds each in its `open` of a file, and shows it there."""
    with contextlib.ExitStack() as leases:
        files = [leases.enter_context(path.open("rb")) for path in saved_files(c.root)]
        for file in files:
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # which, unlike SIGIO, is ignored
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        yield
        came = until(lambda: any(fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK for file in files), 10)
        _kill_some(c, "load" if came else "any")


def _kill_some(c: Cluster, moment: str) -> None:
    c.kill(victims := c.random.sample(c.stagers, c.random.randint(1, len(c.stagers))))
    c.record("aimed", at=moment, victims=[role.name for role in victims])
