#include "rank.h"

#include <stdlib.h>
#include <string.h>
#include <xxhash.h>

#include "domain.h"
#include "samples.h"
#include "status.h"
#include "whole.h"

enum { STEPS_OF_ROOM = 3, MIN_CAPACITY_BYTES = 64 * MB, UNASKED_PART = 8 };
enum { FIRST_PUTS = 8, LOOKS_A_PUT = 256, FEW_COPIES = 8 }; /* as in producer/rank.py, but looks are quicker */

typedef struct {
    Kind *kind;
    int64_t earlier_puts; /* of this kind in this step */
    int64_t part;  /* or HEADRACE_NO_PART */
    bool is_again; /* it begins another attempt at the present step */
    const int64_t *origin;
    int origin_axes;
    Fields fields;
    Weights weights;
    Answer *answer; /* to headrace_wants, if its kind has been asked about */
    bool is_first;   /* of its step */
    int64_t number;  /* of its step's budget */
    int64_t room_bytes;
    int64_t pieces; /* as how many it is drawn */
    Permutation permutation;
    int64_t allowed; /* the priorities that the keep rate and its draw leave */
    bool is_target;
    bool is_placed; /* its step, kind and part are right, whatever its arrays are */
    Chain chain;           /* that waited for it */
    double began, stop_at; /* by hr_own_now_s */
    PutEntry entry;
} Put;

/* Whether a kind's boxes and parts must be told apart within a step. */
static bool is_followed(const headrace_declaration *declared) {
    return declared->target_after || hr_has_domain(declared);
}

int64_t hr_box_at(const int64_t *origin, int axes) { return (int64_t)(XXH3_64bits(origin, (size_t)axes * 8) >> 1); }

/* As _box in producer/rank.py: what a paired put shares with its target. */
static headrace_status find_box(Put *put, int64_t given) {
    const headrace_declaration *declared = &put->kind->declared;
    put->entry.box = given ? given : put->earlier_puts;
    if (!is_followed(declared) || hr_is_matched_by_id(declared)) return HEADRACE_OK;
    if (!given) put->entry.box = hr_box_at(put->origin, hr_cut_axes(declared));
    if (!hr_has_box(put->kind, put->entry.box, put->number)) return HEADRACE_OK;
    return hr_fail(HEADRACE_BAD_ARGUMENT,
                   "Give each put of the kind '%s' in step %ld an `origin` of its own: that is how it finds "
                   "its target. If the step is being done again, %s.",
                   put->kind->name, put->entry.step, given ? "correct `repeated_step`" : "number its puts by `part`");
}

/* As Rank._heed_part in producer/rank.py. A part is kept among the boxes, as a negative number. */
static headrace_status heed_part(const Rank *rank, Put *put) {
    const headrace_declaration *declared = &put->kind->declared;
    bool is_numbered = put->part != HEADRACE_NO_PART;
    if (is_numbered && (put->part < 0 || !is_followed(declared)))
        return hr_fail(HEADRACE_BAD_ARGUMENT,
                       "Give `part` in numbers from 0, and only with `target_after` or a `domain`.");
    put->is_again = rank->has_forgotten_step && put->entry.step == rank->step;
    if (!is_numbered && (rank->gathering.box || !hr_is_matched_by_id(declared))) return HEADRACE_OK;
    put->part = MAX(0, put->part);
    if (put->is_again) return HEADRACE_OK;
    put->is_again = put->entry.step == rank->step && hr_has_box(put->kind, ~put->part, rank->budget.number);
    if (!put->is_again && put->entry.step == rank->step && put->kind->spanning.history)
        return put->is_again = hr_repeats_refused(put->kind->spanning.history, rank->step, put->part), HEADRACE_OK;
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
    if (hr_cut_axes(declared)) TRY(hr_count_pieces(&put->fields, declared, &put->entry.samples));
    else TRY(hr_count_samples(&put->fields, &put->entry.samples));
    put->room_bytes = hr_cut_axes(declared) ? hr_whole_bytes(&put->fields, declared) : hr_aligned(put->fields.bytes);
    return HEADRACE_OK;
}

/* After a no, its arrays must not be read. */
static bool is_stale(const Put *put) { return put->answer && !put->answer->is_yes; }

