/* Inflates many event batches and receipts, and turns their msgpack into columns of claims, making no objects.
 *
 * It does that without the interpreter lock, so several threads can each decode a chunk. It only saves time: it
 * stops at whatever it does not expect, and ledger/decoding.py then decodes the same bytes in Python, which alone
 * decides what is wrong with them.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <zlib.h>

enum { USED, HELD_OUT, DROPPED, HELD, DOUBTED }; /* as in ledger/claims.py */
enum { PUT, LO, HI, HOP, WHAT, VALUE, COLUMNS }; /* likewise */
enum { DEEPEST = 4, FIRST_SLOTS = 256, MOST_INFLATED_BYTES = 64 << 20 };

typedef struct {
    int32_t put, lo, hi, hop;
    int8_t what;
    int64_t value;
} Claim;

typedef struct {
    uint8_t *bytes;
    size_t size, room;
} Buffer;

/* A hash table that numbers puts in the order in which they are first named. */
typedef struct {
    uint32_t hash, end; /* `end` is where the put's Key ends in `keys`, or 0 if the slot is free */
} Slot;
typedef struct {
    int32_t number;
    uint32_t size; /* of the put's msgpack, which follows */
} Key;
typedef struct {
    Slot *slots;
    size_t mask;
    int32_t count;
    Buffer keys;
} Puts;

/* One event batch or receipt, and what came of it. */
typedef struct {
    const uint8_t *packed;
    size_t size;
    int is_batch;
    int64_t version, samples; /* a receipt's */
    size_t claims_end, rest_end;
} Item;

typedef struct {
    const uint8_t *at, *end;
    PyObject *reasons; /* a tuple of bytes, which cannot change, so it is read without the lock */
    int64_t only_rank; /* if it is not negative, claims on other ranks' puts are left out */
    Puts puts;
    Buffer inflated, columns[COLUMNS], rest; /* `rest` has the msgpack of the rows that are no claims */
} Reader;

static int reserve(Buffer *buffer, size_t more) {
    if (buffer->room - buffer->size >= more) return 1;
    size_t room = 2 * (buffer->size + more);
    uint8_t *bytes = realloc(buffer->bytes, room);
    if (bytes) buffer->bytes = bytes, buffer->room = room;
    return bytes != NULL;
}

static inline int append(Buffer *buffer, const void *bytes, size_t size) {
    if (!reserve(buffer, size)) return 0;
    memcpy(buffer->bytes + buffer->size, bytes, size);
    buffer->size += size;
    return 1;
}

static int grow(Puts *puts) {
    size_t mask = puts->slots ? 2 * puts->mask + 1 : FIRST_SLOTS - 1;
    Slot *slots = calloc(mask + 1, sizeof(Slot));
    if (!slots) return 0;
    for (size_t old = 0; puts->slots && old <= puts->mask; old++) {
        if (!puts->slots[old].end) continue;
        size_t place = puts->slots[old].hash & mask;
        while (slots[place].end) place = (place + 1) & mask;
        slots[place] = puts->slots[old];
    }
    free(puts->slots);
    puts->slots = slots, puts->mask = mask;
    return 1;
}

static int number_of(Puts *puts, const uint8_t *msgpack, size_t size, uint32_t hash, int32_t *number) {
    if (2 * (size_t)puts->count >= puts->mask && !grow(puts)) return 0;
    size_t place = hash & puts->mask;
    Key key;
    for (; puts->slots[place].end; place = (place + 1) & puts->mask) {
        if (puts->slots[place].hash != hash) continue;
        const uint8_t *known = puts->keys.bytes + puts->slots[place].end;
        memcpy(&key, known - sizeof key, sizeof key);
        if (key.size == size && !memcmp(known, msgpack, size)) return *number = key.number, 1;
    }
    key = (Key){puts->count, (uint32_t)size};
    if (puts->keys.size > INT32_MAX || !append(&puts->keys, &key, sizeof key)) return 0;
    puts->slots[place] = (Slot){hash, (uint32_t)puts->keys.size};
    *number = puts->count++;
    return append(&puts->keys, msgpack, size);
}

/* Each of the following returns 0 if the bytes are not what it reads. */

