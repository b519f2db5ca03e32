/* The public calls: a shell of memory, sockets and forks around rank.c. */
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
#include <unwind.h>

#include "boxes.h"
#include "lost_calls.h"
#include "memory.h"
#include "rank.h"
#include "status.h"
#include "unread.h"
#include "whole.h"

#ifndef MADV_POPULATE_WRITE
#define MADV_POPULATE_WRITE 23 /* Linux 5.14 and later */
#endif
#define SHRINK_S 0.3 /* of the deadline that must be left, to spend a little on giving memory back */
#define RETRY_S 0.01
#define ANSWER_S 0.04      /* that a close waits for its feeder, even past the deadline: producer.py says why */
#define LAST_ANSWER_S 0.47 /* of the step, after which it does not */
#define LATE_FEEDER_S 5.0  /* from the opening. For so long, a closed ring that no feeder has had is still offered. */
#define UNMAPPING_S 0.02 /* of an open, for the rings of closed producers */
#define UNMAPPED_AT_ONCE_BYTES (32 * MB)
#define LIMIT_US 500000
#define RINGING_PUTS 32 /* of a step; then only one in so many rings. The feeder also looks at each tick. */

struct headrace {
    headrace *next;
    const char *refusal; /* why it is no longer open */
    atomic_bool is_closed; /* and its close has returned, so any thread may unmap its ring under the lock */
    bool has_feeder;       /* as it closed */
    int64_t last_serial;   /* that it had published by then */
    sigset_t blocked;      /* as it opened */
    Handover handover;
    UnreadNote *note;
    double noting_s; /* that the present step has spent on that */
    Footprint footprint;
    Rank rank;
};

/* The descriptors of a closed producer that still offers its ring. */
typedef struct Lingering {
    struct Lingering *next;
    Handover handover;
    int64_t bytes;
    double give_up_at;
} Lingering;

static headrace *producers; /* whose rings are mapped */
static Lingering *lingering; /* under the same lock */
static _Thread_local headrace *volatile called; /* whose call a signal's handler would interrupt */
static pthread_mutex_t producers_lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_once_t fork_watch = PTHREAD_ONCE_INIT;

static void lock(void) { pthread_mutex_lock(&producers_lock); }
static void unlock(void) { pthread_mutex_unlock(&producers_lock); }

/* A ring has one writer, and a child that kept the socket open would hide the rank's death. */
static void disown_in_child(void) {
    for (headrace *out = producers; out; out = out->next) {
        out->refusal = "This producer belongs to the parent process: open a new one after the fork.";
        hr_hang_up(&out->handover);
    }
    for (; lingering; lingering = lingering->next) hr_hang_up(&lingering->handover);
    hr_forget_errands();
    unlock();
}

static void watch_forks(void) { pthread_atfork(lock, unlock, disown_in_child); }

bool hr_holds_steps_out(const headrace *out) { return out->rank.settings.held_out_share > 0; }
double hr_deadline_s(const headrace *out) { return out->rank.budget.deadline_s; }
double hr_left_s(const headrace *out) { return hr_deadline_s(out) - out->rank.budget.spent_s; }
void hr_note_gathering(headrace *out, Gathering gathering) { out->rank.gathering = gathering; }
void hr_note_rest(headrace *out, bool is_at_rest) {
    if (!out->refusal) store(&out->rank.writer.ring->header.closed, is_at_rest ? HR_AT_REST : 0);
}

static void raise_to(Word *word, int64_t value) {
    if (value > load(word)) store(word, value);
}

static void note_longest(Word *longest_us, Word *its_step, double seconds, int64_t step) {
    int64_t us = (int64_t)(seconds * 1e6);
    if (us < load(longest_us)) return;
    store(its_step, step);
    store(longest_us, us);
}

