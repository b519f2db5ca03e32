#include "writer.h"

#include <math.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <xxhash.h>

#include "status.h"


static int slots_left(const Writer *writer) { return SLOTS - writer->slots_used + writer->free_count; }

static int take_slot(Writer *writer) {
    if (writer->free_count) return writer->free_slots[--writer->free_count];
    store(&writer->ring->header.slots_used, ++writer->slots_used);
    return writer->slots_used - 1;
}

static void fill_slot(Slot *slot, int64_t serial, EntryType type, const void *body, size_t bytes) {
    int64_t words[15];
    memcpy(words, body, bytes);
    store(&slot->serial, serial);
    store(&slot->check, (int64_t)(XXH3_64bits_withSeed(words, bytes, (uint64_t)llabs(serial)) >> 1));
    store(&slot->type, type);
    for (size_t i = 0; i < bytes / sizeof *words; i++) store(&slot->body[i], words[i]);
}

static void remember_staged(Writer *writer, int64_t serial, bool staged) {
    uint8_t *byte = &writer->staged[serial % REMEMBERED_SERIALS / 8], bit = (uint8_t)(1 << serial % 8);
    if (writer->serial - serial < REMEMBERED_SERIALS) *byte = staged ? *byte | bit : *byte & (uint8_t)~bit;
}

static int publish(Writer *writer, EntryType type, const void *body, size_t bytes, int first_chunk) {
    int slot = take_slot(writer);
    int64_t serial = ++writer->serial;
    remember_staged(writer, serial, false);
    writer->loans[slot] = (Loan){.serial = serial, .next_chunk = first_chunk};
    writer->live[writer->live_count++] = slot;
    fill_slot(&writer->ring->table[slot], serial, type, body, bytes);
    store(&writer->ring->queue[serial % SLOTS], slot);
    store(&writer->ring->header.published, serial);
    return slot;
}

static TallyEntry load_tally(const Writer *writer) {
    const Header *header = &writer->ring->header;
    return (TallyEntry){writer->recorded_incarnation, load(&header->tally_first), load(&header->tally_last),
                        load(&header->tally_samples), load(&header->tally_id_kinds)};
}

static void store_tally(Writer *writer, TallyEntry tally) {
    store(&writer->ring->header.tally_id_kinds, tally.id_kinds);
    store(&writer->ring->header.tally_first, tally.first_step);
    store(&writer->ring->header.tally_last, tally.last_step);
    store(&writer->ring->header.tally_samples, tally.samples);
}

static void publish_tally(Writer *writer) {
    TallyEntry tally = load_tally(writer);
    if (!tally.samples) return;
    publish(writer, TALLY_ENTRY, &tally, sizeof tally, NO_SLOT);
    store(&writer->ring->header.tally_samples, 0);
}

/* Copies the latest to the header, where it outlives the rank. The last place is used over and over. */
static void show_unopened(Writer *writer, int64_t place) {
    Header *header = &writer->ring->header;
    int64_t words[4];
    memcpy(words, &writer->last_unopened->tally, sizeof words);
    for (int i = 0; i < 4 && place < SHOWN_UNOPENED; i++) store(&header->unopened[place][i], words[i]);
    if (place >= SHOWN_UNOPENED) {
        store(&header->latest_unopened[0], 0); /* so that no incarnation is seen with another's counts */
        for (int i = 3; i >= 0; i--) store(&header->latest_unopened[i], words[i]);
    }
    store(&header->unopened_end, place + 1);
}

static TallyEntry pop_unopened(Writer *writer) {
    Unopened first = *writer->unopened;
    free(writer->unopened);
    writer->unopened = first.next;
    return first.tally;
}

static ForgetEntry pop_forget(Writer *writer) {
    Forget first = *writer->forgets;
    free(writer->forgets);
    writer->forgets = first.next;
    return first.entry;
}

headrace_status hr_start_writer(Writer *writer, char *memory, int64_t bytes, int64_t rank) {
    writer->ring = (Ring *)(void *)memory;
    writer->most_bytes = writer->data_bytes = bytes - (int64_t)offsetof(Ring, data);
    Header *header = &writer->ring->header;
    memcpy(header->magic, RING_MAGIC, sizeof header->magic);
    store(&header->rank, rank);
    store(&header->slots, SLOTS);
    store(&header->names_bytes, NAMES_BYTES);
    atomic_store(&header->keep_rate, 1.0);
    TRY(hr_new_incarnation(writer));
    store(&header->first_incarnation, writer->incarnation);
    hr_catch_up(writer, true);
    return HEADRACE_OK;
}

void hr_free_writer(Writer *writer) {
    while (writer->unopened) pop_unopened(writer);
    while (writer->forgets) pop_forget(writer);
}