static int big_endian(Reader *r, int size, uint64_t *out) {
    if (r->end - r->at < size) return 0;
    for (*out = 0; size--;) *out = *out << 8 | *r->at++;
    return 1;
}

static int natural(Reader *r, uint64_t most, int64_t *out) {
    if (r->at == r->end) return 0;
    uint64_t value = *r->at++;
    if (value >= 0x80 && (value < 0xcc || value > 0xcf || !big_endian(r, 1 << (value - 0xcc), &value))) return 0;
    *out = (int64_t)value;
    return value <= most;
}

static int array(Reader *r, uint64_t *length) {
    if (r->at == r->end) return 0;
    uint8_t tag = *r->at++;
    *length = tag & 0x0f;
    return (tag & 0xf0) == 0x90 || ((tag == 0xdc || tag == 0xdd) && big_endian(r, tag == 0xdc ? 2 : 4, length));
}

static int array_of(Reader *r, uint64_t expected) {
    uint64_t length;
    return array(r, &length) && length == expected;
}

static int ascii(Reader *r) {
    if (r->at == r->end) return 0;
    uint8_t tag = *r->at++;
    uint64_t size = tag & 0x1f;
    if ((tag & 0xe0) != 0xa0 && (tag != 0xd9 || !big_endian(r, 1, &size))) return 0;
    if ((uint64_t)(r->end - r->at) < size) return 0;
    while (size--)
        if (*r->at++ & 0x80) return 0;
    return 1;
}

static int skip(Reader *r, int depth) {
    if (r->at == r->end || depth > DEEPEST) return 0;
    uint8_t tag = *r->at;
    uint64_t n;
    if ((tag & 0xe0) == 0xa0 || tag == 0xd9) return ascii(r);
    if ((tag & 0xf0) == 0x90) {
        for (array(r, &n); n--;)
            if (!skip(r, depth + 1)) return 0;
        return 1;
    }
    r->at++;
    if (tag >= 0xcc && tag <= 0xd3) return big_endian(r, 1 << (tag & 3), &n); /* an integer */
    if (tag == 0xcb) return big_endian(r, 8, &n);                              /* a float */
    return tag < 0x80 || tag >= 0xe0 || tag == 0xc0 || tag == 0xc2 || tag == 0xc3;
}

static int reason(Reader *r, int64_t *number) {
    const uint8_t *start = r->at;
    if (!ascii(r)) return 0;
    for (*number = 0; *number < PyTuple_GET_SIZE(r->reasons); ++*number) {
        PyObject *known = PyTuple_GET_ITEM(r->reasons, *number);
        if (PyBytes_GET_SIZE(known) == r->at - start && !memcmp(PyBytes_AS_STRING(known), start, r->at - start))
            return 1;
    }
    return 0;
}

static inline uint64_t mix(uint64_t hash, uint64_t word) {
    hash = (hash ^ word) * 0x9E3779B97F4A7C15u;
    return hash ^ hash >> 32;
}

static int put(Reader *r, int32_t *number, int64_t *count) {
    const uint8_t *start = r->at, *kind;
    int64_t rank, incarnation, step, first;
    if (!array_of(r, 6) || !natural(r, INT64_MAX, &rank) || !natural(r, INT64_MAX, &incarnation) ||
        !natural(r, INT64_MAX, &step) || !(kind = r->at, ascii(r)) || !natural(r, INT32_MAX, count) ||
        !natural(r, INT32_MAX - *count, &first))
        return 0;
    if (r->only_rank >= 0 && rank != r->only_rank) return *number = -1, 1;
    uint64_t rest = 0;
    for (; kind < r->at; kind++) rest = 33 * rest + *kind;
    return number_of(&r->puts, start, r->at - start, mix(mix(mix(mix(0, rank), incarnation), step), rest), number);
}

static int span(Reader *r, Claim *claim) {
    int64_t count, lo, hi;
    if (!array_of(r, 3) || !put(r, &claim->put, &count) || !natural(r, count, &lo) || !natural(r, count, &hi))
        return 0;
    claim->lo = (int32_t)lo, claim->hi = (int32_t)hi;
    return lo <= hi;
}

/* Steps over `prefix`, a row's length and tag, if that comes next. */
static int begins(Reader *r, const char *prefix) {
    size_t size = strlen(prefix);
    if ((size_t)(r->end - r->at) < size || memcmp(r->at, prefix, size)) return 0;
    r->at += size;
    return 1;
}

