/* Coded slices. docs/compression.md has the format.
 *
 * A slice is coded exactly if its stored size is less than its plain size. It is then its tiles,
 * the bytes that fill no group, and a `Trailer`.
 *
 * Plain bytes pass through a small buffer, where they are both hashed and coded. So the checksum
 * is that of the very bytes that were coded, and a slice may lie in any extents. */

#include "pump.h"

#include <string.h>

#define STEP_BYTES (4 * TILE_BYTES)
#define INPUT_BYTES (128 << 10) /* stays in a core's cache */
#define SAMPLE_BYTES 1024       /* smaller slices are never coded */
#define BYTES_A_SAMPLE (2 << 20)
#define MAX_SAMPLES 4
#define LEAST_GAIN 16 /* a frame is coded if its samples shrink by one part in this many */

static const TileCoder *const CODERS[] = {
#ifdef __x86_64__
    &avx512_coder, &avx2_coder,
#endif
    &portable_coder, NULL};
static const TileCoder *coder;

const char *choose_coder(const char *name) {
    for (const TileCoder *const *each = CODERS; *each; each++)
        if ((!name || !strcmp(name, (*each)->name)) && (*each)->suits_processor())
            return (coder = *each)->name;
    return NULL;
}

/* Of the tile that begins with so many bytes of its slice left. 0 if they fill no group. */
static int64_t tile_bytes(int64_t left) { return Py_MIN(left - left % GROUP_BYTES, TILE_BYTES); }

/* Encoding */

NumberType guess_number_type(const Extents *plain, int64_t slice_bytes) {
    if (slice_bytes < SAMPLE_BYTES || !plain->size) return PLAIN;
    int64_t samples = Py_MIN(1 + plain->size / BYTES_A_SAMPLE, MAX_SAMPLES);
    size_t sizes[NUMBER_TYPES] = {0};
    uint8_t sample[SAMPLE_BYTES], coded[TILE_ROOM_BYTES];
    for (int64_t n = 0; n < samples; n++) {
        /* An odd divisor keeps them from all falling on the same place of their slices. */
        int64_t near = plain->size / (2 * samples + 1) * (2 * n + 1);
        int64_t within = Py_MIN(near % slice_bytes, slice_bytes - SAMPLE_BYTES);
        Cursor at = {0};
        cursor_advance(&at, plain, near - near % slice_bytes + within - within % GROUP_BYTES);
        cursor_copy(&at, plain, (char *)sample, SAMPLE_BYTES, 0);
        if (!memcmp(sample, sample + 1, SAMPLE_BYTES - 1)) continue; /* padding shows no type */
        sizes[PLAIN] += SAMPLE_BYTES - SAMPLE_BYTES / LEAST_GAIN;
        for (NumberType type = PLAIN + 1; type < NUMBER_TYPES; type++)
            sizes[type] += coder->encode(type, sample, SAMPLE_BYTES, coded);
    }
    NumberType best = PLAIN;
    for (NumberType type = PLAIN + 1; type < NUMBER_TYPES; type++)
        if (sizes[type] < sizes[best]) best = type;
    return best;
}

/* The next `size` bytes at the mixer's cursor. Returns their coded size. */
static int64_t encode_step(NumberType type, const Extents *plain, Mixer *mixer, int64_t size, uint8_t *to) {
    _Alignas(64) uint8_t step[STEP_BYTES];
    int64_t used = 0, made = 0;
    cursor_copy(&mixer->cursor, plain, (char *)step, size, 0);
    checksum_add(mixer->partial, step, size);
    for (int64_t tile; (tile = tile_bytes(size - used)); used += tile) {
        prefetch(mixer, plain, used + tile, OUTER_LEVEL);
        made += coder->encode(type, step + used, tile, to + made);
    }
    memcpy(to + made, step + used, size - used);
    return made + size - used;
}

/* The slice at the mixer's cursor. Returns its stored size. */
static int64_t encode_slice(NumberType type, const Extents *plain, Mixer *mixer, char *to) {
    const int64_t size = mixer->slice_bytes, limit = size - (int64_t)sizeof(Trailer);
    const Cursor start = mixer->cursor;
    int64_t stored = 0;
    for (int64_t left = size; left > 0 && stored < limit; left -= STEP_BYTES)
        stored += encode_step(type, plain, mixer, Py_MIN(left, STEP_BYTES), (uint8_t *)to + stored);
    Trailer trailer = {checksum_take(mixer->partial)};
    if (stored < limit) {
        memcpy(to + stored, &trailer, sizeof trailer);
        trailer.of_all_before = checksum_of(to, stored + offsetof(Trailer, of_all_before));
        memcpy(to + stored, &trailer, sizeof trailer);
    } else {
        mixer->cursor = start;
        cursor_copy(&mixer->cursor, plain, to, size, 0);
        trailer.of_plain = checksum_of(to, size);
    }
    mix_in(mixer, start.passed / size, trailer.of_plain);
    return stored < limit ? stored + (int64_t)sizeof trailer : size;
}

int64_t encoding_room(int64_t plain_bytes) { return plain_bytes + STEP_BYTES + TILE_ROOM_BYTES; }

int64_t encode_slices(NumberType type, const Extents *plain, Mixer *mixer, char *sizes, char *to) {
    int64_t total = 0;
    for (; mixer->cursor.passed < plain->size; sizes += sizeof(uint32_t)) {
        uint32_t size = encode_slice(type, plain, mixer, to + total);
        memcpy(sizes, &size, sizeof size);
        total += size;
    }
    return total;
}

