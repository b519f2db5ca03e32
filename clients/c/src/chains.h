/* What a rank remembers of its unfinished windows, by the rules of producer/chains.py.
 *
 * A chain is a run of a box's steps, `target_after` apart, that unfinished windows link together.
 */
#pragma once
#include "writer.h"

enum { TURN_WINDOWS = 8 }; /* a turn lasts for this many times K steps */

/* What a put shares with its targets, and with no other put of its step. */
typedef struct {
    const struct Kind *kind;
    int64_t number;
} Box;

typedef struct {
    Box box;
    struct Series *series; /* as which its last step was put */
    int64_t due; /* the step that it waits for */
    int64_t targets, bytes;
    int64_t steps_left; /* that its windows still need; 0 if there is no chain */
    int64_t length;     /* its steps so far */
    bool ending;        /* its turn is over, so its steps are copied only as targets */
    int64_t by_id_after; /* its `target_after` if its rows are matched by id, and else 0 */
} Chain;

typedef struct {
    int64_t count;
    Box box; /* the last one's */
} Refusals;

/* One incarnation's. Costs are bytes, but at least a put's share of the ring, so that slots count too. */
typedef struct {
    Chain list[SLOTS]; /* those that were taken in this step stay in it, with no steps left */
    int count, next;   /* puts mostly come in the same order, so a search begins after the last find */
    int64_t step, ring_bytes, least_cost;
    int64_t bytes, cost_held;        /* what the chains may come to hold between steps, and its cost */
    int64_t promised;                /* as that, but a chain that ends counts until the next step */
    int64_t arriving, most_arriving; /* the cost of the chains' puts in this step, and in any */
    int64_t puts;                    /* of this step, that are targets or ask to begin a chain */
    int64_t due;                     /* those that still wait for a put of this step */
    int64_t rivals;                  /* those that are still expected to ask, going by the last step */
    Refusals refused, crowded_out;   /* in this step, and in the last */
    uint64_t random;
} Chains;

void hr_reset_chains(Chains *chains, const Writer *writer);
void hr_begin_chains_step(Chains *chains, int64_t step, int64_t ring_bytes);

/* The chain that waits for this put. It ends unless it is passed to hr_extend_chain. */
Chain hr_take_chain(Chains *chains, Box box, bool is_empty);

/* Ask before that step begins. */
bool hr_needs_step(const Chain *chain, int64_t step);

/* Whether rows that are matched by id wait for this step, so that each of the kind's puts is a target. */
bool hr_is_awaited_whole(const Chains *chains, const struct Kind *kind);

/* Whether a put that is nobody's target may begin a chain. */
bool hr_admit_chain(Chains *chains, Box box, const headrace_declaration *declared, int64_t bytes,
                    bool fits_now);

/* A put has been copied. `kept` says whether any of its own samples was, which begins a window. */
void hr_extend_chain(Chains *chains, Chain chain, const headrace_declaration *declared, int64_t bytes,
                     bool kept);
