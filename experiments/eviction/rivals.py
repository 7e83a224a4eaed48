"""The policies that lost. They count blocks, not bytes, as the simulator's are all one size."""

import math
from collections import OrderedDict
from itertools import accumulate
from operator import truediv


def pop_oldest(queue):
    return queue.popitem(last=False)[0]


class Lru:
    def __init__(self, capacity):
        self.queue = OrderedDict()

    def add(self, block):
        self.queue[block] = None
        self.queue.move_to_end(block)

    def touch(self, block):
        self.queue.move_to_end(block)

    def evict(self):
        return pop_oldest(self.queue)


class Sieve:
    """The hand stands between `passed` (older blocks) and `ahead` (newer ones)."""

    def __init__(self, capacity):
        self.passed, self.ahead, self.visited = OrderedDict(), OrderedDict(), set()

    def add(self, block):
        if block in self.passed or block in self.ahead:
            self.touch(block)
        else:
            self.ahead[block] = None

    def touch(self, block):
        self.visited.add(block)

    def evict(self):
        while True:
            block = pop_oldest(self.ahead)
            spared = block in self.visited
            if spared:
                self.visited.remove(block)
                self.passed[block] = None
            if not self.ahead:
                self.ahead, self.passed = self.passed, self.ahead
            if not spared:
                return block


class S3Fifo:
    def __init__(self, capacity):
        self.capacity = capacity
        self.small, self.main, self.ghosts = OrderedDict(), OrderedDict(), OrderedDict()

    def add(self, block):
        if block in self.small or block in self.main:
            self.touch(block)
        else:
            (self.main if self.ghosts.pop(block, False) else self.small)[block] = 0

    def touch(self, block):
        queue = self.small if block in self.small else self.main
        queue[block] = min(3, queue[block] + 1)

    def evict(self):
        while True:
            from_small = len(self.small) >= self.capacity / 10 or not self.main
            block, uses = (self.small if from_small else self.main).popitem(last=False)
            if uses:
                self.main[block] = 0 if from_small else uses - 1
                continue
            if from_small:
                self.ghosts[block] = True
                if len(self.ghosts) > self.capacity:
                    pop_oldest(self.ghosts)
            return block


class SecondSight:
    """An LRU of blocks seen before; others leave first. Remembers `memory` capacities of them."""

    def __init__(self, capacity, memory=math.inf):
        self.seen, self.once, self.again = OrderedDict(), OrderedDict(), OrderedDict()
        self.seen_limit = memory * capacity

    def add(self, block):
        if self.seen.pop(block, False) or block in self.again or block in self.once:
            self.touch(block)
            return
        self.seen[block] = self.once[block] = True
        if len(self.seen) > self.seen_limit:
            pop_oldest(self.seen)

    def touch(self, block):
        self.once.pop(block, None)
        self.again[block] = None
        self.again.move_to_end(block)

    def evict(self):
        return pop_oldest(self.once or self.again)


class Arc:
    """ARC, with `memory` capacities of ghosts on each side."""

    def __init__(self, capacity, memory=1):
        self.capacity = capacity
        self.ghost_limit = memory * self.capacity
        self.once, self.again = OrderedDict(), OrderedDict()
        self.once_ghosts, self.again_ghosts = OrderedDict(), OrderedDict()
        self.once_target = 0.0

    def add(self, block):
        if self.once_ghosts.pop(block, False):
            step = max(1, len(self.again_ghosts) / (len(self.once_ghosts) + 1))
            self.once_target = min(self.capacity, self.once_target + step)
        elif self.again_ghosts.pop(block, False):
            step = max(1, len(self.once_ghosts) / (len(self.again_ghosts) + 1))
            self.once_target = max(0, self.once_target - step)
        elif block not in self.once and block not in self.again:
            self.once[block] = None
            return
        self.touch(block)

    def touch(self, block):
        self.once.pop(block, None)
        self.again[block] = None
        self.again.move_to_end(block)

    def evict(self):
        if len(self.once) > self.once_target or not self.again:
            block, ghosts = pop_oldest(self.once), self.once_ghosts
        else:
            block, ghosts = pop_oldest(self.again), self.again_ghosts
        ghosts[block] = True
        if len(ghosts) > self.ghost_limit:
            pop_oldest(ghosts)
        return block


def rising_worths(entered, reused):
    """In place of `eviction._worths`: the best rate still to come, which may rise with age."""
    rooms, waiting = [], entered
    for hits in reused:
        rooms.append(max(waiting - hits / 2, entered / 50, 1.0))
        waiting -= hits
    return [
        max(map(truediv, accumulate(reused[age:]), accumulate(rooms[age:])), default=0.0)
        for age in range(len(reused) + 1)
    ]
