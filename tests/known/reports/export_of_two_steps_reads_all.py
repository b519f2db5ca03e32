"""`headrace ledger export --steps 0,LAST` loads every step between the two into memory at once.

Promised (docs/ledger.md): "For a large run, export less", with lists such as `0-63,100`. The export reads "in
memory that grows only by a little for each version. `--steps` saves the export the reading of other steps."

What happens: asking for the first and the last step takes several times the memory of exporting the whole run, in
proportion to the ledger between them. The ledger here is about 12 s of the target's, so one of ten minutes
would not fit in a node.

Cause: ledger/facts.py, `Facts._plan`, leaves the unwanted steps out of the weights, and `_cut` then joins the wanted
ones into one range `(first, last)`, which `select` reads whole.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from _rig import ENV, HEADRACE, conclude

WRITE = """
import sys
from benchmarks.ledger.history import Writer
from headrace.core import records as r
from headrace.core.run import Run
from headrace.core.samples import PutId, Span
from headrace.protocol.log_state import LogState
from msgspec.structs import replace

writer = Writer(Run.open(sys.argv[1]))
writer.file([r.Joined(1, "feeder", "feeder-0"), r.Version(r.Decision(0, restores=0), [], 0.0), writer.commit(0)], 0.0)
for step in range(int(sys.argv[2])):
    rows = []
    for rank in range(1024):
        put = PutId(rank, 1, step, "default", 640)
        rows += [r.Offered(put, 1, 1.0, 1.0), r.Dropped(Span(put, 0, 640), r.Reason.BUFFER_FULL)]
        rows += [r.Held(Span(put, lo, lo + 10), 1, 2 + lo) for lo in range(0, 640, 10)]
    batch = r.EventBatch(1, step + 1, r.pack_rows(rows), {}, [], [], False)
    writer.file([batch, r.SavedMetrics(b"", LogState().pack())], step)
    if step % 10 == 9:
        writer.compact(writer.pointer.segment)
writer.file([r.PhaseChange(r.Phase.CLOSED, 1e3)], 1e3)
writer.pointer = replace(writer.pointer, phase=r.Phase.CLOSED)
writer.note()
"""
STEPS = 200


def peak_mb(*words):
    cores = sorted(os.sched_getaffinity(0))[:2]  # it works on a batch for each core
    process = subprocess.Popen(
        [*HEADRACE, *words],
        env=ENV,
        stdout=subprocess.DEVNULL,
        preexec_fn=lambda: os.sched_setaffinity(0, cores),
    )
    _, status, usage = os.wait4(process.pid, 0)
    return None if status else usage.ru_maxrss // 1024


with tempfile.TemporaryDirectory(prefix="reports-") as name:
    run = str(Path(name) / "run")
    subprocess.run(
        [*HEADRACE, "init", run, "--keepers", "127.0.0.1:9"], stdout=subprocess.DEVNULL, check=True
    )
    if subprocess.run([sys.executable, "-c", WRITE, run, str(STEPS)], env=ENV).returncode:
        conclude(2, "Could not write the ledger: run this from the project's root.")
    export = "ledger", "export", run, "--spans-only"
    whole, one, two = (
        peak_mb(*export),
        peak_mb(*export, "--steps=0"),
        peak_mb(*export, f"--steps=0,{STEPS - 1}"),
    )
if not whole or not one:
    conclude(2, "A control's export failed.")
conclude(
    int(two is None or two > 1.5 * whole),
    f"Peak memory: all {STEPS} steps {whole} MB; --steps=0 {one} MB; --steps=0,{STEPS - 1} {two} MB.",
)
