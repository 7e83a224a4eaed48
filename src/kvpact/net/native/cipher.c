/* Encrypted slices: AEGIS-128X4 (RFC 10032). docs/security.md has the format.
 *
 * A slice is a `Header`, the ciphertext of its plain or coded bytes, and a `Footer`. To a node it is
 * an ordinary slice, whose checksum is that of the ciphertext.
 *
 * No key and nonce cover two plaintexts: every encryptor draws a salt of its own, derives its key
 * from that, numbers its slices, and reads each byte once. Nothing that it is given can repeat them. */

#include "pump.h"

#include "aegis.h"
#include "libaegis/common/keccak.h"

#define KEY_ID_BYTES 8
#define SALT_BYTES 16
#define MAX_KEYS 16
#define ID_BYTES 16
#define NAME_BYTES 12 /* the end of an id. Its start may be a place, in which copies differ */

typedef struct { uint8_t id[KEY_ID_BYTES], secret[32]; } Key;
/* Its last 16 bytes are the nonce. */
typedef struct { uint8_t key_id[KEY_ID_BYTES], salt[SALT_BYTES]; uint64_t number; } Header;
typedef struct { uint8_t tag[TAG_BYTES]; Trailer trailer; } Footer;
/* The associated data, so that the slice of another block, write or shard fails. */
typedef struct { uint8_t name[NAME_BYTES], stamp[8], shard; } Label;
_Static_assert(sizeof(Header) + sizeof(Footer) == ENCRYPTION_BYTES, "the format");

struct Cipher {
    const Extents *extents;
    Mixer *mixer;
    Decoder *decoder; /* between the plaintext and the extents, if some slices are coded */
    Key keys[MAX_KEYS];
    int key_count, key; /* the one in use, or -1 if the slice's is not among them */
    uint8_t derived[16];
    aegis128x4_state state;
    Checksum *checksum; /* of the stored bytes */
    Header header, derived_for;
    Footer footer;
    Cursor cursor;
    Py_ssize_t slice, count;
    int64_t done; /* of that slice's stored bytes */
    uint32_t *sizes; /* of each plaintext */
    Label labels[];
};

/* `binding` is a `Binding` of ../transfer.py. */
static Cipher *cipher_new(PyObject *binding, const Extents *extents, Mixer *mixer) {
    const char *keys, *ids, *stamps, *shards;
    Py_ssize_t keys_bytes, ids_bytes, stamps_bytes, width, count = mixer->sums.len / 8;
    if (!PyArg_Parse(binding, "(y#y#y#y#)", &keys, &keys_bytes, &ids, &ids_bytes, &stamps, &stamps_bytes,
                     &shards, &width))
        return NULL;
    if (!keys_bytes || keys_bytes % sizeof(Key) || keys_bytes > MAX_KEYS * (Py_ssize_t)sizeof(Key)
        || ids_bytes != 2 * stamps_bytes || ids_bytes / ID_BYTES * width != count)
        return fail("the keys or the names do not fit the slices"), NULL;
    Cipher *c = calloc(1, sizeof(Cipher) + count * sizeof(Label));
    if (!c || !(c->sizes = calloc(count + 1, 4)) || !(c->checksum = checksum_new()))
        return cipher_free(c), (Cipher *)PyErr_NoMemory();
    c->extents = extents, c->mixer = mixer, c->count = count, c->key_count = keys_bytes / sizeof(Key);
    memcpy(c->keys, keys, keys_bytes);
    for (Py_ssize_t n = 0; n < count; n++) {
        memcpy(c->labels[n].name, ids + (n / width + 1) * ID_BYTES - NAME_BYTES, NAME_BYTES);
        memcpy(c->labels[n].stamp, stamps + n / width * 8, 8);
        c->labels[n].shard = shards[n % width];
        c->sizes[n] = mixer->slice_bytes;
    }
    return c;
}

void cipher_free(Cipher *c) {
    if (!c) return;
    free(c->decoder), free(c->sizes), free(c->checksum), free(c);
}