static headrace_status find_answer(Put *put) {
    Kind *kind = put->kind;
    if (!kind->answers.count || (put->answer = hr_answer_at(&kind->answers, put->entry.step))) return HEADRACE_OK;
    return hr_fail(HEADRACE_BAD_ARGUMENT,
                   "Ask `wants` about step %ld of the kind '%s' before its put, and at most %d steps ahead: it was "
                   "asked about other steps, so these arrays may be stale.",
                   put->entry.step, kind->name, MOST_AHEAD);
}

/* As Rank._weighing_until in producer/rank.py, where that is -inf. */
static bool will_lose_draw(const Rank *rank, const Put *put) {
    const KindDraws *draws = &put->kind->draws;
    return put->earlier_puts && !draws->is_common && draws->now.share < 1 &&
           hr_draw_put(&rank->draws, draws, put->entry.step, put->entry.box, rank->budget.puts) > draws->now.share;
}

/* Once its box is known. */
static headrace_status weigh(const Rank *rank, Put *put) {
    if (!put->kind->declared.max_weight || !put->entry.samples) return HEADRACE_OK;
    if (is_stale(put) || (rank->gathering.is_late && put->weights.given.ndim)) put->weights.given.name = NULL;
    put->room_bytes += hr_aligned(put->entry.samples);
    bool loses = will_lose_draw(rank, put), gives_way = !put->is_first && !is_followed(&put->kind->declared);
    double until = loses ? 0 : put->stop_at - (gives_way ? rank->chains.due.seconds : 0);
    TRY(hr_weigh(&put->weights, &put->fields, &put->kind->declared, put->origin, put->entry.step, put->entry.samples,
                 until));
    if (put->weights.is_unread && !loses) put->stop_at = 0;
    return HEADRACE_OK;
}

static headrace_status check_count(const Put *put) {
    if (put->entry.samples <= MAX_COUNT - put->entry.first) return HEADRACE_OK;
    return hr_fail(HEADRACE_BAD_ARGUMENT, "Put at most %d samples of a kind in a step.", MAX_COUNT);
}

static headrace_status check_origin(Put *put) {
    if (put->origin) return hr_check_origin(&put->kind->declared, put->origin, put->origin_axes);
    put->origin = put->kind->declared.origin;
    return HEADRACE_OK;
}

static headrace_status add_part(const Put *put) {
    if (put->part == HEADRACE_NO_PART) return HEADRACE_OK;
    return hr_add_box(put->kind, ~put->part, put->number, 2 * put->earlier_puts + 1);
}

/* The rest of `check`, for a kind with a domain. Its samples depend on the step and the origin, so no outline serves. */
static headrace_status check_box(Rank *rank, Put *put, const headrace_field *given, int count) {
    Kind *kind = put->kind;
    if (rank->gathering.has_no_box) return add_part(put);
    TRY(check_arrays(rank, put, true, given, count));
    TRY(check_origin(put));
    if (rank->gathering.bytes) put->fields.bytes = rank->gathering.bytes;
    TRY(hr_place_box(&put->fields, &kind->declared, put->origin, rank->settings.rank, put->entry.step,
                     &put->entry.samples));
    TRY(check_count(put));
    TRY(weigh(rank, put));
    if (put->fields.bytes) TRY(find_box(put, 0));
    if (!rank->gathering.is_late || !kind->schema) TRY(hr_learn_schema(kind, &put->fields, &rank->writer));
    if (put->fields.bytes) TRY(hr_add_box(kind, put->entry.box, put->number, 2 * put->earlier_puts));
    return add_part(put);
}

