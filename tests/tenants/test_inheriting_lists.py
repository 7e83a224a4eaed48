"""What a new list takes over from one that its nodes cannot tell it from."""

import pytest
from cluster import eventually
from searching import names, write
from tenants.test_changed_lists import ACME, listed, run, used

from kvpact.cli.revoking import ask_about
from kvpact.node.serve.inheritance import inherited
from kvpact.node.serve.lists import Lists
from kvpact.protocol.revocations import Log, erasure, store_id
from kvpact.store_option.locator import parse_store


@pytest.mark.slow
def test_a_list_that_is_spelled_anew_takes_over_eras(cluster):
    old, new = cluster.node(), cluster.node()
    used(cluster, old)[0].close()
    assert run("erase acme --yes", old) == 0
    store = listed(old, new).replace("127.0.0.1", "localhost")
    write(cluster.replica(1, store=store), "other", names(16))
    eventually(lambda: all(each.era for each in ask_about(parse_store(store), ACME).values()))


def test_a_list_succeeds_one_whose_replicas_never_told_it():
    lists, untold, other, new = Lists(), store_id("a"), store_id("x,y,a"), store_id("a,b")
    lists.note_use([other], 1), lists.learn(["x", "y", "a"], 2)
    lists.note_use([new], 2), lists.learn(["a", "b"], 0)
    assert not lists.succeeded_by(new, [untold, other, new])  # it may only have forgotten
    lists.are_kept = True
    assert lists.succeeded_by(new, [untold, other, new]) == [untold]


def test_a_list_takes_over_no_era_that_it_has():
    own = Log([erasure(ACME, 7)])
    assert inherited(own, own, []) == []
