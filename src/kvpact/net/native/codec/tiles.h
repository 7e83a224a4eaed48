/* A lossless code for floating-point numbers, a tile at a time. docs/compression.md has the format.
 *
 * In a KV cache signs and mantissas are noise, but the exponents of neighbours lie close together.
 * So only exponents are coded. Any bytes come back as they were, whatever they are taken for. */

#include <stddef.h>
#include <stdint.h>

#define TILE_BYTES 2048
#define GROUP_BYTES 128 /* a tile is whole groups, so that its bit planes are whole words */
/* Whatever the bytes, coding a tile writes, and decoding one reads, no more than this. */
#define TILE_ROOM_BYTES (3 * TILE_BYTES)

typedef enum { PLAIN, BFLOAT16, FLOAT16, FP8_E4M3, FP8_E5M2, NUMBER_TYPES } NumberType;

/* All coders are tile_coder.h, built for different processors, and write the same bytes. */
typedef struct {
    const char *name;
    int (*suits_processor)(void);
    /* `size` is that of the plain tile. Both return that of the coded one; 0 if it is none. */
    size_t (*encode)(NumberType type, const uint8_t *plain, size_t size, uint8_t *coded);
    size_t (*decode)(const uint8_t *coded, uint8_t *plain, size_t size);
} TileCoder;

extern const TileCoder avx512_coder, avx2_coder, portable_coder;
