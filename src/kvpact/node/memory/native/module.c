#include "store.h"

#include <string.h>

#define CLEARED_STACK_BYTES (64 << 10)

PyTypeObject *space_type;
static PyTypeObject *table_type;

static PyObject *untrack(PyObject *module, PyObject *objects) {
    for (Py_ssize_t at = 0; at < PyTuple_Size(objects); at++) {
        PyObject *object = PyTuple_GetItem(objects, at);
        if (PyObject_GC_IsTracked(object)) PyObject_GC_UnTrack(object);
    }
    Py_RETURN_NONE;
}

static PyObject *clear_stack(PyObject *module, PyObject *unused) {
    char below[CLEARED_STACK_BYTES];
    memset(below, 0, sizeof below);
    __asm__ volatile("" : : "r"(below) : "memory"); /* or the compiler leaves that out */
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {
    {"untrack", untrack, METH_VARARGS, NULL}, {"clear_stack", clear_stack, METH_NOARGS, NULL}, {NULL}};
static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "kvpact.node.memory._native", NULL, -1, functions,
};

static int add_type(PyObject *module, PyType_Spec *spec, PyTypeObject **type) {
    *type = (PyTypeObject *)PyType_FromSpec(spec);
    return !*type || PyModule_AddType(module, *type);
}

PyMODINIT_FUNC PyInit__native(void) {
    PyObject *module = PyModule_Create(&definition);
    if (!module || add_type(module, &table_spec, &table_type)
        || add_type(module, &space_spec, &space_type)
        || PyModule_AddFunctions(module, departure_functions)
        || PyModule_AddFunctions(module, detach_functions)
        || PyModule_AddFunctions(module, id_functions)
        || PyModule_AddFunctions(module, space_functions)
        || PyModule_AddFunctions(module, ledger_functions))
        Py_CLEAR(module);
    return module;
}