/* Counts the stopwatch's lap towards the present step. */
static void spend(Rank *rank) {
    Budget *budget = &rank->budget;
    Header *header = &rank->writer.ring->header;
    budget->spent_s += hr_lap(&rank->stopwatch, &budget->excused_s);
    hr_add_off_core(&rank->off_core);
    double blocked_s = budget->spent_s + budget->excused_s;
    double unexcused_s = blocked_s - MIN(rank->off_core.waited_s, budget->excused_s);
    note_longest(&header->blocked_us, &header->blocked_step, blocked_s, rank->step);
    note_longest(&header->unexcused_us, &header->unexcused_step, unexcused_s, rank->step);
    note_longest(&header->worked_us, &header->worked_step, unexcused_s - rank->off_core.idle_s, rank->step);
}

/* As ring/overruns.py does. */
static void note_overrun(const Settings *settings, const Word *us, const Word *step, const char *how) {
    char line[80];
    if (load(us) <= LIMIT_US) return;
    snprintf(line, sizeof line, "\n%ld %ld %ld%s\n", settings->rank, MAX(0, load(step)), load(us), how);
    hr_start_appending(settings->directory, "overruns", line);
    hr_await_errands(ERRAND_S);
}

static void show_gauge(headrace *out) {
    if (out->rank.share.counts_ranks && !out->refusal) hr_show_gauge(&out->handover, &out->rank.settings);
}

static void note_calls(headrace *out) {
    if (hr_note_calls(&out->rank.settings, &out->rank.writer)) hr_await_errands(MIN(ERRAND_S, hr_left_s(out) / 8));
}

/* After a put. The rank may be killed once that returns, so a step waits for its note, though only briefly. */
static void tell_of_put(headrace *out, int64_t puts) {
    const Header *header = &out->rank.writer.ring->header;
    show_gauge(out);
    int64_t feeder = load(&header->feeder);
    if (hr_ring_doorbell(&out->handover) && feeder) return hr_remove_note(out->note);
    note_calls(out);
    if (load(&header->stopped) || out->refusal || (out->noting_s > ERRAND_S && puts >= RINGING_PUTS)) return;
    double began = now_s();
    if (hr_write_note(out->note, &out->handover, feeder, false))
        hr_await_errands(MIN(ERRAND_S - out->noting_s, hr_left_s(out) / 8));
    out->noting_s += now_s() - began;
}

static void offer_until_taken(void *argument) {
    Lingering *ring = argument, **link = &lingering;
    for (bool is_done = false; !is_done;) {
        nanosleep(&(struct timespec){.tv_nsec = (long)(RETRY_S * 1e9)}, NULL);
        lock();
        if ((is_done = hr_offer_again(&ring->handover) || now_s() > ring->give_up_at)) {
            hr_hang_up(&ring->handover);
            while (*link != ring) link = &(*link)->next;
            *link = ring->next;
        }
        unlock();
    }
    free(ring);
}

/* As Producer._linger in producer/producer.py. If it finds a thread, that takes the descriptors over. */
static void linger(headrace *out) {
    Handover *own = &out->handover;
    double give_up_at = (double)load(&out->rank.writer.ring->header.opened_ns) / 1e9 + LATE_FEEDER_S;
    Lingering *ring = hr_is_in_handler || now_s() > give_up_at ? NULL : malloc(sizeof *ring);
    if (!ring) return;
    hr_hide_gauge(own);
    lock();
    *ring = (Lingering){lingering, *own, hr_resident_bytes(own), give_up_at};
    int64_t bytes = 0;
    for (const Lingering *other = lingering; other; other = other->next) bytes += other->bytes;
    if (bytes <= out->rank.writer.most_bytes && hr_try_long_errand(offer_until_taken, ring)) {
        lingering = ring;
        own->file = own->sign = own->pipe = -1;
    } else {
        free(ring);
    }
    unlock();
}

