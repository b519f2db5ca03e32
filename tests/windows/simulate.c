/* Rank 1 of the three that simulate.py describes. */
#include <headrace.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    headrace *out;
    int32_t n[96];
    headrace_declaration windows = {
        .mesh_axes = 2, .tile = {4, 4}, .halo = {1, 1}, .periodic = {HEADRACE_WHOLE, HEADRACE_WHOLE},
        .target_after = 2, .targets = 3};
    double time;
    headrace_field fields[] = {{.name = "n", .dtype = HEADRACE_INT32, .data = n, .ndim = 2, .shape = {8, 12}},
                               {.name = "time", .dtype = HEADRACE_FLOAT64, .data = &time}};
    if (headrace_open(&out, NULL, HEADRACE_ANY_RANK, NULL) || headrace_declare(out, "state", &windows))
        return puts(headrace_message()), 1;
    for (int pass = 0; pass < 2; pass++)
        for (int step = 150 * pass; step < 200; step++) {
            if (step == 101) continue;
            if (pass && step == 150) getchar();
            time = step / 4.0;
            for (int turn = 0; turn < 2; turn++) {
                int box = (step / 3 + turn) % 2, first = (((2 + pass) * 1000 + step) * 2 + box) * 100;
                for (int cell = 0; cell < 96; cell++) n[cell] = first + cell;
                if (headrace_put_at(out, step, "state", (int64_t[]){8 * box, 0}, 2, fields, 2, NULL))
                    return puts(headrace_message()), 1;
            }
            usleep(20000);
        }
    return (int)headrace_close(out, HEADRACE_FINISHED);
}
