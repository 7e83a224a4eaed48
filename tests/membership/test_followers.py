"""When a node answers a question for the map."""

from types import SimpleNamespace

from kvpact.store.followers import ANSWER_GAP_S, Followers


class Asker(list):
    send, __hash__ = list.append, object.__hash__


def test_a_question_waits_for_a_new_map_but_not_for_long():
    source = SimpleNamespace(map_id=b"1", news=lambda _: source.map_id)
    followers, asker = Followers(source), Asker()
    followers.turn(0)
    for _ in range(2):
        followers.ask(asker, b"")
    followers.turn(ANSWER_GAP_S / 2)
    assert asker == [b"1"]
    followers.turn(ANSWER_GAP_S)
    assert asker == [b"1"] * 2

    followers.ask(asker, b"1")
    source.map_id = b"2"
    followers.turn(ANSWER_GAP_S)
    assert asker[2:] == [b"2"]
    followers.ask(asker, b"2")
    followers.forget(asker)
    followers.turn(10)
    assert len(asker) == 3
