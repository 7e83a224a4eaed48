/* Where coded frames wait for their sockets: one bounded stretch of memory for the whole process.
 *
 * The lowest free pages are given out first, so that few are ever touched, and those are warm. */

#include "pump.h"

#include <pthread.h>
#include <string.h>
#include <sys/mman.h>

#define SCRATCH_BYTES (256 << 20)
#define PAGE_BYTES (256 << 10)
#define PAGES (SCRATCH_BYTES / PAGE_BYTES)

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static char *memory, taken[PAGES];

static int64_t pages_for(int64_t size) { return (size + PAGE_BYTES - 1) / PAGE_BYTES; }

static char *map(void) {
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
    char *mapped = mmap(NULL, SCRATCH_BYTES, PROT_READ | PROT_WRITE, flags, -1, 0);
    if (mapped == MAP_FAILED) return NULL;
    madvise(mapped, SCRATCH_BYTES, MADV_HUGEPAGE);
    return mapped;
}

char *scratch_take(int64_t size) {
    int64_t wanted = pages_for(size), found = 0, end = 0;
    pthread_mutex_lock(&lock);
    if (!memory) memory = map();
    while (memory && found < wanted && end < PAGES) found = taken[end++] ? 0 : found + 1;
    if (found == wanted) memset(taken + end - wanted, 1, wanted);
    pthread_mutex_unlock(&lock);
    return found == wanted ? memory + (end - wanted) * PAGE_BYTES : NULL;
}

void scratch_shrink(char *data, int64_t size, int64_t kept) {
    pthread_mutex_lock(&lock);
    memset(taken + (data - memory) / PAGE_BYTES + pages_for(kept), 0, pages_for(size) - pages_for(kept));
    pthread_mutex_unlock(&lock);
}

int scratch_trim(void) {
    pthread_mutex_lock(&lock);
    int unused = !memchr(taken, 1, PAGES);
    if (memory && unused) madvise(memory, SCRATCH_BYTES, MADV_DONTNEED);
    pthread_mutex_unlock(&lock);
    return unused;
}
