#include "settings.h"

#include <errno.h>
#include <limits.h>
#include <locale.h>
#include <math.h>
#define OPENSSL_SUPPRESS_DEPRECATED /* see hr_sign */
#include <openssl/sha.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "domain.h"
#include "status.h"
#include "toml.h"

#define WHITE_SPACE " \t\n\r\v\f"
#define DEFAULT_KEEPER "127.0.0.1:7400" /* as in core/settings/config.py */
enum { MIN_SECRET_BYTES = 16 };

static const char *given(const char *text) { return text && *text ? text : NULL; }

static const char *or_variable(const char *text, const char *name) {
    return given(text) ? text : given(getenv(name));
}

/* Returns the end of the digits, or NULL if there is no such number. */
static const char *read_natural(const char *text, int base, int64_t *number) {
    char *end;
    errno = 0;
    *number = strtoll(text, &end, base);
    return errno || end == text || *number < 0 ? NULL : end;
}

static void drop_underscores(const char *value, char *plain) {
    do *plain = *value, plain += *value != '_';
    while (*value++);
}

static bool read_integer(const char *value, int64_t *number) {
    char plain[TOML_TEXT_BYTES] = "";
    drop_underscores(value, plain);
    int base = plain[0] != '0' ? 10 : plain[1] == 'x' ? 16 : plain[1] == 'o' ? 8 : plain[1] == 'b' ? 2 : 10;
    const char *end = read_natural(plain + (base == 10 ? 0 : 2), base, number);
    return end && !*end;
}

static bool read_amount(const char *value, double most, double *number) {
    int64_t integer;
    char plain[TOML_TEXT_BYTES], *end;
    if (read_integer(value, &integer)) return (*number = (double)integer) <= most;
    drop_underscores(value, plain);
    locale_t with_points = newlocale(LC_ALL_MASK, "C", 0); /* the simulation's may have a decimal comma */
    if (!with_points) return false;
    *number = strtod_l(plain, &end, with_points);
    freelocale(with_points);
    return end != plain && !*end && isgreaterequal(*number, 0) && *number <= most;
}

static bool read_positive(const char *value, double most, double *number) {
    return read_amount(value, most, number) && *number > 0;
}

static bool note_kind_weight(Settings *settings, const char *kind, double weight) {
    KindWeight *entry = malloc(sizeof *entry + strlen(kind) + 1);
    if (!entry) return false;
    entry->next = settings->kind_weights;
    entry->weight = weight;
    strcpy(entry->kind, kind);
    settings->kind_weights = entry;
    settings->least_kind_weight = MIN(settings->least_kind_weight, weight);
    return true;
}

static bool note_rank_weight(Settings *settings, const char *ranks, double weight) {
    int64_t first, last;
    const char *end = read_natural(ranks, 10, &first);
    last = first;
    if (end && *end == '-') end = read_natural(end + 1, 10, &last);
    if (!settings->rank_weight && first <= settings->rank && settings->rank <= last)
        settings->rank_weight = weight;
    settings->has_rank_weights = true;
    settings->least_rank_weight = MIN(settings->least_rank_weight, weight);
    return end && !*end;
}

static bool is(const TomlPath *path, int depth, const char *section, const char *key) {
    return path->depth == depth && !strcmp(path->keys[0], section) && !strcmp(path->keys[1], key);
}

static bool note_setting(void *context, const TomlPath *path, const char *value, const char *text) {
    Settings *settings = context;
    double number;
    if (is(path, 2, "run", "seed")) return read_integer(value, (int64_t *)&settings->seed);
    if (is(path, 2, "run", "id")) return read_integer(value, &settings->run_id);
    if (is(path, 2, "run", "keepers")) return settings->first_keeper || (settings->first_keeper = strdup(text));
    if (is(path, 2, "run", "format")) return read_integer(value, &settings->format);
    if (is(path, 2, "training", "held_out_share")) return read_amount(value, 0.5, &settings->held_out_share);
    if (is(path, 2, "training", "held_out_steps")) return read_integer(value, &settings->held_out_steps);
    if (is(path, 2, "simulation", "deadline_ms")) {
        if (!read_positive(value, 450, &number)) return false;
        settings->deadline_s = number / 1e3;
    } else if (is(path, 2, "simulation", "ring_mb")) {
        if (!read_amount(value, 1e9, &number)) return false;
        settings->ring_bytes = (int64_t)(number * MB);
        settings->has_ring_mb = number > 0;
    } else if (is(path, 2, "simulation", "memory_mb")) {
        if (!read_amount(value, 1e9, &number)) return false;
        settings->memory_bytes = (int64_t)(number * MB);
    } else if (is(path, 3, "drops", "kind_weights")) {
        return read_positive(value, 1e9, &number) && number >= 1e-9 &&
               note_kind_weight(settings, path->keys[2], number);
    } else if (is(path, 3, "drops", "rank_weights")) {
        return read_positive(value, 1e9, &number) && number >= 1e-9 &&
               note_rank_weight(settings, path->keys[2], number);
    }
    return true;
}

