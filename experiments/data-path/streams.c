/* What a byte costs on loopback TCP, with no protocol at all: pairs of threads stream from one memfd
 * to another, and the sender takes a checksum. journal/byte-costs.md has the figures.
 *
 *   cc -O3 -march=native -I src/kvpact/wire/native/xxhash experiments/data-path/streams.c -o streams
 *   taskset -c 0-15 ./streams "" "chunk=1024" "how=1" "piece=3280 how=1"
 *
 * Each argument is one variant, made of the settings that `setting` is asked for. Sizes other than
 * `piece` are in KiB. The variants run in turn, five times each. */

#define _GNU_SOURCE
#define XXH_INLINE_ALL
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#include "xxhash.h"

#define STREAMS 16
#define ROUNDS 5
#define ROUND_US 300000
#define SPANS 160
#define SOURCE_BYTES (64L << 20)
#define TARGET_BYTES (256L << 20)
#define HUGE_PAGE_BYTES (2L << 20)
#define MADV_COLLAPSE 25

enum { SENDFILE, COPY, VMSPLICE, GATHER_AND_COPY, HASH_ONLY }; /* values of `how` */

typedef struct { int file; char *data; } Region;
typedef struct { Region source, target; int out, in; long bytes; double cpu_s[2]; } Stream;

static const char *variant;
static _Atomic int stopped;
static volatile uint64_t last_sum; /* or the compiler would leave the hash out */

static long setting(const char *name, long usual) {
    const char *found = strstr(variant, name);
    return found ? atol(found + strlen(name)) : usual;
}

static double thread_cpu_s(void) {
    struct timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static Region new_region(long size) {
    int file = memfd_create("streams", 0);
    if (ftruncate(file, size)) abort();
    long room = (long)mmap(0, size + HUGE_PAGE_BYTES, 0, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    char *data = (char *)((room + HUGE_PAGE_BYTES - 1) & -HUGE_PAGE_BYTES);
    mmap(data, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file, 0);
    for (long at = 0; at < size; at += HUGE_PAGE_BYTES) data[at] = 1;
    if (madvise(data, size, MADV_COLLAPSE)) perror("no huge pages");
    return (Region){file, memset(data, 1, size)};
}

static void wait_for(int socket, short events) { poll(&(struct pollfd){socket, events}, 1, 50); }

static void send_all(Stream *stream, int how, int pipe[2], struct iovec *pieces, int count) {
    long in_pipe = 0;
    while ((count || in_pipe) && !stopped) {
        off_t offset = (char *)pieces->iov_base - stream->source.data;
        long taken = 0, sent;
        if (how == VMSPLICE) {
            if (!in_pipe) in_pipe = taken = vmsplice(pipe[1], pieces, count, 0);
            sent = splice(pipe[0], 0, stream->out, 0, in_pipe, SPLICE_F_MORE);
            in_pipe -= sent > 0 ? sent : 0;
        } else if (how == SENDFILE) {
            taken = sent = sendfile(stream->out, stream->source.file, &offset, pieces->iov_len);
        } else {
            struct msghdr message = {.msg_iov = pieces, .msg_iovlen = count};
            taken = sent = sendmsg(stream->out, &message, MSG_MORE);
        }
        if (sent <= 0) wait_for(stream->out, POLLOUT);
        for (; count && taken >= (long)pieces->iov_len; count--) taken -= pieces++->iov_len;
        if (count && taken > 0) pieces->iov_base += taken, pieces->iov_len -= taken;
    }
}

/* A pool keeps each span of all its slots together, so a slice's pieces lie far apart. */
static char *piece_at(Stream *stream, long number, long piece) {
    long slots = SOURCE_BYTES / SPANS / piece;
    if (!slots || piece >= 64 << 10) return stream->source.data + number * piece % SOURCE_BYTES;
    return stream->source.data + (number % SPANS * slots + number / SPANS % slots) * piece;
}

static void *sender(void *argument) {
    Stream *stream = argument;
    long chunk = setting("chunk=", 128) << 10, piece = setting("piece=", chunk), number = 0;
    int how = setting("how=", SENDFILE), pipe_ends[2];
    char *buffer = malloc(chunk);
    if (pipe(pipe_ends) || fcntl(pipe_ends[1], F_SETPIPE_SZ, 1 << 20) < 0) abort();
    XXH3_state_t state;
    XXH3_64bits_reset(&state);
    while (!stopped) {
        struct iovec pieces[1024];
        int count = chunk / piece;
        for (int i = 0; i < count; i++) {
            char *data = piece_at(stream, number, piece), *next = piece_at(stream, ++number, piece);
            for (long at = 0; piece <= 4096 && at < piece; at += 64) __builtin_prefetch(next + at);
            XXH3_64bits_update(&state, data, piece);
            pieces[i] = (struct iovec){data, piece};
            if (how == GATHER_AND_COPY) memcpy(buffer + i * piece, data, piece);
        }
        if (how == GATHER_AND_COPY) pieces[0] = (struct iovec){buffer, count * piece}, count = 1;
        if (how == HASH_ONLY) stream->bytes += count * piece;
        else send_all(stream, how, pipe_ends, pieces, count);
    }
    last_sum = XXH3_64bits_digest(&state);
    stream->cpu_s[0] = thread_cpu_s();
    close(pipe_ends[0]), close(pipe_ends[1]), free(buffer);
    return NULL;
}

static void *receiver(void *argument) {
    Stream *stream = argument;
    int flags = setting("blocking=", 0) ? MSG_WAITALL : 0;
    for (long at = 0; !stopped;) {
        long count = recv(stream->in, stream->target.data + at, TARGET_BYTES - at, flags);
        if (count <= 0) wait_for(stream->in, POLLIN);
        else stream->bytes += count, at = (at + count) % TARGET_BYTES;
    }
    stream->cpu_s[1] = thread_cpu_s();
    return NULL;
}

static void set_option(int socket, int level, int name, int value) {
    if (value) setsockopt(socket, level, name, &value, sizeof value);
}

static void tune(int socket) {
    const char *algorithm = setting("reno=", 0) ? "reno" : "cubic";
    setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, algorithm, strlen(algorithm));
    set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
    set_option(socket, IPPROTO_TCP, TCP_CORK, setting("cork=", 1));
    set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, setting("notsent=", 0) << 10);
    set_option(socket, SOL_SOCKET, SO_SNDBUF, setting("buffers=", 0) << 10);
    set_option(socket, SOL_SOCKET, SO_RCVBUF, setting("buffers=", 0) << 10);
    set_option(socket, SOL_SOCKET, SO_RCVLOWAT, setting("lowat=", 1024) << 10);
    struct timeval patience = {0, 50000};
    setsockopt(socket, SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience);
    setsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
    if (!setting("blocking=", 0)) fcntl(socket, F_SETFL, O_NONBLOCK);
}

