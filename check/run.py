"""Plays a story on a cluster, in namespaces of its own, and leaves the records for the judge."""

import json
import os
import pkgutil
import shutil
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path

from check.clients import native
from check.cluster.cluster import Cluster, Stuck
from check.cluster.gauges import left_behind
from check.cluster.site import PRIVATE, refusal
from check.records import Mix, now, until

ROOT = Path(__file__).parents[1]


def record_run(story: Callable[[Cluster], None], mix: Mix, root: Path, limit_s: float) -> None:
    """`root` is a new directory. The story is found again by its name, so it is a module's own function."""
    if why := refusal():
        raise OSError(why)
    (root / "records").mkdir(parents=True)
    found = {"wall_clock_s": round(time.time() - now()), "c_ranks": mix["c_ranks"] * native.buildable()}
    (root / "records/mix.json").write_text(json.dumps(mix | found))
    inner = [sys.executable, "-m", "check.run", f"{story.__module__}:{story.__name__}", str(root)]
    threads = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
    argv = ["setpriv", "--pdeathsig", "KILL", *PRIVATE, *inner]
    subprocess.run(argv, cwd=ROOT, env=os.environ | threads, timeout=limit_s, check=True)


def _inside(story: Callable[[Cluster], None], root: Path) -> None:
    c = Cluster(root, json.loads((root / "records/mix.json").read_text()))
    try:
        story(c)
    except Stuck:
        c.record("stuck")
    c.stop()
    c.expect("Q2", until(lambda: not left_behind(), 2, 0.1), f"left behind: {left_behind()}")
    for run in (*c.attached, c):
        _read_remains(run)
    c.site.close()
    shutil.rmtree(root / "old-disk", ignore_errors=True)


def _read_remains(c: Cluster) -> None:
    if not (c.records / "final.json").exists():
        c.read_claims("final")
    if c.ending:
        c.accept_saves()
    c.search_disks("at the end")
    for role in c.services:
        _, word, rest = (c.root / "logs" / role.name).read_text(errors="replace").partition("Traceback")
        c.expect("R4", not word, f"{role.name} logged {word}{rest[:1500]}")


def _fail(failure: threading.ExceptHookArgs) -> None:
    traceback.print_exception(failure.exc_value)
    os._exit(2)


if __name__ == "__main__":
    threading.excepthook = _fail
    _inside(pkgutil.resolve_name(sys.argv[1]), Path(sys.argv[2]))
