#include "spanning.h"

#include <stdlib.h>
#include <string.h>
#include <xxhash.h>

#include "domain.h"
#include "status.h"

#define MOST_SLOTS 0.75 /* of a ring's, for one window */
#define LENT_S 1.0
#define NEGLIGIBLE 1e-100 /* beside 1. An underflow would trap, if the simulation asks. */

double hr_common_draw(uint64_t seed, int64_t member, const char *kind, int64_t step) {
    struct {
        int64_t member, step;
        char kind[MAX_NAME_BYTES + 1];
    } name = {member, step, ""};
    size_t bytes = (size_t)(stpcpy(name.kind, kind) - (char *)&name);
    return (double)(XXH3_64bits_withSeed(&name, bytes, seed) >> 11) / 0x1p53;
}

/* This and the next are for numbers from 0 to 1. With `pow`, every simulation would have to link libm. */
static double power(double number, int64_t exponent) {
    double product = 1;
    while (exponent-- && product > NEGLIGIBLE) product *= number;
    return product;
}

/* By Newton's method, which comes down to it from above. */
double hr_root(double number, int64_t degree) {
    double guess = 1;
    for (double next; guess; guess = next) {
        next = (guess * (double)(degree - 1) + number / power(guess, degree - 1)) / (double)degree;
        if (next >= guess) break;
    }
    return guess;
}

int64_t hr_add_to_spell(Spells *spells, int64_t step, int64_t span, int64_t bytes, double now) {
    spells->span = MAX(spells->span, span);
    if (step >= spells->first_step && step - spells->first_step <= spells->span && spells->bytes)
        spells->window_at = now;
    else if (!spells->bytes || step < spells->first_step || now >= spells->window_at + LENT_S)
        *spells = (Spells){.first_step = step, .span = spells->span, .window_at = now, .last_bytes = spells->bytes};
    spells->bytes = MIN(MAX_PUT_BYTES, spells->bytes + bytes);
    return spells->last_bytes + spells->bytes;
}

headrace_status hr_prepare_spanning(Spanning *kind, const Settings *settings, const char *name) {
    if (!kind->history) {
        int64_t whose[] = {settings->run_id, settings->rank, settings->start, (int64_t)XXH3_64bits(name, strlen(name))};
        uint64_t run = XXH3_64bits(settings->directory, strlen(settings->directory));
        if (!(kind->history = hr_history_of(XXH3_64bits_withSeed(whose, sizeof whose, run)))) return hr_no_memory();
    }
    if (kind->begun_count < kind->begun_room) return HEADRACE_OK;
    int64_t room = MAX(8, 2 * kind->begun_room), *larger = realloc(kind->begun, (size_t)room * sizeof *larger);
    if (!larger) return hr_no_memory();
    kind->begun = larger;
    kind->begun_room = room;
    return HEADRACE_OK;
}

/* Closes the windows that have ended. One that awaits this step comes last. */
static void follow_windows(Spanning *kind, int64_t apart, int64_t later_steps) {
    int64_t open = 0, awaiting = -1;
    for (int64_t at = 0; at < kind->begun_count; at++) {
        int64_t since = kind->step - kind->begun[at];
        if ((since - 1) / apart >= later_steps) continue;
        if (since % apart) kind->begun[open++] = kind->begun[at];
        else awaiting = kind->begun[at];
    }
    if (awaiting >= 0) kind->begun[open++] = awaiting;
    kind->begun_count = open;
    kind->has_missed_steps &= (kind->step - kind->first_step) / apart < later_steps;
    kind->is_awaited = awaiting >= 0 || kind->has_missed_steps;
}

static void begin_window(Spanning *kind, int64_t apart) {
    bool replaces_last = kind->begun_count && !((kind->step - kind->begun[kind->begun_count - 1]) % apart);
    kind->begun_count += !replaces_last;
    kind->begun[kind->begun_count - 1] = kind->step;
    kind->is_awaited = true;
}

static void begin_step(Spanning *kind, const PutEntry *entry, int64_t later_steps, const Writer *writer) {
    if (!kind->incarnation) {
        kind->first_step = entry->step;
    } else if (kind->incarnation != entry->incarnation) { /* as it is after any rewind */
        kind->begun_count = 0;
        kind->has_missed_steps = false;
    }
    kind->incarnation = entry->incarnation;
    kind->step = entry->step;
    double states = (double)(1 + later_steps);
    kind->fits = states * 2 * (double)kind->puts <= MOST_SLOTS * RING_SLOTS &&
                 states * kind->bytes <= (double)writer->most_bytes;
    kind->puts = 0;
    kind->bytes = 0;
}

bool hr_decide(Spanning *kind, const KindDraws *draws, const headrace_declaration *declared, const Writer *writer,
               double draw, double dither, const Weights *weights, int64_t part, PutEntry *entry, double *copied) {
    int64_t apart = MAX(1, declared->target_after), states = 1 + draws->later_steps;
    if (entry->step != kind->step || entry->incarnation != kind->incarnation) {
        hr_note_put(kind->history, entry->step, part);
        begin_step(kind, entry, draws->later_steps, writer);
        follow_windows(kind, apart, draws->later_steps);
    }
    kind->puts++;
    kind->bytes += (double)entry->bytes;

    double gate = hr_gate(declared, entry->keep_share), cover = MIN(1, MARGIN * gate);
    entry->wanted = draw < gate ? hr_kept(weights, entry->samples, entry->keep_share, gate, dither) : 0;
    *copied = 1 - power(1 - cover, states);
    if (draws->now.share < 1) cover = 1 - hr_root(1 - draws->now.share * *copied, states);
    entry->cut_reason = draws->now.reason;
    if (!kind->fits) { /* no share would let it, and it would only take the other kinds' room */
        cover = *copied = 0;
        entry->cut_reason = CUT_RING_FULL;
    }
    entry->odds = (float)cover;
    entry->box = kind->history->name;
    if (draw >= entry->odds) return false;
    begin_window(kind, apart);
    return true;
}
