#include "draws.h"

#include <xxhash.h>

#include "domain.h"
#include "whole.h"

#define TIME_FILL 0.8
#define RING_FILL 0.9
#define MOST_ASIDE (63.0 / 64)
#define LEAST_SUPPLY 0.125
#define PAIRED_TURN 2.62
#define GOLDEN UINT64_C(0x9E3779B97F4A7C15)
#define SILVER UINT64_C(0x6A09E667F3BCC909)
enum { SPANS = 4, ONE_PIECE_SPANS = 2, EVEN_STRETCHES = 8, FEW_PIECES = 8, LEAST_PIECES = 16 };

static uint64_t spans_of(const KindDraws *kind) { return kind->is_one_piece ? ONE_PIECE_SPANS : SPANS; }

static int64_t turns_of(const KindDraws *kind) { return kind->is_one_piece ? 1 : kind->asked.puts; }

static void add_need(Need *need, const KindDraws *kind, double total, double largest, int64_t later_steps) {
    *(kind->is_spared ? &need->spared : &need->others) += total;
    double *most = kind->is_whole ? &need->largest : &need->of_rows;
    *most = MAX(*most, (kind->is_one_piece ? total : largest) * (double)(1 + later_steps));
    need->waiting += total * (double)later_steps;
    if (kind->span) need->last_targets += total / (double)spans_of(kind);
    if (!kind->takes_turns) return;
    need->turns += turns_of(kind);
    need->in_turns += total * (kind->span ? PAIRED_TURN : 1);
}

/* What as many pieces take as fit the supply. */
static double whole_ones(double supply, double piece) { return (double)(int64_t)MIN(supply / piece, 0x1p62) * piece; }

static double share_of(const Need *need, const KindDraws *kind, double supply, double held, double fill) {
    double total = need->spared + need->others;
    if (!total) return 1;
    double steps = 1 + MAX(held, need->waiting) / total, own = steps * (kind->is_spared ? need->spared : need->others);
    if (!kind->is_spared) supply = MAX(supply - steps * need->spared, LEAST_SUPPLY * supply);
    double largest = MAX(need->largest, need->of_rows), aside = MIN(largest, MOST_ASIDE * supply);
    if (own <= supply) return 1;
    double for_rest = fill * (supply - aside);
    if (need->of_rows > 0 && need->of_rows < need->largest && !need->waiting)
        for_rest = MIN(for_rest, whole_ones(supply - aside, need->of_rows));
    double share = for_rest / (own - aside) / (1 + need->last_targets / total);
    if (kind->takes_turns && need->in_turns && supply < FEW_PIECES * need->largest)
        share = MIN(share, whole_ones(supply, need->largest) / (steps * need->in_turns));
    return MAX(share, MIN(1, largest / own) / SHARE_STEPS);
}

static void end_holdings_step(Holding *store, Need *need, int64_t held_before, int64_t held) {
    double total = need->spared + need->others, had = (double)(store->held + store->taken);
    store->would_hold = had ? (store->would_hold + total) * MIN(1, (double)held / had) : 0;
    if (held_before < store->taken) { /* some came back between the step's puts */
        need->spared *= (double)held_before / (double)store->taken;
        need->others *= (double)held_before / (double)store->taken;
    }
    store->held = held;
    store->taken = 0;
}

static void learn_pace(KindDraws *kind) {
    const Asked *asked = &kind->asked;
    double work_s = asked->copying_s / asked->work_done;
    bool is_in_parts = !kind->is_whole && asked->work > (double)asked->puts * PIECE_BYTES;
    if (is_in_parts && work_s >= kind->work_s && asked->copying_s <= kind->measured_s) return;
    kind->work_s = work_s;
    kind->measured_s = asked->copying_s;
}

