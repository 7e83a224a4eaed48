"""When a node answers a question for the map."""

from kvpact.cluster.map.storemap import MapId
from kvpact.cluster.node.followers import Followers
from kvpact.timing import NODE_SILENCE_S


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
