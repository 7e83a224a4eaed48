/* One payload on its way through one socket: a head, a body in shared memory, and perhaps the sums.
 *
 * Checksums are taken a chunk at a time, just before a chunk is sent or just after it has arrived,
 * so that the copy and the hash read it from the processor's cache once between them.
 *
 * A body is decoded as it arrives. But it is encoded whole, since its sizes go in the head. That
 * waits for its first step, so a socket holds the scratch memory of one frame at most. */

#include "pump.h"

#include <errno.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#define MAX_VECTORS 512
#define CHUNK_BYTES (128 << 10)
#define UNCUT_BYTES (1 << 20)    /* lending copies nothing, so a short body is not worth chunks */
#define SENDFILE_BYTES (8 << 10) /* below this a copy is cheaper than lending pages */
#define WAKE_BYTES (1 << 20)
#define SINK_BYTES (256 << 10)

static char sink[SINK_BYTES];

static int is_sending(const Transfer *t) { return t->head.buf != NULL; }

static int64_t bytes_left(const Transfer *t) {
    return t->head.len + t->body_bytes + t->tail_bytes - t->moved;
}

static int lends_pages(const Transfer *t, Py_ssize_t index) {
    return t->files && !t->scratch && index < t->body.count
           && t->body.items[index].length >= SENDFILE_BYTES;
}

static ssize_t lend(const Transfer *t, const char *data, int64_t count) {
    const Py_buffer *memory = t->body.memories;
    while ((uintptr_t)data - (uintptr_t)memory->buf >= (size_t)memory->len) memory++;
    off_t offset = data - (char *)memory->buf;
    return sendfile(t->socket, t->files[memory - t->body.memories], &offset, count);
}

static void advance(Transfer *t, int64_t count) {
    t->moved += count;
    if (t->decoder) return decoder_took(t->decoder, count);
    int64_t of_body = Py_MIN(Py_MAX(t->moved - t->head.len, 0), t->body.size);
    cursor_advance(&t->cursor, &t->body, of_body - t->cursor.passed);
}

/* Where a write of the process's own would raise SIGBUS, the kernel's only fails. A node can mend
   the first (see detaching.py), so this makes one to each page, and tries again. */
static ssize_t receive_into(int socket, struct msghdr *message) {
    ssize_t count = recvmsg(socket, message, 0);
    if (count >= 0 || errno != EFAULT) return count;
    for (struct iovec *v = message->msg_iov; v < message->msg_iov + message->msg_iovlen; v++) {
        uintptr_t at = (uintptr_t)v->iov_base, end = at + v->iov_len;
        for (; at < end; at = (at | 4095) + 1) *(volatile char *)at = 0;
    }
    return recvmsg(socket, message, 0);
}

/* One system call, which moves the body no further than to `end`. */
static ssize_t move_once(Transfer *t, int64_t end) {
    struct iovec vectors[MAX_VECTORS + 1], *vector = vectors;
    Cursor at = t->cursor;
    int64_t head_left = Py_MAX(t->head.len - t->moved, 0), offered = head_left;
    if (head_left) *vector++ = (struct iovec){(char *)t->head.buf + t->moved, head_left};
    while (at.passed < end && vector < vectors + MAX_VECTORS) {
        Extent extent = t->body.items[at.index];
        int64_t count = Py_MIN(extent.length - at.within, end - at.passed);
        if (lends_pages(t, at.index)) {
            if (vector > vectors) break;
            return lend(t, extent.data + at.within, count);
        }
        if (!extent.data) *vector++ = (struct iovec){sink, count = Py_MIN(count, SINK_BYTES)};
        else *vector++ = (struct iovec){extent.data + at.within, count};
        cursor_advance(&at, &t->body, count);
        offered += count;
    }
    if (at.passed == t->body.size && t->tail_bytes) {
        int64_t count = Py_MIN(bytes_left(t), t->tail_bytes);
        *vector++ = (struct iovec){(char *)t->mixer.sums.buf + t->tail_bytes - count, count};
        offered += count;
    }
    struct msghdr message = {.msg_iov = vectors, .msg_iovlen = vector - vectors};
    if (!is_sending(t)) return receive_into(t->socket, &message);
    return sendmsg(t->socket, &message, MSG_NOSIGNAL | (offered < bytes_left(t) ? MSG_MORE : 0));
}

