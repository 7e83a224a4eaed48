"""What `kvpact status --tenants` counts as a tenant's hits.

A starved node may fail any call, so each is repeated, and counts are compared with the node's own.
"""

import json

from cluster import eventually
from disk.nodes import disk_flags, quiet_folder
from membership.blocks import stop
from searching import names, stats

from kvpact.cli import main

BLOCKS = 8
CHAIN = names(BLOCKS)


def counted(cluster, capsys):
    assert main(["status", "--tenants", "--json", "--store", cluster.store, "--timeout", "60"]) == 0
    return {each["name"]: each["hits"] for each in json.loads(capsys.readouterr().out)["tenants"]}


def stored(replica, tenant):
    """The keys of the tenant's chain, once a match finds it whole."""

    def keys():
        match = replica.run("match", CHAIN, tenant=tenant)
        replica.run("offload", match.keys, range(BLOCKS))
        return match.leading_hits == BLOCKS and match.keys

    return eventually(keys, 60)


def reload(replica, keys):
    eventually(lambda: all(replica.run("reload", keys, range(len(keys))).ok), 60)


def test_only_reloads_count_and_each_block_once_for_all_ranks(cluster, capsys):
    node, replica = cluster.node(), cluster.replica(2)
    keys, _ = stored(replica, "acme"), stored(replica, "bolt")
    replica.run("lookup", keys)
    assert counted(cluster, capsys) == {"acme": 0, "bolt": 0}
    reload(replica, keys[:3]), reload(replica, keys)
    assert counted(cluster, capsys) == {"acme": stats(node).hits, "bolt": 0}
    assert stats(node).hits >= 3 + BLOCKS


def test_reloads_from_a_drive_count(cluster, capsys):
    node = cluster.node("4MiB", *disk_flags(quiet_folder(cluster)))
    replica = cluster.replica(1, slice_bytes=1 << 16)
    keys = stored(replica, "acme")
    eventually(lambda: stats(node).disk_blocks >= BLOCKS, 60)
    stop(node)
    node.start()  # with an empty memory
    reload(replica, keys)
    assert sum(counted(cluster, capsys).values()) == stats(node).hits >= BLOCKS
    assert stats(node).disk_hits
