"""Enough blocks that every node holds some, written and read as one operation."""

from cluster import eventually

from kvpact import Reason

KEYS = [b"key-%d" % number for number in range(256)]
SLOTS = range(len(KEYS))


def offload(replica, label):
    for slot in SLOTS:
        replica.fill(slot, (label, slot))
    return replica.run("offload", KEYS, SLOTS)


def store_all(replica, label, timeout_s=15):
    eventually(lambda: all(offload(replica, label).ok), timeout_s)


def hits(replica, label):
    """How many blocks come back. Each must be this label's."""
    done = replica.run("reload", KEYS, SLOTS)
    assert all(replica.holds(slot, (label, slot)) for slot in SLOTS if done.ok[slot])
    return sum(done.ok)


def settled_hits(replica, label, timeout_s=15):
    """The count once every node answers."""
    eventually(lambda: set(replica.run("lookup", KEYS).reasons) <= {None, Reason.ABSENT}, timeout_s)
    return hits(replica, label)
