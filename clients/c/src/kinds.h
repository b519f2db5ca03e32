/* What a rank remembers of each kind: its declaration and schema, and its share of time and room. */
#pragma once
#include "answers.h"
#include "draws.h"
#include "fields.h"
#include "spanning.h"
#include "writer.h"

enum { MAX_KINDS = 256 };

/* The boxes that a paired kind has had in a step: a hash table, in which older steps' entries count as empty. */
typedef struct {
    struct SeenBox {
        int64_t box, mark; /* the budget's number, plus 1 */
    } *places;
    int64_t size;
} SeenBoxes;

/* What the checks found for a put's fields, as in producer/outline.py. */
typedef struct {
    uint64_t hash;
    int64_t samples, bytes, room_bytes;
} Outline;
enum { OUTLINES = 256 };

typedef struct Kind {
    struct Kind *next, *next_in_bucket;
    char name[MAX_NAME_BYTES + 1];
    headrace_declaration declared; /* owns its strings */
    char *schema;                  /* NULL until the first put */
    bool is_misdeclared;           /* its arrays were meant to be cut, and must not go in as rows */
    int64_t name_at;
    uint64_t fields_hash;            /* of what the schema says of its fields */
    int64_t axes[HEADRACE_MAX_AXES]; /* what `declared.axes` points to */
    KindDraws draws;
    Answers answers;
    Spanning spanning; /* if it has a domain */
    int64_t awaited_whole_in; /* the last budget in which each of its puts was a target, for rows with ids */
    SeenBoxes boxes;
    Outline outlines[OUTLINES]; /* by their hashes */
} Kind;

enum { BUCKETS = 2 * MAX_KINDS };

typedef struct {
    Kind *newest, *by_hash[BUCKETS];
    int count;
} Kinds;

/* Finds or adds a kind. A NULL name is "default". */
headrace_status hr_find_kind(Kinds *kinds, const char *name, Kind **kind);

/* Forgets the newest kind if the call that added it failed, so that mistakes take no room. */
void hr_forget_unused_kind(Kinds *kinds);
void hr_free_kinds(Kind *kinds);

/* Whether a put of the kind had this box in the step whose budget has that number. */
bool hr_has_box(const Kind *kind, int64_t box, int64_t number);

/* Makes room, so that hr_add_box cannot fail for up to so many `others`. It keeps the boxes of that step. */
headrace_status hr_expect_boxes(Kind *kind, int64_t number, int64_t others);

/* Notes that a put has had a box, after at most so many others. */
headrace_status hr_add_box(Kind *kind, int64_t box, int64_t number, int64_t others);

/* For the first put of all that names no kind: fails if it was probably meant for one that is declared. */
headrace_status hr_check_unnamed(const Kinds *kinds, const Fields *fields);

headrace_status hr_declare(Kind *kind, const headrace_declaration *declaration);

/* See hr_revise_attributes in gathered.h. */
headrace_status hr_revise(Kind *kind, const char *attributes, Writer *writer);

/* At a kind's first put, writes its schema in the ring. At later ones, holds the fields against that. */
headrace_status hr_learn_schema(Kind *kind, const Fields *fields, Writer *writer);
