#include "stopwatch.h"

#include <fcntl.h>
#include <stdio.h>
#include <sys/resource.h>
#include <unistd.h>

#include "common.h"
#include "status.h"

#define MOST_READINGS 3
#define BRIEF_S 1e-3
#define GRACE_S 0.05
#define UNKNOWN (-1.0) /* not NaN: to compare that kills a simulation that traps invalid operations */

typedef struct {
    double at, waited_s, worked_s;
    long faults; /* that read a page from a disk */
} Reading;

static _Thread_local struct {
    Reading last;
    double judged_to, excused_s;
    bool may_sleep;
    OffCore off_core; /* until a rank takes it */
} thread;

/* Of this thread, since it began. */
static double core_waits_s(void) {
    char text[128] = {0};
    unsigned long long waited_ns;
    int fd = open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC);
    if (fd < 0) return UNKNOWN;
    bool known = read(fd, text, sizeof text - 1) > 0 && sscanf(text, "%*u %llu", &waited_ns) == 1;
    close(fd);
    return known ? (double)waited_ns * 1e-9 : UNKNOWN;
}

static void read_counts(double now) {
    struct timespec worked = {0};
    struct rusage usage = {0};
    double waited_s = core_waits_s();
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &worked);
    getrusage(RUSAGE_THREAD, &usage);
    thread.last = (Reading){now, waited_s, (double)worked.tv_sec + (double)worked.tv_nsec * 1e-9,
                            usage.ru_majflt};
}

static double look(void) {
    double now = now_s();
    if (now - thread.last.at <= BRIEF_S) return now;
    const Reading before = thread.last, *after = &thread.last;
    /* The thread may lose its core just after the count, so a reading that took long is repeated. */
    for (int readings = 0; readings < MOST_READINGS; readings++) {
        read_counts(now);
        now = now_s(); /* after the count, so that no later wait is excused */
        if (now - after->at <= BRIEF_S) break;
    }
    double elapsed_s = now - thread.judged_to, in_doubt_s = thread.judged_to - before.at;
    double waits_s = before.waited_s < 0 ? 0 : MAX(0, after->waited_s - before.waited_s);
    double excused_s = MIN(MAX(0, waits_s - in_doubt_s), elapsed_s), worked_s = after->worked_s - before.worked_s;
    thread.off_core.waited_s += excused_s;
    thread.off_core.idle_s += MAX(0, elapsed_s - excused_s - worked_s);
    if (!thread.may_sleep && after->faults == before.faults) excused_s += MAX(0, elapsed_s - waits_s - worked_s - GRACE_S);
    thread.excused_s += excused_s;
    return thread.judged_to = now;
}

double hr_start(Stopwatch *watch) {
    *watch = (Stopwatch){thread.judged_to = now_s(), thread.excused_s};
    if (watch->since - thread.last.at <= BRIEF_S) return watch->since;
    read_counts(watch->since);
    /* A wait that began before this reading is in no difference of two. But a reading is no work. */
    double now = now_s();
    if (now - watch->since > GRACE_S) {
        thread.off_core.idle_s += now - watch->since;
        thread.excused_s += now - watch->since - GRACE_S;
        read_counts(thread.judged_to = now);
    }
    return watch->since;
}

double hr_own_now_s(void) {
    double now = look();
    return now - thread.excused_s;
}

void hr_may_sleep(bool may) {
    if (may == thread.may_sleep || hr_is_in_handler) return;
    look();
    thread.may_sleep = may;
}

void hr_add_off_core(OffCore *step) {
    step->waited_s += thread.off_core.waited_s;
    step->idle_s += thread.off_core.idle_s;
    thread.off_core = (OffCore){0};
}

double hr_lap(Stopwatch *watch, double *excused_s) {
    double now = look(), lap_excused_s = thread.excused_s - watch->excused_s;
    double own_s = MAX(0, now - watch->since - lap_excused_s);
    *watch = (Stopwatch){now, thread.excused_s};
    *excused_s += lap_excused_s;
    return own_s;
}
