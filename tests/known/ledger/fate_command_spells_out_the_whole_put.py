"""`headrace ledger fate` takes time and memory for every sample of the put, so gigabytes for one particle of a large one.

Promised (docs/ledger.md): "Reading takes time for each block, not for each sample", and "One fate costs about the same however
long the run was". docs/performance.md: a whole audit at the target's size takes 1.4 GB, and one fate under 2 s.
A put may have up to 2**31 - 1 samples.

What happens: a rank offers 100 million particles in a step, and keeps as many as it has time and room for. The ledger has a few
rows for that, and the audit of the whole run takes under 200 MB. Asking for one particle's fate takes over 2 GB and many
seconds. For the largest put that is allowed it wants 16 GiB at once, and under a memory limit ends in NumPy's traceback.
`headrace audit --sample` does the same. `Ledger.fate` answers the same question at once.

Cause: cli/report.py, `tell_fate`, calls `Ledger.fates(put)` only to learn whether the index is in the put. That builds and
sorts an array of all the put's indices.

With `control`, the put has 1,000 samples.
"""

import os
import subprocess
import time

from _rig import CONTROL, HEADRACE, CannotTell, main, until

import headrace

SAMPLES = 1000 if CONTROL else 100_000_000


def measure(*arguments):
    """Megabytes at the peak, and seconds."""
    began = time.monotonic()
    process = subprocess.Popen(
        [*HEADRACE, *map(str, arguments)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    _, code, usage = os.wait4(process.pid, 0)
    process.returncode = code = os.waitstatus_to_exitcode(code)
    if code not in (0, 1):  # a busy machine may fail the audit for P1
        raise CannotTell(f"headrace {arguments[0]} exited with {code}")
    return usage.ru_maxrss >> 10, time.monotonic() - began


def check(rig):
    settings = {"simulation": {"ring_mb": 4}}
    with rig.launch(settings, env={"SAMPLES": SAMPLES, "STEP_S": 1}) as run:
        until(lambda: len(rig.steps()) > 2 and run.status().get("version", 0) > 3, "some training")
        rig.finish()
        headrace.stop(rig.run, 1)
        run.wait(60)
    audit_mb, audit_s = measure("audit", rig.run)
    fate_mb, fate_s = measure("ledger", "fate", rig.run, "0:1:7")
    return fate_mb > audit_mb + 300, (
        f"in puts of {SAMPLES:,} samples, one fate took {fate_mb:,} MB and {fate_s:.1f} s, "
        f"and the audit of the whole run {audit_mb:,} MB and {audit_s:.1f} s"
    )


main(check)
