/* The gate: it keeps strangers from the TCP ports that PyTorch and ADIOS2's SST open. See transport/gate.py.
 *
 * It takes the place of four calls of the C library, and acts only when one of those libraries makes them.
 *
 * - A caller on this machine is let in if the kernel says that its socket is this user's.
 * - PyTorch's ports let nobody else in, as a team is on one node. Nor do those of an SST reader, whose writer
 *   then answers on the reader's own connections.
 * - An SST writer's ports let others in if they sign TCP's handshake with the run's key (RFC 2385). The kernel
 *   checks that, so the writer never waits for a stranger. Both ends then drop the key, which is slow.
 *
 * This is no Python module, and it is in C because a simulation has no interpreter, and ADIOS2 holds a bridge's.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <link.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>

#pragma weak dlsym /* an older C library has it only in a program that asked for it */

#define CALLER ((ElfW(Addr))__builtin_return_address(0))
#define KEY_BYTES 64
#define HANDSHAKE_MS 4000 /* enough for a lost packet to be sent again twice */

static const char SST_MARK[] = "failure in CMsockets"; /* by its text, as it may be linked into anything */

static char key[KEY_BYTES];
static bool has_key, is_reader;
static enum { NOT_SSTS, UNSIGNED, SIGNED } ports[FD_SETSIZE]; /* by descriptor; SST can use no higher one */

static int (*next_accept4)(int, struct sockaddr *, socklen_t *, int);
static int (*next_accept)(int, struct sockaddr *, socklen_t *);
static int (*next_connect)(int, const struct sockaddr *, socklen_t);
static int (*next_listen)(int, int);
#define NEXT(name, ...) (next_##name ? next_##name(__VA_ARGS__) : (int)syscall(SYS_##name, __VA_ARGS__))

static void take_key(const char *text) {
    if ((has_key = text && strlen(text) == KEY_BYTES)) memcpy(key, text, KEY_BYTES);
}

__attribute__((constructor)) static void start(void) {
    take_key(getenv("HEADRACE_GATE_KEY"));
    if (!dlsym) return;
    next_accept4 = dlsym(RTLD_NEXT, "accept4");
    next_accept = dlsym(RTLD_NEXT, "accept");
    next_connect = dlsym(RTLD_NEXT, "connect");
    next_listen = dlsym(RTLD_NEXT, "listen");
}

/* Which library makes a call. */

typedef bool object_test(const struct dl_phdr_info *);

static const ElfW(Phdr) *segment_at(const struct dl_phdr_info *object, ElfW(Word) type, ElfW(Addr) address) {
    for (const ElfW(Phdr) *each = object->dlpi_phdr; each < object->dlpi_phdr + object->dlpi_phnum; each++)
        if (each->p_type == type && address - object->dlpi_addr - each->p_vaddr < each->p_memsz) return each;
    return NULL;
}

static bool is_pytorch(const struct dl_phdr_info *object) {
    const char *name = basename(object->dlpi_name);
    return strstr(name, "libtorch") || strstr(name, "libgloo") || strstr(name, "libnccl") ||
           strstr(name, "librccl") || strstr(name, "libuv.");
}

static bool has_sst(const struct dl_phdr_info *object) {
    static const void *with, *without; /* the latest of each, since a search may take milliseconds */
    if (object->dlpi_phdr == with || object->dlpi_phdr == without) return object->dlpi_phdr == with;
    for (const ElfW(Phdr) *each = object->dlpi_phdr; each < object->dlpi_phdr + object->dlpi_phnum; each++) {
        if (each->p_type != PT_LOAD || (each->p_flags & (PF_R | PF_W)) != PF_R) continue;
        void *found = memmem((void *)(object->dlpi_addr + each->p_vaddr), each->p_filesz, SST_MARK, strlen(SST_MARK));
        if (found && found != SST_MARK) return (with = object->dlpi_phdr);
    }
    without = object->dlpi_phdr;
    return false;
}

typedef struct {
    ElfW(Addr) address;
    object_test *test;
} search;

static int test_if_there(struct dl_phdr_info *object, size_t size, void *wanted) {
    const search *its = wanted;
    return !segment_at(object, PT_LOAD, its->address) ? 0 : its->test(object) ? 1 : -1;
}

static bool is_from(ElfW(Addr) caller, object_test *test) {
    return dl_iterate_phdr(test_if_there, &(search){caller, test}) > 0;
}

/* Who is at the other end. transport/owners.py asks the same for the dashboard. */