static ssize_t receive_coded(Transfer *t) {
    int64_t size;
    char *room = decoder_room(t->decoder, &size);
    return recv(t->socket, room, Py_MIN(size, bytes_left(t)), 0);
}

/* Without scratch memory the slices go plain, as the sizes in the head already say. */
static void encode_body(Transfer *t) {
    int64_t room = encoding_room(t->body.size);
    if ((t->scratch = scratch_take(room))) {
        char *sizes = (char *)t->head.buf + t->head.len - t->mixer.sums.len / 2;
        t->body_bytes = encode_slices(t->encode_as, &t->body, &t->mixer, sizes, t->scratch);
        scratch_shrink(t->scratch, room, t->body_bytes);
        t->saved = t->body.size - t->body_bytes;
        t->body.items[0] = (Extent){t->scratch, t->body.size = t->body_bytes};
        t->body.count = 1;
        t->mixer.slice_bytes = 0;
    }
    t->encode_as = PLAIN;
}

static void release_scratch(Transfer *t) {
    if (t->scratch) scratch_shrink(t->scratch, t->body_bytes, 0);
    t->scratch = NULL;
}

/* Without this a receiver that keeps up is woken for every packet. */
static int wake_at(Transfer *t, int bytes) {
    if (is_sending(t) || bytes == t->low_water) return 0;
    t->low_water = bytes;
    return setsockopt(t->socket, SOL_SOCKET, SO_RCVLOWAT, &bytes, sizeof bytes);
}

/* sendfile cannot say that more follows, so each call would end in a short packet. */
static void cork(Transfer *t, int on) {
    if (on == t->corked) return;
    t->corked = on;
    setsockopt(t->socket, IPPROTO_TCP, TCP_CORK, &on, sizeof on);
}

int transfer_step(Transfer *t) {
    if (t->encode_as) encode_body(t);
    int mixes = t->mixer.slice_bytes > 0 && !t->decoder;
    while (1) {
        if (mixes && !is_sending(t)) mix_up_to(&t->mixer, &t->body, t->cursor.passed, 1);
        if (!bytes_left(t)) break;
        int64_t end = t->body.size;
        if (mixes && !(end <= UNCUT_BYTES && lends_pages(t, t->cursor.index)))
            end = Py_MIN(t->cursor.passed + CHUNK_BYTES, end);
        if (mixes && is_sending(t)) mix_up_to(&t->mixer, &t->body, end, 0);
        if (lends_pages(t, t->cursor.index) && (mixes || t->body.count > 1)) cork(t, 1);
        ssize_t count = t->decoder ? receive_coded(t) : move_once(t, end);
        if (count > 0) advance(t, count);
        else if (count == 0) return ECONNRESET;
        else if (errno == EAGAIN) break;
        else if (errno != EINTR) return errno;
    }
    if (bytes_left(t)) return wake_at(t, Py_MIN(bytes_left(t), WAKE_BYTES)) ? errno : UNFINISHED;
    release_scratch(t);
    cork(t, 0);
    return wake_at(t, 1) ? errno : 0;
}

static int read_files(Transfer *t, PyObject *files) {
    Py_ssize_t count = PyTuple_Size(files);
    if (count <= 0) return count;
    if (count != t->body.memory_count) return fail("each memory needs its file");
    if (!(t->files = PyMem_New(int, count))) return PyErr_NoMemory(), -1;
    for (Py_ssize_t m = 0; m < count; m++)
        if (!PyArg_Parse(PyTuple_GetItem(files, m), "i", &t->files[m])) return -1;
    return 0;
}

