"""An index with a disk tier, whose drives' calls are made when the test says so."""

import random
from array import array
from math import inf

from disk.devices import NODE, FakeDevice
from indexes import complete, stamps_of

from kvpact.node.disk.budget import Allowance
from kvpact.node.disk.seam import Disks, Port
from kvpact.node.disk.tier import Tier
from kvpact.node.index.hiding import SHOW_ALL
from kvpact.node.index.index import Index
from kvpact.protocol import codes
from kvpact.protocol.keeping import Keeping
from kvpact.timing import COMMIT_S, TICK_S

SIZE = 4000
UNLIMITED = Allowance()


def contents(block, stamp, size):
    return random.Random(block + stamp.to_bytes(8)).randbytes(size)


class Rig:
    def __init__(
        self, memory_blocks=32, disk_bytes=2 << 20, allowance=UNLIMITED, drives=1, ledger=None
    ):
        self._new_index = ledger.open if ledger else Index
        self.devices, self.now = [FakeDevice() for _ in range(drives)], 0.0
        self.hung = set()  # numbers of drives
        ports = [
            Port(f"drive {n}", lambda d=device: d, lambda *job, n=n: self.calls.append((n, *job)))
            for n, device in enumerate(self.devices)
        ]
        self.disks, self.memory_blocks = Disks(NODE, disk_bytes, allowance, ports), memory_blocks
        self._rng = random.Random(0)
        self.restart()

    def restart(self):
        """As after a kill."""
        self.calls, self.index = [], self._new_index(self.memory_blocks * 4096)
        self.memory = memoryview(bytearray(self.index.arena.capacity_bytes))
        self.stats, self.published = self.index.stats, self.index.published

        def learn(records):
            self.index.revoke([entry for _, entry in records])

        self.tier = Tier(self.disks, self.index, self.memory, self._rng, learn, lambda: None)
        self.settle()

    def turn(self):
        self.index.clock_s = self.now
        return self.tier.turn(self.now)

    def make(self, job):
        self.calls.remove(job)
        try:
            outcome = job[1]()
        except OSError as error:
            outcome = error
        job[2](outcome)

    def step(self):
        """False if there was nothing to do."""
        is_busy = self.turn()
        for job in (due := [job for job in self.calls if job[0] not in self.hung]):
            self.make(job)
        return is_busy or bool(due)

    def settle(self, for_s=0.0):
        self.now += for_s
        while self.step():
            pass
        self.tier.count()

    def rest(self, for_s=6.0):
        """Long enough for all that waits for a time."""
        for _ in range(int(2 * for_s / COMMIT_S)):
            self.settle(COMMIT_S / 2)
            while self.index.tidy():
                pass

    def renew(self, writes, until_s):
        stamps = array("Q", writes.values())
        self.index.keeper.amend(list(writes), stamps, Keeping(retained_s=until_s))

    def retained_s(self, writes):
        keepings = self.index.keeper.keepings(list(writes), array("Q", writes.values()))
        return [each and each.retained_s for each in keepings]

    def store(self, blocks, size=SIZE, settle=True, **names):
        """Returns the stamp of each block that it wrote."""
        self.index.clock_s = self.now
        tag, outcome = complete(self.index, blocks, size, **names)
        writes = zip(blocks, stamps_of(tag, len(blocks)), outcome, strict=True)
        stored = {block: stamp for block, stamp, code in writes if code == codes.STORED}
        for block, stamp in stored.items():
            data = contents(block, stamp, size)
            for at, length in self._extents(block, stamp)[1]:
                self.memory[at : at + length], data = data[:length], data[length:]
        self.index.settle(tag, outcome)
        if settle:
            self.settle()
        return stored

    def has(self, blocks, stamps=()):
        outcome, _ = self.index.look_up(blocks, self.index.order, array("Q", stamps), SHOW_ALL)
        return [code == codes.HIT for code in outcome]

    def in_memory(self, blocks):
        return self.published.has(blocks, array("Q", [0] * len(blocks)))

    def serves(self, block, stamp=0):
        """From memory. A hit must be the very write."""
        if found := self._extents(block, stamp):
            data = b"".join(self.memory[at : at + length] for at, length in found[1])
            assert stamp in (0, found[0]) and data == contents(block, found[0], len(data))
        return bool(found)

    def reload(self, blocks, stamps=()):
        stamps = array("Q", stamps or [0] * len(blocks))
        stream, hits = self.tier.stream(blocks, stamps, True), []
        for _ in range(100 + 2 * len(blocks)):
            at = len(hits)
            stop = at + stream.ready(at, len(blocks) - at)
            hits += map(self.serves, blocks[at:stop], stamps[at:stop])
            self.published.touch(blocks[at:stop], self.now)
            if stop == len(blocks):
                self.settle()
                return hits
            # As in a node, a waiting request is tried again before any further read begins.
            self.now += TICK_S * (at == stop)
            self.step()
        arena = self.index.arena
        # In a memory of a few blocks, hung calls and new blocks may leave no room for a read.
        held_bytes = self.published.policy.held_bytes
        assert self.calls and arena.capacity_bytes <= 8 * 4096, "the reload gets no further"
        assert held_bytes <= arena.capacity_bytes / 2 and not self.published.policy.victim()
        return hits + [False] * (len(blocks) - len(hits))

    def _extents(self, block, stamp):
        for _, segment, at, _ in self.index.find(
            [block], self.index.order, array("Q", [stamp]), SHOW_ALL
        )[1]:
            extents = self.index.arena.slices([segment.starts[at]], 0, segment.origin.size)
            return segment.stamps[at], extents
        return None


class SlowRig(Rig):
    """Its one drive takes time: so many bytes a second, and so long for each call."""

    def __init__(self, *args, **names):
        self.rate, self.call_s, self.tick_s, self._ending = inf, 0.0, 0.005, []
        super().__init__(*args, **names)

    def tick(self):
        """Use this in the place of `settle`."""
        self.now += self.tick_s
        for ending in [each for each in self._ending if each[0] <= self.now]:
            self._ending.remove(ending)
            ending[1](ending[2])
        while self.turn():
            pass
        while self.calls:
            (_, call, done), sizes = self.calls.pop(0), []
            self.devices[0].before = lambda _, at, size, sizes=sizes: sizes.append(size)
            outcome = call()
            took_s = sum(sizes) / self.rate + len(sizes) * self.call_s
            self._ending.append((self.now + took_s, done, outcome))

    def is_safe(self, writes):
        """Whether a power cut would spare them all."""
        stamps = array("Q", writes.values())
        spots = [spot for _, spot in self.tier.find(list(writes), stamps, range(len(writes)))]
        return len(spots) == len(writes) and all(bay.has_saved(*place) for bay, *place in spots)

    def restart(self):
        self._ending.clear()
        super().restart()
