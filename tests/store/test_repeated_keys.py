from indexes import store

from kvpact.node.eviction.policy import Policy
from kvpact.node.index.index import Index


def test_the_work_of_publishing_one_key_many_times_is_linear(monkeypatch):
    queued, keep_longer = [], Policy.keep_longer

    def count(policy, earlier, used_at):
        queued.extend(earlier)
        keep_longer(policy, earlier, used_at)

    monkeypatch.setattr(Policy, "keep_longer", count)
    store(Index(1 << 20), [b"k" * 16] * 512)
    assert len(queued) <= 512 * 16