typedef union {
    struct sockaddr any;
    struct sockaddr_in v4;
    struct sockaddr_in6 v6;
} address;

static bool is_tcp(int fd) {
    int protocol, family;
    return !getsockopt(fd, SOL_SOCKET, SO_PROTOCOL, &protocol, &(socklen_t){sizeof protocol}) &&
           !getsockopt(fd, SOL_SOCKET, SO_DOMAIN, &family, &(socklen_t){sizeof family}) &&
           protocol == IPPROTO_TCP && (family == AF_INET || family == AF_INET6);
}

static bool is_loopback(struct in_addr host) { return ntohl(host.s_addr) >> 24 == IN_LOOPBACKNET; }

/* Returns 0, or an error's number. */
static int look_up(const address *near, const address *far, struct inet_diag_msg *found) {
    struct {
        struct nlmsghdr head;
        struct inet_diag_req_v2 body;
    } request = {{sizeof request, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST}, {near->any.sa_family, IPPROTO_TCP}};
    struct {
        struct nlmsghdr head;
        union {
            struct inet_diag_msg body;
            int error;
        };
    } reply;
    struct inet_diag_sockid *id = &request.body.id;
    bool is_v4 = near->any.sa_family == AF_INET;
    id->idiag_sport = near->v4.sin_port;
    id->idiag_dport = far->v4.sin_port;
    id->idiag_if = is_v4 ? 0 : near->v6.sin6_scope_id;
    id->idiag_cookie[0] = id->idiag_cookie[1] = INET_DIAG_NOCOOKIE;
    memcpy(id->idiag_src, is_v4 ? (void *)&near->v4.sin_addr : (void *)&near->v6.sin6_addr, is_v4 ? 4 : 16);
    memcpy(id->idiag_dst, is_v4 ? (void *)&far->v4.sin_addr : (void *)&far->v6.sin6_addr, is_v4 ? 4 : 16);
    int kernel = socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_SOCK_DIAG), error = 0;
    if (kernel < 0) return errno;
    if (send(kernel, &request, sizeof request, 0) < 0 || recv(kernel, &reply, sizeof reply, MSG_DONTWAIT) < 0)
        error = errno;
    else if (reply.head.nlmsg_type == SOCK_DIAG_BY_FAMILY) *found = reply.body;
    else error = reply.error ? -reply.error : EPROTO;
    close(kernel);
    return error;
}

static bool is_own_call(int fd, const address *theirs) {
    address ours;
    struct inet_diag_msg found;
    /* A closed socket passes for root's, and for one on another machine the kernel may name a listener here. */
    return !getsockname(fd, &ours.any, &(socklen_t){sizeof ours}) && !look_up(theirs, &ours, &found) &&
           found.idiag_inode && found.idiag_state != TCP_LISTEN && found.idiag_uid == geteuid();
}

/* Where the kernel does not answer, everybody would be refused. */
static int try_looking_up(void) {
    address ours = {.v4 = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}}}, nobody = {.v4 = {AF_INET}};
    struct inet_diag_msg found;
    int fd = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (fd < 0) return errno;
    bool listens = !bind(fd, &ours.any, sizeof ours.v4) && !NEXT(listen, fd, 1) &&
                   !getsockname(fd, &ours.any, &(socklen_t){sizeof ours});
    int error = listens ? look_up(&ours, &nobody, &found) : errno;
    close(fd);
    return error;
}

/* Signed handshakes. */

static bool set_key(int fd, struct in_addr hosts, int prefix_bits, int key_bytes) {
    struct tcp_md5sig order = {
        .tcpm_flags = TCP_MD5SIG_FLAG_PREFIX, .tcpm_prefixlen = prefix_bits, .tcpm_keylen = key_bytes};
    memcpy(&order.tcpm_addr, &(struct sockaddr_in){AF_INET, 0, hosts}, sizeof(struct sockaddr_in));
    memcpy(order.tcpm_key, key, key_bytes);
    return !setsockopt(fd, IPPROTO_TCP, TCP_MD5SIG_EXT, &order, sizeof order);
}

/* Of all but 127.0.0.0/8: each prefix differs from that in its last bit. */
static bool demand_signatures(int fd) {
    for (int bits = 1; bits <= 8; bits++) {
        uint32_t prefix = ((INADDR_LOOPBACK >> (32 - bits)) ^ 1) << (32 - bits);
        if (!set_key(fd, (struct in_addr){htonl(prefix)}, bits, KEY_BYTES)) return false;
    }
    return true;
}

