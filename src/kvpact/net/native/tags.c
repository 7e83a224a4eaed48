/* The tag that ends a frame with slices, on a link with a secret: AEGISMAC-128X4 (RFC 10032) of
 * all bytes between the head's MAC and the tag.
 *
 * Its nonce is that MAC, which covers this head and all earlier ones. So no two frames have the same
 * nonce, and slices pass only behind the very head that they were sent with. */

#include "pump.h"

#include "aegis.h"

struct Tag {
    aegis128x4_mac_state state;
    int64_t left; /* of the bytes that it covers. A receiver counts on below 0, through the tag */
    int is_made;
    uint8_t value[TAG_BYTES];
};

Tag *tag_new(const char *key, const char *nonce, int64_t covered_bytes) {
    Tag *tag = malloc(sizeof(Tag));
    if (!tag) return (Tag *)PyErr_NoMemory();
    aegis128x4_mac_init(&tag->state, (const uint8_t *)key, (const uint8_t *)nonce);
    tag->left = covered_bytes, tag->is_made = 0;
    return tag;
}

void tag_add(Tag *tag, const char *data, int64_t size) {
    if (size) aegis128x4_mac_update(&tag->state, (const uint8_t *)data, size);
}

void tag_up_to(Tag *tag, Cursor *cursor, const Extents *extents, int64_t end) {
    for (int64_t count; cursor->passed < end; cursor_advance(cursor, extents, count)) {
        Extent extent = extents->items[cursor->index];
        count = Py_MIN(extent.length - cursor->within, end - cursor->passed);
        tag_add(tag, extent.data + cursor->within, count);
    }
}

char *tag_value(Tag *tag, const char *last, int64_t size) {
    if (tag->is_made) return (char *)tag->value;
    tag_add(tag, last, size);
    aegis128x4_mac_final(&tag->state, tag->value, TAG_BYTES);
    scrub(&tag->state, sizeof tag->state); /* which has kept the last bytes */
    tag->is_made = 1;
    return (char *)tag->value;
}

void tag_receive(Tag *tag, const char *data, int64_t size) {
    int64_t covered = Py_MIN(size, Py_MAX(tag->left, 0));
    tag_add(tag, data, covered);
    tag->left -= covered;
    if (size > covered) memcpy(tag->value - tag->left, data + covered, size - covered);
    tag->left -= size - covered;
}

int64_t tag_awaited_bytes(const Tag *tag) { return tag->left + TAG_BYTES; }

int tag_is_right(Tag *tag) {
    int is_right = !tag_awaited_bytes(tag) && !aegis128x4_mac_verify(&tag->state, tag->value, TAG_BYTES);
    scrub(&tag->state, sizeof tag->state);
    return is_right;
}
