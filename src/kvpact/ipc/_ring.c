/* Writes and reads a ring's records, and rings its doorbells. ring.py describes the format, and
 * _ring.pyi the interface. Every call makes these steps twice, on cold caches, where in Python they
 * took a tenth of a scheduler's time.
 *
 * Nothing here gives up the GIL: getting it back could cost the scheduler a wait of 5 ms. */

#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>
#include <sys/eventfd.h>

#define XXH_INLINE_ALL
#include "../net/native/xxhash/xxhash.h"

typedef struct __attribute__((packed)) { uint32_t length; uint64_t checksum; } Header;

/* Both go round the ring's end. `count` is at most its size. */
static void put(const Py_buffer *ring, uint64_t position, const void *data, size_t count) {
    size_t start = position % ring->len, first = Py_MIN(count, ring->len - start);
    memcpy((char *)ring->buf + start, data, first);
    memcpy(ring->buf, (const char *)data + first, count - first);
}

static void get(const Py_buffer *ring, uint64_t position, void *data, size_t count) {
    size_t start = position % ring->len, first = Py_MIN(count, ring->len - start);
    memcpy(data, (char *)ring->buf + start, first);
    memcpy((char *)data + first, ring->buf, count - first);
}

static PyObject *write_record(PyObject *module, PyObject *args) {
    Py_buffer ring;
    unsigned long long position, read_position;
    const char *record;
    Py_ssize_t length;
    if (!PyArg_ParseTuple(args, "w*Ky#K", &ring, &position, &record, &length, &read_position))
        return NULL;
    uint64_t end = position + sizeof(Header) + length;
    int fits = read_position <= position && end + sizeof(Header) - read_position <= (size_t)ring.len;
    if (fits) {
        /* The empty header after it keeps old bytes from passing for the length of a long record. */
        put(&ring, end, &(Header){0}, sizeof(Header));
        put(&ring, position + sizeof(Header), record, length);
        Header header = {length, XXH3_64bits_withSeed(record, length, position)};
        put(&ring, position, &header, sizeof header);
    }
    PyBuffer_Release(&ring);
    return fits ? PyLong_FromUnsignedLongLong(end) : Py_NewRef(Py_None);
}

static PyObject *record_at(const Py_buffer *ring, unsigned long long position) {
    Header header = {0};
    if ((size_t)ring->len > sizeof header) get(ring, position, &header, sizeof header);
    if (!header.length || header.length > ring->len - sizeof header) Py_RETURN_NONE;
    PyObject *record = PyBytes_FromStringAndSize(NULL, header.length);
    if (!record) return NULL;
    char *data = PyBytes_AsString(record);
    get(ring, position + sizeof header, data, header.length);
    if (XXH3_64bits_withSeed(data, header.length, position) == header.checksum)
        return Py_BuildValue("NK", record, position + sizeof header + header.length);
    Py_DECREF(record);
    Py_RETURN_NONE;
}

static PyObject *read_record(PyObject *module, PyObject *args) {
    Py_buffer ring;
    unsigned long long position;
    if (!PyArg_ParseTuple(args, "y*K", &ring, &position)) return NULL;
    PyObject *found = record_at(&ring, position);
    PyBuffer_Release(&ring);
    return found;
}

static PyObject *ring_bell(PyObject *module, PyObject *number) {
    long fd = PyLong_AsLong(number);
    if (PyErr_Occurred()) return NULL;
    eventfd_write(fd, 1);
    Py_RETURN_NONE;
}

static PyObject *clear_bell(PyObject *module, PyObject *number) {
    long fd = PyLong_AsLong(number);
    if (PyErr_Occurred()) return NULL;
    eventfd_read(fd, &(eventfd_t){0}); /* which fails if it was not rung */
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {
    {"write_record", write_record, METH_VARARGS}, {"read_record", read_record, METH_VARARGS},
    {"ring_bell", ring_bell, METH_O}, {"clear_bell", clear_bell, METH_O}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "kvpact.ipc._ring", NULL, -1, functions};

PyMODINIT_FUNC PyInit__ring(void) { return PyModule_Create(&definition); }
