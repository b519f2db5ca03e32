/* The note that a rank keeps in the run directory while no feeder has read its ring, as ring/unread.py does. */
#pragma once
#include "handover.h"

typedef struct UnreadNote UnreadNote;

/* NULL if there is no memory for it. The rest then do nothing. */
UnreadNote *hr_new_note(const Settings *settings, int64_t opened_ns);
void hr_release_note(UnreadNote *note);

/* Writes the note from the ring as it is now. Returns whether it has begun an errand.
 * `feeder` is the header's, from just before the rank found the ring unread.
 * Only the last is run here if there is no thread for it. */
bool hr_write_note(UnreadNote *note, const Handover *handover, int64_t feeder, bool is_last);

/* Removes the note, if there is one. */
void hr_remove_note(UnreadNote *note);

/* Sums the bytes in the node's notes. */
Errand *hr_sum_bytes_left_behind(const Settings *settings);
