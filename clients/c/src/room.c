#include "room.h"

#include <stdlib.h>
#include <xxhash.h>

#define SAVING_CHANCE 0.5
#define SAVING_PART 0.125

typedef struct {
    double place;
    Claim *claim;
} InLine;

static double draw(Room *room) {
    room->random = XXH3_64bits_withSeed(&room->random, sizeof room->random, (uint64_t)room->turn);
    return (double)(room->random >> 11) / 0x1p53;
}

static int64_t round_by_chance(Room *room, int64_t pieces, double part) {
    double rounded = (double)pieces * part + draw(room);
    return (int64_t)MIN((double)pieces, rounded);
}

/* In 128 bits, since pieces times bytes may not fit in 64. */
static int64_t scaled(int64_t number, int64_t by, int64_t over) {
    return (int64_t)MIN(MAX_PUT_BYTES, (__int128)number * MAX(0, by) / over);
}

/* A large piece has no use for small gaps, so it could not count on a grant of those. */
static int64_t free_bytes(const Room *room, const Extents *extents) {
    int64_t at_top = extents->capacity - extents->top, gaps = at_top >= room->large_piece ? at_top : 0;
    for (int at = 0; room->large_piece && at < extents->hole_count; at++)
        if (extents->holes[at].bytes >= room->large_piece) gaps += extents->holes[at].bytes;
    return room->large_piece && gaps ? gaps : extents->capacity - extents->in_use;
}

static int by_place(const void *one, const void *other) {
    double first = ((const InLine *)one)->place, second = ((const InLine *)other)->place;
    return (first > second) - (first < second);
}

static void ration(Room *room, Series *all, size_t due, int64_t left, int64_t most) {
    InLine *line = malloc(due * sizeof *line), *end = line;
    if (!line) return;
    double asked = 0, all_asked = 0;
    bool has_unpaired = false;
    int64_t starved = 0;
    room->granted = 0;
    for (Series *series = all; series; series = series->next) {
        Claim *claim = &series->claim;
        if (claim->due_turn != room->turn) continue;
        bool is_served = claim->target_turn == room->turn && claim->need.bytes <= left;
        claim->part = is_served;
        claim->granted = is_served ? claim->need.bytes : 0;
        room->granted += claim->granted;
        left -= claim->granted;
    }
    for (; all; all = all->next) {
        Claim *claim = &all->claim;
        if (claim->due_turn != room->turn || claim->granted || !claim->need.bytes) continue;
        has_unpaired |= !claim->need.is_paired;
        all_asked += (double)claim->need.bytes;
        int64_t piece = claim->need.bytes / claim->need.pieces;
        if (!claim->need.is_paired && left < piece && piece <= most) starved = MAX(starved, piece);
        if (!scaled(claim->need.pieces, left, claim->need.bytes)) continue;
        *end++ = (InLine){(claim->need.pieces > FEW_PIECES) + draw(room), claim};
        asked += (double)claim->need.bytes;
    }
    if (has_unpaired) room->chance = (double)left / MAX(1, all_asked);
    double spare = SAVING_PART * (double)(most - starved);
    bool saves = starved && asked > spare && draw(room) < SAVING_CHANCE;
    room->saving_part = MIN(spare, (double)left) / MAX(1, asked);
    qsort(line, (size_t)(end - line), sizeof *line, by_place);
    for (InLine *next = line; next < end; next++) {
        Need need = next->claim->need;
        if (saves) next->claim->saving_turn = room->turn;
        int64_t pieces = round_by_chance(room, need.pieces, (double)left / MAX(1, asked));
        pieces = MIN(pieces, scaled(need.pieces, left, need.bytes));
        next->claim->part = (double)pieces / (double)need.pieces;
        next->claim->granted = scaled(need.bytes, pieces, need.pieces);
        room->granted += next->claim->granted;
        left -= next->claim->granted;
        asked -= (double)need.bytes;
    }
    free(line);
}

bool hr_may_renew(Room *room) { return room->chance >= 1 || draw(room) < room->chance; }

