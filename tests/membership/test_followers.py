"""When a node answers a question for the map."""

from types import SimpleNamespace

from kvpact.store.followers import Followers
from kvpact.timing import NODE_SILENCE_S


class Asker(list):
    send, __hash__ = list.append, object.__hash__


def test_a_question_waits_for_a_new_map_but_not_for_long():
    source = SimpleNamespace(map_id=b"1", news=lambda _: source.map_id)
    followers, asker = Followers(source), Asker()
    followers.turn(0)
    for _ in range(2):
        followers.ask(asker, b"")
    followers.turn(NODE_SILENCE_S / 8)
    assert asker == [b"1"]
    followers.turn(NODE_SILENCE_S / 4)
    assert asker == [b"1"] * 2

    followers.ask(asker, b"1")
    source.map_id = b"2"
    followers.turn(NODE_SILENCE_S / 4)
    assert asker[2:] == [b"2"]
    followers.ask(asker, b"2")
    followers.forget(asker)
    followers.turn(10)
    assert len(asker) == 3
