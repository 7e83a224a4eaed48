/* The byte pump: it moves ranges of shared memory to and from non-blocking sockets, and takes their
 * checksums and tags, codes and encrypts them on the way, without the GIL. It also cuts frames, but
 * knows nothing of messages. ../_pump.pyi describes the interface. */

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

/* Zeroes bytes, even if they are never read again. */
static inline void scrub(void *data, size_t size) {
    if (size) memset(data, 0, size);
    __asm__ volatile("" : : "r"(data) : "memory");
}

/* checksum.c: XXH3-64, of bytes that lie together or come in pieces */

typedef struct Checksum Checksum;
uint64_t checksum_of(const void *data, size_t size);
Checksum *checksum_new(void); /* NULL if there is no memory; release it with free() */
void checksum_add(Checksum *checksum, const void *data, size_t size);
uint64_t checksum_so_far(const Checksum *checksum);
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

typedef struct { uint64_t of_plain, of_all_before; } Trailer; /* checksums, which end a coded slice */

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

/* tags.c: what authenticates a frame's slices. Release a `Tag` with free(). */

#define TAG_BYTES 16 /* and so many has its key, and its nonce */

typedef struct Tag Tag;
Tag *tag_new(const char *key, const char *nonce, int64_t covered_bytes); /* a sender may give 0 */
void tag_add(Tag *tag, const char *data, int64_t size);
void tag_up_to(Tag *tag, Cursor *cursor, const Extents *extents, int64_t end);
char *tag_value(Tag *tag, const char *last, int64_t size); /* the first call adds `last`, and ends it */
void tag_receive(Tag *tag, const char *data, int64_t size); /* what it covers, and then the sender's */
int64_t tag_awaited_bytes(const Tag *tag);
int tag_is_right(Tag *tag); /* ask only once */

/* cipher.c: encrypted slices. Their mixer has the plain size. An encryptor mixes the checksums of the
 * stored bytes into its sums, and a decryptor replaces each sum by one of these. */

enum { BY_FIRST_KEY, BY_OTHER_KEY, UNKNOWN_KEY, DAMAGED };
#define ENCRYPTION_BYTES 64 /* are added to each slice */

typedef struct Cipher Cipher;
Cipher *encryptor_new(PyObject *binding, const Extents *source, Mixer *mixer);
/* As `encode_slices`. The caller then makes `source` those coded bytes. */
int64_t encryptor_encode(Cipher *cipher, NumberType type, char *sizes, char *to);
int64_t encryptor_fill(Cipher *cipher, char *to, int64_t room); /* returns how many it has made */
Cipher *decryptor_new(PyObject *binding, const Extents *plain, Mixer *mixer, const Py_buffer *sizes);
void decryptor_feed(Cipher *cipher, const char *data, int64_t size);
int64_t cipher_stored_bytes(const Cipher *cipher);
void cipher_free(Cipher *cipher);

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
    Cipher *cipher;       /* likewise */
    char *ciphertext;     /* a chunk that is being sent, */
    int64_t unsent_at, unsent_bytes; /* and what is left of it */
    Tag *tag;
    int64_t tag_bytes, tagged_head_bytes; /* the second, at the end of `head`, are yet to be added */
    Cursor tagged;        /* how much of `body` a sender has added */
    int has_wrong_tag;
    _Atomic int64_t saved; /* by encoding */
    int corked, low_water;
    _Atomic int outcome;   /* UNFINISHED, 0 or an errno */
    _Atomic int64_t moved; /* of the head, the body, the tail and the tag, in that order */
} Transfer;

int transfer_step(Transfer *transfer); /* call it without the GIL */
extern PyType_Spec transfer_spec;
extern PyTypeObject *transfer_type;

/* framer.c and poller.c: what a connection does for every frame, and a loop in every turn */

int framer_prepare(PyObject *module);
extern PyType_Spec framer_spec, poller_spec;
