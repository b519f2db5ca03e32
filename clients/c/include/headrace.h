/* Hands a simulation's arrays to a Headrace run. docs/guides/c-and-fortran.md shows how.
 *
 *     headrace *out;
 *     if (headrace_open(&out, NULL, HEADRACE_ANY_RANK, NULL)) puts(headrace_message());
 *     headrace_field phi = {
 *         .name = "phi", .dtype = HEADRACE_FLOAT32, .data = tiles, .ndim = 3, .shape = {n, 32, 32}};
 *     headrace_put(out, step, "fields", &phi, 1, NULL);
 *     headrace_close(out, HEADRACE_FINISHED);
 *
 * No call aborts, prints or raises a signal. A call that fails has put nothing, and the run never hears of
 * those samples: check each status, and close with HEADRACE_ABORTED if you cannot mend it. Overload and dead
 * peers are not failures: they show as drops in the receipt. Use a producer from one thread at a time.
 * A signal's handler that interrupts a call may only close, which can then make that call fail.
 *
 * No put waits for another process or a file. Opening reads run.toml and the secret. Closing waits up to 40 ms
 * for the feeder's answer or, if there is no feeder, for one to start until the step's deadline. Either may
 * need a note in the run's directory. A short-lived thread, with all signals blocked, reads or writes that. The
 * call waits up to 40 ms for it, and the process's exit up to 10 s. Another such thread notices freezes while a
 * call opens, closes or looks for a feeder, and nothing waits for it.
 */
#ifndef HEADRACE_H
#define HEADRACE_H

#include <stdbool.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

#define HEADRACE_ABI 6 /* changes whenever a struct or a call below does */
#define HEADRACE_MAX_AXES 8
#define HEADRACE_MAX_TARGETS 256
#define HEADRACE_ANY_RANK (-1)
#define HEADRACE_ANY_MEMBER (-1)
#define HEADRACE_NO_PART (-1)

/* A dtype is written as NumPy's `dtype.str`. Besides these there are "<f2", ">" for big-endian numbers, and
 * "|S12" or "|V12" for 12 bytes of text or of a struct. */
#define HEADRACE_FLOAT32 "<f4"
#define HEADRACE_FLOAT64 "<f8"
#define HEADRACE_COMPLEX64 "<c8"
#define HEADRACE_COMPLEX128 "<c16"
#define HEADRACE_INT8 "|i1"
#define HEADRACE_INT16 "<i2"
#define HEADRACE_INT32 "<i4"
#define HEADRACE_INT64 "<i8"
#define HEADRACE_UINT8 "|u1"
#define HEADRACE_UINT16 "<u2"
#define HEADRACE_UINT32 "<u4"
#define HEADRACE_UINT64 "<u8"
#define HEADRACE_BOOL "|b1"

typedef enum {
    HEADRACE_OK = 0,
    HEADRACE_BAD_ARGUMENT = 1,
    HEADRACE_BAD_RUN = 2,       /* the run's directory, its secret or the environment */
    HEADRACE_WRONG_VERSION = 3, /* of the library, against this header or against the feeder */
    HEADRACE_NOT_OPEN = 4,      /* never opened, closed, or inherited through a fork */
    HEADRACE_NO_RESOURCES = 5
} headrace_status;

typedef enum { HEADRACE_FINISHED = 1, HEADRACE_ABORTED = 2 } headrace_ending;

typedef struct headrace headrace;

/* A named array. Its first axis indexes samples, unless it is ragged or its kind is declared to be cut.
 * With no axes it is a scalar, such as the time: one number, which arrives with each sample of the put. */
typedef struct {
    const char *name;
    const char *dtype;
    const void *data; /* the element whose indices are all 0 */
    int64_t ndim;
    int64_t shape[HEADRACE_MAX_AXES];
    const int64_t *strides; /* in bytes, one for each axis; NULL for C order without gaps */
    const int64_t *offsets; /* if not NULL, sample i is rows offsets[i] to offsets[i + 1] - 1, */
    int64_t samples;        /* and there is one more offset than this */
} headrace_field;

/* As `match`: your word that rows never change their order, come or go. */
#define HEADRACE_BY_ROW "@row"

