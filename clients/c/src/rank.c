#include "rank.h"

#include <stdlib.h>
#include <string.h>
#include <xxhash.h>

#include "samples.h"
#include "status.h"
#include "whole.h"

enum { STEPS_OF_ROOM = 3, MIN_CAPACITY_BYTES = 64 * MB, UNASKED_PART = 8 };

typedef struct {
    Kind *kind;
    int64_t earlier_puts; /* of this kind in this step */
    int64_t number;       /* how many of those were looked at */
    Series *series;
    int64_t part;  /* or HEADRACE_NO_PART */
    bool is_again; /* it begins another attempt at the present step */
    const int64_t *origin;
    int origin_axes;
    Fields fields;
    Budget *budget;
    bool is_first; /* of its step */
    Chain chain;   /* that waits for it, as a target */
    double began, stop_at; /* by hr_own_now_s */
    bool has_time;         /* to begin windows */
    PutEntry entry;
} Put;

/* As _box in producer/rank.py: what a paired put shares with its target. */
static headrace_status find_box(Put *put, int64_t given) {
    const headrace_declaration *declared = &put->kind->declared;
    put->entry.box = given ? given : put->earlier_puts;
    if (!declared->target_after || hr_is_matched_by_id(declared)) return HEADRACE_OK;
    if (!given) put->entry.box = (int64_t)(XXH3_64bits(put->origin, (size_t)hr_cut_axes(declared) * 8) >> 1);
    if (!hr_has_box(put->kind, put->entry.box, put->budget->number)) return HEADRACE_OK;
    return hr_fail(HEADRACE_BAD_ARGUMENT,
                   "Give each put of the kind '%s' in step %ld an `origin` of its own: that is how it finds "
                   "its target. If the step is being done again, %s.",
                   put->kind->name, put->entry.step, given ? "correct `repeated_step`" : "number its puts by `part`");
}

/* As Rank._heed_part in producer/rank.py. A part is kept among the boxes, as a negative number. */
static headrace_status heed_part(const Rank *rank, Put *put) {
    const headrace_declaration *declared = &put->kind->declared;
    bool is_numbered = put->part != HEADRACE_NO_PART;
    if (is_numbered && (put->part < 0 || !declared->target_after))
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `part` in numbers from 0, and only with `target_after`.");
    if (!is_numbered && (rank->gathering.box || !hr_is_matched_by_id(declared))) return HEADRACE_OK;
    put->part = MAX(0, put->part);
    put->is_again = put->entry.step == rank->step && hr_has_box(put->kind, ~put->part, rank->budget.number);
    if (is_numbered || !put->is_again) return HEADRACE_OK;
    return hr_fail(HEADRACE_BAD_ARGUMENT,
                   "Number the puts of the kind '%s' in step %ld by `part` (in C, headrace_put_part), and from 0 "
                   "again if the step is done again: nothing else tells a further box from a new attempt.",
                   put->kind->name, put->entry.step);
}

static headrace_status check_arrays(Rank *rank, Put *put, bool is_named, const headrace_field *given, int count) {
    const Kind *kind = put->kind;
    const headrace_declaration *declared = &kind->declared;
    TRY(hr_check_fields(&put->fields, given, count, put->stop_at));
    if (!is_named && !kind->schema && !hr_cut_axes(declared) && !declared->attributes)
        TRY(hr_check_unnamed(&rank->kinds, &put->fields));
    if (hr_cut_axes(declared)) return hr_count_pieces(&put->fields, declared, &put->entry.samples);
    return hr_count_samples(&put->fields, &put->entry.samples);
}

