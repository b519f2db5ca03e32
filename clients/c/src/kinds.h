/* What a rank remembers of each kind: its declaration and schema, and the steps awaited as targets. */
#pragma once
#include "fields.h"
#include "writer.h"

/* A step that an earlier one has as its target, and the room that the earlier one ties up until then. */
typedef struct {
    int64_t step, bytes;
} Awaited;

typedef struct {
    int64_t pieces, bytes;
} Need;

/* A kind's place in the plan of room.h. `part` and `granted` hold in the turn in which it is due. */
typedef struct {
    int64_t last_turn, due_turn, granted;
    Need need;
    double part;
} Claim;

typedef struct Kind {
    struct Kind *next, *next_in_bucket;
    char name[MAX_NAME_BYTES + 1];
    headrace_declaration declared; /* owns its strings */
    char *schema;                  /* NULL until the first put */
    int64_t name_at;
    double need_s; /* see budget.h */
    int64_t charged_in, due_in;
    bool is_whole;
    Claim claim;
    Awaited *awaited; /* a circle of SLOTS, if it is paired */
    int64_t awaited_from, awaited_to, awaited_bytes;
} Kind;

enum { BUCKETS = 4096 };

typedef struct {
    Kind *newest, *by_hash[BUCKETS];
} Kinds;

/* Finds or adds a kind. A NULL name is "default". */
headrace_status hr_find_kind(Kinds *kinds, const char *name, Kind **kind);

/* Forgets the newest kind if the call that added it failed, so that mistakes take no room. */
void hr_forget_unused_kind(Kinds *kinds);
void hr_free_kinds(Kind *kinds);

headrace_status hr_declare(Kind *kind, const headrace_declaration *declaration);

/* At a kind's first put, writes its schema in the ring. At later ones, holds the fields against that. */
headrace_status hr_learn_schema(Kind *kind, const Fields *fields, Writer *writer);

void hr_await(Kind *kind, Awaited awaited);

/* Forgets the awaited steps before this one. Returns whether it is awaited itself. */
bool hr_reach_step(Kind *kind, int64_t step);
void hr_await_nothing(Kind *kinds);
