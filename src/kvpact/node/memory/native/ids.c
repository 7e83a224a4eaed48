/* A table from block ids to objects.
 *
 * A dict needs an object for each id, and takes about 240 bytes a block under steady eviction.
 * This takes 30 to 48: ids lie in the slots, collisions go to the next slot, and a removal closes
 * its gap, so the table never fills with deleted entries.
 *
 * A dict also stops its thread while it grows: 0.3 s at five million ids. Here the ids are spread
 * over many shards, and each grows by itself.
 *
 * A block's name is the end of its id, and the same at every place. In a table `by_name`, it alone
 * chooses the shard, so a search for all of a block's ids goes through just that one.
 */
#include "store.h"

#define SHARDS 1024
#define FEW_SLOTS 16
#define NAME_BYTES 8

typedef struct {
    char id[ID_BYTES];
    PyObject *value; /* NULL in a free slot */
} Slot;

typedef struct {
    Slot *slots;
    uint32_t size, used; /* at most four fifths are used, so a search always ends */
} Shard;

typedef struct {
    PyObject_HEAD
    size_t used;
    int by_name;
    Shard shards[SHARDS];
} Table;

/* A hash's low bits choose the shard, and its high ones the slot. */
static size_t home(const Shard *shard, uint64_t hash) { return (hash >> 32) * shard->size >> 32; }

static uint64_t name_of(const char *id) {
    uint64_t name;
    memcpy(&name, id + ID_BYTES - NAME_BYTES, NAME_BYTES);
    return name;
}

static size_t shard_of_name(uint64_t name) { return (name * 0x9E3779B97F4A7C15u >> 32) * SHARDS >> 32; }

static size_t shard_of(const Table *table, const char *id, uint64_t hash) {
    return table->by_name ? shard_of_name(name_of(id)) : hash % SHARDS;
}

static size_t next(const Shard *shard, size_t at) { return at + 1 == shard->size ? 0 : at + 1; }

/* The id's slot, or the free one where it would go. The shard must have slots. */
static Slot *search(const Shard *shard, const char *id, uint64_t hash) {
    size_t at = home(shard, hash);
    while (shard->slots[at].value && memcmp(shard->slots[at].id, id, ID_BYTES))
        at = next(shard, at);
    return &shard->slots[at];
}

/* A borrowed reference. NULL, with no error, for an absent id or anything that is no id. */
static PyObject *value_of(const Table *table, const char *id) {
    if (!id) return NULL;
    uint64_t hash = hash_of(id);
    const Shard *shard = &table->shards[shard_of(table, id, hash)];
    return shard->used ? search(shard, id, hash)->value : NULL;
}

/* Shards fill alike, so each grows by a factor of its own, or all would grow at one moment. */
static size_t slots_for(size_t number, size_t ids) {
    return 1 + ids * (3 * SHARDS + number) / (2 * SHARDS);
}

static int make_room(Table *table, size_t number) {
    Shard *shard = &table->shards[number], old = *shard;
    size_t needed = old.used + 1;
    if (needed * 5 <= (size_t)old.size * 4) return 0;
    size_t size = slots_for(number, needed);
    Slot *slots = size > UINT32_MAX ? NULL : PyMem_Malloc(size * sizeof(Slot));
    if (!slots) return PyErr_NoMemory(), -1;
    /* Not calloc: a fresh page that is read before it is written faults twice. */
    for (size_t at = 0; at < size; at++) slots[at].value = NULL;
    shard->slots = slots, shard->size = (uint32_t)size;
    for (Slot *slot = old.slots; slot < old.slots + old.size; slot++)
        if (slot->value) *search(shard, slot->id, hash_of(slot->id)) = *slot;
    PyMem_Free(old.slots);
    return 0;
}

static void table_prefetch(const Table *table, const char *id) {
    uint64_t hash = hash_of(id);
    const Shard *shard = &table->shards[shard_of(table, id, hash)];
    if (!shard->slots) return;
    char *slot = (char *)&shard->slots[home(shard, hash)];
    __builtin_prefetch(slot, 1);
    __builtin_prefetch(slot + 64, 1);
}

static int table_set(Table *table, const char *id, PyObject *value) {
    uint64_t hash = hash_of(id);
    if (make_room(table, shard_of(table, id, hash))) return -1;
    Shard *shard = &table->shards[shard_of(table, id, hash)];
    Slot *slot = search(shard, id, hash);
    PyObject *old = slot->value;
    memcpy(slot->id, id, ID_BYTES);
    slot->value = Py_NewRef(value);
    shard->used += !old, table->used += !old;
    Py_XDECREF(old);
    return 0;
}

/* Move later entries back, so that none lies beyond a free slot from its home. */
static void close_gap(Shard *shard, size_t gap) {
    for (size_t at = next(shard, gap); shard->slots[at].value; at = next(shard, at)) {
        size_t from = home(shard, hash_of(shard->slots[at].id));
        int stays = gap < at ? gap < from && from <= at : gap < from || from <= at;
        if (!stays) shard->slots[gap] = shard->slots[at], gap = at;
    }
    shard->slots[gap].value = NULL;
}

static void table_free(Table *table) {
    PyTypeObject *type = Py_TYPE((PyObject *)table);
    for (Shard *shard = table->shards; shard < table->shards + SHARDS; shard++) {
        for (size_t at = 0; at < shard->size; at++) Py_XDECREF(shard->slots[at].value);
        PyMem_Free(shard->slots);
    }
    PyObject_Free(table);
    Py_DECREF(type);
}

static Py_ssize_t table_length(Table *table) { return (Py_ssize_t)table->used; }

static int table_contains(Table *table, PyObject *block) {
    return value_of(table, id_of(block)) != NULL;
}

