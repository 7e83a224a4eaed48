"""A node's machine is put back, with etcd or without, and no other node answers."""

from unittest.mock import Mock

import pytest
from backups import back_up, from_afar, machine
from cluster import eventually
from disk.nodes import disk_flags
from membership.blocks import COUNT, offload, real, stop, store_all
from membership.conftest import answers

from kvpact.cluster.etcd.client import Client
from kvpact.cluster.etcd.location import parse_location
from kvpact.cluster.etcd.log import EMPTY_SUM, EtcdLog
from kvpact.cluster.etcd.seal import SEALED, SEALS, EtcdSeal
from kvpact.cluster.etcd.store import Etcd
from kvpact.cluster.map import shares
from kvpact.cluster.map.registry import Change
from kvpact.cluster.map.storemap import Volume
from kvpact.protocol.revocations import Log, retirement


def etcd_of(store):
    client = Client(parse_location(store.url))
    return client, Etcd(client, store.name)


def wait_for_seals(store):
    eventually(lambda: etcd_of(store)[1].count(SEALS) == len(store.members), 60)


@real
@pytest.mark.parametrize("other", ["returns", "is given up on"])
def test_it_serves_no_old_block_until_the_other_node(store_alone, cluster, tmp_path, other):
    store = store_alone
    node, away = (machine(cluster, tmp_path / name, "--join", store.url) for name in "ab")
    store.admin.wait_even(2, 30)
    writers = store.replica(), store.replica(generation="g2")
    banned, kept = map(store_all, writers)
    for writer in writers:
        writer.close()
    wait_for_seals(store)
    restores = back_up(node), store.back_up(tmp_path)
    from_afar(tmp_path, store.url, "retire", "g1", "--force")
    away.kill()
    for restore in restores:
        restore()
    node.start()
    straggler, replica = store.replica(), store.replica(generation="g2")
    eventually(lambda: all(any(offload(each)[0].ok) for each in (straggler, replica)))
    assert banned.hits(straggler) == kept.hits(replica) == 0
    if other == "returns":
        away.start()
        eventually(lambda: kept.hits(replica) == COUNT, 30)
        assert banned.hits(straggler) == 0
    else:
        assert store.run("drain", "--gone", away.address) == 0
        eventually(lambda: kept.hits(replica), 30)


@real
def test_an_etcd_that_has_run_throughout_vouches(store_on_three, cluster, tmp_path):
    """K1200. A reboot is to the node as a restore is."""
    store = store_on_three
    node, away = (machine(cluster, tmp_path / name, "--join", store.url) for name in "ab")
    store.admin.wait_even(2, 30)
    writers = store.replica(), store.replica(generation="g2")
    banned, kept = map(store_all, writers)
    for writer in writers:
        writer.close()
    wait_for_seals(store)
    restore = back_up(node)
    from_afar(tmp_path, store.url, "retire", "g1", "--force")
    away.kill(), restore(), node.start()
    straggler, replica = store.replica(), store.replica(generation="g2")
    eventually(lambda: 0 < kept.hits(replica) == node.stats().blocks, 60)
    assert banned.hits(straggler) == 0


@real
def test_a_seal_counts_only_for_its_process_its_store_and_an_equal_log(store_alone):
    (member,), (client, etcd) = store_alone.members, etcd_of(store_alone)
    seal, log = EtcdSeal(etcd, client.ask_process), Log([retirement(b"g" * 16)])
    assert EtcdLog(etcd).append(log.entries)
    for own_sum in (None, EMPTY_SUM) * 2:
        assert not seal.write(7, lambda: own_sum)  # noqa: B023
    assert not seal.vouches_for(7, log.sum)
    eventually(lambda: seal.write(7, lambda: log.sum))
    assert seal.vouches_for(7, log.sum)
    assert not seal.vouches_for(7, EMPTY_SUM) and not seal.vouches_for(8, log.sum)

    keys = {key: value for key, (value, _) in etcd.get(SEALED, SEALS).items()}
    assert etcd.commit(Change(put=keys))  # as a restore key by key does
    assert not seal.vouches_for(7, log.sum)
    assert seal.write(7, lambda: log.sum) and seal.vouches_for(7, log.sum)

    member.kill(), member.start(), client.close()
    eventually(lambda: answers(member.address), 30)
    assert not seal.vouches_for(7, log.sum)


@real
def test_a_plain_restart_of_a_member_with_only_a_drive_needs_no_other_node(store, tmp_path):
    """K891."""
    node, other = store.node(*disk_flags(tmp_path)), store.node()
    store.admin.wait_even(2, 30)
    blocks = store_all(replica := store.replica())
    own = node.stats().blocks
    eventually(lambda: node.stats().disk_blocks == own)
    other.kill()
    stop(node)
    node.start()
    eventually(lambda: blocks.hits(replica) == own)


@real
def test_nodes_beyond_those_that_the_map_remembers_hold_up_a_ban(store, monkeypatch, capsys):
    """K867."""
    store.nodes(1)
    monkeypatch.setattr(shares, "MAX_REMEMBERED", 1)
    dead = {digit * 32: Volume(digit * 32, store.cluster.address()) for digit in "12"}
    store.admin._edit(lambda draft: draft.absent.update(dead))
    assert store.run("drain", "--gone", "2" * 32) == 0
    assert store.run("retire", "g1", "--force") == 1 and "0" * 32 in capsys.readouterr().err
    store.run("status")
    assert f"--gone {'0' * 32}" in " ".join(capsys.readouterr().out.split())
    assert store.run("drain", "--gone", "0" * 32) == store.run("retire", "g1", "--force") == 0


def test_a_seal_does_not_count_for_what_another_member_has_answered():
    """K1316. A client leaves a slow member, and the next may be one that a restore has left out."""
    etcd, old, restored = Mock(), ("1", "100"), ("2", "200")
    etcd.get.return_value = found = {SEALED: (b"1", 5)}
    assert EtcdSeal(etcd, lambda: old).write(7, lambda: EMPTY_SUM)
    found |= {key: (value, 6) for key, value in etcd.commit.call_args.args[0].put.items()}
    assert EtcdSeal(etcd, lambda: old).vouches_for(7, EMPTY_SUM)
    etcd.get.reset_mock()

    def moving_on_after(readings):
        return lambda: old if etcd.get.call_count >= readings else restored

    EtcdSeal(etcd, lambda: old).vouches_for(7, EMPTY_SUM)
    last = 2 * etcd.get.call_count
    assert not EtcdSeal(etcd, moving_on_after(last)).vouches_for(7, EMPTY_SUM)
