/* The part of ../connection.py that runs for every frame: it gathers frames into one write, and
 * cuts what it reads into frames. Slices, waiting and failures are left to that subclass.
 *
 * The socket never blocks, so these calls keep the GIL. */

#include "pump.h"

#include <endian.h>
#include <errno.h>
#include <string.h>
#include <structmember.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#define SUMS_FOLLOW (1u << 31) /* these are added to the number of slices */
#define HAS_SIZES (1u << 30)
#define FLAGS (SUMS_FOLLOW | HAS_SIZES)
#define MAX_SLICES 1024
#define MAC_BYTES 16
#define FLUSH_BYTES (256 << 10)
#define KEPT_BYTES 1024 /* a larger buffer is freed once it is empty; a node may have 65,536 links */
/* After a large payload, so that the next is not read through the inbox. It holds any batch's head. */
#define HEAD_READ_BYTES (8 << 10)

typedef struct { uint32_t message_bytes, slices, slice_bytes; } Prefix; /* little-endian */

typedef struct {
    PyObject_HEAD
    PyObject *handler, *before_sleep, *inbox;
    PyObject *transfers; /* a deque of those that have not been seen to end; frames go behind them */
    PyObject *partial;   /* a bytearray with the start of a frame's head */
    PyObject *sent_hash, *received_hash; /* keyed, and fed each frame; NULL while there are no MACs */
    PyObject *sent_tag_key, *received_tag_key; /* NULL while slices have no tags */
    char sent_mac[MAC_BYTES]; /* of the last head, */
    Py_ssize_t tagged_head_bytes; /* and how many have been queued behind it. -1 if it gets no tag */
    Tag *arriving_tag; /* of the frame that is being handed over, unless that has come whole */
    PyObject *sizes; /* of the frame that is being handed over */
    int socket;
    char closed, takes_slices, flush_due, has_wrong_tag;
    long long max_message, written, sent, received;
    Py_ssize_t wanted_bytes; /* of `partial`, before there is any use in parsing it */
    Py_ssize_t read_bytes;
    char *unsent;
    Py_ssize_t unsent_bytes, room_bytes;
} Framer;

static PyObject *on_frame_name, *flush_name, *receive_name, *send_slices_name, *flush_behind_name;
static PyObject *update_name, *digest_name, *array_type, *no_sums, *no_sizes, *protocol_error;

/* A frame's MAC covers the earlier frames too, so none can be repeated, dropped or moved. */
static int next_mac(PyObject *hash, const char *head, Py_ssize_t size, char mac[MAC_BYTES]) {
    PyObject *view = PyMemoryView_FromMemory((char *)head, size, PyBUF_READ);
    int failed = !view || call_failed(PyObject_CallMethodObjArgs(hash, update_name, view, NULL));
    Py_XDECREF(view);
    PyObject *digest = failed ? NULL : PyObject_CallMethodObjArgs(hash, digest_name, NULL);
    if (!digest) return -1;
    if ((failed = PyBytes_Size(digest) != MAC_BYTES)) PyErr_SetString(PyExc_ValueError, "a MAC has 16 bytes");
    else memcpy(mac, PyBytes_AsString(digest), MAC_BYTES);
    Py_DECREF(digest);
    return -failed;
}

/* Sending */

/* Where the next `count` bytes go. */
static char *extend(Framer *framer, Py_ssize_t count) {
    if (!framer->flush_due) {
        PyObject *flush = PyObject_GetAttr((PyObject *)framer, flush_name);
        framer->flush_due = flush && !PyList_Append(framer->before_sleep, flush);
        Py_XDECREF(flush);
        if (!framer->flush_due) return NULL;
    }
    Py_ssize_t needed = framer->unsent_bytes + count;
    if (needed > framer->room_bytes) {
        Py_ssize_t room = Py_MAX(needed + framer->unsent_bytes, KEPT_BYTES);
        char *grown = malloc(room);
        if (!grown) return (char *)PyErr_NoMemory();
        if (framer->unsent) memcpy(grown, framer->unsent, framer->unsent_bytes);
        scrub(framer->unsent, framer->unsent_bytes), free(framer->unsent);
        framer->unsent = grown;
        framer->room_bytes = room;
    }
    framer->unsent_bytes = needed;
    return framer->unsent + needed - count;
}

/* Slices pass through here, and must be gone once their tenant is erased. */
static void empty(Framer *framer) {
    scrub(framer->unsent, framer->unsent_bytes);
    framer->unsent_bytes = 0;
    if (framer->room_bytes > KEPT_BYTES) {
        free(framer->unsent);
        framer->unsent = NULL;
        framer->room_bytes = 0;
    }
}

