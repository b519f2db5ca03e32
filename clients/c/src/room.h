/* A ring's free room, shared among the kinds of one step by the rules of producer/room.py. */
#pragma once
#include "budget.h"

enum { FEW_PIECES = 8 }; /* such kinds are granted first, since finer ones can fill what they leave */

typedef struct {
    int64_t turn;    /* counts steps, whatever their numbers */
    int64_t granted; /* to the kinds that are still to come */
    int64_t due;     /* how many puts those are */
    int64_t expected, came_in_time;
    int64_t reclaimed_before; /* the writer's count when the step began */
    uint64_t random;
    int64_t large_piece;       /* the bytes of the largest that is due, if it is large */
    int64_t asked, most_asked; /* by this step so far, and by any before it */
    double chance;             /* that a target begins another window */
    double saving_part;        /* of its pieces, that a kind which holds back may take */
} Room;

void hr_plan_room(Room *room, Series *all, const Chains *chains, const Budget *budget, const Writer *writer);

/* As a step begins. */
void hr_count_luck(Kind *kinds);

/* That of the kind's puts of about this size. */
Luck *hr_luck_of(Kind *kind, int64_t bytes);

/* Whether a target may begin another window. */
bool hr_may_renew(Room *room);

/* How many of its pieces this put may take. Call it once for every put. */
int64_t hr_allowed_pieces(Room *room, Series *series, Need need, const Writer *writer);
