#include "histories.h"

#include <stdatomic.h>
#include <stdlib.h>

enum { COUNTER_BITS = 16, LISTS = 1024 };

typedef struct Kept {
    struct Kept *next;
    uint64_t key;
    History history;
} Kept;

static Kept *_Atomic kept[LISTS];

History *hr_history_of(uint64_t key) {
    Kept *_Atomic *list = &kept[key % LISTS], *found = *list;
    while (found && found->key != key) found = found->next;
    if (found) return &found->history;
    if (!(found = calloc(1, sizeof *found))) return NULL;
    found->key = key;
    while (!atomic_compare_exchange_weak(list, &found->next, found)) {}
    return &found->history;
}

static void begin(History *history, int64_t step) {
    if (history->has_begun && step <= history->step) {
        uint16_t returns = ++history->returns[step % HISTORY_COUNTERS];
        history->name = (int64_t)(((uint64_t)step << COUNTER_BITS | returns) & INT64_MAX);
    }
    history->step = step;
    history->has_begun = true;
    history->was_refused = history->is_taken = false;
}

bool hr_repeats_refused(const History *history, int64_t step, int64_t part) {
    return history->was_refused && part >= 0 && step == history->step && part == history->refused_part;
}

void hr_note_put(History *history, int64_t step, int64_t part) {
    if (!history->has_begun || step != history->step || history->is_taken || hr_repeats_refused(history, step, part))
        begin(history, step);
    history->is_taken = true;
}

void hr_note_refusal(History *history, int64_t step, int64_t part, bool is_first) {
    bool is_later = !history->has_begun || step > history->step;
    bool is_another = is_later || (history->was_refused ? part == history->refused_part : is_first);
    if (step >= history->step && !(part >= 0 && is_another)) return;
    begin(history, step);
    history->was_refused = true;
    history->refused_part = part;
}
