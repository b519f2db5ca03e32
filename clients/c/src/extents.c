#include "extents.h"

#include <string.h>

enum { ALIGNMENT = 64, IDLE_STEPS = 8, IDLE_S = 5, MOST_AT_ONCE_BYTES = 32 * MB };

int64_t hr_aligned(int64_t bytes) { return MAX(ALIGNMENT, round_up(bytes, ALIGNMENT)); }

static void remove_hole(Extents *extents, int at) {
    memmove(&extents->holes[at], &extents->holes[at + 1],
            (size_t)(--extents->hole_count - at) * sizeof(Extent));
}

int64_t hr_largest_free(const Extents *extents) {
    int64_t largest = (extents->capacity - extents->top) / ALIGNMENT * ALIGNMENT;
    for (int at = 0; at < extents->hole_count; at++) largest = MAX(largest, extents->holes[at].bytes);
    return largest;
}

bool hr_take_extent(Extents *extents, int64_t bytes, int64_t *offset) {
    bytes = hr_aligned(bytes);
    for (int at = 0; at < extents->hole_count; at++) {
        Extent *hole = &extents->holes[at];
        if (hole->bytes < bytes) continue;
        *offset = hole->offset;
        extents->in_use += bytes;
        *hole = (Extent){hole->offset + bytes, hole->bytes - bytes};
        if (!hole->bytes) remove_hole(extents, at);
        return true;
    }
    if (bytes > extents->capacity - extents->top) return false;
    *offset = extents->top;
    extents->top += bytes;
    extents->in_use += bytes;
    return true;
}

bool hr_take_last_extent(Extents *extents, int64_t bytes, int64_t *offset) {
    int64_t size = hr_aligned(bytes), end = extents->capacity / ALIGNMENT * ALIGNMENT;
    if (extents->top >= end - size) return hr_take_extent(extents, bytes, offset);
    extents->holes[extents->hole_count++] = (Extent){extents->top, end - size - extents->top};
    extents->top = end;
    extents->in_use += size;
    *offset = end - size;
    return true;
}

void hr_give_back(Extents *extents, Extent extent) {
    Extent *holes = extents->holes;
    int64_t start = extent.offset, end = start + hr_aligned(extent.bytes);
    extents->in_use -= end - start;
    int at = extents->hole_count;
    while (at && holes[at - 1].offset > start) at--;
    if (at < extents->hole_count && holes[at].offset == end) {
        end += holes[at].bytes;
        remove_hole(extents, at);
    }
    if (at && holes[at - 1].offset + holes[at - 1].bytes == start) {
        start = holes[--at].offset;
        remove_hole(extents, at);
    }
    if (end == extents->top) {
        extents->top = start;
        return;
    }
    memmove(&holes[at + 1], &holes[at], (size_t)(extents->hole_count++ - at) * sizeof(Extent));
    holes[at] = (Extent){start, end - start};
}

void hr_note_footprint(Footprint *footprint, bool new_step, int64_t top, double now, int64_t warmed) {
    if (footprint->steps == 1 && new_step && !footprint->last_peak) /* a whole step has shown its need */
        footprint->resident = MAX(footprint->resident, warmed);
    footprint->steps += new_step;
    if (footprint->steps > IDLE_STEPS && now - footprint->began_at > IDLE_S) {
        footprint->last_peak = footprint->peak;
        footprint->peak = footprint->steps = 0;
        footprint->began_at = now;
    }
    footprint->peak = MAX(footprint->peak, top);
    footprint->resident = MAX(footprint->resident, top);
}

Extent hr_take_idle_pages(Footprint *footprint) {
    int64_t needed = MAX(footprint->reserved, MAX(footprint->peak, footprint->last_peak) * 5 / 4);
    int64_t end = footprint->resident / MB * MB, start = MAX(round_up(needed, MB), end - MOST_AT_ONCE_BYTES);
    if (start >= end) return (Extent){0, 0};
    footprint->resident = start;
    return (Extent){start, end - start};
}
