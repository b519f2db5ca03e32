#include "errands.h"

#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "memory.h"
#include "status.h"

#define AT_EXIT_S 10.0
enum { MOST_NOTES_BYTES = 1 << 20, NAP_NS = 100000 };
enum { LEAST_ADDRESS_BYTES = 1 << 30 }; /* as in producer/errands.py */

struct Errand {
    atomic_int owners; /* its thread, and whoever started it */
    _Atomic int64_t sum;
    void (*work)(void *), *argument; /* of one that is no note */
    char folder[PATH_MAX], path[PATH_MAX];
    char line[]; /* to append; empty for a sum */
};

static atomic_int unfinished;

static void append(const Errand *errand, const char *line) {
    struct stat facts;
    mkdir(errand->folder, 0700);
    int file = open(errand->path, O_WRONLY | O_APPEND | O_CREAT | O_NONBLOCK | O_CLOEXEC, 0600);
    if (file < 0) return;
    if (!fstat(file, &facts) && facts.st_size < MOST_NOTES_BYTES) {
        ssize_t written = write(file, line, strlen(line));
        (void)written;
    }
    close(file);
}

static int64_t sum_of(const char *path) {
    int file = open(path, O_RDONLY | O_NONBLOCK | O_CLOEXEC);
    if (file < 0) return 0;
    FILE *notes = fdopen(file, "r");
    if (!notes) return close(file), 0;
    char line[32], stop;
    int64_t sum = 0, bytes;
    while (sum < INT64_MAX / 2 && fgets(line, sizeof line, notes))
        if (sscanf(line, "%15ld %c", &bytes, &stop) == 2 && stop == '.' && bytes > 0) sum += bytes;
    fclose(notes);
    return sum;
}

static void *carry_out(void *argument) {
    Errand *errand = argument;
    if (errand->work) errand->work(errand->argument);
    else if (*errand->line) append(errand, errand->line);
    else errand->sum = sum_of(errand->path);
    hr_release_errand(errand);
    unfinished--;
    return NULL;
}

bool hr_start_thread(void *(*work)(void *), void *argument) {
    pthread_t thread;
    sigset_t all, before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before); /* the simulation's signals are for its own threads */
    bool has_thread =
        hr_address_space_left() >= LEAST_ADDRESS_BYTES && !pthread_create(&thread, NULL, work, argument);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    if (has_thread) pthread_detach(thread);
    return has_thread;
}

static bool name_paths(Errand *errand, const char *directory, const char *name) {
    snprintf(errand->folder, PATH_MAX, "%s/logs", directory);
    return snprintf(errand->path, PATH_MAX, "%s/logs/%s", directory, name) < PATH_MAX;
}

static Errand *send_off(Errand *errand) {
    errand->owners = 2;
    unfinished++;
    if (!hr_start_thread(carry_out, errand)) carry_out(errand);
    return errand;
}

static Errand *start(const char *directory, const char *name, const char *line) {
    Errand *errand = calloc(1, sizeof *errand + strlen(line) + 1);
    if (!errand || !name_paths(errand, directory, name)) return free(errand), NULL;
    strcpy(errand->line, line);
    return send_off(errand);
}

void hr_start_errand(void (*work)(void *), void *argument) {
    Errand *errand = calloc(1, sizeof *errand + 1);
    if (!errand) return work(argument);
    errand->work = work;
    errand->argument = argument;
    hr_release_errand(send_off(errand));
}

void hr_start_appending(const char *directory, const char *name, const char *line) {
    Errand at_once;
    if (!hr_is_in_handler) hr_release_errand(start(directory, name, line));
    else if (name_paths(&at_once, directory, name)) append(&at_once, line);
}

Errand *hr_start_summing(const char *directory, const char *name) { return start(directory, name, ""); }

int64_t hr_errand_sum(const Errand *errand) { return errand ? errand->sum : 0; }

void hr_release_errand(Errand *errand) {
    if (errand && !--errand->owners) free(errand);
}

void hr_await_errands(double most_s) {
    for (double give_up_at = now_s() + most_s; unfinished && now_s() < give_up_at;)
        nanosleep(&(struct timespec){.tv_nsec = NAP_NS}, NULL);
}

__attribute__((destructor)) void hr_await_errands_at_exit(void) { hr_await_errands(AT_EXIT_S); }

void hr_forget_errands(void) { unfinished = 0; }
