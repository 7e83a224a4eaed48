#include "tiles.h"

#ifdef __x86_64__
#include <immintrin.h>

#define TARGET __attribute__((target("avx512bw,avx512vl,bmi,bmi2,popcnt")))
typedef uint8_t Bytes __attribute__((vector_size(64)));
typedef uint64_t Bits;

#define ALL _mm512_set1_epi8
#define extract _pext_u64
#define deposit _pdep_u64

TARGET static inline Bits above(Bytes v, uint8_t n) { return _mm512_cmpgt_epi8_mask((__m512i)v, ALL(n)); }

TARGET static inline Bits having(Bytes v, uint8_t bit) { return _mm512_test_epi8_mask((__m512i)v, ALL(bit)); }

TARGET static inline Bytes add_at(Bytes v, Bits bits, uint8_t n) {
    return (Bytes)_mm512_mask_add_epi8((__m512i)v, bits, (__m512i)v, ALL(n));
}

TARGET static inline Bytes look_up(const uint8_t table[16], Bytes v) {
    __m512i tables = _mm512_broadcast_i32x4(_mm_loadu_si128((const __m128i *)table));
    return (Bytes)_mm512_shuffle_epi8(tables, _mm512_min_epu8((__m512i)v, ALL(15)));
}

#include "tile_coder.h"

static int suits_processor(void) {
    return __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl")
           && __builtin_cpu_supports("bmi2");
}

const TileCoder avx512_coder = {"avx512", suits_processor, encode_tile, decode_tile};
#endif
