/* The coder of tiles. The file that includes this defines, for its kind of processor:
 *
 *   TARGET               the attribute of each function
 *   Bytes, Bits          a vector of bytes, and an integer with a bit for each of them
 *   above(v, n)          the bits of the bytes that are over n; all are under 128
 *   having(v, bit)       the bits of the bytes that have this bit
 *   add_at(v, bits, n)   v, with n added to the bytes of these bits
 *   look_up(table, v)    for each byte its entry among 16, or the last
 *   extract, deposit     x86's pext and pdep
 *
 * An exponent becomes a *grade*: 0 for the likeliest, given the tile's mean. Half the grade is
 * written in unary, and its lowest bit as it is (a Rice code). The unary digits go level by level,
 * and not number by number, so that 64 numbers are coded in one step. */

#include <string.h>

_Static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "the format is little-endian");

#define INLINE TARGET static inline __attribute__((always_inline))
#define LEVELS 6
#define RARE (2 * LEVELS) /* the grade of exponents that are written out */
#define BELOW_MEAN 7      /* the lowest exponent that is not rare */

static const uint8_t GRADE_OF[16] = {11, 10, 8, 7, 6, 4, 3, 1, 0, 2, 5, 9, RARE, RARE, RARE, RARE};
static const uint8_t OF_GRADE[16] = {8, 7, 9, 6, 5, 10, 4, 3, 2, 11, 1, 0};

/* A number is rotated left by one bit, so that its *top* byte begins with its exponent. */
typedef struct { int number_bytes, spare_bits; /* of the top, below the exponent */ } Shape;
static const Shape SHAPES[] = {
    [BFLOAT16] = {2, 0}, [FLOAT16] = {2, 3}, [FP8_E4M3] = {1, 4}, [FP8_E5M2] = {1, 3}};

/* For each level, a bit for each number: whether half its grade is over that level. */
typedef uint64_t Levels[LEVELS][TILE_BYTES / 64];

INLINE void put_plane(void *plane, size_t number, Bits bits) {
    memcpy((char *)plane + number / 8, &bits, sizeof bits);
}

INLINE Bits get_plane(const void *plane, size_t number) {
    Bits bits;
    memcpy(&bits, (const char *)plane + number / 8, sizeof bits);
    return bits;
}

/* Encoding */

typedef struct { uint8_t *at; uint64_t pending; unsigned count; } BitWriter;

INLINE void write_up_to_56(BitWriter *writer, uint64_t bits, unsigned count) {
    writer->pending |= bits << writer->count;
    memcpy(writer->at, &writer->pending, 8);
    writer->count += count;
    writer->at += writer->count / 8;
    writer->pending >>= writer->count & 56;
    writer->count %= 8;
}

INLINE uint8_t *write_levels(Levels levels, size_t words, uint8_t *to) {
    memcpy(to, levels[0], 8 * words);
    BitWriter writer = {to + 8 * words, 0, 0};
    for (int level = 1; level < LEVELS; level++) {
        for (size_t word = 0; word < words; word++) {
            uint64_t open = levels[level - 1][word], bits = extract(levels[level][word], open);
            unsigned count = __builtin_popcountll(open);
            if (__builtin_expect(count > 56, 0)) {
                write_up_to_56(&writer, (uint32_t)bits, 32);
                bits >>= 32, count -= 32;
            }
            write_up_to_56(&writer, bits, count);
        }
    }
    return writer.at + (writer.count > 0);
}

INLINE void split(Shape shape, const uint8_t *restrict plain, size_t count, uint8_t *restrict tops,
                  uint8_t *restrict bottoms) {
    for (size_t i = 0; i < count; i++) {
        if (shape.number_bytes == 1) {
            tops[i] = plain[i] << 1 | plain[i] >> 7;
        } else {
            uint16_t number;
            memcpy(&number, plain + 2 * i, 2);
            tops[i] = number >> 7;
            bottoms[i] = (uint16_t)(number << 1 | number >> 15);
        }
    }
}

/* Without the zeros, a few of which would drag it far from all the others. */
INLINE uint8_t mean_exponent(Shape shape, const uint8_t *tops, size_t count) {
    uint32_t sum = 0, counted = 0;
    for (size_t start = 0; start < count; start += 256) { /* short sums make for wide vectors */
        uint16_t part_sum = 0, part_counted = 0;
        for (size_t i = start; i < (start + 256 < count ? start + 256 : count); i++) {
            uint8_t exponent = tops[i] >> shape.spare_bits;
            part_sum += exponent, part_counted += exponent > 0;
        }
        sum += part_sum, counted += part_counted;
    }
    return counted ? (sum + counted / 3) / counted : 0;
}