static PyObject *table_get(Table *table, PyObject *block) {
    PyObject *value = value_of(table, id_of(block));
    return Py_NewRef(value ? value : Py_None);
}

static PyObject *table_item(Table *table, PyObject *block) {
    PyObject *value = value_of(table, id_of(block));
    return value ? Py_NewRef(value) : (PyErr_SetObject(PyExc_KeyError, block), NULL);
}

static PyObject *table_put(Table *table, PyObject *args) {
    PyObject *packed, *value;
    if (!PyArg_ParseTuple(args, "SO", &packed, &value)) return NULL;
    const char *ids = PyBytes_AsString(packed);
    Py_ssize_t count = PyBytes_Size(packed) / ID_BYTES;
    for (Py_ssize_t at = 0; at < count; at++) table_prefetch(table, ids + at * ID_BYTES);
    for (Py_ssize_t at = 0; at < count; at++)
        if (table_set(table, ids + at * ID_BYTES, value)) return NULL;
    Py_RETURN_NONE;
}

static PyObject *table_remove(Table *table, PyObject *packed) {
    const char *id = PyBytes_AsString(packed);
    if (!id) return NULL;
    Py_ssize_t count = PyBytes_Size(packed) / ID_BYTES;
    for (Py_ssize_t at = 0; at < count; at++) table_prefetch(table, id + at * ID_BYTES);
    for (; count--; id += ID_BYTES) {
        uint64_t hash = hash_of(id);
        Shard *shard = &table->shards[shard_of(table, id, hash)];
        Slot *slot = shard->used ? search(shard, id, hash) : NULL;
        PyObject *old = slot ? slot->value : NULL;
        if (!old) return PyErr_SetString(PyExc_KeyError, "an id that the table lacks"), NULL;
        close_gap(shard, (size_t)(slot - shard->slots));
        shard->used--, table->used--;
        /* Large shards all empty at the same moment, so freeing them would stop the node. */
        if (!shard->used && shard->size <= FEW_SLOTS)
            PyMem_Free(shard->slots), *shard = (Shard){0};
        Py_DECREF(old);
    }
    Py_RETURN_NONE;
}

static PyObject *table_first(Table *table, PyObject *args) {
    PyObject *blocks;
    Py_ssize_t at = 0;
    if (!PyArg_ParseTuple(args, "O!|n", &PyList_Type, &blocks, &at)) return NULL;
    for (Py_ssize_t end = PyList_Size(blocks); 0 <= at && at < end; at++) {
        PyObject *value = value_of(table, id_of(PyList_GetItem(blocks, at)));
        if (value) return Py_BuildValue("nO", at, value);
    }
    Py_RETURN_NONE;
}

static PyObject *table_some(Table *table, PyObject *argument) {
    size_t number = PyLong_AsSize_t(argument);
    PyObject *values = PyErr_Occurred() ? NULL : PyList_New(0);
    if (!values) return NULL;
    for (; number < SHARDS && !PyList_Size(values); number++) {
        Shard *shard = &table->shards[number];
        for (Slot *slot = shard->slots; slot < shard->slots + shard->size; slot++)
            if (slot->value && PyList_Append(values, slot->value)) return Py_DECREF(values), NULL;
    }
    return Py_BuildValue("Nn", values, (Py_ssize_t)number);
}

static PyObject *table_named(Table *table, PyObject *packed) {
    const char *names = PyBytes_AsString(packed);
    if (!names || (!table->by_name && fail("the table is not by name"))) return NULL;
    PyObject *ids = PyList_New(0);
    for (Py_ssize_t at = 0; ids && at + NAME_BYTES <= PyBytes_Size(packed); at += NAME_BYTES) {
        uint64_t name;
        memcpy(&name, names + at, NAME_BYTES);
        const Shard *shard = &table->shards[shard_of_name(name)];
        for (size_t n = 0; ids && n < shard->size; n++) {
            if (!shard->slots[n].value || name_of(shard->slots[n].id) != name) continue;
            PyObject *id = PyBytes_FromStringAndSize(shard->slots[n].id, ID_BYTES);
            if (!id || PyList_Append(ids, id)) Py_CLEAR(ids);
            Py_XDECREF(id);
        }
    }
    return ids;
}

static PyObject *table_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    static char *known[] = {"by_name", NULL};
    int by_name = 0;
    if (!PyArg_ParseTupleAndKeywords(args, keywords, "|$p", known, &by_name)) return NULL;
    PyObject *table = PyType_GenericNew(type, args, keywords);
    if (table) ((Table *)table)->by_name = by_name;
    return table;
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
    {"get", (PyCFunction)table_get, METH_O, NULL},
    {"put", (PyCFunction)table_put, METH_VARARGS, NULL},
    {"remove", (PyCFunction)table_remove, METH_O, NULL},
    {"first", (PyCFunction)table_first, METH_VARARGS, NULL},
    {"named", (PyCFunction)table_named, METH_O, NULL},
    {"some", (PyCFunction)table_some, METH_O, NULL},
    {"__class_getitem__", Py_GenericAlias, METH_O | METH_CLASS, NULL},
    {NULL},
};
static PyType_Slot table_slots[] = {
    {Py_tp_new, table_new},           {Py_tp_dealloc, table_free},
    {Py_sq_length, table_length},     {Py_sq_contains, table_contains},
    {Py_mp_subscript, table_item},    {Py_tp_methods, table_methods},
    {0, NULL},
};
PyType_Spec table_spec = {
    "kvpact.node.memory._native.IdTable", sizeof(Table), 0, Py_TPFLAGS_DEFAULT, table_slots,
};
PyMethodDef id_functions[] = {{"locate", locate, METH_VARARGS, NULL}, {NULL}};
