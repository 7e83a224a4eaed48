"""A store with nearly as many retirements as a node can hold."""

import time

import pytest
from cluster import eventually
from durable import remove_files_of
from membership.blocks import KEYS, settled_hits, store_all
from membership.test_standing import real
from proxy import Proxy

from kvpact.identity import digest
from kvpact.membership.client import Client
from kvpact.membership.etcd import Etcd
from kvpact.membership.location import parse_location
from kvpact.membership.registry import LAST_RETIRED, RETIRED, Change
from kvpact.timing import RECOVERY_S

COUNT, A_CALL, NODES = 60_000, 125, 4


@real
@pytest.mark.timeout(300)
def test_nodes_that_restart_together_keep_their_shares(store_alone, cluster, tmp_path):
    """A slow link stands for an etcd that dozens of nodes read the list from."""
    store, names = store_alone, [RETIRED + digest(number).hex() for number in range(COUNT)]
    etcd = Etcd(Client(parse_location(store.url)), store.name, time.monotonic)
    for at in range(0, COUNT, A_CALL):
        etcd.commit(Change(put=dict.fromkeys(names[at : at + A_CALL], b"")))
    etcd.commit(Change(put={LAST_RETIRED: b""}))
    proxy = cluster.enter_context(Proxy(store.members[0].address))
    url = f"etcd://{proxy.address}/{store.name}"
    nodes = [store.node("--data-dir", tmp_path / f"node{n}", url=url) for n in range(NODES)]
    for node in nodes:
        cluster.callback(remove_files_of, node.address)
    store.admin.wait_even(NODES, 120)
    store_all(replica := store.replica(), "kept", 60)
    version, proxy.bytes_per_s = store.map.version, 250_000
    for node in nodes[1:]:
        node.kill()
    for node in nodes[1:]:
        node.launch()
    for node in nodes[1:]:
        node.wait_ready()
    time.sleep(RECOVERY_S)
    eventually(lambda: not any(node.stats().obstacle for node in nodes), 60)
    assert store.map.version == version
    assert settled_hits(replica, "kept") == len(KEYS)