static bool note_ranks(void *context, const TomlPath *path, const char *value, const char *text) {
    (void)text;
    Settings *settings = context;
    if (is(path, 2, "simulation", "ranks")) return read_integer(value, &settings->ranks);
    return !is(path, 2, "simulation", "ranks_per_member") || read_integer(value, &settings->ranks_per_member);
}

/* As _rank_in_run in producer/producer.py. */
static headrace_status join_member(Settings *settings, int64_t member) {
    int64_t size = settings->ranks_per_member;
    if (!size)
        return hr_fail(HEADRACE_BAD_RUN,
                       "Set simulation.ranks_per_member in run.toml, since only an ensemble has members.");
    if (settings->rank >= size)
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give a rank from 0 to %ld, as ranks_per_member says, not %ld.",
                       size - 1, settings->rank);
    int64_t members = (settings->ranks ? MIN(settings->ranks, MAX_COUNT) : MAX_COUNT) / size;
    if (member < 0 || member >= members)
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give a member from 0 to %ld, as simulation.ranks says, not %ld.",
                       members - 1, member);
    settings->rank += member * size;
    return HEADRACE_OK;
}

/* Returns text to be freed, or NULL with errno set. */
static char *read_file(const char *directory, const char *name, struct stat *facts) {
    char *path, *text = NULL;
    if (asprintf(&path, "%s/%s", directory, name) < 0) return NULL;
    FILE *file = fopen(path, "re");
    if (file && !fstat(fileno(file), facts) && (text = calloc((size_t)facts->st_size + 1, 1)) &&
        fread(text, 1, (size_t)facts->st_size, file) < (size_t)facts->st_size) {
        free(text);
        text = NULL;
    }
    int error = errno;
    if (file) fclose(file);
    free(path);
    errno = error;
    return text;
}

static headrace_status read_toml(Settings *settings, const char *run, int64_t member) {
    struct stat facts;
    char *text = read_file(run, "run.toml", &facts);
    if (!text)
        return hr_fail(HEADRACE_BAD_RUN,
                       "Cannot read %s/run.toml (%m): check the path, or run `headrace init %s`.", run, run);
    /* In two passes, since the weights go by the rank's number in the whole run. */
    int line = hr_walk_toml(text, note_ranks, settings);
    headrace_status status = line || member == HEADRACE_ANY_MEMBER ? HEADRACE_OK : join_member(settings, member);
    if (!line && !status) line = hr_walk_toml(text, note_setting, settings);
    free(text);
    if (!line) return status;
    return hr_fail(HEADRACE_BAD_RUN,
                   "Correct line %d of %s/run.toml (docs/configuration.md lists the settings).", line, run);
}