static int queue_head(Framer *framer, PyObject *message, uint32_t slices, uint32_t slice_bytes) {
    char *text, *to;
    Py_ssize_t size;
    if (PyBytes_AsStringAndSize(message, &text, &size)) return -1;
    Py_ssize_t head_bytes = sizeof(Prefix) + size, mac_bytes = framer->sent_hash ? MAC_BYTES : 0;
    if (!(to = extend(framer, head_bytes + mac_bytes))) return -1;
    Prefix prefix = {htole32(size), htole32(slices), htole32(slice_bytes)};
    memcpy(to, &prefix, sizeof prefix);
    memcpy(to + sizeof prefix, text, size);
    framer->written += head_bytes + mac_bytes;
    return mac_bytes ? next_mac(framer->sent_hash, to, head_bytes, to + head_bytes) : 0;
}

static Tag *new_tag(PyObject *key, const char *mac, int64_t covered_bytes) {
    if (PyBytes_Size(key) != TAG_BYTES) return fail("a tag's key has 16 bytes"), NULL;
    return tag_new(PyBytes_AsString(key), mac, covered_bytes);
}

static PyObject *framer_send(Framer *framer, PyObject *const *args, Py_ssize_t count) {
    if (count < 1 || count > 2) return PyErr_Format(PyExc_TypeError, "send takes 1 or 2 arguments");
    if (framer->closed) Py_RETURN_NONE;
    if (count == 2 && args[1] != Py_None)
        return PyObject_CallMethodObjArgs((PyObject *)framer, send_slices_name, args[0], args[1], NULL);
    return queue_head(framer, args[0], 0, 0) ? NULL : Py_NewRef(Py_None);
}

static PyObject *framer_queue_head(Framer *framer, PyObject *args) {
    PyObject *message;
    Py_buffer sums, sizes;
    unsigned int slice_bytes;
    long long size;
    int sums_follow;
    if (!PyArg_ParseTuple(args, "Sy*y*ILp", &message, &sums, &sizes, &slice_bytes, &size, &sums_follow))
        return NULL;
    char *to = NULL;
    Py_ssize_t sums_bytes = sums_follow ? 0 : sums.len;
    uint32_t flags = (sums_follow ? SUMS_FOLLOW : 0) | (sizes.len ? HAS_SIZES : 0);
    if (!queue_head(framer, message, sums.len / 8 + flags, slice_bytes))
        to = extend(framer, sums_bytes + sizes.len);
    if (to) {
        memcpy(to, sums.buf, sums_bytes);
        memcpy(to + sums_bytes, sizes.buf, sizes.len);
        int has_tag = framer->sent_hash && framer->sent_tag_key && sums.len;
        if (has_tag) memcpy(framer->sent_mac, to - MAC_BYTES, MAC_BYTES);
        framer->tagged_head_bytes = has_tag ? sums_bytes + sizes.len : -1;
        framer->written += sums.len + sizes.len + size + has_tag * TAG_BYTES;
    }
    PyBuffer_Release(&sizes);
    PyBuffer_Release(&sums);
    return to ? Py_NewRef(Py_None) : NULL;
}

/* For the frame whose `size` bytes of slices have just been queued. */
static int queue_tag(Framer *framer, int64_t size) {
    if (framer->tagged_head_bytes < 0) return 0;
    char *to = extend(framer, TAG_BYTES);
    Tag *tag = to ? new_tag(framer->sent_tag_key, framer->sent_mac, 0) : NULL;
    if (!tag) return -1;
    size += framer->tagged_head_bytes;
    memcpy(to, tag_value(tag, to - size, size), TAG_BYTES);
    free(tag);
    return 0;
}

/* The transfer moves the slices of the head that was last queued, or is being handed over. */
static PyObject *framer_pass_tag(Framer *framer, PyObject *argument) {
    Transfer *t = (Transfer *)argument;
    if (Py_TYPE(argument) != transfer_type || t->tag) return fail("not a transfer that lacks a tag"), NULL;
    if (t->head.buf && framer->tagged_head_bytes >= 0) {
        if (t->head.len < framer->tagged_head_bytes) return fail("the transfer lacks its head"), NULL;
        if (!(t->tag = new_tag(framer->sent_tag_key, framer->sent_mac, 0))) return NULL;
        t->tag_bytes = TAG_BYTES, t->tagged_head_bytes = framer->tagged_head_bytes;
    } else if (!t->head.buf && framer->arriving_tag) {
        int64_t of_tag = tag_awaited_bytes(framer->arriving_tag) - (t->body_bytes + t->tail_bytes - t->moved);
        if (of_tag < 1 || of_tag > TAG_BYTES) return fail("the transfer does not fit its frame"), NULL;
        t->tag = framer->arriving_tag, t->tag_bytes = of_tag;
        framer->arriving_tag = NULL;
    }
    Py_RETURN_NONE;
}

