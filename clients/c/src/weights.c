#include "weights.h"

#include <math.h>
#include <stdlib.h>
#include <string.h>

#include "domain.h"
#include "status.h"
#include "stopwatch.h"
#include "whole.h"

enum { FEW_WEIGHTS = 256, SLICE_WEIGHTS = 1 << 15 }; /* as in producer/weights.py */

headrace_status hr_split_weight(Weights *weights, const headrace_field **given, int *count) {
    if (!*given || *count < 1) return HEADRACE_OK;
    if (!(weights->others = calloc((size_t)*count, sizeof **given))) return hr_no_memory();
    int others = 0;
    for (const headrace_field *field = *given; field < *given + *count; field++) {
        if (!field->name || strcmp(field->name, "weight")) weights->others[others++] = *field;
        else if (!weights->given.name) weights->given = *field;
        else return hr_fail(HEADRACE_BAD_ARGUMENT, "Give each field a name of its own: two are `weight`.");
    }
    *given = weights->others;
    *count = others;
    return HEADRACE_OK;
}

static double number_at(const char *at, char kind, int64_t bytes) {
    union {
        float f4;
        double f8;
        uint64_t bits;
    } number = {.bits = 0};
    memcpy(&number, at, (size_t)bytes);
    if (kind == 'f') return bytes == 4 ? number.f4 : number.f8;
    int unused = 64 - 8 * (int)bytes;
    return kind == 'u' ? (double)number.bits : (double)((int64_t)(number.bits << unused) >> unused);
}

static headrace_status find_class(double weight, int64_t max_weight, uint8_t *class) {
    if (!isgreaterequal(weight, 1)) /* which does not trap at a NaN */
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give each `weight` as 1 or more, not %g: 1 is an ordinary sample's.",
                       weight);
    uint8_t found = 0;
    while (1 << found < MIN(weight, (double)max_weight)) found++;
    *class = found;
    return HEADRACE_OK;
}

static headrace_status weigh_alike(Weights *weights, uint8_t class, bool is_unread) {
    free(weights->classes);
    weights->classes = NULL;
    memset(weights->counts, 0, sizeof weights->counts);
    weights->counts[weights->only_class = class] = weights->samples;
    weights->is_unread = is_unread;
    return HEADRACE_OK;
}

headrace_status hr_weigh(Weights *weights, const Fields *fields, const headrace_declaration *declared,
                         const int64_t *origin, int64_t step, int64_t samples, double until) {
    if (samples > MAX_WEIGHED)
        return hr_fail(HEADRACE_BAD_ARGUMENT,
                       "Put at most %d samples with weights at once: declare a larger `tile` or `bunch`.", MAX_WEIGHED);
    weights->samples = samples;
    if (!weights->given.name) return weigh_alike(weights, 0, false);
    Field field = {.given = weights->given};
    const headrace_field *given = &field.given;
    TRY(hr_check_field(&field, 0));
    int axes = hr_cut_axes(declared);
    bool is_right = !given->offsets && given->dtype[0] != '>' && (!given->ndim || given->ndim == axes) &&
                    (given->dtype[1] == 'f' ? field.item_bytes > 2 : strchr("iu", given->dtype[1]) != NULL);
    const char *at = given->data;
    int64_t own[HEADRACE_MAX_AXES], place[HEADRACE_MAX_AXES] = {0};
    for (int axis = 0; axis < axes && is_right; axis++) {
        int64_t size = fields->list->given.shape[axis] - 2 * declared->ghosts[axis], first = 0;
        int64_t length = declared->mesh_axes ? declared->tile[axis] : MAX(1, declared->bunch);
        int64_t all = own[axis] = round_up(hr_has_domain(declared) ? declared->domain[axis] : size, length) / length;
        if (hr_has_domain(declared)) own[axis] = hr_owned(declared, axis, origin[axis], size, step, &first);
        is_right = !given->ndim || given->shape[axis] == all;
        if (is_right) at += first * field.strides[axis];
    }
    if (!is_right)
        return hr_fail(HEADRACE_BAD_ARGUMENT,
                       "Give `weight` as one real number, or as one for each %s, with an axis for each that is cut.",
                       hr_has_domain(declared) ? "tile of the domain" : "sample");
    uint8_t class = 0;
    if (!given->ndim) {
        TRY(find_class(number_at(at, given->dtype[1], field.item_bytes), declared->max_weight, &class));
        return weigh_alike(weights, class, false);
    }
    for (int64_t index = 0; index < samples; index++) {
        if (!(index % SLICE_WEIGHTS) && samples > FEW_WEIGHTS && hr_own_now_s() >= until)
            return weigh_alike(weights, 0, true);
        if (!index && !(weights->classes = malloc((size_t)samples))) return hr_no_memory();
        TRY(find_class(number_at(at, given->dtype[1], field.item_bytes), declared->max_weight, &class));
        weights->counts[weights->classes[index] = class]++;
        for (int axis = axes - 1; axis >= 0 && index + 1 < samples; axis--) {
            bool wraps = ++place[axis] == own[axis];
            at += (wraps ? 1 - own[axis] : 1) * field.strides[axis];
            if (!wraps) break;
            place[axis] = 0;
        }
    }
    return HEADRACE_OK;
}

void hr_write_classes(const Weights *weights, char *to) {
    if (weights->classes) memcpy(to, weights->classes, (size_t)weights->samples);
    else memset(to, weights->only_class, (size_t)weights->samples);
}

static int64_t kept_of(int64_t samples, double share, double gate, double dither) {
    volatile double expected = MIN(1, share) / gate * (double)samples; /* or it might be fused with the sum */
    return MIN(samples, (int64_t)(expected + dither));
}

int64_t hr_kept(const Weights *weights, int64_t samples, double share, double gate, double dither) {
    if (!weights->samples) return kept_of(samples, share, gate, dither);
    int64_t kept = 0;
    for (int class = 0; class < CLASSES; class++)
        kept += kept_of(weights->counts[class], share * (1 << class), gate, dither);
    return kept;
}

double hr_mean_share(const Weights *weights, int64_t samples, double share) {
    if (!weights->samples) return share;
    double kept = 0;
    for (int class = 0; class < CLASSES; class++) kept += MIN(1, share * (1 << class)) * (double)weights->counts[class];
    return kept / (double)samples;
}