static headrace_status derive_keys(Settings *settings, const char *secret, const char *node) {
    secret += strspn(secret, WHITE_SPACE);
    size_t length = strlen(secret);
    while (length && strchr(WHITE_SPACE, secret[length - 1])) length--;
    if (length < MIN_SECRET_BYTES)
        return hr_fail(HEADRACE_BAD_RUN, "The run's secret is too short: use at least %d random characters.",
                       MIN_SECRET_BYTES);
    char run[32] = "", ring[96]; /* as Run.key in core/settings/run.py */
    if (settings->run_id) snprintf(run, sizeof run, "run/%lld/", (long long)settings->run_id);
    int end = snprintf(ring, sizeof ring, "%sring/%llu", run, (unsigned long long)settings->seed);
    if (settings->ranks_per_member) sprintf(ring + end, "/%lld", (long long)settings->ranks_per_member);
    TRY(hr_sign(&settings->ring_key, secret, length, ring, strlen(ring)));
    char host[HOST_NAME_MAX + 1] = "", *purpose;
    gethostname(host, HOST_NAME_MAX);
    node = or_variable(node, "HEADRACE_NODE");
    const char *keeper = settings->run_id ? "" : settings->first_keeper ? settings->first_keeper : DEFAULT_KEEPER;
    if (asprintf(&purpose, "%saddress/feeder/%s%s%s", run, node ? node : host, *keeper ? "/" : "", keeper) < 0)
        return hr_no_memory();
    headrace_status status = hr_sign(&settings->address_key, secret, length, purpose, strlen(purpose));
    free(purpose);
    return status;
}

static headrace_status read_secret(Settings *settings, const char *run, const char *node) {
    const char *variable = given(getenv("HEADRACE_SECRET"));
    if (variable) return derive_keys(settings, variable, node);
    struct stat facts;
    char *secret = read_file(run, "secret", &facts);
    if (!secret)
        return hr_fail(
            HEADRACE_BAD_RUN,
            "Cannot read %s/secret (%m): copy it from where the run was made, or set HEADRACE_SECRET.", run);
    headrace_status status;
    if (facts.st_mode & 077)
        status = hr_fail(HEADRACE_BAD_RUN,
                         "Other users can read the run's secret: run `chmod 600 %s/secret`.", run);
    else if (strlen(secret) < (size_t)facts.st_size)
        status = hr_fail(HEADRACE_BAD_RUN, "Make %s/secret text, as `headrace init` does.", run);
    else status = derive_keys(settings, secret, node);
    explicit_bzero(secret, (size_t)facts.st_size);
    free(secret);
    return status;
}

static headrace_status rank_from_environment(int64_t *rank) {
    static const char *const names[] = {"HEADRACE_RANK", "OMPI_COMM_WORLD_RANK", "PMIX_RANK",
                                        "PMI_RANK",      "SLURM_PROCID",         NULL};
    *rank = 0;
    for (const char *const *name = names; *name; name++) {
        const char *text = given(getenv(*name));
        if (!text) continue;
        const char *end = read_natural(text, 10, rank);
        if (end && !*end) break;
        return hr_fail(HEADRACE_BAD_RUN, "Set %s to this rank's number, not '%s'.", *name, text);
    }
    return HEADRACE_OK;
}

static headrace_status member_from_environment(int64_t *member) {
    const char *text = given(getenv("HEADRACE_MEMBER")), *end = text ? read_natural(text, 10, member) : "";
    if (end && !*end) return HEADRACE_OK;
    return hr_fail(HEADRACE_BAD_RUN, "Set HEADRACE_MEMBER to this member's number, not '%s'.", text);
}

static headrace_status start_from_environment(int64_t *start) {
    const char *text = given(getenv("HEADRACE_START")), *end = text ? read_natural(text, 10, start) : "";
    if (end && !*end && *start < (int64_t)1 << 48) return HEADRACE_OK;
    return hr_fail(HEADRACE_BAD_RUN, "Set HEADRACE_START to this start's number, not '%s'.", text);
}

headrace_status hr_read_settings(Settings *settings, const char *run, int64_t member, int64_t rank,
                                 const char *node) {
    *settings = (Settings){
        .deadline_s = 0.4, .held_out_steps = 1, .least_rank_weight = 1, .least_kind_weight = 1};
    if (!(run = or_variable(run, "HEADRACE_RUN")))
        return hr_fail(HEADRACE_BAD_RUN,
                       "Start this program with `headrace run`, or set HEADRACE_RUN to the run directory.");
    if (rank == HEADRACE_ANY_RANK) TRY(rank_from_environment(&rank));
    if (rank < 0 || rank > MAX_COUNT)
        return hr_fail(HEADRACE_BAD_ARGUMENT, "Give a rank from 0 to %d, not %ld.", MAX_COUNT, rank);
    settings->rank = rank;
    if (member == HEADRACE_ANY_MEMBER) TRY(member_from_environment(&member));
    TRY(start_from_environment(&settings->start));
    settings->directory = realpath(run, NULL); /* the simulation may change directory before it closes */
    if (!settings->directory && !(settings->directory = strdup(run))) return hr_no_memory();
    TRY(read_toml(settings, run, member));
    return read_secret(settings, run, node);
}

