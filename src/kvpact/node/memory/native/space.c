/* Which parts of some memory are free.
 *
 * There is one bit for each unit, so freed neighbours are one gap with no further work. A binary
 * tree over the bits knows the longest gap under each of its nodes, so finding a gap of any length
 * takes a few steps however many there are.
 *
 * Callers count in bytes. In this file, `at`, `from` and `count` are in units.
 */
#include "store.h"

#define LEAF_UNITS 512
#define SEARCH_UNITS 8 /* that could be wiped in the time that it takes to find a gap */

typedef struct { int64_t head, tail, longest; } Gaps; /* at the start, at the end, and anywhere */

struct Space {
    PyObject_HEAD
    int64_t unit_bytes, units, free_units, leaves; /* `leaves` is a power of two */
    uint64_t *taken;                               /* the units beyond `units` count as taken */
    Gaps *tree;                                    /* the root is 1, and n has 2n and 2n + 1 */
};

/* The first unit from `at` on that is taken, or that is free. `end` if none is before that. */
static int64_t next_unit(const Space *space, int64_t at, int64_t end, int taken) {
    for (; at < end; at = (at | 63) + 1) {
        uint64_t word = (taken ? space->taken[at / 64] : ~space->taken[at / 64]) >> at % 64;
        if (word) return Py_MIN(at + __builtin_ctzll(word), end);
    }
    return end;
}

static Gaps leaf_gaps(const Space *space, int64_t leaf) {
    Gaps gaps = {0};
    int64_t start = leaf * LEAF_UNITS, end = start + LEAF_UNITS;
    for (int64_t at = start; (at = next_unit(space, at, end, 0)) < end;) {
        int64_t stop = next_unit(space, at, end, 1);
        if (at == start) gaps.head = stop - at;
        if (stop == end) gaps.tail = stop - at;
        gaps.longest = Py_MAX(gaps.longest, stop - at);
        at = stop;
    }
    return gaps;
}

/* After a change to the bits of these leaves. */
static void refresh(Space *space, int64_t first, int64_t last) {
    Gaps *tree = space->tree;
    for (int64_t leaf = first; leaf <= last; leaf++)
        tree[space->leaves + leaf] = leaf_gaps(space, leaf);
    first += space->leaves, last += space->leaves;
    for (int64_t half = LEAF_UNITS; first /= 2, last /= 2; half *= 2)
        for (int64_t node = first; node <= last; node++) {
            Gaps left = tree[2 * node], right = tree[2 * node + 1];
            tree[node] = (Gaps){
                left.head == half ? half + right.head : left.head,
                right.tail == half ? half + left.tail : right.tail,
                Py_MAX(Py_MAX(left.longest, right.longest), left.tail + right.head),
            };
        }
}

void space_refresh(Space *space) { refresh(space, 0, space->units / LEAF_UNITS); }

static void flip(Space *space, int64_t at, int64_t count) {
    for (int64_t end = at + count; at < end; at = (at | 63) + 1) {
        int64_t bits = Py_MIN(end - at, 64 - at % 64);
        space->taken[at / 64] ^= UINT64_MAX >> (64 - bits) << at % 64;
    }
}

static int64_t units_of(const Space *space, uint64_t length) {
    return length / space->unit_bytes + (length % space->unit_bytes != 0);
}

/* Takes or frees an extent, all of which must be in the other state. Leaves the tree as it is. */
static int set_bits(Space *space, uint64_t start, uint64_t length, int taken) {
    uint64_t at = start / space->unit_bytes, count = units_of(space, length), units = space->units;
    if (start % space->unit_bytes || !count || at > units || count > units - at)
        return fail("an extent lies outside the space");
    if (next_unit(space, at, at + count, taken) < (int64_t)(at + count))
        return fail(taken ? "space is taken twice" : "space is freed twice");
    flip(space, at, count);
    space->free_units += taken ? -count : count;
    return 0;
}

int space_occupy(Space *space, uint64_t start, uint64_t length) {
    uint64_t before = start % space->unit_bytes;
    return set_bits(space, start - before, length + before, 1);
}