static headrace_status check(Rank *rank, Put *put, const char *name, const headrace_field *given, int count) {
    int64_t step = put->entry.step;
    if (step < 0) return hr_fail(HEADRACE_BAD_ARGUMENT, "Give a step from 0 to 2**63 - 1, not %ld.", step);
    TRY(hr_find_kind(&rank->kinds, name, &put->kind));
    Kind *kind = put->kind;
    if (kind->is_misdeclared)
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Correct the declaration of the kind '%s', which failed.", kind->name);
    if (hr_has_domain(&kind->declared)) TRY(hr_prepare_spanning(&kind->spanning, &rank->settings, kind->name));
    TRY(heed_part(rank, put));
    put->is_placed = true;
    TRY(find_answer(put));
    if (kind->declared.max_weight) TRY(hr_split_weight(&put->weights, &given, &count));
    put->is_first = put->is_again || rank->step != step;
    const Budget *budget = &rank->budget;
    bool is_fresh = put->is_first && rank->step != NO_STEP; /* opening counts towards the first step */
    put->number = budget->number + is_fresh;
    if (kind->draws.put_in == put->number + 1) {
        put->earlier_puts = kind->draws.asked.puts;
        put->entry.first = (int32_t)kind->draws.asked.samples;
    }
    put->began = rank->stopwatch.since - rank->stopwatch.excused_s;
    double spare_s = (is_fresh ? budget->deadline_s : hr_spare_s(budget)) - rank->gathering.spent_s;
    put->stop_at = rank->gathering.is_late ? 0 : put->began + spare_s;
    if (hr_has_domain(&kind->declared)) return check_box(rank, put, given, count);
    /* Any number of puts may copy nothing, so those of one outline are checked once. */
    bool is_likely_dropped = put->earlier_puts >= FIRST_PUTS && (kind->draws.now.share < 1 || spare_s <= 0 ||
                                                                 hr_slots_for_puts(&rank->writer) < 2);
    is_likely_dropped &= !kind->declared.max_weight; /* whose weights need the arrays' sizes */
    uint64_t hash = is_likely_dropped && !rank->gathering.is_late ? hr_outline_hash(given, count) : 0;
    Outline *outline = &kind->outlines[hash % OUTLINES];
    bool is_known = hash && outline->hash == hash;
    const headrace_declaration *declared = &kind->declared;
    if (is_known) {
        put->entry.samples = outline->samples;
        put->fields.bytes = outline->bytes;
        put->room_bytes = outline->room_bytes;
    } else {
        TRY(check_arrays(rank, put, name, given, count));
    }
    TRY(check_origin(put));
    TRY(check_count(put));
    if (!kind->schema && put->entry.samples) TRY(hr_check_axes(&put->fields, declared));
    if (rank->gathering.bytes) put->fields.bytes = rank->gathering.bytes;
    TRY(find_box(put, rank->gathering.box));
    TRY(weigh(rank, put));
    if (!is_known && (!rank->gathering.is_late || !kind->schema))
        TRY(hr_learn_schema(kind, &put->fields, &rank->writer));
    if (hash) *outline = (Outline){hash, put->entry.samples, put->fields.bytes, put->room_bytes};
    if (!declared->target_after) return HEADRACE_OK;
    TRY(hr_add_box(kind, put->entry.box, put->number, 2 * put->earlier_puts));
    return add_part(put);
}

void hr_heed_share(Rank *rank) {
    hr_limit(&rank->writer, hr_most_bytes(&rank->share, &rank->settings, &rank->writer));
    /* As burst_bytes in producer/share.py. */
    int64_t most = rank->writer.most_bytes;
    bool is_stated = rank->settings.has_ring_mb || rank->settings.memory_bytes;
    hr_grow(&rank->writer, is_stated ? most : MAX(MIN_CAPACITY_BYTES, most / UNASKED_PART));
}

static headrace_status begin_step(Rank *rank, const Put *put) {
    hr_heed_share(rank);
    if (put->is_again || put->entry.step < rank->step) {
        TRY(hr_new_incarnation(&rank->writer));
        hr_reset_chains(&rank->chains);
    }
    if (rank->step != NO_STEP) {
        hr_end_draws_step(&rank->draws, &rank->budget, &rank->writer);
        hr_next_budget(&rank->budget);
        rank->off_core = (OffCore){0};
    }
    rank->step = put->entry.step;
    rank->has_forgotten_step = false;
    rank->step_bytes = rank->looks_left = rank->counted_domains = 0;
    hr_begin_chains_step(&rank->chains, rank->step, rank->budget.number);
    return HEADRACE_OK;
}

static void reclaim(Rank *rank) {
    Writer *writer = &rank->writer;
    if (rank->budget.puts > FIRST_PUTS && rank->looks_left <= 0) return;
    int64_t releases = writer->releases, looks = writer->live_count;
    hr_reclaim(writer);
    if (rank->budget.puts > FIRST_PUTS && releases != writer->releases) rank->looks_left -= looks;
}

