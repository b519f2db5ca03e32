/* Which puts a rank copies, when it has too little time, room or slots for all. producer/draws.py has the rules,
 * and says what each field is. */
#pragma once
#include "budget.h"
#include "writer.h"

enum { SHARE_STEPS = 8, PIECE_BYTES = 64 << 10, RING_SLOTS = SLOTS - SPARE_SLOTS };

/* What a step would have taken of time, of room or of slots, had all of it been copied. */
typedef struct {
    double spared, others, largest, of_rows, waiting, last_targets, in_turns;
    int64_t turns;
} Need;

typedef struct {
    Need time, room, slots;
    int64_t puts; /* 0 if there has been no such step */
    double spare_s;
    bool was_cut;
} StepNeeds;

/* The ring's room, or its slots. */
typedef struct {
    int64_t held, taken;
    double would_hold;
} Holding;

typedef struct {
    double share;
    int reason; /* for what loses its draw */
} Odds;

/* A kind's puts so far in its latest step. */
typedef struct {
    int64_t puts, samples;
    double bytes, largest, slots, work, work_done, copying_s;
} Asked;

typedef struct KindDraws {
    struct KindDraws *next; /* of those that the present step has had */
    int64_t put_in;         /* the number of the latest budget in which it was put, plus 1 */
    uint64_t number;
    int64_t later_steps, span;
    bool is_whole, is_one_piece, is_spared, is_common, takes_turns;
    Odds now, past[SHARE_STEPS];
    int64_t steps, wary_steps, easy_steps;
    StepNeeds load;
    double work_s, measured_s, turn;
    Asked asked;
} KindDraws;

typedef struct {
    uint64_t seed, kinds;
    KindDraws *present;
    Holding room, slots;
    int64_t published; /* as this step began */
    double turn;
    bool was_cut, is_crowded;
} Draws;

/* What the draws need to know of a put. */
typedef struct {
    int64_t samples, bytes, room_bytes;
    double keep_share; /* or for a kind with a domain, the share of its steps that the keep rate would have copied */
} Size;

/* Before the budget's next step. It takes back what the feeder has finished with. */
void hr_end_draws_step(Draws *draws, const Budget *budget, Writer *writer);

/* For a kind's first put of a step. */
void hr_begin_kind(Draws *draws, KindDraws *kind, const headrace_declaration *declared, Budget *budget,
                   const Writer *writer);

/* From 0 to 1, for the put that follows `place` others in its step. Every draw is made here. */
double hr_draw_put(const Draws *draws, const KindDraws *kind, int64_t step, int64_t box, int64_t place);

/* As how many a put is drawn. */
int64_t hr_pieces(const Draws *draws, const KindDraws *kind, Size size, const Writer *writer);

/* Whether any share would let it. If not, it asks for nothing, and costs the other puts nothing. */
bool hr_may_fit(const KindDraws *kind, Size size, const Writer *writer);

/* Adds what a put would take to its step, whether it is copied or not. */
void hr_ask(KindDraws *kind, Size size, int64_t pieces);