static headrace_status check_open(const headrace *out) {
    if (!out) return hr_fail(HEADRACE_NOT_OPEN, "Open the producer first, and see that it succeeds.");
    if (out->refusal) return hr_fail(HEADRACE_NOT_OPEN, "%s", out->refusal);
    int64_t theirs = load(&out->rank.writer.ring->header.refused);
    if (!theirs) return HEADRACE_OK;
    if (theirs == OTHER_SETTINGS)
        return hr_fail(HEADRACE_BAD_RUN, "Give this rank the run.toml that the run began with: its feeder has "
                                         "another seed or ranks_per_member, and takes nothing from it.");
    return hr_fail(
        HEADRACE_WRONG_VERSION,
        "Build against the same Headrace as the feeder runs: it reads rings of version %.8s, not %s.",
        (char *)&theirs, RING_MAGIC);
}

static headrace_status check_alone(const headrace *out) {
    TRY(check_open(out));
    if (called != out) return HEADRACE_OK;
    return hr_fail(HEADRACE_NOT_OPEN, "This call interrupts another: let a signal's handler only set a flag.");
}

static headrace_status start(headrace *out, const char *run, int64_t member, int64_t number,
                             const char *node) {
    Rank *rank = &out->rank;
    TRY(hr_read_settings(&rank->settings, run, member, number, node));
    int64_t data_at = offsetof(Ring, data);
    hr_start_share(&rank->share, &rank->settings, &out->handover);
    TRY(hr_create_ring(&out->handover, &rank->settings, data_at, data_at + rank->share.bytes));
    TRY(hr_start_writer(&rank->writer, out->handover.memory, out->handover.bytes, rank->settings.rank));
    store(&rank->writer.ring->header.opened_ns, (int64_t)(now_s() * 1e9));
    store(&rank->writer.ring->header.start, rank->settings.start);
    struct timespec day;
    clock_gettime(CLOCK_REALTIME, &day);
    store(&rank->writer.ring->header.opened_us, day.tv_sec * 1000000 + day.tv_nsec / 1000);
    out->note = hr_new_note(&rank->settings, load(&rank->writer.ring->header.opened_ns));
    rank->draws.seed = (uint64_t)rank->writer.incarnation;
    rank->draws.published = rank->writer.serial;
    rank->budget.deadline_s = rank->settings.deadline_s;
    rank->step = NO_STEP;
    return HEADRACE_OK;
}

/* Unmaps from the end, until `stop_at`. The tables stay while a receipt could still turn staged.
 * Returns whether all is gone. */
static bool unmap_closed(headrace *out, double stop_at) {
    Handover *handover = &out->handover;
    Writer *writer = &out->rank.writer;
    int64_t tables_end = offsetof(Ring, attached);
    while (handover->bytes > tables_end && now_s() < stop_at) {
        int64_t used = MAX(writer->extents.capacity, MAX(out->footprint.resident, out->footprint.reserved));
        int64_t touched = MIN(handover->bytes - tables_end - 1, used); /* the rest is quick */
        int64_t left = tables_end + touched / UNMAPPED_AT_ONCE_BYTES * UNMAPPED_AT_ONCE_BYTES;
        munmap(handover->memory + left, (size_t)(handover->bytes - left));
        handover->bytes = left;
    }
    hr_reclaim(writer);
    bool is_awaited = !hr_is_counted(writer, writer->tallied) || writer->live_count;
    if (handover->bytes > tables_end || (is_awaited && out->has_feeder)) return false;
    munmap(handover->memory, (size_t)handover->bytes);
    handover->memory = NULL;
    writer->ring = NULL;
    return true;
}

/* A driver that opens one producer after another, and frees none, would run out of address space. */
static void unmap_closed_rings(void) {
    double stop_at = now_s() + UNMAPPING_S;
    lock();
    for (headrace **link = &producers, *out; (out = *link) && now_s() < stop_at;) {
        if (out->is_closed && unmap_closed(out, stop_at)) *link = out->next;
        else link = &out->next;
    }
    unlock();
}

static void destroy(headrace *out) {
    if (out->handover.memory) {
        hr_hang_up(&out->handover);
        munmap(out->handover.memory, (size_t)out->handover.bytes);
    }
    hr_release_errand(out->rank.share.left_bytes);
    hr_release_note(out->note);
    hr_free_settings(&out->rank.settings);
    hr_free_writer(&out->rank.writer);
    hr_free_kinds(out->rank.kinds.newest);
    free(out);
}

