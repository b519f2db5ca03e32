/* Notices when a field's array is freed before its put, so that the put can be refused.
 *
 * gfortran passes a function's allocatable result exactly as it passes a variable, and frees it as soon as the field is
 * made. That call to `free` is the only difference between the two, so this file looks at each on its way to the
 * allocator. It never holds one back. journal/bug-416-fortran-function-result.md has what else was tried.
 */
#define _GNU_SOURCE
#include "freed.h"

#include <dlfcn.h>
#include <stdatomic.h>
#include <stdlib.h>

/* A result is freed at the end of the call or array element that its field is made in, so few need watching. */
enum { WATCHED = 16, BUCKETS = 16381 };

/* In any other model, the first use in a thread could itself call `free`. */
#define OWN static _Thread_local __attribute__((tls_model("initial-exec")))
OWN const void *arrays[WATCHED];
OWN int64_t numbers[WATCHED];
OWN size_t watched;

/* Every field up to `last` whose array was at that address is void. Allocators reuse addresses, so these are few.
 * They are only ever added, which needs no lock that a fork could leave held. */
typedef struct Freed {
    struct Freed *next;
    const void *data;
    _Atomic int64_t last;
} Freed;

static Freed *_Atomic buckets[BUCKETS];
static Freed anywhere; /* for want of memory, since that errs on the safe side */

void hr_watch_array(const void *data, int64_t number) {
    arrays[watched % WATCHED] = data;
    numbers[watched++ % WATCHED] = number;
}

void hr_stop_watching(void) { watched = 0; }

static Freed *_Atomic *bucket_of(const void *data) { return &buckets[(uintptr_t)data % BUCKETS]; }

static Freed *find(const void *data) {
    Freed *freed = *bucket_of(data);
    while (freed && freed->data != data) freed = freed->next;
    return freed;
}

bool hr_was_freed(const void *data, int64_t number) {
    const Freed *freed = find(data);
    return number <= anywhere.last || (freed && number <= freed->last);
}

/* The allocator does not have the array back yet, so no other thread can be noting the same address. */
static void note_freed(const void *data, int64_t number) {
    Freed *freed = find(data);
    if (!freed && (freed = calloc(1, sizeof *freed))) {
        freed->data = data;
        while (!atomic_compare_exchange_weak(bucket_of(data), &freed->next, freed)) continue;
    }
    if (!freed) freed = &anywhere;
    for (int64_t last = freed->last; number > last;)
        if (atomic_compare_exchange_weak(&freed->last, &last, number)) break;
}

static void notice(const void *data) {
    for (size_t at = 0; data && at < WATCHED && at < watched; at++) {
        if (arrays[at] != data) continue;
        arrays[at] = NULL;
        note_freed(data, numbers[at]);
    }
}

typedef void Free(void *);

/* `free` is looked up by name, since some linkers would bind a plain call to the one below. */
static void pass_on(void *data, Free *_Atomic *known, void *scope) {
    OWN volatile bool is_looking;
    notice(data);
    if (!*known && !is_looking) { /* `dlsym` may free an old message of its own, which is then left */
        is_looking = true;
        *known = (Free *)dlsym(scope, "free");
        is_looking = false;
    }
    if (*known) (*known)(data);
}

static Free *_Atomic first_free, *_Atomic next_free;

/* A program's own calls come here if it is linked with `--wrap=free`, as CMake and pkg-config have it. */
void __wrap_free(void *data) { pass_on(data, &first_free, RTLD_DEFAULT); }

/* If it is linked without, they come here, unless another allocator comes before this library. */
void free(void *data) { pass_on(data, &next_free, RTLD_NEXT); }

/* Early, since a look-up clears the message that a caller of `dlerror` may be about to read. */
__attribute__((constructor)) static void look_up(void) {
    pass_on(NULL, &next_free, RTLD_NEXT);
    pass_on(NULL, &first_free, RTLD_DEFAULT);
}
