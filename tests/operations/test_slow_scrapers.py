"""Callers that never finish their requests keep no scrape waiting."""

import socket
import urllib.request
from contextlib import ExitStack

import pytest

from kvpact.metrics.server import serve_scrapes
from kvpact.net import http


class Nothing:
    def collect(self):
        return []


@pytest.mark.parametrize("callers", [4, 100])
def test_a_scrape_is_answered_however_many_callers_are_slow(callers, monkeypatch):
    monkeypatch.setattr(http, "STRANGER_S", 60)  # as if each sent a byte now and then
    listener = socket.create_server(("127.0.0.1", 0))
    serve_scrapes(listener, Nothing())
    with ExitStack() as stack:
        for _ in range(callers):
            stack.enter_context(socket.create_connection(listener.getsockname())).sendall(b"G")
        url = f"http://127.0.0.1:{listener.getsockname()[1]}/metrics"
        with urllib.request.urlopen(url, timeout=10) as reply:
            assert b"process_cpu_seconds_total" in reply.read()
