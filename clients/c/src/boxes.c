#include "boxes.h"

#include <stdlib.h>
#include <string.h>

#include "domain.h"
#include "status.h"
#include "uncut.h"
#include "whole.h"

static int64_t number_of(const Boxes *boxes, int64_t at) {
    return hr_box_at(boxes->origins + at * boxes->axes, boxes->axes);
}

/* Takes the boxes' axis off a field. */
static headrace_status unstack(Boxes *boxes, int at, const headrace_field *given) {
    Field all = {.given = *given};
    if (given->offsets) return hr_fail(HEADRACE_BAD_ARGUMENT, "Give a box's fields as whole arrays, with no offsets.");
    TRY(hr_check_field(&all, 0));
    headrace_field *one = &boxes->fields[at];
    *one = *given;
    boxes->stacks[at].data = given->data;
    if (hr_role_of(given, &boxes->kind->declared) == ONCE) return HEADRACE_OK;
    if (given->shape[0] != boxes->count)
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `%s` an entry for each of the %ld origins, not %ld.", given->name,
                       boxes->count, given->shape[0]);
    boxes->stacks[at].stride = all.bytes ? all.strides[0] : 0;
    memset(one->shape, 0, sizeof one->shape);
    memcpy(one->shape, given->shape + 1, (size_t)--one->ndim * sizeof *one->shape);
    if (given->strides) one->strides++;
    return HEADRACE_OK;
}

static headrace_status check_samples(Boxes *boxes, int64_t earlier_samples) {
    Fields fields;
    int64_t samples = 0;
    headrace_status status = hr_check_fields(&fields, boxes->fields, boxes->field_count, 0);
    if (!status) status = hr_count_pieces(&fields, &boxes->kind->declared, &samples);
    boxes->bytes = fields.bytes;
    free(fields.list);
    if (status || samples <= (MAX_COUNT - earlier_samples) / boxes->count) return status;
    return hr_fail(HEADRACE_BAD_ARGUMENT, "Put at most %d samples of a kind in a step.", MAX_COUNT);
}

/* `number` is that of the budget whose boxes they must differ from too, or -1. */
static headrace_status check_apart(const Boxes *boxes, int64_t number) {
    uint64_t size = 2;
    while (size < 2 * (uint64_t)boxes->count) size *= 2;
    int64_t *seen = calloc(size, sizeof *seen); /* each box's number, inverted so that none is 0 */
    if (!seen) return hr_no_memory();
    bool are_apart = true;
    for (int64_t at = 0; at < boxes->count && are_apart; at++) {
        int64_t box = number_of(boxes, at);
        uint64_t place = (uint64_t)box & (size - 1);
        while (seen[place] && seen[place] != ~box) place = (place + 1) & (size - 1);
        are_apart = !seen[place] && !(number >= 0 && hr_has_box(boxes->kind, box, number));
        seen[place] = ~box;
    }
    free(seen);
    if (are_apart) return HEADRACE_OK;
    return hr_fail(HEADRACE_BAD_ARGUMENT,
                   "Give each box of the kind '%s' in step %ld an `origin` of its own: that is how it finds "
                   "its target. If the step is being done again, number its puts by `part`.",
                   boxes->kind->name, boxes->step);
}