headrace_status headrace_open_abi(int abi, headrace **opened, const char *run, int64_t rank,
                                  const char *node) {
    return headrace_open_member_abi(abi, opened, run, HEADRACE_ANY_MEMBER, rank, node);
}

headrace_status headrace_open_member_abi(int abi, headrace **opened, const char *run, int64_t member,
                                         int64_t rank, const char *node) {
    Stopwatch stopwatch = {0};
    hr_start(&stopwatch);
    if (!opened) return hr_fail(HEADRACE_BAD_ARGUMENT, "Give the address of a `headrace *`, not NULL.");
    *opened = NULL;
    if (abi != HEADRACE_ABI)
        return hr_fail(HEADRACE_WRONG_VERSION,
                       "Compile again: this program was built for version %d of libheadrace's interface, but "
                       "runs with %d.",
                       abi, HEADRACE_ABI);
    pthread_once(&fork_watch, watch_forks);
    headrace *out = calloc(1, sizeof *out);
    if (!out) return hr_no_memory();
    hr_may_sleep(true); /* it reads files */
    unmap_closed_rings();
    out->rank.stopwatch = stopwatch;
    pthread_sigmask(SIG_BLOCK, NULL, &out->blocked);
    headrace_status status = start(out, run, member, rank, node);
    if (status) {
        hr_may_sleep(false);
        destroy(out);
        return status;
    }
    lock();
    out->next = producers;
    *opened = producers = out;
    unlock();
    const Settings *settings = &out->rank.settings;
    if (settings->ranks_per_member) /* before the offer, since from then on its feeder steers the ring */
        atomic_store(&out->rank.writer.ring->header.keep_rate, hr_shown_keep_rate(&out->handover, settings));
    if (!hr_ring_doorbell(&out->handover) || (settings->ranks && settings->rank >= settings->ranks))
        hr_leave_note(settings, out->rank.writer.incarnation);
    hr_read_notes(&out->rank.share, settings);
    show_gauge(out);
    hr_await_errands(ERRAND_S);
    hr_may_sleep(false);
    spend(&out->rank);
    return HEADRACE_OK;
}

int64_t headrace_member(const headrace *out) { return out ? hr_member(&out->rank.settings) : 0; }

int64_t hr_rank_in_member(const headrace *out) {
    return out->rank.settings.rank - headrace_member(out) * out->rank.settings.ranks_per_member;
}

int64_t headrace_incarnation(const headrace *out) { return out ? out->rank.writer.incarnation : 0; }

headrace_status headrace_reserve(headrace *out, int64_t bytes) {
    TRY(check_alone(out));
    if (bytes < 0) return hr_fail(HEADRACE_BAD_ARGUMENT, "Reserve 0 bytes or more, not %ld.", bytes);
    Writer *writer = &out->rank.writer;
    hr_heed_share(&out->rank);
    bytes = MIN(writer->most_bytes, bytes);
    raise_to(&writer->ring->header.reserved, bytes);
    bytes = MIN(writer->most_bytes, bytes + CHUNK_BYTES);
    hr_grow(writer, bytes);
    out->footprint.reserved = MAX(out->footprint.reserved, bytes);
    if (madvise(writer->ring->data, (size_t)bytes, MADV_POPULATE_WRITE))
        for (volatile char *page = writer->ring->data; page < writer->ring->data + bytes; page += PAGE_BYTES)
            *page = *page;
    show_gauge(out);
    return HEADRACE_OK;
}

static headrace_status declare(headrace *out, const char *name, const headrace_declaration *declaration) {
    Kind *kind;
    hr_start(&out->rank.stopwatch);
    TRY(hr_find_kind(&out->rank.kinds, name, &kind));
    headrace_status status = hr_check_held_out(&out->rank.settings, declaration);
    if (!status) status = hr_check_spanning(&out->rank.settings, declaration);
    if (!status) status = hr_declare(kind, declaration);
    kind->is_misdeclared = status && !kind->schema && !hr_cut_axes(&kind->declared);
    hr_forget_unused_kind(&out->rank.kinds);
    spend(&out->rank);
    return status;
}