static PyObject *transfer_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Transfer *t = (Transfer *)PyType_GenericAlloc(type, 0);
    PyObject *files, *memory, *extents;
    long long slice_bytes, skip;
    int sums_follow;
    if (!t) return NULL;
    if (!PyArg_ParseTuple(args, "iOz*OOw*LpL", &t->socket, &files, &t->head, &memory,
                          &extents, &t->mixer.sums, &slice_bytes, &sums_follow, &skip))
        goto failed;
    t->mixer.slice_bytes = slice_bytes;
    t->tail_bytes = sums_follow ? t->mixer.sums.len : 0;
    Access access = is_sending(t) ? READ : slice_bytes ? WRITE : WRITE_OR_DISCARD;
    if (extents_open(&t->body, memory, extents, access) || read_files(t, files)) goto failed;
    if (slice_bytes && mixer_open(&t->mixer, &t->body)) goto failed;
    t->body_bytes = t->body.size;
    int only_for_senders = t->files || (slice_bytes && sums_follow);
    if (skip < 0 || skip > bytes_left(t) || (only_for_senders && !is_sending(t))) {
        PyErr_SetString(PyExc_ValueError, "no such transfer can be made");
        goto failed;
    }
    t->outcome = UNFINISHED;
    t->low_water = 1;
    advance(t, skip);
    return (PyObject *)t;
failed:
    Py_DECREF(t);
    return NULL;
}

static void transfer_free(Transfer *t) {
    PyTypeObject *type = Py_TYPE((PyObject *)t);
    release_scratch(t);
    PyMem_Free(t->files);
    free(t->decoder);
    PyBuffer_Release(&t->head);
    extents_close(&t->body);
    mixer_close(&t->mixer);
    PyObject_Free(t);
    Py_DECREF(type);
}

static PyObject *get_outcome(Transfer *t, void *unused) {
    int outcome = t->outcome;
    return outcome == UNFINISHED ? Py_NewRef(Py_None) : PyLong_FromLong(outcome);
}

static PyObject *get_moved(Transfer *t, void *unused) { return PyLong_FromLongLong(t->moved + t->saved); }

static PyObject *encode(Transfer *t, PyObject *args) {
    int type;
    if (!PyArg_ParseTuple(args, "i", &type)) return NULL;
    if (!t->mixer.slice_bytes || !t->body.size || t->moved || t->head.readonly
        || t->head.len < t->mixer.sums.len / 2)
        return PyErr_Format(PyExc_ValueError, "this transfer cannot encode");
    t->encode_as = type;
    Py_RETURN_NONE;
}

static PyObject *decode(Transfer *t, PyObject *args) {
    Py_buffer sizes, data;
    if (!PyArg_ParseTuple(args, "y*y*", &sizes, &data)) return NULL;
    int64_t size = stored_bytes(&sizes, &t->mixer);
    if (is_sending(t) || !t->mixer.slice_bytes || t->moved || t->decoder || size < data.len) {
        fail("this transfer cannot decode");
    } else if ((t->decoder = decoder_new(&t->body, &t->mixer, &sizes))) {
        decoder_feed(t->decoder, data.buf, data.len);
        t->body_bytes = size;
        t->moved = data.len;
    }
    PyBuffer_Release(&sizes);
    PyBuffer_Release(&data);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *step(Transfer *t, PyObject *unused) {
    Py_BEGIN_ALLOW_THREADS
    t->outcome = transfer_step(t);
    Py_END_ALLOW_THREADS
    return get_outcome(t, NULL);
}

static PyMethodDef methods[] = {
    {"step", (PyCFunction)step, METH_NOARGS}, {"encode", (PyCFunction)encode, METH_VARARGS},
    {"decode", (PyCFunction)decode, METH_VARARGS}, {0}};
static PyGetSetDef fields[] = {{"outcome", (getter)get_outcome}, {"moved", (getter)get_moved}, {0}};
static PyType_Slot slots[] = {
    {Py_tp_new, transfer_new}, {Py_tp_dealloc, transfer_free},
    {Py_tp_methods, methods}, {Py_tp_getset, fields}, {0}};
PyType_Spec transfer_spec = {"kvpact.net._pump.Transfer", sizeof(Transfer), 0, 0, slots};
