/* What the parts of the gate share. _gate.c says what it is. */
#define _GNU_SOURCE
#include <errno.h>
#include <link.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <stdbool.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

#pragma GCC visibility push(hidden) /* or these names could take the place of a simulation's own */

/* _gate.c: the C library's calls, past the gate */
int plain_connect(int fd, const struct sockaddr *to, socklen_t length);
int plain_listen(int fd, int backlog);

/* _gate_holding.c */
void hold_until_answered(int fd);

/* _gate_joins.c */
bool guards_joins(void);

/* _gate_libraries.c */
typedef bool object_test(const struct dl_phdr_info *);
object_test is_pytorch, has_sst;
bool is_from(ElfW(Addr) caller, object_test *test);
const ElfW(Phdr) *segment_at(const struct dl_phdr_info *object, ElfW(Word) type, ElfW(Addr) address);

/* _gate_patching.c */
typedef struct {
    const char *name;
    void *function;
} replacement;
int step_in(object_test *test, const replacement *calls);

/* _gate_owners.c */
typedef union {
    struct sockaddr any;
    struct sockaddr_in v4;
    struct sockaddr_in6 v6;
} address;
bool is_own_call(int fd, const address *theirs);
int try_looking_up(void);

/* _gate_signing.c */
extern bool has_key;
void take_key(const char *text);
bool demand_signatures(int fd);
bool drop_key(int fd, struct in_addr caller);
int call_both_ways(int fd, const struct sockaddr_in *to);

#pragma GCC visibility pop
