"""Open bugs of the store node. The README describes each."""

import json
import shutil
import subprocess
import time
from contextlib import suppress
from types import SimpleNamespace

import pytest
from durable import put_header, remove_files_of, unseal, witness_of
from faults.test_address_moves import visit
from losing_time import losing_time
from proxy import Proxy
from raw import GENERATION, RawClient, block_id
from snapshots import BLOCK, call, rolled_back_node
from store.test_reboots import OLD, is_retired, retire
from store.test_witness import in_a_container, needs_root, run_beside

from kvpact import codes
from kvpact.timing import RECOVERY_S, REWIND_S, TERM_S
from kvpact.wire.store_messages import AskState, Offload, Part, Put
from simulation.clock import Clock
from simulation.membership import addresses

AGE_S = REWIND_S + 2  # of a snapshot


def known(bug):
    return pytest.mark.xfail(reason=bug, strict=True, raises=AssertionError)


def world_of_one_node(clock):
    world = SimpleNamespace(clock=clock, rng=clock.rng)
    world.target = addresses._Node(world)
    return world


@known("K2")
def test_an_address_that_leads_each_of_two_nodes_to_itself_has_one_owner():
    clock = Clock(0)
    worlds = [world_of_one_node(clock) for _ in range(2)]
    clock.run(2 * TERM_S)
    assert not all(world.target.name() for world in worlds)


@known("K210")
def test_plain_keys_behind_a_name_resume_within_ten_seconds_of_a_long_cut():
    node = world_of_one_node(clock := Clock(0)).target
    clock.run(30)
    node.cut_until_s = 60
    clock.run(60 + RECOVERY_S)
    assert node.name()


@known("K210")
def test_plain_keys_behind_a_name_begin_within_ten_seconds_on_a_new_node():
    node = world_of_one_node(clock := Clock(0)).target
    clock.run(RECOVERY_S)
    assert node.name()


@known("K5")
def test_a_node_whose_clock_may_be_that_of_a_recent_snapshot_misses(cluster, tmp_path):
    environment, lose = losing_time(tmp_path)
    node = cluster.node(env=environment)
    visit(cluster, node.address, "old")
    node.pause()
    time.sleep(REWIND_S - 1)
    lose(REWIND_S - 1)
    node.resume()
    assert visit(cluster, node.address) is None


@known("K5")
@pytest.mark.slow
def test_a_snapshot_whose_clock_is_set_forward_serves_no_replaced_write(cluster, tmp_path):
    node = rolled_back_node(cluster, tmp_path, AGE_S, loses_time=False)
    assert call(node, "writer") is None


@known("K5")
@pytest.mark.slow
def test_a_caller_that_was_put_back_with_its_node_gets_no_replaced_write(cluster, tmp_path):
    node = rolled_back_node(cluster, tmp_path, AGE_S)
    assert call(node, "writer", date_s=-AGE_S, clock_s=-AGE_S) is None


@known("K5")
@pytest.mark.slow
@pytest.mark.parametrize("behind_s", [AGE_S, 60])
def test_a_new_machine_whose_date_is_behind_gets_no_replaced_write(cluster, tmp_path, behind_s):
    node = rolled_back_node(cluster, tmp_path, AGE_S)
    assert call(node, "new", date_s=-behind_s) is None


@known("K5")
@pytest.mark.slow
def test_a_date_that_is_behind_by_a_snapshots_age_hides_it_from_no_later_caller(cluster, tmp_path):
    node = rolled_back_node(cluster, tmp_path, AGE_S)
    call(node, "new", date_s=-AGE_S / 2)
    assert call(node, "reader") is None


@known("K6")
def test_a_retirement_outlasts_the_loss_of_every_nodes_disk(cluster, tmp_path):
    retire(node := cluster.node(env={"XDG_CACHE_HOME": str(tmp_path / "cache")}), OLD)
    node.kill()
    remove_files_of(node.address)
    shutil.rmtree(tmp_path / "cache")
    node.start()
    assert is_retired(node, OLD)


