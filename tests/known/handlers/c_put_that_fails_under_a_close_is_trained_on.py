"""A C put under which a handler closes fails, but its samples are trained on all the same.

Promise (headrace.h): a call that fails has put nothing, and the run never hears of those samples; and samples
arrive intact. Cause: producer.c, `headrace_put_at` looks for the close only after the put has been published.
The control closes between two puts.
"""

import re

import _rig

SOURCE = r"""
#include <headrace.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static headrace *out;
static volatile int is_closed;
static void handle(int number) { headrace_close(out, HEADRACE_FINISHED); is_closed = 1; }
int main(void) {
    static float x[4][8192];
    headrace_field f = {.name = "x", .dtype = HEADRACE_FLOAT32, .data = x, .ndim = 2, .shape = {4, 8192}};
    for (int i = 0; i < 4; i++) for (int j = 0; j < 8192; j++) x[i][j] = 1;
    signal(SIGALRM, handle);
    for (int life = 0; life < 150; life++) {
        if (headrace_open(&out, NULL, 0, NULL) || headrace_put(out, 2 * life, NULL, &f, 1, NULL)) return 5;
        usleep(life % 2 ? 20000 : 0);
        is_closed = 0;
        if (CONTROL) raise(SIGALRM); else ualarm(10 + rand() % 80, 0);
        if (headrace_put(out, 2 * life + 1, NULL, &f, 1, NULL)) printf("failed %d\n", 2 * life + 1);
        while (!is_closed) usleep(100);
        headrace_free(out);
    }
}
""".replace("CONTROL", str(int(_rig.IS_CONTROL)))


def check(tmp):
    got = _rig.run(tmp, [_rig.compile_c(tmp, SOURCE)], timeout_s=50)
    failed = set(map(int, re.findall(r"failed (\d+)", got.rank_logs)))
    arrived = {s["step"] for s in got.samples}
    wrong = sorted({s["step"] for s in got.samples if (s["fields"]["x"] != 1).any()})
    lost = set(range(300)) - failed - arrived
    line = f"{len(failed & arrived)} of {len(failed)} failed puts arrived; changed {wrong}; {len(lost)} lost; exit {got.code}"
    return (int(bool(failed & arrived or wrong or lost)) if arrived else 2), line


_rig.main(check)
