/* Packs a call's keys and slots, and claims the slots. In Python these passes took most of the
 * millisecond that a submit of 4,096 keys may take. _pack.pyi describes the interface. */

#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <endian.h>
#include <stdint.h>
#include <string.h>

#define CACHE_LINE_BYTES 64
#define MAX_KEYS 4096
#define MAX_KEY_BYTES 64
#define MAX_COPIED_BYTES (2 * MAX_KEY_BYTES) /* which a key with a header fits */
#define KEYS_AHEAD 8

/* As in forms.py. The caller's own bytes follow it. */
#define MARK "kvpact placed key 1"
enum { OF_PLAIN = 1, OF_TENANT = 2 }; /* bits of the form */
typedef struct {
    char mark[sizeof MARK - 1], form, stamp[8], tenant[12], visit[4], generation[16], place[4];
} Header;
_Static_assert(sizeof(Header) == MAX_KEY_BYTES, "a key with a header is longer than any plain one");
#define DIFFER(one, other, part) memcmp((one)->part, (other)->part, sizeof (one)->part)
#define STAMP_BYTES 8
#define HIT 3 /* the highest positive code, as in codes.py */

/* One pass, since the keys are seldom in a cache. The GIL guards the buffers. */
static PyObject *pack_keys(PyObject *module, PyObject *args) {
    static PyObject *items[MAX_KEYS + KEYS_AHEAD];
    static char lengths[MAX_KEYS], joined[MAX_KEYS * MAX_KEY_BYTES];
    static uint32_t runs[MAX_KEYS][2]; /* a place and a count */
    static uint64_t stamps[MAX_KEYS];
    static char origin[MAX_KEYS * 4 + 16]; /* each change of the visit, and then the generation */
    PyObject *keys;
    const char *copy = NULL, *copy_lengths = NULL;
    Py_ssize_t copy_bytes = 0, count = 0, total = 0, placed = 0, run_count = 0, run_start = 0;
    if (!PyArg_ParseTuple(args, "O!|y#y#", &PyTuple_Type, &keys, &copy_lengths, &count, &copy,
                          &copy_bytes))
        return NULL;
    if (!copy) count = PyTuple_Size(keys);
    const Header *last = NULL;
    Py_ssize_t origin_bytes = 0, headed = 0;
    int one_generation = 1, one_tenant = 1;
    uint64_t any_stamp = 0;
    if (count > MAX_KEYS) Py_RETURN_NONE;
    for (Py_ssize_t i = 0; i < count && !copy; i++) items[i] = PyTuple_GetItem(keys, i);
    for (Py_ssize_t i = 0; i < count; i++) {
        const char *data = copy;
        Py_ssize_t size;
        if (copy) {
            size = (unsigned char)copy_lengths[i];
            if ((copy_bytes -= size) < 0) Py_RETURN_NONE;
            copy += size;
        } else {
            for (int line = 0; line < 3; line++)
                __builtin_prefetch((const char *)items[i + KEYS_AHEAD] + line * CACHE_LINE_BYTES);
            data = PyBytes_CheckExact(items[i]) ? PyBytes_AsString(items[i]) : NULL;
            size = data ? Py_SIZE(items[i]) : 0;
        }
        if (size < 1 || size > MAX_COPIED_BYTES) Py_RETURN_NONE;
        const Header *header = size > MAX_KEY_BYTES ? (const Header *)data : NULL;
        if (header) data += sizeof *header, size -= sizeof *header;
        /* An inlined copy of a length that is known to be short is slower than the library's. */
        volatile size_t bytes = size;
        memcpy(joined + total, data, bytes);
        total += lengths[i] = size;
        stamps[i] = 0;
        if (!header) continue;
        if (memcmp(header->mark, MARK, sizeof header->mark)) Py_RETURN_NONE;
        if (header->form & ~(OF_PLAIN | OF_TENANT)) Py_RETURN_NONE;
        headed++;
        memcpy(&stamps[i], header->stamp, STAMP_BYTES);
        any_stamp |= stamps[i];
        if (last && DIFFER(header, last, generation)) one_generation = 0;
        if (last && (header->form | last->form) & OF_TENANT)
            one_tenant &= header->form & last->form & OF_TENANT && !DIFFER(header, last, tenant);
        if (!(header->form & OF_PLAIN)) {
            if (!placed || DIFFER(header, last, visit)) {
                memcpy(origin + origin_bytes, header->visit, sizeof header->visit);
                origin_bytes += sizeof header->visit;
            }
            if (!placed++ || DIFFER(header, last, place)) {
                memcpy(runs[run_count++], header->place, sizeof header->place);
                run_start = i;
            }
            runs[run_count - 1][1] = htole32(i + 1 - run_start);
        }
        last = header;
    }
    if (placed && placed < count) Py_RETURN_NONE;
    if (last) memcpy(origin + origin_bytes, last->generation, sizeof last->generation);
    origin_bytes = one_generation ? origin_bytes + sizeof last->generation : 0;
    Py_ssize_t tenant_bytes = last && last->form & OF_TENANT ? sizeof last->tenant : 0;
    return Py_BuildValue(
        "y#y#y#y#y#y#n", lengths, count, joined, total,
        (char *)runs, run_count * (Py_ssize_t)sizeof *runs,
        last ? origin : NULL, origin_bytes,
        (char *)stamps, any_stamp ? count * STAMP_BYTES : 0,
        !one_tenant ? NULL : last ? last->tenant : "", tenant_bytes, headed);
}

