/* How a ring gets to its feeder: "Handing it over" in docs/ring.md. Nothing here blocks or draws a signal. */
#pragma once
#include "ring.h"
#include "settings.h"

typedef struct {
    char *memory;
    int64_t bytes;
    int file, socket, sign, pipe; /* -1 when closed */
    Key address_key, token;
} Handover;

/* Makes and maps the ring's file: as large as `most_bytes` if the process's limits allow. */
headrace_status hr_create_ring(Handover *handover, const Settings *settings, int64_t least_bytes,
                               int64_t most_bytes);

/* Wakes the feeder, first offering it the ring if none has it. Returns whether one has it now. */
bool hr_ring_doorbell(Handover *handover);

/* Closes the descriptors, and leaves the memory mapped. */
void hr_hang_up(Handover *handover);

/* Says in the run directory that this rank has started, as ring/notes.py does. */
void hr_leave_note(const Settings *settings, int64_t incarnation);

/* Says there how it has ended, as ring/endings.py does. */
void hr_leave_ending(const Settings *settings, const Header *header);