static headrace_status check(Rank *rank, Put *put, const char *name, const headrace_field *given, int count) {
    int64_t step = put->entry.step;
    if (step < 0) return hr_fail(HEADRACE_BAD_ARGUMENT, "Give a step from 0 to 2**63 - 1, not %ld.", step);
    TRY(hr_find_kind(&rank->kinds, name, &put->kind));
    Kind *kind = put->kind;
    if (kind->is_misdeclared)
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Correct the declaration of the kind '%s', which failed.", kind->name);
    TRY(heed_part(rank, put));
    put->is_first = put->is_again || rank->step != step;
    put->budget = &rank->budget; /* opening counts towards the first step */
    if (put->is_first && rank->step != NO_STEP)
        hr_next_budget(put->budget = &rank->next_budget, &rank->budget, rank->kinds.series, &rank->chains, step,
                       (uint64_t)(rank->writer.incarnation ^ step), hr_expected_counting_s(&rank->crowds));
    if (kind->put_in == put->budget->number) put->earlier_puts = kind->puts, put->entry.first = (int32_t)kind->samples;
    put->number = put->earlier_puts ? kind->looked_at : 0;
    const Series unknown = {0}, *series = &unknown;
    if (put->number < kind->series_count) series = kind->series[put->number];
    put->budget->spent_s += rank->gathering.spent_s;
    put->budget->excused_s += rank->gathering.excused_s;
    put->began = rank->stopwatch.since - rank->stopwatch.excused_s;
    put->stop_at = rank->gathering.is_late ? 0 : put->began + hr_allowance_s(put->budget, series);
    /* Any number of puts may only be counted, so those of one outline are checked once. */
    bool is_counted = !put->is_first && hr_is_full(&rank->crowds) && !rank->gathering.is_late;
    uint64_t hash = is_counted ? hr_outline_hash(given, count) : 0;
    Outline *outline = &kind->outlines[hash % OUTLINES];
    bool is_known = hash && outline->hash == hash;
    if (is_known) put->entry.samples = outline->samples, put->fields.bytes = outline->bytes;
    else TRY(check_arrays(rank, put, name, given, count));
    const headrace_declaration *declared = &kind->declared;
    if (put->origin) TRY(hr_check_origin(declared, put->origin, put->origin_axes));
    else put->origin = declared->origin;
    if (put->entry.samples > MAX_COUNT - put->entry.first)
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Put at most %d samples of a kind in a step.", MAX_COUNT);
    if (!kind->schema && put->entry.samples) TRY(hr_check_axes(&put->fields, declared));
    if (rank->gathering.bytes) put->fields.bytes = rank->gathering.bytes;
    TRY(find_box(put, rank->gathering.box));
    if (!is_known && (!rank->gathering.is_late || !kind->schema))
        TRY(hr_learn_schema(kind, &put->fields, &rank->writer));
    if (hash) *outline = (Outline){hash, put->entry.samples, put->fields.bytes};
    TRY(hr_add_series(&rank->kinds, kind, put->number));
    put->series = kind->series[put->number];
    if (!declared->target_after) return HEADRACE_OK;
    TRY(hr_add_box(kind, put->entry.box, put->budget->number, 2 * put->earlier_puts));
    if (put->part == HEADRACE_NO_PART) return HEADRACE_OK;
    return hr_add_box(kind, ~put->part, put->budget->number, 2 * put->earlier_puts + 1);
}

void hr_heed_share(Rank *rank) {
    hr_limit(&rank->writer, hr_most_bytes(&rank->share, &rank->settings, &rank->writer));
    /* As burst_bytes in producer/share.py. */
    int64_t most = rank->writer.most_bytes;
    bool is_stated = rank->settings.has_ring_mb || rank->settings.memory_bytes;
    hr_grow(&rank->writer, is_stated ? most : MAX(MIN_CAPACITY_BYTES, most / UNASKED_PART));
}

static headrace_status move_to_step(Rank *rank, Put *put) {
    if (put->is_first) hr_heed_share(rank);
    if (put->is_again || put->entry.step < rank->step) {
        TRY(hr_new_incarnation(&rank->writer));
        hr_reset_chains(&rank->chains, &rank->writer);
    }
    if (put->is_first) hr_begin_chains_step(&rank->chains, put->entry.step, rank->writer.most_bytes);
    rank->step_bytes = MIN(MAX_PUT_BYTES, put->fields.bytes + (put->is_first ? 0 : rank->step_bytes));
    if (put->is_first && rank->step != NO_STEP) rank->off_core = (OffCore){0};
    rank->step = put->entry.step;
    if (put->budget != &rank->budget) {
        hr_end_crowds_step(&rank->crowds, &rank->kinds, rank->budget.number,
                           put->budget->deadline_s / put->budget->whole_s);
        hr_adopt_budget(&rank->budget, put->budget, rank->kinds.series);
    }
    Kind *kind = put->kind;
    if (!put->earlier_puts) hr_draw_thinning(kind, rank->step, (uint64_t)rank->writer.incarnation);
    kind->put_in = rank->budget.number;
    kind->puts = put->earlier_puts + 1;
    kind->samples = put->entry.first + put->entry.samples;
    kind->looked_at = put->number;
    if ((rank->was_only_counted = hr_is_left_out(&rank->crowds, kind, put->earlier_puts))) return HEADRACE_OK;
    if (!put->number) kind->turns = (Turns){.puts = kind->last_looked_at};
    kind->last_looked_at = ++kind->looked_at;
    return HEADRACE_OK;
}

