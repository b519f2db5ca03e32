/* Draws a lot's lottery (core/tickets.py), and copies its samples into columns (core/columns.py).
 *
 * The best tickets are copied first, so wherever the copying stops, what was kept is a fair draw.
 */
#pragma once
#include "fields.h"
#include "writer.h"

/* The sample with a ticket has the index (stride * ticket + start) % count. */
typedef struct {
    int64_t count, start, stride;
    double dither; /* rounds a fractional number of samples up or down at the right odds */
} Lottery;

Lottery hr_draw(uint64_t seed, int64_t rank, const LotEntry *lot, const char *kind);

/* Adds chunks for as many of the `allowed` best tickets as it can, and fills in `kept` and `cut_reason`. */
void hr_copy_samples(Writer *writer, const Fields *fields, const Lottery *lottery, LotEntry *lot,
                     int64_t allowed, double stop_at);