static int wait_for(struct pollfd *fds, int count, int timeout_ms) {
    int ready;
    while ((ready = poll(fds, count, timeout_ms)) < 0 && errno == EINTR) continue;
    return ready;
}

static int error_of(int fd) {
    int error;
    return getsockopt(fd, SOL_SOCKET, SO_ERROR, &error, &(socklen_t){sizeof error}) ? errno : error;
}

static bool begin_call(int fd, const struct sockaddr_in *to) {
    return !NEXT(connect, fd, (const struct sockaddr *)to, sizeof *to) || errno == EINPROGRESS;
}

/* A rank of the writer may have no gate, as `mpirun` need not pass it on. A port answers either signed calls or
 * plain ones, and ignores the others, so this makes both. */
static int call_both_ways(int fd, const struct sockaddr_in *to) {
    int flags = fcntl(fd, F_GETFL), error = 0;
    int other = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
    struct pollfd calls[] = {{fd, POLLOUT}, {other, POLLOUT}};
    if (!set_key(other, to->sin_addr, 32, KEY_BYTES) || !begin_call(other, to)) calls[1].fd = -1;
    fcntl(fd, F_SETFL, flags | O_NONBLOCK);
    if (!begin_call(fd, to)) error = errno;
    while (!error) {
        if (wait_for(calls, 2, -1) < 0) error = errno;
        else if (calls[0].revents) {
            error = error_of(fd);
            break;
        } else if (error_of(other)) calls[1].fd = -1;
        else {
            /* One byte says that the port has dropped the key. If that is lost, it comes again unsigned. */
            struct pollfd word = {other, POLLIN};
            wait_for(&word, 1, HANDSHAKE_MS);
            set_key(other, to->sin_addr, 32, 0);
            wait_for(&word, 1, -1);
            if (recv(other, &(char){0}, 1, 0) != 1 || dup2(other, fd) < 0) error = ECONNRESET;
            break;
        }
    }
    if (other >= 0) close(other);
    fcntl(fd, F_SETFL, flags);
    errno = error;
    return error ? -1 : 0;
}

/* The calls themselves. */

/* SST never listens again once `accept` has failed, and never closes a connection that brought no greeting. So
 * in place of a stranger it gets a caller that greets it and hangs up. */
static int stand_in(int flags) {
    int ends[2];
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | flags, 0, ends)) return -1;
    send(ends[1], &(int){0}, sizeof(int), MSG_NOSIGNAL);
    close(ends[1]);
    return ends[0];
}

static int admit(int port, int fd, int flags, ElfW(Addr) caller) {
    if (fd < 0) return fd;
    bool is_ssts = port < FD_SETSIZE && ports[port] != NOT_SSTS;
    if (!is_tcp(fd) || !is_from(caller, is_ssts ? has_sst : is_pytorch)) return fd;
    address theirs;
    if (!getpeername(fd, &theirs.any, &(socklen_t){sizeof theirs})) {
        if (is_ssts && ports[port] == SIGNED && !is_loopback(theirs.v4.sin_addr)) {
            if (send(fd, "", 1, MSG_NOSIGNAL) == 1 && set_key(fd, theirs.v4.sin_addr, 32, 0)) return fd;
        } else if (is_own_call(fd, &theirs)) return fd;
    }
    close(fd);
    if (!(fcntl(port, F_GETFL) & O_NONBLOCK)) return stand_in(flags);
    errno = EAGAIN;
    return -1;
}

static int gate_accept4(int port, struct sockaddr *from, socklen_t *length, int flags) {
    return admit(port, NEXT(accept4, port, from, length, flags), flags, CALLER);
}

static int gate_accept(int port, struct sockaddr *from, socklen_t *length) {
    return admit(port, NEXT(accept, port, from, length), 0, CALLER);
}

static int gate_listen(int fd, int backlog) {
    if (fd < 0 || fd >= FD_SETSIZE) return NEXT(listen, fd, backlog);
    ports[fd] = NOT_SSTS;
    /* SST's backlog tells its ports from those of an MPI that is linked into the same file. */
    if (has_key && backlog == FD_SETSIZE && is_tcp(fd) && is_from(CALLER, has_sst)) {
        ports[fd] = !is_reader && demand_signatures(fd) ? SIGNED : UNSIGNED;
        if (!is_reader && ports[fd] == UNSIGNED)
            dprintf(STDERR_FILENO, "headrace: this kernel has no TCP_MD5SIG, so only bridges on this node can read "
                                   "the stream. If nobody else can reach the node, set HEADRACE_OPEN_PORTS=1.\n");
    }
    return NEXT(listen, fd, backlog);
}

