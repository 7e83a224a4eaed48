/* The passes over a whole ledger that must end before a resumed node can serve, and the chaining
 * of a record's cells. ledger.py describes the format. Nothing in a ledger is trusted here: every
 * number is checked before it is used to reach memory.
 */
#include "store.h"

#define XXH_INLINE_ALL
#include "../../../net/native/xxhash/xxhash.h"

#define CELL_BYTES 128
#define PIECE_BYTES 124
#define LAST UINT32_MAX
#define RECORD_BLOCKS 128
#define BODY_HEAD_BYTES 54
#define HAS_SIZES 1
#define HAS_TERMS 2
#define TERMS_BYTES 36
#define DOUBT_BYTES 24
#define EXTENT_BYTES 24 /* a block's start, and the offset and length of a part of it */
enum { UNMARKED, FIRST_COPY = 2, SECOND_COPY, FIRST_IN_DOUBT, SECOND_IN_DOUBT, DRAFT };

typedef struct {
    Py_buffer memory; /* the marks, and then the cells */
    char *data;       /* the last record that was read, in one piece */
    uint64_t *cells;  /* and its cells */
    size_t cell_count, room_cells;
} Reader;

typedef struct {
    size_t blocks, ranks, extents;
    uint64_t block_bytes, first_stamp, digest;
    double written_s;
    const char *shown, *ids, *starts, *scattered;
    const char *sizes; /* NULL if all slices are plain */
} Record;

static size_t cells_in(const Py_buffer *memory) { return memory->len / (1 + CELL_BYTES); }

static char *cell_at(const Py_buffer *memory, size_t cell) {
    return (char *)memory->buf + cells_in(memory) + cell * CELL_BYTES;
}

static uint64_t number_at(const char *at, size_t bytes) {
    uint64_t number = 0;
    memcpy(&number, at, bytes);
    return number;
}

static int is_shown(const Record *record, size_t block) {
    return record->shown[block / 8] >> block % 8 & 1;
}

static uint64_t stored_bytes(const Record *record, size_t block) {
    if (!record->sizes) return record->block_bytes;
    uint64_t total = 0;
    for (size_t rank = 0; rank < record->ranks; rank++)
        total += number_at(record->sizes + 4 * (block * record->ranks + rank), 4);
    return total;
}

static int damaged(void) { return fail("a record is damaged"); }

static void close_reader(Reader *reader) {
    PyBuffer_Release(&reader->memory);
    PyMem_Free(reader->data);
    PyMem_Free(reader->cells);
}

static int gather(Reader *reader, uint64_t cell) {
    size_t total = cells_in(&reader->memory);
    for (reader->cell_count = 0; !reader->cell_count || cell != LAST; reader->cell_count++) {
        if (cell >= total || reader->cell_count == total) return damaged();
        if (reader->cell_count == reader->room_cells) {
            size_t room = 2 * reader->room_cells + 16;
            char *data = PyMem_Realloc(reader->data, room * PIECE_BYTES);
            if (data) reader->data = data;
            uint64_t *cells = PyMem_Realloc(reader->cells, room * sizeof *cells);
            if (cells) reader->cells = cells;
            if (!data || !cells) return PyErr_NoMemory(), -1;
            reader->room_cells = room;
        }
        const char *at = cell_at(&reader->memory, cell);
        reader->cells[reader->cell_count] = cell;
        memcpy(reader->data + reader->cell_count * PIECE_BYTES, at + 4, PIECE_BYTES);
        cell = number_at(at, 4);
    }
    return 0;
}

/* Reads the record that begins in `cell`. Its `digest` is set only if `with_digest`. */
static int read_record(Reader *reader, uint64_t cell, Record *record, int with_digest) {
    if (gather(reader, cell)) return -1;
    const char *data = reader->data;
    size_t size = reader->cell_count * PIECE_BYTES, end;
    int mark = ((unsigned char *)reader->memory.buf)[cell];
    size_t blocks = (unsigned char)data[0], mask_bytes = (blocks + 7) / 8;
    if (mark < FIRST_COPY || mark > SECOND_IN_DOUBT || !blocks || blocks > RECORD_BLOCKS)
        return damaged();
    const char *body = data + 1 + 4 * mask_bytes;
    size_t ranks = number_at(body + 40, 1), flags = number_at(body + 41, 1);
    if (flags & ~(HAS_SIZES | HAS_TERMS)) return damaged();
    const char *ids = body + BODY_HEAD_BYTES + (flags & HAS_TERMS ? TERMS_BYTES : 0);
    size_t block_fields = ID_BYTES + 16 + (flags & HAS_SIZES ? 12 : 8) * ranks;
    *record = (Record){
        .blocks = blocks, .extents = number_at(body + 50, 4),
        .block_bytes = number_at(body + 32, 8),
        .shown = data + 1 + mark % 2 * 2 * mask_bytes,
        .ids = ids, .starts = ids + blocks * ID_BYTES, .scattered = ids + blocks * block_fields,
    };
    record->ranks = ranks;
    record->sizes = flags & HAS_SIZES ? record->scattered - 4 * blocks * ranks : NULL;
    end = ids - data + blocks * block_fields + EXTENT_BYTES * record->extents;
    int in_doubt = mark >= FIRST_IN_DOUBT;
    if (end + in_doubt * DOUBT_BYTES > size) return damaged();
    memcpy(&record->written_s, body + 42, 8);
    record->first_stamp = number_at(record->starts + 8 * blocks, 8);
    if (with_digest) {
        uint64_t seed = XXH3_64bits_withSeed(body, data + size - body, cell << 8 | blocks);
        record->digest = XXH3_64bits_withSeed(record->shown, 2 * mask_bytes, seed ^ in_doubt);
    }
    return 0;
}

