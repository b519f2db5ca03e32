#include "kinds.h"

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <xxhash.h>

#include "domain.h"
#include "status.h"
#include "text.h"
#include "uncut.h"
#include "whole.h"

static Kind **bucket_of(Kinds *kinds, const char *name) {
    return &kinds->by_hash[XXH3_64bits(name, strlen(name)) % BUCKETS];
}

headrace_status hr_find_kind(Kinds *kinds, const char *name, Kind **kind) {
    if (!name) name = "default";
    Kind **bucket = bucket_of(kinds, name);
    for (*kind = *bucket; *kind; *kind = (*kind)->next_in_bucket)
        if (!strcmp((*kind)->name, name)) return HEADRACE_OK;
    if (!hr_is_name(name))
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give `kind` a name of 1 to %d bytes of UTF-8.",
                       MAX_NAME_BYTES);
    if (kinds->count == MAX_KINDS)
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Use at most %d kinds: one kind may be put for any number of boxes.",
                       MAX_KINDS);
    if (!(*kind = calloc(1, sizeof(Kind)))) return hr_no_memory();
    kinds->count++;
    strcpy((*kind)->name, name);
    (*kind)->next = kinds->newest;
    (*kind)->next_in_bucket = *bucket;
    kinds->newest = *bucket = *kind;
    return HEADRACE_OK;
}

void hr_forget_unused_kind(Kinds *kinds) {
    Kind *newest = kinds->newest;
    if (!newest || newest->schema || newest->is_misdeclared || newest->answers.count) return;
    if (newest->declared.attributes || hr_cut_axes(&newest->declared)) return;
    kinds->newest = newest->next;
    kinds->count--;
    *bucket_of(kinds, newest->name) = newest->next_in_bucket;
    newest->next = NULL;
    hr_free_kinds(newest);
}

enum { TEXTS = 4 };

static const char **text_of(headrace_declaration *declared, int number) {
    return (const char **[TEXTS]){&declared->attributes, &declared->match, &declared->shared,
                                  &declared->particles}[number];
}

static void free_texts(headrace_declaration *declared) {
    for (int number = 0; number < TEXTS; number++) free((char *)*text_of(declared, number));
}

void hr_free_kinds(Kind *kinds) {
    for (Kind *next; kinds; kinds = next) {
        next = kinds->next;
        free_texts(&kinds->declared);
        free(kinds->schema);
        free(kinds->boxes.places);
        free(kinds->spanning.begun);
        free(kinds);
    }
}

/* Where the box is, or would go. */
static struct SeenBox *place_of(SeenBoxes seen, struct SeenBox sought) {
    uint64_t at = XXH3_64bits(&sought.box, sizeof sought.box), mask = (uint64_t)seen.size - 1;
    while (seen.places[at & mask].mark == sought.mark && seen.places[at & mask].box != sought.box) at++;
    return &seen.places[at & mask];
}

bool hr_has_box(const Kind *kind, int64_t box, int64_t number) {
    return kind->boxes.size && place_of(kind->boxes, (struct SeenBox){box, number + 1})->mark == number + 1;
}

headrace_status hr_expect_boxes(Kind *kind, int64_t number, int64_t others) {
    SeenBoxes old = kind->boxes, larger = {.size = MAX(8, old.size)};
    while (2 * others >= larger.size) larger.size *= 2;
    if (larger.size == old.size) return HEADRACE_OK;
    if (!(larger.places = calloc((size_t)larger.size, sizeof *larger.places))) return hr_no_memory();
    for (int64_t at = 0; at < old.size; at++)
        if (old.places[at].mark == number + 1) *place_of(larger, old.places[at]) = old.places[at];
    free(old.places);
    kind->boxes = larger;
    return HEADRACE_OK;
}

headrace_status hr_add_box(Kind *kind, int64_t box, int64_t number, int64_t others) {
    struct SeenBox added = {box, number + 1};
    TRY(hr_expect_boxes(kind, number, others));
    *place_of(kind->boxes, added) = added;
    return HEADRACE_OK;
}

static bool has_field(const Kind *kind, const char *name) {
    char start[MAX_NAME_BYTES + 8];
    snprintf(start, sizeof start, "[\"%s\",\"", name);
    return strstr(kind->schema, start);
}

