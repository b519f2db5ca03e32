#include "handover.h"

#include <errno.h>
#include <fcntl.h>
#include <linux/sockios.h>
#include <poll.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>

#include "status.h"
#include "stopwatch.h"

#define RUNNING "-" /* before the text of a rank's sign, */
#define HELD "="    /* and of a holder's */

static void close_descriptor(int *descriptor) {
    if (*descriptor >= 0) close(*descriptor);
    *descriptor = -1;
}

/* A hint for mmap, or NULL. The feeder's huge pages can be mapped whole only at a multiple of their size. */
static void *aligned_gap(size_t bytes) {
    enum { HUGE_PAGE_BYTES = 2 << 20 };
    char *gap = mmap(NULL, bytes + HUGE_PAGE_BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (gap == MAP_FAILED) return NULL;
    munmap(gap, bytes + HUGE_PAGE_BYTES);
    return gap + -(uintptr_t)gap % HUGE_PAGE_BYTES;
}

static bool map_new_file(Handover *handover, int64_t bytes) {
    struct rlimit limit; /* going past it would bring SIGXFSZ */
    if (getrlimit(RLIMIT_FSIZE, &limit) || (rlim_t)bytes > limit.rlim_cur) return errno = EFBIG, false;
    int file = memfd_create("headrace-ring", MFD_CLOEXEC | MFD_ALLOW_SEALING);
    if (file < 0) return false;
    void *memory = MAP_FAILED;
    if (!fchmod(file, 0600) && !ftruncate(file, bytes) &&
        !fcntl(file, F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL))
        memory = mmap(aligned_gap((size_t)bytes), (size_t)bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (memory == MAP_FAILED) return close(file), false;
    madvise(memory, (size_t)bytes, MADV_DONTDUMP); /* a core dump would put samples on a disk */
    handover->file = file;
    handover->memory = memory;
    handover->bytes = bytes;
    return true;
}

headrace_status hr_create_ring(Handover *handover, const Settings *settings, int64_t least_bytes,
                               int64_t most_bytes) {
    struct stat facts;
    *handover = (Handover){.file = -1, .socket = -1, .sign = -1, .pipe = -1, .holder = {-1, -1},
                           .address_key = settings->address_key};
    while (most_bytes >= least_bytes && !map_new_file(handover, most_bytes)) most_bytes /= 2;
    if (handover->file < 0 || fstat(handover->file, &facts))
        return hr_fail(HEADRACE_NO_RESOURCES,
                       "Cannot make this rank's shared memory (%m): raise the limits in `ulimit -a`.");
    uint64_t inode = facts.st_ino;
    return hr_sign(&handover->token, &settings->ring_key, KEY_BYTES, &inode, sizeof inode);
}

static char *write_half_in_hex(char *to, const Key *key) {
    for (int i = 0; i < KEY_BYTES / 2; i++) to += sprintf(to, "%02x", key->bytes[i]);
    return to;
}

/* The abstract address for that key, followed by `suffix`. Returns its length. */
static socklen_t make_address(const Key *key, const char *suffix, struct sockaddr_un *address) {
    *address = (struct sockaddr_un){.sun_family = AF_UNIX};
    char *end = write_half_in_hex(stpcpy(address->sun_path + 1, "headrace-"), key);
    return (socklen_t)(stpcpy(end, suffix) - (char *)address);
}

/* Nothing can be sent to it. A stranger could send a descriptor whose closing blocks for as long as it likes. */
static int new_socket(void) {
    int made = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
    if (shutdown(made, SHUT_RD)) close_descriptor(&made);
    return made;
}

static void take_down_sign(Handover *handover) {
    close_descriptor(&handover->sign);
    close_descriptor(&handover->pipe);
}

static bool name_sign(const Handover *handover, int sign, const char *whose, int pid, int pipe) {
    Key proof;
    char suffix[80]; /* at most 63 letters, which fit in an address, since a pid has at most 7 digits */
    int length = sprintf(suffix, "%s%d-%d-%d-", whose, pid, handover->file, pipe);
    if (hr_sign(&proof, &handover->token, KEY_BYTES, suffix + 1, (size_t)length - 2)) return false;
    write_half_in_hex(suffix + length, &proof);
    struct sockaddr_un address;
    socklen_t address_length = make_address(&handover->address_key, suffix, &address);
    return !bind(sign, (struct sockaddr *)&address, address_length);
}

static bool put_up_sign(Handover *handover) {
    int ends[2];
    if (pipe2(ends, O_CLOEXEC)) return false;
    close(ends[0]);
    handover->pipe = ends[1];
    handover->sign = new_socket();
    return name_sign(handover, handover->sign, RUNNING, getpid(), handover->pipe);
}

void hr_put_up_holders_sign(const Handover *handover, int sign, int pid) { name_sign(handover, sign, HELD, pid, 0); }

static void leave_holder(Handover *handover) {
    close_descriptor(&handover->holder[1]);
    close_descriptor(&handover->holder[0]);
}

static bool is_same_user(int peer) {
    struct ucred credentials;
    socklen_t length = sizeof credentials;
    return !getsockopt(peer, SOL_SOCKET, SO_PEERCRED, &credentials, &length) && credentials.uid == geteuid();
}

static bool send_ring(Handover *handover) {
    _Alignas(struct cmsghdr) char control[CMSG_SPACE(sizeof(int))] = {0};
    struct iovec token = {&handover->token, KEY_BYTES};
    struct msghdr message = {
        .msg_iov = &token, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
    struct cmsghdr *rights = CMSG_FIRSTHDR(&message);
    *rights = (struct cmsghdr){
        .cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    memcpy(CMSG_DATA(rights), &handover->file, sizeof(int));
    return sendmsg(handover->socket, &message, MSG_NOSIGNAL) == KEY_BYTES;
}

static bool offer_at(Handover *handover, const Key *key) {
    struct sockaddr_un address;
    socklen_t length = make_address(key, "", &address);
    handover->socket = new_socket();
    if (!connect(handover->socket, (struct sockaddr *)&address, length) && is_same_user(handover->socket) &&
        send_ring(handover))
        return true;
    close_descriptor(&handover->socket);
    return false;
}

static bool offer(Handover *handover) {
    if (hr_is_in_handler) return offer_at(handover, &handover->address_key); /* to sign anything takes memory */
    /* The sign comes first, so that a feeder that starts just now gets one or the other.
     * Without one, a late feeder waits for the next offer. */
    if (handover->sign < 0 && !put_up_sign(handover)) take_down_sign(handover);
    if (offer_at(handover, &handover->address_key)) return true;
    Key spare; /* as Run.spare_address in core/settings/run.py */
    char second[24];
    int length = sprintf(second, "%lld", (long long)time(NULL));
    return !hr_sign(&spare, &handover->address_key, KEY_BYTES, second, (size_t)length) && offer_at(handover, &spare);
}

/* False only if there is no feeder: one that is alive takes a rank that hangs up for dead, and empties its ring.
 * If it is paused, or missed the byte, it looks at its next tick. */
static bool send_byte(const Handover *handover) {
    if (handover->socket < 0) return false;
    if (send(handover->socket, "", 1, MSG_NOSIGNAL) == 1) return true;
    return errno != EPIPE && errno != ECONNRESET && errno != ECONNREFUSED && errno != ENOTCONN;
}

/* A feeder looks after it reads a byte, so it has looked once it has read a second. */
bool hr_is_answered(Handover *handover, double give_up_at) {
    for (int sent = 0, unread; sent < 2; sent++) {
        if (!send_byte(handover)) return false;
        while (ioctl(handover->socket, SIOCOUTQ, &unread) || unread) {
            if (now_s() >= give_up_at) return false;
            nanosleep(&(struct timespec){.tv_nsec = 1000000}, NULL);
        }
    }
    return send_byte(handover); /* a feeder's death empties the socket too */
}

/* `sign` is what follows the feeder's address. Returns -1 if it is forged or ours, or /proc hides the rank. */
static int64_t signed_ring_bytes(const Handover *handover, const Settings *settings, const char *sign) {
    int pid, file, pipe, length = 0;
    char path[64], link[7], expected[KEY_BYTES + 1];
    struct stat facts;
    Key token, proof;
    if (sscanf(sign, "%9d-%9d-%9d-%n", &pid, &file, &pipe, &length) != 3 || !length) return -1;
    if (pid == getpid() && file == handover->file) return -1;
    sprintf(path, "/proc/%d/fd/%d", pid, file);
    if (readlink(path, link, sizeof link) != sizeof link || memcmp(link, "/memfd:", sizeof link)) return -1;
    if (stat(path, &facts)) return -1; /* only now, since to look at any other file might block */
    uint64_t inode = facts.st_ino;
    if (hr_sign(&token, &settings->ring_key, KEY_BYTES, &inode, sizeof inode) ||
        hr_sign(&proof, &token, KEY_BYTES, sign, (size_t)length - 1))
        return -1;
    write_half_in_hex(expected, &proof);
    return strncmp(sign + length, expected, KEY_BYTES) || sign[length + KEY_BYTES] != '\n' ? -1 : 512 * facts.st_blocks;
}

static double worked_s(void) {
    struct timespec worked;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &worked);
    return (double)worked.tv_sec + (double)worked.tv_nsec * 1e-9;
}

/* Whether the rank has gone, of the holder with this true sign. */
static bool is_left(const char *sign) {
    char path[64];
    sprintf(path, "/proc/%d/fd/0", atoi(sign));
    struct pollfd pipe = {.fd = open(path, O_RDONLY | O_NONBLOCK | O_CLOEXEC)};
    bool has_broken = poll(&pipe, 1, 0) > 0;
    close_descriptor(&pipe.fd);
    return has_broken;
}

static Neighbours find_signs(const Handover *handover, const Settings *settings, double most_s, bool of_holders) {
    Neighbours found = {0};
    char line[256], prefix[64];
    strcpy(write_half_in_hex(stpcpy(prefix, "@headrace-"), &handover->address_key), of_holders ? HELD : RUNNING);
    double give_up_at = worked_s() + most_s;
    FILE *listing = fopen("/proc/net/unix", "re");
    if (!listing) return found;
    for (int lines = 1; fgets(line, sizeof line, listing) && (lines % 64 || worked_s() < give_up_at); lines++) {
        const char *sign = strstr(line, prefix);
        int64_t bytes = sign ? signed_ring_bytes(handover, settings, sign + strlen(prefix)) : -1;
        if (bytes >= 0 && (!of_holders || is_left(sign + strlen(prefix)))) found.ranks++, found.bytes += bytes;
    }
    found.are_all = feof(listing);
    fclose(listing);
    return found;
}

Neighbours hr_find_neighbours(const Handover *handover, const Settings *settings, double most_s) {
    return find_signs(handover, settings, most_s, false);
}

int64_t hr_held_bytes(const Handover *handover, const Settings *settings, double most_s) {
    return find_signs(handover, settings, most_s, true).bytes;
}

bool hr_ring_doorbell(Handover *handover) {
    if (send_byte(handover)) return true;
    if (handover->file < 0) return false; /* it has hung up */
    bool was = hr_may_sleep(true); /* it should not, but then the audit must see it */
    close_descriptor(&handover->socket);
    bool is_offered = offer(handover);
    if (is_offered && handover->holder[1] >= 0 && write(handover->holder[1], "\n", 1) == 1) leave_holder(handover);
    hr_may_sleep(was);
    return is_offered;
}

static const char *name_notes(char name[static 64], const Settings *settings, const char *suffix) {
    strcpy(write_half_in_hex(stpcpy(name, "headrace-"), &settings->address_key), suffix);
    return name;
}

static void append_line(const Settings *settings, const char *suffix, const char *line) {
    hr_start_appending(settings->directory, name_notes((char[64]){0}, settings, suffix), line);
}

void hr_leave_note(const Settings *settings, int64_t incarnation) {
    char line[48];
    snprintf(line, sizeof line, "\n%ld %ld\n", settings->rank, incarnation);
    append_line(settings, ".starts", line);
}

void hr_leave_ending(const Settings *settings, const Header *header) {
    char boot[37] = {0}, line[256];
    int file = open("/proc/sys/kernel/random/boot_id", O_RDONLY | O_CLOEXEC);
    if (file < 0 || read(file, boot, sizeof boot - 1) != sizeof boot - 1) boot[0] = 0;
    close_descriptor(&file);
    snprintf(line, sizeof line, "\n%ld %ld %ld %ld %ld %ld %ld %ld %s .\n", settings->rank,
             load(&header->incarnation), load(&header->closed), load(&header->stopped),
             load(&header->opening), load(&header->opened_ns), load(&header->closed_ns), settings->start,
             boot);
    append_line(settings, ".ends", line);
}

void hr_leave_bytes(const Settings *settings, const Handover *handover) {
    char line[32];
    struct stat facts;
    if (fstat(handover->file, &facts)) return;
    snprintf(line, sizeof line, "\n%ld .\n", 512 * (long)facts.st_blocks);
    append_line(settings, ".left", line);
}

Errand *hr_sum_bytes_left_behind(const Settings *settings) {
    return hr_start_summing(settings->directory, name_notes((char[64]){0}, settings, ".left"));
}

void hr_let_go_of_header(const Handover *handover) {
    mmap(handover->memory, PAGE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_FIXED, handover->file, 0);
}

void hr_hang_up(Handover *handover) {
    leave_holder(handover); /* first, so that a feeder that starts just now finds one sign or the other */
    take_down_sign(handover);
    close_descriptor(&handover->socket); /* second, so that the feeder is still looking if that took long */
    close_descriptor(&handover->file);
}
