/* The module's functions: what a `Transfer` does on the way, for bytes that are at hand. */

#include "pump.h"

#define UNLOCKED_BYTES (256 << 10) /* from here on, hashing lets other Python threads run */

static PyObject *gather(PyObject *module, PyObject *args) {
    Extents extents = {0};
    PyObject *memory, *description, *data = NULL;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(args, "OOn", &memory, &description, &size)) return NULL;
    if (!extents_open(&extents, memory, description, READ)) data = PyBytes_FromStringAndSize(NULL, size);
    if (data && extents_copy(&extents, PyBytes_AsString(data), size, 0)) Py_CLEAR(data);
    extents_close(&extents);
    return data;
}

static PyObject *scatter(PyObject *module, PyObject *args) {
    Extents extents = {0};
    Py_buffer data;
    PyObject *memory, *description;
    if (!PyArg_ParseTuple(args, "OOy*", &memory, &description, &data)) return NULL;
    int failed = extents_open(&extents, memory, description, WRITE_OR_DISCARD)
                 || extents_copy(&extents, data.buf, data.len, 1);
    extents_close(&extents);
    PyBuffer_Release(&data);
    return failed ? NULL : Py_NewRef(Py_None);
}

static PyObject *mix_checksums(PyObject *module, PyObject *args) {
    Extents extents = {0};
    Mixer mixer = {0};
    PyObject *memory, *description;
    long long slice_bytes;
    if (!PyArg_ParseTuple(args, "OOLw*", &memory, &description, &slice_bytes, &mixer.sums))
        return NULL;
    mixer.slice_bytes = slice_bytes;
    int failed = extents_open(&extents, memory, description, READ) || mixer_open(&mixer, &extents);
    if (!failed) {
        PyThreadState *thread = extents.size < UNLOCKED_BYTES ? NULL : PyEval_SaveThread();
        mix_up_to(&mixer, &extents, extents.size, 0);
        if (thread) PyEval_RestoreThread(thread);
    }
    extents_close(&extents);
    mixer_close(&mixer);
    return failed ? NULL : Py_NewRef(Py_None);
}

static PyObject *mix_stored_checksums(PyObject *module, PyObject *args) {
    Extents extents = {0};
    Mixer mixer = {0};
    Py_buffer sizes;
    PyObject *memory, *description;
    long long slice_bytes;
    if (!PyArg_ParseTuple(args, "OOLw*y*", &memory, &description, &slice_bytes, &mixer.sums, &sizes))
        return NULL;
    mixer.slice_bytes = slice_bytes;
    int failed = extents_open(&extents, memory, description, READ);
    if (!failed && stored_bytes(&sizes, &mixer) != extents.size)
        failed = fail("the sizes do not fit the slices");
    if (!failed && !(mixer.partial = checksum_new())) failed = !PyErr_NoMemory();
    if (!failed) mix_stored(&mixer, &extents, &sizes);
    extents_close(&extents);
    mixer_close(&mixer);
    PyBuffer_Release(&sizes);
    return failed ? NULL : Py_NewRef(Py_None);
}

static PyObject *number_type(PyObject *module, PyObject *args) {
    Extents extents = {0};
    PyObject *memory, *description;
    long long slice_bytes;
    if (!PyArg_ParseTuple(args, "OOL", &memory, &description, &slice_bytes)) return NULL;
    int failed = extents_open(&extents, memory, description, READ);
    if (!failed && (slice_bytes <= 0 || extents.size % slice_bytes))
        failed = fail("the extents are not whole slices");
    NumberType type = failed ? PLAIN : guess_number_type(&extents, slice_bytes);
    extents_close(&extents);
    return failed ? NULL : PyLong_FromLong(type);
}

static PyObject *encode(PyObject *module, PyObject *args) {
    Extents extents = {0};
    Mixer mixer = {0};
    PyObject *memory, *description, *result = NULL;
    long long slice_bytes;
    int type;
    if (!PyArg_ParseTuple(args, "OOLw*i", &memory, &description, &slice_bytes, &mixer.sums, &type))
        return NULL;
    mixer.slice_bytes = slice_bytes;
    if (!extents_open(&extents, memory, description, READ) && !mixer_open(&mixer, &extents)) {
        Py_ssize_t sizes_bytes = mixer.sums.len / 8 * 4;
        char *sizes = malloc(sizes_bytes + encoding_room(extents.size));
        Py_ssize_t size = sizes ? encode_slices(type, &extents, &mixer, sizes, sizes + sizes_bytes) : 0;
        result = sizes ? Py_BuildValue("y#y#", sizes, sizes_bytes, sizes + sizes_bytes, size) : PyErr_NoMemory();
        free(sizes);
    }
    extents_close(&extents);
    mixer_close(&mixer);
    return result;
}

static PyObject *decode(PyObject *module, PyObject *args) {
    Extents extents = {0};
    Mixer mixer = {0};
    Py_buffer sizes, data;
    PyObject *memory, *description;
    long long slice_bytes;
    if (!PyArg_ParseTuple(args, "OOLw*y*y*", &memory, &description, &slice_bytes, &mixer.sums,
                          &sizes, &data))
        return NULL;
    mixer.slice_bytes = slice_bytes;
    int failed = extents_open(&extents, memory, description, WRITE) || mixer_open(&mixer, &extents);
    if (!failed && stored_bytes(&sizes, &mixer) < data.len)
        failed = fail("the sizes do not fit the slices");
    Decoder *decoder = failed ? NULL : decoder_new(&extents, &mixer, &sizes);
    if (!(failed = !decoder)) decoder_feed(decoder, data.buf, data.len);
    free(decoder);
    extents_close(&extents);
    mixer_close(&mixer);
    PyBuffer_Release(&sizes);
    PyBuffer_Release(&data);
    return failed ? NULL : Py_NewRef(Py_None);
}

