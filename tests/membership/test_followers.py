"""When a node answers a question for the map."""

import pytest

from kvpact.cluster.map.storemap import MapId
from kvpact.cluster.node.followers import Followers
from kvpact.timing import NODE_SILENCE_S
from simulation.membership import World
from simulation.membership.stories import form


class Asker(list):
    send, __hash__ = list.append, object.__hash__


def test_a_question_waits_for_a_new_map_but_not_for_long():
    maps = [first := MapId(1, 1, 1)]
    followers, asker = Followers(lambda _: maps[-1]), Asker()
    followers.turn(first, 0)
    for _ in range(2):
        followers.ask(asker, MapId())
    followers.turn(first, NODE_SILENCE_S / 8)
    assert asker == [first]
    followers.turn(first, NODE_SILENCE_S / 4)
    assert asker == [first] * 2

    followers.ask(asker, first)
    maps.append(second := MapId(1, 2, 1))
    followers.turn(second, NODE_SILENCE_S / 4)
    assert asker[2:] == [second]
    followers.ask(asker, second)
    followers.forget(asker)
    followers.turn(second, 10)
    assert len(asker) == 3


@pytest.mark.slow
def test_ranks_spread_over_the_nodes_that_join():
    with World(0) as world:
        (first,) = form(world, 1, replicas=12)
        for _ in range(7):
            world.join()
        world.settle()
        world.wait(2)
        assert len(first.member._followers._told) <= len(world.rank_hosts()) / 2
