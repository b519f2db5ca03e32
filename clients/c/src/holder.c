#include "holder.h"

#include <dirent.h>
#include <fcntl.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include "status.h"

#define SCRIPT "cd /; { read dismissed || exec sleep 120; } <&2 >&- 2>&- & echo $!"
#define MARK_PREFIX "HEADRACE_LAUNCH_"
enum { MOST_MARKS = 8, MARK_BYTES = 64 };

typedef struct {
    Handover handover; /* a copy, with a descriptor of its own for the ring */
    int reading, mark_count;
    char marks[MOST_MARKS][MARK_BYTES];
} Holder;

/* The simulation's own would keep its files locked, and its launcher waiting. */
static bool close_others(posix_spawn_file_actions_t *actions, int ring, int sign) {
    DIR *listing = opendir("/proc/self/fd");
    if (!listing) return false;
    for (struct dirent *entry; (entry = readdir(listing));) {
        int file = atoi(entry->d_name);
        if (file == ring || file == sign) posix_spawn_file_actions_adddup2(actions, file, file); /* inherited */
        else if (file > 2) posix_spawn_file_actions_addclose(actions, file);
    }
    return !closedir(listing);
}

/* Returns the shell's process, which prints the holder's and exits; or 0. */
static pid_t start_shell(Holder *holder, int sign, int output) {
    char *arguments[] = {"/bin/sh", "-c", SCRIPT, "headrace-holder", NULL};
    char *environment[MOST_MARKS + 2] = {"PATH=/bin:/usr/bin"};
    for (int i = 0; i < holder->mark_count; i++) environment[1 + i] = holder->marks[i];
    posix_spawn_file_actions_t actions;
    posix_spawnattr_t attributes;
    sigset_t none;
    pid_t shell;
    sigemptyset(&none);
    posix_spawnattr_init(&attributes);
    posix_spawnattr_setsigmask(&attributes, &none);
    posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);
    posix_spawn_file_actions_init(&actions);
    bool has_failed = posix_spawn_file_actions_adddup2(&actions, output, 1) ||
                      posix_spawn_file_actions_adddup2(&actions, holder->reading, 2) ||
                      !close_others(&actions, holder->handover.file, sign) ||
                      posix_spawn(&shell, *arguments, &actions, &attributes, arguments, environment);
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
    return has_failed ? 0 : shell;
}

static void spawn(void *argument) {
    Holder *holder = argument;
    int sign = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), output[2];
    if (sign >= 0 && holder->handover.file >= 0 && !pipe2(output, O_CLOEXEC)) {
        char printed[16] = {0};
        pid_t shell = start_shell(holder, sign, output[1]);
        close(output[1]);
        /* The output ends once the holder has its input in place. */
        if (shell && read(output[0], printed, sizeof printed - 1) > 0 && !read(output[0], &(char){0}, 1))
            hr_put_up_holders_sign(&holder->handover, sign, atoi(printed));
        if (shell) waitpid(shell, NULL, 0);
        close(output[0]);
    }
    close(sign);
    close(holder->reading);
    close(holder->handover.file);
    free(holder);
}

bool hr_start_holder(Handover *handover, bool is_closing) {
    if (handover->holder[0] >= 0 || handover->file < 0 || hr_is_in_handler) return false;
    Holder found = {*handover, .mark_count = 0}, *holder;
    for (char **each = environ; each && *each && found.mark_count < MOST_MARKS; each++)
        if (!strncmp(*each, MARK_PREFIX, strlen(MARK_PREFIX)))
            snprintf(found.marks[found.mark_count++], MARK_BYTES, "%.*s=holder", (int)strcspn(*each, "="), *each);
    if (!(is_closing || found.mark_count) || pipe2(handover->holder, O_CLOEXEC) || !(holder = malloc(sizeof found)))
        return false;
    *holder = found;
    holder->handover.file = fcntl(handover->file, F_DUPFD_CLOEXEC, 3);
    holder->reading = fcntl(handover->holder[0], F_DUPFD_CLOEXEC, 3);
    hr_start_errand(spawn, holder);
    return true;
}
