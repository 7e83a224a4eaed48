"""Enough blocks that every node holds some, written and read as one operation."""

import subprocess
from itertools import count

import pytest
from cluster import eventually

from kvpact import Reason, Verdict

COUNT = 256
SLOTS = range(COUNT)

_numbers = count()


def real(test):
    return pytest.mark.etcd(pytest.mark.slow(test))


def stop(*nodes):
    for node in nodes:
        node.process.terminate()
    for node in nodes:
        assert node.process.wait(20) == 0


def refusal(node):
    """Runs its command once more, which must fail. Returns what it says."""
    command = [word for word in node.command if word != "--exit-with-parent"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=30)
    assert done.returncode == 2, done.stderr
    return done.stderr


def new_keys(blocks=COUNT):
    number = next(_numbers)
    return [b"set %d block %d" % (number, position) for position in range(blocks)]


def offload(replica, keys=None):
    """Of new bytes, and by default of new keys. Returns the completion, and the bytes' label."""
    keys, label = keys or new_keys(), next(_numbers)
    for slot in range(len(keys)):
        replica.fill(slot, (label, slot))
    return replica.run("offload", keys, range(len(keys)), if_absent=True), label


def all_stored(replica):
    return set(offload(replica)[0].verdicts) == {Verdict.STORED}


class Blocks:
    """The writes that some offloads have stored, by their exact keys."""

    def __init__(self, keys):
        self.keys = keys
        self.writes = {}  # by position: an exact key and a label

    def offer(self, replica):
        """Returns whether all are in the store now, by whoever's write."""
        done, label = offload(replica, self.keys)
        for at, verdict in enumerate(done.verdicts):
            if verdict is Verdict.STORED:
                self.writes[at] = done.exact_keys[at], label
        return all(done.ok)

    def reload(self, replica):
        """Each hit must be the very write that its key names."""
        writes = list(self.writes.items())
        done = replica.run("reload", [key for _, (key, _) in writes], range(len(writes)))
        for slot, (at, (_, label)) in enumerate(writes):
            assert not done.ok[slot] or replica.holds(slot, (label, at))
        return done

    def hits(self, replica):
        return sum(self.reload(replica).ok)

    def settled_hits(self, replica, timeout_s=15):
        """The count once every node answers. Only a block that met a fault gets another try."""
        answers = {}

        def settled():
            done = self.reload(replica)
            for slot, reason in enumerate(done.reasons):
                if reason in (None, Reason.ABSENT, Reason.RETIRED):
                    answers.setdefault(slot, done.ok[slot])
            return len(answers) == len(self.writes)

        eventually(settled, timeout_s)
        return sum(answers.values())

    def is_whole(self, replica, timeout_s=15):
        return self.settled_hits(replica, timeout_s) == len(self.writes) > 0


def store_all(replica, timeout_s=15, keys=None):
    """With the `keys` of earlier blocks it is their rival, and stores those that are not found."""
    blocks = Blocks(keys or new_keys())
    eventually(lambda: blocks.offer(replica), timeout_s)
    assert keys or len(blocks.writes) == COUNT
    return blocks


class Chain(Blocks):
    def __init__(self, replica, blocks=COUNT):
        self.hashes = new_keys(blocks)
        super().__init__(replica.run("match", self.hashes).keys)
        assert self.offer(replica) and len(self.writes) == blocks

    def is_found(self, replica):
        """By a new match, and by the keys that it was stored under."""
        count = len(self.hashes)
        return replica.run("match", self.hashes).leading_hits == self.hits(replica) == count
