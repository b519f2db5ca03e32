/* A signal comes as a put, or the program itself, takes memory. Its handler tries another put, and closes. */
#include <headrace.h>
#include <signal.h>
#include <stddef.h>
#include <string.h>
#include <unistd.h>

void *__libc_calloc(size_t, size_t), *__libc_malloc(size_t);

static headrace *out;
static volatile sig_atomic_t is_armed, is_in_put, is_in_handler;
static float x[4];
static const headrace_field field = {.name = "x", .dtype = HEADRACE_FLOAT32, .data = x, .ndim = 1, .shape = {4}};

/* The real ones would wait for ever for their own lock. */
void *malloc(size_t bytes) {
    if (is_in_handler) _exit(3);
    return __libc_malloc(bytes);
}

void *calloc(size_t count, size_t bytes) {
    if (is_in_handler) _exit(3);
    if (is_armed) is_armed = 0, raise(SIGUSR1);
    return __libc_calloc(count, bytes);
}

static void handle(int number) {
    is_in_handler = 1;
    if (is_in_put && !headrace_put(out, 2, NULL, &field, 1, NULL)) _exit(4);
    if (headrace_close(out, HEADRACE_FINISHED)) _exit(4);
    is_in_handler = 0;
}

int main(int count, char **arguments) {
    if (headrace_open(&out, arguments[1], 0, "node") || headrace_put(out, 0, NULL, &field, 1, NULL)) return 5;
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handle, .sa_flags = strchr(arguments[2], ' ') ? SA_NODEFER : 0}, NULL);
    is_armed = 1;
    if (!(is_in_put = arguments[2][0] == 'p')) return calloc(1, 1) ? is_armed : 7;
    headrace_receipt receipt;
    return headrace_put(out, 1, NULL, &field, 1, &receipt) != HEADRACE_NOT_OPEN || receipt.offered ? 6 : 0;
}
