"""When an executor in a large store opens links, and whom it blames if it cannot."""

from health.stand_in import Rank

from kvpact.backends.task import CLAIM, GET
from kvpact.net.links import OWN_SHORTAGE
from kvpact.protocol import codes

SHORTAGE = OWN_SHORTAGE + "too many open files"


def unlinked(rank, count):
    """So many places, each with its node."""
    places = [n for n, node in enumerate(rank.nodes.values()) if not node.dials][:count]
    return {place: rank.nodes[f"n{place}"] for place in places}


def test_an_offload_dials_all_its_nodes_at_once():
    nodes = unlinked(rank := Rank(1000), 4)
    task = rank.start(CLAIM, *[(place, 1) for place in nodes])
    assert [node.dials for node in nodes.values()] == [1] * 4
    rank.run(0.2)
    assert rank.succeeded(task) and [node.dials for node in nodes.values()] == [1] * 4


def test_an_idle_link_that_closes_is_dialled_only_by_its_next_work():
    rank = Rank(20)
    rank.transfers.nodes.failed("n0", "connection closed", final=False)
    rank.run(5)
    assert rank.nodes["n0"].dials == 1
    task = rank.start(GET, (0, 1))
    rank.run(0.2)
    assert rank.succeeded(task) and not rank.reports


def test_idle_links_make_room_when_descriptors_run_out():
    place, *others = unlinked(rank := Rank(1000), 20)
    rank.start(GET, *[(other, 1) for other in others])
    rank.run(0.2)
    linked = [node for node in rank.nodes.values() if node.links]
    task = rank.start(GET, (place, 1))
    rank.transfers.nodes.failed(f"n{place}", SHORTAGE, final=False)
    assert not all(node.links for node in linked)
    rank.run(0.2)
    assert rank.succeeded(task) and not rank.reports


def test_if_none_is_idle_the_work_is_shed_and_no_node_is_blamed():
    rank = Rank(1000)
    rank.run(30)  # the links that were only greeted have closed
    for _ in range(5):
        task = rank.start(GET, (0, 1))
        rank.transfers.nodes.failed("n0", SHORTAGE, final=False)
        assert task.codes == bytes([codes.OVERLOADED])
    assert not rank.reports and not rank.transfers.nodes.shares
