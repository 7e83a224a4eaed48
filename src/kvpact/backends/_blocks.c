/* What an executor works out for each block of a call: its id, and the salt of its checksum.
 * _blocks.pyi describes the interface.
 *
 * hashlib takes three calls and two objects for a key, which cost six times what BLAKE2b does. A
 * scope and a key always fit one of its 128-byte blocks, so only that case of RFC 7693 is here. */

#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <endian.h>
#include <stdint.h>
#include <string.h>

#define ID_BYTES 16
#define PLACE_BYTES 4
#define RUN_BYTES 8 /* a place and a count */
#define INPUT_BYTES 128

static const uint64_t IV[8] = {
    0x6A09E667F3BCC908, 0xBB67AE8584CAA73B, 0x3C6EF372FE94F82B, 0xA54FF53A5F1D36F1,
    0x510E527FADE682D1, 0x9B05688C2B3E6C1F, 0x1F83D9ABFB41BD6B, 0x5BE0CD19137E2179};
static const uint8_t SIGMA[10][16] = {
    {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15},
    {14, 10, 4, 8, 9, 15, 13, 6, 1, 12, 0, 2, 11, 7, 5, 3},
    {11, 8, 12, 0, 5, 2, 15, 13, 10, 14, 3, 6, 7, 1, 9, 4},
    {7, 9, 3, 1, 13, 12, 11, 14, 2, 6, 5, 10, 4, 0, 15, 8},
    {9, 0, 5, 7, 2, 4, 10, 15, 14, 1, 11, 12, 6, 8, 3, 13},
    {2, 12, 6, 10, 0, 11, 8, 3, 4, 13, 7, 5, 15, 14, 1, 9},
    {12, 5, 1, 15, 14, 13, 4, 10, 0, 7, 6, 3, 9, 2, 8, 11},
    {13, 11, 7, 14, 12, 1, 3, 9, 5, 0, 15, 4, 8, 6, 2, 10},
    {6, 15, 14, 9, 11, 3, 0, 8, 12, 2, 13, 7, 1, 4, 10, 5},
    {10, 2, 8, 4, 7, 6, 1, 5, 15, 11, 9, 14, 3, 12, 13, 0}};

#define ROTATE(x, bits) ((x) >> (bits) | (x) << (64 - (bits)))
#define HALF(a, b, c, d, word, first, second)                   \
    v[a] += v[b] + (word), v[d] = ROTATE(v[d] ^ v[a], first), \
    v[c] += v[d], v[b] = ROTATE(v[b] ^ v[c], second)
#define MIX(a, b, c, d, i)                                     \
    HALF(a, b, c, d, le64toh(input[order[2 * i]]), 32, 24), \
    HALF(a, b, c, d, le64toh(input[order[2 * i + 1]]), 16, 63)

/* BLAKE2b of the first `length` bytes of `input`, whose others are 0, with `size` <= 16. */
static void blake2b(const uint64_t input[16], size_t length, char *digest, size_t size) {
    uint64_t v[16], first = IV[0] ^ 0x01010000 ^ size;
    memcpy(v, IV, sizeof IV), memcpy(v + 8, IV, sizeof IV);
    v[0] = first, v[12] ^= length, v[14] = ~v[14];
#pragma GCC unroll 12
    for (int round = 0; round < 12; round++) {
        const uint8_t *order = SIGMA[round % 10];
        MIX(0, 4, 8, 12, 0), MIX(1, 5, 9, 13, 1), MIX(2, 6, 10, 14, 2), MIX(3, 7, 11, 15, 3);
        MIX(0, 5, 10, 15, 4), MIX(1, 6, 11, 12, 5), MIX(2, 7, 8, 13, 6), MIX(3, 4, 9, 14, 7);
    }
    uint64_t words[2] = {htole64(first ^ v[0] ^ v[8]), htole64(IV[1] ^ v[1] ^ v[9])};
    memcpy(digest, words, size);
}

static PyObject *fail(const char *message) { return PyErr_SetString(PyExc_ValueError, message), NULL; }

static uint32_t run_length(const char *run) {
    uint32_t count;
    memcpy(&count, run + PLACE_BYTES, sizeof count);
    return le32toh(count);
}

