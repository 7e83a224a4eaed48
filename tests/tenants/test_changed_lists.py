"""Commands and tenants on a fixed list that has grown, or has had a node replaced."""

import shutil
from unittest.mock import patch

import pytest
from backups import back_up, from_afar, machine
from cluster import eventually
from disk.nodes import disk_flags, quiet_folder
from membership.blocks import stop
from msgspec import msgpack
from searching import hits, names, write

from kvpact.cli import main
from kvpact.cli.revoking import ask_about
from kvpact.keys.identity import tenant_id
from kvpact.net.query import ask_nodes
from kvpact.node.serve.lists import MAX_LISTS, TAKING_BACK_S, Lists
from kvpact.protocol.messages import AskLog, LogPage
from kvpact.protocol.notices import Notices
from kvpact.protocol.revocations import split_entries, store_id
from kvpact.store_option.locator import parse_store

ACME = tenant_id("acme")
COMMANDS = ["erase acme --yes", "retire g1 --force", "quota acme 0", "upgrade"]


def listed(*nodes):
    return ",".join(node.address for node in nodes)


def run(command, *nodes):
    return main([*command.split(), "--store", listed(*nodes)])


def id_of(store):
    return store_id(",".join(parse_store(store).nodes))


def hides(node, store):
    """Whether notices of foreign bans stand in its log of that list."""
    with patch("kvpact.net.query._decode", msgpack.Decoder(LogPage).decode):  # no tool asks this
        (page,) = ask_nodes([node.address], AskLog(1, b"\xff" * 16), None, 30, id_of(store))
    return isinstance(page, LogPage) and bool(Notices(split_entries(page.entries)).standing)


def used(cluster, *nodes):
    replica = cluster.replica(1, store=listed(*nodes))
    return replica, write(replica, "acme", names(16), if_absent=True)


@pytest.mark.slow
def test_a_list_from_before_it_grew_is_refused_and_changes_nothing(cluster, capsys):
    old, new = cluster.node(), cluster.node()
    used(cluster, old)
    replica, keys = used(cluster, old, new)
    for command in COMMANDS:
        assert run(command, old) == 1
        assert new.address in capsys.readouterr().err
    used(cluster, old)  # which would bring whatever the commands had left on this machine
    assert hits(replica, keys) == 16
    assert run(COMMANDS[0], old, new) == 0 and not hits(replica, keys)


@pytest.mark.slow
@pytest.mark.parametrize("has_drive", [False, True])
def test_a_restarted_node_still_knows_its_list(cluster, has_drive):
    root = quiet_folder(cluster)
    first = cluster.node("4MiB", "--data-dir", root / "data", *disk_flags(root) * has_drive)
    used(cluster, first, cluster.node())[0].close()
    stop(first)
    if has_drive:
        shutil.rmtree(root / "data")
    first.start()
    assert run(COMMANDS[0], first) == 1


@pytest.mark.slow
def test_a_replaced_node_counts_only_while_replicas_name_it(cluster):
    kept, old, new = cluster.node(), cluster.node(), cluster.node()
    earlier, _ = used(cluster, kept, old)
    used(cluster, kept, new)
    assert run(f"{COMMANDS[0]} --gone", kept, new) == 1
    earlier.close()
    assert run(f"{COMMANDS[0]} --gone", kept, new) == 0


def test_a_list_that_is_taken_back_replaces_the_longer_one_only_after_a_while():
    lists, short, grown = Lists(), store_id("a"), store_id("a,b")
    lists.note_use([short], 0)
    lists.note_use([short, grown], 1)
    assert lists.beyond(short, ["a"]) == []
    lists.learn(["a", "b"], 0)
    lists.note_use([short], TAKING_BACK_S)
    assert lists.beyond(short, ["a"]) == ["a", "b"]
    lists.note_use([short], TAKING_BACK_S + 2)
    assert lists.beyond(short, ["a"]) is None


@pytest.mark.slow
def test_a_longer_list_takes_over_eras_and_quotas(cluster):
    old, new = cluster.node(), cluster.node()
    used(cluster, old)[0].close()
    assert run(COMMANDS[0], old) == run("quota acme 4MiB", old) == 0
    replica, store = cluster.replica(1), parse_store(listed(old, new))

    def parts():
        return {(each.era > 0, each.quota_bytes) for each in ask_about(store, ACME).values()}

    eventually(lambda: parts() == {(True, 4 << 20)})
    write(replica, "acme", names(16), copies=2)
    eventually(lambda: old.stats().blocks == new.stats().blocks == 16)


@pytest.mark.slow
def test_nodes_repair_copies_while_no_replica_runs(cluster):
    kept, emptied = cluster.node("4MiB", "--data-dir", quiet_folder(cluster)), cluster.node()
    write(replica := cluster.replica(1), "acme", names(16), copies=2)
    replica.close()
    stop(kept), stop(emptied), kept.start(), emptied.start()
    eventually(lambda: emptied.stats().blocks == 16)


