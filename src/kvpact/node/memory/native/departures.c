/* Which blocks have left a node, and why. departures.py describes the table. */
#include "store.h"

#define WAYS 4
#define CAUSE_MASK 7u
#define AHEAD 16 /* blocks whose rows are fetched into the cache before they are needed */

typedef uint32_t Row[WAYS]; /* the newest first */

static uint32_t *row_of(const Py_buffer *table, uint64_t hash) {
    return ((Row *)table->buf)[(hash >> 32) * (table->len / sizeof(Row)) >> 32];
}

static int is_unfit(const Py_buffer *table, const Py_buffer *ids) {
    size_t rows = table->len / sizeof(Row);
    return (!rows || rows > UINT32_MAX || ids->len % ID_BYTES) && fail("a buffer of a wrong size");
}

static uint64_t hash_at(const Py_buffer *table, const Py_buffer *ids, Py_ssize_t block) {
    const char *id = (char *)ids->buf + block * ID_BYTES;
    if ((block + AHEAD) * ID_BYTES < ids->len)
        __builtin_prefetch(row_of(table, hash_of(id + AHEAD * ID_BYTES)));
    return hash_of(id);
}

static PyObject *note_departures(PyObject *module, PyObject *args) {
    Py_buffer table, ids;
    unsigned int cause;
    if (!PyArg_ParseTuple(args, "w*y*I", &table, &ids, &cause)) return NULL;
    int failed = is_unfit(&table, &ids);
    for (Py_ssize_t block = 0; !failed && block < ids.len / ID_BYTES; block++) {
        uint64_t hash = hash_at(&table, &ids, block);
        uint32_t *row = row_of(&table, hash);
        memmove(row + 1, row, sizeof(Row) - sizeof *row);
        row[0] = ((uint32_t)hash & ~CAUSE_MASK) | (cause & CAUSE_MASK);
    }
    PyBuffer_Release(&table);
    PyBuffer_Release(&ids);
    return failed ? NULL : Py_NewRef(Py_None);
}

static PyObject *find_departures(PyObject *module, PyObject *args) {
    Py_buffer table, ids;
    if (!PyArg_ParseTuple(args, "y*y*", &table, &ids)) return NULL;
    Py_ssize_t count = ids.len / ID_BYTES;
    PyObject *causes = is_unfit(&table, &ids) ? NULL : PyBytes_FromStringAndSize(NULL, count);
    char *found = causes ? PyBytes_AsString(causes) : NULL;
    for (Py_ssize_t block = 0; found && block < count; block++) {
        uint64_t hash = hash_at(&table, &ids, block);
        const uint32_t *row = row_of(&table, hash);
        found[block] = 0;
        for (int way = WAYS - 1; way >= 0; way--)
            if ((row[way] ^ (uint32_t)hash) <= CAUSE_MASK) found[block] = row[way] & CAUSE_MASK;
    }
    PyBuffer_Release(&table);
    PyBuffer_Release(&ids);
    return causes;
}

PyMethodDef departure_functions[] = {
    {"note_departures", note_departures, METH_VARARGS, NULL},
    {"find_departures", find_departures, METH_VARARGS, NULL},
    {NULL},
};
