/* What the parts of kvpact.node.memory._native share. _native.pyi describes the module. */
#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

#define ID_BYTES 16

/* departures.c */
extern PyMethodDef departure_functions[];

/* detach.c */
extern PyMethodDef detach_functions[];

/* ids.c */
extern PyType_Spec table_spec;
extern PyMethodDef id_functions[];

/* space.c */
typedef struct Space Space;
extern PyType_Spec space_spec;
extern PyTypeObject *space_type;
extern PyMethodDef space_functions[];
/* For many extents at once: `space_refresh` must follow the last `space_occupy`. */
int space_occupy(Space *space, uint64_t start, uint64_t length);
void space_refresh(Space *space);

/* ledger.c */
extern PyMethodDef ledger_functions[];

static inline uint64_t hash_of(const char *id) {
    uint64_t words[2];
    memcpy(words, id, ID_BYTES);
    uint64_t mixed = words[0] * 0x9E3779B97F4A7C15u;
    mixed = (mixed ^ mixed >> 32 ^ words[1]) * 0xD6E8FEB86659FD93u;
    mixed = (mixed ^ mixed >> 32) * 0xD6E8FEB86659FD93u;
    return mixed ^ mixed >> 32;
}

/* The bytes of an id. NULL, with no error, for anything else. */
static inline const char *id_of(PyObject *object) {
    int is_id = PyBytes_Check(object) && PyBytes_Size(object) == ID_BYTES;
    return is_id ? PyBytes_AsString(object) : NULL;
}

static inline int fail(const char *message) {
    PyErr_SetString(PyExc_ValueError, message);
    return -1;
}
