/* The gate: it keeps strangers from the TCP ports that PyTorch and ADIOS2's SST open. See transport/gate.py.
 *
 * It takes the place of a few calls of the C library, and acts only when one of those libraries makes them.
 *
 * - A caller on this machine is let in if the kernel says that its socket is this user's.
 * - PyTorch's ports let nobody else in, as a team is on one node. Nor do those of an SST reader, whose writer
 *   then answers on the reader's own connections.
 * - An SST writer's ports let others in if they sign TCP's handshake with the run's key (RFC 2385). The
 *   kernel checks that, so the writer never waits for a stranger. Signing is slow, so both ends then stop.
 * - It marks an SST writer's contact file, so that a bridge can refuse a writer that it does not guard.
 *
 * It is no Python module: a simulation has no interpreter, and ADIOS2 holds a bridge's.
 */
#include "_gate.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/select.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#pragma weak dlsym /* an older C library has it only in a program that asked for it */

#define CALLER ((ElfW(Addr))__builtin_return_address(0))
#define PROBE_EVERY_S 2

static bool is_reader, has_ssts_port;
static int patience_s; /* a reader's, with a writer's machine that answers nothing */
static enum { NOT_SSTS, UNSIGNED, SIGNED } ports[FD_SETSIZE]; /* by descriptor; SST can use no higher one */

static int (*next_accept4)(int, struct sockaddr *, socklen_t *, int);
static int (*next_accept)(int, struct sockaddr *, socklen_t *);
static int (*next_connect)(int, const struct sockaddr *, socklen_t);
static int (*next_listen)(int, int);
static int (*next_shutdown)(int, int);
#define NEXT(name, ...) (next_##name ? next_##name(__VA_ARGS__) : (int)syscall(SYS_##name, __VA_ARGS__))

int plain_connect(int fd, const struct sockaddr *to, socklen_t length) {
    return NEXT(connect, fd, to, length);
}

int plain_listen(int fd, int backlog) { return NEXT(listen, fd, backlog); }

__attribute__((constructor)) static void start(void) {
    take_key(getenv("HEADRACE_GATE_KEY"));
    if (!dlsym) return;
    next_accept4 = dlsym(RTLD_NEXT, "accept4");
    next_accept = dlsym(RTLD_NEXT, "accept");
    next_connect = dlsym(RTLD_NEXT, "connect");
    next_listen = dlsym(RTLD_NEXT, "listen");
    next_shutdown = dlsym(RTLD_NEXT, "shutdown");
}

static bool is_tcp(int fd) {
    int protocol, family;
    return !getsockopt(fd, SOL_SOCKET, SO_PROTOCOL, &protocol, &(socklen_t){sizeof protocol}) &&
           !getsockopt(fd, SOL_SOCKET, SO_DOMAIN, &family, &(socklen_t){sizeof family}) &&
           protocol == IPPROTO_TCP && (family == AF_INET || family == AF_INET6);
}

static bool is_loopback(struct in_addr host) { return ntohl(host.s_addr) >> 24 == IN_LOOPBACKNET; }

static bool is_this_machine(const struct sockaddr_in *host) {
    address from;
    int probe = socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0); /* it sends nothing */
    if (probe < 0) return false;
    bool has_route = !plain_connect(probe, (const struct sockaddr *)host, sizeof *host) &&
                     !getsockname(probe, &from.any, &(socklen_t){sizeof from});
    close(probe);
    return has_route && from.v4.sin_addr.s_addr == host->sin_addr.s_addr;
}

/* What a library gets in place of a stranger. SST never listens again once `accept` has failed, and is slower
 * to close connections than to accept them. But it forgets one at once if it cannot set SO_LINGER on it.
 * NCCL closes its port if it cannot set TCP_NODELAY on one, so the others get a TCP socket that is at its end. */
static int stand_in(int port, int flags, bool is_ssts) {
    if (is_ssts) return INT_MAX;
    if (fcntl(port, F_GETFL) & O_NONBLOCK) {
        errno = EAGAIN;
        return -1;
    }
    int ended = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC | flags, 0);
    if (ended >= 0) NEXT(shutdown, ended, SHUT_RDWR); /* which fails with no peer, but takes effect */
    return ended;
}

/* With its complaint about that, a stranger could fill the simulation's log. */
static void gate_perror(const char *words) {
    if (words && errno == EBADF && !strcmp(words, "set SO_LINGER")) return;
    if (words && *words) fprintf(stderr, "%s: %m\n", words);
    else fprintf(stderr, "%m\n");
}

static int admit(int port, int fd, int flags, ElfW(Addr) caller) {
    if (fd < 0) return fd;
    bool is_ssts = port < FD_SETSIZE && ports[port] != NOT_SSTS;
    if (!is_tcp(fd) || !is_from(caller, is_ssts ? has_sst : is_pytorch)) return fd;
    address theirs;
    if (!getpeername(fd, &theirs.any, &(socklen_t){sizeof theirs})) {
        if (is_ssts && ports[port] == SIGNED && !is_loopback(theirs.v4.sin_addr)) {
            if (drop_key(fd, theirs.v4.sin_addr)) return fd;
        } else if (is_own_call(fd, &theirs)) return fd;
    }
    close(fd);
    return stand_in(port, flags, is_ssts);
}

