"""Real nodes in racks: what the loss of one costs, and what the operator sees."""

import json
import subprocess
import sys
import urllib.request

import pytest
from cluster import eventually, together

BLOCKS = 70


def kvpact(*words):
    command = [sys.executable, "-m", "kvpact", *words]
    return subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)


def chains(name, count=24):
    return [[b"%s %d %d" % (name, n, at) for at in range(BLOCKS)] for n in range(count)]


def store(replica, chain):
    return all(replica.run("offload", replica.run("match", chain).keys, range(BLOCKS)).ok)


def hits(replica, some):
    return [replica.run("match", chain).leading_hits for chain in some]


@pytest.mark.slow
@together
@pytest.mark.parametrize("etcd", [False, True])
def test_a_store_gains_racks_and_then_loses_only_the_chains_of_a_dead_one(cluster, etcd, tmp_path):
    if etcd:
        cluster.add_etcd([cluster.address()])
    for number, address in enumerate(sorted(cluster.address() for _ in range(4))):
        cluster.add_node("16MiB", "--data-dir", tmp_path / str(number), address=address)
    cluster.start()

    def replica():
        return cluster.replica(ranks=2, slots=BLOCKS, slice_bytes=256)

    first, old, new = replica(), chains(b"old"), chains(b"new")
    assert all(store(first, chain) for chain in old)
    for number, node in enumerate(cluster.nodes):
        node.kill()
        node.command += ["--rack", f"rack {number // 2}"]
        node.start()
    if etcd:

        def is_settled():
            current = cluster.etcd.admin().snapshot().map
            racks = [current.racks.get(current.members[node].name) for node in current.owners]
            is_dealt = len(set(racks)) == 2 and racks[:1024] * 4 == racks
            return len(current.racks) == 4 and is_dealt and not current.holdings

        eventually(is_settled, 60)
    second, in_last_rack = replica(), []
    for chain in new:
        before = sum(node.stats().blocks for node in cluster.nodes[2:])
        assert store(second, chain)
        in_last_rack.append(sum(node.stats().blocks for node in cluster.nodes[2:]) - before)
    assert set(in_last_rack) == {0, BLOCKS} and set(hits(second, old + new)) == {BLOCKS}
    eventually(lambda: set(hits(first, old + new)) == {BLOCKS})

    first.close(), second.close()
    for node in cluster.nodes[2:]:
        node.kill()
    with pytest.MonkeyPatch.context() as patch:  # on a machine that has no copy of the log
        patch.setenv("XDG_CACHE_HOME", str(tmp_path / "another machine"))
        third = replica()
    assert hits(third, new) == [BLOCKS - lost for lost in in_last_rack]
    assert all(store(third, chain) for chain in old + new)
    assert set(hits(third, old + new)) == {BLOCKS}


@pytest.mark.slow
def test_status_and_metrics_name_the_racks(cluster):
    name, metrics = 'Zürich "3", 007', cluster.address()
    cluster.add_node("1MiB", "--rack", name, "--metrics", metrics)
    cluster.add_node("1MiB", "--rack", name), cluster.add_node("1MiB")
    cluster.start()
    asked = "status", "--interval", "0.05", "--store", f"{cluster.store},{cluster.address()}"
    rows = [" ".join(line.split()) for line in kvpact(*asked).stdout.splitlines()]
    assert f"{name} 2/2 50.0% 0% 2.0 MiB" in rows
    assert "(no --rack) 1/1 25.0% 0% 1.0 MiB" in rows and "(unknown) 0/1 25.0% - 0 B" in rows
    nodes = json.loads(kvpact(*asked, "--json").stdout)["nodes"]
    assert [node["rack"] for node in nodes if node["rack"]] == [name] * 2
    with urllib.request.urlopen(f"http://{metrics}/metrics", timeout=30) as page:
        assert 'kvpact_node_rack{rack="Zürich \\"3\\", 007"} 1.0' in page.read().decode()


@pytest.mark.parametrize("name", ["", "a\r", " a", "a" * 129])
def test_a_name_that_could_mislead_is_refused(name):
    done = kvpact("store", "--listen", "127.0.0.1:0", "--rack", name)
    assert done.returncode and "a rack's name has" in done.stderr and "Traceback" not in done.stderr
