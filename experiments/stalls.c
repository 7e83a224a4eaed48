/* Which short steps does a virtual machine charge a thread many milliseconds of CPU for?
 *
 *   cc -O2 experiments/stalls.c -o stalls && ./stalls SECONDS
 *
 * It takes four steps in turn, none of which has anything to do with kvpact, and prints each one
 * that "computed" for over 5 ms. See journal/bench-0.9.md.
 */
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { SPIN, FRESH_PAGE, COLD_PAGES, WAKE, STEPS };
enum { PAGE = 4096, PAGES = 1 << 16 };
static const char *NAMES[] = {"spin", "fresh-page", "cold-pages", "wake"};

static double now_ms(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

static char *map(void) {
    return mmap(0, (size_t)PAGE * PAGES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

int main(int count, char **words) {
    double end_ms = now_ms(CLOCK_MONOTONIC) + 1e3 * (count > 1 ? atof(words[1]) : 60);
    int bell = eventfd(0, 0);
    eventfd_t rung;
    if (!fork()) {
        prctl(PR_SET_PDEATHSIG, SIGKILL);
        while (!eventfd_read(bell, &rung)) {}
        return 1;
    }
    volatile char *fresh = map(), *cold = memset(map(), 1, (size_t)PAGE * PAGES);
    for (long turn = 0; now_ms(CLOCK_MONOTONIC) < end_ms; turn++) {
        if (turn % PAGES == 0) madvise((char *)fresh, (size_t)PAGE * PAGES, MADV_DONTNEED);
        for (int step = 0; step < STEPS; step++) {
            double cpu_ms = now_ms(CLOCK_THREAD_CPUTIME_ID), wall_ms = now_ms(CLOCK_MONOTONIC);
            if (step == SPIN) for (volatile int i = 0; i < 20000; i++) {}
            if (step == FRESH_PAGE) fresh[turn % PAGES * PAGE] = 1;
            if (step == COLD_PAGES) cold[turn % PAGES * PAGE]++;
            if (step == WAKE) eventfd_write(bell, 1);
            wall_ms = now_ms(CLOCK_MONOTONIC) - wall_ms;
            cpu_ms = now_ms(CLOCK_THREAD_CPUTIME_ID) - cpu_ms;
            if (cpu_ms > 5) {
                printf("%ld %s cpu %.1f wall %.1f\n", (long)time(0), NAMES[step], cpu_ms, wall_ms);
                fflush(stdout);
            }
        }
        usleep(1000);
    }
}