/* As ends_tally in producer/rank.py. */
static bool ends_tally(const Put *put) { return !put->earlier_puts && hr_is_matched_by_id(&put->kind->declared); }

static Size size_of(const Put *put) {
    return (Size){put->entry.samples, put->fields.bytes, put->room_bytes,
                  hr_mean_share(&put->weights, put->entry.samples, put->entry.keep_share)};
}

/* These two make a put's draws, for the keep rate and for the kind's share. They return what it asks for. */
static Size draw_alone(Rank *rank, Put *put) {
    PutEntry *entry = &put->entry;
    const KindDraws *draws = &put->kind->draws;
    put->pieces = hr_pieces(&rank->draws, draws, size_of(put), &rank->writer);
    int64_t won = put->pieces;
    double expected = (double)put->pieces * draws->now.share;
    entry->odds = (float)(MIN(1, expected) * (1 - rank->gathering.late_part));
    if (draws->now.share < 1)
        won = (int64_t)(expected + 1 - hr_draw_put(&rank->draws, draws, entry->step, entry->box, rank->budget.puts));
    if (draws->span) {
        put->chain = hr_take_chain(&rank->chains, (Box){put->kind, entry->box}, !entry->samples);
        bool is_awaited_whole = rank->budget.number && put->kind->awaited_whole_in == rank->budget.number;
        put->is_target = put->chain.steps_left > 0 || is_awaited_whole;
    }
    if (won || put->is_target || !rank->draws.is_crowded || ends_tally(put))
        put->permutation = hr_draw(rank->settings.seed, rank->settings.rank, entry, put->kind->name);
    if (!put->answer || put->answer->passes)
        entry->wanted = hr_kept(&put->weights, entry->samples, entry->keep_share, entry->gate, put->permutation.dither);
    entry->cut_reason = draws->now.reason;
    put->allowed = (entry->wanted * won + put->pieces - 1) / put->pieces;
    return size_of(put);
}

static Size draw_in_common(Rank *rank, Put *put) {
    const Settings *settings = &rank->settings;
    Kind *kind = put->kind;
    Size size = size_of(put);
    put->pieces = 1;
    put->is_target = true; /* any box may be another rank's, so none gives way to the other kinds' targets */
    put->permutation = hr_draw(settings->seed, settings->rank, &put->entry, kind->name);
    double draw = hr_common_draw(settings->seed, hr_member(settings), kind->name, put->entry.step);
    if (hr_decide(&kind->spanning, &kind->draws, &kind->declared, &rank->writer, draw, put->permutation.dither,
                  &put->weights, put->part, &put->entry, &size.keep_share))
        put->allowed = put->entry.wanted;
    if (is_stale(put)) put->allowed = put->entry.wanted = 0;
    return size;
}

static double keep_share_of(Rank *rank, const Kind *kind) {
    double keep_share = hr_keep_rate(&rank->writer) * hr_weight(&rank->settings, kind->name);
    return MIN(1, keep_share);
}

void hr_expect_bytes(Rank *rank, int64_t bytes) {
    rank->step_bytes = MIN(MAX_PUT_BYTES, rank->step_bytes + bytes);
    /* Twice what waits for a target, since the gaps between large pieces are of no use. */
    hr_grow(&rank->writer, STEPS_OF_ROOM * rank->step_bytes + 2 * rank->chains.held.bytes);
}

/* Adds a put to its step, and makes its draws. */
static void enter(Rank *rank, Put *put) {
    Writer *writer = &rank->writer;
    PutEntry *entry = &put->entry;
    KindDraws *draws = &put->kind->draws;
    rank->budget.spent_s += rank->gathering.spent_s;
    rank->budget.excused_s += rank->gathering.excused_s;
    rank->looks_left += LOOKS_A_PUT;
    hr_expect_bytes(rank, put->fields.bytes);
    if (rank->budget.puts < FIRST_PUTS) reclaim(rank);
    if (!put->earlier_puts) hr_begin_kind(&rank->draws, draws, &put->kind->declared, &rank->budget, writer);
    entry->incarnation = writer->incarnation;
    entry->bytes = put->fields.bytes;
    entry->name_at = (int32_t)put->kind->name_at;
    bool is_fixed = put->answer && put->answer->is_fixed;
    entry->keep_share = is_fixed ? put->answer->keep_share : keep_share_of(rank, put->kind);
    entry->gate = is_fixed ? put->answer->gate : 1;
    if (put->answer) put->answer->incarnation = entry->incarnation, put->answer->is_used = true;

    Size size = draws->is_common ? draw_in_common(rank, put) : draw_alone(rank, put);
    rank->budget.puts++;
    draws->asked.puts++;
    draws->asked.samples += entry->samples;
    draws->asked.slots++;
    /* What was never gathered shows no need, and to keep some for it would starve the rest. */
    if (!rank->gathering.is_late && hr_may_fit(draws, size, writer)) hr_ask(draws, size, put->pieces);
    double spare_s = hr_spare_s(&rank->budget) - (put->is_target ? 0 : rank->chains.due.seconds);
    put->stop_at = spare_s > 0 ? MIN(put->stop_at, put->began + spare_s) : 0;
}