headrace_status headrace_declare(headrace *out, const char *name, const headrace_declaration *declaration) {
    TRY(check_alone(out));
    headrace *interrupted = called;
    called = out;
    headrace_status status = declare(out, name, declaration);
    called = interrupted;
    return status;
}

headrace_status headrace_forget(headrace *out, int64_t first, int64_t last) {
    TRY(check_alone(out));
    if (first < 0 || first > last)
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give steps from 0 on, the first before the last, not %ld and %ld.",
                       first, last);
    headrace *interrupted = called;
    called = out;
    hr_start(&out->rank.stopwatch);
    headrace_status status = hr_forget_steps(&out->rank.writer, first, last, out->rank.step);
    out->rank.has_forgotten_step |= !status && first <= out->rank.step && out->rank.step <= last;
    if (!hr_ring_doorbell(&out->handover) || !load(&out->rank.writer.ring->header.feeder)) note_calls(out);
    spend(&out->rank);
    called = interrupted;
    return status;
}

headrace_status hr_revise_attributes(headrace *out, const char *name, const char *attributes) {
    Kind *kind;
    TRY(check_open(out));
    TRY(hr_find_kind(&out->rank.kinds, name, &kind));
    return hr_revise(kind, attributes, &out->rank.writer);
}

headrace_status hr_note_missed_steps(headrace *out, const char *name, History missed) {
    Kind *kind;
    TRY(check_open(out));
    TRY(hr_find_kind(&out->rank.kinds, name, &kind));
    TRY(hr_prepare_spanning(&kind->spanning, &out->rank.settings, kind->name));
    kind->spanning.has_missed_steps = true;
    *kind->spanning.history = missed;
    return HEADRACE_OK;
}

headrace_status headrace_wants(headrace *out, int64_t step, const char *kind, bool *wants) {
    if (!wants) return hr_fail(HEADRACE_BAD_ARGUMENT, "Give the address of a `bool`, not NULL.");
    *wants = true;
    TRY(check_alone(out));
    headrace *interrupted = called;
    called = out;
    headrace_status status = hr_wants(&out->rank, step, kind, wants);
    called = interrupted;
    return status;
}

headrace_status headrace_put(headrace *out, int64_t step, const char *kind, const headrace_field *fields,
                             int field_count, headrace_receipt *receipt) {
    return headrace_put_at(out, step, kind, NULL, 0, fields, field_count, receipt);
}

static headrace_status put(headrace *out, int64_t step, const char *kind, int64_t part, const int64_t *origin,
                           int origin_axes, const headrace_field *fields, int field_count, headrace_receipt *receipt) {
    bool new_step = step != out->rank.step;
    TRY(hr_put(&out->rank, step, kind, part, origin, origin_axes, fields, field_count, receipt));
    const Writer *writer = &out->rank.writer;
    int64_t puts = out->rank.budget.puts - out->rank.budget.brief_puts;
    if (new_step) out->noting_s = 0;
    if (!out->rank.was_brief && (puts < RINGING_PUTS || !(puts % RINGING_PUTS))) tell_of_put(out, puts);
    int64_t warmed = MIN(load(&writer->ring->header.warmed), out->handover.bytes - (int64_t)offsetof(Ring, data));
    hr_note_footprint(&out->footprint, new_step, writer->extents.top, out->rank.stopwatch.since, warmed);
    Extent idle = hr_left_s(out) > SHRINK_S ? hr_take_idle_pages(&out->footprint) : (Extent){0, 0};
    if (idle.bytes) {
        hr_may_sleep(true);
        madvise(out->rank.writer.ring->data + idle.offset, (size_t)idle.bytes, MADV_REMOVE);
        hr_may_sleep(false);
    }
    spend(&out->rank);
    return HEADRACE_OK;
}

