/* Saves an SST writer from a reader that dies as it joins. It is loaded into the writer with _gate.c.
 *
 * A writer answers a new reader as it ends its next step, and then waits for that reader's "I am ready". It
 * keeps no hold on the connection meanwhile, so it crashes if that has closed. And a close does not end its
 * wait. So this holds the connection, and says "I am ready" for a reader that has gone. The writer's next
 * message to it then fails, as to any reader that has died.
 *
 * It stands between SST and EVPath, its library for messages, and so acts only if those are shared.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>

#pragma weak dladdr /* see _gate.c. A program with EVPath has them all. */
#pragma weak dlopen
#pragma weak dlsym

typedef void message_handler(void *manager, void *connection, void *message, void *data, void *attributes);
typedef void close_handler(void *manager, void *connection, void *data);
typedef void message_registrar(void *format, message_handler *, void *data);
typedef void close_registrar(void *connection, close_handler *, void *data);

typedef struct join {
    struct join *next;
    void *manager, *connection;
    void *reader;   /* SST's record of it, from when the writer has begun to answer */
    bool is_set_up; /* that record, so that it can be told "I am ready" */
    bool has_gone;
} join;

static join *joins; /* those that are not ready yet, oldest first */
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static message_handler *ssts_on_request, *ssts_on_ready;
static close_registrar *watch;
static void (*hold)(void *connection);

/* What the code at `caller` would have found without us. Python loads libraries out of our sight. */
static void *behind(const char *name, void *caller) {
    Dl_info library, own, its;
    void *handle = dladdr(caller, &library) ? dlopen(library.dli_fname, RTLD_LAZY | RTLD_NOLOAD) : NULL;
    void *found = handle ? dlsym(handle, name) : NULL;
    bool is_anothers = found && dladdr(found, &its) && dladdr(&joins, &own) && its.dli_fbase != own.dli_fbase;
    return is_anothers ? found : dlsym(RTLD_NEXT, name);
}

__attribute__((visibility("hidden"))) bool guards_joins(void) { return ssts_on_request && ssts_on_ready; }

static bool is_named(void *function, const char *name) {
    Dl_info facts;
    return dladdr(function, &facts) && facts.dli_saddr == function && !strcmp(facts.dli_sname, name);
}

/* Takes out the join of that reader or, with NULL, any for which the writer would wait in vain. */
static join *take(void *reader) {
    pthread_mutex_lock(&lock);
    join **place = &joins, *found;
    while ((found = *place) && !(reader ? found->reader == reader : found->is_set_up && found->has_gone))
        place = &found->next;
    if (found) *place = found->next;
    pthread_mutex_unlock(&lock);
    return found;
}

static void speak_for_the_dead(void) {
    for (join *dead; (dead = take(NULL)); free(dead))
        ssts_on_ready(dead->manager, dead->connection, &dead->reader, NULL, NULL);
}

static void on_close(void *manager, void *connection, void *is_last) {
    pthread_mutex_lock(&lock);
    for (join *each = joins; each; each = each->next) each->has_gone |= each->connection == connection;
    pthread_mutex_unlock(&lock);
    if (is_last) speak_for_the_dead();
}

static void on_request(void *manager, void *connection, void *message, void *data, void *attributes) {
    join *new = ssts_on_ready ? malloc(sizeof *new) : NULL, **place = &joins;
    if (new) {
        *new = (join){.manager = manager, .connection = connection};
        pthread_mutex_lock(&lock);
        while (*place) place = &(*place)->next;
        *place = new;
        pthread_mutex_unlock(&lock);
        hold(connection);
        watch(connection, on_close, NULL);
    }
    ssts_on_request(manager, connection, message, data, attributes);
}

static void on_ready(void *manager, void *connection, void *message, void *data, void *attributes) {
    free(take(*(void **)message));
    ssts_on_ready(manager, connection, message, data, attributes);
}

void CMregister_handler(void *format, message_handler *handler, void *data) {
    void *caller = __builtin_return_address(0);
    if (!ssts_on_request && is_named(handler, "CP_ReaderRegisterHandler") &&
        (hold = behind("CMConnection_add_reference", caller)) &&
        (watch = behind("CMconn_register_close_handler", caller)))
        ssts_on_request = handler;
    if (!ssts_on_ready && is_named(handler, "CP_ReaderActivateHandler")) ssts_on_ready = handler;
    if (handler)
        handler = handler == ssts_on_request ? on_request : handler == ssts_on_ready ? on_ready : handler;
    ((message_registrar *)behind("CMregister_handler", caller))(format, handler, data);
}

/* A writer calls this twice for a reader: as it makes its record, and once it has filled that in. */
void CMconn_register_close_handler(void *connection, close_handler *handler, void *reader) {
    ((close_registrar *)behind("CMconn_register_close_handler", handler))(connection, handler, reader);
    if (!is_named(handler, "WriterConnCloseHandler")) return;
    pthread_mutex_lock(&lock);
    join *its = joins;
    while (its && (its->connection != connection || (its->reader && its->reader != reader)))
        its = its->next;
    bool is_set_up = its && its->reader;
    if (its) {
        its->is_set_up = is_set_up;
        its->reader = reader;
    }
    pthread_mutex_unlock(&lock);
    if (!is_set_up) return;
    /* After SST's own handlers. Were the reader ready by then, they would make the writer unlock a lock twice. */
    watch(connection, on_close, connection);
    speak_for_the_dead();
}
