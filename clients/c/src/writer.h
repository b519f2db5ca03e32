/* The rank's side of a ring: who owns which slots and bytes, and how entries are published.
 *
 * Data comes back chunk by chunk and slots put by put, both in any order. What is lent is noted here, in
 * private memory, so nothing that another process writes can send this one astray.
 */
#pragma once
#include "extents.h"
#include "headrace.h"

enum { REMEMBERED_SERIALS = 1 << 20 };

enum { SPARE_SLOTS = SLOTS / 32 }; /* kept from puts, for rewinds */

typedef struct {
    int64_t serial; /* an entry's */
    int next_chunk;
    bool holds_data;
    Extent extent; /* a chunk's */
} Loan;

/* An incarnation that has found no slot yet, with what it has dropped meanwhile. */
typedef struct Unopened {
    struct Unopened *next;
    TallyEntry tally;
} Unopened;

/* A call of headrace_forget that has found no slot yet. */
typedef struct Forget {
    struct Forget *next;
    ForgetEntry entry;
    bool is_noted; /* see hr_note_calls */
} Forget;

/* How far the header's tally had come: the serial that it will have, and its samples. */
typedef struct {
    int64_t serial, samples;
} TallyMark;

typedef struct {
    Ring *ring; /* NULL once a closed one is unmapped */
    int64_t data_bytes, most_bytes; /* the second is less if its node turns out to have other rings */
    int64_t incarnation, recorded_incarnation;
    int64_t serial, releases, names_used;
    TallyMark tallied, counted; /* by the last put with no slot; the most that the ledger was seen to have */
    bool was_taken;             /* by any feeder */
    Unopened *unopened, *last_unopened;
    Forget *forgets;
    int64_t last_forget, noted_to; /* serials: that of the last ForgetEntry, and see hr_note_calls */
    Extents extents;
    int slots_used, free_count, live_count;
    int free_slots[SLOTS], live[SLOTS];
    Loan loans[SLOTS];
    uint8_t staged[REMEMBERED_SERIALS / 8]; /* marks, copied before their slots are reused */
    bool takes_last; /* the next chunk goes at the ring's very end, if that is free */
    int chunk_count;
    ChunkEntry chunks[SLOTS]; /* of the put that is being copied */
} Writer;

/* `writer` and `memory` must be zeroed. */
headrace_status hr_start_writer(Writer *writer, char *memory, int64_t bytes, int64_t rank);
void hr_free_writer(Writer *writer);

headrace_status hr_new_incarnation(Writer *writer);
headrace_status hr_add_name(Writer *writer, const char *kind, const char *schema, int64_t *name_at);
void hr_grow(Writer *writer, int64_t capacity);
/* What is in use beyond the limit stays, so call it again as that comes back. */
void hr_limit(Writer *writer, int64_t bytes);
double hr_keep_rate(const Writer *writer);

/* Takes back what the feeder has finished with. */
void hr_reclaim(Writer *writer);

/* Publishes the tally and new incarnations, if there is room. Returns whether a put may follow. */
bool hr_catch_up(Writer *writer, bool wants_slot);

/* It may take a spare slot. If there is none, it waits for hr_catch_up. */
headrace_status hr_forget_steps(Writer *writer, int64_t first, int64_t last, int64_t step);

int hr_slots_for_puts(const Writer *writer);

/* Counts a put for which there is no slot. */
void hr_tally(Writer *writer, int64_t step, int64_t samples, int64_t id_kinds);

/* Room for priorities lo..hi-1 of the coming put, or NULL. */
char *hr_add_chunk(Writer *writer, int64_t lo, int64_t hi, int64_t bytes);
void hr_drop_last_chunk(Writer *writer);

/* With the chunks that were added. Returns its slot; its serial is the writer's. */
int hr_publish_put(Writer *writer, PutEntry entry);

bool hr_is_staged(const Writer *writer, int64_t serial, int64_t slot);
/* The same for a put that got no slot: whether a feeder has the ring, and the ledger the tally. */
bool hr_is_counted(Writer *writer, TallyMark mark);
