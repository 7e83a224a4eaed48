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
static int append(Extents *extents, const Py_buffer *memory, int64_t offset, int64_t length, int may_discard) {
    int inside = offset < 0 ? may_discard : length <= memory->len - offset;
    if (length < 0 || !inside || __builtin_add_overflow(extents->size, length, &extents->size))
        return fail("an extent lies outside the memory");
    Extent *last = extents->count ? &extents->items[extents->count - 1] : NULL;
    char *data = offset < 0 ? NULL : (char *)memory->buf + offset;
    if (offset > 0 && last && last->data && last->data + last->length == data) last->length += length;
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
        if (append(extents, extents->memories, pair[0], pair[1], may_discard)) return -1;
    }
    return 0;
}

typedef struct { int64_t offset, length, stride; } Span;

typedef struct {
    Py_buffer spans;
    PyObject *slots;
    Py_buffer numbers; /* zeroes, or the memory of `slots`, where one is read without an object */
    Py_ssize_t count;
} Slots;

static int slots_open(Slots *slots, PyObject *pair) {
    if (!PyTuple_Check(pair)) return fail("extents are a list, or spans and slots");
    if (!PyArg_ParseTuple(pair, "y*O", &slots->spans, &slots->slots)) return -1;
    if ((slots->count = PySequence_Size(slots->slots)) < 0) return -1;
    if (!PyObject_CheckBuffer(slots->slots)) return 0;
    return PyObject_GetBuffer(slots->slots, &slots->numbers, PyBUF_ND | PyBUF_FORMAT);
}

static int64_t slot_at(const Slots *slots, Py_ssize_t index) {
    const Py_buffer *numbers = &slots->numbers;
    char format = numbers->format && numbers->ndim == 1 ? *numbers->format : 0;
    if (format == 'I') return ((const uint32_t *)numbers->buf)[index];
    if (format == 'Q') return ((const int64_t *)numbers->buf)[index];
    PyObject *item = PySequence_GetItem(slots->slots, index);
    int64_t slot = item ? PyLong_AsLongLong(item) : -1;
    Py_XDECREF(item);
    return slot;
}

static int append_slot(Extents *extents, const Py_buffer *memory, const Slots *slots, Py_ssize_t index) {
    int64_t slot = slot_at(slots, index), offset;
    if (slot < 0) return PyErr_Occurred() ? -1 : fail("a negative slot");
    for (size_t i = 0; i < slots->spans.len / sizeof(Span); i++) {
        Span span;
        memcpy(&span, (char *)slots->spans.buf + i * sizeof span, sizeof span);
        if (__builtin_mul_overflow(slot, span.stride, &offset)
            || __builtin_add_overflow(offset, span.offset, &offset))
            offset = -1;
        if (append(extents, memory, offset, span.length, 0)) return -1;
    }
    return 0;
}

/* The first slot of each memory, then the second of each, and so on. */
static int append_in_turns(Extents *extents, const Slots *each) {
    Py_ssize_t spans = 0, count;
    for (Py_ssize_t m = 0; m < extents->memory_count; m++) {
        if (each[m].count != each->count) return fail("the memories differ in their number of slots");
        spans += each[m].spans.len / sizeof(Span);
    }
    if (__builtin_mul_overflow(spans, each->count, &count)) return fail("too many extents");
    if (reserve(extents, count)) return -1;
    for (Py_ssize_t index = 0; index < each->count; index++)
        for (Py_ssize_t m = 0; m < extents->memory_count; m++)
            if (append_slot(extents, &extents->memories[m], &each[m], index)) return -1;
    return 0;
}

static int read_slots(Extents *extents, PyObject *description, int several) {
    Py_ssize_t count = extents->memory_count;
    if (several && !(PyTuple_Check(description) && PyTuple_Size(description) == count))
        return fail("each memory needs its spans and slots");
    Slots *each = PyMem_Calloc(count, sizeof(Slots));
    if (!each) return PyErr_NoMemory(), -1;
    int failed = 0;
    for (Py_ssize_t m = 0; m < count && !failed; m++)
        failed = slots_open(&each[m], several ? PyTuple_GetItem(description, m) : description);
    failed = failed || append_in_turns(extents, each);
    for (Py_ssize_t m = 0; m < count; m++) {
        PyBuffer_Release(&each[m].numbers);
        PyBuffer_Release(&each[m].spans);
    }
    PyMem_Free(each);
    return -failed;
}

int extents_open(Extents *extents, PyObject *memory, PyObject *description, Access access) {
    int several = PyTuple_Check(memory);
    Py_ssize_t count = several ? PyTuple_Size(memory) : 1;
    if (!count) return fail("extents need a memory");
    if (!(extents->memories = PyMem_Calloc(count, sizeof(Py_buffer)))) return PyErr_NoMemory(), -1;
    extents->memory_count = count;
    for (Py_ssize_t m = 0; m < count; m++) {
        PyObject *one = several ? PyTuple_GetItem(memory, m) : memory;
        if (PyObject_GetBuffer(one, &extents->memories[m], access == READ ? PyBUF_SIMPLE : PyBUF_WRITABLE))
            return -1;
    }
    if (PyList_Check(description)) return read_list(extents, description, access == WRITE_OR_DISCARD);
    return read_slots(extents, description, several);
}

void extents_close(Extents *extents) {
    for (Py_ssize_t m = 0; m < extents->memory_count; m++) PyBuffer_Release(&extents->memories[m]);
    PyMem_Free(extents->memories);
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
    if (!mixer->sums.buf) return;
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
        if (count == slice_bytes) mix_in(mixer, slice, checksum_of(data, count));
        else if (count == rest_of_slice) mix_in(mixer, slice, checksum_take(mixer->partial));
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
