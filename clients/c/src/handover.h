/* How a ring gets to its feeder: "Handing it over" in docs/ring.md. Nothing here draws a signal. */
#pragma once
#include "errands.h"
#include "ring.h"
#include "settings.h"

typedef struct {
    char *memory;
    int64_t bytes;
    int file, socket, sign, pipe, gauge; /* -1 when closed */
    int64_t shown_mib;                   /* by the gauge */
    char sign_text[80];
    Key address_key, token;
} Handover;

/* Makes and maps the ring's file: as large as `most_bytes` if the process's limits allow. */
headrace_status hr_create_ring(Handover *handover, const Settings *settings, int64_t least_bytes,
                               int64_t most_bytes);

/* Wakes the feeder, first offering it the ring if none has it. Returns whether one has it now. */
bool hr_ring_doorbell(Handover *handover);

/* Whether a feeder has looked at the ring since this call began. It is the one call that waits. */
bool hr_is_answered(Handover *handover, double give_up_at);

/* For a thread that has no part in the rank's calls. Returns whether a feeder has the ring now. */
bool hr_offer_again(Handover *handover);

int64_t hr_resident_bytes(const Handover *handover);

/* Shows the node's other ranks what this ring takes, as Gauge in ring/handover.py does. */
void hr_show_gauge(Handover *handover, const Settings *settings);
void hr_hide_gauge(Handover *handover);

/* The other ranks that run on this node, and the memory that their rings take, by their gauges. */
typedef struct {
    int64_t ranks, bytes;
    bool are_all; /* the search was not cut short */
} Neighbours;

Neighbours hr_find_neighbours(const Handover *handover, const Settings *settings, double most_s);

/* As shown_keep_rate in ring/rate_gauge.py. */
double hr_shown_keep_rate(const Handover *handover, const Settings *settings);

/* As let_go_of_header in ring/handover.py. */
void hr_let_go_of_header(const Handover *handover);

/* Closes the descriptors, and leaves the memory mapped. */
void hr_hang_up(Handover *handover);

/* The rest only start errands. This says in the run directory that this rank has started, as ring/notes.py does. */
void hr_leave_note(const Settings *settings, int64_t incarnation);

/* Says there how it has ended, as ring/endings.py does. */
void hr_leave_ending(const Settings *settings, const Header *header);

/* The name in the run's `logs` of the node's notes of one kind. */
const char *hr_name_notes(char name[static 64], const Settings *settings, const char *suffix);
