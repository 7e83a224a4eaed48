"""Coded slices are stored data: every processor writes the bytes that docs/compression.md gives."""

from array import array
from pathlib import Path
from random import Random

import pytest
from xxhash import xxh3_64_intdigest

from kvpact.harness.load.contents import draw_contents
from kvpact.net import _pump

PLAIN, BFLOAT16, FLOAT16, FP8_E4M3, FP8_E5M2 = range(5)
NAMES = {"bfloat16": BFLOAT16, "float16": FLOAT16, "fp8_e4m3": FP8_E4M3, "fp8_e5m2": FP8_E5M2}
# Parts of the cache of SmolLM2-135M-Instruct, each with a tile of noise, as release 0.9 coded them.
FIXTURES = Path(__file__).parent / "fixtures"
GUARD = b"guard" * 20


@pytest.fixture(params=["avx512", "avx2", "portable"])
def coder(request):
    if not _pump.use_coder(request.param):
        pytest.skip(f"this processor lacks {request.param}")
    yield request.param
    _pump.use_coder(None)


def whole(data):
    return memoryview(data), [(0, len(data))]


def encode(plain, number_type):
    sums = array("Q", [0])
    sizes, stored = _pump.encode(*whole(plain), len(plain), sums, number_type)
    assert sums[0] == xxh3_64_intdigest(plain) and list(array("I", sizes)) == [len(stored)]
    return stored


def decode(slices, size):
    """Each slice's bytes, or None where the sum does not vouch for them."""
    total, sums = size * len(slices), array("Q", [0] * len(slices))
    memory, sizes = bytearray(GUARD + bytes(total) + GUARD), array("I", map(len, slices))
    _pump.decode(memoryview(memory), [(len(GUARD), total)], size, sums, sizes, b"".join(slices))
    assert memory.startswith(GUARD) and memory.endswith(GUARD)
    found = [bytes(memory[len(GUARD) + n * size :][:size]) for n in range(len(slices))]
    return [x if xxh3_64_intdigest(x) == s else None for x, s in zip(found, sums, strict=True)]


def checksum_at_a_node(stored, size):
    sums = array("Q", [0])
    _pump.mix_stored_checksums(*whole(stored), size, sums, array("I", [len(stored)]))
    return sums[0]


