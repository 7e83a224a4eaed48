/* The part of ../loop.py that runs in every turn: it waits, keeps the time, and calls handlers. */

#include "pump.h"

#include <errno.h>
#include <math.h>
#include <structmember.h>
#include <sys/epoll.h>
#include <time.h>

#define MAX_EVENTS 256 /* as in loop.py */
#define MAX_WAIT_S 3600.0

typedef struct {
    PyObject_HEAD
    PyObject *now, *before_sleep, *handlers, *forgotten;
    int epoll;
    double timer_s, clock_s, max_step_s;
} Poller;

static double monotonic_s(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static int wait_for(Poller *poller, struct epoll_event *events, double timeout_s) {
    int timeout_ms = timeout_s > 0 ? ceil(Py_MIN(timeout_s, MAX_WAIT_S) * 1e3) : 0;
    while (1) {
        PyThreadState *thread = PyEval_SaveThread();
        int count = epoll_wait(poller->epoll, events, MAX_EVENTS, timeout_ms);
        PyEval_RestoreThread(thread);
        if (count >= 0) return count;
        if (errno != EINTR) return PyErr_SetFromErrno(PyExc_OSError), -1;
        if (PyErr_CheckSignals()) return -1;
        timeout_ms = 0; /* a pause ends so too, and what came meanwhile goes before any timer */
    }
}

static int dispatch(Poller *poller, const struct epoll_event *event) {
    PyObject *fd = PyLong_FromLong(event->data.fd);
    if (!fd) return -1;
    /* The number of a descriptor that was forgotten in this turn may now be another's. */
    int failed = PySet_Contains(poller->forgotten, fd);
    if (!failed) {
        PyObject *handler = PyObject_GetItem(poller->handlers, fd);
        PyObject *mask = handler ? PyLong_FromUnsignedLong(event->events) : NULL;
        failed = call_failed(mask ? PyObject_CallFunctionObjArgs(handler, mask, NULL) : NULL);
        Py_XDECREF(handler);
        Py_XDECREF(mask);
    }
    Py_DECREF(fd);
    return failed < 0 ? -1 : 0;
}

static PyObject *run_once(Poller *poller, PyObject *argument) {
    struct epoll_event events[MAX_EVENTS];
    double timeout_s = PyFloat_AsDouble(argument), now = PyFloat_AsDouble(poller->now);
    if (PyErr_Occurred()) return NULL;
    int count = wait_for(poller, events, Py_MIN(timeout_s, poller->timer_s - now));
    if (count < 0 || PySet_Clear(poller->forgotten)) return NULL;

    double clock_s = monotonic_s();
    now += Py_MIN(clock_s - poller->clock_s, poller->max_step_s);
    poller->clock_s = clock_s;
    PyObject *boxed = PyFloat_FromDouble(now);
    if (!boxed) return NULL;
    Py_DECREF(poller->now);
    poller->now = boxed;

    for (int i = 0; i < count; i++)
        if (dispatch(poller, &events[i])) return NULL;
    if (poller->timer_s <= now
        && call_failed(PyObject_CallMethod((PyObject *)poller, "_run_timers", NULL)))
        return NULL;
    return PyLong_FromLong(count);
}

static PyObject *flush(Poller *poller, PyObject *unused) {
    Py_ssize_t count;
    while ((count = PyList_Size(poller->before_sleep)) > 0) {
        PyObject *calls = PyList_GetSlice(poller->before_sleep, 0, count);
        int failed = !calls || PyList_SetSlice(poller->before_sleep, 0, count, NULL);
        for (Py_ssize_t i = 0; i < count && !failed; i++)
            failed = call_failed(PyObject_CallNoArgs(PyList_GetItem(calls, i)));
        Py_XDECREF(calls);
        if (failed) return NULL;
    }
    Py_RETURN_NONE;
}

static PyObject *poller_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Poller *poller = (Poller *)PyType_GenericAlloc(type, 0);
    if (!poller) return NULL;
    poller->epoll = -1;
    poller->timer_s = INFINITY;
    poller->clock_s = monotonic_s();
    if (!(poller->now = PyFloat_FromDouble(0)) || !(poller->before_sleep = PyList_New(0))
        || !(poller->handlers = PyDict_New()) || !(poller->forgotten = PySet_New(NULL)))
        Py_CLEAR(poller);
    return (PyObject *)poller;
}

/* There is no `tp_clear`: every cycle passes through the list or the dict, which have one. */
static int poller_traverse(Poller *poller, visitproc visit, void *arg) {
    Py_VISIT(Py_TYPE((PyObject *)poller));
    Py_VISIT(poller->before_sleep);
    Py_VISIT(poller->handlers);
    return 0;
}

static void poller_free(Poller *poller) {
    PyTypeObject *type = Py_TYPE((PyObject *)poller);
    PyObject_GC_UnTrack(poller);
    Py_XDECREF(poller->now);
    Py_XDECREF(poller->before_sleep);
    Py_XDECREF(poller->handlers);
    Py_XDECREF(poller->forgotten);
    PyObject_GC_Del(poller);
    Py_DECREF(type);
}

static PyMethodDef methods[] = {
    {"run_once", (PyCFunction)run_once, METH_O}, {"flush", (PyCFunction)flush, METH_NOARGS}, {0}};
static PyMemberDef members[] = {
    {"now", T_OBJECT_EX, offsetof(Poller, now), READONLY},
    {"before_sleep", T_OBJECT_EX, offsetof(Poller, before_sleep), READONLY},
    {"_handlers", T_OBJECT_EX, offsetof(Poller, handlers), READONLY},
    {"_forgotten", T_OBJECT_EX, offsetof(Poller, forgotten), READONLY},
    {"_epoll_fd", T_INT, offsetof(Poller, epoll)},
    {"_timer_s", T_DOUBLE, offsetof(Poller, timer_s)},
    {"_max_step_s", T_DOUBLE, offsetof(Poller, max_step_s)},
    {0}};
static PyType_Slot slots[] = {
    {Py_tp_new, poller_new}, {Py_tp_traverse, poller_traverse}, {Py_tp_dealloc, poller_free},
    {Py_tp_methods, methods}, {Py_tp_members, members}, {0}};
PyType_Spec poller_spec = {
    "kvpact.net._pump.Poller", sizeof(Poller), 0, Py_TPFLAGS_BASETYPE | Py_TPFLAGS_HAVE_GC, slots};
