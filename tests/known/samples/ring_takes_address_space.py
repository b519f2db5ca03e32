"""Under `ulimit -v`, opening a Producer takes most of the address space, and the simulation then cannot allocate.

Promised (P1, README): Headrace does no harm to the simulation; "overload and failure never raise into the
simulation". Rings are said to be sparse: "only what is touched takes memory".

Batch systems often limit a job's address space (Slurm's VSizeFactor, Grid Engine's h_vmem, PBS's pvmem, `ulimit -v`).
A ring is mapped at its largest size, a fifth or so of the machine's memory, and if that is refused, at half, and so
on until it fits. So it takes between a half and all of what the limit had left, although it will use 64 MB. The
simulation opens its Producer, then allocates its own arrays, and dies of MemoryError (or a null `malloc` in C),
with nothing that points to Headrace. No document mentions it.

Cause: `create_ring_file` in src/headrace/ring/handover.py and `hr_create_ring` in clients/c/src/handover.c keep the
first size that can be mapped. Neither looks at RLIMIT_AS, as they do at a cgroup's limit.
"""

import os
import subprocess

import _common as common

from headrace.launch.rundir import create_run

PYTHON = """
import contextlib, resource, sys, numpy as np, headrace
from headrace import Producer
used = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
room = int(sys.argv[2])
resource.setrlimit(resource.RLIMIT_AS, (used + room, used + room))
with Producer() if sys.argv[1] == "with" else contextlib.nullcontext() as out:
    state = np.empty(room * 6 // 10, np.uint8)  # the simulation needs 60% of what it was granted
    if out:
        out.put(0, phi=np.zeros((4, 8)))
"""
C = r"""
#include <headrace.h>
#include <stdlib.h>
#include <sys/resource.h>
int main(int count, char **arguments) {
    rlim_t room = strtoull(arguments[2], NULL, 10);
    setrlimit(RLIMIT_AS, &(struct rlimit){room, room});
    headrace *out;
    if (arguments[1][4] == 0 && headrace_open(&out, NULL, 0, NULL)) return 3;
    void *volatile state = malloc(room / 10 * 6);
    return !state;
}
"""


def check(tmp):
    (tmp / "run").mkdir()
    create_run(tmp / "run", {})
    env = os.environ | common.ENV | {"HEADRACE_RUN": str(tmp / "run")}
    room = os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES") // 16  # nothing of it is touched
    programs = {
        "Python": common.python(tmp, "sim.py", PYTHON),
        "C": [common.compile_c(tmp, common.build(tmp), C)],
    }
    codes = {
        (language, how): subprocess.run([*program, how, str(room)], env=env, capture_output=True).returncode
        for language, program in programs.items()
        for how in ("without", "with")
    }
    failed = [language for language in programs if codes[language, "with"]]
    if any(codes[language, "without"] for language in programs):
        return 2, "could not tell: the simulation failed without Headrace too"
    line = f"with {room / 1e9:.1f} GB of address space, allocating 60% of it works without Headrace, and after opening"
    return (
        (1, f"{line} a producer fails in {' and '.join(failed)}") if failed else (0, f"{line} a producer too")
    )


common.main(check)
