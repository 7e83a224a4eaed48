"""A copy of a store's etcd that runs beside it, as in a drill of a restore."""

from membership.blocks import KEYS, hits, store_all
from membership.test_standing import real

from kvpact.cli import main
from kvpact.membership.client import Client, Transacted
from kvpact.membership.location import parse_location
from simulation.membership import World, simulate
from simulation.membership.node import Node
from simulation.membership.stories import FAILOVER_S, FORMED_S


def test_a_spare_that_served_no_plain_key_in_a_copy_joins_and_costs_no_block():
    def story(world):
        world.clock.run(FORMED_S)
        assert world.everywhere(world.write)
        copy = World(1)
        try:
            for node in copy.nodes:
                node.alive = False
            copy.restore(world.etcd.backup(), 0)
            for _ in world.nodes:  # so that the spare has an address of its own
                copy.join()
                copy.nodes[-1].alive = False
            copy.join()
            copy.clock.run(3 * FAILOVER_S)
            spare = copy.nodes[-1]
            assert spare.fence.leased and copy.snapshot().map.nodes == (spare.address,)
        finally:
            for node in copy.nodes:
                node.end()
        world.nodes.append(Node(world, spare.applicant, spare.directory))
        world.clock.run(2 * FAILOVER_S)
        assert spare.address in world.snapshot().map.nodes and world.everywhere(world.read)

    simulate(0, story=story)


@real
def test_a_retirement_in_a_copy_leaves_the_nodes_of_the_original_alone(store, store_alone, capsys):
    store.nodes(2)
    store_all(replica := store.replica(), "a")
    prefix = f"/kvpact/{store.name}".encode()
    read = {"request_range": {"key": prefix + b"/", "range_end": prefix + b"0"}}
    found = Client(parse_location(store.url)).call("kv/txn", {"success": [read]}, Transacted)
    pairs = [pair for pair in found.responses[0].response_range.kvs if b"/alive/" not in pair.key]
    puts = [{"request_put": {"key": pair.key, "value": pair.value}} for pair in pairs]
    copy = f"etcd://{store_alone.members[0].address}/{store.name}"
    Client(parse_location(copy)).call("kv/txn", {"success": puts}, Transacted)
    code = main(["retire", "g1", "--force", "--store", copy])
    assert (code, hits(replica, "a")) == (1, len(KEYS))
    assert "another etcd" in capsys.readouterr().err
