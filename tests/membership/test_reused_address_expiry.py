"""K837: a dead node is owed an earlier expiry, though another has taken its address."""

from cluster import eventually
from disk.nodes import quiet_folder
from membership.blocks import real
from membership.test_owed_expiries import exact_hits
from retention.prompts import Prompt, replica_of


@real
def test_it_serves_nothing_expired_when_it_returns_under_a_new_address(store):
    cluster = store.cluster

    def join(address=None):
        flags = "--join", store.url, "--data-dir", quiet_folder(cluster)
        (node := cluster.add_node("16MiB", *flags, address=address)).start()
        return node

    def on_that_node():
        before, prompt = dead.stats().blocks, Prompt(replica)
        return dead.stats().blocks > before and prompt

    _, dead = join(), join()
    store.admin.wait_even(2, 30)
    replica = replica_of(cluster, machines=1, store=store.url)
    kept, shortened = eventually(on_that_node), eventually(on_that_node)
    dead.kill()
    eventually(lambda: store.map.absent, 60)
    join(dead.address)
    store.admin.wait_even(2, 60)
    replica.close()
    shortened.replica = replica_of(cluster, machines=1, store=store.url)
    eventually(lambda: all(shortened.offload(shortened.match().keys, expire_s=0).ok), 30)
    assert [each.address for each in store.map.absent] == [dead.address]
    shortened.replica.close()
    dead.move_to(cluster.address())
    dead.start()
    store.admin.wait_even(3, 60)
    kept.replica = shortened.replica = replica_of(cluster, machines=1, store=store.url)
    assert (exact_hits(shortened), exact_hits(kept)) == (0, 4)