/* Returns 0 if the tile would not shrink. */
INLINE size_t encode_as(NumberType type, const uint8_t *plain, size_t size, uint8_t *coded) {
    const Shape shape = SHAPES[type];
    size_t count = size / shape.number_bytes, words = count / 64, plane_bytes = count / 8, rare = 0;
    uint8_t *bottoms = coded + 2, *spares = bottoms + (size - count);
    uint8_t *odd = spares + shape.spare_bits * plane_bytes;
    _Alignas(64) uint8_t tops[TILE_BYTES];
    Levels levels;

    split(shape, plain, count, tops, bottoms);
    uint8_t lowest = mean_exponent(shape, tops, count) - BELOW_MEAN;
    coded[0] = type, coded[1] = lowest;
    for (size_t i = 0; i < count; i += sizeof(Bytes)) {
        Bytes top;
        memcpy(&top, tops + i, sizeof top);
        for (int bit = 0; bit < shape.spare_bits; bit++)
            put_plane(spares + bit * plane_bytes, i, having(top, 1 << bit));
        Bytes distance = ((top >> shape.spare_bits) - lowest) & (uint8_t)(0xFF >> shape.spare_bits);
        Bytes grade = look_up(GRADE_OF, distance);
        put_plane(odd, i, having(grade, 1));
        for (int level = 0; level < LEVELS; level++)
            put_plane(levels[level], i, above(grade, 2 * level + 1));
    }
    uint8_t *end = write_levels(levels, words, odd + plane_bytes);
    for (size_t word = 0; word < words; word++) rare += __builtin_popcountll(levels[LEVELS - 1][word]);
    if (end + rare > coded + size) return 0;
    for (size_t word = 0; word < words; word++)
        for (uint64_t left = levels[LEVELS - 1][word]; left; left &= left - 1)
            *end++ = tops[64 * word + __builtin_ctzll(left)];
    return end - coded;
}

/* Each case is compiled for its own shape. */
TARGET static size_t encode_tile(NumberType type, const uint8_t *plain, size_t size, uint8_t *coded) {
    size_t coded_bytes = type == BFLOAT16   ? encode_as(BFLOAT16, plain, size, coded)
                         : type == FLOAT16  ? encode_as(FLOAT16, plain, size, coded)
                         : type == FP8_E4M3 ? encode_as(FP8_E4M3, plain, size, coded)
                         : type == FP8_E5M2 ? encode_as(FP8_E5M2, plain, size, coded)
                                            : 0;
    if (coded_bytes) return coded_bytes;
    coded[0] = PLAIN;
    memcpy(coded + 1, plain, size);
    return 1 + size;
}

/* Decoding */

/* The 64 bits from this one on. */
INLINE uint64_t read_bits(const uint8_t *from, size_t bit) {
    uint64_t bits;
    memcpy(&bits, from + bit / 8, 8);
    return bits >> bit % 8 | (uint64_t)from[bit / 8 + 8] << 1 << (63 - bit % 8);
}

INLINE const uint8_t *read_levels(const uint8_t *from, size_t words, Levels levels) {
    size_t bit = 64 * words;
    memcpy(levels[0], from, 8 * words);
    for (int level = 1; level < LEVELS; level++) {
        for (size_t word = 0; word < words; word++) {
            uint64_t open = levels[level - 1][word];
            levels[level][word] = deposit(read_bits(from, bit), open);
            bit += __builtin_popcountll(open);
        }
    }
    return from + (bit + 7) / 8;
}

INLINE void join(Shape shape, const uint8_t *restrict tops, const uint8_t *restrict bottoms,
                 size_t count, uint8_t *restrict plain) {
    for (size_t i = 0; i < count; i++) {
        if (shape.number_bytes == 1) {
            plain[i] = tops[i] >> 1 | tops[i] << 7;
        } else {
            uint16_t rotated = tops[i] << 8 | bottoms[i], number = rotated >> 1 | rotated << 15;
            memcpy(plain + 2 * i, &number, 2);
        }
    }
}

INLINE size_t decode_as(NumberType type, const uint8_t *coded, uint8_t *plain, size_t size) {
    const Shape shape = SHAPES[type];
    size_t count = size / shape.number_bytes, words = count / 64, plane_bytes = count / 8;
    const uint8_t lowest = coded[1], *bottoms = coded + 2, *spares = bottoms + (size - count);
    const uint8_t *odd = spares + shape.spare_bits * plane_bytes;
    _Alignas(64) uint8_t tops[TILE_BYTES];
    Levels levels;

    const uint8_t *end = read_levels(odd + plane_bytes, words, levels);
    for (size_t i = 0; i < count; i += sizeof(Bytes)) {
        Bytes grade = add_at((Bytes){0}, get_plane(odd, i), 1);
        for (int level = 0; level < LEVELS; level++)
            grade = add_at(grade, get_plane(levels[level], i), 2);
        Bytes top = (look_up(OF_GRADE, grade) + lowest) << shape.spare_bits;
        for (int bit = 0; bit < shape.spare_bits; bit++)
            top = add_at(top, get_plane(spares + bit * plane_bytes, i), 1 << bit);
        memcpy(tops + i, &top, sizeof top);
    }
    for (size_t word = 0; word < words; word++)
        for (uint64_t left = levels[LEVELS - 1][word]; left; left &= left - 1)
            tops[64 * word + __builtin_ctzll(left)] = *end++;
    join(shape, tops, bottoms, count, plain);
    return end - coded;
}

TARGET static size_t decode_tile(const uint8_t *coded, uint8_t *plain, size_t size) {
    switch (coded[0]) {
    case PLAIN: return memcpy(plain, coded + 1, size), 1 + size;
    case BFLOAT16: return decode_as(BFLOAT16, coded, plain, size);
    case FLOAT16: return decode_as(FLOAT16, coded, plain, size);
    case FP8_E4M3: return decode_as(FP8_E4M3, coded, plain, size);
    case FP8_E5M2: return decode_as(FP8_E5M2, coded, plain, size);
    default: return 0;
    }
}