static void connect_ends(Stream *stream) {
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    stream->out = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void *)&address, size) || listen(listener, 1)
        || getsockname(listener, (void *)&address, &size) || connect(stream->out, (void *)&address, size))
        abort();
    stream->in = accept(listener, NULL, NULL);
    close(listener), tune(stream->out), tune(stream->in);
}

/* Milliseconds of CPU for each GB, on both sides together. */
static double run_round(Stream *streams) {
    pthread_t threads[STREAMS][2];
    double gigabytes = 0, cpu_s = 0;
    stopped = 0;
    for (int i = 0; i < STREAMS; i++) {
        streams[i].bytes = 0;
        connect_ends(&streams[i]);
        pthread_create(&threads[i][0], NULL, sender, &streams[i]);
        pthread_create(&threads[i][1], NULL, receiver, &streams[i]);
    }
    usleep(ROUND_US);
    stopped = 1;
    for (int i = 0; i < STREAMS; i++) {
        pthread_join(threads[i][0], NULL), pthread_join(threads[i][1], NULL);
        close(streams[i].out), close(streams[i].in);
        gigabytes += streams[i].bytes / 1e9;
        cpu_s += streams[i].cpu_s[0] + streams[i].cpu_s[1];
    }
    return 1e3 * cpu_s / gigabytes;
}

static int by_size(const void *a, const void *b) { return *(double *)a > *(double *)b ? 1 : -1; }

int main(int count, char **variants) {
    Stream streams[STREAMS];
    double costs[count][ROUNDS];
    signal(SIGPIPE, SIG_IGN);
    for (int i = 0; i < STREAMS; i++) streams[i] = (Stream){new_region(SOURCE_BYTES), new_region(TARGET_BYTES)};
    for (int round = 0; round < ROUNDS; round++)
        for (int i = 1; i < count; i++) variant = variants[i], costs[i][round] = run_round(streams);
    for (int i = 1; i < count; i++) {
        qsort(costs[i], ROUNDS, sizeof(double), by_size);
        printf("%s: %.0f (%.0f-%.0f) ms/GB\n", variants[i], costs[i][ROUNDS / 2], costs[i][0], costs[i][ROUNDS - 1]);
    }
}
