/* What a rank remembers of each kind: its declaration and schema, and its share of time and room. */
#pragma once
#include "fields.h"
#include "writer.h"

typedef struct {
    int64_t pieces, bytes;
    bool is_paired;
} Need;

/* A series' place in the plan of room.h. `part` and `granted` hold in the turn in which it is due. */
typedef struct {
    int64_t last_turn, due_turn, granted;
    int64_t target_turn; /* in which a chain waits for it */
    int64_t saving_turn; /* in which it holds back, to save room up */
    Need need;
    double part;
} Claim;

enum { MAX_KINDS = 256 }; /* so that each can have its part of the ring's slots in every step */

/* As Ticket in producer/order.py. With `span` at 0, the put is not paired. */
typedef struct {
    uint64_t box; /* a hash of it, its kind and the incarnation */
    int64_t span;
    bool by_id;
} Ticket;

/* A kind's first put that is looked at in each step, or its second, and so on. They share time and room. */
typedef struct Series {
    struct Series *next; /* of any kind */
    uint64_t hash;
    double need_s; /* see budget.h */
    int64_t charged_in, due_in;
    bool is_whole, is_guessed; /* the second: its last put got no time */
    Ticket ticket;        /* with which it was last put */
    int place;            /* in the order of the budget that is numbered `placed_in` */
    int64_t placed_in;
    struct Series *unit;  /* stands for those that are kept or dropped with it: itself, or its kind's first */
    double unit_s;        /* a unit's need, */
    int pulled_to;        /* the place that it has instead of its own, or 0, */
    bool is_awaited;      /* and whether windows wait for it, as the latest order was drawn */
    Claim claim;
} Series;

/* As Turns in producer/turns.py: which of a kind's puts in a step get a slot. With `puts` at 0, all do. */
typedef struct {
    int64_t puts, first, granted;
    bool spares_targets;
} Turns;

/* As Thinning in producer/turns.py: which of a kind's puts are looked at. With `puts` at 0, all are. */
typedef struct {
    uint32_t point; /* where they begin, in 2^32nds; 0 before the first */
    int64_t moved_in, puts, first, granted;
} Thinning;

/* The boxes that a paired kind has had in a step: a hash table, in which older steps' entries count as empty. */
typedef struct {
    struct SeenBox {
        int64_t box, mark; /* the budget's number, plus 1 */
    } *places;
    int64_t size;
} SeenBoxes;

/* As Luck in producer/space.py. */
typedef struct {
    double asked, won;
    int asked_now, won_now, steps_left;
} Luck;

enum { LUCK_SIZES = 32 }; /* each within a factor of 4 */

/* What the checks found for a put's fields, as in producer/outline.py. */
typedef struct {
    uint64_t hash;
    int64_t samples, bytes;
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
    int64_t put_in, puts, samples;   /* the last budget's number in which it was put, and how much */
    int64_t looked_at, last_looked_at; /* of those puts, and in its latest step that had any */
    Thinning thinning;
    Turns turns;
    Luck luck[LUCK_SIZES];
    uint32_t turn_point; /* where its turns last began, in 2^32nds of its puts; 0 before the first */
    int64_t series_count;
    Series **series;
    SeenBoxes boxes;
    Outline outlines[OUTLINES]; /* by their hashes */
} Kind;

enum { BUCKETS = 2 * MAX_KINDS };

typedef struct {
    Kind *newest, *by_hash[BUCKETS];
    int count;
    Series *series;
} Kinds;

/* Finds or adds a kind. A NULL name is "default". */
headrace_status hr_find_kind(Kinds *kinds, const char *name, Kind **kind);

/* Forgets the newest kind if the call that added it failed, so that mistakes take no room. */
void hr_forget_unused_kind(Kinds *kinds);
void hr_free_kinds(Kind *kinds);

/* Makes sure that the kind has a series for a put that follows so many in a step. */
headrace_status hr_add_series(Kinds *kinds, Kind *kind, int64_t earlier_puts);

/* Whether a put of the kind had this box in the step whose budget has that number. */
bool hr_has_box(const Kind *kind, int64_t box, int64_t number);

/* Notes that one has, after at most so many others. */
headrace_status hr_add_box(Kind *kind, int64_t box, int64_t number, int64_t others);

/* For the first put of all that names no kind: fails if it was probably meant for one that is declared. */
headrace_status hr_check_unnamed(const Kinds *kinds, const Fields *fields);

headrace_status hr_declare(Kind *kind, const headrace_declaration *declaration);

/* See hr_revise_attributes in gathered.h. */
headrace_status hr_revise(Kind *kind, const char *attributes, Writer *writer);

/* At a kind's first put, writes its schema in the ring. At later ones, holds the fields against that. */
headrace_status hr_learn_schema(Kind *kind, const Fields *fields, Writer *writer);
