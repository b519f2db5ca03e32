"""Under a login node's `ulimit -v`, status, audit and fate fail on any ledger that has been compacted, however small.

Promised: `headrace status` and `headrace audit` work "from a login node" (docs/guides/slurm.md), and DuckDB reads
"on up to 8 threads" (docs/ledger.md).

What happens: with 8 GB of address space, as some sites give a login node's processes, a ledger of under 1 MB gives
"Cannot read the ledger's archive (Out of Memory Error ...): try again", every time. An uncompacted one is read under
the same limit. Every run is compacted after 512 segments, which is a few minutes. The reader has over 130 threads on
a machine of 32 cores, so a limit on processes is met too. It takes about 24 cores or more to show.

Cause: ledger/parquet.py, `Engine._database`, sets `threads` but not DuckDB 2's `async_threads`, of which it starts
four for each core of the machine, whatever the affinity. glibc reserves 64 MB for each.
"""

import os
import resource
import subprocess
import sys

from _rig import ENV, HEADRACE, Place, conclude, last_lines

import headrace

LIMIT_BYTES = 8 << 30


def limited(*words):
    done = subprocess.run(
        [*HEADRACE, *map(str, words)],
        env=ENV,
        capture_output=True,
        text=True,
        timeout=60,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_AS, (LIMIT_BYTES, LIMIT_BYTES)),
    )
    return done.returncode, last_lines(done.stderr, 1)


if os.cpu_count() < 24:
    conclude(2, "This machine has too few cores to show it.")
with Place() as place:
    for name, compact_after_mb in {"plain": 32, "compacted": 0.01}.items():
        with headrace.LocalRun(
            place.path / name,
            simulation=[sys.executable, place.path / "simulate.py", 160],
            training=[sys.executable, place.path / "train.py"],
            settings={"ledger": {"compact_after_mb": compact_after_mb}},
        ) as run:
            run.wait(50)
    if not any((place.path / "compacted/keeper-0/archive").iterdir()):
        conclude(2, "The ledger was not compacted.")
    if (control := limited("audit", place.path / "plain"))[0] or place.run("audit", "compacted")[0]:
        conclude(2, f"A control failed: {control}")
    run_dir = place.path / "compacted"
    seen = [
        limited("status", run_dir),
        limited("audit", run_dir),
        limited("ledger", "fate", run_dir, "0:1:2"),
    ]
codes = [code for code, _ in seen]
conclude(int(any(codes)), f"Under ulimit -v 8 GB, status, audit and fate exit with {codes}. {seen[1][1]}")
