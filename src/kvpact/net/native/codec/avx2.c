#include "tiles.h"

#ifdef __x86_64__
#include <immintrin.h>

#define TARGET __attribute__((target("avx2,bmi,bmi2,popcnt")))
typedef uint8_t Bytes __attribute__((vector_size(32)));
typedef uint32_t Bits;

#define ALL _mm256_set1_epi8
#define EACH_BYTE 0x0101010101010101
#define extract _pext_u64
#define deposit _pdep_u64

TARGET static inline Bits above(Bytes v, uint8_t n) {
    return _mm256_movemask_epi8(_mm256_cmpgt_epi8((__m256i)v, ALL(n)));
}

TARGET static inline Bits having(Bytes v, uint8_t bit) {
    return _mm256_movemask_epi8((__m256i)((v & bit) == bit));
}

TARGET static inline Bytes add_at(Bytes v, Bits bits, uint8_t n) {
    __m256i source = _mm256_setr_epi64x(0, EACH_BYTE, 2 * EACH_BYTE, 3 * EACH_BYTE);
    Bytes eights = (Bytes)_mm256_shuffle_epi8(_mm256_set1_epi32(bits), source);
    Bytes own_bit = (Bytes)_mm256_set1_epi64x(0x8040201008040201);
    return v + ((Bytes)((eights & own_bit) == own_bit) & n);
}

TARGET static inline Bytes look_up(const uint8_t table[16], Bytes v) {
    __m256i tables = _mm256_broadcastsi128_si256(_mm_loadu_si128((const __m128i *)table));
    return (Bytes)_mm256_shuffle_epi8(tables, _mm256_min_epu8((__m256i)v, ALL(15)));
}

#include "tile_coder.h"

/* Before Zen 3, AMD's pext and pdep are microcode, and take up to hundreds of cycles. */
static int suits_processor(void) {
    return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2")
           && !__builtin_cpu_is("amdfam17h");
}

const TileCoder avx2_coder = {"avx2", suits_processor, encode_tile, decode_tile};
#endif