static void make_room(Rank *rank, const Put *put) {
    /* Twice what waits for a target, since the gaps between large pieces are of no use. */
    hr_grow(&rank->writer, STEPS_OF_ROOM * rank->step_bytes + 2 * rank->chains.bytes);
    hr_reclaim(&rank->writer);
    if (!put->is_first) return;
    hr_plan_room(&rank->room, rank->kinds.series, &rank->chains, &rank->budget, &rank->writer);
    hr_count_luck(rank->kinds.newest);
    rank->passing_bytes = 0;
}

/* Call it for every put, once slots have been reclaimed. */
static bool has_turn(const Rank *rank, const Put *put, bool is_target) {
    const Writer *writer = &rank->writer;
    Turns *turns = &put->kind->turns;
    if (!put->number) {
        int64_t slots = hr_slots_for_puts(writer), all_puts = MAX(turns->puts, rank->room.due + 1);
        if (turns->puts < 2 || 2 * all_puts <= slots) turns->puts = 0;
        if (!turns->puts) return true;
        uint64_t seed = (uint64_t)(writer->incarnation ^ put->entry.step);
        uint32_t *point = &put->kind->turn_point;
        if (!*point) *point = (uint32_t)XXH3_64bits_withSeed(&put->series->hash, sizeof put->series->hash, seed);
        *point += TURN_STRIDE;
        turns->first = *point * turns->puts >> 32;
        turns->granted = (slots - 2) / 2;
        int64_t targets = rank->chains.due + is_target; /* this put has taken its chain */
        if ((turns->spares_targets = targets <= turns->granted)) turns->granted -= targets;
        turns->granted = (turns->granted * turns->puts + all_puts - 1) / all_puts; /* its part, by kind */
    }
    if (put->number >= turns->puts || (is_target && turns->spares_targets)) return true;
    return (put->number + turns->puts - turns->first) % turns->puts < turns->granted;
}

static Need need_of(const Put *put, int64_t wanted, bool is_target) {
    const headrace_declaration *declared = &put->kind->declared;
    if (!wanted && !(is_target && put->entry.samples)) return (Need){0};
    if (hr_cut_axes(declared))
        return (Need){1, MAX(put->fields.bytes, hr_whole_bytes(&put->fields, declared)), declared->target_after > 0};
    int64_t bytes = (int64_t)((__int128)put->fields.bytes * wanted / put->entry.samples);
    return (Need){wanted, hr_aligned(bytes), false};
}

/* For a put that is nobody's target. The next step must fit now, and all of its chain in the end. */
static bool may_copy(Rank *rank, const Put *put, int64_t bytes, bool allowed) {
    const headrace_declaration *declared = &put->kind->declared;
    if (!declared->target_after) return allowed;
    /* Not this step's other kinds, or a window that is put after them would never start. */
    int64_t held = rank->writer.extents.in_use - rank->passing_bytes;
    bool fits_now = allowed && hr_has_room_for_two(&rank->writer, held, bytes);
    return hr_admit_chain(&rank->chains, put->chain.box, declared, bytes, fits_now);
}

/* Copies the winners. Returns the share of that which there was time for. */
static double copy(Rank *rank, Put *put, const Permutation *permutation, int64_t allowed, bool is_target) {
    PutEntry *entry = &put->entry;
    const headrace_declaration *declared = &put->kind->declared;
    if (!hr_cut_axes(declared)) {
        hr_copy_samples(&rank->writer, &put->fields, permutation, entry, allowed, put->stop_at);
        return entry->cut_reason == CUT_DEADLINE ? (double)entry->kept / (double)allowed : 1;
    }
    if (!entry->wanted && !(is_target && entry->samples)) return 1;
    if (!is_target && !put->has_time) return 0;
    int64_t bytes = hr_whole_bytes(&put->fields, declared);
    if (!is_target && !may_copy(rank, put, bytes, allowed)) {
        entry->cut_reason = CUT_RING_FULL; /* it would take the room that other kinds or the targets need */
        return 1;
    }
    put->series->is_whole = true;
    int64_t keep = put->chain.ending || (is_target && !hr_may_renew(&rank->room)) ? 0 : entry->wanted;
    if (!put->has_time) keep = 0;
    else if (is_target && !put->chain.steps_left) keep = entry->wanted && may_copy(rank, put, bytes, allowed) ? entry->wanted : 0;
    /* In the middle of a small ring, it could leave no gap for its target on either side. */
    rank->writer.takes_last = declared->target_after && !is_target && bytes > rank->writer.most_bytes / FEW_PIECES;
    double done =
        hr_copy_whole(&rank->writer, &put->fields, declared, put->origin, entry, keep, put->stop_at);
    rank->writer.takes_last = false;
    if (!put->has_time) entry->cut_reason = CUT_DEADLINE;
    put->chain.series = put->series;
    if (rank->writer.chunk_count && declared->target_after)
        hr_extend_chain(&rank->chains, put->chain, declared, bytes, entry->kept > 0);
    return done;
}

