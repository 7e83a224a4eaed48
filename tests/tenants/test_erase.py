"""`kvpact erase` and `kvpact retire` on real nodes, and what their files hold afterwards."""

import json

import pytest
from cluster import NAMESPACE, eventually
from searching import SECRET, files_with_secret, hits, kvpact, names, stats, write

from kvpact import Namespace, Reason
from kvpact.cli import main, revoking

SLICE_BYTES = 5000  # so that blocks end inside a grain


def durable_node(cluster, folder, capacity="1MiB"):
    disk = "--disk", folder / "disk", "--disk-capacity", "6MiB", "--disk-writes", "unlimited"
    return cluster.node(capacity, *map(str, ("--data-dir", folder / "data", *disk)))


def erase(cluster, tenant="acme"):
    return kvpact("erase", tenant, "--store", cluster.store, "--yes")


@pytest.mark.slow
def test_no_file_has_an_erased_byte_though_most_were_evicted_long_ago(cluster, tmp_path):
    node = durable_node(cluster, tmp_path)
    replica, small = cluster.replica(2, slice_bytes=SLICE_BYTES), cluster.replica(1, slice_bytes=64)
    old = [key for lap in range(90) for key in write(replica, "acme", names(8, f"{lap}."))]
    tiny = write(small, "other", names(64))  # they leave most of each grain as it was
    kept = [*write(replica, "other", names(8)), *write(replica, None, names(8))]
    old += write(replica, "acme", names(8), retain_s=600)
    eventually(lambda: files_with_secret(tmp_path) == {"kvpact.blocks", "kvpact.disk"})
    done = erase(cluster)
    assert (done.returncode, done.stdout) == (0, "erased 'acme' on 1 of 1 nodes\n")
    assert not files_with_secret(tmp_path)
    assert hits(replica, old) == hits(replica, names(8), "acme") == 0
    kept += write(replica, "acme", names(8), b"[newest]")
    assert (hits(replica, kept), hits(small, tiny)) == (24, 64)
    node.kill(), node.start()
    eventually(lambda: not stats(node).unwiped and hits(replica, kept) == 24)
    assert not hits(replica, old)


@pytest.mark.slow
def test_a_node_that_is_away_is_named_and_erases_when_it_is_back(cluster, tmp_path):
    here, away = (durable_node(cluster, tmp_path / name) for name in ("here", "away"))
    replica = cluster.replica(1, slice_bytes=SLICE_BYTES)
    old, kept = write(replica, "acme", names(40)), write(replica, "other", names(40))
    away.kill()
    done = erase(cluster)
    assert done.returncode == 1
    assert away.address in done.stderr
    assert here.address not in done.stderr
    assert files_with_secret(tmp_path / "away")
    away.start()
    eventually(lambda: hits(replica, kept) == 40)
    assert not hits(replica, old)
    eventually(lambda: not files_with_secret(tmp_path))


@pytest.mark.slow
def test_a_write_that_is_staged_during_the_erasure_is_never_stored(cluster, tmp_path):
    node = durable_node(cluster, tmp_path)
    replica = cluster.replica(2, machines=2, peer_timeout_s=60)
    write(replica, "acme", names(1))
    options = {"if_absent": True, "tenant": "acme"}
    first = replica.ranks[0].offload(100, [b"late"], [0], **options)
    eventually(lambda: stats(node).slices_in == 3)
    assert erase(cluster).returncode == 0
    second = replica.ranks[1].offload(100, [b"late"], [0], **options)
    assert first.result(20).ok == second.result(20).ok == (False,)


def test_erase_asks_first(cluster):
    replica = cluster.replica(1)
    keys = write(replica, "acme", names(1))
    for words in (["acme"], ["", "--yes"], ["x" * 257, "--yes"]):
        assert kvpact("erase", *words, "--store", cluster.store).returncode == 2
    assert "held no block" in erase(cluster, "Acme").stdout
    assert hits(replica, keys) == 1


