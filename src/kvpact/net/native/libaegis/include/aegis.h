/* kvpact's stand-in for libaegis's header of this name, which declares all six variants of AEGIS.
 * Only AEGIS-128X4 is built. Every other file in libaegis/ is unchanged, from the folder c_src of
 * pyaegis 0.3.1, the source archive that libaegis's author publishes on PyPI. */

#ifndef aegis_H
#define aegis_H

#define CRYPTO_ALIGN(x) __attribute__((aligned(x)))
#define AEGIS_WARN_UNUSED_RESULT __attribute__((warn_unused_result))
#define AEGIS_DEPRECATED(message) __attribute__((deprecated(message)))

#include "aegis128x4.h"

int aegis_verify_16(const uint8_t *x, const uint8_t *y);
int aegis_verify_32(const uint8_t *x, const uint8_t *y);

/* common/common.c prepares each variant when the module is loaded. */
#define aegis128l_pick_best_implementation aegis128x4_pick_best_implementation
#define aegis128x2_pick_best_implementation aegis128x4_pick_best_implementation
#define aegis256_pick_best_implementation aegis128x4_pick_best_implementation
#define aegis256x2_pick_best_implementation aegis128x4_pick_best_implementation
#define aegis256x4_pick_best_implementation aegis128x4_pick_best_implementation

#endif
