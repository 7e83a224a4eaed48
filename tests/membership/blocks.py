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
    return sum(_reload(replica, label).ok)


def settled_hits(replica, label, timeout_s=15):
    """The count once every node answers every rank. A lookup needs only one rank's links.
    Only a block whose node was unhealthy gets another try."""
    answers = {}

    def settled():
        if set(replica.run("lookup", KEYS).reasons) <= {None, Reason.ABSENT}:
            done = _reload(replica, label)
            for slot in SLOTS:
                if done.reasons[slot] != Reason.NODE_UNHEALTHY:
                    answers.setdefault(slot, done.ok[slot])
        return len(answers) == len(SLOTS)

    eventually(settled, timeout_s)
    return sum(answers.values())


def _reload(replica, label):
    done = replica.run("reload", KEYS, SLOTS)
    assert all(replica.holds(slot, (label, slot)) for slot in SLOTS if done.ok[slot])
    return done
