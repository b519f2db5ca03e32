/* Notices when a field's array is freed before its put, so that the put can be refused.
 *
 * gfortran passes a function's allocatable result exactly as it passes a variable, and frees it as soon as the field is
 * made. That call to `free` is the only difference between the two, so this file looks at each on its way to the
 * allocator. It never holds one back. journal/bugs/bug-416-fortran-function-result.md has what else was tried.
 *
 * Some results go with no call that comes here: a `matmul` of fixed size has a variable of the compiler's, and a program's
 * `free` may pass this library by. Those show only by their place being used again.
 */
#define _GNU_SOURCE
#include "freed.h"

#include <dlfcn.h>
#include <errno.h>
#include <link.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

/* A result is freed at the end of the call or array element that its field is made in, so few need watching. */
enum { WATCHED = 16, BUCKETS = 16381 };
enum { MOST_ON_STACK = 1 << 16 }; /* gfortran makes a larger variable static */
enum { COMPARED_BYTES = 1 << 12, PROBED_BYTES = 1 << 20 };

/* In any other model, the first use in a thread could itself call `free`. */
#define OWN static _Thread_local __attribute__((tls_model("initial-exec")))
OWN const void *arrays[WATCHED];
OWN int64_t numbers[WATCHED];
OWN size_t watched;
static _Thread_local struct { /* which `free` never reads */
    size_t bytes;
    uint64_t digest;
} contents[WATCHED];

/* Every field up to `last` whose array was at that address is void. Allocators reuse addresses, so these are few.
 * They are only ever added, which needs no lock that a fork could leave held. */
typedef struct Freed {
    struct Freed *next;
    const void *data;
    _Atomic int64_t last;
} Freed;

static Freed *_Atomic buckets[BUCKETS];
static Freed anywhere; /* for want of memory, since that errs on the safe side */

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

/* Large arrays of the heap lie above a thread's stack too, so its top is needed. */
static bool is_on_stack(const void *data) {
    static _Thread_local uintptr_t top;
    if ((uintptr_t)data <= (uintptr_t)__builtin_frame_address(0)) return false;
    if (!top) {
        pthread_attr_t attributes;
        void *bottom;
        size_t bytes;
        top = UINTPTR_MAX;
        if (pthread_getattr_np(pthread_self(), &attributes)) return true;
        if (!pthread_attr_getstack(&attributes, &bottom, &bytes)) top = (uintptr_t)bottom + bytes;
        pthread_attr_destroy(&attributes);
    }
    return (uintptr_t)data < top;
}

static int has_address(struct dl_phdr_info *object, size_t size, void *data) {
    (void)size;
    for (const ElfW(Phdr) *part = object->dlpi_phdr; part < object->dlpi_phdr + object->dlpi_phnum; part++)
        if (part->p_type == PT_LOAD && (uintptr_t)data - object->dlpi_addr - part->p_vaddr < part->p_memsz) return 1;
    return 0;
}

static bool sees_every_free(void);

/* Otherwise it is on the heap and has not been freed, so it is the program's own array, which may change as it likes. */
static bool may_go_unseen(const void *data) {
    return !sees_every_free() || is_on_stack(data) || dl_iterate_phdr(has_address, (void *)data);
}

/* Of as much as is cheap to read outside the deadline. */
static uint64_t digest_of(const char *data, size_t bytes) {
    size_t most = is_on_stack(data) ? MOST_ON_STACK : COMPARED_BYTES, end = bytes < most ? bytes : most;
    uint64_t digest = 0;
    for (size_t at = 0; at < end; at += sizeof digest) {
        uint64_t word = 0;
        if (end - at >= sizeof word) memcpy(&word, data + at, sizeof word);
        else memcpy(&word, data + at, end - at);
        digest = (digest ^ digest >> 29 ^ word) * 0x9E3779B97F4A7C15u;
    }
    return digest;
}

/* An earlier field of the same place is void if its values are no longer there: both would send the later ones. */
void hr_watch_array(const void *data, size_t bytes, int64_t number) {
    for (size_t at = 0; at < WATCHED && at < watched; at++) {
        if (arrays[at] != data || (contents[at].bytes > bytes && !is_on_stack(data))) continue; /* it may be unmapped */
        if (digest_of(data, contents[at].bytes) == contents[at].digest || !may_go_unseen(data)) continue;
        arrays[at] = NULL;
        note_freed(data, numbers[at]);
    }
    size_t at = watched++ % WATCHED;
    arrays[at] = data;
    numbers[at] = number;
    contents[at].bytes = bytes;
    contents[at].digest = digest_of(data, bytes);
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

static void own_free(void *data) __attribute__((alias("free"), nothrow));

static bool sees_every_free(void) { return first_free == own_free; }

/* Where calls may have passed us by, memory was surely freed if it is unmapped, or if the allocator gives it out again.
 * Allocators give out first what they got back last. */
static void probe(const void *data, size_t bytes) {
    unsigned char is_resident;
    void *page = (void *)((uintptr_t)data & -(uintptr_t)getpagesize());
    if (mincore(page, 1, &is_resident) && errno == ENOMEM) notice(data);
    else if (bytes <= PROBED_BYTES) __wrap_free(malloc(bytes));
}

void hr_stop_watching(void) {
    for (size_t at = 0; !sees_every_free() && at < WATCHED && at < watched; at++)
        if (arrays[at] && contents[at].bytes) probe(arrays[at], contents[at].bytes);
    watched = 0;
}

/* Early, since a look-up clears the message that a caller of `dlerror` may be about to read. */
__attribute__((constructor)) static void look_up(void) {
    pass_on(NULL, &next_free, RTLD_NEXT);
    pass_on(NULL, &first_free, RTLD_DEFAULT);
}
