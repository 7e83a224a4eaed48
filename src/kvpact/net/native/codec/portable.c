/* For any processor. The compiler turns `Bytes` into whatever vectors there are. */

#include "tiles.h"

#define TARGET
typedef uint8_t Bytes __attribute__((vector_size(16)));
typedef uint64_t Words __attribute__((vector_size(16)));
typedef uint16_t Bits;

#define EACH_BYTE 0x0101010101010101u
#define OWN_BITS 0x8040201008040201u /* bit n of byte n */

/* The product's highest byte is the sum of all eight. */
static inline Bits bits_of(Words answers) {
    answers &= OWN_BITS;
    return answers[0] * EACH_BYTE >> 56 | answers[1] * EACH_BYTE >> 56 << 8;
}

static inline Bits above(Bytes v, uint8_t n) { return bits_of((Words)(v > n)); }

static inline Bits having(Bytes v, uint8_t bit) { return bits_of((Words)((v & bit) == bit)); }

static inline Bytes add_at(Bytes v, Bits bits, uint8_t n) {
    Words eights = {(bits & 0xFF) * EACH_BYTE, (bits >> 8) * EACH_BYTE};
    return v + ((Bytes)((Bytes)(eights & OWN_BITS) != 0) & n);
}

static inline Bytes look_up(const uint8_t table[16], Bytes v) {
    v = (v | (Bytes)(v > 15)) & 15;
    Words found = {0};
    for (int i = 0; i < 16; i++) found[i / 8] |= (uint64_t)table[v[i]] << i % 8 * 8;
    return (Bytes)found;
}

static inline uint64_t extract(uint64_t bits, uint64_t mask) {
    uint64_t packed = 0;
    for (uint64_t to = 1; bits & mask; mask &= mask - 1, to <<= 1)
        packed |= to & -(uint64_t)((bits & mask & -mask) != 0);
    return packed;
}

static inline uint64_t deposit(uint64_t packed, uint64_t mask) {
    uint64_t bits = 0;
    for (; mask; mask &= mask - 1, packed >>= 1) bits |= mask & -mask & -(packed & 1);
    return bits;
}

#include "tile_coder.h"

static int suits_processor(void) { return 1; }

const TileCoder portable_coder = {"portable", suits_processor, encode_tile, decode_tile};