@pytest.mark.slow
@pytest.mark.parametrize("one_model", [False, True])
def test_retired_bytes_are_overwritten_and_another_model_may_stay(cluster, tmp_path, one_model):
    node = durable_node(cluster, tmp_path)
    retired, other = cluster.replica(1), cluster.replica(1, namespace=Namespace("other", "fp8"))
    old, others = write(retired, None, names(8), SECRET), write(other, None, names(8))
    eventually(lambda: stats(node).disk_blocks == 16)
    model = ["--model", NAMESPACE.model] * one_model
    assert kvpact("retire", "g1", "--force", *model, "--store", cluster.store).returncode == 0
    assert not files_with_secret(tmp_path)
    assert (hits(retired, old), hits(other, others)) == (0, 8 * one_model)
    newcomer = cluster.replica(1, slice_bytes=64)  # of that model, with an identity of its own
    assert newcomer.run("offload", [b"k"], [0]).reasons == (Reason.RETIRED,)
    unknown = kvpact("retire", "g1", "--model", "nobody's", "--store", cluster.store)
    assert "knows no generation 'g1' of model" in unknown.stderr


@pytest.mark.slow
def test_a_quota_caps_a_tenant_and_status_shows_it(cluster):
    cluster.node(), cluster.node()
    replica, odd = cluster.replica(1), "null\x1b[2J"

    def listed():
        status = kvpact("status", "--tenants", "--json", "--store", cluster.store, "--timeout", 20)
        return {each["name"]: each for each in json.loads(status.stdout)["tenants"]}

    def set_quota(size):
        return kvpact("quota", "acme", size, "--store", cluster.store).returncode

    others = write(replica, odd, names(100))
    write(replica, "acme", names(200))
    assert set_quota("256KiB") == 0
    newest = [write(replica, "acme", names(8, f"{lap}.")) for lap in range(20)][-1]
    assert (hits(replica, newest), hits(replica, others)) == (8, 100)
    tenants = listed()
    assert tenants["acme"]["used_bytes"] == tenants["acme"]["quota_bytes"] == 256 << 10
    assert (tenants[odd]["blocks"], tenants[odd]["quota_bytes"]) == (100, None)
    assert repr(odd) in kvpact("status", "--tenants", "--store", cluster.store).stdout
    too_long = replica.run("offload", names(200, "long"), [0] * 200, tenant="acme")
    assert set(too_long.reasons) == {None, Reason.STORE_FULL}
    assert hits(replica, list(filter(None, too_long.exact_keys))) == sum(too_long.ok) == 64
    assert (set_quota("-1"), set_quota("unlimited")) == (2, 0)
    assert hits(replica, write(replica, "acme", names(200, "free"))) == 200


def test_a_part_of_the_replicas_list_confirms_no_erasure(cluster):
    first, _ = cluster.node(), cluster.node()
    replica = cluster.replica(1)
    write(replica, "acme", names(16))
    replica.close()
    done = kvpact("erase", "acme", "--yes", "--store", first.address)
    assert done.returncode == 1 and "another list" in done.stderr
    assert erase(cluster).returncode == 0


@pytest.mark.parametrize("command", [["erase", "acme", "--yes"], ["quota", "acme", "1GiB"]])
def test_a_node_that_could_not_tell_its_latest_number_confirms_nothing(
    cluster, monkeypatch, capsys, command
):
    """An earlier command's date may have been ahead, and the node would then ignore this one."""
    node, add_entry = cluster.node(), revoking.add_entry
    node.kill()
    with monkeypatch.context() as patch:
        patch.setattr(revoking, "add_entry", lambda *args: (node.start(), add_entry(*args))[1])
        assert main([*command, "--store", cluster.store]) == 1
    assert f"not confirmed by {node.address}" in capsys.readouterr().err
    cluster.replica(1).close()  # so that the node knows its list
    assert main([*command, "--store", cluster.store]) == 0
