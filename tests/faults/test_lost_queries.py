"""A name server loses queries."""

import threading

import pytest
from cluster import eventually

from kvpact.net import names
from kvpact.net.loop import Loop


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