/* As `edge`: past the array and its ghosts, a halo repeats the outermost cells, as suits a wall. */
#define HEADRACE_REPEAT 1

/* As `periodic`: your word that the array spans that axis, so that a halo may wrap round it. With 1 a halo that
 * is wider than `ghosts` is refused, since a part of the axis would wrap round itself. With a `domain`, the
 * halo wraps round that, and 1 will do. */
#define HEADRACE_WHOLE 2
/* The same, until a put has an origin. It is for bindings whose declarations can go without one. */
#define HEADRACE_UNPLACED 3

/* How the feeder is to cut a kind's whole arrays into samples. Leave what does not apply at 0. */
typedef struct {
    int64_t mesh_axes; /* tiles are cut along this many axes; the rest are components */
    int64_t tile[HEADRACE_MAX_AXES];
    int64_t halo[HEADRACE_MAX_AXES];     /* cells added at each side of a tile */
    int64_t ghosts[HEADRACE_MAX_AXES];   /* cells at each end of the array that only halos read */
    int64_t periodic[HEADRACE_MAX_AXES]; /* HEADRACE_WHOLE: past the array a halo wraps round */
    int64_t origin[HEADRACE_MAX_AXES];   /* where this rank's cells or rows start in the whole domain */
    int64_t bunch;                       /* instead of tiles: rows in a sample */
    int64_t target_after;                /* pair each step with the one this much later */
    const char *attributes;              /* a JSON object that stays with the kind, such as units */
    const char *match;                   /* for pairs of particles: the field of ids, or HEADRACE_BY_ROW */
    const int64_t *axes; /* which `mesh_axes` axes are the mesh's, with -1 for the last; NULL for the first */
    int64_t targets;                     /* a window instead of a pair: this many, `target_after` apart */
    int64_t edge;                        /* HEADRACE_REPEAT, or else a halo needs `ghosts` or `periodic` */
    /* The whole mesh's cells. Tiles then lie on that, and span boxes and ranks: see docs/guides/whole-fields.md.
     * Every rank must put the kind at each of its steps, with a shape of 0 if it has no box. */
    int64_t domain[HEADRACE_MAX_AXES];
    int64_t coarsen; /* with a `domain`: average cubes of so many cells a side */
    /* docs/guides/rich-puts.md explains the rest. */
    const char *shared; /* small arrays that each sample gets whole, with commas between their names */
    int64_t max_weight; /* a power of two, up to 1,024. A field named "weight" then says how much each sample weighs. */
    const char *particles;  /* the field of each species' cells, as "e/cell,i/cell". Its others are "e/v" and so on. */
    int64_t cells_reversed; /* 1 if those list the tile's last axis first, as Fortran's do */
} headrace_declaration;

/* What became of one put: offered = kept + the four counts of drops. It needs no freeing. */
typedef struct {
    int64_t rank, incarnation, step;
    int64_t offered, kept;
    int64_t dropped_deadline, dropped_ring_full, dropped_run_ended, dropped_keep_rate;
    int64_t start, stride, serial, slot; /* for headrace_index and headrace_staged */
    int64_t first; /* the run's index for this put's sample 0: the step's puts of a kind count on */
} headrace_receipt;

/* NULL, HEADRACE_ANY_RANK and NULL take the run's directory, the rank and the node from the environment. On
 * failure `*out` is NULL, which every call refuses politely. */
#define headrace_open(out, run, rank, node) headrace_open_abi(HEADRACE_ABI, out, run, rank, node)
headrace_status headrace_open_abi(int abi, headrace **out, const char *run, int64_t rank, const char *node);

/* The same for a rank of this member of an ensemble. headrace_open, like HEADRACE_ANY_MEMBER, takes the member
 * from the environment, if it is there. */
#define headrace_open_member(out, run, member, rank, node)                                                   \
    headrace_open_member_abi(HEADRACE_ABI, out, run, member, rank, node)
headrace_status headrace_open_member_abi(int abi, headrace **out, const char *run, int64_t member,
                                         int64_t rank, const char *node);