static int gate_connect(int fd, const struct sockaddr *to, socklen_t length) {
    const struct sockaddr_in *v4 = (const struct sockaddr_in *)to;
    bool is_far = has_key && to && length >= sizeof *v4 && to->sa_family == AF_INET && !is_loopback(v4->sin_addr);
    if (is_far && is_tcp(fd) && !(fcntl(fd, F_GETFL) & O_NONBLOCK) && is_from(CALLER, has_sst))
        return call_both_ways(fd, v4);
    return NEXT(connect, fd, to, length);
}

/* Only in a reader. A call from its writer must be refused at once, and not be ignored. */
static int bind_to_loopback(int fd, const struct sockaddr *to, socklen_t length) {
    if (to->sa_family != AF_INET || !is_tcp(fd)) return bind(fd, to, length);
    address here = {.v4 = {AF_INET, ((const struct sockaddr_in *)to)->sin_port, {htonl(INADDR_LOOPBACK)}}};
    return bind(fd, &here.any, sizeof here.v4);
}

/* Under LD_PRELOAD, the program finds these first. */
#define EXPORT(name) extern __typeof__(gate_##name) exported_##name __asm__(#name) __attribute__((alias("gate_" #name)))
EXPORT(accept4);
EXPORT(accept);
EXPORT(listen);
EXPORT(connect);

/* A library that is loaded already has found the C library's, so its table of addresses is changed. */

static void *replacement(const char *name, bool for_sst) {
    if (!strcmp(name, "accept4")) return gate_accept4;
    if (!strcmp(name, "accept")) return gate_accept;
    if (for_sst && !strcmp(name, "listen")) return gate_listen;
    if (for_sst && !strcmp(name, "connect")) return gate_connect;
    if (for_sst && !strcmp(name, "bind")) return bind_to_loopback;
    return NULL;
}

static int replace(const struct dl_phdr_info *object, ElfW(Addr) slot, void *function) {
    size_t page_bytes = getpagesize();
    ElfW(Addr) page = slot & -page_bytes;
    bool is_sealed = segment_at(object, PT_GNU_RELRO, page + page_bytes - 1);
    if (is_sealed && mprotect((void *)page, page_bytes, PROT_READ | PROT_WRITE)) return errno;
    *(void **)slot = function;
    return is_sealed && mprotect((void *)page, page_bytes, PROT_READ) ? errno : 0;
}

static int step_in(struct dl_phdr_info *object, size_t size, void *test) {
    if (!((object_test *)test)(object)) return 0;
    ElfW(Addr) base = object->dlpi_addr, facts[DT_NUM] = {0};
    for (const ElfW(Phdr) *each = object->dlpi_phdr; each < object->dlpi_phdr + object->dlpi_phnum; each++)
        if (each->p_type == PT_DYNAMIC)
            for (const ElfW(Dyn) *fact = (void *)(base + each->p_vaddr); fact->d_tag; fact++)
                if (fact->d_tag < DT_NUM) facts[fact->d_tag] = fact->d_un.d_val;
#define TABLE(tag) ((void *)(facts[tag] + (facts[tag] < base ? base : 0))) /* only glibc has added the base */
    const ElfW(Sym) *symbols = TABLE(DT_SYMTAB);
    const char *names = TABLE(DT_STRTAB);
    const ElfW(Rela) *tables[] = {TABLE(DT_JMPREL), TABLE(DT_RELA)};
    size_t bytes[] = {facts[DT_PLTRELSZ], facts[DT_RELASZ]};
    int error = 0;
    for (int n = 0; n < 2; n++)
        for (const ElfW(Rela) *row = tables[n]; !error && row < tables[n] + bytes[n] / sizeof *row; row++) {
            void *function = replacement(names + symbols[ELF64_R_SYM(row->r_info)].st_name, test == has_sst);
            if (function) error = replace(object, base + row->r_offset, function);
        }
    return error;
}

/* Each returns 0, or an error's number. */

int headrace_guard_pytorch(void) {
    int error = try_looking_up();
    return error ? error : dl_iterate_phdr(step_in, is_pytorch);
}

int headrace_guard_sst(const char *runs_key) {
    take_key(runs_key);
    is_reader = true;
    int error = try_looking_up();
    return error ? error : dl_iterate_phdr(step_in, has_sst);
}