headrace_status headrace_put_at(headrace *out, int64_t step, const char *kind, const int64_t *origin,
                                int origin_axes, const headrace_field *fields, int field_count,
                                headrace_receipt *receipt) {
    return headrace_put_part(out, step, kind, HEADRACE_NO_PART, origin, origin_axes, fields, field_count, receipt);
}

headrace_status headrace_put_part(headrace *out, int64_t step, const char *kind, int64_t part,
                                  const int64_t *origin, int origin_axes, const headrace_field *fields,
                                  int field_count, headrace_receipt *receipt) {
    headrace_receipt got = {0};
    if (receipt) *receipt = got;
    TRY(check_alone(out));
    headrace *interrupted = called;
    called = out;
    headrace_status status = put(out, step, kind, part, origin, origin_axes, fields, field_count, &got);
    called = interrupted;
    /* If a handler closed it before the put was published, no feeder sees it. */
    if (out->refusal && !(0 < got.serial && got.serial <= out->last_serial)) return check_open(out);
    if (receipt) *receipt = got;
    return status;
}

static headrace_status put_boxes(headrace *out, Boxes *boxes, const char *kind, const headrace_field *fields) {
    Rank *rank = &out->rank;
    hr_start(&rank->stopwatch);
    TRY(hr_check_boxes(boxes, rank, kind, fields));
    for (int64_t at = 0; at < boxes->count && !out->refusal;) {
        headrace_receipt got;
        const headrace_field *own = hr_fields_of_box(boxes, at);
        /* The time since the last put belongs to the step, which the first box may begin. */
        rank->gathering.spent_s = hr_lap(&rank->stopwatch, &rank->gathering.excused_s);
        TRY(put(out, boxes->step, kind, at ? HEADRACE_NO_PART : boxes->part, boxes->origins + at * boxes->axes,
                boxes->axes, own, boxes->field_count, &got));
        at = hr_count_boxes_after(boxes, at, rank, got);
    }
    if (boxes->count) spend(rank);
    return HEADRACE_OK;
}

headrace_status headrace_put_boxes(headrace *out, int64_t step, const char *kind, int64_t part, int64_t count,
                                   const int64_t *origins, int origin_axes, const headrace_field *fields,
                                   int field_count, headrace_receipt *receipts) {
    TRY(check_alone(out));
    Boxes boxes = {.step = step, .part = part, .count = count, .origins = origins, .axes = origin_axes,
                   .field_count = field_count, .receipts = receipts};
    headrace *interrupted = called;
    called = out;
    headrace_status status = put_boxes(out, &boxes, kind, fields);
    hr_free_boxes(&boxes);
    hr_forget_unused_kind(&out->rank.kinds);
    called = interrupted;
    return out->refusal ? check_open(out) : status;
}

bool headrace_staged(headrace *out, const headrace_receipt *receipt) {
    if (!out || !receipt) return false;
    bool is_closed = out->is_closed;
    if (is_closed) lock();
    Writer *writer = &out->rank.writer;
    bool is_staged = receipt->serial < 0 && receipt->serial >= -writer->tallied.serial
                         ? hr_is_counted(writer, (TallyMark){-receipt->serial, receipt->slot})
                         : hr_is_staged(writer, receipt->serial, receipt->slot);
    if (is_closed) unlock();
    if (is_staged) return true;
    if (called) return false;
    called = out;
    hr_ring_doorbell(&out->handover); /* its feeder may be a new one */
    called = NULL;
    return false;
}

static _Unwind_Reason_Code seek_signals_frame(struct _Unwind_Context *frame, void *is_found) {
    _Unwind_GetIPInfo(frame, is_found);
    return *(int *)is_found ? _URC_END_OF_STACK : _URC_NO_REASON;
}

