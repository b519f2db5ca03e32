/* A handler jumps out of a put. The next producer, which may have the same address, must take puts. */
#include <headrace.h>
#include <setjmp.h>
#include <signal.h>
#include <stddef.h>
#include <sys/mman.h>

static sigjmp_buf back;
static void jump(int number) { siglongjmp(back, number); }

int main(int count, char **arguments) {
    static headrace *out;
    static float sound[4];
    static int rank;
    float *unreadable = mmap(NULL, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    signal(SIGSEGV, jump);
    for (rank = 0; rank < 4; rank++) {
        headrace_field x = {
            .name = "x", .dtype = HEADRACE_FLOAT32, .data = rank == 1 ? unreadable : sound, .ndim = 1, .shape = {4}};
        if (headrace_open(&out, arguments[count - 1], rank, "node")) return 1;
        if (!sigsetjmp(back, 1) && headrace_put(out, 0, NULL, &x, 1, NULL)) return 2;
        headrace_free(out);
    }
}
