/* One call for many boxes of one shape, as in producer/boxes.py. producer.c puts singly those that may be copied. */
#pragma once
#include "rank.h"

/* The caller fills in the first four lines, which are headrace_put_boxes's arguments. */
typedef struct {
    int64_t step, part, count;
    const int64_t *origins;
    int axes, field_count;
    headrace_receipt *receipts;

    Kind *kind;
    headrace_field *fields; /* of one box */
    struct Stack {
        const char *data; /* of the first box */
        int64_t stride;   /* 0 if the field goes to every box */
    } *stacks;
    int64_t bytes;  /* of one box */
    Asked before;   /* the kind's, before the latest box that was put singly */
} Boxes;

/* Fails if any but the first box is wrong, whose own put checks what all have in common. */
headrace_status hr_check_boxes(Boxes *boxes, Rank *rank, const char *kind, const headrace_field *fields);

/* Call it just before that box's put. */
const headrace_field *hr_fields_of_box(Boxes *boxes, int64_t at);

/* Takes that put's receipt. If it was only counted, so are the next boxes that can fare no better.
 * Returns the next that must be put singly. */
int64_t hr_count_boxes_after(Boxes *boxes, int64_t at, Rank *rank, headrace_receipt receipt);

/* Also if the check failed. */
void hr_free_boxes(Boxes *boxes);
