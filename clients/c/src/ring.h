/* Where everything lies in a ring. docs/ring.md is the specification. */
#pragma once
#include <stdatomic.h>
#include <stddef.h>
#include <stdint.h>

#if !defined(__linux__) || !defined(__LP64__) || __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "Headrace needs 64-bit little-endian Linux."
#endif

#define RING_MAGIC "HEADRNGA" /* a new one for every change of layout */
#define OTHER_SETTINGS 1      /* in `refused`, where otherwise the feeder's magic would be */
enum { SLOTS = 8192, NAMES_BYTES = 1084 << 10, NO_SLOT = -1, PAGE_BYTES = 4096, SHOWN_UNOPENED = 117 };
enum { MOST_ATTACHED = 7, MARKS_BYTES = 16 * 8 * SLOTS };
typedef enum { OPEN_ENTRY = 1, PUT_ENTRY, CHUNK_ENTRY, TALLY_ENTRY, FORGET_ENTRY = 6 } EntryType;
typedef enum { CUT_DEADLINE, CUT_RING_FULL, CUT_RUN_ENDED } CutReason;

typedef _Atomic int64_t Word;

/* Whoever loads a word that was stored so also sees all that its writer did before. */
static inline void store(Word *word, int64_t value) {
    atomic_store_explicit(word, value, memory_order_release);
}
static inline int64_t load(const Word *word) { return atomic_load_explicit(word, memory_order_acquire); }

typedef struct {
    char magic[8];
    Word rank, slots, names_bytes, incarnation, published, slots_used, closed, blocked_us;
    Word tally_first, tally_last, tally_samples, reserved, blocked_step, unexcused_us, unexcused_step;
    _Alignas(128) _Atomic double keep_rate; /* from here on, the feeder writes */
    Word stopped, feeder, releases, refused, counted_serial, counted_samples, opening;
    Word unopened_first, unopened_end; /* from here on, the rank writes again */
    Word opened_ns, closed_ns;
    _Alignas(32) Word latest_unopened[4]; /* the last of those that do not fit below */
    Word start;                           /* the number in HEADRACE_START, or 0 */
    Word unread[2], warmed;               /* the feeder's again */
    Word tally_id_kinds, worked_us, worked_step, room; /* and the rank's */
    _Alignas(32) Word unopened[SHOWN_UNOPENED][4];
    Word first_incarnation, opened_us; /* with `start`, they name the rank's attempts */
} Header;

typedef struct {
    Word serial, check, type, body[15];
    Word recorded, staged, settled, sent, sender, freed;
} Slot;

typedef struct {
    Header header;
    _Alignas(PAGE_BYTES) Word queue[SLOTS];
    Slot table[SLOTS];
    char names[NAMES_BYTES];
    Word attached[128][64];                 /* the feeder's header for each attached run begins with its id */
    char marks[MOST_ATTACHED][MARKS_BYTES]; /* no memory until there is such a run */
    char data[];
} Ring;

_Static_assert(offsetof(Header, keep_rate) == 16 * 8 && sizeof(Slot) == 24 * 8, "see docs/ring.md");
_Static_assert(offsetof(Header, latest_unopened) == 28 * 8, "see docs/ring.md");
_Static_assert(offsetof(Header, unopened) == 40 * 8 && sizeof(Header) == PAGE_BYTES, "see docs/ring.md");
_Static_assert(offsetof(Ring, data) % (64 << 10) == 0, "madvise needs whole pages, which may have 64 KiB");
_Static_assert(ATOMIC_LONG_LOCK_FREE == 2, "a lock would not be shared with the feeder");

typedef struct {
    int64_t incarnation, previous;
} OpenEntry;

typedef struct {
    int64_t incarnation, step, samples, wanted, kept, cut_reason, bytes;
    int32_t name_at, first_chunk;
    double keep_share, blocked_ms, put_at, excused_ms;
    int32_t first;
    float odds;
    int64_t box;
    double gate;
} PutEntry;

typedef struct {
    int64_t lo, hi, offset, bytes, next_chunk;
} ChunkEntry;

typedef struct {
    int64_t incarnation, first_step, last_step, samples, id_kinds;
} TallyEntry;

typedef struct {
    int64_t incarnation, first, last, step;
} ForgetEntry;
