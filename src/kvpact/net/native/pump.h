/* The byte pump: it moves ranges of shared memory to and from non-blocking sockets, and takes their
 * checksums on the way, without the GIL. It also cuts frames, but knows nothing of messages or blocks,
 * and decides nothing. ../_pump.pyi describes the interface. */

#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>

/* Drops what a call returned. -1 if it raised, and else 0. */
static inline int call_failed(PyObject *result) {
    Py_XDECREF(result);
    return result ? 0 : -1;
}

/* checksum.c: XXH3-64, of bytes that lie together or come in pieces */

typedef struct Checksum Checksum;
uint64_t checksum_of(const void *data, size_t size);
Checksum *checksum_new(void); /* NULL if there is no memory; release it with free() */
void checksum_add(Checksum *checksum, const void *data, size_t size);
uint64_t checksum_take(Checksum *checksum); /* and start again */

/* extents.c: where a payload's bytes lie */

typedef struct { int64_t offset, length; } Extent; /* a negative offset discards */

typedef struct {
    Py_buffer memory;
    Extent *items; /* none is empty, and each lies inside `memory` or discards */
    Py_ssize_t count;
    int64_t size; /* the sum of their lengths */
} Extents;

typedef struct {
    Py_ssize_t index;
    int64_t within; /* less than the length of the extent at `index` */
    int64_t passed; /* bytes since the start of the first */
} Cursor;

typedef struct {
    Py_buffer sums;      /* 8 bytes a slice; each slice's checksum is XORed into its own */
    int64_t slice_bytes; /* 0 if no checksum is taken */
    Checksum *partial;   /* of the slice that `cursor` is in */
    Cursor cursor, ahead; /* how much has been hashed, and how much prefetched */
} Mixer;

/* `memory` and `sums` are filled in by the caller. Both `_open`s return -1 with an exception set,
 * and both `_close`s are safe on any that started as zeroes. */
int extents_open(Extents *extents, PyObject *description, int may_discard);
void extents_close(Extents *extents);
/* Between the extents and `data`, as far as `data` goes. */
int extents_copy(const Extents *extents, char *data, Py_ssize_t size, int inward);
void cursor_advance(Cursor *cursor, const Extents *extents, int64_t count);
int mixer_open(Mixer *mixer, const Extents *extents);
void mixer_close(Mixer *mixer);
void mix_up_to(Mixer *mixer, const Extents *extents, int64_t end, int in_cache);
extern PyMethodDef extent_functions[];

/* transfer.c: one payload on its way through one socket */

#define UNFINISHED (-1)

typedef struct Transfer {
    PyObject_HEAD
    struct Transfer *next; /* in its socket's queue */
    int socket;
    int file;       /* that `body` maps, if the kernel may keep its pages; or else negative */
    Py_buffer head; /* has no `buf` when receiving */
    Extents body;
    Mixer mixer;
    Cursor cursor;      /* how much of `body` has moved */
    int64_t tail_bytes; /* of the sums, if they follow the body */
    int corked, low_water;
    _Atomic int outcome;   /* UNFINISHED, 0 or an errno */
    _Atomic int64_t moved; /* of the head, the body and the tail, in that order */
} Transfer;

int transfer_step(Transfer *transfer); /* call it without the GIL */
extern PyType_Spec transfer_spec;

/* framer.c and poller.c: what a connection does for every frame, and a loop in every turn */

int framer_prepare(PyObject *module);
extern PyType_Spec framer_spec, poller_spec;
