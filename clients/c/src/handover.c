#include "handover.h"

#include <errno.h>
#include <fcntl.h>
#include <linux/sockios.h>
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
    *handover = (Handover){.file = -1, .socket = -1, .sign = -1, .pipe = -1, .gauge = -1, .shown_mib = -1,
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

/* Binds it to the feeder's address followed by `suffix`, which fits with up to 63 letters. */
static bool name_socket(const Handover *handover, int socket, const char *suffix) {
    struct sockaddr_un address;
    socklen_t length = make_address(&handover->address_key, suffix, &address);
    return !bind(socket, (struct sockaddr *)&address, length);
}

static bool write_proof(char *to, const Key *key, const char *text) {
    Key proof;
    return !hr_sign(&proof, key, KEY_BYTES, text, strlen(text)) && write_half_in_hex(to, &proof);
}

static bool put_up_sign(Handover *handover) {
    int ends[2];
    if (pipe2(ends, O_CLOEXEC)) return false;
    close(ends[0]);
    handover->pipe = ends[1];
    handover->sign = new_socket();
    char place[40], suffix[80];
    sprintf(place, "%d-%d-%d", getpid(), handover->file, handover->pipe);
    if (!write_proof(suffix + sprintf(suffix, "-%s-", place), &handover->token, place)) return false;
    strcpy(handover->sign_text, suffix + 1);
    return name_socket(handover, handover->sign, suffix);
}

int64_t hr_resident_bytes(const Handover *handover) {
    struct stat facts;
    return fstat(handover->file, &facts) ? 0 : 512 * facts.st_blocks;
}

static uint64_t inode_of(int file) {
    struct stat facts;
    return fstat(file, &facts) ? 0 : facts.st_ino;
}

static bool name_gauge(char suffix[static 96], const Settings *settings, uint64_t inode, uint64_t ring, int64_t mib) {
    char shown[72];
    sprintf(shown, "%lu-%lu-%ld", inode, ring, mib);
    return write_proof(suffix + sprintf(suffix, "+%lu-%ld-", ring, mib), &settings->ring_key, shown);
}

void hr_show_gauge(Handover *handover, const Settings *settings) {
    int64_t mib = round_up(hr_resident_bytes(handover), MB) / MB;
    if (mib == handover->shown_mib || handover->file < 0) return;
    int old = handover->gauge, gauge = socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0);
    char suffix[96];
    if (name_gauge(suffix, settings, inode_of(gauge), inode_of(handover->file), mib) &&
        name_socket(handover, gauge, suffix)) {
        handover->gauge = gauge;
        handover->shown_mib = mib;
        close_descriptor(&old);
    } else {
        close_descriptor(&gauge);
    }
}

void hr_hide_gauge(Handover *handover) { close_descriptor(&handover->gauge); }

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

bool hr_offer_again(Handover *handover) { return offer_at(handover, &handover->address_key); }

static bool offer(Handover *handover) {
    if (hr_is_in_handler) return hr_offer_again(handover); /* to sign anything takes memory */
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

static double worked_s(void) {
    struct timespec worked;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &worked);
    return (double)worked.tv_sec + (double)worked.tv_nsec * 1e-9;
}

/* The bytes that a row of /proc/net/unix shows, or -1 if it is no true gauge. Only a whole row counts.
 * A stranger's name can hold a newline, but is too short to hold all that. */
static int64_t read_gauge(const char *row, const char *address, const Settings *settings, uint64_t *ring) {
    enum { FIELDS_BYTES = 40 }; /* at least, before a name */
    uint64_t inode;
    int64_t mib;
    int name_at = 0;
    char expected[96];
    const char *suffix = strstr(row, address);
    if (!suffix || suffix - row < FIELDS_BYTES || sscanf(row, "%*x: %*x %*x %*x %*x %*x %lu %n", &inode, &name_at) != 1) return -1;
    if (suffix != row + name_at || sscanf(suffix += strlen(address), "+%lu-%9ld-", ring, &mib) != 2) return -1;
    if (!name_gauge(expected, settings, inode, *ring, mib)) return -1;
    return strcmp(suffix, strcat(expected, "\n")) ? -1 : mib * MB;
}