typedef struct { double written_s; uint64_t first_stamp; uint32_t cell; } Found;

static int older_first(const void *one, const void *other) {
    const Found *a = one, *b = other;
    if (a->written_s != b->written_s) return a->written_s < b->written_s ? -1 : 1;
    if (a->first_stamp != b->first_stamp) return a->first_stamp < b->first_stamp ? -1 : 1;
    return a->cell < b->cell ? -1 : 1;
}

static int append_number(PyObject *list, size_t value) {
    PyObject *number = PyLong_FromSize_t(value);
    int failed = !number || PyList_Append(list, number);
    Py_XDECREF(number);
    return failed;
}

static PyObject *survey_records(PyObject *module, PyObject *args) {
    Reader reader = {0};
    Space *free_cells;
    if (!PyArg_ParseTuple(args, "y*O!", &reader.memory, space_type, &free_cells)) return NULL;
    const char *marks = reader.memory.buf;
    size_t total = cells_in(&reader.memory), marked = 0, count = 0, blocks = 0;
    for (size_t cell = 0; cell < total; cell++) marked += marks[cell] != UNMARKED;
    Found *found = PyMem_New(Found, marked + 1);
    PyObject *doubts = PyList_New(0), *drafts = PyList_New(0), *cells = NULL, *result = NULL;
    int failed = !doubts || !drafts || (!found && (PyErr_NoMemory(), 1));
    uint64_t digest = 0;
    for (size_t cell = 0; !failed && marked && cell < total; cell++) {
        Record record;
        int mark = marks[cell];
        if (mark == UNMARKED) continue;
        marked--;
        if (mark == DRAFT) {
            failed = append_number(drafts, cell);
            continue;
        }
        if ((failed = read_record(&reader, cell, &record, 1))) continue;
        for (size_t at = 0; !failed && at < reader.cell_count; at++)
            failed = space_occupy(free_cells, reader.cells[at], 1);
        digest ^= record.digest;
        if (mark >= FIRST_IN_DOUBT) {
            failed = failed || append_number(doubts, cell);
            continue;
        }
        for (size_t block = 0; block < record.blocks; block++) blocks += is_shown(&record, block);
        found[count++] = (Found){record.written_s, record.first_stamp, (uint32_t)cell};
    }
    space_refresh(free_cells);
    if (!failed && marked) failed = damaged();
    if (!failed && (cells = PyBytes_FromStringAndSize(NULL, 4 * count))) {
        qsort(found, count, sizeof *found, older_first);
        char *packed = PyBytes_AsString(cells);
        for (size_t at = 0; at < count; at++) memcpy(packed + 4 * at, &found[at].cell, 4);
        double oldest_s = count ? found[0].written_s : Py_HUGE_VAL;
        result = Py_BuildValue("KOndOO", digest, cells, (Py_ssize_t)blocks, oldest_s, doubts, drafts);
    }
    Py_XDECREF(cells);
    Py_XDECREF(doubts);
    Py_XDECREF(drafts);
    PyMem_Free(found);
    close_reader(&reader);
    return result;
}

/* Which record may show a block. A slot's low bits are the record's number plus one, and the
 * rest are bits of the id's hash. Collisions go to the next slot, and a free one is zero. */
typedef struct {
    uint32_t *slots, number_mask;
    size_t size, used;
} Hints;

static int open_hints(Hints *hints, const Py_buffer *memory, size_t records) {
    *hints = (Hints){memory->buf, 0, memory->len / 4, 0};
    if (!hints->size || hints->size > UINT32_MAX || records > UINT32_MAX)
        return fail("hints of a wrong size");
    while (hints->number_mask < records) hints->number_mask = hints->number_mask << 1 | 1;
    return 0;
}

static size_t hint_home(const Hints *hints, uint64_t hash) {
    return (hash >> 32) * hints->size >> 32;
}

static size_t next_hint(const Hints *hints, size_t at) { return at + 1 == hints->size ? 0 : at + 1; }