static void derive_key(Cipher *c) {
    static const uint8_t purpose[] = "kvpact slice key 1";
    aegis_kdf_256(c->derived, sizeof c->derived, purpose, sizeof purpose - 1, c->keys[c->key].secret,
                  sizeof c->keys->secret, c->header.salt, SALT_BYTES);
}

static void begin_slice(Cipher *c) {
    const uint8_t *nonce = (const uint8_t *)(&c->header + 1) - aegis128x4_NPUBBYTES;
    aegis128x4_state_init(&c->state, (const uint8_t *)&c->labels[c->slice], sizeof(Label), nonce, c->derived);
}

/* The next bytes at the cursor that lie together, `*size` at most. */
static uint8_t *next_piece(Cursor *cursor, const Extents *extents, int64_t *size) {
    Extent extent = extents->items[cursor->index];
    char *data = extent.data + cursor->within;
    cursor_advance(cursor, extents, *size = Py_MIN(*size, extent.length - cursor->within));
    return (uint8_t *)data;
}

/* Encrypting */

Cipher *encryptor_new(PyObject *binding, const Extents *source, Mixer *mixer) {
    static PyObject *os; /* glibc 2.17 has no getrandom() */
    if (!os && !(os = PyImport_ImportModule("os"))) return NULL;
    PyObject *salt = PyObject_CallMethod(os, "urandom", "i", SALT_BYTES);
    Cipher *c = salt ? cipher_new(binding, source, mixer) : NULL;
    if (c) {
        memcpy(c->header.key_id, c->keys->id, KEY_ID_BYTES);
        memcpy(c->header.salt, PyBytes_AsString(salt), SALT_BYTES);
        derive_key(c);
    }
    Py_XDECREF(salt);
    return c;
}

int64_t encryptor_encode(Cipher *c, NumberType type, char *sizes, char *to) {
    Mixer own = *c->mixer;
    own.sums.buf = NULL; /* a checksum of the plaintext would let a node test a guess at it */
    int64_t total = encode_slices(type, c->extents, &own, (char *)c->sizes, to);
    for (Py_ssize_t n = 0; n < c->count; n++)
        memcpy(sizes + 4 * n, &(uint32_t){c->sizes[n] + ENCRYPTION_BYTES}, 4);
    return total;
}

/* A node checks a slice that is shorter than others by its trailer, and any other by all its bytes. */
static void write_footer(Cipher *c, char *to) {
    Footer footer;
    aegis128x4_state_encrypt_final(&c->state, footer.tag, TAG_BYTES);
    memcpy(&footer.trailer.of_plain, footer.tag, 8);
    checksum_add(c->checksum, &footer, sizeof footer - 8);
    footer.trailer.of_all_before = checksum_so_far(c->checksum);
    checksum_add(c->checksum, &footer.trailer.of_all_before, 8);
    uint64_t of_all = checksum_take(c->checksum);
    mix_in(c->mixer, c->slice, c->sizes[c->slice] < c->mixer->slice_bytes ? footer.trailer.of_plain : of_all);
    memcpy(to, &footer, sizeof footer);
}

int64_t encryptor_fill(Cipher *c, char *to, int64_t room) {
    int64_t made = 0;
    for (int64_t count; c->slice < c->count && room - made >= (int64_t)sizeof(Header); made += count) {
        int64_t left = sizeof(Header) + c->sizes[c->slice] - c->done;
        if (!left) {
            write_footer(c, to + made);
            count = sizeof(Footer), c->slice++, c->done = 0;
            continue;
        }
        if (!c->done) {
            c->header.number = c->slice;
            begin_slice(c);
            memcpy(to + made, &c->header, count = sizeof(Header));
        } else {
            count = Py_MIN(left, room - made);
            const uint8_t *plain = next_piece(&c->cursor, c->extents, &count);
            aegis128x4_state_encrypt_update(&c->state, (uint8_t *)to + made, plain, count);
        }
        checksum_add(c->checksum, to + made, count);
        c->done += count;
    }
    return made;
}

/* Decrypting */

