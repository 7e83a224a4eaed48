/* Packs a call's keys and slots, and claims the slots. In Python these passes took most of the
 * millisecond that a submit of 4,096 keys may take. _pack.pyi describes the interface. */

#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <endian.h>
#include <stdint.h>
#include <string.h>

#define CACHE_LINE_BYTES 64
#define PLACE_BYTES 4
#define MAX_KEYS 4096
#define MAX_KEY_BYTES 64
#define MAX_COPIED_BYTES (2 * MAX_KEY_BYTES) /* which a placed key fits */
#define KEYS_AHEAD 8

/* What follows the mark in a placed key, as in chains.py. The hash comes last. */
typedef struct {
    char map[8], visit[4], generation[16], place[PLACE_BYTES];
} Placing;
#define DIFFER(one, other, part) memcmp((one)->part, (other)->part, sizeof (one)->part)

/* One pass, since the keys are seldom in a cache. The GIL guards the buffers. */
static PyObject *pack_keys(PyObject *module, PyObject *args) {
    static PyObject *items[MAX_KEYS + KEYS_AHEAD];
    static char lengths[MAX_KEYS], joined[MAX_KEYS * MAX_KEY_BYTES], maps[MAX_KEYS][8];
    static uint32_t runs[MAX_KEYS][2]; /* a place and a count */
    PyObject *keys;
    unsigned char longest;
    const char *mark, *copy = NULL, *copy_lengths = NULL;
    Py_ssize_t mark_bytes, copy_bytes = 0, count = 0, total = 0, run_count = 0, run_start = 0;
    if (!PyArg_ParseTuple(args, "O!by#|y#y#", &PyTuple_Type, &keys, &longest, &mark, &mark_bytes,
                          &copy_lengths, &count, &copy, &copy_bytes))
        return NULL;
    if (!copy) count = PyTuple_Size(keys);
    Py_ssize_t header = mark_bytes ? mark_bytes + sizeof(Placing) : 0;
    const Placing *last = NULL, *oldest = NULL;
    int one_map = 1, one_generation = 1;
    if (count > MAX_KEYS || longest > MAX_KEY_BYTES) Py_RETURN_NONE;
    for (Py_ssize_t i = 0; i < count && !copy; i++) items[i] = PyTuple_GetItem(keys, i);
    for (Py_ssize_t i = 0; i < count; i++) {
        const char *data = copy;
        Py_ssize_t size;
        if (copy) {
            size = (unsigned char)copy_lengths[i];
            if ((copy_bytes -= size) < 0) Py_RETURN_NONE;
            copy += size, size -= header;
        } else {
            for (int line = 0; line < 3; line++)
                __builtin_prefetch((const char *)items[i + KEYS_AHEAD] + line * CACHE_LINE_BYTES);
            data = PyBytes_CheckExact(items[i]) ? PyBytes_AsString(items[i]) : NULL;
            size = data ? Py_SIZE(items[i]) - header : 0;
        }
        if (size < 1 || size > longest || (header && memcmp(data, mark, mark_bytes)))
            Py_RETURN_NONE;
        /* An inlined copy of a length that is known to be short is slower than the library's. */
        volatile size_t bytes = size;
        memcpy(joined + total, data + header, bytes);
        total += lengths[i] = size;
        if (!header) continue;
        const Placing *placing = (const Placing *)(data + mark_bytes);
        if (!last || memcmp(placing, last, sizeof *last)) {
            if (!last || DIFFER(placing, last, place) || DIFFER(placing, last, map)) {
                memcpy(maps[run_count], placing->map, sizeof *maps);
                memcpy(runs[run_count++], placing->place, PLACE_BYTES);
                run_start = i;
            }
            if (last && DIFFER(placing, last, map)) one_map = 0;
            if (last && DIFFER(placing, last, generation)) one_generation = 0;
            if (!oldest || DIFFER(placing, oldest, visit) < 0) oldest = placing;
            last = placing;
        }
        runs[run_count - 1][1] = htole32(i + 1 - run_start);
    }
    if (!one_generation) run_count = 0;
    Py_ssize_t origin_bytes = run_count ? sizeof last->visit + sizeof last->generation : 0;
    Py_ssize_t map_count = one_map && run_count ? 1 : run_count;
    return Py_BuildValue(
        "y#y#y#y#y#", lengths, count, joined, total,
        (char *)runs, run_count * (Py_ssize_t)sizeof *runs,
        oldest ? oldest->visit : NULL, origin_bytes,
        (char *)maps, map_count * (Py_ssize_t)sizeof *maps);
}

/* The key's size. 0 for what is no key or is too long, and -1 with an error set. It runs no Python
 * code, not even a subclass's, since another thread could then get at `to`. */
static Py_ssize_t copy_key(PyObject *key, char *to) {
    Py_buffer view;
    if (!PyMemoryView_Check(key)) {
        int is_array = PyByteArray_Check(key);
        if (!(is_array || PyBytes_Check(key)) || Py_SIZE(key) > MAX_COPIED_BYTES) return 0;
        volatile size_t bytes = Py_SIZE(key); /* as in `pack_keys` */
        memcpy(to, is_array ? PyByteArray_AsString(key) : PyBytes_AsString(key), bytes);
        return bytes;
    }
    if (PyObject_GetBuffer(key, &view, PyBUF_FULL_RO)) return -1;
    Py_ssize_t size = view.len <= MAX_COPIED_BYTES ? view.len : 0;
    volatile size_t bytes = size;
    if (view.ndim == 1 && view.strides[0] == view.itemsize && !view.suboffsets)
        memcpy(to, view.buf, bytes);
    else if (size && PyBuffer_ToContiguous(to, &view, size, 'C'))
        size = -1;
    PyBuffer_Release(&view);
    return size;
}

