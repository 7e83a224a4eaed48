"""Clients of placed keys, whose keys and maps may be of any age, even from an etcd that is lost."""

from itertools import count
from random import Random

from simulation.checks import Violation

BLOCKS = 6
EVICTION_CHANCE = 0.05


class PlacedKeys:
    def __init__(self, world, seed):
        self._world, self._rng = world, Random(f"placed {seed}")
        self.blocks = [self._rng.randbytes(16) for _ in range(BLOCKS)]
        self.eviction_chance = EVICTION_CHANCE
        self._writes = count(1)
        self._last_stored = {}  # by key, which is a block and the id of its match's map

    def traffic(self, writes):
        rng, maps = self._rng, self._world.maps
        for block in rng.sample(self.blocks, 2) if maps else ():
            matched_by, view = (rng.choice([maps[-1], rng.choice(maps)]) for _ in range(2))
            node, name = self._route(block, matched_by, view)
            if name and writes and rng.random() < self.eviction_chance:
                node.directory.blocks.pop(name, None)
            elif name:
                self._use(node, name, (block, matched_by.id), writes and rng.random() < 0.4)

    def everywhere(self, matched_by, view, write):
        """Whether every block hits now, if need be after an offload."""
        routes = {block: self._route(block, matched_by, view) for block in self.blocks}
        return all(
            name and self._use(node, name, (block, matched_by.id), write)
            for block, (node, name) in routes.items()
        )

    def _route(self, block, matched_by, view):
        """As an executor with the map `view` does, to any process that has the address."""
        place, address = int.from_bytes(block[:4], "little"), self._world.address_of(view, block)
        nodes = [node for node in self._world.living() if node.address == address]
        if not nodes or view.unmoved(matched_by.id, [place]) != [True]:
            return None, b""
        node = self._rng.choice(nodes)
        return node, node.fence.names([block], view.tenure_of[address])[0]

    def _use(self, node, name, key, write):
        blocks, counts = node.directory.blocks, self._world.counts
        if write and name not in blocks:
            blocks[name] = self._last_stored[key] = next(self._writes)
        if name not in blocks:
            return False
        if blocks[name] < self._last_stored.get(key, 0):
            raise Violation("one placed write", f"{node.address} served a replaced write")
        counts["placed hit" if node.fence.leased else "placed hit with no lease"] += 1
        return True