double hr_shown_keep_rate(const Handover *handover, const Settings *settings) {
    const double parts = 1e8, give_up_at = worked_s() + 0.02;
    char line[256], address[64];
    strcpy(write_half_in_hex(stpcpy(address, "@headrace-"), &handover->address_key), "=rate");
    FILE *listing = fopen("/proc/net/unix", "re");
    if (!listing) return 1;
    uint64_t ring;
    int64_t shown = -1;
    for (int lines = 1; shown < 0 && fgets(line, sizeof line, listing) && (lines % 64 || worked_s() < give_up_at); lines++)
        shown = read_gauge(line, address, settings, &ring);
    fclose(listing);
    return shown < 0 ? 1 : (double)(shown / MB) / parts;
}

Neighbours hr_find_neighbours(const Handover *handover, const Settings *settings, double most_s) {
    Neighbours found = {0};
    char line[256], address[64];
    write_half_in_hex(stpcpy(address, "@headrace-"), &handover->address_key);
    /* A rank that is changing its gauge may show two. Any beyond these are merely counted twice. */
    enum { MOST_KNOWN = 512 };
    uint64_t known[MOST_KNOWN] = {inode_of(handover->file)}, ring = 0;
    double give_up_at = worked_s() + most_s;
    FILE *listing = fopen("/proc/net/unix", "re");
    if (!listing) return found;
    for (int lines = 1; fgets(line, sizeof line, listing) && (lines % 64 || worked_s() < give_up_at); lines++) {
        int64_t bytes = read_gauge(line, address, settings, &ring);
        for (int i = 0; bytes >= 0 && i <= found.ranks && i < MOST_KNOWN; i++)
            if (known[i] == ring) bytes = -1;
        if (bytes < 0) continue;
        found.bytes += bytes;
        if (++found.ranks < MOST_KNOWN) known[found.ranks] = ring;
    }
    found.are_all = feof(listing);
    fclose(listing);
    return found;
}

bool hr_ring_doorbell(Handover *handover) {
    if (send_byte(handover)) return true;
    if (handover->file < 0) return false; /* it has hung up */
    close_descriptor(&handover->socket);
    return offer(handover);
}

const char *hr_name_notes(char name[static 64], const Settings *settings, const char *suffix) {
    strcpy(write_half_in_hex(stpcpy(name, "headrace-"), &settings->address_key), suffix);
    return name;
}

void hr_leave_note(const Settings *settings, int64_t incarnation) {
    char line[48];
    snprintf(line, sizeof line, "\n%ld %ld\n", settings->rank, incarnation);
    hr_start_appending(settings->directory, hr_name_notes((char[64]){0}, settings, ".starts"), line);
}

void hr_leave_ending(const Settings *settings, const Header *header) {
    char boot[37] = {0}, line[256];
    int file = open("/proc/sys/kernel/random/boot_id", O_RDONLY | O_CLOEXEC);
    if (file < 0 || read(file, boot, sizeof boot - 1) != sizeof boot - 1) boot[0] = 0;
    close_descriptor(&file);
    snprintf(line, sizeof line, "\n%ld %ld %ld %ld %ld %ld %ld %ld %s", settings->rank,
             load(&header->incarnation), load(&header->closed), load(&header->stopped),
             load(&header->opening), load(&header->opened_ns), load(&header->closed_ns), settings->start,
             boot);
    hr_start_appending_number(settings->directory, hr_name_notes((char[64]){0}, settings, ".ends"), line, "opening");
}

void hr_let_go_of_header(const Handover *handover) {
    mmap(handover->memory, PAGE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_FIXED, handover->file, 0);
}

void hr_hang_up(Handover *handover) {
    hr_hide_gauge(handover);
    take_down_sign(handover);
    close_descriptor(&handover->socket); /* second, so that the feeder is still looking if that took long */
    close_descriptor(&handover->file);
}
