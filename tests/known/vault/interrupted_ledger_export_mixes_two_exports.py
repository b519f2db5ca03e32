"""A `ledger export` that is interrupted as it finishes leaves tables of two exports, with nothing to show it.

The promise: "An earlier export in that directory is replaced once the new one is whole" (docs/ledger.md).

What happens: a run is exported, resumed, and exported to the same directory. Ctrl-C comes as the first table
is replaced. `samples.parquet` is then of both jobs, while later tables such as `versions` or `nodes` are of the
first alone, and the rest of the new export has been deleted. Every file is valid, so queries that join them give
wrong answers. Two exports at once can interleave in the same way. With `control` it is not interrupted.

The cause: `export` (ledger/export/exporter.py) renames twelve files one by one, and no file names its export.
"""

import os
import shutil
import signal

from _rig import CONTROL, HEADRACE, CannotTell, command, job, main, must, start


def rows_in(directory):
    import pyarrow.parquet

    return {file.stem: pyarrow.parquet.read_metadata(file).num_rows for file in directory.glob("*.parquet")}


def check(top):
    run, tables = top / "run", top / "tables"
    for name, first in ("old", 0), ("new", 20):
        must(job(run, FIRST=first, END=first + 20))
        must(command("ledger", "export", run, "-o", top / name))
    old, new = rows_in(top / "old"), rows_in(top / "new")
    for attempt in range(1, 3 if CONTROL else 21):
        shutil.rmtree(tables, ignore_errors=True)
        shutil.copytree(top / "old", tables, symlinks=True)
        inode = os.stat(watched := str(tables / "samples.parquet")).st_ino
        process = start([*HEADRACE, "ledger", "export", run, "-o", tables], top / "log")
        try:
            while process.poll() is None and os.stat(watched).st_ino == inode:
                pass
        except FileNotFoundError:
            pass
        if not CONTROL:
            process.send_signal(signal.SIGINT)
        if process.wait() and CONTROL:
            raise CannotTell("the export failed")
        found = rows_in(tables)
        stale, fresh = (sorted(name for name in found if found[name] != other[name]) for other in (new, old))
        if stale and fresh:
            return (
                True,
                f"at try {attempt}, {fresh} are of the new export ({found['samples']} samples) and {stale} of the old",
            )
    return False, f"in {attempt} tries, all the tables were of one export"


signal.signal(signal.SIGINT, signal.default_int_handler)  # a shell's background job would pass on SIG_IGN
main(check)