static int list_blocks(const Record *record, uint32_t number, Hints *hints, Space *space) {
    uint64_t hashes[RECORD_BLOCKS];
    for (size_t block = 0; block < record->blocks; block++) {
        hashes[block] = hash_of(record->ids + block * ID_BYTES);
        __builtin_prefetch(&hints->slots[hint_home(hints, hashes[block])], 1);
    }
    /* The scattered extents come in the order of their blocks. */
    const char *extent = record->scattered, *end = extent + record->extents * EXTENT_BYTES;
    for (size_t block = 0; block < record->blocks; block++) {
        uint64_t start = number_at(record->starts + 8 * block, 8);
        int shown = is_shown(record, block), whole = 1;
        for (; extent < end && number_at(extent, 8) == start; whole = 0) {
            extent += EXTENT_BYTES;
            if (shown && space_occupy(space, number_at(extent - 16, 8), number_at(extent - 8, 8)))
                return -1;
        }
        if (shown && whole && space_occupy(space, start, stored_bytes(record, block))) return -1;
    }
    for (size_t block = 0; block < record->blocks; block++) {
        if (!is_shown(record, block)) continue;
        if (++hints->used == hints->size) return damaged(); /* so a search always ends */
        size_t at = hint_home(hints, hashes[block]);
        while (hints->slots[at]) at = next_hint(hints, at);
        hints->slots[at] = ((uint32_t)hashes[block] & ~hints->number_mask) | (number + 1);
    }
    return 0;
}

static PyObject *list_records(PyObject *module, PyObject *args) {
    Reader reader = {0};
    Py_buffer cells, memory;
    Hints hints;
    Space *space;
    if (!PyArg_ParseTuple(args, "y*y*w*O!", &reader.memory, &cells, &memory, space_type, &space))
        return NULL;
    size_t records = cells.len / 4;
    int failed = open_hints(&hints, &memory, records);
    for (size_t number = 0; !failed && number < records; number++) {
        Record record;
        failed = read_record(&reader, number_at((char *)cells.buf + 4 * number, 4), &record, 0)
                 || list_blocks(&record, (uint32_t)number, &hints, space);
    }
    space_refresh(space);
    PyBuffer_Release(&cells);
    PyBuffer_Release(&memory);
    close_reader(&reader);
    return failed ? NULL : Py_NewRef(Py_None);
}

static PyObject *hinted_records(PyObject *module, PyObject *args) {
    Py_buffer memory, unread;
    PyObject *blocks;
    Hints hints;
    if (!PyArg_ParseTuple(args, "y*y*O!", &memory, &unread, &PyList_Type, &blocks)) return NULL;
    PyObject *numbers = open_hints(&hints, &memory, unread.len) ? NULL : PyList_New(0);
    for (Py_ssize_t block = 0; numbers && block < PyList_Size(blocks); block++) {
        const char *id = id_of(PyList_GetItem(blocks, block));
        if (!id) continue;
        uint64_t hash = hash_of(id);
        size_t at = hint_home(&hints, hash);
        for (; numbers && hints.slots[at]; at = next_hint(&hints, at)) {
            size_t number = (hints.slots[at] & hints.number_mask) - 1;
            if ((hints.slots[at] ^ (uint32_t)hash) & ~hints.number_mask) continue;
            if (number >= (size_t)unread.len || !((char *)unread.buf)[number]) continue;
            if (append_number(numbers, number)) Py_CLEAR(numbers);
        }
    }
    PyBuffer_Release(&memory);
    PyBuffer_Release(&unread);
    return numbers;
}

static PyObject *read_cells(PyObject *module, PyObject *args) {
    Reader reader = {0};
    unsigned long long cell;
    PyObject *result = NULL;
    if (!PyArg_ParseTuple(args, "y*K", &reader.memory, &cell)) return NULL;
    if (!gather(&reader, cell)) {
        Py_ssize_t count = reader.cell_count;
        result = Py_BuildValue("y#y#", reader.cells, 8 * count, reader.data, PIECE_BYTES * count);
    }
    close_reader(&reader);
    return result;
}

static PyObject *write_cells(PyObject *module, PyObject *args) {
    Py_buffer memory, cells, data;
    if (!PyArg_ParseTuple(args, "w*y*y*", &memory, &cells, &data)) return NULL;
    Py_ssize_t count = cells.len / 8;
    int failed = data.len != count * PIECE_BYTES && fail("the record does not fill its cells");
    for (Py_ssize_t at = 0; !failed && at < count; at++) {
        const char *number = (char *)cells.buf + 8 * at;
        uint64_t cell = number_at(number, 8);
        uint32_t following = at + 1 < count ? (uint32_t)number_at(number + 8, 8) : LAST;
        if ((failed = cell >= cells_in(&memory) && fail("a cell lies outside the ledger"))) break;
        memcpy(cell_at(&memory, cell), &following, 4);
        memcpy(cell_at(&memory, cell) + 4, (char *)data.buf + at * PIECE_BYTES, PIECE_BYTES);
    }
    PyBuffer_Release(&memory);
    PyBuffer_Release(&cells);
    PyBuffer_Release(&data);
    return failed ? NULL : Py_NewRef(Py_None);
}

PyMethodDef ledger_functions[] = {
    {"survey_records", survey_records, METH_VARARGS, NULL},
    {"list_records", list_records, METH_VARARGS, NULL},
    {"hinted_records", hinted_records, METH_VARARGS, NULL},
    {"read_cells", read_cells, METH_VARARGS, NULL},
    {"write_cells", write_cells, METH_VARARGS, NULL},
    {NULL},
};
