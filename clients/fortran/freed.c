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
enum { WATCHED = 16, REMEMBERED = 1024 };

/* In any other model, the first use in a thread could itself call `free`. */
#define OWN static _Thread_local __attribute__((tls_model("initial-exec")))
OWN const void *arrays[WATCHED];
OWN int64_t numbers[WATCHED];
OWN size_t watched;

static _Atomic int64_t freed[REMEMBERED], first_forgotten = INT64_MAX, last_forgotten;
static _Atomic size_t freed_count;

void hr_watch_array(const void *data, int64_t number) {
    arrays[watched % WATCHED] = data;
    numbers[watched++ % WATCHED] = number;
}

void hr_stop_watching(void) { watched = 0; }

/* All between the first and the last that were forgotten are taken for freed, since that errs on the safe side. */
static void forget(int64_t number) {
    for (int64_t first = first_forgotten; number < first;)
        if (atomic_compare_exchange_weak(&first_forgotten, &first, number)) break;
    for (int64_t last = last_forgotten; number > last;)
        if (atomic_compare_exchange_weak(&last_forgotten, &last, number)) break;
}

bool hr_was_freed(int64_t number) {
    for (size_t at = 0; at < REMEMBERED && at < freed_count; at++)
        if (freed[at] == number) return true;
    return first_forgotten <= number && number <= last_forgotten;
}

static void notice(const void *data) {
    for (size_t at = 0; data && at < WATCHED && at < watched; at++) {
        if (arrays[at] != data) continue;
        _Atomic int64_t *oldest = &freed[freed_count++ % REMEMBERED];
        if (*oldest) forget(*oldest);
        *oldest = numbers[at];
        arrays[at] = NULL;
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
