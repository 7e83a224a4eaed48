/* One payload on its way through one socket: a head, a body in shared memory, and perhaps the sums
 * and a tag.
 *
 * Checksums, tags and encryption go a chunk at a time, just before a chunk is sent or just after it has
 * arrived, so that they and the copy fetch it into the processor's cache once between them.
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
    return t->head.len + t->body_bytes + t->tail_bytes + t->tag_bytes - t->moved;
}

static int lends_pages(const Transfer *t, Py_ssize_t index) {
    return t->files && !t->scratch && !t->cipher && index < t->body.count
           && t->body.items[index].length >= SENDFILE_BYTES;
}

/* sendfile cannot say that more follows, so each call would end in a short packet. */
static void cork(Transfer *t, int on) {
    if (on == t->corked) return;
    t->corked = on;
    setsockopt(t->socket, IPPROTO_TCP, TCP_CORK, &on, sizeof on);
}

static ssize_t lend(const Transfer *t, const char *data, int64_t count) {
    const Py_buffer *memory = t->body.memories;
    while ((uintptr_t)data - (uintptr_t)memory->buf >= (size_t)memory->len) memory++;
    off_t offset = data - (char *)memory->buf;
    return sendfile(t->socket, t->files[memory - t->body.memories], &offset, count);
}

static int64_t moved_of_body(const Transfer *t) {
    int64_t past_head = t->moved - t->head.len;
    return Py_MIN(Py_MAX(past_head, 0), t->body_bytes);
}

