"""Writes of the same keys that can be told apart, and the check of what each key gives."""

import os

from cluster import eventually

from kvpact import Reason, Verdict
from kvpact.executor.transfer.transfers import WINS_BEFORE_OFFERS
from kvpact.keys.forms import stamp_of

HASHES = [b"%d" % n for n in range(24)]
SLOTS = range(len(HASHES))
FORMS = ["plain", "placed"]


class Writes:
    """Every read fails the test if it gives anything but the whole write that its key allows."""

    def __init__(self, form="plain"):
        self._form = form
        self._labels = {}  # of each stored write, by its stamp

    def keys(self, replica):
        return HASHES if self._form == "plain" else replica.run("match", HASHES).keys

    def store(self, replica, label, timeout_s=15):
        """Returns the exact keys. Those of blocks that were there already name earlier writes."""
        for slot in SLOTS:
            replica.fill(slot, (label, slot))

        def attempt():
            done = replica.run("offload", self.keys(replica), SLOTS, if_absent=True)
            for key, verdict in zip(done.exact_keys, done.verdicts, strict=True):
                if verdict == Verdict.STORED:
                    self._labels[stamp_of(key)] = label
            return all(done.ok) and done.exact_keys

        return eventually(attempt, timeout_s)

    def named_by(self, exact_keys):
        return [self._labels[stamp_of(key)] for key in exact_keys]

    def read(self, replica, exact_keys=None):
        """The label that each key gave, or None for a miss, once every node answers. Without exact
        keys it reads whatever the store has."""

        def attempt():
            for slot in SLOTS:
                replica.fill(slot, "nothing")
            done = replica.run("reload", exact_keys or self.keys(replica), SLOTS)
            found = [key and self._labels[stamp_of(key)] for key in done.exact_keys]
            named = self.named_by(exact_keys) if exact_keys else found
            for slot in SLOTS:
                if done.ok[slot]:
                    assert found[slot] == named[slot] and replica.holds(slot, (named[slot], slot))
            return set(done.reasons) <= {None, Reason.ABSENT} and found

        return eventually(attempt)


def all_of(label):
    return [label] * len(HASHES)


def new_keys(count):
    return [os.urandom(16) for _ in range(count)]


def keys_sent_unasked(replica):
    """A new placed key whose offload will send its slices at once, and wait for no answer first."""
    for key in new_keys(WINS_BEFORE_OFFERS):
        assert replica.run("offload", replica.run("match", [key]).keys, [0]).ok == (True,)
    return replica.run("match", [b"key"]).keys


def new_replica(cluster, store=None, **options):
    options = {"ranks": 1, "slots": len(HASHES), "store": store or cluster.store} | options
    return cluster.replica(**options)


class Visitor(Writes):
    """Each call is made by a new replica, which knows nothing of the others, and then closes."""

    def __init__(self, cluster, store, form="plain"):
        super().__init__(form)
        self._cluster, self._store = cluster, store

    def writes(self, label):
        return self._visit(self.store, label)

    def reads(self, exact_keys=None):
        return self._visit(self.read, exact_keys)

    def _visit(self, call, argument):
        replica = new_replica(self._cluster, self._store)
        result = call(replica, argument)
        replica.close()
        return result
