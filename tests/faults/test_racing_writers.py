"""Replicas that race to offload one prefix."""

from random import Random

from cluster import agreed, eventually, together_and_apart

from kvpact.executor.transfer.transfers import WINS_BEFORE_OFFERS


def test_replicas_that_race_to_offload_one_prefix_move_it_about_once(cluster):
    """With many nodes, rivals could each win some of them, and wait until both sent everything."""
    blocks, rounds, rng = 64, 12, Random(1)
    nodes = [cluster.node("4MiB") for _ in range(12)]
    replicas = [cluster.replica(ranks=1, slots=blocks, slice_bytes=512) for _ in range(4)]
    for _ in range(rounds):
        keys = [rng.randbytes(16) for _ in range(blocks)]
        races = [r.submit("offload", keys, range(blocks), if_absent=True) for r in replicas]
        assert all(all(agreed(race).ok) for race in races)
    assert 1 <= sum(node.stats().slices_in for node in nodes) / (rounds * blocks) <= 1.1


def test_rivals_whose_offloads_begin_in_different_pieces_do_not_wait_for_each_other(cluster):
    """A run's lanes repeat, so each begins on a node on which the other has later blocks."""
    for _ in range(2):
        cluster.node()
    rivals = [cluster.replica(ranks=1, slots=64, slice_bytes=64) for _ in range(2)]
    for turn in range(40):
        keys = rivals[0].run("match", [b"%d %d" % (turn, n) for n in range(64)]).keys
        races = [
            r.submit("offload", keys[16 * n :], range(16 * n, 64)) for n, r in enumerate(rivals)
        ]
        assert all(all(agreed(race).ok) for race in races)


def test_a_writer_that_was_overtaken_ends_as_hit_and_replaces_nothing(cluster):
    node = cluster.node()
    slow, quick = (cluster.replica(ranks=2, peer_timeout_s=20) for _ in range(2))
    slow.fill(0, "slow")
    quick.fill(0, "quick")
    call = next(slow.ids), slow.run("match", [b"a"]).keys, [0]
    first = slow.ranks[0].offload(*call)
    eventually(lambda: node.stats().slices_in)
    assert quick.run("offload", *call[1:]).verdicts == ("stored",)
    assert agreed([first, slow.ranks[1].offload(*call)]).verdicts == ("hit",)
    assert quick.run("reload", call[1], [1]).ok == (True,)
    assert quick.holds(1, "quick")


@together_and_apart
def test_an_offload_that_carries_its_claim_replaces_nothing(cluster):
    """After enough claims have been won, small offloads of placed keys no longer ask first."""
    node = cluster.node()
    replicas = [cluster.replica(ranks=2, slots=8) for _ in range(3)]
    for number, replica in enumerate(replicas):
        for turn in range(WINS_BEFORE_OFFERS):
            keys = replica.run("match", [b"%d %d" % (number, turn)]).keys
            assert replica.run("offload", keys, [0]).ok == (True,)
        for slot in range(4):
            replica.fill(slot, number)
    keys, received = replicas[0].run("match", [b"a", b"b", b"c", b"d"]).keys, node.stats().slices_in
    verdicts = [replica.run("offload", keys, range(4)).verdicts for replica in replicas]
    assert verdicts == [("stored",) * 4, ("hit",) * 4, ("hit",) * 4]
    assert node.stats().slices_in - received == 3 * 2 * 4
    assert all(replicas[0].run("reload", keys, range(4, 8)).ok)
    assert all(replicas[0].holds(slot, 0) for slot in range(4, 8))
