"""N57. `headrace_close`, called by a signal's handler during a put with no feeder, can hang the simulation for good.

Promise: P1 (docs/reference/guarantees.md), and a put's "handler may only `close`" (docs/reference/simulation.md), whose
rules C shares.

What happens: a C rank puts in a loop until an alarm, whose handler closes the producer and exits. Of 2,000 such
processes, some never end. In the control the handler only sets a flag, and the loop closes.

Cause: with no feeder, `headrace_close` (clients/c/src/producer.c) leaves a note, for which errands.c calls `calloc`,
`fopen` and `pthread_create`. The put that it interrupted may hold their locks, in `hr_check_fields`, in
`hr_learn_schema`'s `open_memstream`, or in starting the witness.
"""

import os
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor

from _rig import IS_CONTROL, compile_program, init, main

SOURCE = r"""
#include <headrace.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/time.h>
#include <unistd.h>

static headrace *out;
static volatile sig_atomic_t is_told, only_flags;

static void on_alarm(int number) {
    is_told = 1;
    if (!only_flags) _exit(headrace_close(out, HEADRACE_FINISHED));
}

int main(int count, char **words) {
    static float x[4][4];
    headrace_field field = {.name = "x", .dtype = HEADRACE_FLOAT32, .data = x, .ndim = 2, .shape = {4, 4}};
    only_flags = atoi(words[2]);
    if (headrace_open(&out, NULL, 0, NULL)) return 1;
    signal(SIGALRM, on_alarm);
    setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = atoi(words[1])}, NULL);
    for (int step = 0; !is_told; step++)
        if (headrace_put(out, step, "fields", &field, 1, NULL)) return 1;
    return headrace_close(out, HEADRACE_FINISHED);
}
"""


def check(tmp):
    rank = compile_program(tmp, "rank.c", SOURCE)
    init(tmp, simulation={"deadline_ms": 50})  # for which a close waits for a feeder
    os.environ["HEADRACE_RUN"] = str(tmp / "run")

    def attempt(_):
        try:
            return subprocess.run(
                [rank, str(random.randint(100, 5000)), str(int(IS_CONTROL))], timeout=12
            ).returncode
        except subprocess.TimeoutExpired:
            return None

    codes = list(ThreadPoolExecutor(16).map(attempt, range(2000)))
    hung, crashed = codes.count(None), sum(code is not None and code < 0 for code in codes)
    line = f"of 2000 ranks, {hung} still hung after 12 s, {crashed} crashed, and {codes.count(0)} ended well"
    return (1 if hung or crashed else 0 if not any(codes) else 2), line


main(check)
