/* Turns mapped files into private memory at the first write that their file system refuses.
   volume/detaching.py says why that is safe. */
#include "store.h"

#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <stdatomic.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#define MAX_FILES 8
#define RETRY_MS 500
#define MAX_TRIES 20
#define MAX_THREADS 1024
#define GET_SEALS 1034 /* old C libraries lack F_GET_SEALS */
enum { SHARED, DETACHING, PRIVATE };

static struct { Py_buffer view; int fd; } files[MAX_FILES], blocks;
static long page_bytes;
static atomic_int count, detached, state, late_faults;
static struct sigaction pythons;

static int is_ours(const char *address) {
    for (int at = 0; at < count; at++)
        if ((size_t)(address - (char *)files[at].view.buf) < (size_t)files[at].view.len) return 1;
    return 0;
}

static int detach(void) {
    int access = PROT_READ | PROT_WRITE, flags = MAP_PRIVATE | MAP_FIXED | MAP_NORESERVE;
    for (int at = detached; at < count; at = ++detached) {
        Py_buffer *view = &files[at].view;
        if (mmap(view->buf, view->len, access, flags, files[at].fd, 0) == MAP_FAILED) return -1;
        /* A tmpfs needs room even to read a hole. Only its files have seals. */
        if (syscall(SYS_fcntl, files[at].fd, GET_SEALS) < 0) continue; /* fcntl() needs glibc 2.28 */
        for (off_t hole, end = 0; (hole = lseek(files[at].fd, end, SEEK_HOLE)) >= 0;) {
            if ((end = lseek(files[at].fd, hole, SEEK_DATA)) < 0) end = view->len;
            if (hole >= end || end > view->len) break;
            mmap((char *)view->buf + hole, end - hole, access, flags | MAP_ANONYMOUS, -1, 0);
        }
    }
    state = PRIVATE;
    pythons.sa_handler(SIGBUS);
    return 0;
}

/* Where in the blocks' file the page at this address begins, or -1. */
static off_t page_of_blocks(const char *address) {
    size_t offset = address - (char *)blocks.view.buf;
    return offset < (size_t)blocks.view.len ? (off_t)(offset - offset % page_bytes) : -1;
}

static int punch(off_t at) {
    return !fallocate(blocks.fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at, page_bytes);
}

/* Whether the access is worth making again. A read error is waited out, as a hung disk would be,
   and only one that lasts costs the page. A lack of room shows as a second fault at a readable page. */
static int outlast(off_t at) {
    static _Atomic off_t retried_at = -1;
    char byte;
    int tries = 0;
    for (; pread(blocks.fd, &byte, 1, at) < 0; poll(NULL, 0, RETRY_MS))
        if (++tries > MAX_TRIES) return punch(at);
    return tries || atomic_exchange(&retried_at, at) != at;
}

static int map_zeros(off_t at) {
    int access = PROT_READ | PROT_WRITE, flags = MAP_PRIVATE | MAP_FIXED | MAP_ANONYMOUS;
    return mmap((char *)blocks.view.buf + at, page_bytes, access, flags, -1, 0) != MAP_FAILED;
}

/* On its return the access is made again. Each thread may have met one fault before the change, but
   a page that cannot even be read faults for ever. One of the ledger ends the process. */
static void on_fault(int number, siginfo_t *info, void *context) {
    int shared = SHARED, saved_errno = errno, is_fatal = !is_ours(info->si_addr);
    off_t at = page_of_blocks(info->si_addr);
    char byte;
    if (at >= 0 && state == SHARED && outlast(at))
        is_fatal = 0;
    else if (!is_fatal && atomic_compare_exchange_strong(&state, &shared, DETACHING))
        is_fatal = detach();
    else if (state == PRIVATE && (++late_faults > MAX_THREADS || (at >= 0 && pread(blocks.fd, &byte, 1, at) < 0)))
        is_fatal = at < 0 || !map_zeros(at);
    if (is_fatal) {
        signal(SIGBUS, SIG_DFL);
        raise(SIGBUS);
    }
    errno = saved_errno;
}

static PyObject *detach_on_fault(PyObject *module, PyObject *arguments) {
    struct sigaction ours = {.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO};
    if (count == MAX_FILES) return PyErr_Format(PyExc_ValueError, "too many files");
    if (!PyArg_ParseTuple(arguments, "w*i", &files[count].view, &files[count].fd)) return NULL;
    state = SHARED;
    if (!count++ && sigaction(SIGBUS, &ours, &pythons)) return PyErr_SetFromErrno(PyExc_OSError);
    Py_RETURN_NONE;
}

static PyObject *is_detached(PyObject *module, PyObject *unused) { return PyBool_FromLong(state != SHARED); }

static PyObject *punch_page(PyObject *module, PyObject *arguments) {
    long long at;
    if (!PyArg_ParseTuple(arguments, "L", &at)) return NULL;
    PyThreadState *thread = PyEval_SaveThread();
    int failed = !punch(at);
    PyEval_RestoreThread(thread);
    return PyBool_FromLong(!failed);
}

static PyObject *mend_on_fault(PyObject *module, PyObject *arguments) {
    if (!PyArg_ParseTuple(arguments, "w*i", &blocks.view, &blocks.fd)) return NULL;
    page_bytes = sysconf(_SC_PAGESIZE);
    Py_RETURN_NONE;
}

/* Each page gets a byte that it has already, atomically, so other threads' writes are kept. */
static PyObject *dirty_unless_equal(PyObject *module, PyObject *arguments) {
    Py_buffer mapped, other;
    if (!PyArg_ParseTuple(arguments, "w*y*", &mapped, &other)) return NULL;
    PyThreadState *thread = PyEval_SaveThread();
    int differs = mapped.len != other.len || memcmp(mapped.buf, other.buf, mapped.len);
    for (Py_ssize_t at = 0; differs && at < mapped.len; at += 4096) {
        volatile atomic_char *byte = (volatile atomic_char *)mapped.buf + at;
        char same = *byte;
        atomic_compare_exchange_strong(byte, &same, same);
    }
    PyEval_RestoreThread(thread);
    PyBuffer_Release(&mapped), PyBuffer_Release(&other);
    return PyBool_FromLong(differs);
}

PyMethodDef detach_functions[] = {
    {"detach_on_fault", detach_on_fault, METH_VARARGS, NULL},
    {"is_detached", is_detached, METH_NOARGS, NULL},
    {"punch_page", punch_page, METH_VARARGS, NULL},
    {"mend_on_fault", mend_on_fault, METH_VARARGS, NULL},
    {"dirty_unless_equal", dirty_unless_equal, METH_VARARGS, NULL}, {NULL}};
