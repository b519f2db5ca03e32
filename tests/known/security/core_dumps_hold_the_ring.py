"""When a Python rank or a feeder crashes with core dumps on, the whole ring goes to disk, samples and all.

Promised: "No sample touches a disk" (README). The C library and the stager's arena keep their memory out of core dumps
for that reason.

What happens: the Python rank and the feeder map the ring without MADV_DONTDUMP. `ulimit -c unlimited` is common on
clusters, and simulations do crash. The core then holds every sample that is in the ring. It also has all of the ring's
empty part, which the kernel first fills with pages, so it is as large as the ring may ever get: here `ring_mb = 400`, by
default a share of the node's memory.

Cause: `create_ring_file` and `_map` in ring/handover.py.
"""

import mmap
import os
import resource
import signal
import subprocess

from _common import *

RING_MB, SAMPLES = 400, 1000

RANK = f"""
import os, sys
import numpy as np
import headrace

out = headrace.Producer()
x = np.empty(({SAMPLES}, 4096), np.uint8)
x[:] = 0
x[:, :16] = np.frombuffer(bytes.fromhex(sys.argv[1]), np.uint8)
print(out.put(0, x=x).kept, flush=True)
x[:] = 0  # the simulation's own copy is not Headrace's concern
sys.stdin.read()
"""


def crash(process, directory, mark):
    """The megabytes that its core takes on disk, and how many samples are in it."""
    resource.prlimit(process.pid, resource.RLIMIT_CORE, (2 << 30, 2 << 30))
    process.send_signal(signal.SIGABRT)
    process.wait(60)
    cores = list(directory.glob("core*"))
    if not cores:
        return 0, 0
    with cores[0].open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as content:
        found, at = 0, -1
        while (at := content.find(mark + bytes(4080), at + 1)) >= 0:
            found += 1
    return cores[0].stat().st_blocks * 512 // 10**6, found


def check():
    from headrace.launch.rundir import create_run, free_keepers

    if not Path("/proc/sys/kernel/core_pattern").read_text().startswith("core"):
        raise CannotTell("cores do not go to the working directory here")
    mark = os.urandom(16)
    with workplace() as place, free_keepers(1) as keepers:
        for name in ("run", "rank", "feeder"):
            (place / name).mkdir(mode=0o700)
        create_run(place / "run", {"run": {"keepers": keepers}, "simulation": {"ring_mb": RING_MB}})
        quiet = {"stderr": subprocess.DEVNULL, "env": os.environ | {"HEADRACE_RUN": str(place / "run")}}
        feeder = subprocess.Popen(headrace_command("feeder", place / "run"), cwd=place / "feeder", **quiet)
        rank = subprocess.Popen(
            [sys.executable, "-c", RANK, mark.hex()],
            cwd=place / "rank",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            **quiet,
        )
        try:
            if int(rank.stdout.readline()) != SAMPLES:
                raise CannotTell("the rank dropped samples")
            if not until(lambda: "headrace-ring" in Path(f"/proc/{feeder.pid}/maps").read_text(), 30):
                raise CannotTell("the feeder did not take the ring")
            found = {name: crash(p, place / name, mark) for name, p in (("feeder", feeder), ("rank", rank))}
        finally:
            for process in (feeder, rank):
                process.kill()
                process.communicate()
    told = "; ".join(
        f"the {name}'s core took {mb} MB and held {n} of {SAMPLES} samples" for name, (mb, n) in found.items()
    )
    return any(n > SAMPLES // 2 for _, n in found.values()), told


main(check)
