/* The byte pump: it moves ranges of shared memory to and from non-blocking sockets, and takes their
 * checksums and codes them on the way, without the GIL. It also cuts frames, but knows nothing of
 * messages or blocks. ../_pump.pyi describes the interface. */

#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#include "codec/tiles.h"

static inline int fail(const char *message) {
    PyErr_SetString(PyExc_ValueError, message);
    return -1;
}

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

typedef struct { char *data; int64_t length; } Extent; /* NULL discards */

typedef struct {
    Py_buffer *memories;
    Py_ssize_t memory_count;
    Extent *items; /* none is empty, and each lies inside one of the memories, or discards */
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

typedef enum { READ, WRITE, WRITE_OR_DISCARD } Access;

/* A mixer's first two fields are the caller's to fill in.
 * Both `_open`s return -1 with an exception set, and both `_close`s are safe
 * on any that started as zeroes. */
int extents_open(Extents *extents, PyObject *memory, PyObject *description, Access access);
void extents_close(Extents *extents);
/* Between the extents and `data`, as far as `data` goes. */
int extents_copy(const Extents *extents, char *data, Py_ssize_t size, int inward);
void cursor_advance(Cursor *cursor, const Extents *extents, int64_t count);
void cursor_copy(Cursor *cursor, const Extents *extents, char *data, int64_t size, int inward);
int mixer_open(Mixer *mixer, const Extents *extents);
void mixer_close(Mixer *mixer);
void mix_up_to(Mixer *mixer, const Extents *extents, int64_t end, int in_cache);
typedef enum { FIRST_LEVEL, OUTER_LEVEL } CacheLevel;
void prefetch(Mixer *mixer, const Extents *extents, int64_t distance, CacheLevel level); /* past its cursor */
void mix_in(Mixer *mixer, Py_ssize_t slice, uint64_t checksum);

/* slices.c: coded slices. `sizes` has each one's stored size, in 4 bytes. Whether slices are
 * encoded, decoded or only checked, their mixer is given the checksums of the plain bytes. */

static inline uint32_t size_at(const void *sizes, Py_ssize_t slice) {
    uint32_t size;
    memcpy(&size, (const char *)sizes + slice * sizeof size, sizeof size);
    return size;
}

const char *choose_coder(const char *name); /* NULL for the fastest; returns NULL if it cannot run */
int64_t stored_bytes(const Py_buffer *sizes, const Mixer *mixer); /* -1 if they do not fit it */
NumberType guess_number_type(const Extents *plain, int64_t slice_bytes);
int64_t encoding_room(int64_t plain_bytes); /* that `to` must have */
int64_t encode_slices(NumberType type, const Extents *plain, Mixer *mixer, char *sizes, char *to);
void mix_stored(Mixer *mixer, const Extents *stored, const Py_buffer *sizes);

typedef struct Decoder Decoder; /* takes stored bytes in any pieces, but no more than `sizes` says */
Decoder *decoder_new(const Extents *plain, Mixer *mixer, const Py_buffer *sizes); /* free() it */
char *decoder_room(Decoder *decoder, int64_t *size); /* put bytes there, and then say how many */
void decoder_took(Decoder *decoder, int64_t count);
void decoder_feed(Decoder *decoder, const char *data, int64_t size);

/* scratch.c: memory for coded frames, for any thread */

char *scratch_take(int64_t size); /* NULL if there is no room */
void scratch_shrink(char *data, int64_t size, int64_t kept);
int scratch_trim(void); /* gives it back to the kernel; 0 if some is in use */

/* functions.c */

extern PyMethodDef module_functions[];

/* transfer.c: one payload on its way through one socket */

#define UNFINISHED (-1)

typedef struct Transfer {
    PyObject_HEAD
    struct Transfer *next; /* in its socket's queue */
    int socket;
    int *files;     /* that the body's memories map, if the kernel may keep their pages; or NULL */
    Py_buffer head; /* has no `buf` when receiving */
    Extents body;
    Mixer mixer;
    Cursor cursor;      /* how much of `body` has moved */
    int64_t tail_bytes; /* of the sums, if they follow the body */
    int64_t body_bytes; /* on the wire */
    NumberType encode_as; /* until `body` has been replaced by its coded form */
    char *scratch;        /* where that lies */
    Decoder *decoder;     /* between the socket and `body` */
    _Atomic int64_t saved; /* by encoding */
    int corked, low_water;
    _Atomic int outcome;   /* UNFINISHED, 0 or an errno */
    _Atomic int64_t moved; /* of the head, the body and the tail, in that order */
} Transfer;

int transfer_step(Transfer *transfer); /* call it without the GIL */
extern PyType_Spec transfer_spec;

/* framer.c and poller.c: what a connection does for every frame, and a loop in every turn */

int framer_prepare(PyObject *module);
extern PyType_Spec framer_spec, poller_spec;
