"""This machine's note of the runs that have closed on it, among those with one run.toml and secret.

A new run that is begun from those two files has nothing else of the old one's. Yet it must tell a process
that slept through the old run's close from a witness of emptied disks (core/messages/testimony.py). So the
note lies beside the counterfoils (etcd/custody.py), and the new run's leader copies it into the commit
pointer. Without it, a sleeper stops the new run with an error. The doorman imports custody.py, and not this.
"""

import os
import time
from contextlib import suppress

import msgspec

from headrace.core.messages.testimony import as_earlier, latest_runs
from headrace.core.settings.run import Run
from headrace.core.stored.checksums import seal_json, unseal_json
from headrace.core.stored.records import CommitPointer, EarlierRun
from headrace.storage.etcd import custody

PREFIX = "headrace-closed-"
KEPT_FOR_S = 7 * 24 * 3600


def note_close(run: Run, index: int, closed: CommitPointer) -> None:
    content = seal_json(msgspec.json.encode({"runs": latest_runs([*closed.earlier, as_earlier(closed)])}))
    for place in custody.COUNTERFOIL_PLACES:
        with suppress(OSError), custody.open_counterfoil(place / _name(run, index), os.O_CREAT) as file:
            file.write(content)
            file.truncate()


def closed_here(run: Run) -> tuple[EarlierRun, ...]:
    """By any keeper's note. It also clears away those of all runs that are too old."""
    runs: list[EarlierRun] = []
    for place in custody.COUNTERFOIL_PLACES:
        for path in place.glob(f"{PREFIX}*"):
            with suppress(OSError, ValueError, msgspec.MsgspecError):
                if path.match(_name(run, "*")):
                    with custody.open_counterfoil(path) as file:
                        content = unseal_json(file.read())
                    runs += msgspec.json.decode(content, type=dict[str, list[EarlierRun]])["runs"]
                elif (
                    facts := path.lstat()
                ).st_uid == os.geteuid() and facts.st_mtime < time.time() - KEPT_FOR_S:
                    path.unlink()
    return latest_runs(runs)


def _name(run: Run, keeper: int | str) -> str:
    return f"{PREFIX}{run.key('closed').hex()[:16]}-{keeper}"
