#include "witness.h"

#include <pthread.h>
#include <stdatomic.h>

#include "errands.h"

enum { NAP_NS = 10000000 };

static pthread_mutex_t lock = PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP; /* a signal's handler may close a rank */
static atomic_int calls; /* that want it */
static bool runs;
static double seen_at, frozen_s;

static void note_running(void) {
    double now = now_s();
    if (runs) frozen_s += MAX(0, now - seen_at - GRACE_S);
    seen_at = now;
}

static void *watch(void *unused) {
    for (bool is_wanted = true; is_wanted;) {
        nanosleep(&(struct timespec){.tv_nsec = NAP_NS}, NULL);
        pthread_mutex_lock(&lock);
        note_running();
        runs = is_wanted = calls > 0;
        pthread_mutex_unlock(&lock);
    }
    return unused;
}

double hr_begin_witness(void) {
    pthread_mutex_lock(&lock);
    note_running();
    calls++;
    if (!runs) runs = hr_start_thread(watch, NULL);
    double total_s = frozen_s;
    pthread_mutex_unlock(&lock);
    return total_s;
}

void hr_end_witness(void) { calls--; }

double hr_frozen_s(void) {
    pthread_mutex_lock(&lock);
    note_running();
    double total_s = frozen_s;
    pthread_mutex_unlock(&lock);
    return total_s;
}

void hr_forget_witness(void) {
    lock = (pthread_mutex_t)PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP;
    calls = 0;
    runs = false;
}
