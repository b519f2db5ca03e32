/* Linked into a copy of the library: its clock moves only as it is read, and its draws are always the same. */
#include <fcntl.h>
#include <stdarg.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static _Thread_local long ns = 1000000000;

/* The clock must move in a sleep, or a close that waits for a feeder would take minutes, or never end. */
int nanosleep(const struct timespec *wanted, struct timespec *left) {
    ns += wanted->tv_sec * 1000000000 + wanted->tv_nsec;
    return (int)syscall(SYS_nanosleep, wanted, left);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    ns += clock == CLOCK_MONOTONIC ? TICK_NS : 0;
    *now = (struct timespec){ns / 1000000000, ns % 1000000000};
    return 0;
}

int getentropy(void *to, size_t bytes) { return !memset(to, 7, bytes); }

/* The real waits for a core have no place on this clock. */
int hide_waits(const char *path, int flags, ...) __asm__("open");
int hide_waits(const char *path, int flags, ...) {
    return strstr(path, "schedstat") ? -1 : (int)syscall(SYS_openat, AT_FDCWD, path, flags, 0600);
}
