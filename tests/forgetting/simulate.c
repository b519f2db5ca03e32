/* As SIMULATE in test_running.py. */
#include <headrace.h>
#include <stdio.h>

static headrace *out;

static int put(int first, int end, int bad_from) {
    float x[8];
    headrace_field field = {.name = "bad", .dtype = HEADRACE_FLOAT32, .data = x, .ndim = 1, .shape = {8}};
    for (int step = first; step < end; step++) {
        for (int cell = 0; cell < 8; cell++) x[cell] = step >= bad_from;
        if (headrace_put(out, step, "s", &field, 1, NULL)) return 1;
    }
    return 0;
}

int main(void) {
    headrace_declaration windows = {.mesh_axes = 1, .tile = {4}, .target_after = 2, .targets = 2};
    if (headrace_open(&out, NULL, HEADRACE_ANY_RANK, NULL) || headrace_declare(out, "s", &windows) ||
        headrace_forget(out, 5, 4) != HEADRACE_BAD_ARGUMENT || put(0, 30, 20) || put(15, 22, 99) ||
        headrace_forget(out, 22, 29) || put(22, 40, 99) || put(35, 50, 45) || headrace_forget(out, 45, 60) ||
        put(49, 54, 99))
        return puts(headrace_message()), 1;
    return (int)headrace_close(out, HEADRACE_FINISHED);
}
