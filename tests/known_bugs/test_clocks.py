"""Where no second opinion on the date can be had. journal/fresh-dates.md says why these stay."""

from unittest.mock import patch

from open_bugs import open_bug, promised
from retention.test_store_date import Store, nodes_on
from simulated.test_dates import HOUR_S, LONG_S, all_hits, reboot, store_for
from simulated.test_unheard_nodes import store_of, wait
from simulated.test_witnesses import own_call, shared_machine, stand_still

from kvpact import Kind, Verdict
from simulation.network import Endpoint


@open_bug("K1166")
def test_a_lone_machine_whose_date_goes_on_from_its_shutdown_serves_nothing_late():
    with patch.object(Endpoint, "machine", lambda _: b"lone"), store_of(1) as world:
        stored = store_for(world, node := world.nodes[0], 40, LONG_S)
        assert all_hits(world, stored) == [4, 4]
        for rank in world.ranks:
            world.network.ahead_s[rank.host] = -60
        reboot(world, node, 60, -60)
        promised(all_hits(world, stored)[0] == 0)


@open_bug("K1198")
def test_one_of_two_dates_that_is_ahead_hides_no_retained_block():
    with store_of(1) as world:
        stored = store_for(world, world.nodes[0], LONG_S, retain_s=600)
        assert all_hits(world, stored) == [4]
        world.network.ahead_s[world.replicas[1].ranks[0].host] = HOUR_S
        wait(world, 1)
        promised(all_hits(world, stored) == [4])


@open_bug("K1362")
def test_a_container_that_was_never_heard_stops_no_expiring_call_of_a_lone_machine():
    store = Store(nodes := nodes_on("a", "b", "c"), linked=())
    store.hosts, store.down = dict.fromkeys(nodes, "own"), {nodes[2]}
    store.dial_ahead(nodes[:2])
    store.answer()
    promised(store.confirm().span.is_sure)


@open_bug("K1311")
def test_an_offload_with_no_expiry_stores_anew_what_it_finds_to_have_expired():
    with shared_machine() as world:
        (brief,) = store_for(world, world.nodes[0], 10)
        stand_still(world, 20)
        done = own_call(world, Kind.OFFLOAD, brief.keys)
        assert Verdict.HIT not in done.verdicts
        promised(all(done.ok))
