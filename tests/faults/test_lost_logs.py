"""Nodes of a fixed list lose their copy of the log, or go back to an old one. What was revoked
stays revoked, since whoever still has the log passes it on."""

import os
import random
import shutil
import subprocess
import sys
import time

import pytest
from cluster import StoreNode, eventually, pause_executor, resume_executor
from durable import durable_node, restart
from raw import is_retired, revoke
from writes import HASHES, SLOTS, Writes, all_of, new_keys, new_replica

from kvpact import Reason
from kvpact.executor.transfer.log_file import LogFile
from kvpact.keys.identity import generation_id
from kvpact.protocol.revocations import PAGE_ENTRIES, retirement


def node_with_own_cache(cluster, folder):
    return cluster.node(env={"XDG_CACHE_HOME": str(folder)})


def lose_all_files(node):
    node.kill()
    shutil.rmtree(node.env["XDG_CACHE_HOME"])
    node.start()


def retire(cluster, generation, tmp_path):
    """From a machine that no rank runs on."""
    command = [sys.executable, "-m", "kvpact", "retire", generation, "--force"]
    environment = os.environ | {"XDG_CACHE_HOME": str(tmp_path / "operator")}
    subprocess.run([*command, "--store", cluster.store], env=environment, check=True)


@pytest.mark.parametrize("lost", [1, 3])
def test_nodes_that_have_lost_their_files_take_no_retired_generation(cluster, tmp_path, lost):
    nodes = [node_with_own_cache(cluster, tmp_path / str(n)) for n in range(4)]
    retire(cluster, "old", tmp_path)
    for node in nodes[:lost]:
        lose_all_files(node)
    straggler = cluster.replica(ranks=1, slots=64, generation="old")
    assert not any(straggler.run("offload", [b"%d" % n for n in range(64)], range(64)).ok)
    assert all(is_retired(node.address, generation_id("old")) for node in nodes)


@pytest.mark.parametrize("rank", ["runs on", "is new"])
def test_an_executor_gives_a_lone_node_its_long_log_back(cluster, tmp_path, rank):
    """K6: a new rank has it from its machine's cache folder."""
    node, rng = node_with_own_cache(cluster, tmp_path), random.Random(0)
    generations = [rng.randbytes(16) for _ in range(2 * PAGE_ENTRIES + 1)]
    for at in range(0, len(generations), PAGE_ENTRIES):
        revoke(node.address, *map(retirement, generations[at : at + PAGE_ENTRIES]))
    replica = cluster.replica(ranks=1)
    assert all(replica.run("offload", new_keys(1), [0]).ok)
    if rank == "is new":
        replica.close()
    lose_all_files(node)
    if rank == "is new":
        replica = cluster.replica(ranks=1)
    eventually(lambda: all(replica.run("offload", new_keys(1), [0]).ok))
    assert all(is_retired(node.address, each) for each in [*generations[::64], generations[-1]])


@pytest.mark.parametrize("revoked", ["retired", "withdrawn"])
def test_a_directory_from_before_a_revocation_serves_nothing_of_it(cluster, tmp_path, revoked):
    node = durable_node(cluster, tmp_path / "data")
    replica, other = new_replica(cluster, ranks=2), new_replica(cluster, generation="g2")
    kept = (writes := Writes()).store(other, "kept")
    call, options = (None, HASHES, SLOTS), {"label": "once", "if_absent": True}
    done, _ = (s.result(20) for s in [e.offload(*call, **options) for e in replica.ranks])
    node.pause()
    shutil.copytree(tmp_path / "data", tmp_path / "backup")
    node.resume()
    assert all(replica.run("reload", done.exact_keys, SLOTS).ok)
    if revoked == "retired":
        retire(cluster, "g1", tmp_path)
    else:
        with pytest.raises(ValueError, match="new label"):
            replica.ranks[0].offload(*call, **options)
    eventually(lambda: node.stats().blocks == len(kept))
    assert not any(replica.run("reload", done.exact_keys, SLOTS).ok)
    node.kill()
    shutil.rmtree(tmp_path / "data")
    (tmp_path / "backup").rename(tmp_path / "data")
    node.start()
    for reader in (replica, new_replica(cluster, ranks=2)):
        for keys in (done.exact_keys, HASHES):
            assert not any(reader.run("reload", keys, SLOTS).ok)
    assert writes.read(other, kept) == all_of("kept") and node.stats().blocks == len(kept)


@pytest.mark.parametrize("stand_in_has", ["a directory", "none"])
def test_a_node_obeys_a_retirement_that_a_stand_in_confirmed(cluster, tmp_path, stand_in_has):
    """K6. No rank runs meanwhile, and the list has no other node."""
    node = durable_node(cluster, tmp_path / "data")
    replica, keys = cluster.replica(ranks=1), new_keys(4)
    assert all(replica.run("offload", keys, range(4)).ok)
    replica.close()
    node.kill()
    flags = ("--data-dir", tmp_path / "other") if stand_in_has == "a directory" else ()
    stand_in = StoreNode(node.address, "1MiB", *flags)
    cluster.callback(stand_in.kill)
    retire(cluster, "g1", tmp_path)
    stand_in.kill()
    node.start()
    assert not any(cluster.replica(ranks=1).run("reload", keys, range(4)).ok)


def test_a_node_obeys_nothing_that_another_list_left_at_its_address(cluster, tmp_path):
    node = durable_node(cluster, tmp_path / "first")
    revoke(node.address, retirement(generation_id("g1")), store=f"{node.address},other:1")
    node.kill()
    node.set_flag("--data-dir", str(tmp_path / "second"))
    node.start()
    assert all(cluster.replica(ranks=1).run("offload", new_keys(1), [0]).ok)


def test_a_running_rank_reads_its_machines_copy_again_before_it_trusts_a_new_link(
    cluster, tmp_path
):
    """K6. Another process of the machine learned of the retirement, which the node has lost."""
    node = durable_node(cluster, tmp_path / "data")
    replica, keys = cluster.replica(ranks=1), new_keys(4)
    assert all(replica.run("offload", keys, range(4)).ok)
    node.kill()
    LogFile(cluster.store).add([retirement(generation_id("g1"))])
    node.start()

    def is_answered():
        done = replica.run("reload", keys, range(4))
        assert not any(done.ok)
        return set(done.reasons) <= {Reason.ABSENT, Reason.RETIRED}

    eventually(is_answered)


@pytest.mark.slow
def test_a_reply_that_waits_for_a_paused_rank_on_an_old_link_costs_no_block(cluster):
    node, neighbour = cluster.node(), cluster.node()
    late, keys = cluster.replica(ranks=1, slots=64), [b"%d" % n for n in range(64)]
    pid = late.ranks[0].stats().executor_pid
    cluster.callback(resume_executor, pid)
    cluster.replica(ranks=1).close()
    pause_executor(pid)
    restart(node)
    writer = cluster.replica(ranks=1, slots=64)
    neighbour.pause()
    resume_executor(pid)
    late.run("lookup", keys, deadline_s=0.2)  # it dials the node, and asks the neighbour
    pause_executor(pid)
    neighbour.resume()
    eventually(lambda: all(writer.run("offload", keys, range(64), if_absent=True).ok))
    time.sleep(3)
    resume_executor(pid)
    time.sleep(2)
    assert all(writer.run("lookup", keys).ok)
