#include "lost_calls.h"

#include <stdio.h>

#include "handover.h"

enum { LINE_BYTES = 192, TEXT_BYTES = 4096 };

typedef struct {
    const Settings *settings;
    const Header *header;
    int length, calls;
    char text[TEXT_BYTES]; /* a handler's close can take no memory */
} Note;

static void flush(Note *note) {
    if (!note->length) return;
    hr_start_appending(note->settings->directory, hr_name_notes((char[64]){0}, note->settings, ".forgets"), note->text);
    note->length = 0;
}

static void add(Note *note, ForgetEntry call) {
    const Header *header = note->header;
    if (note->length > TEXT_BYTES - LINE_BYTES) flush(note);
    note->length += snprintf(note->text + note->length, LINE_BYTES, "\n%ld %ld %ld %ld %ld %ld %ld %ld .\n",
                             note->settings->rank, call.incarnation, call.first, call.last, call.step,
                             note->settings->start, load(&header->opened_us),
                             call.incarnation - load(&header->first_incarnation));
    note->calls++;
}

bool hr_note_calls(const Settings *settings, Writer *writer) {
    if (!writer->forgets && writer->last_forget <= writer->noted_to) return false;
    Note note = {.settings = settings, .header = &writer->ring->header};
    for (const Slot *slot = writer->ring->table; slot < writer->ring->table + writer->slots_used; slot++) {
        int64_t serial = load(&slot->serial);
        const Word *body = slot->body;
        if (serial > writer->noted_to && load(&slot->type) == FORGET_ENTRY && load(&slot->settled) != serial)
            add(&note, (ForgetEntry){load(body), load(body + 1), load(body + 2), load(body + 3)});
    }
    writer->noted_to = writer->serial;
    for (Forget *waiting = writer->forgets; waiting && !waiting->is_noted; waiting = waiting->next) {
        add(&note, waiting->entry);
        waiting->is_noted = true;
    }
    flush(&note);
    return note.calls;
}
