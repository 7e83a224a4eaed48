/* Keeps Python's garbage collector from starting inside a call that must not wait. A collection that
 * falls due there starts at the program's next allocation instead.
 *
 * It raises the first threshold for the length of the call. gc.disable() would be simpler, but another
 * thread may run meanwhile, and its own gc.disable() would be undone without a trace. Here a change that
 * it makes to any setting stands. Each function is one step under the GIL. */

#define Py_LIMITED_API 0x030B0000
#include <Python.h>

/* Finite, so that collections go on even if the calls of many threads overlap without end. */
#define HELD_THRESHOLD 1000003

static PyObject *get_threshold, *set_threshold;
static long holders, own_threshold;

/* These two allocate, so the collector is off around them. No other thread can see that. */
static long read_threshold(void) {
    int enabled = PyGC_Disable();
    PyObject *all = PyObject_CallNoArgs(get_threshold);
    long first = all ? PyLong_AsLong(PyTuple_GetItem(all, 0)) : -1;
    Py_XDECREF(all);
    if (enabled) PyGC_Enable();
    return first;
}

static void write_threshold(long first) {
    int enabled = PyGC_Disable();
    Py_XDECREF(PyObject_CallFunction(set_threshold, "l", first));
    if (enabled) PyGC_Enable();
}

static PyObject *result(void) { return PyErr_Occurred() ? NULL : Py_NewRef(Py_None); }

static PyObject *hold_collections(PyObject *module, PyObject *unused) {
    holders++;
    long first = read_threshold();
    if (first > 0 && first < HELD_THRESHOLD) {
        own_threshold = first;
        write_threshold(HELD_THRESHOLD);
    }
    return result();
}

static PyObject *release_collections(PyObject *module, PyObject *unused) {
    if (holders > 0) holders--;
    if (!holders && own_threshold && read_threshold() == HELD_THRESHOLD) write_threshold(own_threshold);
    return result();
}

static PyObject *release_all(PyObject *module, PyObject *unused) {
    holders = 0;
    return release_collections(module, unused);
}

static PyMethodDef functions[] = {
    {"hold_collections", hold_collections, METH_NOARGS},
    {"release_collections", release_collections, METH_NOARGS},
    {"release_all", release_all, METH_NOARGS}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "kvpact.client._collector", NULL, -1, functions};

PyMODINIT_FUNC PyInit__collector(void) {
    PyObject *gc = PyImport_ImportModule("gc");
    if (!gc) return NULL;
    int found = (get_threshold = PyObject_GetAttrString(gc, "get_threshold"))
        && (set_threshold = PyObject_GetAttrString(gc, "set_threshold"));
    Py_DECREF(gc);
    return found ? PyModule_Create(&definition) : NULL;
}
