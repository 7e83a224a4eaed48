"""`retain_s` and `expire_s` through the API, on real nodes."""

import os
import signal
import time

import pytest
from cluster import eventually, together_and_apart
from disk.nodes import disk_flags, quiet_folder
from durable import restart
from retention.prompts import Prompt, answered, flood, replica_of, run, share

from kvpact import Reason, Verdict
from kvpact.node.volume.saved_logs import LogFile


@together_and_apart
def test_53_retained_prompts_outlast_four_turnovers(cluster):
    nodes = [cluster.node("4MiB") for _ in range(3)]
    replica = replica_of(cluster)
    kept, others = [Prompt(replica, 2, retain_s=300) for _ in range(53)], Prompt(replica)
    assert all(all(prompt.stored.retained) for prompt in kept) and not any(others.stored.retained)
    flood(replica, 48)
    assert [prompt.hits() for prompt in kept] == [2] * 53 and others.hits() == 0
    assert sum(node.stats().retained_bytes for node in nodes) == 53 * 2 * (16 << 10)


@together_and_apart
def test_a_match_or_an_offload_that_hits_retains_the_block_and_a_read_does_not(cluster):
    cluster.node("2MiB")
    matched, offered, read = (Prompt(replica) for replica in [replica_of(cluster)] * 3)
    longer = run(matched.replica, "match", [*matched.hashes, b"new"], retain_s=300)
    assert tuple(longer.retained) == (True,) * 4 + (False,)
    again = offered.offload(retain_s=300)
    assert set(again.verdicts) == {Verdict.HIT} and all(again.retained)
    assert read.hits() == 4 and not any(matched.match().retained)
    for _ in range(160):  # read more often than they were, so that only retention saves them
        assert (other := Prompt(read.replica)).hits() == other.hits() == 4
    assert (matched.hits(), offered.hits(), read.hits()) == (4, 4, 0)


def test_without_room_a_block_is_stored_and_not_retained_until_others_have_lapsed(cluster):
    node, replica = cluster.node("2MiB"), replica_of(cluster)
    assert tuple(Prompt(replica, 64, retain_s=1).stored.retained) == (True,) * 48 + (False,) * 16
    assert node.stats().retentions_refused == 16
    eventually(lambda: not node.stats().retained_bytes)
    assert all(Prompt(replica, 48, retain_s=300).stored.retained)
    assert not any(Prompt(replica, retain_s=300).stored.retained)
    assert all(Prompt(replica, retain_s=300, tenant="another").stored.retained)


@pytest.mark.slow
@pytest.mark.parametrize("kept_in", ["directory", "drive"])
def test_the_terms_outlast_a_restart(cluster, kept_in):
    folder = quiet_folder(cluster)
    flags = (
        ["--data-dir", folder] if kept_in == "directory" else disk_flags(folder, capacity="8MiB")
    )
    node, replica = cluster.node("2MiB", *flags), replica_of(cluster)
    eventually(lambda: node.stats().drives_well == node.stats().drives)
    kept, renewed = Prompt(replica, retain_s=300), Prompt(replica)
    expiring, lasting = Prompt(replica, expire_s=3), Prompt(replica, expire_s=300)
    assert all(renewed.match(retain_s=300).retained)
    assert set(lasting.offload_again(expire_s=3).reasons) == {Reason.OUTLASTS}
    if kept_in == "drive":
        eventually(lambda: not node.stats().retained_bytes)
    restart(node)
    lasting.wait_out(3)
    assert (expiring.hits(), lasting.hits()) == (0, 4)
    assert set(answered(replica, "lookup", lasting.keys, expire_s=3).reasons) == {Reason.OUTLASTS}
    flood(replica, 8)
    while kept_in == "drive" and node.stats().disk_bytes_written < 24 << 20:
        flood(replica, 1)
    assert (kept.hits(), renewed.hits()) == (4, 4)


@pytest.mark.slow
@together_and_apart
def test_a_write_keeps_its_own_expiry_and_the_block_can_then_be_stored_anew(cluster):
    replica = replica_of(cluster)
    early, late = Prompt(replica, expire_s=2, retain_s=300), Prompt(replica, expire_s=300)
    assert all(answered(replica, "lookup", late.keys, expire_s=600).ok)
    run(replica, "lookup", early.keys, expire_s=300)
    for expire_s in (200, 2):
        done = late.offload_again(expire_s=expire_s)
        assert (set(done.verdicts), set(done.reasons)) == ({Verdict.FAILED}, {Reason.OUTLASTS})
    late.wait_out(2)
    assert (early.hits(), late.hits()) == (0, 4)
    assert set(early.offload().verdicts) == {Verdict.STORED} and early.match().leading_hits == 4


