#include "unread.h"

#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "status.h"

enum { LINE_BYTES = 128 };

struct UnreadNote {
    atomic_int owners;    /* the rank, and each errand */
    pthread_mutex_t turn; /* errands take turns, and each writes the latest text */
    char *_Atomic due;    /* that text, until an errand takes it. An empty one removes the note. */
    Word feeder;          /* that the ring had just before the rank found it unread */
    bool is_kept;
    char logs[PATH_MAX], folder[PATH_MAX], path[PATH_MAX];
    /* A handler's close can take no memory. These pages are touched only as far as they are needed. */
    TallyEntry counts[SLOTS + 1];
    char text[(SLOTS + 2) * LINE_BYTES];
};

UnreadNote *hr_new_note(const Settings *settings, int64_t opened_ns) {
    UnreadNote *note = malloc(sizeof *note);
    if (!note) return NULL;
    memset(note, 0, offsetof(UnreadNote, logs));
    note->owners = 1;
    pthread_mutex_init(&note->turn, NULL);
    const char *name = hr_name_notes((char[64]){0}, settings, ".unread");
    if (snprintf(note->logs, PATH_MAX, "%s/logs", settings->directory) < PATH_MAX &&
        snprintf(note->folder, PATH_MAX, "%s/%s", note->logs, name) < PATH_MAX &&
        snprintf(note->path, PATH_MAX, "%s/%ld-%ld", note->folder, settings->rank, opened_ns) < PATH_MAX)
        return note;
    return free(note), NULL;
}

void hr_release_note(UnreadNote *note) {
    if (!note || --note->owners) return;
    free(note->due);
    free(note);
}

static void write_file(const UnreadNote *note, const char *text) {
    struct stat facts;
    if (!*text) return (void)unlink(note->path);
    mkdir(note->logs, 0700);
    mkdir(note->folder, 0700);
    int creates = !stat(note->folder, &facts) && facts.st_size < MOST_NOTES_BYTES ? O_CREAT : 0;
    /* Written over, and never emptied first: the rank may be killed in between. */
    int file = open(note->path, O_WRONLY | O_NONBLOCK | O_CLOEXEC | creates, 0600);
    if (file < 0) return;
    ssize_t written = write(file, text, strlen(text));
    if (written > 0) written = ftruncate(file, written);
    close(file);
}

/* A feeder that has taken the ring since may have looked for the note too early. */
static void write_unless_taken(const UnreadNote *note, const char *text, int ring) {
    int64_t feeder;
    write_file(note, text);
    if (pread(ring, &feeder, sizeof feeder, offsetof(Header, feeder)) == sizeof feeder && feeder != load(&note->feeder))
        write_file(note, "");
}

typedef struct {
    UnreadNote *note;
    int ring; /* a descriptor of its own, as the rank may close meanwhile */
} Turn;

static void end_turn(Turn *turn) {
    if (turn->ring >= 0) close(turn->ring);
    hr_release_note(turn->note);
    free(turn);
}

static void write_due(void *argument) {
    Turn *turn = argument;
    pthread_mutex_lock(&turn->note->turn);
    char *text = atomic_exchange(&turn->note->due, NULL);
    if (text) write_unless_taken(turn->note, text, turn->ring);
    pthread_mutex_unlock(&turn->note->turn);
    free(text);
    end_turn(turn);
}

static bool set_text(UnreadNote *note, const char *text, int ring, bool is_last) {
    note->is_kept = *text;
    if (hr_is_in_handler) {
        note->due = NULL; /* an older one, which cannot be freed here */
        return write_unless_taken(note, text, ring), false;
    }
    char *copy = strdup(text), *replaced;
    Turn *turn = malloc(sizeof *turn);
    if (!copy || !turn) return free(copy), free(turn), false;
    if ((replaced = atomic_exchange(&note->due, copy))) return free(replaced), free(turn), false; /* one is waiting */
    note->owners++;
    *turn = (Turn){note, fcntl(ring, F_DUPFD_CLOEXEC, 3)};
    if (hr_try_errand(write_due, turn)) return true;
    if (is_last) return write_due(turn), false;
    free(atomic_exchange(&note->due, NULL));
    return end_turn(turn), false;
}

/* As count_unread in ring/layout.py: the serial of the first entry that no feeder has read, or 0 if none is known. */
static int64_t first_unread(const Ring *ring, int slots, int64_t published) {
    if (!load(&ring->header.feeder)) return 1;
    int64_t since = 0;
    for (const Slot *slot = ring->table; slot < ring->table + slots; slot++) {
        int64_t serial = load(&slot->serial), recorded = load(&slot->recorded);
        if (0 < serial && serial <= published && load(&slot->type) == PUT_ENTRY && recorded != serial &&
            recorded != -serial && load(&slot->settled) != serial)
            since = since ? MIN(since, serial) : serial;
    }
    return since;
}

/* Returns the new number of counts. */
static int add_count(TallyEntry *counts, int number, TallyEntry more) {
    if (more.samples <= 0) return number;
    for (TallyEntry *count = counts + number; count-- > counts;) {
        if (count->incarnation != more.incarnation) continue;
        count->first_step = MIN(count->first_step, more.first_step);
        count->last_step = MAX(count->last_step, more.last_step);
        count->samples += more.samples;
        return number;
    }
    counts[number] = more;
    return number + 1;
}

static int count_unread(TallyEntry *counts, const Ring *ring, int slots, int64_t since, int64_t published) {
    const Header *header = &ring->header;
    int number = 0;
    for (const Slot *slot = ring->table; slot < ring->table + slots; slot++) {
        int64_t serial = load(&slot->serial), type = load(&slot->type);
        if (serial < since || serial > published || (type != PUT_ENTRY && type != TALLY_ENTRY)) continue;
        const Word *body = slot->body, *last = body + 1 + (type == TALLY_ENTRY); /* a put has one step */
        number = add_count(counts, number, (TallyEntry){load(body), load(body + 1), load(last), load(last + 1), 0});
    }
    return add_count(counts, number, (TallyEntry){load(&header->incarnation), load(&header->tally_first),
                                                  load(&header->tally_last), load(&header->tally_samples), 0});
}

bool hr_write_note(UnreadNote *note, const Handover *handover, int64_t feeder, bool is_last) {
    if (!note) return false;
    store(&note->feeder, feeder);
    const Ring *ring = (const Ring *)handover->memory;
    const Header *header = &ring->header;
    int slots = (int)MIN(SLOTS, MAX(0, load(&header->slots_used)));
    int64_t published = load(&header->published);
    int64_t since = load(&header->stopped) ? 0 : first_unread(ring, slots, published);
    int number = since ? count_unread(note->counts, ring, slots, since, published) : 0;
    char *end = note->text;
    end += sprintf(end, "%ld %ld %s .\n", handover->socket < 0 ? 0 : hr_resident_bytes(handover), load(&header->closed),
                   handover->sign_text);
    for (const TallyEntry *count = note->counts; count < note->counts + number; count++)
        end += sprintf(end, "%ld %ld %ld %ld %ld %ld .\n", load(&header->rank), count->incarnation, count->first_step,
                       count->last_step, count->samples, since);
    return set_text(note, note->text, handover->file, is_last);
}

void hr_remove_note(UnreadNote *note) {
    if (note && note->is_kept) set_text(note, "", -1, false);
}

Errand *hr_sum_bytes_left_behind(const Settings *settings) {
    return hr_start_summing(settings->directory, hr_name_notes((char[64]){0}, settings, ".unread"));
}