/* The key's size. 0 for what is no key or is too long, and -1 with an error set. It runs no Python
 * code, not even a subclass's, since another thread could then get at `to`. */
static Py_ssize_t copy_key(PyObject *key, char *to) {
    Py_buffer view;
    if (!PyMemoryView_Check(key)) {
        int is_array = PyByteArray_Check(key);
        if (!(is_array || PyBytes_Check(key)) || Py_SIZE(key) > MAX_COPIED_BYTES) return 0;
        volatile size_t bytes = Py_SIZE(key); /* as in `pack_keys` */
        memcpy(to, is_array ? PyByteArray_AsString(key) : PyBytes_AsString(key), bytes);
        return bytes;
    }
    if (PyObject_GetBuffer(key, &view, PyBUF_FULL_RO)) return -1;
    Py_ssize_t size = view.len <= MAX_COPIED_BYTES ? view.len : 0;
    volatile size_t bytes = size;
    if (view.ndim == 1 && view.strides[0] == view.itemsize && !view.suboffsets)
        memcpy(to, view.buf, bytes);
    else if (size && PyBuffer_ToContiguous(to, &view, size, 'C'))
        size = -1;
    PyBuffer_Release(&view);
    return size;
}

static PyObject *copy_keys(PyObject *module, PyObject *keys) {
    static char lengths[MAX_KEYS], joined[MAX_KEYS * MAX_COPIED_BYTES];
    Py_ssize_t count = PyTuple_Size(keys), total = 0, longest = 0;
    if (count < 0) return NULL;
    if (count > MAX_KEYS) Py_RETURN_NONE;
    for (Py_ssize_t i = 0; i < count; i++) {
        const char *ahead = i + KEYS_AHEAD < count ? (char *)PyTuple_GetItem(keys, i + KEYS_AHEAD) : 0;
        for (int line = 0; ahead && line < 3; line++)
            __builtin_prefetch(ahead + line * CACHE_LINE_BYTES);
        Py_ssize_t size = copy_key(PyTuple_GetItem(keys, i), joined + total);
        if (size < 0) return NULL;
        if (!size) Py_RETURN_NONE;
        lengths[i] = size, total += size;
        if (size > longest) longest = size;
    }
    return Py_BuildValue("y#y#n", lengths, count, joined, total, longest);
}

/* They were last touched when their call was submitted, so they have left the caches. */
static void prefetch_keys(PyObject *keys) {
    for (Py_ssize_t i = 0, count = PyTuple_Size(keys); i < count; i++) {
        const char *key = (const char *)PyTuple_GetItem(keys, i);
        __builtin_prefetch(key), __builtin_prefetch(key + CACHE_LINE_BYTES);
    }
}

/* `key` with a header: its own if it has one, and otherwise `header`. */
static PyObject *headed_key(PyObject *key, const char *header, const char *stamp) {
    char *data;
    Py_ssize_t size;
    if (PyBytes_AsStringAndSize(key, &data, &size)) return NULL;
    if (size > MAX_KEY_BYTES) header = data, data += sizeof(Header), size -= sizeof(Header);
    PyObject *made = PyBytes_FromStringAndSize(NULL, sizeof(Header) + size);
    if (!made) return NULL;
    Header *to = (Header *)PyBytes_AsString(made);
    memcpy(to, header, sizeof *to), memcpy(to + 1, data, size);
    if (stamp) memcpy(to->stamp, stamp, STAMP_BYTES);
    return made;
}

