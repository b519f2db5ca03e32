#include "turns.h"

#include <string.h>
#include <xxhash.h>

#include "chains.h"
#include "whole.h"

enum { CROWD_PUTS = 4096, THINNED_PUTS = 3700, SPARED = 4, MOST_PUTS = 5120 };

double hr_expected_counting_s(const Crowds *crowds) {
    return crowds->counting_s ? crowds->counting_s : crowds->has_thinned_kinds ? crowds->last_counting_s : 0;
}

void hr_end_crowds_step(Crowds *crowds, Kinds *kinds, int64_t number, double time_share) {
    int64_t all_puts = crowds->puts, thinned = (int64_t)(THINNED_PUTS * time_share), put_kinds = 0;
    *crowds = (Crowds){.last_counting_s = hr_expected_counting_s(crowds)};
    for (const Kind *kind = kinds->newest; kind; kind = kind->next) put_kinds += kind->puts && kind->put_in == number;
    for (Kind *kind = kinds->newest; kind; kind = kind->next) {
        Thinning *thinning = &kind->thinning;
        if (kind->puts && kind->put_in == number) {
            thinning->puts = all_puts > CROWD_PUTS ? kind->puts : 0;
            thinning->granted = MAX(1, MAX(kind->puts * thinned / all_puts, thinned / SPARED / put_kinds));
        }
        crowds->has_thinned_kinds |= thinning->puts > 0;
    }
}

void hr_draw_thinning(Kind *kind, int64_t step, uint64_t random) {
    Thinning *thinning = &kind->thinning;
    if (!thinning->puts) return;
    if (hr_is_matched_by_id(&kind->declared)) thinning->granted = thinning->puts;
    if (!thinning->point) thinning->point = (uint32_t)XXH3_64bits_withSeed(kind->name, strlen(kind->name), random);
    int64_t passed = step - thinning->moved_in;
    if (passed < 0 || passed / TURN_WINDOWS / MAX(1, kind->declared.targets) >= kind->declared.target_after) {
        thinning->point += TURN_STRIDE;
        thinning->moved_in = step;
    }
    thinning->first = thinning->point * thinning->puts >> 32;
}

bool hr_is_full(const Crowds *crowds) { return crowds->looked_at == MOST_PUTS; }

bool hr_is_left_out(Crowds *crowds, const Kind *kind, int64_t earlier_puts) {
    const Thinning *own = &kind->thinning;
    crowds->puts++;
    if (own->puts && (earlier_puts + own->puts - own->first) % own->puts >= own->granted) return true;
    if (hr_is_full(crowds)) return true;
    crowds->looked_at++;
    return false;
}