static int set(Space *space, uint64_t start, uint64_t length, int taken) {
    if (set_bits(space, start, length, taken)) return -1;
    uint64_t leaf_bytes = LEAF_UNITS * space->unit_bytes;
    refresh(space, start / leaf_bytes, (start + length - 1) / leaf_bytes);
    return 0;
}

typedef struct {
    int64_t from, count;
    int64_t before; /* the free units that end where the search has got to */
} Search;

static int64_t find_under(const Space *space, int64_t node, int64_t at, int64_t span, Search *s) {
    if (at + span <= s->from) return -1;
    if (at >= s->from) {
        Gaps gaps = space->tree[node];
        if (s->before + gaps.head >= s->count) return at - s->before;
        if (gaps.longest < s->count) {
            s->before = gaps.head == span ? s->before + span : gaps.tail;
            return -1;
        }
    }
    if (span > LEAF_UNITS) {
        int64_t found = find_under(space, 2 * node, at, span / 2, s);
        return found >= 0 ? found : find_under(space, 2 * node + 1, at + span / 2, span / 2, s);
    }
    int64_t end = at + span; /* a gap that began before this leaf has been ruled out above */
    s->before = 0;
    for (at = Py_MAX(at, s->from); (at = next_unit(space, at, end, 0)) < end;) {
        int64_t stop = next_unit(space, at, end, 1);
        if (stop - at >= s->count) return at;
        if (stop == end) s->before = stop - at;
        at = stop;
    }
    return -1;
}

/* Where `count` free units first lie together, from `from` on. -1 if nowhere. */
static int64_t find(const Space *space, int64_t from, int64_t count) {
    if (from >= space->units || space->tree[1].longest < count) return -1;
    return find_under(space, 1, 0, space->leaves * LEAF_UNITS, &(Search){from, count, 0});
}

/* How long the gap at `at` is, counting no further than `most`. */
static int64_t gap_at(const Space *space, int64_t at, int64_t most) {
    return next_unit(space, at, Py_MIN(at + most, space->units), 1) - at;
}

static PyObject *space_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    long long units, unit_bytes;
    if (!PyArg_ParseTuple(args, "LL", &units, &unit_bytes)) return NULL;
    if (units < 0 || unit_bytes < 1) return fail("a space of no size"), NULL;
    Space *space = (Space *)PyType_GenericNew(type, args, keywords);
    if (!space) return NULL;
    int64_t leaves = units / LEAF_UNITS + 1;
    space->unit_bytes = unit_bytes, space->units = space->free_units = units;
    for (space->leaves = 1; space->leaves < leaves;) space->leaves *= 2;
    space->taken = PyMem_Calloc(leaves, LEAF_UNITS / 8);
    space->tree = PyMem_Calloc(2 * space->leaves, sizeof(Gaps));
    if (!space->taken || !space->tree) return Py_DECREF(space), PyErr_NoMemory();
    flip(space, units, leaves * LEAF_UNITS - units);
    space_refresh(space);
    return (PyObject *)space;
}

static void space_free(Space *space) {
    PyTypeObject *type = Py_TYPE((PyObject *)space);
    PyMem_Free(space->taken);
    PyMem_Free(space->tree);
    PyObject_Free(space);
    Py_DECREF(type);
}

static PyObject *space_free_bytes(Space *space, void *closure) {
    return PyLong_FromLongLong(space->free_units * space->unit_bytes);
}

static PyObject *packed(uint64_t *numbers, Py_ssize_t count) {
    PyObject *bytes = PyBytes_FromStringAndSize((char *)numbers, count * sizeof *numbers);
    PyMem_Free(numbers);
    return bytes;
}

static PyObject *space_take(Space *space, PyObject *args) {
    Py_ssize_t blocks, found = 0;
    long long length;
    if (!PyArg_ParseTuple(args, "nL", &blocks, &length)) return NULL;
    if (blocks < 0 || length < 1) return fail("blocks of no size"), NULL;
    int64_t each = units_of(space, length), unit = space->unit_bytes;
    blocks = Py_MIN(blocks, space->free_units / each);
    uint64_t *starts = PyMem_New(uint64_t, blocks);
    if (!starts) return PyErr_NoMemory();
    for (int64_t at = 0; found < blocks && (at = find(space, at, each)) >= 0;) {
        int64_t count = gap_at(space, at, (blocks - found) * each) / each * each;
        set(space, at * unit, count * unit, 1);
        for (int64_t end = at + count; at < end; at += each) starts[found++] = at * unit;
    }
    return packed(starts, found);
}

