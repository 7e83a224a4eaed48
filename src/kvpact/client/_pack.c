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
    const char *mark;
    Py_ssize_t mark_bytes;
    if (!PyArg_ParseTuple(args, "O!by#", &PyTuple_Type, &keys, &longest, &mark, &mark_bytes))
        return NULL;
    Py_ssize_t count = PyTuple_Size(keys), total = 0, run_count = 0, run_start = 0;
    Py_ssize_t header = mark_bytes ? mark_bytes + sizeof(Placing) : 0;
    const Placing *last = NULL, *oldest = NULL;
    int one_map = 1, one_generation = 1;
    if (count > MAX_KEYS || longest > MAX_KEY_BYTES) Py_RETURN_NONE;
    for (Py_ssize_t i = 0; i < count; i++) items[i] = PyTuple_GetItem(keys, i);
    for (Py_ssize_t i = 0; i < count; i++) {
        for (int line = 0; line < 3; line++)
            __builtin_prefetch((const char *)items[i + KEYS_AHEAD] + line * CACHE_LINE_BYTES);
        const char *data = PyBytes_CheckExact(items[i]) ? PyBytes_AsString(items[i]) : NULL;
        Py_ssize_t size = data ? Py_SIZE(items[i]) - header : 0;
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

/* NULL, with no error set, for what is no key or is too long. */
static PyObject *copy_key(PyObject *key, Py_ssize_t longest) {
    PyObject *copy = NULL;
    Py_buffer view;
    int is_key = PyByteArray_CheckExact(key) || PyMemoryView_Check(key) || PyBytes_Check(key) ||
                 PyByteArray_Check(key);
    if (!is_key || PyObject_GetBuffer(key, &view, PyBUF_FULL_RO)) return NULL;
    if (view.len <= longest)
        copy = PyBuffer_IsContiguous(&view, 'C') ? PyBytes_FromStringAndSize(view.buf, view.len)
                                                 : PyBytes_FromObject(key);
    PyBuffer_Release(&view);
    return copy;
}

static PyObject *as_bytes(PyObject *module, PyObject *args) {
    PyObject *keys, *plain;
    Py_ssize_t longest;
    if (!PyArg_ParseTuple(args, "O!n", &PyTuple_Type, &keys, &longest)) return NULL;
    Py_ssize_t count = PyTuple_Size(keys);
    if (!(plain = PyTuple_New(count))) return NULL;
    for (Py_ssize_t i = 0; i < count; i++) {
        PyObject *copy = copy_key(PyTuple_GetItem(keys, i), longest);
        if (!copy) {
            Py_DECREF(plain);
            if (PyErr_Occurred()) return NULL;
            Py_RETURN_NONE;
        }
        PyTuple_SetItem(plain, i, copy);
    }
    return plain;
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
    {"as_bytes", as_bytes, METH_VARARGS}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "kvpact.client._pack", NULL, -1, functions};

PyMODINIT_FUNC PyInit__pack(void) { return PyModule_Create(&definition); }
