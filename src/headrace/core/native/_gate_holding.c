/* A part of the gate: keeps a caller's socket open after it has hung up, until the other end has too.
 *
 * NCCL calls, sends and hangs up, often before the call is accepted. The kernel forgets whose a closed socket
 * was, so the gate at the other end would take it for a stranger's. NCCL shuts a socket down before it closes
 * it, so a second descriptor changes nothing that either end can see. See journal/bugs/nccl-hangs-up-first.md.
 */
#include "_gate.h"

#include <fcntl.h>
#include <stdint.h>

#define MOST_HELD 1024

/* Each is 0, or a descriptor and the low half of its socket's cookie. A thread takes one out to look at it. */
static uint64_t held[MOST_HELD];

static uint32_t cookie_of(int fd) {
    uint64_t cookie = 0;
    getsockopt(fd, SOL_SOCKET, SO_COOKIE, &cookie, &(socklen_t){sizeof cookie});
    return cookie;
}

static bool has_hung_up_first(int fd) {
    struct tcp_info facts;
    return !getsockopt(fd, IPPROTO_TCP, TCP_INFO, &facts, &(socklen_t){sizeof facts}) &&
           (facts.tcpi_state == TCP_FIN_WAIT1 || facts.tcpi_state == TCP_FIN_WAIT2);
}

static void keep_or_close(uint64_t entry) {
    int fd = entry >> 32;
    if (cookie_of(fd) != (uint32_t)entry) return; /* the program has closed it, and may use its number again */
    for (int n = has_hung_up_first(fd) ? 0 : MOST_HELD; n < MOST_HELD; n++)
        if (__sync_bool_compare_and_swap(&held[n], 0, entry)) return;
    close(fd);
}

void hold_until_answered(int fd) {
    for (int n = 0; n < MOST_HELD; n++) {
        uint64_t entry = __atomic_exchange_n(&held[n], 0, __ATOMIC_ACQ_REL);
        if (entry) keep_or_close(entry);
    }
    int copy = has_hung_up_first(fd) ? fcntl(fd, F_DUPFD_CLOEXEC, STDERR_FILENO + 1) : -1;
    if (copy >= 0) keep_or_close((uint64_t)copy << 32 | cookie_of(copy));
}