static headrace_receipt make_receipt(int64_t rank, const PutEntry *entry, const Permutation *permutation) {
    int64_t cut = entry->wanted - entry->kept;
    return (headrace_receipt){
        .rank = rank,
        .incarnation = entry->incarnation,
        .step = entry->step,
        .offered = entry->samples,
        .kept = entry->kept,
        .dropped_deadline = entry->cut_reason == CUT_DEADLINE ? cut : 0,
        .dropped_ring_full = entry->cut_reason == CUT_RING_FULL ? cut : 0,
        .dropped_run_ended = entry->cut_reason == CUT_RUN_ENDED ? cut : 0,
        .dropped_keep_rate = entry->samples - entry->wanted,
        .start = permutation->start,
        .stride = permutation->stride,
        .first = entry->first,
    };
}

static void tally(Writer *writer, const Kind *kind, headrace_receipt *receipt) {
    bool has_ids = receipt->offered && hr_is_matched_by_id(&kind->declared);
    hr_tally(writer, receipt->step, receipt->offered,
             has_ids ? INT64_C(1) << XXH3_64bits(kind->name, strlen(kind->name)) % 63 : 0);
    receipt->serial = -writer->tallied.serial; /* negated, as no entry's is */
    receipt->slot = writer->tallied.samples;
}

/* For a put that is left out of a crowded step. */
static headrace_receipt only_count(Rank *rank, Put *put) {
    PutEntry *entry = &put->entry;
    if (put->is_first) make_room(rank, put);
    hr_catch_up(&rank->writer, false);
    entry->incarnation = rank->writer.incarnation;
    entry->wanted = entry->samples;
    entry->cut_reason = CUT_RING_FULL;
    headrace_receipt receipt = make_receipt(rank->settings.rank, entry, &(Permutation){.stride = 1});
    tally(&rank->writer, put->kind, &receipt);
    double own_s = hr_lap(&rank->stopwatch, &rank->budget.excused_s);
    hr_charge_counting(&rank->budget, own_s);
    rank->crowds.counting_s += own_s;
    return receipt;
}

/* For a paired put, whose time goes by its box. */
static void find_time(Rank *rank, Put *put, bool is_target) {
    const Kind *kind = put->kind;
    int64_t targets = MAX(1, kind->declared.targets);
    int64_t words[] = {hr_is_matched_by_id(&kind->declared) ? 0 : put->entry.box, rank->writer.incarnation};
    Ticket ticket = {XXH3_64bits_withSeed(words, sizeof words, kind->series[0]->hash),
                     MIN(kind->declared.target_after, INT64_MAX / 4 / targets) * targets,
                     hr_is_matched_by_id(&kind->declared)};
    put->has_time = hr_has_time(&rank->budget, put->series, ticket, rank->step, is_target);
    if (!rank->gathering.is_late) put->stop_at = put->began + hr_allowance_s(&rank->budget, put->series);
}

/* That a put which was kept had in the draws for time, for a slot and for room. */
static double odds_of(const Rank *rank, const Put *put) {
    const Kind *kind = put->kind;
    double odds = hr_odds_of_time(&rank->budget, put->series, rank->step) * (1 - rank->gathering.late_part);
    if (kind->thinning.granted < kind->thinning.puts) odds *= (double)kind->thinning.granted / (double)kind->thinning.puts;
    if (!kind->declared.target_after && put->number < kind->turns.puts && kind->turns.granted < kind->turns.puts)
        odds *= (double)MAX(1, kind->turns.granted) / (double)kind->turns.puts;
    const Luck *luck = hr_luck_of(put->kind, put->fields.bytes);
    return hr_cut_axes(&kind->declared) ? odds * (luck->won + 1) / (luck->asked + 1) : odds;
}