/* A row that is no claim is stepped over, and leaves `what` at -1. */
static int row(Reader *r, Claim *claim) {
    const uint8_t *start = r->at;
    int64_t n;
    int held = begins(r, "\x94\xa4" "Held");
    if (held || begins(r, "\x94\xa7" "Doubted")) {
        if (!span(r, claim) || !natural(r, INT32_MAX, &n)) return 0;
        claim->what = held ? HELD : DOUBTED, claim->hop = (int32_t)n;
        return natural(r, INT64_MAX, &claim->value);
    }
    if (begins(r, "\x93\xa7" "Dropped")) {
        claim->what = DROPPED;
        return span(r, claim) && reason(r, &claim->value);
    }
    if (begins(r, "\x92\xa7" "HeldOut")) return claim->what = HELD_OUT, span(r, claim);
    /* Puts are numbered in the order in which any row names them. */
    if (begins(r, "\x96\xa7" "Offered") && !put(r, &claim->put, &n)) return 0;
    r->at = start, claim->what = -1;
    return skip(r, 0);
}

static int inflate_item(Reader *r, z_stream *stream, const Item *item) {
    if (item->size > MOST_INFLATED_BYTES || inflateReset(stream) != Z_OK) return 0;
    stream->next_in = (Bytef *)item->packed, stream->avail_in = (uInt)item->size;
    Buffer *out = &r->inflated;
    int status = Z_OK;
    for (out->size = 0; status == Z_OK; out->size = out->room - stream->avail_out) {
        if (out->size > MOST_INFLATED_BYTES || !reserve(out, 1 << 15)) return 0;
        stream->next_out = out->bytes + out->size, stream->avail_out = (uInt)(out->room - out->size);
        status = inflate(stream, Z_NO_FLUSH);
    }
    r->at = out->bytes, r->end = r->at + out->size;
    return status == Z_STREAM_END;
}

static int add_claim(Buffer *columns, const Claim *claim) {
#define ADD(column, field) append(columns + column, &claim->field, sizeof claim->field)
    return ADD(PUT, put) && ADD(LO, lo) && ADD(HI, hi) && ADD(HOP, hop) && ADD(WHAT, what) && ADD(VALUE, value);
}

static int scan_item(Reader *r, Item *item) {
    uint64_t length;
    uint32_t others = 0;
    size_t header = r->rest.size;
    if (!array(r, &length)) return 0;
    while (length--) {
        const uint8_t *start = r->at;
        Claim claim = {.what = USED, .value = item->version};
        if (!(item->is_batch ? row(r, &claim) : span(r, &claim))) return 0;
        if (claim.what >= 0) {
            if (claim.put >= 0 && !add_claim(r->columns, &claim)) return 0;
            item->samples += claim.hi - claim.lo;
        } else if ((!others++ && !append(&r->rest, "\xdd....", 5)) || !append(&r->rest, start, r->at - start))
            return 0;
    }
    for (int n = 0; others && n < 4; n++) r->rest.bytes[header + 4 - n] = others >> 8 * n & 0xff;
    return r->at == r->end;
}

/* Returns how many it decoded. The puts of the one that it stopped at are taken back, though not from the slots. */
static Py_ssize_t decode_items(Reader *r, Item *items, Py_ssize_t count) {
    z_stream stream = {0};
    Py_ssize_t done = 0;
    if (inflateInit(&stream) != Z_OK) return 0;
    for (Item *item = items; done < count; done++, item++) {
        int32_t puts = r->puts.count;
        int is_no_receipt = !item->is_batch && !item->size;
        if (!is_no_receipt && !(inflate_item(r, &stream, item) && scan_item(r, item))) {
            r->puts.count = puts;
            break;
        }
        item->claims_end = r->columns[WHAT].size, item->rest_end = r->rest.size;
    }
    inflateEnd(&stream);
    return done;
}

/* Stores a new reference in its place in a new list. Returns 0 if there is none. */
static int set(PyObject *list, Py_ssize_t place, PyObject *value) {
    PyList_SET_ITEM(list, place, value);
    return value != NULL;
}

