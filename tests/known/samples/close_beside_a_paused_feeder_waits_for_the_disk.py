"""Beside a paused feeder, a close takes as long as the run directory's file system likes.

Promised: a rank's calls for a step, closing too, take at most 500 ms, with every other part dead or paused.

What happens: the feeder is paused, and each `open` under the run's `logs` takes a second, as on a shared file system
in trouble. The rank's close takes over a second. The control leaves the feeder running.

Cause: the cure of bug 753. A rank whose feeder does not answer writes the note of its ending itself (producer.py,
`_end`, and the same in C), and a write cannot be given up without a thread.
"""

import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import headrace

SLOW_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>
#define SLOW(name) int name(const char *path, int flags, int mode) { \
    if (strstr(path, "/logs/")) sleep(1); \
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, #name))(path, flags, mode); }
SLOW(open) SLOW(open64)
"""
RANK = """
import sys, time, headrace, numpy as np
out = headrace.Producer(sys.argv[1], rank=0, node="feeder-0")
receipt = out.put(0, x=np.ones(3))
print(flush=True)
input()
began = time.monotonic()
out.close()
print(time.monotonic() - began)
"""

with tempfile.TemporaryDirectory() as scratch:
    shim, directory = Path(scratch, "slow.so"), Path(scratch, "run")
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"]
    if subprocess.run(command, input=SLOW_DISK, text=True).returncode:
        print("the slow disk could not be built")
        sys.exit(2)
    with headrace.LocalRun(directory) as run:
        rank = subprocess.Popen(
            [sys.executable, "-c", RANK, directory], env=os.environ | {"LD_PRELOAD": str(shim)},
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
        )  # fmt: skip
        rank.stdout.readline()
        time.sleep(3)
        feeder = run.pid("feeder-0")
        if "control" not in sys.argv:
            os.kill(feeder, signal.SIGSTOP)
        try:
            took_s = float(rank.communicate("\n", timeout=30)[0])
        finally:
            os.kill(feeder, signal.SIGCONT)
print(f"the close took {took_s * 1e3:.0f} ms")
sys.exit(int(took_s > 0.5))
