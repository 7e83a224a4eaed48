from indexes import complete

from kvpact.node.eviction.policy import Policy
from kvpact.node.index.index import Index


def test_the_work_of_publishing_one_key_many_times_is_linear(monkeypatch):
    queued, keep_longer = [], Policy.keep_longer

    def count(policy, earlier, used_at):
        queued.extend(earlier)
        keep_longer(policy, earlier, used_at)

    monkeypatch.setattr(Policy, "keep_longer", count)
    index = Index(1 << 20)
    index.settle(*complete(index, [b"%016d" % (at // 32) for at in range(512)]))
    assert index.stats.published == 512 and len(queued) <= 512 * 16


def test_an_offload_makes_only_so_many_writes_of_one_key(cluster):
    replica = cluster.replica(2, slots=101)
    done = replica.run("offload", [b"same"] * 100 + [b"other"], range(101))
    assert list(done.ok) == [True] * 64 + [False] * 36 + [True]
    assert all(replica.run("reload", [b"same", b"other"], [0, 1]).ok)
