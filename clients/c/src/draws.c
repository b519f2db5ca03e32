#include "draws.h"

#include <xxhash.h>

#include "domain.h"
#include "whole.h"

#define TIME_FILL 0.8
#define RING_FILL 0.9
#define MOST_ASIDE (63.0 / 64)
#define LEAST_SUPPLY 0.125
#define GOLDEN UINT64_C(0x9E3779B97F4A7C15)
#define SILVER UINT64_C(0x6A09E667F3BCC909)
enum { SPANS = 4, EVEN_STRETCHES = 8, LEAST_PIECES = 16 };

static void add_need(Need *need, const KindDraws *kind, double total, double largest, int64_t later_steps) {
    *(kind->is_spared ? &need->spared : &need->others) += total;
    need->largest = MAX(need->largest, (kind->is_one_piece ? total : largest) * (double)(1 + later_steps));
    need->waiting += total * (double)later_steps;
}

static double share_of(const Need *need, const KindDraws *kind, double supply, double held, double fill) {
    double total = need->spared + need->others;
    if (!total) return 1;
    double steps = 1 + MAX(held, need->waiting) / total, own = steps * (kind->is_spared ? need->spared : need->others);
    if (!kind->is_spared) supply = MAX(supply - steps * need->spared, LEAST_SUPPLY * supply);
    double aside = MIN(need->largest, MOST_ASIDE * supply);
    if (own <= supply) return 1;
    return MAX(fill * (supply - aside) / (own - aside), MIN(1, need->largest / own) / SHARE_STEPS);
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
        if (asked->work_done) kind->work_s = asked->copying_s / asked->work_done;
        double work_s = kind->work_s || !work_done ? kind->work_s : copying_s / work_done;
        add_need(&load.time, kind, asked->work * work_s, MAX(asked->largest, PIECE_BYTES) * work_s, 0);
        add_need(&load.room, kind, asked->bytes, asked->largest, kind->later_steps);
        add_need(&load.slots, kind, asked->slots, 2, kind->later_steps);
    }
    int64_t in_use = writer->extents.in_use, slots = RING_SLOTS - hr_slots_for_puts(writer);
    hr_reclaim(writer);
    draws->slots.taken += writer->serial - draws->published;
    draws->published = writer->serial;
    end_holdings_step(&draws->room, &load.room, in_use, writer->extents.in_use);
    end_holdings_step(&draws->slots, &load.slots, slots, RING_SLOTS - hr_slots_for_puts(writer));
    for (; draws->present; draws->present = draws->present->next) draws->present->load = load;
    draws->was_cut = draws->is_crowded = false;
}

/* The share of the kind's load that would fit now, and what lacks for the rest. */
static Odds fitting(Draws *draws, const KindDraws *kind, const Writer *writer) {
    const StepNeeds *load = &kind->load;
    double of_time = load->puts > 1 ? share_of(&load->time, kind, load->spare_s, 0, TIME_FILL) : 1;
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
    Odds odds = was_short || kind->load.was_cut ? fitting(draws, kind, writer) : (Odds){1, CUT_DEADLINE};
    if (odds.share == 1 && was_short && kind->easy_steps >= SHARE_STEPS) forget_shortage(kind, 0);
    kind->now = kind->past[++kind->steps % SHARE_STEPS] = odds;
    for (int at = 0; at < SHARE_STEPS; at++)
        if (kind->past[at].share < kind->now.share) kind->now = kind->past[at];
    if (kind->now.share == 1) kind->easy_steps++;
    else if (kind->span) kind->now.share *= (double)SPANS / (SPANS + 1);
    kind->asked = (Asked){0};
    kind->put_in = budget->number + 1;
    kind->next = draws->present;
    draws->present = kind;
}

double hr_draw_put(const Draws *draws, const KindDraws *kind, int64_t step, int64_t box, int64_t place) {
    uint64_t point = draws->seed + (uint64_t)kind->steps * GOLDEN + (uint64_t)place * SILVER;
    if (kind->span) {
        uint64_t name = kind->is_one_piece ? 0 : (uint64_t)box, steps = SPANS * (uint64_t)kind->span;
        uint64_t stretch = ((uint64_t)step + XXH3_64bits_withSeed(&name, sizeof name, draws->seed) % steps) / steps;
        uint64_t start = XXH3_64bits_withSeed(&name, sizeof name, draws->seed + 1 + stretch / EVEN_STRETCHES);
        point = start + stretch * GOLDEN + kind->number * SILVER;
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
