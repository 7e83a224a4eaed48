"""An earlier expiry reaches a member that was away, though the log had no room for its blocks."""

from functools import partial

import pytest
from cluster import eventually
from disk.nodes import quiet_folder
from membership.blocks import real, stop
from retention.prompts import Prompt, flood, replica_of, run
from retention.test_stepped_dates import REBOOTED, WRONG

from kvpact import Reason

NO_ROOM = "from kvpact.protocol import debts\ndebts.MOST_DEBTS = 0\n"


def exact_hits(prompt):
    def answered():
        done = run(prompt.replica, "lookup", prompt.stored.exact_keys)
        return set(done.reasons) <= {None, Reason.ABSENT} and [done]

    return sum(eventually(answered, 30)[0].ok)


@real
@pytest.mark.parametrize("is_evicted", [False, True])
@pytest.mark.parametrize("gets_bill", [False, True])
def test_it_drops_only_what_may_have_been_shortened(store, tmp_path, is_evicted, gets_bill):
    """K541 and K877."""
    (tmp_path / "sitecustomize.py").write_text(NO_ROOM)
    store.cluster.node("64MiB", "--join", store.url, env={"PYTHONPATH": str(tmp_path)})
    away = store.node("--disk", quiet_folder(store.cluster), "--disk-capacity", "16MiB")
    store.admin.wait_even(2, 30)
    replica = replica_of(store.cluster, machines=1, store=store.url)

    def on_that_node(tenant):
        before, prompt = away.stats().blocks, Prompt(replica, tenant=tenant)
        return away.stats().blocks > before and prompt

    kept, shortened, other = (eventually(partial(on_that_node, tenant)) for tenant in "aab")
    eventually(lambda: away.stats().disk_blocks == away.stats().blocks)
    other.wait_out(3)  # for the drive's commit
    if is_evicted:
        away.kill()
        eventually(lambda: store.map.absent, 60)
    else:
        stop(away)
    eventually(lambda: all(shortened.offload(shortened.match().keys, expire_s=0).ok), 30)
    if not gets_bill:
        replica.close()
    away.start()
    store.admin.wait_even(2, 60)
    if gets_bill:
        eventually(lambda: exact_hits(kept) == 4, 30)
    shortened.replica = other.replica = replica_of(store.cluster, machines=1, store=store.url)
    assert (exact_hits(shortened), exact_hits(other)) == (0, 4)


@real
def test_a_drained_node_that_is_let_in_again_revives_nothing(store):
    """K856. No call reaches it meanwhile."""
    leaver = store.node("--disk", quiet_folder(store.cluster), "--disk-capacity", "16MiB")
    store.admin.wait_even(1, 30)
    prompt = Prompt(replica_of(store.cluster, machines=1, store=store.url))
    eventually(lambda: leaver.stats().disk_blocks == 4)
    store.cluster.node("2MiB", "--join", store.url)
    store.admin.wait_even(2, 30)
    assert store.run("drain", leaver.address) == 0 and leaver.process.wait(30) == 0
    eventually(lambda: flood(prompt.replica, 8) or not exact_hits(prompt), 60)
    assert all(prompt.offload(expire_s=0).ok)
    assert store.run("drain", "--undo", leaver.address) == 0
    leaver.start()
    store.admin.wait_even(2, 30)
    eventually(lambda: leaver.stats().drives_well)
    assert not exact_hits(prompt)


@real
def test_a_date_that_is_never_set_holds_up_no_drain_for_good(store, tmp_path):
    """K898."""
    flags = "--join", store.url, "--disk", quiet_folder(store.cluster), "--disk-capacity", "16MiB"
    leaver = store.cluster.node("8MiB", *flags, env={"PYTHONPATH": str(tmp_path)})
    store.admin.wait_even(1, 30)
    prompt = Prompt(replica_of(store.cluster, machines=1, store=store.url), expire_s=9000)
    stop(leaver)
    hasty = "\nfrom kvpact.node.serve import withholding\nwithholding.DATE_WAIT_S = 2"
    (tmp_path / "sitecustomize.py").write_text(WRONG.format(-3600) + REBOOTED + hasty)
    leaver.start()
    store.node()
    store.admin.wait_even(2, 30)
    assert store.run("drain", leaver.address) == 0 and leaver.process.wait(30) == 0
    assert not exact_hits(prompt)
