/* Threads that take turns at the sockets' transfers, and the module's entry point.
 *
 * A queue borrows its transfers: the caller keeps each alive until it is finished or its socket is
 * forgotten. A queue's `turn` is held while a thread touches its memory, and `list` only while its
 * list changes. No worker ever takes the GIL. */

#include "pump.h"

#include <errno.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <unistd.h>

typedef struct {
    pthread_mutex_t turn, list; /* all zeroes is an unlocked mutex on Linux */
    Transfer *first, *last;
    int registered; /* with `epoll` */
} Queue;

typedef struct {
    PyObject_HEAD
    int epoll, events, sockets;
    int notices;   /* a pipe, which is sent the number of each socket that needs attention */
    Queue *queues; /* by socket */
} Workers;

PyTypeObject *transfer_type;

static int arm(Workers *workers, int socket) {
    Queue *queue = &workers->queues[socket];
    struct epoll_event event = {workers->events | EPOLLONESHOT, {.fd = socket}};
    int how = queue->registered ? EPOLL_CTL_MOD : EPOLL_CTL_ADD;
    queue->registered = 1;
    return epoll_ctl(workers->epoll, how, socket, &event);
}

/* One transfer a turn, so that the sockets share the threads. */
static void take_turn(Workers *workers, int socket) {
    Queue *queue = &workers->queues[socket];
    pthread_mutex_lock(&queue->turn);
    pthread_mutex_lock(&queue->list);
    Transfer *t = queue->first;
    pthread_mutex_unlock(&queue->list);
    int outcome = t ? transfer_step(t) : UNFINISHED;
    pthread_mutex_lock(&queue->list);
    if (outcome != UNFINISHED) {
        queue->first = outcome ? NULL : t->next;
        t->outcome = outcome; /* from here on the caller may free it */
    }
    if (queue->first) arm(workers, socket);
    pthread_mutex_unlock(&queue->list);
    pthread_mutex_unlock(&queue->turn);
    if (outcome > 0 || (outcome == 0 && workers->events == EPOLLIN)) {
        while (write(workers->notices, &socket, sizeof socket) < 0 && errno == EINTR) {}
    }
}

static PyObject *workers_work(Workers *workers, PyObject *unused) {
    PyThreadState *thread = PyEval_SaveThread();
    for (struct epoll_event event;;) {
        if (epoll_wait(workers->epoll, &event, 1, -1) < 1) continue;
        if (event.data.fd == workers->notices) break;
        take_turn(workers, event.data.fd);
    }
    PyEval_RestoreThread(thread);
    Py_RETURN_NONE;
}

static PyObject *workers_add(Workers *workers, PyObject *argument) {
    Transfer *t = (Transfer *)argument;
    if (Py_TYPE(argument) != transfer_type || t->socket < 0 || t->socket >= workers->sockets)
        return PyErr_Format(PyExc_ValueError, "not a transfer on one of these workers' sockets");
    Queue *queue = &workers->queues[t->socket];
    int failed = 0;
    pthread_mutex_lock(&queue->list);
    if (queue->first) {
        queue->last = queue->last->next = t;
    } else {
        queue->last = queue->first = t;
        if ((failed = arm(workers, t->socket))) queue->first = NULL;
    }
    pthread_mutex_unlock(&queue->list);
    return failed ? PyErr_SetFromErrno(PyExc_OSError) : Py_NewRef(Py_None);
}

static PyObject *workers_forget(Workers *workers, PyObject *argument) {
    long socket = PyLong_AsLong(argument);
    if (PyErr_Occurred()) return NULL;
    if (socket >= 0 && socket < workers->sockets && workers->queues[socket].registered) {
        Queue *queue = &workers->queues[socket];
        Py_BEGIN_ALLOW_THREADS
        pthread_mutex_lock(&queue->turn);
        pthread_mutex_lock(&queue->list);
        queue->first = NULL;
        queue->registered = 0;
        epoll_ctl(workers->epoll, EPOLL_CTL_DEL, socket, NULL);
        pthread_mutex_unlock(&queue->list);
        pthread_mutex_unlock(&queue->turn);
        Py_END_ALLOW_THREADS
    }
    Py_RETURN_NONE;
}

static PyObject *workers_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    int epoll, notices, sending, sockets;
    if (!PyArg_ParseTuple(args, "iipi", &epoll, &notices, &sending, &sockets)) return NULL;
    Workers *workers = (Workers *)PyType_GenericAlloc(type, 0);
    if (!workers) return NULL;
    workers->epoll = epoll;
    workers->notices = notices;
    workers->events = sending ? EPOLLOUT : EPOLLIN;
    workers->sockets = sockets;
    if (!(workers->queues = calloc(sockets, sizeof(Queue)))) {
        Py_DECREF(workers);
        return PyErr_NoMemory();
    }
    return (PyObject *)workers;
}

static void workers_free(Workers *workers) {
    PyTypeObject *type = Py_TYPE((PyObject *)workers);
    free(workers->queues);
    PyObject_Free(workers);
    Py_DECREF(type);
}

static PyMethodDef workers_methods[] = {
    {"work", (PyCFunction)workers_work, METH_NOARGS}, {"add", (PyCFunction)workers_add, METH_O},
    {"forget", (PyCFunction)workers_forget, METH_O}, {0}};
static PyType_Slot workers_slots[] = {
    {Py_tp_new, workers_new}, {Py_tp_dealloc, workers_free}, {Py_tp_methods, workers_methods}, {0}};
static PyType_Spec workers_spec = {"kvpact.net._pump.Workers", sizeof(Workers), 0, 0, workers_slots};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "kvpact.net._pump", NULL, -1, module_functions};

static PyTypeObject *add_type(PyObject *module, PyType_Spec *spec) {
    PyTypeObject *type = (PyTypeObject *)PyType_FromSpec(spec);
    return type && !PyModule_AddType(module, type) ? type : NULL;
}

PyMODINIT_FUNC PyInit__pump(void) {
    PyObject *module = PyModule_Create(&definition);
    int ready = module && (transfer_type = add_type(module, &transfer_spec))
                && add_type(module, &workers_spec) && add_type(module, &poller_spec)
                && add_type(module, &framer_spec) && !framer_prepare(module)
                && !PyModule_AddStringConstant(module, "FASTEST_CODER", choose_coder(NULL));
    if (!ready) Py_CLEAR(module);
    return module;
}