/* If there is none, it is only counted. The step's targets have theirs first. */
static bool find_slot(Rank *rank, const Put *put, bool is_copied) {
    Writer *writer = &rank->writer;
    bool is_crowded = rank->draws.is_crowded;
    if (is_crowded && !is_copied && !ends_tally(put)) return hr_catch_up(writer, false);
    int64_t needed = put->is_target ? 2 : 2 + (2 + is_crowded) * rank->chains.due.puts;
    if (hr_slots_for_puts(writer) < needed + 2) reclaim(rank);
    return hr_catch_up(writer, hr_slots_for_puts(writer) >= needed);
}

static int64_t room_beside_targets(Rank *rank, int64_t bytes) {
    const Extents *extents = &rank->writer.extents;
    if (extents->in_use + rank->chains.due.bytes + bytes > extents->capacity) reclaim(rank);
    return extents->capacity - extents->in_use - rank->chains.due.bytes;
}

/* For a put that no chain waits for. If it begins one, two steps must fit now, and all later. */
static bool has_room(Rank *rank, const Put *put) {
    int64_t bytes = put->room_bytes, most = rank->writer.most_bytes;
    if (rank->chains.due.puts && !put->is_target && room_beside_targets(rank, bytes) < bytes) return false;
    if (!put->kind->draws.span) return true;
    /* Not this step's other kinds, or a window that is put after them would never start. */
    if (rank->draws.room.held + 2 * bytes > most) {
        reclaim(rank);
        if (rank->writer.extents.in_use + 2 * bytes > most) return false;
    }
    return hr_has_room_for_chain(&rank->chains, put->kind, bytes, most);
}

/* This and the next return the bytes that they copied, also in vain. */
static double copy_whole(Rank *rank, Put *put) {
    Writer *writer = &rank->writer;
    int64_t keep = put->allowed, bytes = put->room_bytes;
    bool is_paired = put->kind->draws.span;
    if (keep && !put->chain.steps_left && !has_room(rank, put)) {
        keep = 0;
        put->entry.cut_reason = CUT_RING_FULL;
    }
    if (!keep && !put->is_target) return 0;
    /* In the middle of a small ring, it could leave no gap for its target on either side. */
    writer->takes_last = is_paired && !put->is_target && bytes > writer->most_bytes / FEW_COPIES;
    double done = hr_copy_whole(writer, &put->fields, &put->kind->declared, put->origin, &put->weights,
                                &put->entry, keep, put->stop_at);
    writer->takes_last = false;
    if (writer->chunk_count && is_paired)
        hr_extend_chain(&rank->chains, put->chain, bytes, hr_own_now_s() - put->began, keep);
    return done * (double)bytes;
}

/* As BoxCopier.copy in producer/spanning.py. */
static double copy_box(Rank *rank, Put *put, bool is_stopped) {
    Writer *writer = &rank->writer;
    const Kind *kind = put->kind;
    double done = 0;
    if (!put->fields.bytes) return 0;
    if (!is_stopped && !is_stale(put) && kind->spanning.is_awaited) {
        bool may_fit = hr_may_fit(&kind->draws, size_of(put), writer);
        if (may_fit && put->stop_at) {
            int64_t bytes = put->room_bytes, span = kind->draws.later_steps * kind->declared.target_after;
            int64_t recent = hr_add_to_spell(&rank->spells, put->entry.step, span, bytes, put->entry.put_at);
            hr_grow(writer, MIN(2 * writer->extents.in_use + STEPS_OF_ROOM * bytes, recent + bytes));
            done = hr_copy_whole(writer, &put->fields, &kind->declared, put->origin, &put->weights, &put->entry,
                                 put->allowed, put->stop_at);
            hr_finish_copying();
        } else {
            put->entry.cut_reason = may_fit ? CUT_DEADLINE : CUT_RING_FULL;
        }
        rank->draws.was_cut |= may_fit && !writer->chunk_count && !rank->gathering.is_late;
    }
    if (!writer->chunk_count) hr_copy_placing(writer, &put->fields, &kind->declared, put->origin);
    return done * (double)put->room_bytes;
}