/* Decoding. A slice that is damaged gets no checksum, or a wrong one, and costs no other slice. */

struct Decoder {
    const Extents *plain;
    Mixer *mixer;
    Py_ssize_t slice;
    int64_t stored_left, plain_left; /* of that slice */
    int64_t start, end;              /* of what waits in `input` */
    uint8_t input[INPUT_BYTES + TILE_ROOM_BYTES];
    uint32_t sizes[];
};

int64_t stored_bytes(const Py_buffer *sizes, const Mixer *mixer) {
    int64_t total = 0;
    int fit = sizes->len * 2 == mixer->sums.len;
    for (Py_ssize_t n = 0; fit && n < sizes->len / 4; n++) {
        uint32_t size = size_at(sizes->buf, n);
        fit = size && size <= mixer->slice_bytes;
        total += size;
    }
    return fit ? total : -1;
}

Decoder *decoder_new(const Extents *plain, Mixer *mixer, const Py_buffer *sizes) {
    Decoder *decoder = malloc(sizeof(Decoder) + sizes->len);
    if (!decoder) return (Decoder *)PyErr_NoMemory();
    memset(decoder, 0, offsetof(Decoder, input));
    memcpy(decoder->sizes, sizes->buf, sizes->len);
    decoder->plain = plain, decoder->mixer = mixer, decoder->slice = -1;
    return decoder;
}

char *decoder_room(Decoder *d, int64_t *size) {
    memmove(d->input, d->input + d->start, d->end - d->start);
    d->end -= d->start, d->start = 0;
    *size = INPUT_BYTES - d->end;
    return (char *)d->input + d->end;
}

static void end_slice(Decoder *d) {
    uint64_t checksum = checksum_take(d->mixer->partial);
    int64_t missing = (d->slice + 1) * d->mixer->slice_bytes - d->mixer->cursor.passed;
    if (missing) cursor_advance(&d->mixer->cursor, d->plain, missing);
    else mix_in(d->mixer, d->slice, checksum);
}

static void emit(Decoder *d, uint8_t *data, int64_t size) {
    checksum_add(d->mixer->partial, data, size);
    cursor_copy(&d->mixer->cursor, d->plain, (char *)data, size, 1);
    d->plain_left -= size;
}

/* Returns how many of the `size` bytes it has used. 0 if it needs more. */
static int64_t decode_step(Decoder *d, const uint8_t *coded, int64_t size) {
    _Alignas(64) uint8_t step[STEP_BYTES];
    int64_t used = 0, made = 0, wanted = Py_MIN(d->plain_left, STEP_BYTES);
    while (made < wanted && (size == d->stored_left || size - used >= TILE_ROOM_BYTES)) {
        int64_t tile = tile_bytes(wanted - made), taken;
        prefetch(d->mixer, d->plain, made + 2 * tile, OUTER_LEVEL);
        if (tile) taken = coder->decode(coded + used, step + made, tile);
        else memcpy(step + made, coded + used, taken = tile = wanted - made);
        if (!taken || taken > size - used) return d->plain_left = 0, size;
        used += taken, made += tile;
    }
    emit(d, step, made);
    return used;
}

void decoder_took(Decoder *d, int64_t count) {
    d->end += count;
    while (d->start < d->end) {
        if (!d->stored_left) d->stored_left = d->sizes[++d->slice], d->plain_left = d->mixer->slice_bytes;
        int64_t used = Py_MIN(d->end - d->start, d->stored_left);
        if (d->sizes[d->slice] == d->mixer->slice_bytes) emit(d, d->input + d->start, used);
        else if (d->plain_left && !(used = decode_step(d, d->input + d->start, used))) return;
        d->start += used;
        if (!(d->stored_left -= used)) end_slice(d);
    }
}

void decoder_feed(Decoder *decoder, const char *data, int64_t size) {
    for (int64_t count; size; data += count, size -= count) {
        char *room = decoder_room(decoder, &count);
        memcpy(room, data, count = Py_MIN(count, size));
        decoder_took(decoder, count);
    }
}

/* Checking without decoding */

static uint64_t checksum_at(Cursor *at, const Extents *extents, int64_t size, Checksum *checksum) {
    char step[STEP_BYTES];
    for (int64_t count; size; size -= count) {
        cursor_copy(at, extents, step, count = Py_MIN(size, STEP_BYTES), 0);
        checksum_add(checksum, step, count);
    }
    return checksum_take(checksum);
}

void mix_stored(Mixer *mixer, const Extents *stored, const Py_buffer *sizes) {
    for (Py_ssize_t n = 0; n < sizes->len / 4; n++) {
        Cursor start = mixer->cursor, near_end = start;
        int64_t size = size_at(sizes->buf, n);
        Trailer trailer;
        cursor_advance(&mixer->cursor, stored, size);
        if (size == mixer->slice_bytes) {
            mix_in(mixer, n, checksum_at(&start, stored, size, mixer->partial));
        } else if (size >= (int64_t)sizeof trailer) {
            cursor_advance(&near_end, stored, size - sizeof trailer);
            cursor_copy(&near_end, stored, (char *)&trailer, sizeof trailer, 0);
            if (trailer.of_all_before == checksum_at(&start, stored, size - 8, mixer->partial))
                mix_in(mixer, n, trailer.of_plain);
        }
    }
}