void hr_free_settings(Settings *settings) {
    free(settings->directory);
    free(settings->first_keeper);
    for (KindWeight *next; settings->kind_weights; settings->kind_weights = next) {
        next = settings->kind_weights->next;
        free(settings->kind_weights);
    }
}

double hr_weight(const Settings *settings, const char *kind) {
    const KindWeight *named = settings->kind_weights;
    while (named && strcmp(named->kind, kind)) named = named->next;
    double by_rank = settings->rank_weight ? settings->rank_weight : 1, by_kind = named ? named->weight : 1;
    return by_rank * by_kind / (settings->least_kind_weight * settings->least_rank_weight);
}

headrace_status hr_check_held_out(const Settings *settings, const headrace_declaration *declared) {
    if (!declared || !settings->held_out_share) return HEADRACE_OK;
    int64_t targets = MAX(1, declared->targets);
    /* As in producer/kinds.py. */
    if (0 < settings->format && settings->format <= 5 && targets == 1) return HEADRACE_OK;
    if (settings->held_out_steps / 2 / targets >= declared->target_after) return HEADRACE_OK;
    return hr_fail(HEADRACE_BAD_ARGUMENT,
                   "Start a new run with training.held_out_steps at %.0f or more, which is twice the steps "
                   "that a pair or window spans: it is held out only if all its steps are. "
                   "(To resume an older run that had such pairs, set run.format = 5.)",
                   2.0 * (double)targets * (double)declared->target_after);
}

headrace_status hr_check_spanning(const Settings *settings, const headrace_declaration *declared) {
    if (!declared || !hr_has_domain(declared)) return HEADRACE_OK;
    if (settings->has_rank_weights)
        return hr_fail(HEADRACE_BAD_ARGUMENT,
                       "Leave `drops.rank_weights` out: a sample of a kind with a `domain` has no one rank.");
    if (settings->start) return HEADRACE_OK;
    return hr_fail(HEADRACE_BAD_RUN,
                   "Set HEADRACE_START to one number for all ranks, 1 or more, and to a higher one at each new "
                   "start of the simulation: a kind with a `domain` joins only the boxes of one start.");
}

int64_t hr_member(const Settings *settings) {
    return settings->ranks_per_member ? settings->rank / settings->ranks_per_member : 0;
}

/* The SHA-256 of one text followed by another. */
static bool digest(unsigned char *to, const void *first, size_t first_bytes, const void *second,
                   size_t second_bytes) {
    SHA256_CTX state;
    bool is_done = SHA256_Init(&state) && SHA256_Update(&state, first, first_bytes) &&
                   SHA256_Update(&state, second, second_bytes) && SHA256_Final(to, &state);
    explicit_bzero(&state, sizeof state);
    return is_done;
}

/* HMAC-SHA256, by RFC 2104. OpenSSL's own crashes once its exit handler has run, and a rank may put and close
 * later than that. Only these older calls need none of OpenSSL's global state. */
headrace_status hr_sign(Key *signature, const void *key, size_t key_bytes, const void *text,
                        size_t text_bytes) {
    enum { INNER_PAD = 0x36, OUTER_PAD = 0x5c };
    unsigned char padded[SHA256_CBLOCK] = {0}, inner[SHA256_DIGEST_LENGTH];
    bool is_done = true;
    if (key_bytes > sizeof padded) is_done = digest(padded, key, key_bytes, "", 0);
    else memcpy(padded, key, key_bytes);
    for (size_t i = 0; i < sizeof padded; i++) padded[i] ^= INNER_PAD;
    is_done = is_done && digest(inner, padded, sizeof padded, text, text_bytes);
    for (size_t i = 0; i < sizeof padded; i++) padded[i] ^= INNER_PAD ^ OUTER_PAD;
    is_done = is_done && digest(signature->bytes, padded, sizeof padded, inner, sizeof inner);
    explicit_bzero(padded, sizeof padded);
    return is_done ? HEADRACE_OK : hr_fail(HEADRACE_NO_RESOURCES, "OpenSSL cannot compute SHA-256.");
}