/* A handler runs with its signal blocked or, with SA_NODEFER, shows only on the stack. */
static bool seems_in_handler(const headrace *out) {
    sigset_t blocked;
    pthread_sigmask(SIG_BLOCK, NULL, &blocked);
    int may_hide = 0, is_found = 0;
    for (int number = 1; number < NSIG; number++) {
        struct sigaction action;
        if (sigaction(number, NULL, &action)) continue;
        may_hide |= action.sa_flags & SA_NODEFER;
        if (sigismember(&blocked, number) <= sigismember(&out->blocked, number)) continue;
        if (action.sa_handler == SIG_DFL ? action.sa_flags & (int)SA_RESETHAND : action.sa_handler != SIG_IGN) return true;
    }
    if (may_hide) _Unwind_Backtrace(seek_signals_frame, &is_found);
    return is_found;
}

headrace_status headrace_close(headrace *out, headrace_ending how) {
    if (how != HEADRACE_FINISHED && how != HEADRACE_ABORTED && how != HR_UNKNOWN)
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Close with HEADRACE_FINISHED or HEADRACE_ABORTED.");
    if (out && out->refusal) return HEADRACE_OK;
    headrace_status status = check_open(out); /* a refused ring is closed all the same */
    if (!out) return status;
    headrace *interrupted = called;
    bool was_in_handler = hr_is_in_handler;
    hr_is_in_handler = interrupted || seems_in_handler(out);
    called = out;
    double began = hr_start(&out->rank.stopwatch), give_up_at = began + hr_left_s(out) - 2 * RETRY_S;
    Header *header = &out->rank.writer.ring->header;
    if (out->rank.writer.forgets && !hr_is_in_handler) {
        hr_reclaim(&out->rank.writer);
        hr_catch_up(&out->rank.writer, false);
    }
    note_calls(out);
    out->last_serial = load(&header->published);
    store(&header->closed_ns, (int64_t)(now_s() * 1e9));
    store(&header->closed, how);
    double last_wait_at = began + LAST_ANSWER_S - out->rank.budget.spent_s;
    double answer_by = MIN(began + ANSWER_S, last_wait_at);
    int64_t feeder = load(&header->feeder);
    bool has_feeder = hr_ring_doorbell(&out->handover), has_put = out->rank.step != NO_STEP;
    /* The notes come before the last offer, so that a feeder that starts now gets one or the other. */
    if (!hr_is_answered(&out->handover, answer_by) && !load(&header->refused)) {
        hr_leave_ending(&out->rank.settings, header);
        if (has_feeder || (has_put && !load(&header->stopped)))
            hr_write_note(out->note, &out->handover, feeder, true);
        hr_await_errands(MIN(ERRAND_S, last_wait_at - now_s()));
    }
    while (!(out->has_feeder = hr_ring_doorbell(&out->handover)) && now_s() < give_up_at)
        nanosleep(&(struct timespec){.tv_nsec = (long)(RETRY_S * 1e9)}, NULL);
    spend(&out->rank);
    /* The memory stays mapped until a later open: unmapping gigabytes would break the deadline.
     * The feeder empties it. */
    out->refusal = "This producer is closed: put before closing it, or open a new one.";
    if (interrupted == out) hr_let_go_of_header(&out->handover);
    if (has_put && how != HEADRACE_ABORTED && !out->has_feeder && !load(&header->feeder)) linger(out);
    hr_hang_up(&out->handover);
    spend(&out->rank);
    note_overrun(&out->rank.settings, &header->unexcused_us, &header->unexcused_step, "");
    note_overrun(&out->rank.settings, &header->worked_us, &header->worked_step, " worked");
    out->is_closed = interrupted != out; /* or else a call is still using its ring */
    hr_is_in_handler = was_in_handler;
    called = interrupted;
    return status;
}

void headrace_free(headrace *out) {
    if (!out) return;
    headrace_close(out, HEADRACE_ABORTED);
    if (called == out) called = NULL; /* a handler jumped out of that call, and the address may be used again */
    lock();
    headrace **link = &producers;
    while (*link && *link != out) link = &(*link)->next;
    if (*link) *link = out->next;
    unlock();
    destroy(out);
}
