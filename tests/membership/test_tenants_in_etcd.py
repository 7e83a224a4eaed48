"""Erasures and quotas in a store in etcd."""

import pytest
from cluster import eventually
from searching import files_with_secret, hits, names, write

from kvpact.cli.tenants import list_tenants
from kvpact.store_option.locator import parse_store

pytestmark = pytest.mark.slow


def test_an_erasure_reaches_both_copies_and_a_node_that_only_etcd_can_tell(store, tmp_path, capsys):
    _, away = store.durable(2, tmp_path)
    replica = store.replica()
    old, kept = (write(replica, tenant, names(16), copies=2) for tenant in ("acme", "other"))
    replica.close(), away.kill()
    assert store.run("erase", "acme", "--yes") == 1
    assert f"not confirmed by {away.address}" in capsys.readouterr().err
    assert files_with_secret(tmp_path) == {"kvpact.blocks"}
    away.start()
    eventually(lambda: not files_with_secret(tmp_path), 30)
    replica = store.replica()
    eventually(lambda: hits(replica, kept) == 16)
    assert not hits(replica, old)


def test_the_nodes_share_a_quota_anew_when_one_joins(store):
    store.nodes(1)
    replica, quota_bytes = store.replica(slice_bytes=2048), 1 << 20
    assert store.run("quota", "acme", str(quota_bytes)) == 0
    store.node()

    def held():
        (tenant,), _ = list_tenants(parse_store(store.url), 20)
        return tenant

    store.admin.wait_even(2, 60)
    eventually(lambda: held().quota_bytes == pytest.approx(quota_bytes, abs=2), 60)
    for lap in range(60):
        replica.run("offload", names(8, f"{lap}."), [0] * 8, tenant="acme")
    eventually(lambda: quota_bytes / 2 < held().used_bytes <= quota_bytes, 60)
