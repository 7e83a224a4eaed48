/* Turns mapped files into private memory at the first write that their file system refuses.
   volume/detaching.py says why that is safe. */
#include "store.h"

#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#define MAX_FILES 8
#define GET_SEALS 1034 /* old C libraries lack F_GET_SEALS */
enum { SHARED, DETACHING, PRIVATE };

static struct { Py_buffer view; int fd; } files[MAX_FILES];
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

/* On its return the access is made again. Each thread may have met one fault before the change, but
   a page that cannot even be read faults for ever, and must end the process. */
static void on_fault(int number, siginfo_t *info, void *context) {
    int shared = SHARED, saved_errno = errno, is_fatal = !is_ours(info->si_addr);
    if (!is_fatal && atomic_compare_exchange_strong(&state, &shared, DETACHING))
        is_fatal = detach();
    else if (state == PRIVATE)
        is_fatal |= ++late_faults > 1024;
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

PyMethodDef detach_functions[] = {{"detach_on_fault", detach_on_fault, METH_VARARGS, NULL}, {NULL}};