static PyObject *framer_queue_slices(Framer *framer, PyObject *args) {
    Extents extents = {0};
    PyObject *memory, *description;
    if (!PyArg_ParseTuple(args, "OO", &memory, &description)) return NULL;
    char *to = extents_open(&extents, memory, description, READ) ? NULL : extend(framer, extents.size);
    if (to) extents_copy(&extents, to, extents.size, 0);
    extents_close(&extents);
    return to && !queue_tag(framer, extents.size) ? Py_NewRef(Py_None) : NULL;
}

static PyObject *framer_take_unsent(Framer *framer, PyObject *unused) {
    PyObject *data = PyByteArray_FromStringAndSize(framer->unsent, framer->unsent_bytes);
    empty(framer);
    return data;
}

static PyObject *framer_flush(Framer *framer, PyObject *unused) {
    framer->flush_due = 0;
    if (framer->closed) return empty(framer), Py_NewRef(Py_None);
    if (!PyObject_Size(framer->transfers)) {
        Py_ssize_t size = framer->unsent_bytes;
        ssize_t count = size ? send(framer->socket, framer->unsent, size, MSG_NOSIGNAL) : 0;
        if (count > 0) framer->sent += count;
        if (count == size) return empty(framer), Py_NewRef(Py_None);
        if (count > 0) memmove(framer->unsent, framer->unsent + count, framer->unsent_bytes -= count);
        if (count > 0) scrub(framer->unsent + framer->unsent_bytes, count);
    }
    return PyObject_CallMethodObjArgs((PyObject *)framer, flush_behind_name, NULL);
}

/* Receiving */

static int broken_protocol(const char *what) { return PyErr_SetString(protocol_error, what), -1; }

static PyObject *new_sums(const char *data, uint32_t slices) {
    if (!slices) return Py_NewRef(no_sums);
    PyObject *packed = PyBytes_FromStringAndSize(data, 8 * slices);
    if (packed && !data) memset(PyBytes_AsString(packed), 0, 8 * slices);
    return packed ? PyObject_CallFunction(array_type, "CN", 'Q', packed) : NULL;
}

/* Sets the framer's `sizes`, and returns the bytes of all slices. `packed` is NULL if there are none. */
static int64_t take_sizes(Framer *framer, Prefix prefix, const char *packed) {
    int64_t plain = (int64_t)prefix.slices * prefix.slice_bytes, total = packed ? 0 : plain;
    for (uint32_t n = 0; packed && n < prefix.slices; n++) {
        uint32_t size = size_at(packed, n);
        if (!size || size > prefix.slice_bytes) return broken_protocol("a slice of an impossible size");
        total += size;
    }
    PyObject *sizes = total == plain ? Py_NewRef(no_sizes)
                      : PyObject_CallFunction(array_type, "Cy#", 'I', packed, (Py_ssize_t)4 * prefix.slices);
    if (!sizes) return -1;
    Py_DECREF(framer->sizes);
    framer->sizes = sizes;
    return total;
}

/* The MAC follows the `size` bytes at `head`. The time taken does not tell where it is wrong. */
static int check_mac(Framer *framer, const char *head, Py_ssize_t size) {
    char mac[MAC_BYTES];
    if (next_mac(framer->received_hash, head, size, mac)) return -1;
    volatile char difference = 0;
    for (int i = 0; i < MAC_BYTES; i++) difference |= mac[i] ^ head[size + i];
    return difference ? broken_protocol("wrong MAC: a frame was changed on its way") : 0;
}

/* `size` bytes follow the MAC in its frame, the tag's included, and `at_hand` have been read. */
static int begin_tag(Framer *framer, const char *mac, int64_t size, int64_t at_hand) {
    Tag *tag = new_tag(framer->received_tag_key, mac, size - TAG_BYTES);
    if (!tag) return -1;
    tag_receive(tag, mac + MAC_BYTES, Py_MIN(size, at_hand));
    free(framer->arriving_tag);
    framer->arriving_tag = at_hand < size ? tag : NULL;
    if (at_hand >= size) framer->has_wrong_tag = !tag_is_right(tag), free(tag);
    return 0;
}