/* As _may_be_meant in producer/kinds.py. */
static bool may_be_meant(const Kind *kind, const Fields *fields) {
    int axes = hr_cut_axes(&kind->declared);
    if (!axes && !kind->declared.attributes) return false;
    for (int i = 0; i < fields->count; i++) {
        const headrace_field *given = &fields->list[i].given;
        bool can_be_cut = hr_role_of(given, &kind->declared) != MESH || (!given->offsets && given->ndim >= axes);
        if (kind->schema ? !has_field(kind, given->name) : axes && !can_be_cut) return false;
    }
    return true;
}

headrace_status hr_check_unnamed(const Kinds *kinds, const Fields *fields) {
    for (const Kind *kind = kinds->newest; kind; kind = kind->next)
        if (may_be_meant(kind, fields))
            return hr_fail(HEADRACE_BAD_ARGUMENT,
                           "Name this put's kind: '%s', which was declared, or 'default' if it is not meant.",
                           kind->name);
    return HEADRACE_OK;
}

static bool same_but_for_origin(headrace_declaration one, headrace_declaration other) {
    for (int number = 0; number < TEXTS; number++) {
        const char **a = text_of(&one, number), **b = text_of(&other, number), *none = number ? "" : "{}";
        if (strcmp(*a ? *a : none, *b ? *b : none)) return false;
        *a = *b;
    }
    if (!one.axes != !other.axes || one.mesh_axes != other.mesh_axes) return false;
    if (one.axes && memcmp(one.axes, other.axes, (size_t)one.mesh_axes * sizeof *one.axes)) return false;
    one.coarsen = MAX(1, one.coarsen);
    other.coarsen = MAX(1, other.coarsen);
    one.axes = other.axes;
    memcpy(one.origin, other.origin, sizeof one.origin);
    return !memcmp(&one, &other, sizeof one);
}

headrace_status hr_declare(Kind *kind, const headrace_declaration *declaration) {
    if (!declaration) return hr_fail(HEADRACE_BAD_ARGUMENT, "Give a declaration, not NULL.");
    TRY(hr_check_declaration(declaration));
    if (kind->schema && !same_but_for_origin(kind->declared, *declaration))
        return hr_fail(HEADRACE_BAD_ARGUMENT,
                       "Declare the kind '%s' before its first put: now only `origin` may change.",
                       kind->name);
    headrace_declaration own = *declaration;
    bool lacks_memory = false;
    for (int number = 0; number < TEXTS; number++) {
        const char **text = text_of(&own, number);
        lacks_memory |= *text && !(*text = strdup(*text));
    }
    free_texts(lacks_memory ? &own : &kind->declared);
    if (lacks_memory) return hr_no_memory();
    kind->declared = own;
    if (declaration->axes)
        kind->declared.axes = memcpy(kind->axes, declaration->axes, (size_t)declaration->mesh_axes * 8);
    return HEADRACE_OK;
}

static void write_numbers(FILE *text, const char *before, const int64_t *numbers, int64_t count) {
    fprintf(text, "%s[", before);
    for (int64_t i = 0; i < count; i++) fprintf(text, i ? ",%ld" : "%ld", numbers[i]);
    fputc(']', text);
}

static void write_names(FILE *text, const char *key, const char *names) {
    if (!names) return;
    fprintf(text, ",\"%s\":[\"", key);
    for (; *names; names++) {
        if (*names == ',') fputs("\",\"", text);
        else fputc(*names, text);
    }
    fputs("\"]", text);
}

/* Those that a field's shape in the schema leaves out. */
static int skipped_axes(const Field *field, int cut_axes) {
    return field->role == MESH ? MAX(1, cut_axes) : field->role == PARTICLES;
}

static void write_cut(FILE *text, const headrace_declaration *declared) {
    write_numbers(text, ",\"cut\":{\"tile\":", declared->tile, declared->mesh_axes);
    write_numbers(text, ",\"halo\":", declared->halo, declared->mesh_axes);
    write_numbers(text, ",\"ghosts\":", declared->ghosts, declared->mesh_axes);
    if (declared->axes) write_numbers(text, ",\"along\":", declared->axes, declared->mesh_axes);
    if (hr_has_domain(declared)) write_numbers(text, ",\"domain\":", declared->domain, declared->mesh_axes);
    if (declared->coarsen > 1) fprintf(text, ",\"coarsen\":%ld", declared->coarsen);
    if (declared->max_weight) fprintf(text, ",\"max_weight\":%ld", declared->max_weight);
    write_names(text, "shared", declared->shared);
    write_names(text, "particles", declared->particles);
    if (declared->particles && declared->cells_reversed) fputs(",\"cells_reversed\":true", text);
    fputs(",\"periodic\":[", text);
    for (int axis = 0; axis < declared->mesh_axes; axis++)
        fprintf(text, axis ? ",%s" : "%s", declared->periodic[axis] ? "true" : "false");
    fprintf(text, "],\"bunch\":%ld,\"target_after\":%ld,\"targets\":%ld,\"match\":\"%s\"}", declared->bunch,
            declared->target_after, declared->targets, declared->match ? declared->match : "");
}

