"""7019. With no unwind tables, a close hangs in a handler with `SA_NODEFER` that has interrupted `malloc`.

Promise: a signal's handler may close the producer.

What happens: the signal comes while `malloc_stats` holds the allocator's lock. The control has the tables.

Cause: `seems_in_handler` (clients/c/src/producer.c) cannot walk the stack, so the close takes memory.
"""

import os
import subprocess

import _rig as rig

SOURCE = r"""
#define _GNU_SOURCE
#include <headrace.h>
#include <malloc.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static headrace *out;
static void on_signal(int number) { _exit(headrace_close(out, HEADRACE_FINISHED)); }
static ssize_t interrupt(void *cookie, const char *text, size_t bytes) { return raise(SIGUSR1); }

int main(void) {
    static float x[4];
    headrace_field field = {.name = "x", .dtype = HEADRACE_FLOAT32, .data = x, .ndim = 1, .shape = {4}};
    if (headrace_open(&out, NULL, 0, NULL) || headrace_put(out, 0, "k", &field, 1, NULL)) return 1;
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = on_signal, .sa_flags = SA_NODEFER}, NULL);
    stderr = fopencookie(NULL, "w", (cookie_io_functions_t){.write = interrupt});
    setvbuf(stderr, NULL, _IONBF, 0);
    malloc_stats();
    return 1;
}
"""


def check(tmp):
    rank = rig.compile_program(tmp, "rank.c", SOURCE)
    if not rig.IS_CONTROL:
        rig.shell("objcopy", "--remove-section=.eh_frame", "--remove-section=.eh_frame_hdr", rank)
    rig.init(tmp)
    try:
        code = subprocess.run(
            [rank], env=os.environ | {"HEADRACE_RUN": str(tmp / "run")}, timeout=10
        ).returncode
    except subprocess.TimeoutExpired:
        return 1, "the close had not returned after 10 s"
    return 2 if code else 0, f"the rank exited with {code}"


rig.main(check)