static PyObject *copy_keys(PyObject *module, PyObject *keys) {
    static char lengths[MAX_KEYS], joined[MAX_KEYS * MAX_COPIED_BYTES];
    Py_ssize_t count = PyTuple_Size(keys), total = 0, longest = 0;
    if (count < 0) return NULL;
    if (count > MAX_KEYS) Py_RETURN_NONE;
    for (Py_ssize_t i = 0; i < count; i++) {
        const char *ahead = i + KEYS_AHEAD < count ? (char *)PyTuple_GetItem(keys, i + KEYS_AHEAD) : 0;
        for (int line = 0; ahead && line < 3; line++)
            __builtin_prefetch(ahead + line * CACHE_LINE_BYTES);
        Py_ssize_t size = copy_key(PyTuple_GetItem(keys, i), joined + total);
        if (size < 0) return NULL;
        if (!size) Py_RETURN_NONE;
        lengths[i] = size, total += size;
        if (size > longest) longest = size;
    }
    return Py_BuildValue("y#y#n", lengths, count, joined, total, longest);
}

static PyObject *prefix_keys(PyObject *module, PyObject *args) {
    PyObject *hashes, *keys;
    const char *prefix;
    Py_ssize_t prefix_bytes, size;
    if (!PyArg_ParseTuple(args, "y#O!", &prefix, &prefix_bytes, &PyTuple_Type, &hashes)) return NULL;
    Py_ssize_t count = PyTuple_Size(hashes);
    if (!(keys = PyTuple_New(count))) return NULL;
    /* The hashes were last touched when the match was submitted, so they have left the caches. */
    for (Py_ssize_t i = 0; i < count; i++) {
        const char *hash = (const char *)PyTuple_GetItem(hashes, i);
        __builtin_prefetch(hash), __builtin_prefetch(hash + CACHE_LINE_BYTES);
    }
    for (Py_ssize_t i = 0; i < count; i++) {
        char *data;
        PyObject *key = NULL;
        if (!PyBytes_AsStringAndSize(PyTuple_GetItem(hashes, i), &data, &size))
            key = PyBytes_FromStringAndSize(NULL, prefix_bytes + size);
        if (!key) return Py_DECREF(keys), NULL;
        char *to = PyBytes_AsString(key);
        memcpy(to, prefix, prefix_bytes), memcpy(to + prefix_bytes, data, size);
        PyTuple_SetItem(keys, i, key);
    }
    return keys;
}

static PyObject *pack_slots(PyObject *module, PyObject *args) {
    PyObject *slots, *packed;
    unsigned int limit;
    if (!PyArg_ParseTuple(args, "O!I", &PyTuple_Type, &slots, &limit)) return NULL;
    Py_ssize_t count = PyTuple_Size(slots);
    if (!(packed = PyBytes_FromStringAndSize(NULL, count * sizeof(uint32_t)))) return NULL;
    char *to = PyBytes_AsString(packed);
    for (Py_ssize_t i = 0; i < count; i++) {
        PyObject *item = PyTuple_GetItem(slots, i);
        int overflow;
        long long slot = PyLong_CheckExact(item) ? PyLong_AsLongLongAndOverflow(item, &overflow) : -1;
        if (slot < 0 || slot >= limit) {
            Py_DECREF(packed);
            Py_RETURN_NONE;
        }
        memcpy(to + i * sizeof(uint32_t), &(uint32_t){slot}, sizeof(uint32_t));
    }
    return packed;
}

static PyObject *count_users(PyObject *module, PyObject *args) {
    Py_buffer users;
    const char *slots;
    Py_ssize_t bytes, done = 0;
    int change, taking;
    if (!PyArg_ParseTuple(args, "w*y#ip", &users, &slots, &bytes, &change, &taking)) return NULL;
    int *counts = users.buf;
    for (uint32_t slot; done < bytes / (Py_ssize_t)sizeof slot; done++) {
        memcpy(&slot, slots + done * sizeof slot, sizeof slot);
        if (slot >= users.len / sizeof(int)) break;
        if (taking && (change < 0 ? counts[slot] != 0 : counts[slot] < 0)) break;
        counts[slot] += change;
    }
    PyBuffer_Release(&users);
    return PyLong_FromSsize_t(done);
}

static PyObject *first_in_use(PyObject *module, PyObject *args) {
    Py_buffer users;
    const char *slots;
    Py_ssize_t bytes;
    int reload;
    if (!PyArg_ParseTuple(args, "y*y#p", &users, &slots, &bytes, &reload)) return NULL;
    const int *counts = users.buf;
    long long found = -1;
    uint32_t slot;
    for (size_t at = 0; found < 0 && at + sizeof slot <= (size_t)bytes; at += sizeof slot) {
        memcpy(&slot, slots + at, sizeof slot);
        if (slot < users.len / sizeof(int) && (reload ? counts[slot] != 0 : counts[slot] < 0))
            found = slot;
    }
    PyBuffer_Release(&users);
    return PyLong_FromLongLong(found);
}

static PyMethodDef functions[] = {
    {"pack_keys", pack_keys, METH_VARARGS}, {"pack_slots", pack_slots, METH_VARARGS},
    {"prefix_keys", prefix_keys, METH_VARARGS}, {"count_users", count_users, METH_VARARGS},
    {"first_in_use", first_in_use, METH_VARARGS},
    {"copy_keys", copy_keys, METH_O}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "kvpact.client._pack", NULL, -1, functions};

PyMODINIT_FUNC PyInit__pack(void) { return PyModule_Create(&definition); }