void hr_end_draws_step(Draws *draws, const Budget *budget, Writer *writer) {
    double copying_s = 0, work_done = 0;
    for (KindDraws *kind = draws->present; kind; kind = kind->next) {
        copying_s += kind->asked.copying_s;
        work_done += kind->asked.work_done;
    }
    StepNeeds load = {.puts = budget->puts,
                 .spare_s = MAX(budget->deadline_s - budget->spent_s + copying_s, LEAST_SUPPLY * budget->deadline_s),
                 .was_cut = draws->was_cut};
    for (KindDraws *kind = draws->present; kind; kind = kind->next) {
        const Asked *asked = &kind->asked;
        if (asked->work_done) learn_pace(kind);
        double work_s = kind->work_s || !work_done ? kind->work_s : copying_s / work_done;
        double part = MAX(asked->work * work_s / load.spare_s, asked->bytes / (double)MAX(1, writer->extents.capacity));
        bool may_take_turns = kind->is_whole && (kind->span > 0) == kind->is_one_piece;
        kind->takes_turns = may_take_turns && FEW_PIECES * part > (double)turns_of(kind);
        add_need(&load.time, kind, asked->work * work_s, MAX(asked->largest, PIECE_BYTES) * work_s, 0);
        int64_t later_steps = kind->later_steps + (kind->span && kind->is_one_piece);
        add_need(&load.room, kind, asked->bytes, asked->largest, later_steps);
        add_need(&load.slots, kind, asked->slots, 2, later_steps);
    }
    int64_t in_use = writer->extents.in_use, slots = RING_SLOTS - hr_slots_for_puts(writer);
    hr_reclaim(writer);
    draws->slots.taken += writer->serial - draws->published;
    draws->published = writer->serial;
    end_holdings_step(&draws->room, &load.room, in_use, writer->extents.in_use);
    end_holdings_step(&draws->slots, &load.slots, slots, RING_SLOTS - hr_slots_for_puts(writer));
    for (; draws->present; draws->present = draws->present->next) {
        draws->present->load = load;
        draws->present->takes_turns &= load.room.turns > 1;
    }
    draws->was_cut = draws->is_crowded = false;
    draws->turn = 0;
}

/* The share of the kind's load that would fit now, and what lacks for the rest. */
static Odds fitting(Draws *draws, const KindDraws *kind, const Writer *writer, bool heeds_time) {
    const StepNeeds *load = &kind->load;
    double of_time = heeds_time && load->puts > 1 ? share_of(&load->time, kind, load->spare_s, 0, TIME_FILL) : 1;
    double of_room = share_of(&load->room, kind, (double)writer->extents.capacity, draws->room.would_hold, RING_FILL);
    double of_slots = share_of(&load->slots, kind, RING_SLOTS, draws->slots.would_hold, RING_FILL * 2 / 3);
    draws->is_crowded |= of_slots < 1 && hr_slots_for_puts(writer) < 3 * load->puts;
    double of_ring = MIN(of_room, of_slots);
    return of_time <= of_ring ? (Odds){of_time, CUT_DEADLINE} : (Odds){of_ring, CUT_RING_FULL};
}

static void forget_shortage(KindDraws *kind, int64_t easy_steps) {
    for (int at = 0; at < SHARE_STEPS; at++) kind->past[at] = (Odds){1, CUT_DEADLINE};
    kind->now = kind->past[0];
    kind->easy_steps = easy_steps;
}

