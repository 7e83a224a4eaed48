"""The format stays as it is, and no bytes make its parsers fail."""

import random

import pytest
from disk.devices import NODE, FakeDevice, Mounted, block
from xxhash import xxh3_64_hexdigest, xxh3_64_intdigest

from kvpact.node.disk import layout
from kvpact.node.disk.layout import PAGE_BYTES, STORED_ENTRY, Region, Wear

CAPACITY = 300 << 10
LABEL = layout.new_label(NODE, 5, CAPACITY)


def mutated(rng, data):
    data = bytearray(data)
    for _ in range(rng.randint(1, 3)):
        data[rng.randrange(len(data))] = rng.choice([0, 1, 255, rng.randrange(256)])
    return bytes(data)


def test_the_bytes_of_version_1_do_not_change():
    entry, trailer, data = block(1, 100)
    header = layout.pack_header(LABEL, Region(1, 2, 3), layout.summary_of([entry]), 4, Wear(5, 6))
    packed = layout.pack_trailer(LABEL, entry, trailer, [memoryview(data)])
    assert xxh3_64_hexdigest(layout.pack_label(LABEL) + header + packed) == "3d2fa56af193a0b0"
    assert (LABEL.cells, LABEL.header_at(1), LABEL.cell_at(1)) == (4, 8192, 86_016)


def test_a_later_version_is_refused():
    label = Mounted(device := FakeDevice(), CAPACITY).drive.label
    device.write(0, [layout.pack_label(label._replace(version=5))])
    with pytest.raises(ValueError, match="the fake drive: its format version is 5"):
        Mounted(device, CAPACITY)


def test_cells_and_labels_fit_any_capacity():
    rng = random.Random(0)
    for _ in range(2000):
        capacity = int(2 ** rng.uniform(16.3, 46))
        label = layout.new_label(NODE, 0, capacity)
        assert label.cell_at(label.cells) + PAGE_BYTES <= label.capacity_bytes <= capacity
        assert capacity < 8 << 20 or label.cells * label.cell_bytes > 0.95 * capacity


def test_noise_is_never_taken_for_a_label_a_header_or_a_summary():
    rng = random.Random(0)
    for _ in range(1000):
        noise = rng.choice([b"", layout.MAGIC]) + rng.randbytes(rng.choice([0, 9, 98, 512, 4096]))
        assert layout.parse_label(noise) is None
        assert layout.parse_header(LABEL, 0, noise) is None
        assert layout.parse_summary(LABEL, Region(1, 0, 1), noise, 0) is None


@pytest.mark.parametrize("seed", range(5))
def test_nonsense_under_right_checks_stays_on_the_drive_and_gives_no_wrong_block(seed):
    """The device asserts that each call lies within it."""
    rng, sound = random.Random(seed), FakeDevice()
    blocks = [block(n, 20_000) for n in range(6)]
    mounted = Mounted(sound, CAPACITY)
    mounted.store(blocks)
    label, hits = mounted.drive.label, 0
    for _ in range(150):
        device, region = FakeDevice(), rng.choice(list(mounted.listed))
        device.seen = seen = bytearray(sound.seen)
        at, end = label.header_at(region.first), label.cell_at(region.stop)
        start = end - len(mounted.listed[region]) * STORED_ENTRY.size
        if (part := rng.randrange(3)) == 0:
            seen[:PAGE_BYTES] = layout._seal(mutated(rng, seen[:52]), 0)
        elif part == 1:
            fields = mutated(rng, seen[at : at + 20]) + seen[at + 20 : at + 28]
            seen[at : at + PAGE_BYTES] = layout._seal(fields, label.salt)
        else:
            seen[start:end] = summary = mutated(rng, seen[start:end])
            seen[at : at + PAGE_BYTES] = layout.pack_header(label, region, summary, 0, Wear())
        try:
            again = Mounted(device, CAPACITY)
        except ValueError as error:
            assert "belongs to node" in str(error) or "format version" in str(error)
            continue
        hits += sum(
            again.has(each, retained_s=0, pair=0) for each in blocks
        )  # a note may set these
        again.store([block(9, 30_000)])
        assert again.has(block(9, 30_000))
    assert hits > 150


def test_a_summary_whose_blocks_reach_into_it_is_damaged():
    for sector, end in [(119, 61_440), (120, None)]:
        summary = layout.summary_of([block(1, 100, sector=sector)[0]])
        check = xxh3_64_intdigest(summary, LABEL.salt)
        assert layout.parse_summary(LABEL, Region(1, 0, 1), summary, check) == end


@pytest.mark.parametrize("seed", range(5))
def test_dates_and_keys_come_back_from_any_mix_of_writes_and_restarts(seed):
    """Tiny blocks, so that the headings decide when a region is full."""
    rng, device, blocks = random.Random(seed), FakeDevice(), []
    kinds = [{}, {"date_s": 5.5}, {"date_s": 6.5, "key_id": 1 << 63}, {"key_id": 7}]
    while len(blocks) < 250:
        mounted = Mounted(device, CAPACITY)
        for _ in range(3):
            new = [
                block(len(blocks) + n, 100, **rng.choice(kinds)) for n in range(rng.randint(1, 9))
            ]
            mounted.store(new)
            blocks += new
    again = Mounted(device, CAPACITY)
    assert again.index.blocks == len(blocks) and all(map(again.has, blocks))


def test_a_heading_covers_no_entry_that_release_0_11_has_added_after_its_run():
    dated, plain = block(1, 100, date_s=5.5)[0], block(2, 100, sector=1)[0]
    summary = layout.summary_of([plain]) + layout.summary_of([dated])
    assert layout.entries_of(summary) == layout.ENTRY.pack(*plain) + layout.ENTRY.pack(*dated)