static PyObject *make_keys(PyObject *module, PyObject *args) {
    PyObject *keys, *made;
    const char *header, *stamps, *codes = NULL;
    Py_ssize_t header_bytes, stamp_bytes, code_count = 0;
    if (!PyArg_ParseTuple(args, "y#O!y#|y#", &header, &header_bytes, &PyTuple_Type, &keys, &stamps,
                          &stamp_bytes, &codes, &code_count))
        return NULL;
    Py_ssize_t count = PyTuple_Size(keys);
    if (header_bytes != sizeof(Header) || (codes && code_count != count))
        return PyErr_Format(PyExc_ValueError, "no whole header, or not one code for each key");
    if (!(made = PyTuple_New(count))) return NULL;
    prefetch_keys(keys);
    for (Py_ssize_t i = 0; i < count; i++) {
        const char *stamp = i < stamp_bytes / STAMP_BYTES ? stamps + i * STAMP_BYTES : NULL;
        PyObject *key = codes && (codes[i] > HIT || !stamp)
                            ? Py_NewRef(Py_None)
                            : headed_key(PyTuple_GetItem(keys, i), header, stamp);
        if (!key) return Py_DECREF(made), NULL;
        PyTuple_SetItem(made, i, key);
    }
    return made;
}

static PyObject *pack_slots(PyObject *module, PyObject *args) {
    PyObject *slots, *packed;
    unsigned int limit;
    if (!PyArg_ParseTuple(args, "O!I", &PyTuple_Type, &slots, &limit)) return NULL;
    Py_ssize_t count = PyTuple_Size(slots);
    if (!(packed = PyBytes_FromStringAndSize(NULL, count * sizeof(uint32_t)))) return NULL;
    char *to = PyBytes_AsString(packed);
    for (Py_ssize_t i = 0; i < count; i++) {
        PyObject *item = PyTuple_GetItem(slots, i);
        int overflow;
        long long slot = PyLong_CheckExact(item) ? PyLong_AsLongLongAndOverflow(item, &overflow) : -1;
        if (slot < 0 || slot >= limit) {
            Py_DECREF(packed);
            Py_RETURN_NONE;
        }
        memcpy(to + i * sizeof(uint32_t), &(uint32_t){slot}, sizeof(uint32_t));
    }
    return packed;
}

static PyObject *count_users(PyObject *module, PyObject *args) {
    Py_buffer users;
    const char *slots;
    Py_ssize_t bytes, done = 0;
    int change, taking;
    if (!PyArg_ParseTuple(args, "w*y#ip", &users, &slots, &bytes, &change, &taking)) return NULL;
    int *counts = users.buf;
    for (uint32_t slot; done < bytes / (Py_ssize_t)sizeof slot; done++) {
        memcpy(&slot, slots + done * sizeof slot, sizeof slot);
        if (slot >= users.len / sizeof(int)) break;
        if (taking && (change < 0 ? counts[slot] != 0 : counts[slot] < 0)) break;
        counts[slot] += change;
    }
    PyBuffer_Release(&users);
    return PyLong_FromSsize_t(done);
}

static PyObject *first_in_use(PyObject *module, PyObject *args) {
    Py_buffer users;
    const char *slots;
    Py_ssize_t bytes;
    int reload;
    if (!PyArg_ParseTuple(args, "y*y#p", &users, &slots, &bytes, &reload)) return NULL;
    const int *counts = users.buf;
    long long found = -1;
    uint32_t slot;
    for (size_t at = 0; found < 0 && at + sizeof slot <= (size_t)bytes; at += sizeof slot) {
        memcpy(&slot, slots + at, sizeof slot);
        if (slot < users.len / sizeof(int) && (reload ? counts[slot] != 0 : counts[slot] < 0))
            found = slot;
    }
    PyBuffer_Release(&users);
    return PyLong_FromLongLong(found);
}

static PyMethodDef functions[] = {
    {"pack_keys", pack_keys, METH_VARARGS}, {"pack_slots", pack_slots, METH_VARARGS},
    {"make_keys", make_keys, METH_VARARGS}, {"count_users", count_users, METH_VARARGS},
    {"first_in_use", first_in_use, METH_VARARGS},
    {"copy_keys", copy_keys, METH_O}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "kvpact.client._pack", NULL, -1, functions};

PyMODINIT_FUNC PyInit__pack(void) { return PyModule_Create(&definition); }
