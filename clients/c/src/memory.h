/* A rank's share of its node's memory, as in core/settings/memory_budget.py and transport/machine.py. */
#pragma once
#include "handover.h"
#include "writer.h"

typedef struct {
    const Handover *handover;
    int64_t bytes;                   /* the most data that this rank's ring may hold, beside its tables */
    int64_t mappable_bytes, for_rings_bytes;
    int64_t marks_bytes;             /* of attached runs */
    int64_t ranks;                   /* on the node, as far as is known */
    bool counts_ranks;               /* since no launcher has said how many there are */
    double looked_at;
    int64_t top;                     /* the ring's highest at any look */
    Errand *left_bytes;              /* by earlier starts and members */
    bool heeds_node;                 /* unless `ring_mb` alone is set */
} Share;

void hr_start_share(Share *share, const Settings *settings, const Handover *handover);

/* As the rank opens. It waits for no file system. */
void hr_read_notes(Share *share, const Settings *settings);

/* For the step that begins, as in producer/share.py. */
int64_t hr_most_bytes(Share *share, const Settings *settings, const Writer *writer);

/* What this process may still map under `ulimit -v`. INT64_MAX if there is no such limit. */
int64_t hr_address_space_left(void);
