"""K962: an expired block's bytes leave memory and drives within an hour, and no others do."""

import errno
from random import Random
from types import SimpleNamespace

import pytest
from cluster import eventually
from disk.nodes import disk_flags, quiet_folder
from disk.tiers import Rig, contents
from indexes import complete, run_of, served, stamps_of
from membership.blocks import stop

from kvpact.node.disk.drive import Drive
from kvpact.node.serve.erasures import Erasures
from kvpact.protocol.expiries import Outlasting, expiries
from kvpact.protocol.revocations import erasure
from kvpact.protocol.terms import Terms
from kvpact.timing import EXPIRY_S, TICK_S

HOUR_S, SIZE = 3600, 4000


class Node(Rig):
    def __init__(self, seed=0, **options):
        self.rng = Random(seed)
        super().__init__(**options)

    def restart(self):
        super().restart()
        region = SimpleNamespace(view=self.memory)
        self.erasures = Erasures(SimpleNamespace(index=self.index, tier=self.tier, region=region))

    def write(self, count, expire_s=None, size=SIZE):
        stored = self.store(run_of(self.rng, count), size, terms=Terms(expire_s=expire_s))
        return [(block, stamp, contents(block, stamp, size)) for block, stamp in stored.items()]

    def wait(self, for_s):
        for _ in range(int(for_s / 60)):
            self.settle(60)
            while self.index.tidy():
                pass
            for _ in range(40):
                self.now += min(self.erasures.turn(self.now), TICK_S) / 100
                self.erasures.turn(self.now + TICK_S)

    def places_of(self, writes):
        """Those that have a sector's beginning of any of them."""
        starts = {data[at : at + 32] for *_, data in writes for at in range(0, len(data), 512)}
        places = {"memory": self.memory, "drive": self.devices[0].seen}
        return {
            name
            for name, held in places.items()
            if any(bytes(held[at : at + 32]) in starts for at in range(0, len(held), 512))
        }

    def serves_all(self, writes):
        return all(self.reload([block for block, *_ in writes], [each[1] for each in writes]))


@pytest.fixture
def zeroed(monkeypatch):
    """The sizes of all that any drive has looked at to overwrite, and of what it then has."""
    sizes, zero = SimpleNamespace(read=[], written=[]), Drive.zero

    def counted(drive, at, size):
        before = drive.lifetime_bytes
        zero(drive, at, size)
        sizes.read.append(size), sizes.written.append(drive.lifetime_bytes - before)

    monkeypatch.setattr(Drive, "zero", counted)
    return sizes


def test_each_goes_within_an_hour_of_its_own_end():
    node = Node()
    lasting, first, second = node.write(4), node.write(4, 3), node.write(4, 2 * HOUR_S)
    assert node.places_of(first) == {"memory", "drive"}
    node.wait(HOUR_S)
    assert not node.places_of(first) and node.serves_all(lasting + second)
    assert node.erasures.expired_for_s == 0
    node.wait(1.5 * HOUR_S)
    assert 0 < node.erasures.expired_for_s < HOUR_S
    node.wait(0.5 * HOUR_S)
    assert not node.places_of(second) and node.serves_all(lasting)


def test_they_leave_memory_that_they_came_to_from_a_drive():
    node = Node()
    writes = node.write(4, HOUR_S)
    node.rest()
    node.restart()
    assert node.serves_all(writes) and node.places_of(writes) == {"memory", "drive"}
    node.wait(2 * HOUR_S)
    assert not node.places_of(writes)


def test_a_dead_writers_go_too_and_the_wipes_then_end():
    """K1181."""
    node, blocks = Node(), run_of(Random(1), 4)
    tag, _ = complete(node.index, blocks, SIZE, terms=Terms(expire_s=3))
    writes = [(b, s, contents(b, s, SIZE)) for b, s in zip(blocks, stamps_of(tag, 4), strict=True)]
    for block, stamp, data in writes:
        ((at, size),) = served(node.index, [block], [stamp])[block][1]
        node.memory[at : at + size] = data
    node.index.expire(EXPIRY_S)
    assert node.places_of(writes) == {"memory"}
    node.wait(HOUR_S)
    assert not node.places_of(writes) and not node.erasures.expired_for_s


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("after_s", [5, 2 * HOUR_S])
def test_those_that_an_earlier_release_has_shortened_go_too(after_s, restarts):
    """K1182."""
    node = Node()
    node.wait(HOUR_S)
    lasting, shortened = node.write(4), node.write(4)
    node.rest()
    if restarts:
        node.restart()
    node.index.revoke(expiries([Outlasting(each[1]) for each in shortened], node.now + after_s))
    node.wait(after_s - 60)
    assert node.serves_all(shortened)
    node.wait(HOUR_S)
    assert not node.places_of(shortened) and node.serves_all(lasting)