static int gate_accept4(int port, struct sockaddr *from, socklen_t *length, int flags) {
    return admit(port, NEXT(accept4, port, from, length, flags), flags, CALLER);
}

static int gate_accept(int port, struct sockaddr *from, socklen_t *length) {
    return admit(port, NEXT(accept, port, from, length), 0, CALLER);
}

static int gate_shutdown(int fd, int how) {
    if (NEXT(shutdown, fd, how)) return -1;
    if (is_tcp(fd) && is_from(CALLER, is_pytorch)) hold_until_answered(fd);
    return 0;
}

static int gate_listen(int fd, int backlog) {
    if (fd < 0 || fd >= FD_SETSIZE) return plain_listen(fd, backlog);
    ports[fd] = NOT_SSTS;
    /* SST's backlog tells its ports from those of an MPI that is linked into the same file. */
    if (has_key && backlog == FD_SETSIZE && is_tcp(fd) && is_from(CALLER, has_sst)) {
        has_ssts_port = true;
        ports[fd] = !is_reader && demand_signatures(fd) ? SIGNED : UNSIGNED;
        if (!is_reader && ports[fd] == UNSIGNED)
            dprintf(STDERR_FILENO,
                    "headrace: this kernel has no TCP_MD5SIG, so only bridges on this node can read the "
                    "stream. If nobody else can reach the node, set HEADRACE_OPEN_PORTS=1.\n");
    }
    return plain_listen(fd, backlog);
}

static int gate_connect(int fd, const struct sockaddr *to, socklen_t length) {
    const struct sockaddr_in *v4 = (const struct sockaddr_in *)to;
    bool is_far =
        has_key && to && length >= sizeof *v4 && to->sa_family == AF_INET && !is_loopback(v4->sin_addr);
    if (!is_far || !is_tcp(fd) || fcntl(fd, F_GETFL) & O_NONBLOCK || !is_from(CALLER, has_sst))
        return plain_connect(fd, to, length);
    address here = {.v4 = {AF_INET, v4->sin_port, {htonl(INADDR_LOOPBACK)}}};
    if (is_this_machine(v4)) return plain_connect(fd, &here.any, sizeof here.v4); /* which takes no key */
    if (call_both_ways(fd, v4)) return -1;
    if (is_reader) { /* SST turns these probes on, but leaves two hours before the first */
        setsockopt(fd, IPPROTO_TCP, TCP_KEEPIDLE, &(int){PROBE_EVERY_S}, sizeof(int));
        setsockopt(fd, IPPROTO_TCP, TCP_KEEPINTVL, &(int){PROBE_EVERY_S}, sizeof(int));
        setsockopt(fd, IPPROTO_TCP, TCP_USER_TIMEOUT, &(int){1000 * patience_s}, sizeof(int));
    }
    return 0;
}

/* Only in a reader. A call from its writer must be refused at once, and not be ignored. */
static int bind_to_loopback(int fd, const struct sockaddr *to, socklen_t length) {
    if (to->sa_family != AF_INET || !is_tcp(fd)) return bind(fd, to, length);
    address here = {.v4 = {AF_INET, ((const struct sockaddr_in *)to)->sin_port, {htonl(INADDR_LOOPBACK)}}};
    return bind(fd, &here.any, sizeof here.v4);
}

/* SST writes its contact file under another name first. The mark is in its mode, since every reader parses its
 * text, and a file beside it could be another writer's. bridge/stream.py reads it. */
static int gate_rename(const char *from, const char *to) {
    const char *suffix = has_key ? strrchr(to, '.') : NULL;
    struct stat facts;
    if (suffix && !strcmp(suffix, ".sst") && has_ssts_port && !stat(from, &facts) && S_ISREG(facts.st_mode))
        chmod(from, facts.st_mode | S_IXUSR | (guards_joins() ? S_IXGRP : 0));
    return renameat(AT_FDCWD, from, AT_FDCWD, to);
}

/* Under LD_PRELOAD, the program finds these first. */
#define EXPORT(name) \
    extern __typeof__(gate_##name) exported_##name __asm__(#name) __attribute__((alias("gate_" #name)))
EXPORT(accept4);
EXPORT(accept);
EXPORT(listen);
EXPORT(connect);
EXPORT(shutdown);
EXPORT(perror);
EXPORT(rename);

/* Each returns 0, or an error's number. */

int headrace_guard_pytorch(void) {
    const replacement calls[] = {
        {"accept", gate_accept}, {"accept4", gate_accept4}, {"shutdown", gate_shutdown}, {0}};
    int error = try_looking_up();
    return error ? error : step_in(is_pytorch, calls);
}

int headrace_guard_sst(const char *runs_key, int lost_after_s) {
    const replacement calls[] = {{"accept", gate_accept},   {"accept4", gate_accept4},
                                 {"listen", gate_listen},   {"connect", gate_connect},
                                 {"bind", bind_to_loopback}, {"perror", gate_perror}, {0}};
    patience_s = lost_after_s;
    take_key(runs_key);
    is_reader = true;
    int error = try_looking_up();
    return error ? error : step_in(has_sst, calls);
}