void hr_begin_kind(Draws *draws, KindDraws *kind, const headrace_declaration *declared, Budget *budget,
                   const Writer *writer) {
    if (!kind->steps) {
        kind->number = draws->kinds++;
        kind->later_steps = declared->target_after ? MAX(1, declared->targets) : 0;
        kind->span = MIN(declared->target_after, INT64_MAX / SPANS / MAX(1, declared->targets)) * kind->later_steps;
        kind->is_whole = hr_cut_axes(declared);
        kind->is_spared = kind->is_common = hr_has_domain(declared);
        kind->is_one_piece = kind->is_common || hr_is_matched_by_id(declared);
        if (kind->is_common) kind->span = 0;
        forget_shortage(kind, SHARE_STEPS);
    }
    budget->expected_puts = MAX(budget->expected_puts, kind->load.puts);
    bool was_short = kind->now.share < 1;
    bool is_short = was_short || kind->load.was_cut;
    kind->wary_steps = kind->load.was_cut ? SHARE_STEPS : MAX(0, kind->wary_steps - 1);
    Odds odds = is_short || kind->wary_steps ? fitting(draws, kind, writer, is_short) : (Odds){1, CUT_DEADLINE};
    if (odds.share == 1 && was_short && kind->easy_steps >= SHARE_STEPS) forget_shortage(kind, 0);
    kind->now = kind->past[++kind->steps % SHARE_STEPS] = odds;
    for (int at = 0; at < SHARE_STEPS; at++)
        if (kind->past[at].share < kind->now.share) kind->now = kind->past[at];
    if (kind->now.share == 1) kind->easy_steps++;
    kind->turn = draws->turn;
    if (kind->takes_turns) draws->turn += (double)turns_of(kind) * kind->now.share;
    kind->asked = (Asked){0};
    kind->put_in = budget->number + 1;
    kind->next = draws->present;
    draws->present = kind;
}

double hr_draw_put(const Draws *draws, const KindDraws *kind, int64_t step, int64_t box, int64_t place) {
    double turn = kind->turn + (kind->is_one_piece ? 0 : (double)kind->asked.puts * kind->now.share);
    uint64_t shift = (kind->span ? kind->number : (uint64_t)place) * SILVER;
    if (kind->takes_turns) shift = -((uint64_t)(turn * 0x1p32) << 32);
    uint64_t point = draws->seed + (uint64_t)kind->steps * GOLDEN + shift;
    if (kind->span) {
        uint64_t name = kind->is_one_piece ? 0 : (uint64_t)box, steps = spans_of(kind) * (uint64_t)kind->span;
        uint64_t stretch = ((uint64_t)step + XXH3_64bits_withSeed(&name, sizeof name, draws->seed) % steps) / steps;
        uint64_t run = kind->is_one_piece ? 0 : stretch / EVEN_STRETCHES;
        uint64_t start = XXH3_64bits_withSeed(&name, sizeof name, draws->seed + 1 + run);
        point = start + stretch * GOLDEN + shift;
    }
    return (double)(point >> 11) / 0x1p53;
}

int64_t hr_pieces(const Draws *draws, const KindDraws *kind, Size size, const Writer *writer) {
    double piece_bytes = (double)writer->most_bytes / LEAST_PIECES;
    if (kind->is_whole || !piece_bytes) return 1;
    if (!draws->is_crowded) piece_bytes = MIN(piece_bytes, PIECE_BYTES);
    return MAX(1, (int64_t)(MIN((double)size.bytes / piece_bytes, (double)size.samples) * size.keep_share));
}

bool hr_may_fit(const KindDraws *kind, Size size, const Writer *writer) {
    if (!kind->is_whole) return size.room_bytes / MAX(1, size.samples) <= writer->most_bytes;
    return size.room_bytes <= writer->most_bytes / (1 + kind->later_steps);
}

void hr_ask(KindDraws *kind, Size size, int64_t pieces) {
    Asked *asked = &kind->asked;
    /* The odds that the keep rate has anything of it copied, and how much that is. */
    double copied = MIN(1, size.keep_share * (double)size.samples * (double)(1 + kind->later_steps));
    if (kind->is_common) copied = size.bytes ? size.keep_share : 0;
    if (!copied) return;
    double bytes = (double)size.room_bytes * (kind->is_whole ? 1 : size.keep_share / copied);
    asked->slots += copied;
    asked->bytes += copied * bytes;
    asked->work += copied * MAX(bytes, PIECE_BYTES);
    asked->largest = MAX(asked->largest, bytes / (double)pieces);
}