def test_an_erasure_does_not_forget_which_have_gone():
    """K1250."""
    node = Node()
    node.write(4, 60)
    node.wait(3 * HOUR_S)
    node.index.revoke([erasure(b"t" * 12, 1)])
    for _ in range(200):
        node.step()
        assert not node.erasures.expired_for_s
    assert node.tier.wiped


def test_a_drive_loses_those_that_a_kill_has_left_without_entries():
    node = Node()
    writes = node.write(4, 3)
    node.restart()
    assert not node.stats.disk_blocks and node.places_of(writes) == {"drive"}
    node.wait(HOUR_S)
    assert not node.places_of(writes)


@pytest.mark.parametrize("seed", range(4))
def test_none_stays_in_what_later_blocks_of_other_sizes_leave_uncovered(seed):
    node = Node(seed, disk_bytes=512 << 10)
    ended = [write for _ in range(30) for write in node.write(4, 3)]
    for _ in range(12):
        last = [w for _ in range(3) for w in node.write(1, size=node.rng.choice([25_000, 35_000]))]
        node.wait(HOUR_S / 12)
        assert node.serves_all(last[-1:])
    assert not node.places_of(ended)


def test_a_drive_that_comes_round_in_time_writes_nothing_for_them(zeroed):
    node = Node(disk_bytes=512 << 10)
    for _ in range(2 * 60):  # it comes round in about four minutes
        for _ in range(7):
            node.write(4, 3)
        node.wait(60)
    assert zeroed.read and not any(zeroed.written)


def test_a_node_without_expiries_looks_at_nothing(zeroed):
    (node := Node()).write(8)
    node.memory[-512:] = b"\1" * 512
    node.wait(2 * HOUR_S)
    assert not zeroed.read and node.memory[-1]


@pytest.mark.parametrize("call", ["write", "sync"])
def test_a_wipe_that_fails_is_repeated_and_shows(call):
    node = Node()
    writes = node.write(4, 3)
    node.rest()
    node.devices[0].fail([call])
    node.erasures.sync = lambda done: done(OSError(errno.EIO, "as planned"))
    node.wait(HOUR_S + 60)
    assert node.erasures.expired_for_s > HOUR_S
    node.devices[0].fail([])
    node.erasures.sync = lambda done: done(None)
    node.wait(300)
    assert not node.places_of(writes) and node.erasures.expired_for_s == 0


def test_the_blocks_of_a_list_that_cannot_be_read_are_spared():
    node = Node()
    lasting, ended = node.write(4), node.write(4, 3)
    node.rest()
    label = node.tier.bays[0].label
    node.devices[0].fail(["read"], label.header_at(0), label.header_at(1))
    node.restart()
    node.wait(HOUR_S)
    assert not any(node.has([block for block, *_ in lasting]))
    node.devices[0].fail([])
    node.wait(HOUR_S)
    assert node.serves_all(lasting) and not node.places_of(ended)


SOONER = """
from kvpact import timing
timing.EXPIRED_WIPE_S, timing.EXPIRED_GRACE_S = 2.0, 1.0
from kvpact.node.disk import wipe
wipe.REST_S = 1.0
"""


@pytest.mark.slow
@pytest.mark.parametrize("restarts", [False, True])
def test_they_leave_a_real_nodes_files(cluster, tmp_path, restarts):
    """One that restarts had dropped them from its ledger before."""
    (tmp_path / "sitecustomize.py").write_text(SOONER)
    folder, drive, sooner = (
        quiet_folder(cluster),
        quiet_folder(cluster),
        {"PYTHONPATH": str(tmp_path)},
    )
    flags = "--data-dir", folder, *disk_flags(drive, capacity="2MiB")
    node = cluster.node("2MiB", *flags, env={} if restarts else sooner)
    replica = cluster.replica(1)
    replica.fill(0, "lasting"), replica.fill(1, "expiring")
    lasting, expiring = (bytes(replica.pools[0][slot]) for slot in (0, 1))

    def files_with(data):
        files = folder / "kvpact.blocks", drive / "kvpact.disk"
        return sum(data[:64] in file.read_bytes() for file in files)

    def store(name, slot, **terms):
        return all(replica.run("offload", [name], [slot], if_absent=True, **terms).ok)

    eventually(lambda: store(b"lasting", 0) and files_with(lasting) == 2, 60)
    eventually(lambda: store(b"expiring", 1, expire_s=2) and files_with(expiring) == 2, 60)
    if restarts:
        eventually(lambda: node.stats().blocks == 1, 60)
        stop(node)
        node.env |= sooner
        node.start()
    eventually(lambda: not files_with(expiring), 120)
    assert files_with(lasting) == 2