static PyObject *tag_of(PyObject *module, PyObject *args) {
    Extents extents = {0};
    PyObject *memory, *description, *value = NULL;
    const char *key, *nonce;
    Py_ssize_t key_bytes, nonce_bytes;
    if (!PyArg_ParseTuple(args, "OOy#y#", &memory, &description, &key, &key_bytes, &nonce, &nonce_bytes))
        return NULL;
    if (key_bytes != TAG_BYTES || nonce_bytes != TAG_BYTES) return fail("a key and a nonce have 16 bytes"), NULL;
    Tag *tag = extents_open(&extents, memory, description, READ) ? NULL : tag_new(key, nonce, 0);
    if (tag) {
        PyThreadState *thread = extents.size < UNLOCKED_BYTES ? NULL : PyEval_SaveThread();
        tag_up_to(tag, &(Cursor){0}, &extents, extents.size);
        if (thread) PyEval_RestoreThread(thread);
        value = PyBytes_FromStringAndSize(tag_value(tag, NULL, 0), TAG_BYTES);
    }
    free(tag);
    extents_close(&extents);
    return value;
}

/* `source` is that of the cipher. */
static PyObject *encrypt_all(Cipher *cipher, Extents *source, Py_ssize_t count, NumberType type) {
    Py_ssize_t sizes_bytes = type ? 4 * count : 0;
    char *sizes = malloc(sizes_bytes ? sizes_bytes + encoding_room(source->size) : 1);
    if (!sizes) return PyErr_NoMemory();
    if (sizes_bytes) {
        source->size = encryptor_encode(cipher, type, sizes, sizes + sizes_bytes);
        source->items[0] = (Extent){sizes + sizes_bytes, source->size}, source->count = 1;
    }
    int64_t size = cipher_stored_bytes(cipher);
    PyObject *data = PyBytes_FromStringAndSize(NULL, size), *result = NULL;
    if (data) {
        char *to = PyBytes_AsString(data);
        PyThreadState *thread = size < UNLOCKED_BYTES ? NULL : PyEval_SaveThread();
        encryptor_fill(cipher, to, size);
        if (thread) PyEval_RestoreThread(thread);
        result = Py_BuildValue("y#N", sizes, sizes_bytes, data);
    }
    free(sizes);
    return result;
}

static PyObject *encrypt_slices(PyObject *module, PyObject *args) {
    Extents extents = {0};
    Mixer mixer = {0};
    PyObject *memory, *description, *binding;
    long long slice_bytes;
    int type;
    if (!PyArg_ParseTuple(args, "OOLw*iO", &memory, &description, &slice_bytes, &mixer.sums, &type, &binding))
        return NULL;
    mixer.slice_bytes = slice_bytes;
    int failed = extents_open(&extents, memory, description, READ) || mixer_open(&mixer, &extents);
    Cipher *cipher = failed ? NULL : encryptor_new(binding, &extents, &mixer);
    PyObject *result = cipher ? encrypt_all(cipher, &extents, mixer.sums.len / 8, type) : NULL;
    cipher_free(cipher);
    extents_close(&extents);
    mixer_close(&mixer);
    return result;
}

static PyObject *decrypt_slices(PyObject *module, PyObject *args) {
    Extents extents = {0};
    Mixer mixer = {0};
    Py_buffer sizes, data;
    PyObject *memory, *description, *binding;
    long long slice_bytes;
    if (!PyArg_ParseTuple(args, "OOLw*y*y*O", &memory, &description, &slice_bytes, &mixer.sums, &sizes,
                          &data, &binding))
        return NULL;
    mixer.slice_bytes = slice_bytes;
    int failed = extents_open(&extents, memory, description, WRITE) || mixer_open(&mixer, &extents);
    Cipher *cipher = failed ? NULL : decryptor_new(binding, &extents, &mixer, &sizes);
    if (!(failed = !cipher)) {
        PyThreadState *thread = data.len < UNLOCKED_BYTES ? NULL : PyEval_SaveThread();
        decryptor_feed(cipher, data.buf, data.len);
        if (thread) PyEval_RestoreThread(thread);
    }
    cipher_free(cipher);
    extents_close(&extents);
    mixer_close(&mixer);
    PyBuffer_Release(&sizes);
    PyBuffer_Release(&data);
    return failed ? NULL : Py_NewRef(Py_None);
}

static PyObject *use_coder(PyObject *module, PyObject *args) {
    const char *name;
    return PyArg_ParseTuple(args, "z", &name) ? Py_BuildValue("z", choose_coder(name)) : NULL;
}

static PyObject *trim_scratch(PyObject *module, PyObject *unused) { return PyBool_FromLong(scratch_trim()); }

PyMethodDef module_functions[] = {
    {"decode", decode, METH_VARARGS},
    {"encode", encode, METH_VARARGS},
    {"decrypt", decrypt_slices, METH_VARARGS},
    {"encrypt", encrypt_slices, METH_VARARGS},
    {"tag_of", tag_of, METH_VARARGS},
    {"mix_stored_checksums", mix_stored_checksums, METH_VARARGS},
    {"number_type", number_type, METH_VARARGS},
    {"trim_scratch", trim_scratch, METH_NOARGS},
    {"use_coder", use_coder, METH_VARARGS},
    {"gather", gather, METH_VARARGS},
    {"scatter", scatter, METH_VARARGS},
    {"mix_checksums", mix_checksums, METH_VARARGS},
    {0},
};
