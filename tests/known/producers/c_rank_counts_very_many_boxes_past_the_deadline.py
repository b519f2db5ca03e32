"""7018. A C rank's first step of a million boxes blocks for over 500 ms. The control has 40,000.

Promise (P1): the simulation is never blocked for more than 500 ms a step.

Cause: every put is checked and counted, and nothing tells a first step how many will follow.
"""

import os

import _rig as rig

SOURCE = r"""
#include <headrace.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

int main(int count, char **words) {
    static double cells[16][16][16];
    char names[16][16];
    headrace_field fields[16];
    for (int i = 0; i < 16; i++) {
        sprintf(names[i], "field%d", i);
        fields[i] = (headrace_field){
            .name = names[i], .dtype = HEADRACE_FLOAT64, .data = cells, .ndim = 3, .shape = {16, 16, 16}};
    }
    headrace *out;
    if (headrace_open(&out, NULL, 0, NULL)) return 1;
    if (headrace_declare(out, "mesh", &(headrace_declaration){.mesh_axes = 3, .tile = {16, 16, 16}})) return 1;
    for (int64_t box = 0, boxes = atoi(words[1]); box < boxes; box++)
        if (headrace_put_at(out, 0, "mesh", (int64_t[]){16 * box, 0, 0}, 3, fields, 16, NULL)) return 1;
    struct timespec worked;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &worked);
    return printf("%.0f", worked.tv_sec * 1e3 + worked.tv_nsec * 1e-6) < 0;
}
"""


def check(tmp):
    rank, boxes = rig.compile_program(tmp, "rank.c", SOURCE), 40_000 if rig.IS_CONTROL else 1_000_000
    rig.init(tmp)
    os.environ["HEADRACE_RUN"] = str(tmp / "run")
    took_ms = int(rig.shell(rank, boxes))
    return int(took_ms > 500), f"{boxes} boxes took {took_ms} ms of the rank's own time"


rig.main(check)