@pytest.mark.slow
@pytest.mark.parametrize(("machines", "point"), [(1, "committed"), (3, "accepted")])
def test_all_ranks_hear_of_the_retention_though_an_executor_dies(
    cluster, tmp_path, monkeypatch, machines, point
):
    """Its successor finds the verdict in shared memory, or else in the sealed log."""
    monkeypatch.setenv("KVPACT_CRASH_DIR", str(tmp_path))
    replica = cluster.replica(3, machines=machines)
    pid, numbers = replica.ranks[2].stats().executor_pid, iter(range(100))
    (tmp_path / str(pid)).write_text(point)
    os.kill(pid, signal.SIGUSR1)
    while not replica.ranks[2].stats().executor_restarts:
        done = run(replica, "offload", [b"%d" % next(numbers)], [0], if_absent=True, retain_s=300)
        assert tuple(done.retained) == tuple(done.ok)


@pytest.mark.slow
@pytest.mark.parametrize("first_expire_s", [None, 300])
def test_a_later_offload_ends_no_copy_and_needs_no_node_that_is_away(cluster, first_expire_s):
    nodes = [cluster.node("2MiB", "--data-dir", quiet_folder(cluster)) for _ in range(2)]
    prompt = Prompt(replica := replica_of(cluster), expire_s=first_expire_s)
    (other,) = [node for node in nodes if not node.stats().blocks]
    copies = share(prompt)
    other.kill()
    eventually(lambda: set(prompt.offload(expire_s=0).reasons) == {Reason.OUTLASTS})
    other.start()
    for keys in copies:
        eventually(lambda keys=keys: all(run(replica, "lookup", keys).ok))


@pytest.mark.slow
def test_a_viral_prompt_that_is_read_from_a_spare_is_retained_at_a_home_too(cluster):
    """K490: and the keys of any later match outlast all other copies."""
    nodes = [cluster.node("2MiB") for _ in range(12)]
    prompt, chats = Prompt(replica := replica_of(cluster)), iter(range(10**6))

    def match(**terms):
        return run(replica, "match", [*prompt.hashes, b"%d" % next(chats)], **terms)

    def has_spares():
        assert all(match(retain_s=300).retained[:4])
        return sum(bool(node.stats().blocks) for node in nodes) > 5

    eventually(has_spares, 40)
    kept = {match().keys[:4] for _ in range(20)}
    others = [node for node in nodes if not node.stats().retentions]
    assert len(others) >= 10
    for node in others:
        node.kill()
    for keys in kept:
        eventually(lambda keys=keys: all(run(replica, "reload", keys, range(4)).ok))
        assert all(replica.holds(slot, name) for slot, name in enumerate(prompt.hashes))


def test_offloads_with_one_deadline_or_one_expire_s_hit_and_add_nothing_to_the_log(cluster):
    """K486. Each takes another while to reach the node."""
    cluster.node("2MiB", "--data-dir", folder := quiet_folder(cluster))
    replica, log = replica_of(cluster), folder / "kvpact.log"
    before, deadline_s = len(LogFile(log).records), time.monotonic() + 86_400
    prompt = Prompt(replica, 1, expire_s=86_400)
    for _ in range(20):
        for expire_s in (86_400, deadline_s - time.monotonic()):
            assert set(prompt.offload_again(expire_s=expire_s).verdicts) == {Verdict.HIT}
    assert len(LogFile(log).records) == before


@pytest.mark.slow
def test_a_kill_undoes_no_reported_renewal_of_a_block_that_is_only_on_disk(cluster):
    """K540."""
    node = cluster.node("2MiB", *disk_flags(quiet_folder(cluster), capacity="8MiB"))
    eventually(lambda: node.stats().drives_well)
    prompt = Prompt(replica_of(cluster))
    eventually(lambda: node.stats().disk_blocks == 4)
    node.end_expected = True
    node.process.terminate(), node.process.wait(), node.start()
    eventually(lambda: all(prompt.match(retain_s=30_000).retained))
    restart(node)
    eventually(lambda: node.stats().drives_well)
    assert node.stats().disk_retained_bytes >= 4 * (16 << 10)