static double copy_rows(Rank *rank, Put *put) {
    PutEntry *entry = &put->entry;
    int64_t most = put->allowed, lost_for = entry->cut_reason;
    if (rank->chains.due.puts)
        most = MIN(most, (int64_t)((__int128)entry->samples * room_beside_targets(rank, put->room_bytes) / put->room_bytes));
    hr_copy_samples(&rank->writer, &put->fields, &put->permutation, entry, most, put->stop_at);
    if (entry->kept == put->allowed) entry->cut_reason = lost_for;
    return (double)put->room_bytes * (double)entry->kept / (double)entry->samples;
}

/* As much as its draw, the time and the room allow. */
static double copy(Rank *rank, Put *put, const headrace_field *given, int count) {
    const headrace_declaration *declared = &put->kind->declared;
    int64_t samples;
    /* If only its outline was looked at, then they are right, but there may be no memory to list them. */
    bool is_listed = put->fields.list ||
                     !(hr_check_fields(&put->fields, given, count, put->stop_at) ||
                       (hr_cut_axes(declared) ? hr_count_pieces(&put->fields, declared, &samples)
                                              : hr_count_samples(&put->fields, &samples)));
    if (!is_listed) {
        put->entry.cut_reason = CUT_RING_FULL;
        return 0;
    }
    double bytes = hr_cut_axes(declared) ? copy_whole(rank, put) : copy_rows(rank, put);
    hr_finish_copying();
    return bytes;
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

static int64_t bit_of(const Kind *kind) { return INT64_C(1) << XXH3_64bits(kind->name, strlen(kind->name)) % 63; }

static void tally(Rank *rank, const Kind *kind, headrace_receipt *receipt) {
    Writer *writer = &rank->writer;
    bool has_ids = receipt->offered && hr_is_matched_by_id(&kind->declared);
    if (hr_has_domain(&kind->declared)) rank->counted_domains |= bit_of(kind);
    hr_tally(writer, receipt->step, receipt->offered, rank->counted_domains | (has_ids ? bit_of(kind) : 0));
    receipt->serial = -writer->tallied.serial; /* negated, as no entry's is */
    receipt->slot = writer->tallied.samples;
}

/* Spends the put's time. */
static void charge(Rank *rank, Put *put, double copied_bytes) {
    Budget *budget = &rank->budget;
    double own_s = hr_lap(&rank->stopwatch, &budget->excused_s);
    budget->spent_s += own_s;
    if (copied_bytes) {
        put->kind->draws.asked.work_done += MAX(copied_bytes, PIECE_BYTES);
        put->kind->draws.asked.copying_s += own_s;
    }
    if ((rank->was_brief = !copied_bytes && budget->puts > FIRST_PUTS && put->earlier_puts)) {
        budget->brief_puts++;
        budget->brief_s += own_s;
    }
    put->entry.blocked_ms = (budget->spent_s + budget->excused_s) * 1e3;
    hr_add_off_core(&rank->off_core);
    put->entry.excused_ms = MIN(rank->off_core.waited_s, budget->excused_s) * 1e3;
}

static headrace_receipt carry_out(Rank *rank, Put *put, const headrace_field *given, int count) {
    Writer *writer = &rank->writer;
    PutEntry *entry = &put->entry;
    enter(rank, put);
    double copied_bytes = 0;
    bool is_common = put->kind->draws.is_common, is_stopped = load(&writer->ring->header.stopped);
    bool asks = !is_stale(put) && (put->allowed || (put->is_target && entry->samples)), is_late = !put->stop_at;
    bool has_slot = find_slot(rank, put, is_common || (asks && !is_late));
    if (asks && is_late && !is_common) entry->cut_reason = CUT_DEADLINE;
    if (!has_slot) {
        entry->wanted = entry->samples;
        entry->cut_reason = CUT_RING_FULL;
        rank->draws.was_cut |= is_common && entry->bytes && put->kind->spanning.is_awaited;
    } else if (is_stopped) {
        put->allowed = 0;
        entry->wanted = entry->samples;
        entry->cut_reason = CUT_RUN_ENDED;
    } else if (asks && !is_late && !is_common) {
        copied_bytes = copy(rank, put, given, count);
    }
    if (has_slot && is_common) copied_bytes = copy_box(rank, put, is_stopped);
    if (entry->kept < put->allowed && !rank->gathering.is_late && hr_may_fit(&put->kind->draws, size_of(put), writer))
        rank->draws.was_cut = true;
    if (!put->allowed && !is_common) entry->odds = 0;
    charge(rank, put, copied_bytes);

    headrace_receipt receipt = make_receipt(rank->settings.rank, entry, &put->permutation);
    if (has_slot) {
        rank->draws.slots.taken += writer->chunk_count;
        for (int i = 0; i < writer->chunk_count; i++) rank->draws.room.taken += hr_aligned(writer->chunks[i].bytes);
        receipt.slot = hr_publish_put(writer, *entry);
        receipt.serial = writer->serial;
    } else {
        tally(rank, put->kind, &receipt);
    }
    return receipt;
}

static void note_refusal(const Rank *rank, const Put *put) {
    const Spanning *kind = &put->kind->spanning;
    bool has_put = kind->incarnation == rank->writer.incarnation && kind->step == put->entry.step;
    if (kind->history) hr_note_refusal(kind->history, put->entry.step, put->part, put->is_again || !has_put);
}

headrace_status hr_put(Rank *rank, int64_t step, const char *kind, int64_t part, const int64_t *origin,
                       int origin_axes, const headrace_field *fields, int field_count, headrace_receipt *receipt) {
    Put put = {.part = part,
               .origin = origin,
               .origin_axes = origin_axes,
               .permutation = {.stride = 1},
               .entry = {.step = step, .put_at = hr_start(&rank->stopwatch)}};
    headrace_status status = check(rank, &put, kind, fields, field_count);
    if (!status && put.is_first) status = begin_step(rank, &put);
    if (!status) *receipt = carry_out(rank, &put, fields, field_count);
    if (status && put.is_placed) note_refusal(rank, &put);
    if (status) hr_forget_unused_kind(&rank->kinds);
    free(put.fields.list);
    free(put.weights.others);
    free(put.weights.classes);
    rank->gathering = (Gathering){0};
    return status;
}

headrace_status hr_wants(Rank *rank, int64_t step, const char *name, bool *wants) {
    Kind *kind;
    if (step < 0) return hr_fail(HEADRACE_BAD_ARGUMENT, "Give a step from 0 to 2**63 - 1, not %ld.", step);
    TRY(hr_find_kind(&rank->kinds, name, &kind));
    Answers *answers = &kind->answers;
    const Answer *old = hr_answer_at(answers, step);
    /* The same question gets the same answer until the rank rewinds, or has put that step and left it. */
    if (old && old->incarnation == rank->writer.incarnation && (step == rank->step || !old->is_used)) {
        *wants = old->is_yes;
        return HEADRACE_OK;
    }
    if (!answers->count) answers->unasked_after = MIN(INT64_MAX - 1, rank->step) + 1;
    Answer answer = {.step = step, .gate = 1};
    if (load(&rank->writer.ring->header.stopped)) {
        answer.is_fixed = true;
    } else if (kind->schema) {
        const Settings *settings = &rank->settings;
        double draw = hr_has_domain(&kind->declared)
                          ? hr_common_draw(settings->seed, hr_member(settings), kind->name, step)
                          : hr_common_draw(rank->draws.seed, rank->asked++, "", 0);
        answer = hr_answer(answers, step, &kind->declared, keep_share_of(rank, kind), draw);
    } else {
        answer.is_yes = answer.passes = true;
        answers->unasked_after = MIN(INT64_MAX - 1, step) + 1;
    }
    answer.incarnation = rank->writer.incarnation;
    hr_remember(answers, answer);
    *wants = answer.is_yes;
    return HEADRACE_OK;
}
