#include "chains.h"

#include <string.h>
#include <xxhash.h>

static void add(Amount *amount, const Chain *chain, int64_t steps) {
    amount->puts += steps;
    amount->bytes += steps * chain->bytes;
    amount->seconds += (double)steps * chain->took_s;
}

static int64_t targets_of(const Chain *chain) { return chain->box.kind->draws.later_steps; }

static bool is_by_id(const Chain *chain) { return chain->box.kind->draws.is_one_piece; }

/* Where the box is in `waiting`, or would go. */
static int16_t *place_of(Chains *chains, Box box) {
    for (uint64_t at = XXH3_64bits_withSeed(&box.number, sizeof box.number, box.kind->draws.number);; at++) {
        int16_t *place = &chains->waiting[at & chains->mask];
        if (!*place) return place;
        Box there = chains->list[*place - 1].box;
        if (there.kind == box.kind && there.number == box.number) return place;
    }
}

void hr_reset_chains(Chains *chains) {
    chains->count = 0;
    chains->held = (Amount){0};
}

void hr_begin_chains_step(Chains *chains, int64_t step, int64_t number) {
    for (chains->mask = 1; chains->mask + 1 < 2 * (uint64_t)chains->count;) chains->mask = 2 * chains->mask + 1;
    memset(chains->waiting, 0, (chains->mask + 1) * sizeof *chains->waiting);
    chains->due = (Amount){0};
    int left = 0;
    for (Chain *chain = chains->list; chain < chains->list + chains->count; chain++) {
        if (!chain->steps_left) continue;
        /* Its box has gone, but its rows may be in others. */
        for (int64_t after = chain->box.kind->declared.target_after;
             is_by_id(chain) && chain->due < MIN(step, INT64_MAX - after) && chain->steps_left > 1; chain->steps_left--)
            chain->due += after;
        if (chain->due < step) {
            add(&chains->held, chain, -targets_of(chain));
            continue;
        }
        chains->list[left++] = *chain;
        if (chain->due > step) continue;
        add(&chains->due, chain, 1);
        *place_of(chains, chain->box) = (int16_t)left;
        if (is_by_id(chain)) chain->box.kind->awaited_whole_in = number;
    }
    chains->count = left;
    chains->step = step;
    chains->arriving = chains->due;
}

bool hr_awaits(Chains *chains, Box box) {
    int place = *place_of(chains, box);
    return place && chains->list[place - 1].steps_left;
}

Chain hr_take_chain(Chains *chains, Box box, bool is_empty) {
    int place = *place_of(chains, box);
    if (!place || !chains->list[place - 1].steps_left) return (Chain){.box = box};
    Chain chain = chains->list[place - 1];
    add(&chains->due, &chain, -1);
    if (is_empty && is_by_id(&chain)) return (Chain){.box = box}; /* as if its box had gone */
    chains->list[place - 1].steps_left = 0;
    add(&chains->held, &chain, -targets_of(&chain));
    return chain;
}

bool hr_has_room_for_chain(const Chains *chains, const Kind *kind, int64_t bytes, int64_t ring_bytes) {
    int64_t steps = kind->draws.later_steps + 1;
    return bytes <= (ring_bytes - chains->held.bytes - chains->arriving.bytes) / steps &&
           chains->held.puts + chains->arriving.puts + steps <= (RING_SLOTS - 1) / 2; /* and a tally */
}

void hr_extend_chain(Chains *chains, Chain chain, int64_t bytes, double took_s, bool kept) {
    int64_t after = chain.box.kind->declared.target_after;
    bool is_new = !chain.steps_left;
    chain.steps_left = kept ? targets_of(&chain) : chain.steps_left - 1;
    if (chain.steps_left < 1 || chains->step > INT64_MAX - after) return;
    if (chains->count == SLOTS) return; /* the ring cannot hold so many */
    chain.due = chains->step + after;
    chain.bytes = bytes;
    chain.took_s = took_s;
    chains->list[chains->count++] = chain;
    add(&chains->held, &chain, targets_of(&chain));
    if (is_new) add(&chains->arriving, &chain, 1);
}
