#include "errands.h"

#include <dirent.h>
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
enum { NAP_NS = 100000 };
enum { LEAST_ADDRESS_BYTES = 1 << 30 }; /* as in producer/errands.py */

struct Errand {
    atomic_int owners; /* its thread, and whoever started it */
    _Atomic int64_t sum;
    void (*work)(void *), *argument; /* of one that is no note */
    atomic_int *count;                /* that includes it until it has finished */
    const char *numbered;
    char folder[PATH_MAX], path[PATH_MAX];
    char line[]; /* to append; empty for a sum */
};

static atomic_int unfinished, unfinished_long;

/* The first in that file, or 0. */
static int64_t number_in(int folder, const char *name) {
    char text[16] = {0};
    int file = openat(folder, name, O_RDONLY | O_NONBLOCK | O_CLOEXEC);
    if (file < 0) return 0;
    int64_t number = read(file, text, sizeof text - 1) > 0 ? atol(text) : 0;
    close(file);
    return MAX(0, number);
}

static void append(const Errand *errand, const char *line) {
    struct stat facts;
    char whole[320];
    mkdir(errand->folder, 0700);
    if (errand->numbered) {
        int folder = open(errand->folder, O_PATH | O_CLOEXEC);
        snprintf(whole, sizeof whole, "%s %ld .\n", line, number_in(folder, errand->numbered));
        line = whole;
        if (folder >= 0) close(folder);
    }
    int file = open(errand->path, O_WRONLY | O_APPEND | O_CREAT | O_NONBLOCK | O_CLOEXEC, 0600);
    if (file < 0) return;
    if (!fstat(file, &facts) && facts.st_size < MOST_NOTES_BYTES) {
        ssize_t written = write(file, line, strlen(line));
        (void)written;
    }
    close(file);
}

static int64_t sum_of(const char *path) {
    DIR *folder = opendir(path);
    if (!folder) return 0;
    int64_t sum = 0;
    for (struct dirent *entry; sum < INT64_MAX / 2 && (entry = readdir(folder));)
        sum += number_in(dirfd(folder), entry->d_name);
    closedir(folder);
    return sum;
}

static void *carry_out(void *argument) {
    Errand *errand = argument;
    if (errand->work) errand->work(errand->argument);
    else if (*errand->line) append(errand, errand->line);
    else errand->sum = sum_of(errand->path);
    atomic_int *count = errand->count;
    hr_release_errand(errand);
    --*count;
    return NULL;
}

/* One that is detached, and takes no signal. False if there is no room for it. */
static bool start_thread(void *(*work)(void *), void *argument) {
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

static bool send_off(Errand *errand, atomic_int *count) {
    errand->owners = 2;
    ++*(errand->count = count);
    return start_thread(carry_out, errand);
}

static Errand *start(const char *directory, const char *name, const char *line, const char *numbered) {
    Errand *errand = calloc(1, sizeof *errand + strlen(line) + 1);
    if (!errand || !name_paths(errand, directory, name)) return free(errand), NULL;
    strcpy(errand->line, line);
    errand->numbered = numbered;
    if (!send_off(errand, &unfinished)) carry_out(errand);
    return errand;
}

static bool try_errand(void (*work)(void *), void *argument, atomic_int *count) {
    Errand *errand = calloc(1, sizeof *errand + 1);
    if (!errand) return false;
    errand->work = work;
    errand->argument = argument;
    if (send_off(errand, count)) return hr_release_errand(errand), true;
    --*count;
    return free(errand), false;
}

bool hr_try_errand(void (*work)(void *), void *argument) { return try_errand(work, argument, &unfinished); }
bool hr_try_long_errand(void (*work)(void *), void *argument) { return try_errand(work, argument, &unfinished_long); }

void hr_start_appending_number(const char *directory, const char *name, const char *line, const char *numbered) {
    Errand at_once = {.numbered = numbered};
    if (!hr_is_in_handler) hr_release_errand(start(directory, name, line, numbered));
    else if (name_paths(&at_once, directory, name)) append(&at_once, line);
}

void hr_start_appending(const char *directory, const char *name, const char *line) {
    hr_start_appending_number(directory, name, line, NULL);
}

Errand *hr_start_summing(const char *directory, const char *name) { return start(directory, name, "", NULL); }

int64_t hr_errand_sum(const Errand *errand) { return errand ? errand->sum : 0; }

void hr_release_errand(Errand *errand) {
    if (errand && !--errand->owners) free(errand);
}

static void await(const atomic_int *count, double give_up_at) {
    while (*count && now_s() < give_up_at) nanosleep(&(struct timespec){.tv_nsec = NAP_NS}, NULL);
}

void hr_await_errands(double most_s) { await(&unfinished, now_s() + most_s); }

__attribute__((destructor)) void hr_await_errands_at_exit(void) {
    double give_up_at = now_s() + AT_EXIT_S;
    await(&unfinished, give_up_at);
    await(&unfinished_long, give_up_at);
}

void hr_forget_errands(void) { unfinished = unfinished_long = 0; }
