"""A match with `wait_s`, on any store. A test module gives these tests its own `open_replica`."""

import time

import pytest
from cluster import agreed

from kvpact import Reason

LONG_S = 600  # a test that waited this out would fail


def chain(name, length):
    return [b"%s %d" % (name.encode(), position) for position in range(length)]


def store(replica, hashes, start=0, stop=None, **terms):
    keys = replica.run("match", hashes, **terms).keys[start:stop]
    assert all(replica.run("offload", keys, range(len(keys))).ok)


def is_open(replica, submissions):
    """After a later match has ended, and so these have had their first answers."""
    replica.run("match", chain("unknown", 3))
    time.sleep(0.05)
    return not any(each.done() for each in submissions)


@pytest.mark.parametrize("machines", [1, 3])
class WaitingMatches:
    @pytest.fixture
    def writer(self, open_replica):
        return open_replica(slots=100, machines=1)

    @pytest.fixture
    def reader(self, open_replica, machines):
        return open_replica(slots=100, machines=machines)

    def test_it_ends_when_the_last_block_is_stored_in_whatever_order(self, writer, reader):
        hashes = chain("prompt", 100)
        for slot in range(100):
            writer.fill(slot, slot)
        waiting = reader.submit("match", hashes, wait_s=LONG_S, tenant="acme")
        store(writer, hashes, tenant="another")
        keys = writer.run("match", hashes, tenant="acme").keys
        for part in (range(70, 100), range(30), range(30, 69), range(69, 70)):
            assert is_open(reader, waiting)
            assert all(writer.run("offload", keys[part.start : part.stop], part).ok)
        found = agreed(waiting)
        assert found.leading_hits == 100
        assert all(reader.run("reload", found.keys, range(100)).ok)
        assert all(reader.holds(slot, slot) for slot in range(100))
        assert reader.run("match", hashes, wait_s=LONG_S, tenant="acme").leading_hits == 100

    def test_no_hit_has_expired_by_its_deadline(self, writer, reader):
        """K659."""
        keys = writer.run("match", hashes := chain("prompt", 4)).keys
        assert all(writer.run("offload", keys[:2], range(2), expire_s=1).ok)
        assert not reader.run("match", hashes, wait_s=LONG_S, deadline_s=1.01).leading_hits

    def test_whatever_ends_it_early_the_ranks_agree(self, writer, reader):
        store(writer, hashes := chain("prompt", 40), stop=25)
        for limits, reason in (
            ({"wait_s": 0.5}, Reason.ABSENT),
            ({"wait_s": LONG_S, "deadline_s": 1}, Reason.DEADLINE),
        ):
            began_s = time.monotonic()
            done = reader.run("match", hashes, **limits)
            assert time.monotonic() - began_s > 0.9 * min(limits.values())
            assert (done.leading_hits, done.reasons[25]) == (25, reason)
        waiting = reader.submit("match", hashes, wait_s=LONG_S)
        for rank in range(3):  # of which only one walks
            cancelled = reader.submit("match", hashes, wait_s=LONG_S)
            assert is_open(reader, cancelled)
            cancelled[rank].cancel()
            assert set(agreed(cancelled).reasons) == {Reason.CANCELLED}
        assert all(reader.run("offload", done.keys[25:], range(15)).ok)
        assert agreed(waiting).leading_hits == 40
