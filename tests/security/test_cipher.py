"""The pump's encrypted slices."""

from array import array
from random import Random

import pytest
from carrying import SLOTS, carry, random_pool, slice_in

from kvpact.backends.slices import Slots
from kvpact.keys.keyring import parse_keyring
from kvpact.memory import Region
from kvpact.net._pump import decrypt, encrypt, mix_stored_checksums, number_type
from kvpact.net.transfer import Binding, Decrypted, Payload
from kvpact.sizes import ALL_PLAIN, ENCRYPTION_BYTES

OLD, NEW = (f"test:{digit * 64}" for digit in "12")
HEADER_BYTES, TRAILER_BYTES = 32, 16


def binding_of(*keys, blocks=1, shards=b"\0"):
    ids, stamps = Random(0).randbytes(16 * blocks), array("Q", range(7, 7 + blocks)).tobytes()
    return Binding(parse_keyring(keys).packed, ids, stamps, shards)


def numbers(rng, size):
    """They compress as bfloat16 does."""
    data = bytearray(rng.randbytes(size))
    data[1::2] = data[1::2].translate(bytes(0x3E + byte % 2 for byte in range(256)))
    return data


def encrypted(plain, binding, compress=False):
    where, sums = (memoryview(plain), [(0, len(plain))], len(plain)), array("Q", [0])
    _, data = encrypt(*where, sums, compress and number_type(*where), binding)
    return data, sums


def decrypted(data, size, binding):
    plain, outcomes = bytearray(b"?" * size), array("Q", [99])
    sizes = array("I", [len(data)]) if len(data) < size + ENCRYPTION_BYTES else ALL_PLAIN
    decrypt(memoryview(plain), [(0, size)], size, outcomes, sizes, data, binding)
    return Decrypted(outcomes[0]), plain


def node_finds_damage(data, size, sums):
    sums, sizes = sums[:], array("I", [len(data)])
    mix_stored_checksums(memoryview(data), [(0, len(data))], size + ENCRYPTION_BYTES, sums, sizes)
    return sums[0] != 0


def test_what_release_0_10_stored_decrypts():
    stored = bytes.fromhex(
        "7b0a436ea8baa818000102030405060708090a0b0c0d0e0f00000000000000009bd8328257b3b3"
        "92f9b463829b84e2345d17af693e0e2292f9b463829b84e2f4de997da41f1998"
    )
    assert decrypted(stored, 7, binding_of(OLD)) == (Decrypted.BY_FIRST_KEY, b"a slice")


def test_no_two_slices_have_one_salt_and_nonce_though_all_else_is_equal():
    plain, binding = memoryview(bytes(64)), binding_of(OLD, shards=bytes(4))
    size, stored = 16 + ENCRYPTION_BYTES, []
    for _ in range(50):
        _, data = encrypt(plain, [(0, 64)], 16, array("Q", [0] * 4), 0, binding)
        stored += [data[at : at + size] for at in range(0, len(data), size)]
    assert len({each[:HEADER_BYTES] for each in stored}) == 200
    assert len({each[HEADER_BYTES:][:16] for each in stored}) == 200


@pytest.mark.parametrize("field", ["ids", "stamps", "shards"])
def test_a_slice_cannot_pass_for_that_of_another_block_write_or_shard(field):
    data, _ = encrypted(b"x" * 100, binding := binding_of(OLD))
    other = binding._replace(**{field: getattr(binding, field)[:-1] + b"\1"})
    assert decrypted(data, 100, other) == (Decrypted.DAMAGED, bytes(100))


@pytest.mark.parametrize("compress", [False, True])
def test_any_key_of_the_ring_decrypts_and_no_other(compress):
    data, _ = encrypted(plain := numbers(Random(1), 8192), binding_of(OLD), compress)
    assert (len(data) < 8192) == compress
    assert decrypted(data, 8192, binding_of(NEW, OLD)) == (Decrypted.BY_OTHER_KEY, plain)
    assert decrypted(data, 8192, binding_of(NEW)) == (Decrypted.UNKNOWN_KEY, bytes(8192))


@pytest.mark.parametrize("compress", [False, True])
def test_a_sum_tells_nothing_of_the_plain_bytes(compress):
    plain = numbers(Random(1), 8192)
    assert len({encrypted(plain, binding_of(OLD), compress)[1][0] for _ in range(5)}) == 5


@pytest.mark.parametrize("seed", range(4))
def test_damage_is_found_by_the_reader_and_by_a_node_that_has_no_key(seed):
    rng, binding = Random(seed), binding_of(OLD)
    for _ in range(300):
        size = rng.choice([1, 31, 128, 1025, 5000, 140_000])
        data, sums = encrypted(plain := numbers(rng, size), binding, rng.random() < 0.5)
        assert not node_finds_damage(data, size, sums)
        damaged = bytearray(data)
        at = rng.choice([rng.randrange(len(data)), rng.randrange(-32, 32)]) % len(data)
        damaged[at] ^= rng.randrange(1, 256)
        assert node_finds_damage(damaged, size, sums)
        expected = Decrypted.DAMAGED, bytes(size)
        if at >= len(data) - TRAILER_BYTES:  # which only nodes need
            expected = Decrypted.BY_FIRST_KEY, plain
        assert decrypted(damaged, size, binding) == expected
        noise = data[:8] + rng.randbytes(rng.randint(1, size) + ENCRYPTION_BYTES - 8)
        assert decrypted(noise, size, binding) == (Decrypted.DAMAGED, bytes(size))


@pytest.mark.parametrize("size", [1, ENCRYPTION_BYTES])
def test_a_slice_that_is_too_short_to_be_one_is_refused(size):
    with pytest.raises(ValueError, match="do not fit"):
        decrypted(bytes(size), 100, binding_of(OLD))


@pytest.mark.parametrize("seed", range(24))
def test_slices_go_to_a_node_and_back_in_any_pieces(seed):
    rng = Random(seed)
    size, macs, compress = [3, 2048, 40_000, 400_000][seed % 4], seed % 3 > 0, seed % 8 >= 4
    (source, spans), (target, target_spans) = random_pool(rng, size), random_pool(rng, size)
    if compress:
        spans = [(0, size, size)]
        source.view[size:] = numbers(rng, (SLOTS - 1) * size)
    binding, stored_size = binding_of(OLD, blocks=2, shards=b"\0\1\2"), size + ENCRYPTION_BYTES

    def of_rank(region, spans):
        payload = Slots(region, spans).payload(range(SLOTS), array("Q", [0] * SLOTS))
        payload.binding, payload.slice_bytes, payload.compress = binding, stored_size, compress
        return payload

    def to_node(sizes):
        held.sizes = sizes
        held.extents = [(0, held.size)]
        return held

    arena = Region.create("test", SLOTS * stored_size)
    held = Payload(arena, [], stored_size, array("Q", [0] * SLOTS))
    carry(rng, of_rank(source, spans), to_node, macs)
    assert bool(held.sizes) == (compress and size > 3)
    assert size == 3 or slice_in(source, spans, 0)[:16] not in bytes(arena.view)
    carry(rng, held, reloaded := of_rank(target, target_spans), macs)
    assert set(reloaded.sums) == {Decrypted.BY_FIRST_KEY}
    for slot in range(SLOTS):
        assert slice_in(target, target_spans, slot) == slice_in(source, spans, slot)
    held.mix_checksums()
    assert not any(held.sums)
