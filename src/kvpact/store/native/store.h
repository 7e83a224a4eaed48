/* What the parts of kvpact.store._native share. _native.pyi describes the module. */
#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

#define ID_BYTES 16

/* ids.c */
typedef struct Table Table;
extern PyType_Spec table_spec;
extern PyTypeObject *table_type;
extern PyMethodDef id_functions[];
int table_expect(Table *table, size_t ids);
void table_prefetch(const Table *table, const char *id);
int table_set(Table *table, const char *id, PyObject *value);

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

static inline int fail(const char *message) {
    PyErr_SetString(PyExc_ValueError, message);
    return -1;
}
