/* A part of the gate: handshakes that are signed with the run's key, for callers on other machines. */
#include "_gate.h"

#include <fcntl.h>
#include <poll.h>

#define KEY_BYTES 64
#define HANDSHAKE_MS 4000 /* enough for a lost packet to be sent again twice */

static char key[KEY_BYTES];
bool has_key;

void take_key(const char *text) {
    if ((has_key = text && strlen(text) == KEY_BYTES)) memcpy(key, text, KEY_BYTES);
}

static bool set_key(int fd, struct in_addr hosts, int prefix_bits, int key_bytes) {
    struct tcp_md5sig order = {
        .tcpm_flags = TCP_MD5SIG_FLAG_PREFIX, .tcpm_prefixlen = prefix_bits, .tcpm_keylen = key_bytes};
    memcpy(&order.tcpm_addr, &(struct sockaddr_in){AF_INET, 0, hosts}, sizeof(struct sockaddr_in));
    memcpy(order.tcpm_key, key, key_bytes);
    return !setsockopt(fd, IPPROTO_TCP, TCP_MD5SIG_EXT, &order, sizeof order);
}

/* Of all but 127.0.0.0/8: each prefix differs from that in its last bit. */
bool demand_signatures(int fd) {
    for (int bits = 1; bits <= 8; bits++) {
        uint32_t prefix = ((INADDR_LOOPBACK >> (32 - bits)) ^ 1) << (32 - bits);
        if (!set_key(fd, (struct in_addr){htonl(prefix)}, bits, KEY_BYTES)) return false;
    }
    return true;
}

/* For a call that has been accepted: see `call_both_ways`. */
bool drop_key(int fd, struct in_addr caller) {
    return send(fd, "", 1, MSG_NOSIGNAL) == 1 && set_key(fd, caller, 32, 0);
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
    return !plain_connect(fd, (const struct sockaddr *)to, sizeof *to) || errno == EINPROGRESS;
}

/* A rank of the writer may have no gate, as `mpirun` need not pass it on. A port answers either signed
 * calls or plain ones, and ignores the others, so this makes both. */
int call_both_ways(int fd, const struct sockaddr_in *to) {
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
