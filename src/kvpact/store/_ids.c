/* A table from block ids to objects. _ids.pyi describes it.
 *
 * A dict needs an object for each id, and takes about 240 bytes a block under steady eviction.
 * This takes 30 to 45: ids lie in the slots, collisions go to the next slot, and a removal closes
 * its gap, so the table never fills with deleted entries.
 */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <stdint.h>
#include <string.h>

#define ID_BYTES 16
#define FIRST_SLOTS 64
#define MAX_SLOTS UINT32_MAX

typedef struct {
    char id[ID_BYTES];
    PyObject *value; /* NULL in a free slot */
} Slot;

typedef struct {
    PyObject_HEAD
    Slot *slots;
    size_t size, used; /* at most four fifths are used, so a search always ends */
} Table;

static size_t home(const Table *table, const char *id) {
    uint64_t words[2];
    memcpy(words, id, ID_BYTES);
    uint64_t mixed = words[0] * 0x9E3779B97F4A7C15u;
    mixed = (mixed ^ mixed >> 32 ^ words[1]) * 0xD6E8FEB86659FD93u;
    mixed = (mixed ^ mixed >> 32) * 0xD6E8FEB86659FD93u;
    return (mixed >> 32) * table->size >> 32;
}

static size_t next(const Table *table, size_t at) { return at + 1 == table->size ? 0 : at + 1; }

/* The id's slot, or the free one where it would go. */
static Slot *search(const Table *table, const char *id) {
    size_t at = home(table, id);
    while (table->slots[at].value && memcmp(table->slots[at].id, id, ID_BYTES))
        at = next(table, at);
    return &table->slots[at];
}

/* The bytes of an id. NULL, with no error, for anything else. */
static const char *id_of(PyObject *object) {
    int is_id = PyBytes_Check(object) && PyBytes_Size(object) == ID_BYTES;
    return is_id ? PyBytes_AsString(object) : NULL;
}

static int reserve(Table *table, size_t more) {
    size_t needed = table->used + more, old_size = table->size;
    if (needed * 5 <= old_size * 4) return 0;
    size_t size = FIRST_SLOTS + needed * 15 / 8;
    Slot *old = table->slots, *slots = size > MAX_SLOTS ? NULL : PyMem_Calloc(size, sizeof(Slot));
    if (!slots) return PyErr_NoMemory(), -1;
    table->slots = slots, table->size = size;
    for (size_t at = 0; at < old_size; at++)
        if (old[at].value) *search(table, old[at].id) = old[at];
    PyMem_Free(old);
    return 0;
}

/* Move later entries back, so that none lies beyond a free slot from its home. */
static void close_gap(Table *table, size_t gap) {
    for (size_t at = next(table, gap); table->slots[at].value; at = next(table, at)) {
        size_t from = home(table, table->slots[at].id);
        int stays = gap < at ? gap < from && from <= at : gap < from || from <= at;
        if (!stays) table->slots[gap] = table->slots[at], gap = at;
    }
    table->slots[gap].value = NULL;
}

static PyObject *table_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Table *table = (Table *)PyType_GenericNew(type, args, keywords);
    if (table && reserve(table, 1)) Py_CLEAR(table);
    return (PyObject *)table;
}

static void table_free(Table *table) {
    PyTypeObject *type = Py_TYPE((PyObject *)table);
    for (size_t at = 0; at < table->size; at++) Py_XDECREF(table->slots[at].value);
    PyMem_Free(table->slots);
    PyObject_Free(table);
    Py_DECREF(type);
}

static Py_ssize_t table_length(Table *table) { return (Py_ssize_t)table->used; }

static int table_contains(Table *table, PyObject *block) {
    const char *id = id_of(block);
    return id && search(table, id)->value;
}

