/* Where a payload's bytes lie in memory, and what is done to them there: copies and checksums. */

#include "pump.h"

#include <string.h>

#define CACHE_LINE_BYTES 64
#define PREFETCH_BYTES (6 << 10) /* ahead of the hash */
#define STEP_BYTES 2048          /* hashed between two rounds of prefetching; a short slice is one step */
#define LONG_EXTENT_BYTES (32 << 10) /* is hashed faster in one step */

static int read_integers(PyObject *tuple, int count, int64_t *to) {
    for (int i = 0; i < count; i++) {
        PyObject *item = PyTuple_GetItem(tuple, i);
        if (!item || ((to[i] = PyLong_AsLongLong(item)) == -1 && PyErr_Occurred())) return -1;
    }
    return 0;
}

static int reserve(Extents *extents, Py_ssize_t count) {
    extents->items = PyMem_New(Extent, count);
    return extents->items ? 0 : (PyErr_NoMemory(), -1);
}

/* Neighbours are joined, since each extent may cost a system call. */
static int append(Extents *extents, int64_t offset, int64_t length, int may_discard) {
    int inside = offset < 0 ? may_discard : length <= extents->memory.len - offset;
    if (length < 0 || !inside || __builtin_add_overflow(extents->size, length, &extents->size))
        return fail("an extent lies outside the memory");
    Extent *last = extents->count ? &extents->items[extents->count - 1] : NULL;
    char *data = offset < 0 ? NULL : (char *)extents->memory.buf + offset;
    if (last && last->data && last->data + last->length == data) last->length += length;
    else if (length) extents->items[extents->count++] = (Extent){data, length};
    return 0;
}

static int read_list(Extents *extents, PyObject *list, int may_discard) {
    Py_ssize_t count = PyList_Size(list);
    if (reserve(extents, count)) return -1;
    for (Py_ssize_t i = 0; i < count; i++) {
        int64_t pair[2];
        PyObject *item = PyList_GetItem(list, i);
        if (!item || read_integers(item, 2, pair)) return -1;
        if (append(extents, pair[0], pair[1], may_discard)) return -1;
    }
    return 0;
}

typedef struct { int64_t offset, length, stride; } Span;

/* `numbers` is zeroes, or the memory of `slots`, where a slot can be read without an object. */
static int64_t slot_at(PyObject *slots, const Py_buffer *numbers, Py_ssize_t index) {
    char format = numbers->format && numbers->ndim == 1 ? *numbers->format : 0;
    if (format == 'I') return ((const uint32_t *)numbers->buf)[index];
    if (format == 'Q') return ((const int64_t *)numbers->buf)[index];
    PyObject *item = PySequence_GetItem(slots, index);
    int64_t slot = item ? PyLong_AsLongLong(item) : -1;
    Py_XDECREF(item);
    return slot;
}

static int append_slots(Extents *extents, const Py_buffer *packed, PyObject *slots,
                        const Py_buffer *numbers) {
    Py_ssize_t span_count = packed->len / sizeof(Span), slot_count = PySequence_Size(slots), count;
    if (slot_count < 0) return -1;
    if (__builtin_mul_overflow(span_count, slot_count, &count)) return fail("too many extents");
    if (reserve(extents, count)) return -1;
    for (Py_ssize_t i = 0; i < slot_count; i++) {
        int64_t slot = slot_at(slots, numbers, i), offset;
        if (slot < 0) return PyErr_Occurred() ? -1 : fail("a negative slot");
        for (Py_ssize_t j = 0; j < span_count; j++) {
            Span span;
            memcpy(&span, (char *)packed->buf + j * sizeof span, sizeof span);
            if (__builtin_mul_overflow(slot, span.stride, &offset)
                || __builtin_add_overflow(offset, span.offset, &offset))
                offset = -1;
            if (append(extents, offset, span.length, 0)) return -1;
        }
    }
    return 0;
}

int extents_open(Extents *extents, PyObject *description, int may_discard) {
    if (PyList_Check(description)) return read_list(extents, description, may_discard);
    if (!PyTuple_Check(description)) return fail("extents are a list, or spans and slots");
    Py_buffer spans, numbers = {0};
    PyObject *slots;
    if (!PyArg_ParseTuple(description, "y*O", &spans, &slots)) return -1;
    int failed = PyObject_CheckBuffer(slots)
                 && PyObject_GetBuffer(slots, &numbers, PyBUF_ND | PyBUF_FORMAT);
    failed = failed || append_slots(extents, &spans, slots, &numbers);
    PyBuffer_Release(&numbers);
    PyBuffer_Release(&spans);
    return -failed;
}