@pytest.mark.slow
def test_a_replaced_lists_blocks_are_not_short_of_copies(cluster):
    kept, old = cluster.node(), cluster.node()
    write(replica := cluster.replica(1), "acme", names(16), copies=2)
    replica.close(), old.kill()
    eventually(lambda: kept.stats().short_blocks)
    used(cluster, kept, cluster.node())
    eventually(lambda: not kept.stats().short_blocks)


@pytest.mark.slow
@pytest.mark.parametrize("is_erased", [False, True])
def test_a_node_that_has_left_and_was_refilled_serves_nothing_erased(cluster, is_erased):
    """K942."""
    kept, out, spare = (cluster.node() for _ in range(3))
    earlier = cluster.replica(1, store=listed(kept, out))
    keys = write(earlier, "acme", names(16), copies=2)
    earlier.close(), out.kill()
    eventually(lambda: kept.stats().short_blocks, 30)
    later, _ = used(cluster, kept, spare)
    eventually(lambda: run("quota other 1MiB", kept, spare) == 0, 30)  # so the list is replaced
    out.start()
    eventually(lambda: out.stats().blocks == 16, 60)
    if is_erased:
        assert run(f"{COMMANDS[0]} --gone", kept, spare) == 0
    later.close()
    replica = cluster.replica(1, store=listed(kept, out))
    if is_erased:
        eventually(lambda: hides(out, listed(kept, out)), 60)
        assert not hits(replica, keys)
    else:
        eventually(lambda: hits(replica, keys) == 16, 30)


@pytest.mark.slow
@pytest.mark.parametrize("restarts", [False, True])
def test_an_idle_store_is_repaired_after_a_visit_by_another_list(cluster, restarts):
    """K952."""
    kept = cluster.node("4MiB", "--data-dir", quiet_folder(cluster))
    emptied, other = cluster.node(), cluster.node()
    replica = cluster.replica(1, store=listed(kept, emptied))
    write(replica, "acme", names(16), copies=2)
    replica.close(), emptied.kill()
    eventually(lambda: kept.stats().short_blocks, 30)
    visitor, _ = used(cluster, kept, other)
    eventually(lambda: run("quota other 1MiB", kept, other) == 0, 30)  # so that it is the later
    visitor.close()
    if restarts:
        stop(kept), kept.start()
    emptied.start()
    eventually(lambda: emptied.stats().blocks == 16, 60)


@pytest.mark.slow
def test_a_list_that_returns_takes_over_the_eras_of_later_erasures(cluster):
    """K943."""
    kept, out, spare = (cluster.node() for _ in range(3))
    used(cluster, kept, out)[0].close()
    out.kill()
    later, _ = used(cluster, kept, spare)
    eventually(lambda: run(f"{COMMANDS[0]} --gone", kept, spare) == 0, 30)
    era = ask_about(parse_store(listed(kept, spare)), ACME)[kept.address].era
    later.close(), out.start()
    replica, store = cluster.replica(1, store=listed(kept, out)), parse_store(listed(kept, out))

    def have_the_era():
        replica.run("lookup", names(16), tenant="acme")  # so that it calls both
        return all(each.era >= era for each in ask_about(store, ACME).values())

    eventually(have_the_era, 30)
    write(replica, "acme", names(16, "new"), copies=2)
    assert out.stats().blocks == 16


@pytest.mark.slow
def test_an_old_node_that_comes_late_to_a_longer_list_erases_nothing_new(cluster, tmp_path):
    old, new = cluster.node("4MiB", "--data-dir", tmp_path), cluster.node()
    used(cluster, old)[0].close()
    assert run(COMMANDS[0], old) == 0
    earlier, keys = used(cluster, new)
    used(cluster, old, new)
    eventually(lambda: ask_about(parse_store(new.address), ACME)[new.address].era)
    assert hits(earlier, keys) == 16
    assert run(COMMANDS[0], old, new) == 0 and not hits(earlier, keys)


def test_a_stray_part_of_a_list_does_not_replace_it_while_its_replicas_restart():
    lists, part, whole = Lists(), store_id("a"), store_id("a,b")
    lists.note_use([whole, part], 1)
    lists.learn(["a", "b"], 0), lists.learn(["a"], 0)
    lists.note_use([part], 4)
    assert lists.beyond(part, ["a"]) == ["a", "b"]