static PyObject *table_put(Table *table, PyObject *args) {
    PyObject *packed, *value;
    if (!PyArg_ParseTuple(args, "SO", &packed, &value)) return NULL;
    const char *id = PyBytes_AsString(packed);
    size_t count = (size_t)PyBytes_Size(packed) / ID_BYTES;
    if (reserve(table, count)) return NULL;
    for (; count--; id += ID_BYTES) {
        Slot *slot = search(table, id);
        PyObject *old = slot->value;
        memcpy(slot->id, id, ID_BYTES);
        slot->value = Py_NewRef(value);
        table->used += !old;
        Py_XDECREF(old);
    }
    Py_RETURN_NONE;
}

static PyObject *table_remove(Table *table, PyObject *packed) {
    const char *id = PyBytes_AsString(packed);
    if (!id) return NULL;
    for (Py_ssize_t count = PyBytes_Size(packed) / ID_BYTES; count--; id += ID_BYTES) {
        Slot *slot = search(table, id);
        PyObject *old = slot->value;
        if (!old) return PyErr_SetString(PyExc_KeyError, "an id that the table lacks"), NULL;
        close_gap(table, (size_t)(slot - table->slots));
        table->used--;
        Py_DECREF(old);
    }
    Py_RETURN_NONE;
}

static PyObject *table_first(Table *table, PyObject *args) {
    PyObject *blocks;
    Py_ssize_t at = 0;
    if (!PyArg_ParseTuple(args, "O!|n", &PyList_Type, &blocks, &at)) return NULL;
    for (Py_ssize_t end = PyList_Size(blocks); 0 <= at && at < end; at++) {
        const char *id = id_of(PyList_GetItem(blocks, at));
        PyObject *value = id ? search(table, id)->value : NULL;
        if (value) return Py_BuildValue("nO", at, value);
    }
    Py_RETURN_NONE;
}

static int is_at(const char *ids, Py_ssize_t position, PyObject *block) {
    const char *id = id_of(block);
    return id && !memcmp(ids + position * ID_BYTES, id, ID_BYTES);
}

static PyObject *locate(PyObject *module, PyObject *args) {
    PyObject *packed, *blocks;
    Py_ssize_t at, start = 0;
    if (!PyArg_ParseTuple(args, "SO!n", &packed, &PyList_Type, &blocks, &at)) return NULL;
    PyObject *first = PyList_GetItem(blocks, at);
    if (!first) return NULL;
    const char *ids = PyBytes_AsString(packed);
    Py_ssize_t count = PyBytes_Size(packed) / ID_BYTES, end = PyList_Size(blocks);
    while (start < count && !is_at(ids, start, first)) start++;
    if (start == count) return PyErr_SetString(PyExc_ValueError, "the block is not there"), NULL;
    Py_ssize_t stop = start;
    while (stop < count && at < end && is_at(ids, stop, PyList_GetItem(blocks, at))) stop++, at++;
    return Py_BuildValue("nn", start, stop);
}

static PyMethodDef table_methods[] = {
    {"put", (PyCFunction)table_put, METH_VARARGS, NULL},
    {"remove", (PyCFunction)table_remove, METH_O, NULL},
    {"first", (PyCFunction)table_first, METH_VARARGS, NULL},
    {"__class_getitem__", Py_GenericAlias, METH_O | METH_CLASS, NULL},
    {NULL},
};
static PyType_Slot table_slots[] = {
    {Py_tp_new, table_new},           {Py_tp_dealloc, table_free},
    {Py_sq_length, table_length},     {Py_sq_contains, table_contains},
    {Py_tp_methods, table_methods},   {0, NULL},
};
static PyType_Spec table_spec = {
    "kvpact.store._ids.IdTable", sizeof(Table), 0, Py_TPFLAGS_DEFAULT, table_slots,
};
static PyMethodDef functions[] = {{"locate", locate, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "kvpact.store._ids", NULL, -1, functions};

PyMODINIT_FUNC PyInit__ids(void) {
    PyObject *module = PyModule_Create(&definition);
    PyObject *type = module ? PyType_FromSpec(&table_spec) : NULL;
    if (!type || PyModule_AddObjectRef(module, "IdTable", type)) Py_CLEAR(module);
    Py_XDECREF(type);
    return module;
}
