#include "memory.h"

#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

#include "unread.h"

#define FEEDER_BYTES (64 * MB)
#define TABLES_BYTES ((int64_t)offsetof(Ring, attached))
#define LOOK_EVERY_S 1.0 /* and whenever the ring has grown */
#define LOOK_S 0.04

/* The number at the start of the first of these variables that has one, or 0. */
static int64_t count_in(const char *const *names) {
    for (; *names; names++) {
        const char *text = getenv(*names);
        int count;
        if (text && *text >= '1' && *text <= '9' && sscanf(text, "%9d", &count) == 1) return count;
    }
    return 0;
}

/* Lowers `bytes` to the limits of this cgroup and of those above it. `group` is cut short on the way. */
static int64_t within_cgroup(int64_t bytes, const char *mount, char *group, const char *name) {
    for (char *end = group + strlen(group); end; end = strrchr(group, '/')) {
        char *path;
        long long limit;
        *end = 0;
        if (asprintf(&path, "/sys/fs/cgroup%s%s/%s", mount, group, name) < 0) break;
        FILE *file = fopen(path, "re");
        free(path);
        if (!file) continue;
        if (fscanf(file, "%lld", &limit) == 1 && limit < bytes) bytes = limit;
        fclose(file);
    }
    return bytes;
}

static int64_t machine_bytes(int64_t bytes) {
    char line[PATH_MAX];
    FILE *file = fopen("/proc/self/cgroup", "re");
    while (file && fgets(line, sizeof line, file)) {
        line[strcspn(line, "\n")] = 0;
        char *rest = line + strcspn(line, ":");
        if (!strncmp(rest, "::", 2)) bytes = within_cgroup(bytes, "", rest + 2, "memory.max");
        else if (!strncmp(rest, ":memory:", 8))
            bytes = within_cgroup(bytes, "/memory", rest + 8, "memory.limit_in_bytes");
    }
    if (file) fclose(file);
    return bytes;
}

int64_t hr_address_space_left(void) {
    struct rlimit limit;
    long long pages = 0;
    if (getrlimit(RLIMIT_AS, &limit) || limit.rlim_cur > INT64_MAX) return INT64_MAX;
    FILE *file = fopen("/proc/self/statm", "re");
    if (file && fscanf(file, "%lld", &pages) != 1) pages = 0;
    if (file) fclose(file);
    return (int64_t)limit.rlim_cur - pages * sysconf(_SC_PAGESIZE);
}

/* As mappable_ring_bytes in core/settings/memory_budget.py. */
static int64_t within_address_space(int64_t bytes, const Settings *settings) {
    return MIN(bytes, MAX(MB, hr_address_space_left() / (settings->has_ring_mb ? 2 : 8)));
}

static int64_t share_of(const Share *share, int64_t ranks) {
    return MAX(MB, share->for_rings_bytes / ranks - TABLES_BYTES - share->marks_bytes);
}

void hr_start_share(Share *share, const Settings *settings, const Handover *handover) {
    static const char *const nodes[] = {"HEADRACE_LOCAL_NODES", NULL};
    static const char *const ranks[] = {"HEADRACE_LOCAL_RANKS", "OMPI_COMM_WORLD_LOCAL_SIZE", "MPI_LOCALNRANKS",
                                        "PALS_LOCAL_SIZE",      "SLURM_STEP_TASKS_PER_NODE",  NULL};
    int64_t ram_bytes = sysconf(_SC_PAGESIZE) * sysconf(_SC_PHYS_PAGES), total = settings->memory_bytes;
    int64_t most = settings->has_ring_mb ? MIN(settings->ring_bytes, ram_bytes) : ram_bytes;
    most = within_address_space(most, settings);
    *share = (Share){.handover = handover, .bytes = most, .mappable_bytes = most, .ranks = MAX(1, count_in(ranks))};
    if (!total) total = machine_bytes(ram_bytes) / MAX(1, count_in(nodes)) / 4;
    share->for_rings_bytes = total - MAX(FEEDER_BYTES, total / 8);
    if (!(share->heeds_node = !settings->has_ring_mb || settings->memory_bytes)) return;
    share->counts_ranks = !count_in(ranks);
    share->bytes = MIN(most, share_of(share, share->ranks));
}

static void look(Share *share, const Settings *settings) {
    Neighbours others = hr_find_neighbours(share->handover, settings, LOOK_S);
    /* One that came first may have filled more than is now its share. */
    int64_t bytes = MIN(share_of(share, 1 + others.ranks), MAX(MB, share_of(share, 1) - others.bytes));
    share->bytes = MIN(bytes, others.are_all ? share->mappable_bytes : share->bytes);
    share->ranks = 1 + others.ranks;
}

void hr_read_notes(Share *share, const Settings *settings) {
    if (share->handover->socket >= 0) share->left_bytes = hr_sum_bytes_left_behind(settings);
}

static void count_marks(Share *share, const Ring *ring) {
    share->marks_bytes = 0;
    for (int n = 0; n < MOST_ATTACHED; n++) share->marks_bytes += load(ring->attached[n]) ? MARKS_BYTES : 0;
    if (share->marks_bytes && share->heeds_node) share->bytes = MIN(share->bytes, share_of(share, share->ranks));
}

int64_t hr_most_bytes(Share *share, const Settings *settings, const Writer *writer) {
    int64_t top = writer->extents.top;
    count_marks(share, writer->ring);
    bool is_stale = !share->looked_at || now_s() - share->looked_at > LOOK_EVERY_S;
    if (is_stale || top > share->top + MB) {
        share->looked_at = now_s();
        share->top = MAX(top, share->top);
        if (share->counts_ranks) look(share, settings);
    }
    int64_t left_bytes = share->handover->socket < 0 ? 0 : hr_errand_sum(share->left_bytes);
    if (!left_bytes || load(&writer->ring->header.feeder)) return share->bytes;
    int64_t untaken = MAX(share_of(share, share->ranks), share->bytes) - left_bytes / share->ranks;
    return MAX(0, MIN(share->bytes, untaken));
}