/* What the handler returns for a frame. `packed_sums` is NULL if they follow the slices. */
static PyObject *hand_over(Framer *framer, Prefix prefix, const char *text, const char *packed_sums) {
    if (!framer->handler) return PyErr_Format(PyExc_AttributeError, "the link has no handler");
    PyObject *handler = Py_NewRef(framer->handler), *payload = NULL;
    PyObject *message = PyBytes_FromStringAndSize(text, prefix.message_bytes);
    PyObject *sums = message ? new_sums(packed_sums, prefix.slices) : NULL;
    PyObject *slice_bytes = sums ? PyLong_FromUnsignedLong(prefix.slice_bytes) : NULL;
    if (slice_bytes)
        payload = PyObject_CallMethodObjArgs(handler, on_frame_name, message, sums, slice_bytes, NULL);
    Py_DECREF(handler);
    Py_XDECREF(message);
    Py_XDECREF(sums);
    Py_XDECREF(slice_bytes);
    return payload;
}

static int keep_partial(Framer *framer, const char *data, Py_ssize_t size) {
    Py_ssize_t before = PyByteArray_Size(framer->partial);
    if (PyByteArray_Resize(framer->partial, before + size)) return -1;
    memcpy(PyByteArray_AsString(framer->partial) + before, data, size);
    return 0;
}

/* `view` is a memoryview that begins with the `end` bytes at `data`. */
static int parse(Framer *framer, PyObject *view, const char *data, int64_t end, int64_t inbox_bytes) {
    int64_t start = 0;
    framer->wanted_bytes = sizeof(Prefix);
    if (end == HEAD_READ_BYTES) framer->read_bytes = inbox_bytes;
    while (start + (int64_t)sizeof(Prefix) <= end && !framer->closed) {
        Prefix prefix;
        memcpy(&prefix, data + start, sizeof prefix);
        int sums_follow = le32toh(prefix.slices) >= SUMS_FOLLOW, has_sizes = le32toh(prefix.slices) & HAS_SIZES;
        prefix = (Prefix){le32toh(prefix.message_bytes), le32toh(prefix.slices) & ~FLAGS,
                          le32toh(prefix.slice_bytes)};
        if (prefix.message_bytes > framer->max_message || prefix.slices > MAX_SLICES)
            return broken_protocol("oversized frame");
        int64_t text_at = start + sizeof prefix, mac_at = text_at + prefix.message_bytes;
        int64_t sums_at = framer->received_hash ? mac_at + MAC_BYTES : mac_at;
        int64_t sizes_at = sums_follow ? sums_at : sums_at + 8 * prefix.slices;
        int64_t slices_at = has_sizes ? sizes_at + 4 * prefix.slices : sizes_at;
        if (slices_at > end) {
            framer->wanted_bytes = slices_at - start;
            break;
        }
        if (framer->received_hash && check_mac(framer, data + start, mac_at - start)) return -1;
        int64_t size = take_sizes(framer, prefix, has_sizes ? data + sizes_at : NULL);
        if (size < 0) return -1;
        if (prefix.slices) framer->read_bytes = size < inbox_bytes ? inbox_bytes : HEAD_READ_BYTES;
        int has_tag = framer->received_hash && framer->received_tag_key && prefix.slices;
        int64_t tag_at = slices_at + size + (sums_follow ? 8 * prefix.slices : 0);
        start = tag_at + has_tag * TAG_BYTES, framer->has_wrong_tag = 0;
        if (has_tag && begin_tag(framer, data + mac_at, start - sums_at, end - sums_at)) return -1;
        PyObject *payload = hand_over(framer, prefix, data + text_at, sums_follow ? NULL : data + sums_at);
        if (!payload) return -1;
        int failed = 0;
        if (payload != Py_None) {
            PyObject *rest = PySequence_GetSlice(view, slices_at, Py_MIN(tag_at, end));
            failed = !rest || call_failed(PyObject_CallMethodObjArgs(
                (PyObject *)framer, receive_name, payload, rest, start <= end ? Py_True : Py_False,
                sums_follow ? Py_True : Py_False, NULL));
            Py_XDECREF(rest);
        } else if (prefix.slices) {
            failed = broken_protocol("slices where none belong");
        }
        Py_DECREF(payload);
        if (failed || (framer->unsent_bytes > FLUSH_BYTES && call_failed(framer_flush(framer, NULL))))
            return -1;
    }
    return start < end ? keep_partial(framer, data + start, end - start) : 0;
}

