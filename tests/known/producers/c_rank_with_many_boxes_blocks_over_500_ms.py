"""A C or Fortran rank whose first step has many boxes, and more than it can copy in time, is held for over 500 ms.

Promise: P1, "The simulation is never blocked for more than 500 ms a step", "with every other part dead, paused or
never started" (docs/reference/guarantees.md). The only stated limits on the number of puts are "about 45,000 in
Python, and a million through the ADIOS2 plugin" (README.md), and C has "the same rules".

What happens: under `headrace run`, with no fault, a C rank puts 40,000 boxes of 16^3 cells with 16 fields. Its first
boxes take the whole 400 ms, and each later one still costs some microseconds, for which nothing was held back.
With `no-feeder`, 10,000 boxes are enough, since every put then dials twice. The time is the thread's own processor
time, so no freeze or wait for a core is in it. The control puts 500 boxes, which overrun the deadline too.

Cause: `hr_allowance_s` in clients/c/src/budget.c gives an unexpected put all that is left of the deadline. Python's
`TimeBudget._spare_s` holds time back for as many puts again as have come unexpectedly, and half the deadline
after 2,048; the C library has neither. `headrace_put_at` (producer.c) also rings at every put, where Python rings
at one in 32, and `hr_learn_schema` (kinds.c) prints the schema anew for each.
"""

import os
import sys

from _rig import IS_CONTROL, audit, compile_program, init, main, run, shell

SOURCE = r"""
#include <headrace.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static double worked_ms(void) {
    struct timespec t;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
    return t.tv_sec * 1e3 + t.tv_nsec * 1e-6;
}

int main(int count, char **words) {
    enum { FIELDS = 16 };
    int64_t boxes = atoi(words[1]), n = atoi(words[2]), late = 0;
    double *cells = malloc(8 * n * n * n * FIELDS);
    memset(cells, 1, 8 * n * n * n * FIELDS);
    char names[FIELDS][16];
    headrace_field fields[FIELDS];
    for (int i = 0; i < FIELDS; i++) {
        sprintf(names[i], "field%d", i);
        fields[i] = (headrace_field){
            .name = names[i], .dtype = HEADRACE_FLOAT64, .data = cells + i * n * n * n, .ndim = 3, .shape = {n, n, n}};
    }
    headrace *out;
    headrace_receipt receipt;
    if (headrace_open(&out, NULL, HEADRACE_ANY_RANK, NULL)) return 1;
    if (headrace_declare(out, "mesh", &(headrace_declaration){.mesh_axes = 3, .tile = {n, n, n}})) return 1;
    double began = worked_ms();
    for (int64_t box = 0; box < boxes; box++) {
        if (headrace_put_at(out, 0, "mesh", (int64_t[]){n * box, 0, 0}, 3, fields, FIELDS, &receipt)) return 1;
        late += receipt.dropped_deadline;
    }
    double took_ms = worked_ms() - began;
    FILE *report = fopen(words[3], "w");
    fprintf(report, "%.0f %ld\n", took_ms, late);
    fclose(report);
    return headrace_close(out, HEADRACE_FINISHED);
}
"""


def check(tmp):
    has_feeder = "no-feeder" not in sys.argv
    boxes, cells = (500, 48) if IS_CONTROL else (40_000, 16) if has_feeder else (10_000, 32)
    rank, said = [compile_program(tmp, "rank.c", SOURCE), boxes, cells, tmp / "report"], ""
    init(tmp, simulation={"ring_mb": 3000})  # so that the deadline is met, whatever the machine's memory
    if has_feeder:
        run(tmp, rank)
        code, text = audit(tmp / "run")
        said = f"; the audit exits with {code}" + "".join(
            f": {s.strip()}" for s in text.splitlines() if "P1" in s
        )
    else:
        os.environ["HEADRACE_RUN"] = str(tmp / "run")
        shell(*rank)
    took_ms, late = map(int, (tmp / "report").read_text().split())
    line = (
        f"a step of {boxes} boxes took {took_ms} ms of the rank's own time, and {late} met the deadline{said}"
    )
    return (1 if took_ms > 500 else 0 if late else 2), line


main(check)