class Reader:
    def __init__(self, data):
        self.data, self.bit = data, 0

    def bits(self, count):
        self.bit += count
        return [self.data[at // 8] >> at % 8 & 1 for at in range(self.bit - count, self.bit)]

    def take(self, count):
        start = -(-self.bit // 8)
        self.bit = 8 * (start + count)
        return self.data[start : start + count]


def tile_by_the_manual(reader, size):
    if (number_type := reader.take(1)[0]) == PLAIN:
        return reader.take(size)
    width, spare = {BFLOAT16: (2, 0), FLOAT16: (2, 3), FP8_E4M3: (1, 4), FP8_E5M2: (1, 3)}[
        number_type
    ]
    count, lowest = size // width, reader.take(1)[0]
    bottoms, spares = reader.take(size - count), [reader.bits(count) for _ in range(spare)]
    grades, rising = reader.bits(count), range(count)
    for _ in range(6):
        rising = [n for n, bit in zip(rising, reader.bits(len(rising)), strict=True) if bit]
        for n in rising:
            grades[n] += 2
    rare, plain = dict(zip(rising, reader.take(len(rising)), strict=True)), b""
    for n, grade in enumerate(grades):
        if (top := rare.get(n)) is None:
            exponent = lowest + (8, 7, 9, 6, 5, 10, 4, 3, 2, 11, 1, 0)[grade]
            top = (exponent << spare) % 256 + sum(p[n] << bit for bit, p in enumerate(spares))
        rotated = top << 8 | bottoms[n] if bottoms else top
        plain += (rotated >> 1 | rotated % 2 << 8 * width - 1).to_bytes(width, "little")
    return plain


def slice_by_the_manual(stored, size):
    if len(stored) == size:
        return stored
    reader, tiled = Reader(stored), size - size % 128
    tiles = [tile_by_the_manual(reader, min(tiled - at, 2048)) for at in range(0, tiled, 2048)]
    plain = b"".join(tiles) + reader.take(size - tiled)
    checksums = [xxh3_64_intdigest(plain), xxh3_64_intdigest(stored[:-8])]
    assert list(array("Q", reader.take(100))) == checksums
    return plain


def odd_contents(rng, size):
    """Stretches of numbers, noise, one value, and few values that lie far apart."""
    data = b""
    while len(data) < size:
        count = rng.choice([2, 64, 128, 700, 2048, 9000])
        data += rng.choice(
            [
                draw_contents(
                    rng.choice(["bfloat16", "float16", "fp8"]), count, rng.getrandbits(32)
                ),
                rng.randbytes(count),
                rng.choice([b"\0", b"\xff", b"\x80", b"\x7f"]) * count,
                bytes(rng.choices(rng.randbytes(3), [100, 10, 1], k=count)),
            ]
        )
    return data[:size]


@pytest.mark.parametrize("name", NAMES)
def test_the_stored_form_of_a_real_cache_never_changes(coder, name):
    plain, coded = ((FIXTURES / f"{name}.{form}").read_bytes() for form in ("plain", "coded"))
    assert len(coded) < len(plain)
    assert _pump.number_type(*whole(plain), len(plain)) == NAMES[name]
    assert encode(plain, NAMES[name]) == coded
    assert decode([coded], len(plain)) == [plain] == [slice_by_the_manual(coded, len(plain))]


@pytest.mark.parametrize("seed", range(10))
def test_any_bytes_come_back_whatever_they_are_taken_for(coder, seed):
    rng, shrunk = Random(seed), 0
    for size in (1, 16, 17, 127, 128, 2047, 2048, 8192, 8193, rng.randrange(1, 400_000)):
        plain = odd_contents(rng, size)
        forms = [encode(plain, number_type) for number_type in range(5)]
        assert decode(forms, size) == [plain] * 5
        assert all(len(form) < size or form == plain for form in forms)
        assert {checksum_at_a_node(form, size) for form in forms} == {xxh3_64_intdigest(plain)}
        if size < 9000:
            assert slice_by_the_manual(rng.choice(forms[1:]), size) == plain
        _pump.use_coder("portable")
        assert [encode(plain, number_type) for number_type in range(5)] == forms
        _pump.use_coder(coder)
        shrunk += sum(len(form) < size for form in forms)
    assert shrunk


@pytest.mark.parametrize("seed", range(10))
def test_a_damaged_slice_shows_at_a_node_and_spares_its_neighbours(coder, seed):
    rng = Random(seed)
    for _ in range(20):
        size = rng.choice([300, 2048, 5001, 20_000, 250_000])
        plain = odd_contents(rng, min(size, 20_000)).ljust(size, b"\x3f")
        good = encode(plain, rng.randrange(1, 5))
        for _ in range(20):
            bad, at = bytearray(good), rng.choice([0, rng.randrange(len(good))])
            noise = rng.choice([rng.randbytes, lambda count: b"\xff" * count])
            tile = bytes([rng.randrange(6)]) + noise(rng.choice([0, 1, 50, 7000]))
            bad[at : at + rng.choice([0, len(tile), size])] = tile
            if (bad := bytes(bad[:size])) == good:
                continue
            before, _, after = decode([good, bad, good], size)
            assert before == after == plain
            assert checksum_at_a_node(bad, size) != xxh3_64_intdigest(plain)


@pytest.mark.parametrize("size", [4 << 10, 640 << 10])
@pytest.mark.parametrize(
    ("contents", "least"), [("bfloat16", 1.45), ("float16", 1.14), ("fp8", 1.14)]
)
def test_the_type_is_found_from_the_contents_which_shrink_as_promised(contents, least, size):
    slices = [draw_contents(contents, size, seed) for seed in range(8)]
    coded = [encode(plain, _pump.number_type(*whole(plain), size)) for plain in slices]
    assert 8 * size / sum(map(len, coded)) > least


def test_padding_does_not_hide_the_type():
    plain = bytes(6 << 20) + draw_contents("float16", 2 << 20, 0)
    assert _pump.number_type(*whole(plain), len(plain)) == FLOAT16


def test_noise_and_tiny_slices_are_not_worth_coding():
    assert not any(_pump.number_type(*whole(Random(n).randbytes(4096)), 4096) for n in range(200))
    assert not _pump.number_type(*whole(bytes(10_000)), 1000)


@pytest.mark.parametrize("sizes", [[], [0], [101], [50, 50], [9]])
def test_sizes_that_do_not_fit_are_refused(sizes):
    slices = *whole(bytearray(100)), 100, array("Q", [0]), array("I", sizes)
    with pytest.raises(ValueError, match="do not fit"):
        _pump.decode(*slices, bytes(10))
    with pytest.raises(ValueError, match="do not fit"):
        _pump.mix_stored_checksums(*slices)