Cipher *decryptor_new(PyObject *binding, const Extents *plain, Mixer *mixer, const Py_buffer *sizes) {
    Cipher *c = cipher_new(binding, plain, mixer);
    if (!c || !sizes->len) return c;
    Py_buffer inner = {.buf = c->sizes, .len = 4 * c->count};
    for (Py_ssize_t n = 0; n < c->count && sizes->len == inner.len; n++)
        c->sizes[n] = size_at(sizes->buf, n) - ENCRYPTION_BYTES; /* one that is too short becomes huge */
    if (sizes->len != inner.len || stored_bytes(&inner, mixer) < 0) fail("the sizes do not fit the slices");
    else c->decoder = decoder_new(plain, mixer, &inner);
    return c->decoder ? c : (cipher_free(c), NULL);
}

int64_t cipher_stored_bytes(const Cipher *c) {
    int64_t total = c->count * ENCRYPTION_BYTES;
    for (Py_ssize_t n = 0; n < c->count; n++) total += c->sizes[n];
    return total;
}

/* Neighbours mostly have one salt. */
static void read_header(Cipher *c) {
    if (!c->slice || memcmp(&c->header, &c->derived_for, offsetof(Header, number))) {
        c->derived_for = c->header;
        for (c->key = c->key_count - 1; c->key >= 0; c->key--)
            if (!memcmp(c->keys[c->key].id, c->header.key_id, KEY_ID_BYTES)) break;
        if (c->key >= 0) derive_key(c);
    }
    if (c->key >= 0) begin_slice(c);
    else checksum_add(c->checksum, &c->header, sizeof(Header));
}

/* Returns how many of the `size` bytes it has used. */
static int64_t read_body(Cipher *c, const char *data, int64_t size) {
    int64_t room = size;
    uint8_t *to = c->decoder ? (uint8_t *)decoder_room(c->decoder, &room)
                             : next_piece(&c->mixer->cursor, c->extents, &room);
    size = Py_MIN(size, room);
    if (c->key < 0) checksum_add(c->checksum, data, size);
    if (c->key < 0 || aegis128x4_state_decrypt_update(&c->state, to, (const uint8_t *)data, size))
        memset(to, 0, size);
    if (c->decoder) decoder_took(c->decoder, size);
    return size;
}

/* What has failed its tag is wiped, since it would tell of the key stream. */
static void read_footer(Cipher *c) {
    uint64_t outcome = DAMAGED;
    if (c->key < 0) {
        checksum_add(c->checksum, &c->footer, sizeof(Footer) - 8);
        if (checksum_take(c->checksum) == c->footer.trailer.of_all_before) outcome = UNKNOWN_KEY;
    } else if (!aegis128x4_state_decrypt_final(&c->state, c->footer.tag, TAG_BYTES)) {
        outcome = c->key ? BY_OTHER_KEY : BY_FIRST_KEY;
    }
    for (int64_t size; outcome > BY_OTHER_KEY && (size = c->mixer->cursor.passed - c->cursor.passed);) {
        uint8_t *piece = next_piece(&c->cursor, c->extents, &size);
        memset(piece, 0, size);
    }
    c->cursor = c->mixer->cursor;
    memcpy((char *)c->mixer->sums.buf + 8 * c->slice, &outcome, 8);
    c->slice++, c->done = 0;
}

void decryptor_feed(Cipher *c, const char *data, int64_t size) {
    for (int64_t count; size && c->slice < c->count; data += count, size -= count) {
        int64_t done = c->done, body_at = sizeof(Header), footer_at = body_at + c->sizes[c->slice];
        if (done < body_at) {
            memcpy((char *)&c->header + done, data, count = Py_MIN(size, body_at - done));
            if ((c->done += count) == body_at) read_header(c);
        } else if (done < footer_at) {
            c->done += count = read_body(c, data, Py_MIN(size, footer_at - done));
        } else {
            int64_t end = footer_at + sizeof(Footer);
            memcpy((char *)&c->footer + (done - footer_at), data, count = Py_MIN(size, end - done));
            if ((c->done += count) == end) read_footer(c);
        }
    }
}