/* The head that was cut short is now whole. */
static int parse_partial(Framer *framer, int64_t inbox_bytes) {
    PyObject *whole = framer->partial, *view = PyMemoryView_FromObject(whole);
    PyObject *next = view ? PyByteArray_FromStringAndSize(NULL, 0) : NULL;
    if (!next) return Py_XDECREF(view), -1;
    framer->partial = next;
    int failed = parse(framer, view, PyByteArray_AsString(whole), PyByteArray_Size(whole), inbox_bytes);
    Py_DECREF(view);
    Py_DECREF(whole);
    return failed;
}

static int read_frames(Framer *framer, const Py_buffer *inbox) {
    ssize_t count = recv(framer->socket, inbox->buf, Py_MIN(framer->read_bytes, inbox->len), 0);
    if (count < 0) return errno == EAGAIN || errno == EINTR ? 0 : (PyErr_SetFromErrno(PyExc_OSError), -1);
    if (!count) return PyErr_SetString(PyExc_ConnectionError, "connection closed"), -1;
    framer->received += count;
    if (!PyByteArray_Size(framer->partial)) return parse(framer, framer->inbox, inbox->buf, count, inbox->len);
    if (keep_partial(framer, inbox->buf, count)) return -1;
    return PyByteArray_Size(framer->partial) < framer->wanted_bytes ? 0 : parse_partial(framer, inbox->len);
}

static PyObject *report_error(Framer *framer) {
    PyObject *type, *error, *traceback;
    PyErr_Fetch(&type, &error, &traceback);
    PyErr_NormalizeException(&type, &error, &traceback);
    if (traceback) PyException_SetTraceback(error, traceback);
    Py_XDECREF(type);
    Py_XDECREF(traceback);
    return PyObject_CallMethod((PyObject *)framer, "_on_error", "N", error);
}

static PyObject *framer_on_events(Framer *framer, PyObject *events) {
    if (framer->closed) Py_RETURN_NONE;
    int failed;
    Py_buffer inbox;
    if (PyLong_AsLong(events) != EPOLLIN) { /* epoll adds only errors and hang-ups */
        failed = call_failed(PyObject_CallMethod((PyObject *)framer, "_on_broken", NULL));
    } else if (framer->takes_slices) {
        failed = call_failed(PyObject_CallMethod((PyObject *)framer, "_on_slices", NULL));
    } else if (!(failed = PyObject_GetBuffer(framer->inbox, &inbox, PyBUF_WRITABLE))) {
        failed = read_frames(framer, &inbox);
        PyBuffer_Release(&inbox);
    }
    return failed ? report_error(framer) : Py_NewRef(Py_None);
}

/* The type */

static PyObject *framer_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Framer *framer = (Framer *)PyType_GenericAlloc(type, 0);
    if (!framer) return NULL;
    framer->sizes = Py_NewRef(no_sizes);
    framer->tagged_head_bytes = -1;
    framer->closed = 1; /* until `__init__` */
    if (!(framer->partial = PyByteArray_FromStringAndSize(NULL, 0))) Py_CLEAR(framer);
    return (PyObject *)framer;
}

static int framer_init(Framer *framer, PyObject *args, PyObject *keywords) {
    PyObject *before_sleep, *inbox, *transfers;
    if (framer->inbox) return PyErr_SetString(PyExc_ValueError, "it has a socket already"), -1;
    if (!PyArg_ParseTuple(args, "iO!OO", &framer->socket, &PyList_Type, &before_sleep, &inbox, &transfers))
        return -1;
    framer->before_sleep = Py_NewRef(before_sleep);
    framer->inbox = Py_NewRef(inbox);
    framer->transfers = Py_NewRef(transfers);
    framer->read_bytes = HEAD_READ_BYTES;
    framer->closed = 0;
    return 0;
}

static int framer_traverse(Framer *framer, visitproc visit, void *arg) {
    Py_VISIT(Py_TYPE((PyObject *)framer));
    Py_VISIT(framer->handler);
    Py_VISIT(framer->before_sleep);
    Py_VISIT(framer->transfers);
    return 0;
}

static int framer_clear(Framer *framer) {
    Py_CLEAR(framer->handler);
    return 0;
}