static PyObject *block_ids(PyObject *module, PyObject *args) {
    const char *scope, *keys, *runs;
    const unsigned char *lengths;
    Py_ssize_t scope_bytes, count, keys_bytes, runs_bytes, placed = 0;
    if (!PyArg_ParseTuple(args, "y#y#y#y#", &scope, &scope_bytes, &lengths, &count, &keys,
                          &keys_bytes, &runs, &runs_bytes))
        return NULL;
    for (Py_ssize_t i = 0; i < count; keys_bytes -= lengths[i++])
        if (scope_bytes + lengths[i] > INPUT_BYTES) return fail("a key is too long");
    for (Py_ssize_t at = 0; at + RUN_BYTES <= runs_bytes; at += RUN_BYTES)
        placed += run_length(runs + at);
    if (keys_bytes || (runs_bytes && placed != count)) return fail("the keys do not add up");
    PyObject *ids = PyBytes_FromStringAndSize(NULL, count * ID_BYTES);
    if (!ids) return NULL;
    char *id = PyBytes_AsString(ids);
    size_t skipped = runs_bytes ? PLACE_BYTES : 0;
    for (Py_ssize_t i = 0, in_run = 0; i < count; keys += lengths[i++], id += ID_BYTES, in_run++) {
        uint64_t input[16] = {0};
        memcpy(input, scope, scope_bytes), memcpy((char *)input + scope_bytes, keys, lengths[i]);
        blake2b(input, scope_bytes + lengths[i], id + skipped, ID_BYTES - skipped);
        if (!skipped) continue;
        while (in_run == run_length(runs)) runs += RUN_BYTES, in_run = 0;
        memcpy(id, runs, PLACE_BYTES);
    }
    return ids;
}

static PyObject *salts(PyObject *module, PyObject *args) {
    const char *ids;
    const unsigned char *ranks;
    Py_ssize_t ids_bytes, rank_count;
    Py_buffer stamps;
    if (!PyArg_ParseTuple(args, "y#y*y#", &ids, &ids_bytes, &stamps, &ranks, &rank_count)) return NULL;
    Py_ssize_t count = ids_bytes / ID_BYTES;
    PyObject *salted = stamps.len == count * 8 ? PyBytes_FromStringAndSize(NULL, count * rank_count * 8)
                                               : fail("each block needs one stamp");
    char *out = salted ? PyBytes_AsString(salted) : NULL;
    for (Py_ssize_t i = 0; out && i < count; i++) {
        uint64_t hash, stamp;
        memcpy(&hash, ids + i * ID_BYTES, 8), memcpy(&stamp, (char *)stamps.buf + i * 8, 8);
        for (Py_ssize_t at = 0; at < rank_count; at++, out += 8) {
            uint64_t salt = hash ^ stamp ^ (uint64_t)ranks[at] << 32;
            memcpy(out, &salt, 8);
        }
    }
    PyBuffer_Release(&stamps);
    return salted;
}

static PyObject *pick_ids(PyObject *module, PyObject *args) {
    const char *ids;
    Py_ssize_t ids_bytes;
    Py_buffer positions;
    if (!PyArg_ParseTuple(args, "y#y*", &ids, &ids_bytes, &positions)) return NULL;
    PyObject *picked = PyBytes_FromStringAndSize(NULL, positions.len / 2 * ID_BYTES);
    for (Py_ssize_t i = 0; picked && i < positions.len / 2; i++) {
        uint16_t position;
        memcpy(&position, (char *)positions.buf + i * 2, 2);
        if (position < ids_bytes / ID_BYTES)
            memcpy(PyBytes_AsString(picked) + i * ID_BYTES, ids + position * ID_BYTES, ID_BYTES);
        else {
            Py_DECREF(picked);
            picked = fail("a position beyond the ids");
        }
    }
    PyBuffer_Release(&positions);
    return picked;
}

static PyMethodDef functions[] = {
    {"block_ids", block_ids, METH_VARARGS},
    {"salts", salts, METH_VARARGS},
    {"pick_ids", pick_ids, METH_VARARGS},
    {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "kvpact.backends._blocks", NULL, -1, functions};

PyMODINIT_FUNC PyInit__blocks(void) { return PyModule_Create(&definition); }
