/* How a ring gets to its feeder: "Handing it over" in docs/ring.md. Nothing here draws a signal. */
#pragma once
#include "errands.h"
#include "ring.h"
#include "settings.h"

typedef struct {
    char *memory;
    int64_t bytes;
    int file, socket, sign, pipe; /* -1 when closed */
    int holder[2];                /* both ends of its pipe, so that writing draws no signal; or -1 */
    Key address_key, token;
} Handover;

/* Makes and maps the ring's file: as large as `most_bytes` if the process's limits allow. */
headrace_status hr_create_ring(Handover *handover, const Settings *settings, int64_t least_bytes,
                               int64_t most_bytes);

/* Wakes the feeder, first offering it the ring if none has it. Returns whether one has it now. */
bool hr_ring_doorbell(Handover *handover);

/* Whether a feeder has looked at the ring since this call began. It is the one call that waits. */
bool hr_is_answered(Handover *handover, double give_up_at);

/* The other ranks that run on this node, and the memory that their rings take. */
typedef struct {
    int64_t ranks, bytes;
    bool are_all; /* the search was not cut short */
} Neighbours;

Neighbours hr_find_neighbours(const Handover *handover, const Settings *settings, double most_s);

/* The memory in the rings that holders keep, of ranks that have gone. */
int64_t hr_held_bytes(const Handover *handover, const Settings *settings, double most_s);
void hr_put_up_holders_sign(const Handover *handover, int sign, int pid);

/* As let_go_of_header in ring/handover.py. */
void hr_let_go_of_header(const Handover *handover);

/* Closes the descriptors, and leaves the memory mapped. */
void hr_hang_up(Handover *handover);

/* The rest only start errands. This says in the run directory that this rank has started, as ring/notes.py does. */
void hr_leave_note(const Settings *settings, int64_t incarnation);

/* Says there how it has ended, as ring/endings.py does. */
void hr_leave_ending(const Settings *settings, const Header *header);

/* Says there how much memory its ring keeps while it waits for a paused feeder, and sums what others said. */
void hr_leave_bytes(const Settings *settings, const Handover *handover);
Errand *hr_sum_bytes_left_behind(const Settings *settings);
