"""Open bugs of `expire_s`."""

import shutil
import time

import pytest
from cluster import eventually
from disk.nodes import quiet_folder
from membership.blocks import stop
from raw import RawClient
from retention.prompts import Prompt, flood, replica_of, run
from retention.test_stepped_dates import REBOOTED, WRONG, restart_behind
from simulated.test_absences import full_log
from simulated.test_bills import end_executors
from simulated.test_unconfirmed_expiries import is_served_after_a_hit
from simulated.test_unheard_nodes import hits, store_of, store_on, wait

from kvpact import Reason
from kvpact.protocol.horizons import horizon
from kvpact.protocol.messages import Revoke
from kvpact.protocol.revocations import store_id
from kvpact.timing import RECOVERY_S
from simulation.faults import Faults


@pytest.mark.xfail(reason="K513", strict=True, raises=pytest.fail.Exception)
def test_entries_for_blocks_that_had_no_expiry_leave_the_log(cluster, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(
        "from kvpact.protocol import expiries\nexpiries.MOST_LASTING = expiries.ASSURED = 1\n"
    )
    cluster.node(env={"PYTHONPATH": str(tmp_path)})
    first, second = (Prompt(replica, 1) for replica in [replica_of(cluster, machines=1)] * 2)
    assert all(first.offload(expire_s=0).ok) and not first.hits()
    is_confirmed = all(second.offload(expire_s=0).ok)
    assert second.hits() == (not is_confirmed)
    if not is_confirmed:
        pytest.fail("the log is full")


def open_bug(bug):
    return pytest.mark.xfail(reason=bug, strict=True, raises=pytest.fail.Exception)


@pytest.mark.slow
@open_bug("K541")
def test_an_earlier_time_reaches_a_write_that_only_a_backup_has(cluster, tmp_path):
    node = cluster.node("2MiB", "--data-dir", folder := quiet_folder(cluster))
    prompt = Prompt(replica_of(cluster, machines=1))
    stop(node)
    shutil.copytree(folder, tmp_path / "backup")
    node.start()
    eventually(lambda: flood(prompt.replica, 8) or not prompt.hits(), 60)
    assert all(prompt.offload(expire_s=0).ok)
    stop(node)
    shutil.copytree(tmp_path / "backup", folder, dirs_exist_ok=True)
    node.start()
    if prompt.hits():
        pytest.fail("the earlier write is served")


@pytest.mark.slow
@open_bug("K545")
def test_a_node_whose_date_is_behind_ends_no_other_copy_early(cluster, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(WRONG.format(-3600))
    _, right = cluster.node(env={"PYTHONPATH": str(tmp_path)}), cluster.node()
    prompt = Prompt(replica_of(cluster, machines=1))
    eventually(lambda: all(prompt.offload(copies=2).ok) and right.stats().blocks == 4, 30)
    eventually(lambda: all(prompt.offload(expire_s=600).ok))
    for _ in range(100):
        if not right.stats().blocks:
            pytest.fail("its copy has expired")
        time.sleep(0.1)


@open_bug("K545")
@pytest.mark.parametrize("ahead", [0, 1])
def test_a_debt_goes_by_the_clock_of_a_node_that_was_never_heard(ahead):
    with store_of(2) as world:
        chain, (own, away) = world.fresh_keys(4), world.nodes
        world.network.ahead_s[world.nodes[ahead].host] = 3600
        Faults(world).restart_now(world.nodes[ahead], 0.1)
        wait(world, RECOVERY_S)
        first = store_on(world, away, chain)
        Faults(world).restart_now(away, 2 * RECOVERY_S)
        end_executors(world)
        wait(world, RECOVERY_S)
        assert all(store_on(world, own, chain, expire_s=30).ok)
        wait(world, 60)
        if hits(world, first):
            pytest.fail("the earlier write is served")


@pytest.mark.slow
@open_bug("K638")
def test_a_reboot_that_no_executor_has_timed_adds_no_time(cluster, tmp_path):
    code = WRONG.format(-15) + REBOOTED
    *_, (prompt,) = restart_behind(cluster, tmp_path, code, 25, is_timed=False)
    if prompt.hits():
        pytest.fail("expired blocks are served")


@pytest.mark.slow
@open_bug("K863")
def test_new_blocks_need_no_entries_once_dates_that_were_far_ahead_are_right(cluster, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(
        "from kvpact.protocol import expiries\nexpiries.MOST_PASSING = expiries.ASSURED = 1\n"
    )
    address = cluster.node(env={"PYTHONPATH": str(tmp_path)}).address
    with RawClient(address, greeting=store_id(address)) as replica_that_was_ahead:
        replica_that_was_ahead.ask(Revoke(1, horizon(int(time.time()) + 10**6)))
    replica = replica_of(cluster, machines=1)
    done = [
        run(replica, "offload", [key], [0], if_absent=True, expire_s=60) for key in (b"a", b"b")
    ]
    assert all(done[0].ok)
    if Reason.STORE_FULL in done[1].reasons:
        pytest.fail("the log is full")


@open_bug("K810")
def test_a_dead_node_fails_no_repeat_of_an_expiry_on_another():
    with store_of(3) as world:
        chain, (own, dead, _) = world.fresh_keys(4), world.nodes
        assert all(store_on(world, own, world.fresh_keys(1), expire_s=40).ok)
        wait(world, 120)  # so no node can have a write with that life
        Faults(world).restart_now(dead, 1000)
        assert all(store_on(world, own, chain, expire_s=30).ok)
        if not all(store_on(world, own, chain, expire_s=30).ok):
            pytest.fail("an offload that shortens nothing has failed")


@open_bug("K938")
def test_a_hit_ends_a_write_whose_life_was_first_used_behind_a_partition():
    if is_served_after_a_hit(first_s=40, earlier_s=10):
        pytest.fail("the longer write is served")


@open_bug("K877")
@full_log
def test_a_node_whose_bill_is_lost_keeps_its_other_retained_blocks():
    with store_of(2) as world:
        own, away = world.nodes
        kept = store_on(world, away, world.fresh_keys(4), retain_s=300)
        Faults(world).lose_nodes([away], "pause", 3)
        assert all(kept.retained + store_on(world, own, world.fresh_keys(4), expire_s=600).ok)
        end_executors(world)
        wait(world, RECOVERY_S)
        if hits(world, kept) < 4:
            pytest.fail("retained blocks are lost")
