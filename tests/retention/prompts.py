"""Prompts with terms, and floods, on real replicas."""

import itertools
import time

from cluster import eventually

from kvpact import Reason

SLICE_BYTES, SLOTS = 8192, 64
_numbers = itertools.count()


def replica_of(cluster, **options):
    """Its blocks have 16 KiB."""
    return cluster.replica(2, SLOTS, SLICE_BYTES, **options)


def run(replica, kind, *arguments, **options):
    done = [each.result(20) for each in replica.submit(kind, *arguments, **options)]
    assert len({(each.verdicts, tuple(each.retained)) for each in done}) == 1
    return done[0]


def answered(replica, kind, *arguments, **options):
    """As `run`, but repeated while a block has failed for a fault, as on a starved machine."""

    def attempt():
        done = run(replica, kind, *arguments, **options)
        return set(done.reasons) <= {None, Reason.ABSENT, Reason.OUTLASTS} and done

    return eventually(attempt, 60)


class Prompt:
    def __init__(self, replica, blocks=4, number=None, **terms):
        number = next(_numbers) if number is None else number
        self.replica, self.hashes = replica, [b"%d %d" % (number, at) for at in range(blocks)]
        self.tenant = terms.pop("tenant", None)
        self.keys = self.match().keys
        self.stored = self.offload(**terms)
        assert all(self.stored.ok), self.stored

    def match(self, **terms):
        return run(self.replica, "match", self.hashes, tenant=self.tenant, **terms)

    def offload(self, keys=None, **terms):
        for slot, name in enumerate(self.hashes):
            self.replica.fill(slot, name)
        done = run(self.replica, "offload", keys or self.keys, range(len(self.keys)), **terms)
        self.ended_s = time.monotonic()
        return done

    def offload_again(self, **terms):
        """Its blocks are stored already, so a fault may repeat this."""
        return answered(self.replica, "offload", self.keys, range(len(self.keys)), **terms)

    def hits(self):
        """By its exact keys, once its nodes answer. A match must find no more and no fewer."""

        def attempt():
            done = run(self.replica, "reload", self.stored.exact_keys, range(len(self.keys)))
            found = self.match()
            return {*done.reasons, *found.reasons} <= {None, Reason.ABSENT} and (done, found)

        done, found = eventually(attempt)
        slots = itertools.compress(enumerate(self.hashes), done.ok)
        assert all(self.replica.holds(slot, name) for slot, name in slots)
        assert found.leading_hits == done.leading_hits
        return sum(done.ok)

    def wait_out(self, seconds):
        time.sleep(max(self.ended_s + seconds - time.monotonic(), 0))


def share(prompt):
    """Many chats begin with it, so it is copied. Returns the exact keys of each copy."""
    copies = set()

    def has_a_copy():
        found = run(prompt.replica, "match", [*prompt.hashes, b"chat %d" % next(_numbers)])
        copies.add(found.exact_keys[:-1])
        return len(copies) > 1

    eventually(has_a_copy)
    return copies


def flood(replica, mebibytes):
    for _ in range(4 * mebibytes):
        keys = [b"flood %d" % next(_numbers) for _ in range(16)]
        eventually(lambda k=keys: all(replica.run("offload", k, range(16), if_absent=True).ok))