static headrace_receipt carry_out(Rank *rank, Put *put) {
    Writer *writer = &rank->writer;
    PutEntry *entry = &put->entry;
    make_room(rank, put);
    if (put->kind->declared.target_after)
        put->chain = hr_take_chain(&rank->chains, (Box){put->kind, entry->box}, !entry->samples);
    bool is_target = put->chain.steps_left > 0 ||
                     (hr_is_matched_by_id(&put->kind->declared) && hr_is_awaited_whole(&rank->chains, put->kind));
    put->has_time = true;
    if (put->kind->declared.target_after) find_time(rank, put, is_target);
    entry->incarnation = writer->incarnation;
    entry->wanted = entry->samples;
    entry->bytes = put->fields.bytes;
    entry->name_at = put->kind->name_at;
    double share = hr_keep_rate(writer) * hr_weight(&rank->settings, put->kind->name), done = 1;
    entry->keep_share = MIN(1, share);
    Permutation permutation = hr_draw(rank->settings.seed, rank->settings.rank, entry, put->kind->name);
    int64_t wanted =
        MIN(entry->samples, (int64_t)(entry->keep_share * (double)entry->samples + permutation.dither));
    int64_t allowed = hr_allowed_pieces(&rank->room, put->series, need_of(put, wanted, is_target), writer);

    bool has_slot = hr_catch_up(writer, has_turn(rank, put, is_target));
    const headrace_declaration *declared = &put->kind->declared;
    /* It is refused, but having asked, it ends the turns of the chains that hold the slots. */
    if (!has_slot && declared->target_after && wanted && !is_target)
        hr_admit_chain(&rank->chains, (Box){put->kind, entry->box}, declared,
                       hr_whole_bytes(&put->fields, declared), false);
    if (!has_slot || load(&writer->ring->header.stopped)) {
        entry->cut_reason = has_slot ? CUT_RUN_ENDED : CUT_RING_FULL;
    } else {
        entry->wanted = wanted;
        done = copy(rank, put, &permutation, allowed, is_target);
    }
    for (int i = 0; i < writer->chunk_count && !put->kind->declared.target_after; i++)
        rank->passing_bytes += writer->chunks[i].bytes;
    hr_finish_copying();
    Luck *luck = hr_luck_of(put->kind, put->fields.bytes);
    if (wanted && (entry->kept || entry->cut_reason == CUT_RING_FULL) && (has_slot || (declared->target_after && !is_target)))
        luck->asked_now++, luck->won_now += entry->kept > 0;
    entry->odds = entry->kept ? (float)odds_of(rank, put) : 1;
    double own_s = hr_lap(&rank->stopwatch, &rank->budget.excused_s);
    /* What was never gathered shows no need of time, and to keep some for it would starve the rest. */
    hr_charge(&rank->budget, put->series, own_s, rank->gathering.is_late ? 1 : done, entry->bytes);
    entry->blocked_ms = (rank->budget.spent_s + rank->budget.excused_s) * 1e3;
    hr_add_off_core(&rank->off_core);
    entry->excused_ms = MIN(rank->off_core.waited_s, rank->budget.excused_s) * 1e3;

    headrace_receipt receipt = make_receipt(rank->settings.rank, entry, &permutation);
    if (has_slot) {
        receipt.slot = hr_publish_put(writer, *entry);
        receipt.serial = writer->serial;
    } else {
        tally(writer, put->kind, &receipt);
    }
    return receipt;
}

headrace_status hr_put(Rank *rank, int64_t step, const char *kind, int64_t part, const int64_t *origin,
                       int origin_axes, const headrace_field *fields, int field_count, headrace_receipt *receipt) {
    Put put = {.part = part,
               .origin = origin,
               .origin_axes = origin_axes,
               .entry = {.step = step, .put_at = hr_start(&rank->stopwatch)}};
    headrace_status status = check(rank, &put, kind, fields, field_count);
    if (!status) status = move_to_step(rank, &put);
    if (!status) *receipt = rank->was_only_counted ? only_count(rank, &put) : carry_out(rank, &put);
    else hr_forget_unused_kind(&rank->kinds);
    free(put.fields.list);
    rank->gathering = (Gathering){0};
    return status;
}