headrace_status hr_check_boxes(Boxes *boxes, Rank *rank, const char *name, const headrace_field *fields) {
    TRY(hr_find_kind(&rank->kinds, name, &boxes->kind));
    Kind *kind = boxes->kind;
    const headrace_declaration *declared = &kind->declared;
    if (!declared->mesh_axes || hr_has_domain(declared) || declared->max_weight || declared->particles)
        return hr_fail(HEADRACE_BAD_ARGUMENT,
                       "Declare the kind '%s' with a `tile`, and no `domain`, `max_weight` or `particles`; or else put "
                       "its boxes one by one.",
                       kind->name);
    if (boxes->count < 0 || boxes->count > MAX_COUNT || (boxes->count && !boxes->origins))
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give from 0 to %d boxes, and `origins` a row for each.", MAX_COUNT);
    if (!fields || boxes->field_count < 1) return hr_fail(HEADRACE_BAD_ARGUMENT, "Put at least one field.");
    boxes->fields = calloc((size_t)boxes->field_count, sizeof *boxes->fields);
    boxes->stacks = calloc((size_t)boxes->field_count, sizeof *boxes->stacks);
    if (!boxes->fields || !boxes->stacks) return hr_no_memory();
    for (int at = 0; at < boxes->field_count; at++) TRY(unstack(boxes, at, &fields[at]));
    if (!boxes->count) return HEADRACE_OK;
    for (int64_t at = 0; at < boxes->count; at++)
        TRY(hr_check_origin(declared, boxes->origins + at * boxes->axes, boxes->axes));

    int64_t number = rank->budget.number;
    bool is_again = rank->has_forgotten_step || (boxes->part >= 0 && hr_has_box(kind, ~boxes->part, number));
    bool follows = boxes->step == rank->step && !is_again && kind->draws.put_in == number + 1; /* others of its kind */
    Asked earlier = follows ? kind->draws.asked : (Asked){0};
    TRY(check_samples(boxes, earlier.samples));
    if (!declared->target_after) return HEADRACE_OK;
    TRY(check_apart(boxes, follows ? number : -1));
    return hr_expect_boxes(kind, number, 2 * (earlier.puts + boxes->count));
}

const headrace_field *hr_fields_of_box(Boxes *boxes, int64_t at) {
    for (int i = 0; i < boxes->field_count; i++)
        if (boxes->stacks[i].stride) boxes->fields[i].data = boxes->stacks[i].data + at * boxes->stacks[i].stride;
    boxes->before = boxes->kind->draws.asked;
    return boxes->fields;
}

/* As KindDraws.ask_again in producer/draws.py. */
static void ask_again(Asked *asked, Asked before, int64_t times) {
    asked->puts += times;
    asked->samples += times * (asked->samples - before.samples);
    asked->slots += (double)times * (asked->slots - before.slots);
    asked->bytes += (double)times * (asked->bytes - before.bytes);
    asked->work += (double)times * (asked->work - before.work);
}

/* How many boxes from `first` on can only be counted. It notes them as the step's. */
static int64_t pass_over(const Boxes *boxes, int64_t first, Rank *rank) {
    Kind *kind = boxes->kind;
    const KindDraws *draws = &kind->draws;
    bool is_drawn = draws->now.share < 1, asks = draws->asked.work > boxes->before.work;
    bool has_time = hr_spare_s(&rank->budget) > rank->chains.due.seconds;
    /* If there is a draw, a slot may have come back by a winner's turn. */
    bool may_try = has_time && (is_drawn || hr_slots_for_puts(&rank->writer) >= 2);
    int64_t more = 0;
    for (; first + more < boxes->count; more++) {
        int64_t box = draws->span ? number_of(boxes, first + more) : 0;
        bool wins = !is_drawn || draws->takes_turns ||
                    hr_draw_put(&rank->draws, draws, boxes->step, box, rank->budget.puts + more) <= draws->now.share;
        if ((wins && may_try) || (draws->span && hr_awaits(&rank->chains, (Box){kind, box}))) break;
        rank->draws.was_cut |= wins && asks;
        if (draws->span) hr_add_box(kind, box, rank->budget.number, 0); /* the check has made room */
    }
    return more;
}

int64_t hr_count_boxes_after(Boxes *boxes, int64_t at, Rank *rank, headrace_receipt receipt) {
    if (boxes->receipts) boxes->receipts[at] = receipt;
    int64_t more = at && receipt.serial < 0 ? pass_over(boxes, at + 1, rank) : 0;
    if (!more) return at + 1;
    ask_again(&boxes->kind->draws.asked, boxes->before, more);
    hr_expect_bytes(rank, more * boxes->bytes);
    hr_tally(&rank->writer, boxes->step, more * receipt.offered, 0);
    receipt.slot = rank->writer.tallied.samples;
    for (int64_t next = at + 1; boxes->receipts && next <= at + more; next++) {
        receipt.first += receipt.offered;
        boxes->receipts[next] = receipt;
    }
    Budget *budget = &rank->budget;
    double own_s = hr_lap(&rank->stopwatch, &budget->excused_s);
    budget->spent_s += own_s;
    budget->brief_s += own_s;
    budget->puts += more;
    budget->brief_puts += more;
    return at + 1 + more;
}

void hr_free_boxes(Boxes *boxes) {
    free(boxes->fields);
    free(boxes->stacks);
}
