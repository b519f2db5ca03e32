/* The 64-bit XXH3 hash of over 240 bytes, with no seed, for the modules that hash as they go. */
#include <stdint.h>
#include <string.h>
#ifdef __x86_64__
#include <immintrin.h>
#else
#error "elsewhere the xxhash package and PyTorch do the work"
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

/* For half of a stripe. */
AVX2 static inline __m256i added(__m256i sums, __m256i data, __m256i key) {
    __m256i keyed = data ^ key, product = _mm256_mul_epu32(keyed, _mm256_srli_epi64(keyed, 32));
    return _mm256_add_epi64(sums, _mm256_add_epi64(product, _mm256_shuffle_epi32(data, _MM_SHUFFLE(1, 0, 3, 2))));
}

AVX2 static inline void add_stripe(__m256i sums[2], const char *stripe, const char *key) {
    __builtin_prefetch((void *)((uintptr_t)stripe + AHEAD_BYTES));
    for (int half = 0; half < 2; half++) sums[half] = added(sums[half], LOAD(stripe, half), LOAD(key, half));
}

AVX2 static inline void scramble(__m256i sums[2], const char *key) {
    __m256i prime = _mm256_set1_epi64x((long long)PRIME32);
    for (int half = 0; half < 2; half++) {
        __m256i keyed = sums[half] ^ _mm256_srli_epi64(sums[half], 47) ^ LOAD(key, half);
        __m256i upper = _mm256_mul_epu32(_mm256_srli_epi64(keyed, 32), prime);
        sums[half] = _mm256_add_epi64(_mm256_mul_epu32(keyed, prime), _mm256_slli_epi64(upper, 32));
    }
}

AVX2 static inline void begin_hash(__m256i sums[2]) { sums[0] = LOAD(FIRST_SUMS, 0), sums[1] = LOAD(FIRST_SUMS, 1); }

/* A stripe is one vector of AVX-512, in half as many instructions. */
__attribute__((target("avx512f"))) static void add_wide_blocks(__m256i kept[2], const char *bytes, size_t size) {
    const char *secret = (const char *)SECRET;
    __m512i sums = _mm512_loadu_si512(kept), prime = _mm512_set1_epi64((long long)PRIME32);
    for (size_t at = 0; at < size; at += BLOCK) {
        __m512i plain = _mm512_setzero_si512(); /* it is swapped once, as a sum */
        for (int n = 0; n < STRIPES; n++) {
            const char *stripe = bytes + at + n * STRIPE;
            __builtin_prefetch((void *)((uintptr_t)stripe + AHEAD_BYTES));
            __m512i data = _mm512_loadu_si512(stripe), keyed = data ^ _mm512_loadu_si512(secret + 8 * n);
            sums = _mm512_add_epi64(sums, _mm512_mul_epu32(keyed, _mm512_srli_epi64(keyed, 32)));
            plain = _mm512_add_epi64(plain, data);
        }
        sums = _mm512_add_epi64(sums, _mm512_shuffle_epi32(plain, _MM_PERM_BADC));
        __m512i keyed = sums ^ _mm512_srli_epi64(sums, 47) ^ _mm512_loadu_si512(secret + sizeof SECRET - STRIPE);
        __m512i upper = _mm512_mul_epu32(_mm512_srli_epi64(keyed, 32), prime);
        sums = _mm512_add_epi64(_mm512_mul_epu32(keyed, prime), _mm512_slli_epi64(upper, 32));
    }
    _mm512_storeu_si512(kept, sums);
}

/* Whole blocks, after which at least a stripe is still to come. */
AVX2 static inline void add_blocks(__m256i kept[2], const char *bytes, size_t size) {
    if (size && __builtin_cpu_supports("avx512f")) return add_wide_blocks(kept, bytes, size);
    const char *secret = (const char *)SECRET;
    __m256i sums[2] = {kept[0], kept[1]};
    for (size_t at = 0; at < size; at += BLOCK) {
        for (int n = 0; n < STRIPES; n++) add_stripe(sums, bytes + at + n * STRIPE, secret + 8 * n);
        scramble(sums, secret + sizeof SECRET - STRIPE);
    }
    kept[0] = sums[0], kept[1] = sums[1];
}

/* Takes the last `size` of `total` bytes. */
AVX2 static inline uint64_t end_hash(const __m256i kept[2], const char *bytes, size_t size, size_t total) {
    const char *secret = (const char *)SECRET, *last_key = secret + sizeof SECRET - STRIPE;
    __m256i sums[2] = {kept[0], kept[1]};
    size_t at = (size - 1) / BLOCK * BLOCK;
    add_blocks(sums, bytes, at);
    for (int n = 0; at + STRIPE < size; n++, at += STRIPE) add_stripe(sums, bytes + at, secret + 8 * n);
    add_stripe(sums, bytes + size - STRIPE, last_key - 7);

    uint64_t lanes[8], keys[8], hash = total * PRIME64;
    for (int half = 0; half < 2; half++) _mm256_storeu_si256((__m256i *)lanes + half, sums[half]);
    memcpy(keys, secret + 11, sizeof keys);
    for (int i = 0; i < 8; i += 2) {
        __uint128_t product = (__uint128_t)(lanes[i] ^ keys[i]) * (lanes[i + 1] ^ keys[i + 1]);
        hash += (uint64_t)product ^ (uint64_t)(product >> 64);
    }
    hash = (hash ^ hash >> 37) * AVALANCHE;
    return hash ^ hash >> 32;
}