static PyObject *as_bytes(const Buffer *buffer, size_t start, size_t end) {
    return PyBytes_FromStringAndSize(end > start ? (const char *)buffer->bytes + start : "", end - start);
}

static PyObject *results(const Reader *r, const Item *items, Py_ssize_t done) {
    static const size_t widths[COLUMNS] = {4, 4, 4, 4, 1, 8};
    PyObject *columns = PyList_New(COLUMNS), *puts = PyList_New(r->puts.count);
    PyObject *ends = PyList_New(done), *said = PyList_New(done);
    int sound = columns && puts && ends && said;
    size_t claims = done ? items[done - 1].claims_end : 0, at = 0;
    for (int n = 0; sound && n < COLUMNS; n++) sound = set(columns, n, as_bytes(r->columns + n, 0, claims * widths[n]));
    for (int32_t n = 0; sound && n < r->puts.count; n++) {
        Key key;
        memcpy(&key, r->puts.keys.bytes + at, sizeof key);
        at += sizeof key + key.size;
        sound = set(puts, n, as_bytes(&r->puts.keys, at - key.size, at));
    }
    for (Py_ssize_t n = 0; sound && n < done; n++) {
        const Item *item = items + n;
        sound = set(ends, n, PyLong_FromSize_t(item->claims_end)) &&
                set(said, n, item->is_batch ? as_bytes(&r->rest, n ? item[-1].rest_end : 0, item->rest_end)
                                           : PyLong_FromLongLong(item->samples));
    }
    PyObject *all = sound ? PyTuple_Pack(4, columns, puts, ends, said) : NULL;
    Py_XDECREF(columns);
    Py_XDECREF(puts);
    Py_XDECREF(ends);
    Py_XDECREF(said);
    return all;
}

/* Whether it is (bytes, None) or (bytes, a version that fits). */
static int read_item(PyObject *pair, Item *item) {
    if (!PyTuple_Check(pair) || PyTuple_GET_SIZE(pair) != 2 || !PyBytes_Check(PyTuple_GET_ITEM(pair, 0))) return 0;
    PyObject *packed = PyTuple_GET_ITEM(pair, 0), *version = PyTuple_GET_ITEM(pair, 1);
    item->packed = (const uint8_t *)PyBytes_AS_STRING(packed), item->size = PyBytes_GET_SIZE(packed);
    if ((item->is_batch = version == Py_None)) return 1;
    int overflow = 1;
    if (PyLong_Check(version)) item->version = PyLong_AsLongLongAndOverflow(version, &overflow);
    return !overflow;
}

/* decode(items, reasons, only_rank=-1): see `NativeRun` in ledger/decoding.py. */
static PyObject *decode(PyObject *module, PyObject *arguments) {
    Reader r = {0};
    PyObject *given;
    long long only_rank = -1;
    if (!PyArg_ParseTuple(arguments, "O!O!|L", &PyTuple_Type, &given, &PyTuple_Type, &r.reasons, &only_rank))
        return NULL;
    r.only_rank = only_rank;
    for (Py_ssize_t n = 0; n < PyTuple_GET_SIZE(r.reasons); n++)
        if (!PyBytes_Check(PyTuple_GET_ITEM(r.reasons, n))) return PyErr_Format(PyExc_TypeError, "reasons are bytes");
    Item *items = calloc(PyTuple_GET_SIZE(given) + 1, sizeof(Item));
    if (!items) return PyErr_NoMemory();
    Py_ssize_t count = 0, done;
    while (count < PyTuple_GET_SIZE(given) && read_item(PyTuple_GET_ITEM(given, count), items + count)) count++;
    Py_BEGIN_ALLOW_THREADS
    done = decode_items(&r, items, count);
    Py_END_ALLOW_THREADS
    PyObject *all = results(&r, items, done);
    for (int n = 0; n < COLUMNS; n++) free(r.columns[n].bytes);
    free(r.puts.slots), free(r.puts.keys.bytes), free(r.inflated.bytes), free(r.rest.bytes), free(items);
    return all;
}

static PyMethodDef methods[] = {{"decode", decode, METH_VARARGS, NULL}, {NULL, NULL, 0, NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_decoder", .m_methods = methods};

PyMODINIT_FUNC PyInit__decoder(void) { return PyModuleDef_Init(&definition); }