/* 0 unless the run is an ensemble, or if `out` is NULL. */
int64_t headrace_member(const headrace *out);

/* It changes when the rank goes back to an earlier step, or does one again. 0 if `out` is NULL. */
int64_t headrace_incarnation(const headrace *out);

/* Optional: make room for this much, up to the ring's limit, and fault it in. A GB may take a second. */
headrace_status headrace_reserve(headrace *out, int64_t bytes);

/* Takes what this rank has put at these steps so far out of the run, as after a blow-up. Call it on every rank.
 * Earlier starts' puts go too, and what is put later stays. It waits for nobody. */
headrace_status headrace_forget(headrace *out, int64_t first, int64_t last);

/* Call it before the kind's first put, and again only to move the origin. A NULL kind is "default".
 * If a kind's first declaration fails, so do its puts, until one succeeds. */
headrace_status headrace_declare(headrace *out, const char *kind, const headrace_declaration *declaration);

/* Whether that step's puts of the kind may read their arrays. If not, put all the same, and the arrays may be stale.
 * Once a kind has been asked about, ask before each of its steps, and at most 16 steps ahead. Ranks may answer
 * differently. If the call fails, `*wants` is true. */
headrace_status headrace_wants(headrace *out, int64_t step, const char *kind, bool *wants);

/* The arrays may be reused once this returns. `receipt` may be NULL. A rank may have 256 kinds, and put each
 * any number of times in a step. Beyond about 4,000 puts in a step, the rest are only counted as dropped. */
headrace_status headrace_put(headrace *out, int64_t step, const char *kind, const headrace_field *fields,
                             int field_count, headrace_receipt *receipt);

/* The same for one of several boxes: `origin` has a number for each axis that is cut, and holds for this put
 * alone. NULL is the declared origin. */
headrace_status headrace_put_at(headrace *out, int64_t step, const char *kind, const int64_t *origin,
                                int origin_axes, const headrace_field *fields, int field_count,
                                headrace_receipt *receipt);

/* The same for a kind with `target_after` or a `domain`: `part` numbers the step's puts from 0. A part that comes
 * again begins a new incarnation, as the step is being done again. Rows that are matched by id need it if a step
 * has several puts. */
headrace_status headrace_put_part(headrace *out, int64_t step, const char *kind, int64_t part,
                                  const int64_t *origin, int origin_axes, const headrace_field *fields,
                                  int field_count, headrace_receipt *receipt);

/* Puts many boxes of one shape, just as headrace_put_at would put each, but far quicker for those that are not kept.
 * The kind must have a `tile`, and no `domain`, `max_weight` or `particles`. Each field's first axis counts the boxes,
 * but a scalar or a `shared` array goes to every box. `origins` has `origin_axes` numbers for one box after another.
 * All are one `part`, which may be HEADRACE_NO_PART. `receipts` is NULL, or has room for each box's.
 * If any box is wrong, none is put. But if memory runs out, or a handler closes the producer, some may have been. */
headrace_status headrace_put_boxes(headrace *out, int64_t step, const char *kind, int64_t part, int64_t boxes,
                                   const int64_t *origins, int origin_axes, const headrace_field *fields,
                                   int field_count, headrace_receipt *receipts);

/* Whether each kept sample is with a stager or thinned, and the ledger knows it. It never waits, and works
 * after closing. Receipts from more than a million puts ago are forgotten, and give false. */
bool headrace_staged(headrace *out, const headrace_receipt *receipt);

/* The index of the sample that holds a priority, or -1 if there is none. Priorities below `kept` were kept, the
 * last `dropped_keep_rate` were shed, and those between were dropped for the receipt's other reason. */
int64_t headrace_index(const headrace_receipt *receipt, int64_t priority);

/* Says how this rank ended. Closing twice does nothing. */
headrace_status headrace_close(headrace *out, headrace_ending how);

/* Optional: forgets the producer, aborting it if it is open. Unmapping gigabytes is slow, so this has no
 * deadline. Without it, later opens unmap a closed producer's ring, and only the handle stays. */
void headrace_free(headrace *out);

/* One sentence that names the fix for this thread's last failed call. */
const char *headrace_message(void);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
#endif
