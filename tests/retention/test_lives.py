"""What the log keeps of each tenant's longest `expire_s`."""

from unittest.mock import Mock

from kvpact.node.index.index import Index
from kvpact.node.serve.level import Level
from kvpact.node.serve.logs import Logs
from kvpact.protocol.lives import Lives
from kvpact.protocol.revocations import Log, store_id
from kvpact.protocol.version import LEVEL

STORE = store_id("store")


def test_a_tenants_longest_life_shortens_nothing_though_it_has_often_been_raised():
    """K879."""
    log = Log()
    for life_s in range(100, 10_000, 100):
        log.merge(log.lives.entries_for(b"t", life_s))
        assert not log.lives.exceed(b"t", life_s) and log.lives.exceed(b"t", life_s - 1)


def test_a_life_that_rises_with_every_call_takes_few_entries():
    log = Log()
    for life_s in range(20_000):
        log.merge(log.lives.entries_for(b"t", life_s))
    assert len(log.entries) < 1100


def test_the_new_tenants_of_a_turn_cost_one_sync_and_no_sweep():
    """K878."""
    index, volume = Index(1 << 20), Mock(logs={})
    logs = Logs(index, volume, b"", lambda *_: None, Level(LEVEL))
    index.published.tidy_a_little = sweep = Mock(return_value=False)
    for tenant in [b"%d" % number for number in range(50)]:
        logs.add(STORE, Lives().entries_for(tenant, 60))
        assert index.published.revoked.lives.exceed(tenant, 59)
    assert not (sweep.called or volume.append_log.called or logs.of(STORE).entries)
    assert logs.save_lives() and not sweep.called
    assert volume.append_log.call_count == 1 and len(logs.of(STORE).entries) == 50
