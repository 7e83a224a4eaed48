"""Stored blocks are found by these ids and checked with these salts, so neither may ever change."""

import random
from array import array
from hashlib import blake2b

import pytest

from kvpact.backends._blocks import block_ids, pick_ids, salts
from kvpact.keys.chains import PIECE
from kvpact.sizes import MAX_KEY_BYTES

RNG = random.Random(0)
SCOPE = RNG.randbytes(16)
KEYS = [RNG.randbytes(length) for length in range(1, MAX_KEY_BYTES + 1) for _ in range(4)]
PACKED = bytes(map(len, KEYS)), b"".join(KEYS)


def test_a_plain_id_is_blake2b_of_the_scope_and_the_key():
    expected = [blake2b(SCOPE + key, digest_size=16).digest() for key in KEYS]
    assert block_ids(SCOPE, *PACKED, b"") == b"".join(expected)


def test_a_placed_id_is_its_place_and_a_shorter_digest():
    runs = [(0xA1B2C3D4, 1), (5, 0), (7, 200), (0, len(KEYS) - 201)]
    places = [place.to_bytes(4, "little") for place, count in runs for _ in range(count)]
    names = [blake2b(SCOPE + key, digest_size=12).digest() for key in KEYS]
    ids = block_ids(SCOPE, *PACKED, b"".join(PIECE.pack(*run) for run in runs))
    assert ids == b"".join(place + name for place, name in zip(places, names, strict=True))


@pytest.mark.parametrize(
    ("lengths", "keys", "runs"),
    [
        (b"\2", b"k", b""),
        (b"\1", b"kk", b""),
        (b"\xff", bytes(255), b""),
        (b"\1", b"k", PIECE.pack(0, 2)),
        (b"\1\1", b"kk", PIECE.pack(0, 1)),
        (b"\1", b"k", b"cut"),
    ],
)
def test_keys_that_do_not_add_up_are_refused(lengths, keys, runs):
    with pytest.raises(ValueError, match="key"):
        block_ids(SCOPE, lengths, keys, runs)


def test_a_salt_has_the_hash_the_stamp_and_the_rank():
    ids, stamps = RNG.randbytes(9 * 16), array("Q", RNG.randbytes(9 * 8))
    assert list(array("Q", salts(ids, stamps, bytes([63, 0])))) == [
        each ^ stamp ^ rank << 32
        for each, stamp in zip(array("Q", ids)[::2], stamps, strict=True)
        for rank in (63, 0)
    ]
    with pytest.raises(ValueError, match="stamp"):
        salts(ids, stamps[:8], b"0")


def test_ids_are_picked_by_their_positions():
    ids = [RNG.randbytes(16) for _ in range(5)]
    assert pick_ids(b"".join(ids), array("H", [0, 3, 4])) == ids[0] + ids[3] + ids[4]
    with pytest.raises(ValueError, match="beyond"):
        pick_ids(b"".join(ids), array("H", [5]))
