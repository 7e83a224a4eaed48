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
#define RUN_BYTES 8 /* a place and a count */

static PyObject *pack_keys(PyObject *module, PyObject *args) {
    PyObject *keys, *lengths, *joined = NULL, *runs = NULL;
    unsigned char longest;
    const char *prefix;
    Py_ssize_t prefix_bytes;
    if (!PyArg_ParseTuple(args, "O!by#", &PyTuple_Type, &keys, &longest, &prefix, &prefix_bytes))
        return NULL;
    Py_ssize_t count = PyTuple_Size(keys), total = 0, run_count = 0;
    Py_ssize_t header = prefix_bytes ? prefix_bytes + PLACE_BYTES : 0;
    if (!(lengths = PyBytes_FromStringAndSize(NULL, count))) return NULL;
    unsigned char *length = (unsigned char *)PyBytes_AsString(lengths);
    const char *place = NULL;
    for (Py_ssize_t i = 0; i < count; i++) {
        PyObject *key = PyTuple_GetItem(keys, i);
        const char *data = PyBytes_CheckExact(key) ? PyBytes_AsString(key) : NULL;
        Py_ssize_t size = data ? Py_SIZE(key) - header : 0;
        if (size < 1 || size > longest || memcmp(data, prefix, prefix_bytes)) {
            Py_DECREF(lengths);
            Py_RETURN_NONE;
        }
        total += length[i] = size;
        if (header && (!place || memcmp(place, data + prefix_bytes, PLACE_BYTES))) {
            place = data + prefix_bytes;
            run_count++;
        }
    }
    if ((joined = PyBytes_FromStringAndSize(NULL, total))
        && (runs = PyBytes_FromStringAndSize(NULL, run_count * RUN_BYTES))) {
        char *to = PyBytes_AsString(joined), *run = NULL;
        uint32_t blocks = 0;
        for (Py_ssize_t i = 0; i < count; to += length[i++]) {
            const char *data = PyBytes_AsString(PyTuple_GetItem(keys, i));
            memcpy(to, data + header, length[i]);
            if (!header) continue;
            if (!run || memcmp(run, data + prefix_bytes, PLACE_BYTES)) {
                run = run ? run + RUN_BYTES : PyBytes_AsString(runs);
                memcpy(run, data + prefix_bytes, PLACE_BYTES);
                blocks = 0;
            }
            blocks++;
            memcpy(run + PLACE_BYTES, &(uint32_t){htole32(blocks)}, sizeof blocks);
        }
    }
    return Py_BuildValue("NNN", lengths, joined, runs);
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

static PyMethodDef functions[] = {
    {"pack_keys", pack_keys, METH_VARARGS}, {"pack_slots", pack_slots, METH_VARARGS},
    {"prefix_keys", prefix_keys, METH_VARARGS}, {"count_users", count_users, METH_VARARGS}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "kvpact.client._pack", NULL, -1, functions};

PyMODINIT_FUNC PyInit__pack(void) { return PyModule_Create(&definition); }