static void framer_free(Framer *framer) {
    PyTypeObject *type = Py_TYPE((PyObject *)framer);
    PyObject_GC_UnTrack(framer);
    Py_XDECREF(framer->handler);
    Py_XDECREF(framer->before_sleep);
    Py_XDECREF(framer->inbox);
    Py_XDECREF(framer->transfers);
    Py_XDECREF(framer->partial);
    Py_XDECREF(framer->sizes);
    Py_XDECREF(framer->sent_hash);
    Py_XDECREF(framer->received_hash);
    Py_XDECREF(framer->sent_tag_key);
    Py_XDECREF(framer->received_tag_key);
    free(framer->arriving_tag);
    empty(framer), free(framer->unsent);
    PyObject_GC_Del(framer);
    Py_DECREF(type);
}

static PyObject *imported(const char *module_name, const char *name) {
    PyObject *module = PyImport_ImportModule(module_name);
    PyObject *found = module ? PyObject_GetAttrString(module, name) : NULL;
    Py_XDECREF(module);
    return found;
}

int framer_prepare(PyObject *module) {
    protocol_error = PyErr_NewExceptionWithDoc(
        "kvpact.net._pump.ProtocolError", "The other side broke the protocol.", NULL, NULL);
    int ready = protocol_error && (array_type = imported("array", "array"))
                && (no_sums = PyObject_CallFunction(array_type, "C", 'Q'))
                && (no_sizes = PyObject_CallFunction(array_type, "C", 'I'))
                && (on_frame_name = PyUnicode_InternFromString("on_frame"))
                && (update_name = PyUnicode_InternFromString("update"))
                && (digest_name = PyUnicode_InternFromString("digest"))
                && (flush_name = PyUnicode_InternFromString("flush"))
                && (receive_name = PyUnicode_InternFromString("_receive"))
                && (send_slices_name = PyUnicode_InternFromString("_send_slices"))
                && (flush_behind_name = PyUnicode_InternFromString("_flush_behind"));
    return ready ? PyModule_AddObjectRef(module, "ProtocolError", protocol_error) : -1;
}

static PyMethodDef methods[] = {
    {"send", (PyCFunction)(void (*)(void))framer_send, METH_FASTCALL},
    {"flush", (PyCFunction)framer_flush, METH_NOARGS},
    {"_queue_head", (PyCFunction)framer_queue_head, METH_VARARGS},
    {"_queue_slices", (PyCFunction)framer_queue_slices, METH_VARARGS},
    {"_pass_tag", (PyCFunction)framer_pass_tag, METH_O},
    {"_take_unsent", (PyCFunction)framer_take_unsent, METH_NOARGS},
    {"_on_events", (PyCFunction)framer_on_events, METH_O},
    {0}};
static PyMemberDef members[] = {
    {"handler", T_OBJECT_EX, offsetof(Framer, handler)},
    {"sent_hash", T_OBJECT_EX, offsetof(Framer, sent_hash)},
    {"received_hash", T_OBJECT_EX, offsetof(Framer, received_hash)},
    {"sent_tag_key", T_OBJECT_EX, offsetof(Framer, sent_tag_key)},
    {"received_tag_key", T_OBJECT_EX, offsetof(Framer, received_tag_key)},
    {"_has_wrong_tag", T_BOOL, offsetof(Framer, has_wrong_tag), READONLY},
    {"sizes", T_OBJECT_EX, offsetof(Framer, sizes), READONLY},
    {"max_message", T_LONGLONG, offsetof(Framer, max_message)},
    {"closed", T_BOOL, offsetof(Framer, closed)},
    {"written", T_LONGLONG, offsetof(Framer, written)},
    {"_sent", T_LONGLONG, offsetof(Framer, sent)},
    {"_received", T_LONGLONG, offsetof(Framer, received)},
    {"_partial", T_OBJECT_EX, offsetof(Framer, partial), READONLY},
    {"_takes_slices", T_BOOL, offsetof(Framer, takes_slices)},
    {0}};
static PyType_Slot slots[] = {
    {Py_tp_new, framer_new}, {Py_tp_init, framer_init}, {Py_tp_traverse, framer_traverse},
    {Py_tp_clear, framer_clear}, {Py_tp_dealloc, framer_free}, {Py_tp_methods, methods},
    {Py_tp_members, members}, {0}};
PyType_Spec framer_spec = {
    "kvpact.net._pump.Framer", sizeof(Framer), 0, Py_TPFLAGS_BASETYPE | Py_TPFLAGS_HAVE_GC, slots};