headrace_status hr_new_incarnation(Writer *writer) {
    uint64_t random = 0;
    if (!writer->incarnation && getentropy(&random, sizeof random))
        return hr_fail(HEADRACE_NO_RESOURCES, "Cannot draw a random number (%m): allow the getrandom call.");
    Unopened *added = calloc(1, sizeof *added);
    if (!added) return hr_no_memory();
    /* After a rewind it is the next number, from which the feeder tells the attempt. */
    added->tally.incarnation = writer->incarnation += (int64_t)(random >> 2) + 1;
    *(writer->unopened ? &writer->last_unopened->next : &writer->unopened) = added;
    writer->last_unopened = added;
    show_unopened(writer, load(&writer->ring->header.unopened_end));
    return HEADRACE_OK;
}

headrace_status hr_add_name(Writer *writer, const char *kind, const char *schema, int64_t *name_at) {
    struct {
        uint64_t check;
        uint32_t kind_bytes, schema_bytes;
    } head = {0, (uint32_t)strlen(kind), (uint32_t)strlen(schema)};
    size_t text_bytes = strlen(kind) + strlen(schema);
    if (sizeof head + text_bytes > (size_t)(NAMES_BYTES - writer->names_used))
        return hr_fail(HEADRACE_BAD_ARGUMENT,
                       "This rank has put too many different kinds: use the same few in every step.");
    char *record = writer->ring->names + writer->names_used, *text = record + sizeof head;
    memcpy(mempcpy(text, kind, head.kind_bytes), schema, head.schema_bytes);
    head.check = XXH3_64bits(text, text_bytes);
    memcpy(record, &head, sizeof head);
    *name_at = writer->names_used;
    writer->names_used += (int64_t)(sizeof head + text_bytes);
    return HEADRACE_OK;
}

void hr_grow(Writer *writer, int64_t capacity) {
    writer->extents.capacity = MAX(writer->extents.capacity, MIN(capacity, writer->most_bytes));
    store(&writer->ring->header.room, writer->extents.capacity);
}

void hr_limit(Writer *writer, int64_t bytes) {
    Extents *extents = &writer->extents;
    writer->most_bytes = MIN(bytes, writer->data_bytes);
    if (extents->capacity > writer->most_bytes) hr_reclaim(writer);
    extents->capacity = MIN(extents->capacity, MAX(extents->top, writer->most_bytes));
    store(&writer->ring->header.room, extents->capacity);
}

double hr_keep_rate(const Writer *writer) {
    double rate = atomic_load_explicit(&writer->ring->header.keep_rate, memory_order_acquire);
    /* `>=` on a NaN would trap, if the simulation asks. */
    return isgreaterequal(rate, 0) && rate <= 1 ? rate : 1;
}

/* Returns whether the entry is settled, and so all its slots are free. */
static bool reclaim_entry(Writer *writer, int slot) {
    const Slot *table = writer->ring->table;
    int64_t serial = writer->loans[slot].serial;
    bool settled = load(&table[slot].settled) == serial;
    if (settled) remember_staged(writer, serial, load(&table[slot].staged) == serial);
    for (; slot != NO_SLOT; slot = writer->loans[slot].next_chunk) {
        Loan *loan = &writer->loans[slot];
        if (loan->holds_data && (settled || load(&table[slot].freed))) {
            hr_give_back(&writer->extents, loan->extent);
            loan->holds_data = false;
        }
        if (settled) writer->free_slots[writer->free_count++] = slot;
    }
    return settled;
}

void hr_reclaim(Writer *writer) {
    int64_t releases = load(&writer->ring->header.releases);
    if (releases == writer->releases) return;
    writer->releases = releases;
    int still_live = 0;
    for (int i = 0; i < writer->live_count; i++)
        if (!reclaim_entry(writer, writer->live[i])) writer->live[still_live++] = writer->live[i];
    writer->live_count = still_live;
}

int hr_slots_for_puts(const Writer *writer) { return slots_left(writer) - SPARE_SLOTS; }

bool hr_catch_up(Writer *writer, bool wants_slot) {
    while (writer->unopened && slots_left(writer) >= 2) {
        publish_tally(writer);
        TallyEntry tally = pop_unopened(writer);
        OpenEntry open = {tally.incarnation, writer->recorded_incarnation};
        publish(writer, OPEN_ENTRY, &open, sizeof open, NO_SLOT);
        store(&writer->ring->header.incarnation, writer->recorded_incarnation = tally.incarnation);
        store_tally(writer, tally);
        Header *header = &writer->ring->header;
        if (!writer->unopened) store(&header->unopened_end, 0);
        store(&header->unopened_first, writer->unopened ? load(&header->unopened_first) + 1 : 0);
    }
    while (writer->forgets && !writer->unopened && slots_left(writer) >= 2) {
        publish_tally(writer);
        ForgetEntry entry = pop_forget(writer);
        publish(writer, FORGET_ENTRY, &entry, sizeof entry, NO_SLOT);
        writer->last_forget = writer->serial;
    }
    if (writer->unopened || !wants_slot || hr_slots_for_puts(writer) < 2) return false;
    publish_tally(writer);
    return true;
}