void hr_plan_room(Room *room, Series *all, const Chains *chains, const Budget *budget, const Writer *writer) {
    *room = (Room){.turn = room->turn + 1,
                   .most_asked = MAX(room->asked, room->most_asked),
                   .expected = room->came_in_time,
                   .reclaimed_before = writer->reclaimed_bytes,
                   .random = (uint64_t)writer->incarnation,
                   .chance = 1};
    for (const Chain *chain = chains->list; chain < chains->list + chains->count; chain++)
        if (chain->due == chains->step) chain->series->claim.target_turn = room->turn;
    size_t due = 0;
    int64_t all_free = free_bytes(room, &writer->extents);
    for (Series *series = all; series; series = series->next) {
        if (series->claim.due_turn != room->turn) continue;
        series->claim.part = 1;
        if (hr_lacks_turn(budget, series)) series->claim.need.bytes = 0; /* so it needs no room */
        series->claim.granted = series->claim.need.bytes;
        room->granted = MIN(MAX_PUT_BYTES, room->granted + series->claim.granted);
        int64_t piece = series->claim.need.bytes / series->claim.need.pieces;
        if (FEW_PIECES * piece > all_free) room->large_piece = MAX(room->large_piece, piece);
        due++;
    }
    room->due = (int64_t)due;
    int64_t left = free_bytes(room, &writer->extents) + room->expected;
    if (room->granted > left) ration(room, all, due, left, writer->extents.capacity - chains->bytes);
}

int64_t hr_allowed_pieces(Room *room, Series *series, Need need, const Writer *writer) {
    Claim planned = series->claim;
    bool is_due = planned.due_turn == room->turn;
    int64_t came_back = writer->reclaimed_bytes - room->reclaimed_before;
    if (is_due) room->granted -= planned.granted, room->due--;
    room->asked = MIN(MAX_PUT_BYTES, room->asked + need.bytes);
    series->claim = (Claim){.last_turn = room->turn, .need = need};
    if (need.pieces && planned.last_turn) series->claim.due_turn = 2 * room->turn - planned.last_turn;
    room->came_in_time = MIN(came_back, room->came_in_time + need.bytes);
    int64_t left = free_bytes(room, &writer->extents) + MAX(0, room->expected - came_back);
    int64_t held = MIN(room->granted, room->most_asked - room->asked);
    if (planned.saving_turn == room->turn) return round_by_chance(room, need.pieces, room->saving_part);
    if (held <= 0 || !need.pieces || need.bytes <= left - held) return need.pieces;
    double part = is_due ? planned.part : 1;
    part *= MIN(1, (double)left / (part * (double)need.bytes + (double)held));
    int64_t own = round_by_chance(room, need.pieces, part);
    return MAX(own, scaled(need.pieces, left - held, need.bytes));
}

void hr_count_luck(Kind *kinds) {
    enum { LUCK_STEPS = 8, LUCKLESS_STEPS = 64 };
    bool was_a_draw = false;
    for (const Kind *kind = kinds; kind; kind = kind->next)
        for (int size = 0; size < LUCK_SIZES; size++) was_a_draw |= kind->luck[size].won_now > 0;
    for (; kinds; kinds = kinds->next)
        for (Luck *luck = kinds->luck; luck < kinds->luck + LUCK_SIZES; luck++) {
            if (luck->asked_now && was_a_draw) {
                double kept = 1 - 1.0 / (luck->won_now ? LUCK_STEPS : LUCKLESS_STEPS);
                luck->steps_left = luck->won_now < luck->asked_now ? LUCK_STEPS : MAX(0, luck->steps_left - 1);
                luck->asked = luck->steps_left ? luck->asked * kept + luck->asked_now : 0;
                luck->won = luck->steps_left ? luck->won * kept + luck->won_now : 0;
            }
            luck->asked_now = luck->won_now = 0;
        }
}

Luck *hr_luck_of(Kind *kind, int64_t bytes) {
    return &kind->luck[bytes > 0 ? (64 - __builtin_clzll((uint64_t)bytes)) / 2 : 0];
}
