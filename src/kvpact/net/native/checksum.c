/* XXH3-64 with the widest vectors that the processor has. xxhash/ is xxHash 0.8.4, unchanged. */

#include "pump.h"

#ifdef __x86_64__
#include "xxhash/xxh_x86dispatch.c"
#define HASH XXH3_64bits_dispatch
#define UPDATE XXH3_64bits_update_dispatch
#else
#define XXH_INLINE_ALL
#include "xxhash/xxhash.h"
#define HASH XXH3_64bits
#define UPDATE XXH3_64bits_update
#endif

struct Checksum { XXH3_state_t state; };

uint64_t checksum_of(const void *data, size_t size) { return HASH(data, size); }

Checksum *checksum_new(void) {
    Checksum *checksum = aligned_alloc(_Alignof(Checksum), sizeof(Checksum));
    if (checksum) XXH3_64bits_reset(&checksum->state);
    return checksum;
}

void checksum_add(Checksum *checksum, const void *data, size_t size) {
    UPDATE(&checksum->state, data, size);
}

uint64_t checksum_so_far(const Checksum *checksum) { return XXH3_64bits_digest(&checksum->state); }

uint64_t checksum_take(Checksum *checksum) {
    uint64_t sum = checksum_so_far(checksum);
    XXH3_64bits_reset(&checksum->state);
    return sum;
}