static PyObject *space_take_extents(Space *space, PyObject *args) {
    long long length, least_bytes, from_byte;
    if (!PyArg_ParseTuple(args, "LLL", &length, &least_bytes, &from_byte)) return NULL;
    if (length < 1 || least_bytes < 1 || from_byte < 0) return fail("extents of no size"), NULL;
    int64_t left = Py_MIN(units_of(space, length), space->free_units), unit = space->unit_bytes;
    int64_t least = units_of(space, least_bytes), found = 0;
    uint64_t *extents = PyMem_New(uint64_t, 2 * left);
    if (!extents) return PyErr_NoMemory();
    for (int64_t at = from_byte / unit; left && (at = find(space, at, least)) >= 0;) {
        int64_t count = gap_at(space, at, left);
        set(space, at * unit, count * unit, 1);
        extents[found++] = at * unit, extents[found++] = count * unit;
        at += count, left -= count;
    }
    return packed(extents, found);
}

static PyObject *space_bytes_in_gaps(Space *space, PyObject *args) {
    long long least_bytes, enough_bytes;
    if (!PyArg_ParseTuple(args, "LL", &least_bytes, &enough_bytes)) return NULL;
    if (least_bytes < 1 || enough_bytes < 0) return fail("gaps of no size"), NULL;
    int64_t least = units_of(space, least_bytes), enough = units_of(space, enough_bytes), sum = 0;
    if (space->tree[1].longest >= Py_MAX(enough, least)) sum = enough;
    for (int64_t at = 0; sum < enough && (at = find(space, at, least)) >= 0;) {
        int64_t count = gap_at(space, at, enough - sum);
        at += count, sum += count;
    }
    return PyLong_FromLongLong(sum * space->unit_bytes);
}

static PyObject *space_give(Space *space, PyObject *args) {
    Py_buffer buffer;
    unsigned long long length;
    if (!PyArg_ParseTuple(args, "y*K", &buffer, &length)) return NULL;
    const uint64_t *start = buffer.buf, *end = start + buffer.len / sizeof *start;
    int failed = 0;
    for (Py_ssize_t together; !failed && start < end; start += together) {
        for (together = 1; start + together < end; together++)
            if (start[together] != *start + together * length) break;
        failed = set(space, *start, together * length, 0);
    }
    PyBuffer_Release(&buffer);
    return failed ? NULL : Py_NewRef(Py_None);
}

static PyObject *space_give_extents(Space *space, PyObject *args) {
    Py_buffer buffer;
    if (!PyArg_ParseTuple(args, "y*", &buffer)) return NULL;
    const uint64_t *extent = buffer.buf, *end = extent + buffer.len / (2 * sizeof *extent) * 2;
    int failed = 0;
    for (; !failed && extent < end; extent += 2) {
        uint64_t before = extent[0] % space->unit_bytes;
        failed = set(space, extent[0] - before, extent[1] + before, 0);
    }
    PyBuffer_Release(&buffer);
    return failed ? NULL : Py_NewRef(Py_None);
}

/* Pages that are zero already are only read, so they take no memory and are not written back. */
static void zero(char *bytes, int64_t length) {
    static const char zeros[4096];
    for (int64_t part; length; bytes += part, length -= part) {
        part = Py_MIN(length, (int64_t)sizeof zeros);
        if (memcmp(bytes, zeros, part)) memset(bytes, 0, part);
    }
}

