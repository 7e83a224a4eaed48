"""Real nodes with disks, and sets of blocks that are larger than their memory."""

import itertools
import time
from pathlib import Path
from tempfile import TemporaryDirectory

from cluster import eventually

from kvpact import Verdict
from kvpact.timing import COMMIT_S

_sets = itertools.count()


def disk_flags(*folders, capacity="32MiB", writes="unlimited"):
    disks = [word for folder in folders for word in ("--disk", folder)]
    return [*disks, "--disk-capacity", capacity, "--disk-writes", writes]


def quiet_folder(cluster):
    """Other tests can stall the machine's disk for so long that it counts as hung."""
    return Path(cluster.enter_context(TemporaryDirectory(dir="/dev/shm")))


def await_commit():
    time.sleep(2 * COMMIT_S)


class Stored:
    """So many new blocks. It lets the nodes' disks keep up, if it is given the nodes."""

    def __init__(self, replica, count, *nodes, at_once=8):
        self.name, self.exact_keys = next(_sets), []
        self.hashes = [b"set %d block %d" % (self.name, at) for at in range(count)]
        keys = replica.run("match", self.hashes).keys
        before = sum(node.stats().disk_blocks for node in nodes)
        for start in range(0, count, at_once):
            stop = min(start + at_once, count)
            for at in range(start, stop):
                replica.fill(at - start, (self.name, at))
            done = replica.run("offload", keys[start:stop], range(stop - start))
            assert set(done.verdicts) == {Verdict.STORED}
            self.exact_keys += done.exact_keys
            if nodes:
                eventually(lambda n=stop: sum(x.stats().disk_blocks for x in nodes) >= before + n)

    def reload(self, replica):
        """Each hit must be the very write."""
        for pool, at in itertools.product(replica.pools, range(len(self.hashes))):
            pool[at][:] = bytes(pool.slice_bytes)
        done = replica.run("reload", self.exact_keys, range(len(self.hashes)))
        assert all(replica.holds(at, (self.name, at)) for at, ok in enumerate(done.ok) if ok)
        return done

    def hits(self, replica):
        return sum(self.reload(replica).ok)

    def matched(self, replica):
        return replica.run("match", self.hashes).leading_hits
