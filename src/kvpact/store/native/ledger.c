/* The passes over a whole ledger that must end before a resumed node can serve, and the chaining
 * of a record's cells. ledger.py describes the format. Nothing in a ledger is trusted here: every
 * number is checked before it is used to reach memory.
 */
#include "store.h"

#define XXH_INLINE_ALL
#include "../../wire/native/xxhash/xxhash.h"

#define CELL_BYTES 128
#define PIECE_BYTES 124
#define LAST UINT32_MAX
#define RECORD_BLOCKS 128
#define BODY_HEAD_BYTES 54
#define VERSION_1_HEAD_BYTES 66
enum { UNMARKED, VERSION_1, FIRST_COPY, SECOND_COPY };

typedef struct {
    Py_buffer memory; /* the marks, and then the cells */
    char *data;       /* the last record that was read, in one piece */
    uint64_t *cells;  /* and its cells */
    size_t cell_count, room_cells;
} Reader;

typedef struct {
    size_t blocks, extents, extent_bytes; /* an extent's offset and length are its last 16 bytes */
    uint64_t block_bytes, first_stamp, digest;
    double written_s;
    const char *shown, *ids, *starts, *scattered;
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
    if (mark == VERSION_1) {
        size_t extents_at = VERSION_1_HEAD_BYTES + 8 * number_at(data + 60, 2);
        *record = (Record){
            .blocks = 1, .extents = number_at(data + 62, 4), .extent_bytes = 16,
            .block_bytes = number_at(data + 40, 8), .first_stamp = number_at(data + 32, 8),
            .shown = "\1", .ids = data, .starts = data + extents_at, .scattered = data + extents_at,
        };
        if (!record->extents || extents_at + 16 * record->extents > size) return damaged();
        if (with_digest) record->digest = XXH3_64bits_withSeed(data, size, cell << 8 | 1);
        return 0;
    }
    size_t blocks = (unsigned char)data[0], mask_bytes = (blocks + 7) / 8;
    if (mark < FIRST_COPY || mark > SECOND_COPY || !blocks || blocks > RECORD_BLOCKS)
        return damaged();
    const char *body = data + 1 + 4 * mask_bytes, *ids = body + BODY_HEAD_BYTES;
    size_t ranks = number_at(body + 40, 2), block_fields = ID_BYTES + 16 + 8 * ranks;
    *record = (Record){
        .blocks = blocks, .extents = number_at(body + 50, 4), .extent_bytes = 24,
        .block_bytes = number_at(body + 32, 8),
        .shown = data + 1 + (mark - FIRST_COPY) * 2 * mask_bytes,
        .ids = ids, .starts = ids + blocks * ID_BYTES, .scattered = ids + blocks * block_fields,
    };
    end = ids - data + blocks * block_fields + 24 * record->extents;
    if (end > size) return damaged();
    memcpy(&record->written_s, body + 42, 8);
    record->first_stamp = number_at(record->starts + 8 * blocks, 8);
    if (with_digest) {
        uint64_t seed = XXH3_64bits_withSeed(body, data + size - body, cell << 8 | blocks);
        record->digest = XXH3_64bits_withSeed(record->shown, 2 * mask_bytes, seed);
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

static PyObject *survey_records(PyObject *module, PyObject *args) {
    Reader reader = {0};
    Space *free_cells;
    if (!PyArg_ParseTuple(args, "y*O!", &reader.memory, space_type, &free_cells)) return NULL;
    const char *marks = reader.memory.buf;
    size_t total = cells_in(&reader.memory), marked = 0, count = 0, blocks = 0;
    for (size_t cell = 0; cell < total; cell++) marked += marks[cell] != UNMARKED;
    Found *found = PyMem_New(Found, marked + 1);
    PyObject *cells = PyBytes_FromStringAndSize(NULL, 4 * marked), *result = NULL;
    int failed = !cells || (!found && (PyErr_NoMemory(), 1));
    uint64_t digest = 0;
    for (size_t cell = 0; !failed && count < marked && cell < total; cell++) {
        Record record;
        if (marks[cell] == UNMARKED || (failed = read_record(&reader, cell, &record, 1))) continue;
        for (size_t at = 0; !failed && at < reader.cell_count; at++)
            failed = space_occupy(free_cells, reader.cells[at], 1);
        for (size_t block = 0; block < record.blocks; block++) blocks += is_shown(&record, block);
        digest ^= record.digest;
        found[count++] = (Found){record.written_s, record.first_stamp, (uint32_t)cell};
    }
    space_refresh(free_cells);
    if (!failed && count < marked) failed = damaged();
    if (!failed) {
        qsort(found, count, sizeof *found, older_first);
        char *packed = PyBytes_AsString(cells);
        for (size_t at = 0; at < count; at++) memcpy(packed + 4 * at, &found[at].cell, 4);
        double oldest_s = count ? found[0].written_s : Py_HUGE_VAL;
        result = Py_BuildValue("KOnd", digest, cells, (Py_ssize_t)blocks, oldest_s);
    }
    Py_XDECREF(cells);
    PyMem_Free(found);
    close_reader(&reader);
    return result;
}

static int list_blocks(const Record *record, PyObject *value, Table *table, Space *space) {
    for (size_t block = 0; block < record->blocks; block++)
        table_prefetch(table, record->ids + block * ID_BYTES);
    /* The scattered extents come in the order of their blocks. */
    const char *extent = record->scattered, *end = extent + record->extents * record->extent_bytes;
    for (size_t block = 0; block < record->blocks; block++) {
        uint64_t start = number_at(record->starts + 8 * block, 8);
        int shown = is_shown(record, block), whole = 1;
        for (; extent < end && (record->blocks == 1 || number_at(extent, 8) == start); whole = 0) {
            extent += record->extent_bytes;
            if (shown && space_occupy(space, number_at(extent - 16, 8), number_at(extent - 8, 8)))
                return -1;
        }
        if (shown && whole && space_occupy(space, start, record->block_bytes)) return -1;
    }
    for (size_t block = 0; block < record->blocks; block++)
        if (is_shown(record, block) && table_set(table, record->ids + block * ID_BYTES, value))
            return -1;
    return 0;
}

static PyObject *list_records(PyObject *module, PyObject *args) {
    Reader reader = {0};
    Py_buffer cells;
    Py_ssize_t blocks;
    Table *table;
    Space *space;
    if (!PyArg_ParseTuple(args, "y*y*nO!O!", &reader.memory, &cells, &blocks, table_type, &table,
                          space_type, &space))
        return NULL;
    int failed = table_expect(table, blocks);
    for (Py_ssize_t at = 0; !failed && at + 4 <= cells.len; at += 4) {
        Record record;
        uint64_t cell = number_at((char *)cells.buf + at, 4);
        PyObject *value = PyLong_FromUnsignedLongLong(cell);
        failed = !value || read_record(&reader, cell, &record, 0)
                 || list_blocks(&record, value, table, space);
        Py_XDECREF(value);
    }
    space_refresh(space);
    PyBuffer_Release(&cells);
    close_reader(&reader);
    return failed ? NULL : Py_NewRef(Py_None);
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
    {"read_cells", read_cells, METH_VARARGS, NULL},
    {"write_cells", write_cells, METH_VARARGS, NULL},
    {NULL},
};
