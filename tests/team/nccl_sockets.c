/* The calls that NCCL 2.28 makes on its sockets while it starts, in its order. The gate knows it by its name. */
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <unistd.h>

static int set_no_delay(int fd) { return setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int)); }

static void hang_up(int fd) {
    shutdown(fd, SHUT_RDWR);
    close(fd);
}

/* It does not wait for its call to be accepted. */
int send_word(int port, int word) {
    struct sockaddr_in to = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    int has_failed = set_no_delay(fd) || connect(fd, (struct sockaddr *)&to, sizeof to) || send(fd, &word, 4, 0) != 4;
    hang_up(fd);
    return has_failed;
}

/* One turn of its loop: the word, or 0 where NCCL would accept again, or -1 where it would close its port. */
int take_word(int listener) {
    int word = 0, fd = accept(listener, NULL, NULL);
    if (fd < 0 || set_no_delay(fd) || recv(fd, &word, 4, MSG_WAITALL) < 0) return -1;
    hang_up(fd);
    return word;
}