@known("K59")
def test_plain_keys_behind_a_proxy_outlast_the_upgrade_from_0_2(cluster, tmp_path):
    """With --fixed-address a node names its plain keys as release 0.2 did."""
    node = cluster.node("1MiB", "--data-dir", tmp_path, "--fixed-address")
    cluster.callback(remove_files_of, node.address)
    proxy = cluster.enter_context(Proxy(node.address))
    visit(cluster, proxy.address, "old")
    node.kill()
    header = json.loads((tmp_path / "kvpact.json").read_text()) | {"kvpact_data_version": 2}
    put_header(tmp_path, text := json.dumps(header).encode())
    unseal(witness_of(node.address), text)
    node.command.remove("--fixed-address")
    node.start()
    assert visit(cluster, proxy.address) == "old"


@needs_root
@known("K124")
@pytest.mark.parametrize("stranger", ["client.store(A, b'own')", f"client.ask(Retire(1, {OLD!r}))"])
def test_a_container_keeps_its_blocks_if_a_stranger_is_called_at_the_same_address(
    cluster, tmp_path, own_network, stranger
):
    cluster.callback(remove_files_of, address := cluster.address())
    for flags, script in [(["--data-dir", tmp_path], "client.store(A, b'own')"), ([], stranger)]:
        run_beside(node := in_a_container(cluster, address, *flags), script)
        node.kill()
    assert_served = "assert client.get(A, 3) == b'own'"
    try:
        run_beside(in_a_container(cluster, address, "--data-dir", tmp_path), assert_served)
    except subprocess.CalledProcessError as error:
        raise AssertionError from error


@known("K24")
def test_a_node_outlives_a_full_disk_that_needs_new_space_for_each_write(
    cluster, tmp_path, own_network
):
    """A hole in its ledger stands for a page that a snapshot shares."""
    node = cluster.add_node("1MiB", "--data-dir", tmp_path)
    cluster.callback(remove_files_of, node.address)
    mounted = f'mount -t tmpfs -o size=8m tmpfs {tmp_path} && exec "$@"'
    node.command[:0] = ["unshare", "-rm", "sh", "-c", mounted, "sh"]
    node.start()
    fill = "fallocate -p -l 1M kvpact.ledger && cat /dev/zero >filler"
    subprocess.run(fill, shell=True, cwd=f"/proc/{node.process.pid}/root{tmp_path}")
    with suppress(ConnectionError), RawClient(node.address) as client:
        client.put(block_id("a"), b"new")
    with suppress(subprocess.TimeoutExpired):
        node.process.wait(1)
    is_alive = node.process.poll() is None
    node.kill()
    assert is_alive


@known("K212")
def test_a_node_that_keeps_its_address_takes_no_retirement_to_another_list(cluster):
    retire(spare := cluster.node(), OLD)
    other = cluster.node()
    cluster.replica(ranks=1, store=f"{spare.address},{other.address}").close()
    assert not is_retired(other, OLD)


@known("K240")
def test_a_date_far_ahead_loses_no_plain_key_though_no_earlier_machine_calls(cluster):
    with RawClient(cluster.node().address) as client:
        client.ask(AskState(1, time.time()))
        client.store(block_id("a"), b"old")
        client.ask(AskState(1, time.time() + REWIND_S + 1))
        assert client.get(block_id("a"), 3) == b"old"


@known("K240")
def test_an_if_absent_write_that_fails_while_a_date_is_ahead_leaves_the_stored_one(cluster):
    call(node := cluster.node(), "a", value=b"old")
    call(node, "b", 60)
    with RawClient(node.address) as client:
        offload = Offload(bytes(16), GENERATION, 1, 1, 3)
        client.ask(Put(1, 0, offload, Part(0, 0, 3), bytes(2), BLOCK, if_absent=True), [b"new"])
        client.settle(offload.tag, codes.CANCELLED)
    assert call(node, "a") == b"old"


@known("K240")
def test_a_freeze_of_six_seconds_loses_no_plain_key(cluster, tmp_path):
    environment, lose = losing_time(tmp_path)
    node = cluster.node(env=environment)
    visit(cluster, node.address, "old")
    node.pause()
    time.sleep(REWIND_S + 1)
    lose(REWIND_S + 1)
    node.resume()
    assert visit(cluster, node.address) == "old"