static void write_schema(FILE *text, const Fields *fields, const headrace_declaration *declared) {
    int cut_axes = hr_cut_axes(declared);
    bool is_object = cut_axes || declared->attributes;
    fputs(is_object ? "{\"fields\":[" : "[", text);
    for (const Field *field = fields->list; field < fields->scalars + fields->scalar_count; field++) {
        const headrace_field *given = &field->given;
        int skipped = skipped_axes(field, cut_axes);
        fprintf(text, "%s[\"%s\",\"%s\"", field > fields->list ? "," : "", given->name, given->dtype);
        if (given->ndim) write_numbers(text, ",", given->shape + skipped, given->ndim - skipped);
        else fputs(",null", text);
        fputs(given->offsets || field->role == PARTICLES ? ",true]" : ",false]", text);
    }
    fputc(']', text);
    if (declared->attributes) fprintf(text, ",\"attributes\":%s", declared->attributes);
    if (cut_axes) write_cut(text, declared);
    if (is_object) fputc('}', text);
}

static uint64_t hash_of(const Fields *fields, int cut_axes) {
    uint64_t hash = 0;
    for (const Field *field = fields->list; field < fields->scalars + fields->scalar_count; field++) {
        const headrace_field *given = &field->given;
        int64_t words[4 + HEADRACE_MAX_AXES] = {given->ndim, !given->offsets};
        memcpy(words + 2, given->dtype, strlen(given->dtype));
        for (int axis = skipped_axes(field, cut_axes); axis < given->ndim; axis++) words[4 + axis] = given->shape[axis];
        hash = XXH3_64bits_withSeed(words, sizeof words, XXH3_64bits_withSeed(given->name, strlen(given->name), hash));
    }
    return hash;
}

headrace_status hr_learn_schema(Kind *kind, const Fields *fields, Writer *writer) {
    uint64_t hash = hash_of(fields, hr_cut_axes(&kind->declared)); /* to print it takes far longer */
    if (kind->schema && hash == kind->fields_hash) return HEADRACE_OK;
    char *schema = NULL;
    size_t bytes;
    FILE *text = open_memstream(&schema, &bytes);
    if (!text) return hr_no_memory();
    write_schema(text, fields, &kind->declared);
    bool incomplete = ferror(text);
    headrace_status status = HEADRACE_OK;
    if (fclose(text) || incomplete || !schema) status = hr_no_memory();
    else if (!kind->schema) status = hr_add_name(writer, kind->name, schema, &kind->name_at);
    else if (strcmp(schema, kind->schema))
        status = hr_fail(HEADRACE_BAD_ARGUMENT,
                         "Keep the fields, dtypes and shapes of the kind '%s' as %.320s, or put %.320s under "
                         "another kind.",
                         kind->name, kind->schema, schema);
    if (status || kind->schema) free(schema);
    else kind->schema = schema, kind->fields_hash = hash;
    return status;
}

headrace_status hr_revise(Kind *kind, const char *attributes, Writer *writer) {
    if (!strcmp(attributes, kind->declared.attributes)) return HEADRACE_OK;
    char *copy = strdup(attributes), *schema = NULL;
    headrace_status status = copy ? HEADRACE_OK : hr_no_memory();
    if (!status && kind->schema) {
        const char key[] = "],\"attributes\":", *old = strstr(kind->schema, key) + strlen(key);
        if (asprintf(&schema, "%.*s%s%s", (int)(old - kind->schema), kind->schema, attributes,
                     old + strlen(kind->declared.attributes)) < 0)
            schema = NULL;
        status = schema ? hr_add_name(writer, kind->name, schema, &kind->name_at) : hr_no_memory();
    }
    free(status ? copy : (char *)kind->declared.attributes);
    free(status ? schema : kind->schema);
    if (!status) kind->declared.attributes = copy, kind->schema = schema;
    return status;
}