void extents_close(Extents *extents) {
    PyBuffer_Release(&extents->memory);
    PyMem_Free(extents->items);
}

void cursor_advance(Cursor *cursor, const Extents *extents, int64_t count) {
    cursor->passed += count;
    cursor->within += count;
    while (cursor->index < extents->count && cursor->within >= extents->items[cursor->index].length)
        cursor->within -= extents->items[cursor->index++].length;
}

int mixer_open(Mixer *mixer, const Extents *extents) {
    int64_t slice_bytes = mixer->slice_bytes;
    if (slice_bytes <= 0 || extents->size % slice_bytes
        || extents->size / slice_bytes != mixer->sums.len / 8)
        return fail("the extents are not one slice for each sum");
    return (mixer->partial = checksum_new()) ? 0 : (PyErr_NoMemory(), -1);
}

void mixer_close(Mixer *mixer) {
    PyBuffer_Release(&mixer->sums);
    free(mixer->partial);
}

/* The processor prefetches only within a page, so a short extent or slice would wait for
 * memory. Asking a little at a time, between steps of the hash, lets the two overlap. */
void prefetch(Mixer *mixer, const Extents *extents, int64_t distance, CacheLevel level) {
    Cursor *ahead = &mixer->ahead;
    int64_t end = mixer->cursor.passed + distance;
    if (ahead->passed < mixer->cursor.passed) *ahead = mixer->cursor;
    while (ahead->passed < end && ahead->index < extents->count) {
        Extent extent = extents->items[ahead->index];
        char *data = extent.data + ahead->within;
        int64_t count = Py_MIN(extent.length - ahead->within, end - ahead->passed);
        for (int64_t at = 0; at < count; at += CACHE_LINE_BYTES) {
            if (level == FIRST_LEVEL) __builtin_prefetch(data + at, 0, 3);
            else __builtin_prefetch(data + at, 0, 1);
        }
        cursor_advance(ahead, extents, count);
    }
}

void mix_in(Mixer *mixer, Py_ssize_t slice, uint64_t checksum) {
    uint64_t sum;
    char *at = (char *)mixer->sums.buf + slice * sizeof sum;
    memcpy(&sum, at, sizeof sum);
    sum ^= checksum;
    memcpy(at, &sum, sizeof sum);
}

/* No extent may be one that discards. */
void mix_up_to(Mixer *mixer, const Extents *extents, int64_t end, int in_cache) {
    Cursor *cursor = &mixer->cursor;
    int64_t slice_bytes = mixer->slice_bytes;
    while (cursor->passed < end) {
        Extent extent = extents->items[cursor->index];
        char *data = extent.data + cursor->within;
        Py_ssize_t slice = cursor->passed / slice_bytes;
        int64_t rest_of_slice = slice_bytes - cursor->passed % slice_bytes;
        int64_t count = Py_MIN(extent.length - cursor->within, end - cursor->passed);
        count = Py_MIN(count, rest_of_slice);
        if (!in_cache && extent.length < LONG_EXTENT_BYTES && slice_bytes > PREFETCH_BYTES)
            count = Py_MIN(count, STEP_BYTES);
        cursor_advance(cursor, extents, count);
        if (!in_cache) prefetch(mixer, extents, PREFETCH_BYTES, FIRST_LEVEL);
        if (count < slice_bytes) checksum_add(mixer->partial, data, count);
        if (count == rest_of_slice)
            mix_in(mixer, slice, count < slice_bytes ? checksum_take(mixer->partial) : checksum_of(data, count));
    }
}

void cursor_copy(Cursor *cursor, const Extents *extents, char *data, int64_t size, int inward) {
    for (int64_t count; size > 0; data += count, size -= count) {
        Extent extent = extents->items[cursor->index];
        count = Py_MIN(extent.length - cursor->within, size);
        if (!inward) memcpy(data, extent.data + cursor->within, count);
        else if (extent.data) memcpy(extent.data + cursor->within, data, count);
        cursor_advance(cursor, extents, count);
    }
}

int extents_copy(const Extents *extents, char *data, Py_ssize_t size, int inward) {
    if (size > extents->size) return fail("more bytes than the extents hold");
    cursor_copy(&(Cursor){0}, extents, data, size, inward);
    return 0;
}