static PyObject *space_wipe_gaps(Space *space, PyObject *args) {
    Space *other;
    Py_buffer memory;
    long long start, most_bytes;
    if (!PyArg_ParseTuple(args, "w*O!LL", &memory, Py_TYPE((PyObject *)space), &other, &start,
                          &most_bytes))
        return NULL;
    int64_t unit = space->unit_bytes, at = start / unit, left = most_bytes / unit;
    int fits = other->units == space->units && other->unit_bytes == unit && start >= 0 &&
               memory.len >= space->units * unit;
    while (fits && left > 0 && (at = find(other, at, 1)) >= 0 && (at = find(space, at, 1)) >= 0) {
        int64_t count = gap_at(space, at, gap_at(other, at, left));
        if (count) {
            zero((char *)memory.buf + at * unit, count * unit);
            set(space, at * unit, count * unit, 1);
        }
        at += count, left -= count + SEARCH_UNITS;
    }
    PyBuffer_Release(&memory);
    if (!fits) return fail("the spaces and the memory differ in size"), NULL;
    return PyLong_FromLongLong(at < 0 ? -1 : at * unit);
}

static PyObject *space_wipe_around(Space *space, PyObject *args) {
    Py_buffer memory, buffer;
    if (!PyArg_ParseTuple(args, "w*y*", &memory, &buffer)) return NULL;
    const uint64_t *extent = buffer.buf, *end = extent + buffer.len / (2 * sizeof *extent) * 2;
    uint64_t unit = space->unit_bytes, size = space->units * unit;
    int fits = (uint64_t)memory.len >= size;
    for (; extent < end && (fits &= extent[0] <= size && extent[1] <= size - extent[0]); extent += 2) {
        uint64_t after = extent[0] + extent[1];
        int64_t first = extent[0] / unit, stop = units_of(space, after);
        if (next_unit(space, first, stop, 0) == stop) continue;
        zero((char *)memory.buf + first * unit, extent[0] - first * unit);
        zero((char *)memory.buf + after, stop * unit - after);
        for (int64_t at = first; (at = next_unit(space, at, stop, 0)) < stop;)
            set(space, at * unit, gap_at(space, at, stop - at) * unit, 1);
    }
    PyBuffer_Release(&memory), PyBuffer_Release(&buffer);
    return fits ? Py_NewRef(Py_None) : (fail("an extent lies outside the space"), NULL);
}

static PyObject *cut(PyObject *module, PyObject *args) {
    Py_buffer buffer;
    unsigned long long offset, size;
    if (!PyArg_ParseTuple(args, "y*KK", &buffer, &offset, &size)) return NULL;
    const uint64_t *extent = buffer.buf, *end = extent + buffer.len / (2 * sizeof *extent) * 2;
    PyObject *pieces = PyList_New(0);
    for (; extent < end && offset >= extent[1]; extent += 2) offset -= extent[1];
    for (; pieces && size && extent < end; extent += 2) {
        unsigned long long length = Py_MIN(size, extent[1] - offset);
        PyObject *piece = Py_BuildValue("KK", extent[0] + offset, length);
        if (!piece || PyList_Append(pieces, piece)) Py_CLEAR(pieces);
        Py_XDECREF(piece);
        offset = 0, size -= length;
    }
    PyBuffer_Release(&buffer);
    return pieces;
}

static PyMethodDef space_methods[] = {
    {"take", (PyCFunction)space_take, METH_VARARGS, NULL},
    {"take_extents", (PyCFunction)space_take_extents, METH_VARARGS, NULL},
    {"bytes_in_gaps", (PyCFunction)space_bytes_in_gaps, METH_VARARGS, NULL},
    {"give", (PyCFunction)space_give, METH_VARARGS, NULL},
    {"give_extents", (PyCFunction)space_give_extents, METH_VARARGS, NULL},
    {"wipe_gaps", (PyCFunction)space_wipe_gaps, METH_VARARGS, NULL},
    {"wipe_around", (PyCFunction)space_wipe_around, METH_VARARGS, NULL},
    {NULL},
};
static PyGetSetDef space_fields[] = {{"free_bytes", (getter)space_free_bytes}, {NULL}};
static PyType_Slot space_slots[] = {
    {Py_tp_new, space_new},         {Py_tp_dealloc, space_free},
    {Py_tp_methods, space_methods}, {Py_tp_getset, space_fields},
    {0, NULL},
};
PyType_Spec space_spec = {
    "kvpact.node.memory._native.Space", sizeof(Space), 0, Py_TPFLAGS_DEFAULT, space_slots,
};
PyMethodDef space_functions[] = {{"cut", cut, METH_VARARGS, NULL}, {NULL}};
