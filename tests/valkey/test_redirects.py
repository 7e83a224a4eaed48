"""K902: an offload follows hash slots that have moved since its executors last looked."""

import pytest
from cluster import agreed, eventually
from retention.prompts import Prompt, replica_of

from kvpact import Reason, Verdict
from tests.valkey.steps import KEYS, found, migrate, only_block
from tests.valkey.test_resharding import Move

pytestmark = [pytest.mark.valkey, pytest.mark.slow]


@pytest.fixture
def store(start):
    store = start(3, "--cluster-allow-replica-migration", "no")
    for server in store:
        server.ask("ACL", "SETUSER", "rank", "on", ">word", "~*", "+@all")
    store.url = store.url.replace("//", "//rank:word@")
    return store


def migrate_unseen(source, target, store):
    def allow_logins(word):
        for server in store:
            server.ask("ACL", "SETUSER", "rank", word)

    allow_logins("off")  # links stay open, but each look at the hash slots needs a new one
    migrate(source, target, store)
    allow_logins("on")


def linked(replica, count):
    wanted = [1] * count
    eventually(lambda: all([*rank.stats().nodes.values()] == wanted for rank in replica.ranks))
    return replica


@pytest.mark.parametrize("machines", [1, 2])
@pytest.mark.parametrize("target_is_new", [False, True])
def test_new_blocks_are_stored_on_their_new_owner(cluster, store, machines, target_is_new):
    source, target = store[2], store[0]
    if target_is_new:
        migrate(source, target, store)
        source, target = target, source
    replica = linked(replica_of(cluster, store=store.url, machines=machines), 3 - target_is_new)
    migrate_unseen(source, target, store)
    replica.fill(0, "moved")
    done = replica.run("offload", KEYS, [0] * len(KEYS))
    assert set(done.verdicts) == {Verdict.STORED}
    assert found(replica, KEYS, "moved") == found(replica, done.exact_keys, "moved") == {"moved"}


def test_an_expiry_is_checked_by_the_new_owner(cluster, store):
    replica = linked(replica_of(cluster, store=store.url), 3)
    prompts = (Prompt(replica, 1, number, expire_s=300) for number in range(100))
    prompt = next(each for each in prompts if store[2].ask("DBSIZE"))
    migrate_unseen(store[2], store[0], store)
    assert prompt.offload(expire_s=0).reasons == (Reason.OUTLASTS,) and prompt.hits()
    assert prompt.offload(expire_s=300).verdicts == (Verdict.HIT,)


def test_an_offload_does_not_wait_for_a_move_that_is_stuck(cluster, store):
    prompt = Prompt(replica := replica_of(cluster, store=store.url), 1)
    (move := Move(store, *only_block(store))).begin()
    move.carry()
    done = agreed(replica.submit("offload", prompt.keys, [0], deadline_s=2))
    assert done.reasons == (Reason.NODE_UNHEALTHY,)
