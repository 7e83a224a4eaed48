"""Blocks with `copies=2` outlast a rack, on real processes, in etcd and on a fixed list."""

import pytest
from cluster import eventually
from membership.blocks import new_keys, real

from kvpact import Reason, Verdict
from kvpact.cli import main

COUNT, BLOCK_BYTES = 70, 32 << 10


class Racks:
    def __init__(self, store, is_listed):
        self.store, self.is_listed, self.nodes = store, is_listed, {}

    def start(self, racks):
        """One node for each letter. A space stands for one that names no rack."""
        cluster = self.store.cluster
        for rack in racks:
            flags = [] if rack == " " else ["--rack", rack]
            node = cluster.node("64MiB", *flags) if self.is_listed else self.store.node(*flags)
            self.nodes[node] = rack
        if not self.is_listed:
            self.store.admin.wait_even(len(self.nodes), 30)
        return self

    def replica(self, **options):
        listed = {"store": self.store.cluster.store} if self.is_listed else {}
        return self.store.replica(**listed, **options)

    def kill(self, rack):
        for node in (killed := [node for node, own in self.nodes.items() if own == rack]):
            node.kill()
            del self.nodes[node]
        return killed

    def hold(self, copies):
        """Whether the living nodes have so many, and none is short of its other one."""
        stats = [node.stats() for node in self.nodes]
        return sum(each.blocks for each in stats) == copies and not any(
            each.short_blocks for each in stats
        )


class Written:
    """Some plain blocks and a chain, each with two copies."""

    copies = 4 * COUNT

    def __init__(self, replica, first_with_one=False):
        self.hashes, plain = new_keys(COUNT), new_keys(COUNT)
        self.keys = [plain, replica.run("match", self.hashes).keys]
        for keys in list(self.keys):
            for slot in range(COUNT):
                replica.fill(slot, self.hashes[slot])
            if first_with_one:
                assert all(replica.run("offload", keys, range(COUNT)).ok)
                for slot in range(COUNT):
                    replica.fill(slot, "a rival's bytes")
            done = replica.run("offload", keys, range(COUNT), if_absent=True, copies=2)
            assert set(done.verdicts) == {Verdict.HIT if first_with_one else Verdict.STORED}, done
            self.keys.append(done.exact_keys)

    def require_all(self, replica):
        match = replica.run("match", self.hashes)
        assert match.leading_hits == COUNT
        for keys in (*self.keys, match.keys):
            for slot in range(COUNT):
                replica.fill(slot, "nothing")
            assert all((done := replica.run("lookup", keys)).ok), done
            assert all((done := replica.run("reload", keys, range(COUNT))).ok), done
            assert all(map(replica.holds, range(COUNT), self.hashes))


@pytest.fixture(params=["etcd", "fixed list"])
def racks(request, store):
    return Racks(store, is_listed=request.param == "fixed list")


@real
def test_blocks_outlast_one_rack_after_another(racks):
    replica = racks.start("aabbc").replica()
    written = Written(replica)
    eventually(lambda: racks.hold(written.copies))
    racks.kill("a")
    written.require_all(replica)
    written.require_all(racks.replica())
    eventually(lambda: written.require_all(replica) or racks.hold(written.copies), 60)
    racks.kill("b")
    written.require_all(replica)


@real
def test_a_rack_that_comes_back_empty_hides_no_block_and_is_filled_again(racks):
    replica = racks.start("aab").replica()
    written = Written(replica, first_with_one=True)
    for node in racks.kill("a"):
        node.start()
        racks.nodes[node] = "a"
    written.require_all(replica := racks.replica())
    eventually(lambda: written.require_all(replica) or racks.hold(written.copies), 30)
    racks.kill("b")
    written.require_all(replica)


@real
def test_two_nodes_do_where_there_are_no_racks(racks):
    written = Written(replica := racks.start("  ").replica())
    next(iter(racks.nodes)).kill()
    written.require_all(replica)


@real
@pytest.mark.parametrize("layout", [" ", "aa"], ids=["one node", "one rack"])
def test_the_verdict_says_so_if_there_can_be_no_second_copy(racks, layout):
    replica, keys = racks.start(layout).replica(), new_keys(8)
    assert all(replica.run("offload", keys[:4], range(4)).ok)
    done = replica.run("offload", keys, range(8), if_absent=True, copies=2)
    assert set(done.reasons) == {Reason.NO_SECOND_COPY}
    assert list(replica.run("lookup", keys).ok) == [True] * 4 + [False] * 4


@real
def test_a_join_and_a_drain_leave_two_copies_of_each(store):
    racks = Racks(store, is_listed=False).start("ab")
    written, leaver = Written(replica := racks.replica()), next(iter(racks.nodes))
    racks.start("c")
    assert store.run("drain", leaver.address) == 0
    del racks.nodes[leaver]
    assert sum(node.stats().blocks for node in racks.nodes) == written.copies
    racks.kill("b")
    written.require_all(replica)


@real
def test_a_later_retention_and_a_writes_own_expiry_hold_for_both_copies(store):
    racks = Racks(store, is_listed=True).start("ab")
    written = Written(replica := racks.replica(slice_bytes=BLOCK_BYTES // 2))
    plain, placed = written.keys[:2]
    brief = new_keys(COUNT)

    def offload(keys, **terms):  # repeated, since any call may fail on a starved machine
        return replica.run("offload", keys, range(COUNT), if_absent=True, **terms)

    eventually(lambda: all(replica.run("match", written.hashes, retain_s=600).retained), 60)
    eventually(lambda: set(offload(plain, expire_s=1).reasons) == {Reason.OUTLASTS}, 60)
    eventually(lambda: all(offload(brief, copies=2, expire_s=3).ok), 60)
    eventually(lambda: all(n.stats().retained_bytes >= COUNT * BLOCK_BYTES for n in racks.nodes))
    eventually(lambda: not any(replica.run("lookup", brief).ok))
    racks.kill("a")
    eventually(lambda: all(all(replica.run("lookup", keys).ok) for keys in (placed, plain)))
    assert not any(replica.run("lookup", brief).ok)


@real
def test_status_counts_the_blocks_that_are_short_of_a_copy(store, capsys):
    racks = Racks(store, is_listed=True).start("ab")
    written = Written(racks.replica())
    eventually(lambda: racks.hold(written.copies))
    racks.kill("a")
    eventually(lambda: next(iter(racks.nodes)).stats().short_blocks == 2 * COUNT)
    main(["status", "--store", store.cluster.store])
    assert f"{2 * COUNT} blocks are short of their second copy" in capsys.readouterr().out