@pytest.mark.slow
@pytest.mark.parametrize("command", COMMANDS[:2])
def test_a_ban_for_the_nodes_of_two_lists_reaches_a_restored_node(cluster, tmp_path, command):
    """K844."""
    kept, old, new = machine(cluster, tmp_path / "a"), cluster.node(), cluster.node()
    used(cluster, kept, old)
    used(cluster, kept, new)
    restore = back_up(kept)
    assert kept.stats().blocks
    from_afar(tmp_path, listed(kept, old, new), *command.split())
    restore()
    kept.start()
    cluster.replica(1, store=listed(kept, new), generation="g2")
    eventually(lambda: not kept.stats().blocks)


@pytest.mark.slow
def test_nodes_that_no_replica_has_called_confirm_no_erasure(cluster, capsys):
    """K864."""
    emptied, other = cluster.node(), cluster.node()
    used(cluster, emptied, other)[0].close()
    stop(emptied), emptied.start()
    assert run(COMMANDS[0], emptied) == 1 and "no replica" in capsys.readouterr().err
    assert run("retire g1", emptied) == 2 and other.stats().blocks
    assert run(COMMANDS[0], emptied, other) == 0


@pytest.mark.slow
def test_a_node_that_has_not_checked_the_list_has_not_confirmed(cluster, monkeypatch):
    used(cluster, node := cluster.node(), cluster.node())
    monkeypatch.setattr("kvpact.cli.lists.ask_nodes", lambda *_, **__: [ConnectionError("silent")])
    assert run(COMMANDS[1], node) == 1


@pytest.mark.slow
def test_a_node_that_was_out_of_the_list_erases_once_it_is_back(cluster, tmp_path):
    """K853."""
    *kept, out, spare = (cluster.node() for _ in range(4))
    earlier, keys = cluster.replica(1, 64, store=listed(*kept, out)), [b"%d" % n for n in range(64)]
    assert all(earlier.run("offload", keys, range(64), tenant="acme").ok)
    earlier.close()
    used(cluster, *kept, spare)
    from_afar(tmp_path, listed(*kept, spare), *COMMANDS[0].split(), "--gone")  # by mistake
    assert out.stats().blocks
    replica = cluster.replica(1, store=listed(*kept, out))
    assert not any(replica.run("lookup", keys, tenant="acme").ok)


@pytest.mark.slow
@pytest.mark.parametrize("command", COMMANDS[:2])
@pytest.mark.parametrize("staying", [1, 2])
def test_a_ban_is_not_confirmed_without_a_node_that_has_left(cluster, capsys, command, staying):
    """K853."""
    *kept, out, spare = (cluster.node() for _ in range(staying + 2))
    earlier = cluster.replica(1, 64, store=listed(*kept, out))
    earlier.run("offload", [b"%d" % n for n in range(64)], range(64), tenant="acme")
    earlier.close()
    used(cluster, *kept, spare)
    assert run(command, *kept, spare) == 1 and f"({out.address})" in capsys.readouterr().err
    assert out.stats().blocks and not any(node.stats().blocks for node in (*kept, spare))
    assert run(command, *kept, spare, out) == 0 == out.stats().blocks
    assert run(COMMANDS[2], *kept, spare) == run(COMMANDS[3], *kept, spare) == 0


@pytest.mark.slow
def test_a_node_stays_given_up_until_its_list_is_used_again(cluster, tmp_path):
    """K853."""
    kept, out, spare = machine(cluster, tmp_path), cluster.node(), cluster.node()
    for _ in range(2):
        used(cluster, kept, out)[0].close()
        replica, _ = used(cluster, kept, spare)
        assert run(COMMANDS[0], kept, spare) == 1
        assert run(f"{COMMANDS[0]} --gone", kept, spare) == 0
        replica.close(), stop(kept), kept.start()
        assert run(COMMANDS[0], kept, spare) == 0


def test_a_list_that_only_the_last_release_has_used_may_have_any_node():
    """K853."""
    lists, untold, new = Lists(), store_id("a,b"), store_id("a,c")
    lists.note_use([untold], 1), lists.note_use([new], 2)
    assert lists.beyond(new, ["a", "c"]) is None
    assert lists.left_out(new, ["a", "c"]) == {untold: ()}


@pytest.mark.parametrize("command", COMMANDS[:2])
def test_only_a_fixed_list_takes_gone(cluster, capsys, command):
    assert main([*command.split(), "--gone", "--store", f"etcd://{cluster.node().address}/a"]) == 2
    assert "drain --gone" in capsys.readouterr().err


def test_a_node_that_has_left_is_remembered_however_often_the_list_changes():
    """K1183."""
    lists, grown = Lists(), [["a", *map(str, range(count))] for count in range(3 * MAX_LISTS)]
    for clock_s, nodes in enumerate([["a", "left"], *grown], 1):
        lists.note_use([store := store_id(",".join(nodes))], clock_s)
        lists.learn(nodes, 0)
    assert list(lists.left_out(store, nodes).values()) == [("left",)]
    assert len(lists.used) == MAX_LISTS
