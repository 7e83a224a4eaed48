"""A node behind a name or a proxy keeps its plain keys when nothing has happened to its address."""

import socket
import threading

import pytest
from cluster import eventually
from raw import RawClient, RawLink

from kvpact.store.directory import DataDirectory
from kvpact.store.terms import SavedTerm
from kvpact.store.witness import witness_path
from kvpact.wire import names
from kvpact.wire.links import Refusal
from kvpact.wire.loop import Loop
from kvpact.wire.proofs import Proof
from kvpact.wire.store_messages import WHO_ANSWERS, Ping


def test_a_node_at_its_limit_of_links_still_says_who_answers(cluster):
    node = cluster.add_node("1MiB")
    node.command[:0] = ["sh", "-c", 'ulimit -n 56 && exec "$@"', "sh"]
    node.start()
    for _ in range(10):
        cluster.enter_context(RawClient(node.address)).ask(Ping(1))
    with RawLink(node.address) as newcomer:
        assert isinstance(newcomer.shake_hands(), Refusal)
    for _ in range(100):
        with RawLink(node.address) as check:
            assert isinstance(check.shake_hands(greeting=WHO_ANSWERS), Proof)


def test_saving_a_term_needs_no_space(tmp_path):
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        DataDirectory(tmp_path, 4096, listener) as directory,
    ):
        witness_path(listener).unlink()
        before = sum(path.stat().st_blocks for path in tmp_path.iterdir())
        directory.save_terms({f"{'n' * 250}:{n}": SavedTerm(bytes(16), 1.5) for n in range(16)})
        assert sum(path.stat().st_blocks for path in tmp_path.iterdir()) == before


@pytest.mark.parametrize("lost", [1, 3])
def test_lost_queries_hold_no_later_look_up_back_and_their_answers_are_ignored(monkeypatch, lost):
    asked, late, answers, loop = [], threading.Event(), [], Loop()

    def look_up(host, flags=0):
        if flags:
            return "no number"
        asked.append(host)
        if len(asked) > lost:
            return ["found"]
        late.wait()
        return "timed out"

    def run_for(seconds):
        end_s = loop.now + seconds
        while loop.now < end_s:
            resolver.look_up("node", answers.append)
            loop.run_once(0.01)

    monkeypatch.setattr(names, "_look_up", look_up)
    monkeypatch.setattr(names, "ASK_AGAIN_S", 0.05, raising=False)
    resolver = names.Names(loop)
    try:
        eventually(lambda: run_for(0.05) or answers, timeout_s=3)
    finally:
        late.set()
    run_for(0.2)
    loop.close()
    assert all(answer == ["found"] for answer in answers)
