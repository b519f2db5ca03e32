/* A part of the gate: asks the kernel who is at the other end, as transport/owners.py does for Python. */
#include "_gate.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>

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

bool is_own_call(int fd, const address *theirs) {
    address ours;
    struct inet_diag_msg found;
    /* A closed socket passes for root's, and for a far one the kernel may name a listener here. */
    return !getsockname(fd, &ours.any, &(socklen_t){sizeof ours}) && !look_up(theirs, &ours, &found) &&
           found.idiag_inode && found.idiag_state != TCP_LISTEN && found.idiag_uid == geteuid();
}

/* Where the kernel does not answer, everybody would be refused. */
int try_looking_up(void) {
    address ours = {.v4 = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}}}, nobody = {.v4 = {AF_INET}};
    struct inet_diag_msg found;
    int fd = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (fd < 0) return errno;
    bool listens = !bind(fd, &ours.any, sizeof ours.v4) && !plain_listen(fd, 1) &&
                   !getsockname(fd, &ours.any, &(socklen_t){sizeof ours});
    int error = listens ? look_up(&ours, &nobody, &found) : errno;
    close(fd);
    return error;
}
