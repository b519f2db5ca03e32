#include "chains.h"

#include <xxhash.h>

#include "whole.h"

static int64_t cost_of(const Chains *chains, int64_t bytes) { return MAX(bytes, chains->least_cost); }

static bool same(Box one, Box other) { return one.kind == other.kind && one.number == other.number; }

static void count(Chains *chains, const Chain *chain, int sign) {
    chains->bytes += sign * chain->targets * chain->bytes;
    chains->cost_held += sign * chain->targets * cost_of(chains, chain->bytes);
}

static double draw(Chains *chains) {
    chains->random = XXH3_64bits(&chains->random, sizeof chains->random);
    return (double)(chains->random >> 11) / 0x1p53;
}

static void resize(Chains *chains, int64_t ring_bytes) {
    chains->ring_bytes = ring_bytes;
    chains->least_cost = ring_bytes / ((SLOTS - SPARE_SLOTS) / 2);
    chains->bytes = chains->cost_held = chains->arriving = chains->most_arriving = 0;
    for (const Chain *chain = chains->list; chain < chains->list + chains->count; chain++)
        if (chain->steps_left) count(chains, chain, +1);
}

void hr_reset_chains(Chains *chains, const Writer *writer) {
    chains->count = 0;
    chains->puts = 0;
    resize(chains, writer->most_bytes);
    chains->refused = (Refusals){0};
    chains->random = (uint64_t)writer->incarnation;
}

/* How many more such chains would fit: beside the largest step so far, and beside this one with them. */
static int64_t places_for(const Chains *chains, int64_t cost, int64_t targets) {
    int64_t left = chains->ring_bytes - chains->promised;
    int64_t beside_largest = (left - chains->most_arriving) / (targets * cost);
    int64_t beside_this = (left - chains->arriving) / ((targets + 1) * cost);
    return MAX(0, MIN(beside_largest, beside_this));
}

bool hr_needs_step(const Chain *chain, int64_t step) {
    int64_t passed = step - chain->due, after = chain->by_id_after;
    if (!chain->steps_left || passed < 0) return false;
    return after ? !(passed % after) && passed / after < chain->steps_left : !passed;
}

void hr_begin_chains_step(Chains *chains, int64_t step, int64_t ring_bytes) {
    if (ring_bytes != chains->ring_bytes) resize(chains, ring_bytes);
    int64_t arriving = 0;
    int waiting = 0, due_now = 0;
    for (Chain *chain = chains->list; chain < chains->list + chains->count; chain++) {
        if (!chain->steps_left) continue;
        /* Its box has gone, but its rows may be in others. */
        for (int64_t after = chain->by_id_after;
             after && chain->due < MIN(step, INT64_MAX - after) && chain->steps_left > 1; chain->steps_left--)
            chain->due += after;
        if (chain->due == step) arriving += cost_of(chains, chain->bytes);
        due_now += chain->due == step;
        if (chain->due < step) count(chains, chain, -1);
        else chains->list[waiting++] = *chain;
    }
    chains->count = waiting;
    chains->due = due_now;
    chains->next = 0;
    chains->step = step;
    chains->most_arriving = waiting ? MAX(chains->most_arriving, chains->arriving) : 0;
    chains->arriving = arriving;
    chains->promised = chains->cost_held;
    chains->rivals = chains->puts - due_now;
    chains->puts = 0;
    chains->crowded_out = chains->refused;
    chains->refused = (Refusals){0};
}

Chain hr_take_chain(Chains *chains, Box box, bool is_empty) {
    for (int looked = 0, at = chains->next; looked < chains->count; looked++, at++) {
        if (at >= chains->count) at = 0;
        Chain *listed = &chains->list[at];
        if (!same(listed->box, box) || listed->due != chains->step || !listed->steps_left) continue;
        if (is_empty && listed->by_id_after) break; /* as if its box had gone */
        Chain chain = *listed;
        listed->steps_left = 0;
        chains->next = at + 1;
        chains->puts++;
        chains->due--;
        count(chains, &chain, -1);
        bool others_wait = chains->crowded_out.count > same(chains->crowded_out.box, box);
        chain.ending |= others_wait && chain.length >= TURN_WINDOWS * chain.targets;
        return chain;
    }
    return (Chain){.box = box};
}

bool hr_is_awaited_whole(const Chains *chains, const struct Kind *kind) {
    for (const Chain *chain = chains->list; chain < chains->list + chains->count; chain++)
        if (chain->by_id_after && chain->box.kind == kind && chain->due == chains->step) return true;
    return false;
}

bool hr_admit_chain(Chains *chains, Box box, const headrace_declaration *declared, int64_t bytes,
                    bool fits_now) {
    int64_t cost = cost_of(chains, bytes), targets = MAX(1, declared->targets);
    if (cost > chains->ring_bytes / (targets + 1)) return false; /* taking turns would not help it */
    int64_t places = fits_now ? places_for(chains, cost, targets) : 0;
    int64_t rivals = MAX(1, chains->rivals);
    chains->rivals--;
    chains->puts++;
    /* Selection sampling: each that asks has the same chance, wherever it comes in the step. */
    if (draw(chains) * (double)rivals >= (double)places) {
        chains->refused = (Refusals){chains->refused.count + 1, box};
        return false;
    }
    chains->promised += targets * cost;
    chains->arriving += cost;
    return true;
}

void hr_extend_chain(Chains *chains, Chain chain, const headrace_declaration *declared, int64_t bytes,
                     bool kept) {
    chain.targets = MAX(1, declared->targets);
    chain.steps_left = kept ? chain.targets : chain.steps_left - 1;
    if (chain.steps_left < 1 || chains->step > INT64_MAX - declared->target_after) return;
    if (chains->count == SLOTS) return; /* the ring cannot hold so many */
    chain.due = chains->step + declared->target_after;
    chain.by_id_after = hr_is_matched_by_id(declared) ? declared->target_after : 0;
    chain.bytes = bytes;
    chain.length++;
    chains->list[chains->count++] = chain;
    count(chains, &chain, +1);
}