static void advance(Transfer *t, int64_t count) {
    int64_t before = moved_of_body(t);
    t->moved += count;
    count = moved_of_body(t) - before;
    if (t->ciphertext) t->unsent_at += count, t->unsent_bytes -= count;
    else cursor_advance(&t->cursor, &t->body, count);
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

static ssize_t receive_vectors(Transfer *t, struct msghdr *message) {
    ssize_t count = receive_into(t->socket, message), left = t->tag ? count : 0;
    for (struct iovec *v = message->msg_iov; left > 0; left -= v++->iov_len)
        tag_receive(t->tag, v->iov_base, Py_MIN(left, (ssize_t)v->iov_len));
    return count;
}

/* Adds what is left of the sums and the tag. A receiver gives `room` for the tag. */
static struct iovec *add_ending(Transfer *t, struct iovec *vector, char *room) {
    int64_t left = bytes_left(t), of_tag = Py_MIN(left, t->tag_bytes);
    int64_t of_tail = Py_MIN(left - of_tag, t->tail_bytes);
    if (of_tail) *vector++ = (struct iovec){(char *)t->mixer.sums.buf + t->tail_bytes - of_tail, of_tail};
    if (of_tag && is_sending(t)) room = tag_value(t->tag, t->mixer.sums.buf, t->tail_bytes);
    if (of_tag) *vector++ = (struct iovec){room + TAG_BYTES - of_tag, of_tag};
    return vector;
}

/* One system call, which moves the body no further than to `end`. */
static ssize_t move_once(Transfer *t, int64_t end) {
    struct iovec vectors[MAX_VECTORS + 2], *vector = vectors;
    char tag[TAG_BYTES];
    Cursor at = t->cursor;
    int64_t head_left = Py_MAX(t->head.len - t->moved, 0), reach = moved_of_body(t) + t->unsent_bytes;
    if (head_left) *vector++ = (struct iovec){(char *)t->head.buf + t->moved, head_left};
    if (t->unsent_bytes) *vector++ = (struct iovec){t->ciphertext + t->unsent_at, t->unsent_bytes};
    while (at.passed < end && vector < vectors + MAX_VECTORS) {
        Extent extent = t->body.items[at.index];
        int64_t count = Py_MIN(extent.length - at.within, end - at.passed);
        if (lends_pages(t, at.index)) {
            if (vector > vectors) break;
            return lend(t, extent.data + at.within, count);
        }
        if (!extent.data && t->tag) break; /* see `receive_by_buffer` */
        if (!extent.data) *vector++ = (struct iovec){sink, count = Py_MIN(count, SINK_BYTES)};
        else *vector++ = (struct iovec){extent.data + at.within, count};
        cursor_advance(&at, &t->body, count);
        reach += count;
    }
    if (reach == t->body_bytes) vector = add_ending(t, vector, tag);
    struct msghdr message = {.msg_iov = vectors, .msg_iovlen = vector - vectors};
    if (is_sending(t)) return sendmsg(t->socket, &message, MSG_NOSIGNAL | (reach < t->body_bytes ? MSG_MORE : 0));
    ssize_t count = receive_vectors(t, &message);
    while (count > 0 && vector-- > vectors)
        if (vector->iov_base == sink) scrub(sink, Py_MIN((size_t)count, vector->iov_len));
    return count;
}

/* For bytes that do not stay as they come. Those that are thrown away still count for a tag, so they
   cannot go to the sink, which all threads share. */
static __attribute__((noinline)) ssize_t receive_by_buffer(Transfer *t, int64_t most) {
    _Alignas(64) char buffer[CHUNK_BYTES];
    char tag[TAG_BYTES];
    int64_t size = CHUNK_BYTES;
    char *room = t->decoder ? decoder_room(t->decoder, &size) : buffer;
    struct iovec vectors[3] = {{room, size = Py_MIN(size, most)}}, *end = vectors + 1;
    if (moved_of_body(t) + size == t->body_bytes) end = add_ending(t, end, tag);
    ssize_t count = receive_vectors(t, &(struct msghdr){.msg_iov = vectors, .msg_iovlen = end - vectors});
    if (count > 0 && t->decoder) decoder_took(t->decoder, Py_MIN(count, size));
    if (count > 0 && t->cipher) decryptor_feed(t->cipher, room, Py_MIN(count, size));
    if (count > 0 && !t->decoder && !t->cipher) scrub(buffer, Py_MIN(count, size));
    return count;
}

static ssize_t receive_once(Transfer *t) {
    int64_t left = t->body_bytes - moved_of_body(t);
    ssize_t count;
    if (t->decoder || t->cipher) {
        if ((count = receive_by_buffer(t, left)) > 0) t->moved += count;
        return count;
    }
    const Extent *next = &t->body.items[t->cursor.index];
    if (left && t->tag && !next->data) count = receive_by_buffer(t, next->length - t->cursor.within);
    else count = move_once(t, t->cursor.passed + (t->mixer.slice_bytes || t->tag ? Py_MIN(left, CHUNK_BYTES) : left));
    if (count > 0) advance(t, count);
    return count;
}

/* Returns how far the body is ready to be sent. */
static int64_t hash_ahead(Transfer *t) {
    int mixes = t->mixer.slice_bytes && !t->scratch, hashes = mixes || t->tag;
    int lends = lends_pages(t, t->cursor.index);
    int64_t end = t->body.size;
    if (hashes && !(end <= UNCUT_BYTES && lends)) end = Py_MIN(t->cursor.passed + CHUNK_BYTES, end);
    if (mixes) mix_up_to(&t->mixer, &t->body, end, 0);
    if (t->tag) tag_up_to(t->tag, &t->tagged, &t->body, end);
    if (lends && (hashes || t->body.count > 1)) cork(t, 1);
    return end;
}

static int encrypt_ahead(Transfer *t) {
    int64_t room = Py_MIN(t->body_bytes, CHUNK_BYTES);
    if (!t->ciphertext && !(t->ciphertext = malloc(room))) return -1;
    if (t->unsent_bytes) return 0;
    t->unsent_at = 0, t->unsent_bytes = encryptor_fill(t->cipher, t->ciphertext, room);
    if (t->tag) tag_add(t->tag, t->ciphertext, t->unsent_bytes);
    return 0;
}

static ssize_t send_once(Transfer *t) {
    if (t->cipher && encrypt_ahead(t)) return -1;
    ssize_t count = move_once(t, t->cipher ? 0 : hash_ahead(t));
    if (count > 0) advance(t, count);
    return count;
}

/* Without scratch memory the slices go plain, as the sizes in the head already say. */
static void encode_body(Transfer *t) {
    int64_t room = encoding_room(t->body.size);
    if ((t->scratch = scratch_take(room))) {
        char *sizes = (char *)t->head.buf + t->head.len - t->mixer.sums.len / 2;
        int64_t size = t->cipher ? encryptor_encode(t->cipher, t->encode_as, sizes, t->scratch)
                                 : encode_slices(t->encode_as, &t->body, &t->mixer, sizes, t->scratch);
        scratch_shrink(t->scratch, room, size);
        t->body_bytes -= t->saved = t->body.size - size;
        t->body.items[0] = (Extent){t->scratch, t->body.size = size};
        t->body.count = 1;
    }
    t->encode_as = PLAIN;
}

static void release_scratch(Transfer *t) {
    if (t->scratch) scratch_shrink(t->scratch, t->body.size, 0);
    free(t->ciphertext);
    t->scratch = t->ciphertext = NULL;
}

/* Without this a receiver that keeps up is woken for every packet. */
static int wake_at(Transfer *t, int bytes) {
    if (is_sending(t) || bytes == t->low_water) return 0;
    t->low_water = bytes;
    return setsockopt(t->socket, SOL_SOCKET, SO_RCVLOWAT, &bytes, sizeof bytes);
}

/* Not before the body is encoded, which changes the sizes there. */
static void tag_head(Transfer *t) {
    int64_t count = t->tagged_head_bytes;
    if (count) tag_add(t->tag, (char *)t->head.buf + t->head.len - count, count);
    t->tagged_head_bytes = 0;
}

int transfer_step(Transfer *t) {
    if (t->encode_as) encode_body(t);
    tag_head(t);
    int mixes = t->mixer.slice_bytes > 0 && !t->decoder && !t->cipher;
    while (1) {
        if (mixes && !is_sending(t)) mix_up_to(&t->mixer, &t->body, t->cursor.passed, 1);
        if (!bytes_left(t)) break;
        ssize_t count = is_sending(t) ? send_once(t) : receive_once(t);
        if (count == 0) return ECONNRESET;
        if (count < 0 && errno == EAGAIN) break;
        if (count < 0 && errno != EINTR) return errno;
    }
    if (bytes_left(t)) return wake_at(t, Py_MIN(bytes_left(t), WAKE_BYTES)) ? errno : UNFINISHED;
    if (t->tag && !is_sending(t)) t->has_wrong_tag = !tag_is_right(t->tag);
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
    free(t->tag);
    cipher_free(t->cipher);
    if (t->head.buf && !t->head.readonly) scrub(t->head.buf, t->head.len);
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

static PyObject *encrypt_body(Transfer *t, PyObject *binding) {
    if (!is_sending(t) || !t->mixer.slice_bytes || !t->body.size || t->moved || t->cipher)
        return PyErr_Format(PyExc_ValueError, "this transfer cannot encrypt");
    if (!(t->cipher = encryptor_new(binding, &t->body, &t->mixer))) return NULL;
    t->body_bytes = cipher_stored_bytes(t->cipher);
    Py_RETURN_NONE;
}

static PyObject *decrypt_body(Transfer *t, PyObject *args) {
    PyObject *binding;
    Py_buffer sizes, data;
    if (!PyArg_ParseTuple(args, "Oy*y*", &binding, &sizes, &data)) return NULL;
    if (is_sending(t) || !t->mixer.slice_bytes || t->moved || t->decoder || t->cipher) {
        fail("this transfer cannot decrypt");
    } else if ((t->cipher = decryptor_new(binding, &t->body, &t->mixer, &sizes))) {
        decryptor_feed(t->cipher, data.buf, data.len);
        t->body_bytes = cipher_stored_bytes(t->cipher);
        t->moved = Py_MIN(data.len, t->body_bytes);
    }
    PyBuffer_Release(&sizes);
    PyBuffer_Release(&data);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *take_rest(Transfer *t, PyObject *unused) {
    if (!is_sending(t) || t->mixer.slice_bytes) return PyErr_Format(PyExc_ValueError, "it is no plain copy");
    int64_t head_left = Py_MAX(t->head.len - t->moved, 0), left = bytes_left(t);
    int64_t of_tag = Py_MIN(left, t->tag_bytes);
    PyObject *rest = PyByteArray_FromStringAndSize(NULL, left);
    if (!rest) return NULL;
    char *to = PyByteArray_AsString(rest);
    memcpy(to, (char *)t->head.buf + t->head.len - head_left, head_left);
    cursor_copy(&t->cursor, &t->body, to + head_left, t->body.size - t->cursor.passed, 0);
    if (!of_tag) return rest;
    tag_head(t);
    tag_up_to(t->tag, &t->tagged, &t->body, t->body.size);
    memcpy(to + left - of_tag, tag_value(t->tag, NULL, 0) + TAG_BYTES - of_tag, of_tag);
    return rest;
}

static PyObject *discard_rest(Transfer *t, PyObject *unused) {
    if (is_sending(t)) return PyErr_Format(PyExc_ValueError, "only a receiver can discard");
    if (!t->body.count) Py_RETURN_NONE;
    free(t->decoder), cipher_free(t->cipher);
    t->decoder = NULL, t->cipher = NULL, t->mixer.slice_bytes = 0;
    t->body.items[0] = (Extent){NULL, t->body.size = t->body_bytes};
    t->body.count = 1, t->cursor = (Cursor){0};
    cursor_advance(&t->cursor, &t->body, moved_of_body(t));
    Py_RETURN_NONE;
}

static PyObject *get_has_wrong_tag(Transfer *t, void *unused) { return PyBool_FromLong(t->has_wrong_tag); }

static PyObject *step(Transfer *t, PyObject *unused) {
    Py_BEGIN_ALLOW_THREADS
    t->outcome = transfer_step(t);
    Py_END_ALLOW_THREADS
    return get_outcome(t, NULL);
}

static PyMethodDef methods[] = {
    {"step", (PyCFunction)step, METH_NOARGS}, {"encode", (PyCFunction)encode, METH_VARARGS},
    {"decode", (PyCFunction)decode, METH_VARARGS}, {"encrypt", (PyCFunction)encrypt_body, METH_O},
    {"decrypt", (PyCFunction)decrypt_body, METH_VARARGS}, {"take_rest", (PyCFunction)take_rest, METH_NOARGS},
    {"discard_rest", (PyCFunction)discard_rest, METH_NOARGS}, {0}};
static PyGetSetDef fields[] = {
    {"outcome", (getter)get_outcome}, {"moved", (getter)get_moved},
    {"has_wrong_tag", (getter)get_has_wrong_tag}, {0}};
static PyType_Slot slots[] = {
    {Py_tp_new, transfer_new}, {Py_tp_dealloc, transfer_free},
    {Py_tp_methods, methods}, {Py_tp_getset, fields}, {0}};
PyType_Spec transfer_spec = {"kvpact.net._pump.Transfer", sizeof(Transfer), 0, 0, slots};
