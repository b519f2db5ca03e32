/* What a rank remembers of its unfinished windows, by the rules of producer/chains.py.
 *
 * A chain is a run of a box's steps, `target_after` apart, that unfinished windows link together.
 */
#pragma once
#include "kinds.h"

/* What a put shares with its targets, and with no other put of its step. */
typedef struct {
    Kind *kind;
    int64_t number;
} Box;

typedef struct {
    Box box;
    int64_t due; /* the step that it waits for */
    int64_t bytes;
    double took_s;      /* to put its last step */
    int64_t steps_left; /* that its windows still need; 0 if there is no chain */
} Chain;

typedef struct {
    int64_t puts, bytes;
    double seconds;
} Amount;

/* One incarnation's. */
typedef struct {
    Chain list[SLOTS]; /* those that were taken in this step stay in it, with no steps left */
    int count;
    int64_t step;
    int16_t waiting[2 * SLOTS]; /* a hash table of those that wait for this step: their places in `list`, plus 1 */
    uint64_t mask;              /* its size, less 1 */
    Amount held;                /* the most that they may hold between steps */
    Amount due;                 /* the targets that this step has yet to put */
    Amount arriving;            /* all of the chains' puts in this step */
} Chains;

void hr_reset_chains(Chains *chains);

/* It marks the kinds that are awaited whole with the budget's `number`. */
void hr_begin_chains_step(Chains *chains, int64_t step, int64_t number);

/* The chain that waits for this put. It ends unless it is passed to hr_extend_chain. */
Chain hr_take_chain(Chains *chains, Box box, bool is_empty);

/* For one more chain, to its end. */
bool hr_has_room_for_chain(const Chains *chains, const Kind *kind, int64_t bytes, int64_t ring_bytes);

/* A put has been copied. `kept` says whether any of its own samples was, which begins a window. */
void hr_extend_chain(Chains *chains, Chain chain, int64_t bytes, double took_s, bool kept);

/* Whether a chain waits for that box in this step. */
bool hr_awaits(Chains *chains, Box box);
