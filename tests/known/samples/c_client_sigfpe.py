"""A put kills a simulation that traps invalid floating-point operations, if the kernel's count of waits is unreadable.

Promised (clients/c/include/headrace.h, P1): "No call aborts, prints, raises a signal"; the library "never aborts",
and failure never raises into the simulation. docs/ring.md allows for a kernel that gives no count of waits.

Physics codes are commonly built with `-ffpe-trap=invalid` or `-fpe0`, or call `feenableexcept`. If
/proc/thread-self/schedstat cannot be read (a kernel without CONFIG_SCHED_INFO, a sandbox, or as here a process
that has no descriptor left just then), the first call that takes over 1 ms dies of SIGFPE. The Fortran module and
the ADIOS2 plugin have the same code.

Cause: `core_waits_s` in clients/c/src/stopwatch.c returns NaN, and `hr_lap` compares it with `>`, which signals
FE_INVALID. (`hr_keep_rate` in writer.c avoids just this, with `isgreaterequal`.)
"""

import os
import subprocess

import _common as common

from headrace.launch.rundir import create_run

PROGRAM = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <fenv.h>
#include <headrace.h>
#include <stdio.h>
#include <sys/resource.h>
static float phi[2048][2048];
int main(int count, char **arguments) {
    feenableexcept(FE_INVALID | FE_DIVBYZERO | FE_OVERFLOW); /* as gfortran -ffpe-trap=invalid,zero,overflow */
    headrace *out;
    if (headrace_open(&out, NULL, 0, NULL)) return puts(headrace_message()), 3;
    if (count > 1) {
        setrlimit(RLIMIT_NOFILE, &(struct rlimit){64, 64});
        while (open("/dev/null", O_RDONLY) >= 0) {}
    }
    headrace_field field = {.name = "phi", .dtype = HEADRACE_FLOAT32, .data = phi, .ndim = 2, .shape = {2048, 2048}};
    for (int step = 0; step < 3; step++)
        if (headrace_put(out, step, "fields", &field, 1, NULL)) return puts(headrace_message()), 3;
    return headrace_close(out, HEADRACE_FINISHED);
}
"""


def check(tmp):
    program = common.compile_c(tmp, common.build(tmp), PROGRAM)
    (tmp / "run").mkdir()
    create_run(tmp / "run", {})
    env = os.environ | {"HEADRACE_RUN": str(tmp / "run")}
    control, blind = (
        subprocess.run([program, *more], env=env, cwd=tmp).returncode for more in ([], ["blind"])
    )
    line = f"with the count readable the simulation exited with {control}, and without it with {blind} (-8 is SIGFPE)"
    return (2 if control else 1 if blind else 0), line


common.main(check)