headrace_status hr_forget_steps(Writer *writer, int64_t first, int64_t last, int64_t step) {
    Forget *added = malloc(sizeof *added);
    if (!added) return hr_no_memory();
    *added = (Forget){writer->forgets, {writer->incarnation, first, last, step}, false};
    writer->forgets = added;
    hr_reclaim(writer);
    hr_catch_up(writer, false);
    return HEADRACE_OK;
}

void hr_tally(Writer *writer, int64_t step, int64_t samples, int64_t id_kinds) {
    TallyEntry tally = writer->unopened ? writer->last_unopened->tally : load_tally(writer);
    tally.first_step = tally.samples ? MIN(tally.first_step, step) : step;
    tally.last_step = tally.samples ? MAX(tally.last_step, step) : step;
    tally.id_kinds = id_kinds | (tally.samples ? tally.id_kinds : 0);
    tally.samples += samples;
    if (writer->unopened) { /* the header's tally is an earlier incarnation's */
        writer->last_unopened->tally = tally;
        show_unopened(writer, load(&writer->ring->header.unopened_end) - 1);
    } else {
        store_tally(writer, tally);
    }
    writer->tallied = (TallyMark){writer->serial + 1, load(&writer->ring->header.tally_samples)};
}

static bool find_room(Writer *writer, int64_t bytes, int64_t *offset) {
    return writer->chunk_count + 2 <= slots_left(writer) - SPARE_SLOTS &&
           (writer->takes_last ? hr_take_last_extent : hr_take_extent)(&writer->extents, bytes, offset);
}

char *hr_add_chunk(Writer *writer, int64_t lo, int64_t hi, int64_t bytes) {
    int64_t offset;
    if (!find_room(writer, bytes, &offset)) {
        hr_reclaim(writer);
        if (!find_room(writer, bytes, &offset)) return NULL;
    }
    writer->chunks[writer->chunk_count++] = (ChunkEntry){lo, hi, offset, bytes, NO_SLOT};
    return writer->ring->data + offset;
}

void hr_drop_last_chunk(Writer *writer) {
    const ChunkEntry *chunk = &writer->chunks[--writer->chunk_count];
    hr_give_back(&writer->extents, (Extent){chunk->offset, chunk->bytes});
}

int hr_publish_put(Writer *writer, PutEntry entry) {
    int following = NO_SLOT;
    while (writer->chunk_count) {
        ChunkEntry chunk = writer->chunks[--writer->chunk_count];
        int number = take_slot(writer);
        Slot *slot = &writer->ring->table[number];
        chunk.next_chunk = following;
        writer->loans[number] =
            (Loan){.next_chunk = following, .holds_data = true, .extent = {chunk.offset, chunk.bytes}};
        fill_slot(slot, -(writer->serial + 1), CHUNK_ENTRY, &chunk, sizeof chunk);
        store(&slot->sent, 0);
        store(&slot->sender, 0);
        store(&slot->freed, 0);
        following = number;
    }
    entry.first_chunk = following;
    return publish(writer, PUT_ENTRY, &entry, sizeof entry, following);
}

bool hr_is_staged(const Writer *writer, int64_t serial, int64_t slot) {
    if (serial < 1 || serial > writer->serial || slot < 0 || slot >= SLOTS) return false;
    if (writer->serial - serial >= REMEMBERED_SERIALS) return false;
    return writer->staged[serial % REMEMBERED_SERIALS / 8] >> serial % 8 & 1 ||
           (writer->ring && load(&writer->ring->table[slot].staged) == serial);
}

static bool is_before(TallyMark one, TallyMark other) {
    return one.serial < other.serial || (one.serial == other.serial && one.samples < other.samples);
}

bool hr_is_counted(Writer *writer, TallyMark mark) {
    if (writer->ring) {
        TallyMark now;
        now.serial = load(&writer->ring->header.counted_serial); /* first, as the feeder stores it */
        now.samples = load(&writer->ring->header.counted_samples);
        if (is_before(writer->counted, now)) writer->counted = now;
        writer->was_taken |= load(&writer->ring->header.feeder) != 0;
    }
    return mark.samples ? !is_before(writer->counted, mark) : writer->was_taken;
}
