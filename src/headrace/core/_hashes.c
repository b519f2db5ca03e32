/* The 64-bit XXH3 hashes of several buffers, for one release of the interpreter lock.
 *
 * The xxhash package gives the lock up for each buffer, and threads that hash many small ones mostly wait to
 * get it back. hashing.py is the way in, and uses that package where this was not built. Only the algorithm
 * for over 240 bytes is here, with no seed.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>
#ifdef __x86_64__
#include <immintrin.h>
#else
#error "elsewhere the xxhash package does the work"
#endif

enum { LEAST_BYTES = 241, STRIPE = 64, STRIPES = 16, BLOCK = STRIPE * STRIPES, AHEAD_BYTES = 2048 };
/* The constants of XXH3's specification. */
static const uint64_t SECRET[24] = {
    0xbe4ba423396cfeb8, 0x1cad21f72c81017c, 0xdb979083e96dd4de, 0x1f67b3b7a4a44072,
    0x78e5c0cc4ee679cb, 0x2172ffcc7dd05a82, 0x8e2443f7744608b8, 0x4c263a81e69035e0,
    0xcb00c391bb52283c, 0xa32e531b8b65d088, 0x4ef90da297486471, 0xd8acdea946ef1938,
    0x3f349ce33f76faa8, 0x1d4f0bc7c7bbdcf9, 0x3159b4cd4be0518a, 0x647378d9c97e9fc8,
    0xc3ebd33483acc5ea, 0xeb6313faffa081c5, 0x49daf0b751dd0d17, 0x9e68d429265516d3,
    0xfca1477d58be162b, 0xce31d07ad1b8f88f, 0x280416958f3acb45, 0x7e404bbbcafbd7af,
};
static const uint64_t PRIME32 = 0x9E3779B1, PRIME64 = 0x9E3779B185EBCA87, AVALANCHE = 0x165667919E3779F9;
static const uint64_t FIRST_SUMS[8] = {
    0xC2B2AE3D, 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9,
    0x85EBCA77C2B2AE63, 0x85EBCA77, 0x27D4EB2F165667C5, 0x9E3779B1,
};

#define AVX2 __attribute__((target("avx2")))
#define LOAD(bytes, half) _mm256_loadu_si256((const __m256i *)(bytes) + (half))

AVX2 static inline void add_stripe(__m256i sums[2], const char *stripe, const char *key) {
    __builtin_prefetch((void *)((uintptr_t)stripe + AHEAD_BYTES));
    for (int half = 0; half < 2; half++) {
        __m256i data = LOAD(stripe, half), keyed = data ^ LOAD(key, half);
        __m256i product = _mm256_mul_epu32(keyed, _mm256_srli_epi64(keyed, 32));
        __m256i swapped = _mm256_shuffle_epi32(data, _MM_SHUFFLE(1, 0, 3, 2));
        sums[half] = _mm256_add_epi64(sums[half], _mm256_add_epi64(product, swapped));
    }
}

AVX2 static inline void scramble(__m256i sums[2], const char *key) {
    __m256i prime = _mm256_set1_epi64x((long long)PRIME32);
    for (int half = 0; half < 2; half++) {
        __m256i keyed = sums[half] ^ _mm256_srli_epi64(sums[half], 47) ^ LOAD(key, half);
        __m256i upper = _mm256_mul_epu32(_mm256_srli_epi64(keyed, 32), prime);
        sums[half] = _mm256_add_epi64(_mm256_mul_epu32(keyed, prime), _mm256_slli_epi64(upper, 32));
    }
}

AVX2 static uint64_t hash_of(const char *bytes, size_t size) {
    const char *secret = (const char *)SECRET, *last_key = secret + sizeof SECRET - STRIPE;
    __m256i sums[2] = {LOAD(FIRST_SUMS, 0), LOAD(FIRST_SUMS, 1)};
    size_t at = 0;
    for (; at + BLOCK < size; at += BLOCK) {
        for (int n = 0; n < STRIPES; n++) add_stripe(sums, bytes + at + n * STRIPE, secret + 8 * n);
        scramble(sums, last_key);
    }
    for (int n = 0; at + STRIPE < size; n++, at += STRIPE) add_stripe(sums, bytes + at, secret + 8 * n);
    add_stripe(sums, bytes + size - STRIPE, last_key - 7);

    uint64_t lanes[8], keys[8], hash = size * PRIME64;
    for (int half = 0; half < 2; half++) _mm256_storeu_si256((__m256i *)lanes + half, sums[half]);
    memcpy(keys, secret + 11, sizeof keys);
    for (int i = 0; i < 8; i += 2) {
        __uint128_t product = (__uint128_t)(lanes[i] ^ keys[i]) * (lanes[i + 1] ^ keys[i + 1]);
        hash += (uint64_t)product ^ (uint64_t)(product >> 64);
    }
    hash = (hash ^ hash >> 37) * AVALANCHE;
    return hash ^ hash >> 32;
}

typedef struct {
    Py_buffer view;
    uint64_t hash;
} Item;

static PyObject *hash_items(Item *items, Py_ssize_t count) {
    for (Py_ssize_t i = 0; i < count; i++)
        if (items[i].view.len < LEAST_BYTES) return PyErr_Format(PyExc_ValueError, "a buffer is too short");
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t i = 0; i < count; i++) items[i].hash = hash_of(items[i].view.buf, (size_t)items[i].view.len);
    Py_END_ALLOW_THREADS
    PyObject *list = PyList_New(count);
    for (Py_ssize_t i = 0; list && i < count; i++) {
        PyObject *hash = PyLong_FromUnsignedLongLong(items[i].hash);
        if (hash) PyList_SET_ITEM(list, i, hash);
        else Py_CLEAR(list);
    }
    return list;
}

/* hashes(*buffers) returns a list. Call it only if usable() is true. */
static PyObject *hashes(PyObject *module, PyObject *buffers) {
    Py_ssize_t count = PyTuple_GET_SIZE(buffers), held = 0;
    Item *items = PyMem_New(Item, count);
    if (!items) return PyErr_NoMemory();
    while (held < count && !PyObject_GetBuffer(PyTuple_GET_ITEM(buffers, held), &items[held].view, PyBUF_SIMPLE)) held++;
    PyObject *result = held == count ? hash_items(items, count) : NULL;
    while (held) PyBuffer_Release(&items[--held].view);
    PyMem_Free(items);
    return result;
}

static PyObject *usable(PyObject *module, PyObject *unused) { return PyBool_FromLong(__builtin_cpu_supports("avx2")); }

static PyMethodDef methods[] = {
    {"hashes", hashes, METH_VARARGS, NULL}, {"usable", usable, METH_NOARGS, NULL}, {NULL, NULL, 0, NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_hashes", .m_methods = methods};

PyMODINIT_FUNC PyInit__hashes(void) { return PyModuleDef_Init(&definition); }
