"""Names that are slow, hang or have several addresses. A mock stands in for the name server."""

import socket
import threading
import time

import pytest

from kvpact.net.address import split_address
from kvpact.net.loop import Loop
from kvpact.net.pump import Pump
from kvpact.net.query import node_stats
from kvpact.net.tcp import TcpNetwork
from kvpact.protocol.messages import PURPOSE


class NameServer:
    def __init__(self):
        self.hosts, self.asked = {}, []
        self.free = threading.Event()  # names that start with "slow" wait for this
        self._real = socket.getaddrinfo

    def getaddrinfo(self, name, port, *rest, **options):
        if not name.endswith(".test") or options.get("flags"):
            return self._real(name, port, *rest, **options)
        self.asked.append(name)
        if name.startswith("slow"):
            self.free.wait()
        if name not in self.hosts:
            raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")
        return [found for host in self.hosts[name] for found in self._real(host, port, **options)]


@pytest.fixture
def names(monkeypatch):
    server = NameServer()
    monkeypatch.setattr(socket, "getaddrinfo", server.getaddrinfo)
    yield server
    server.free.set()


class Caller:
    def __init__(self, port):
        self.loop = Loop()
        self.network = TcpNetwork(self.loop, Pump(self.loop, 1), b"")
        self.port, self.attempts, self.outcomes = port, [], {}

    def dial(self, name):
        def opened(link, greeting):
            self.outcomes[name] = "open"

        def failed(refusal):
            self.outcomes[name] = refusal.reason

        self.attempts.append(self.network.dial(f"{name}:{self.port}", PURPOSE, b"", opened, failed))
        return self.attempts[-1]

    def run_until(self, condition):
        deadline_s = time.monotonic() + 20
        while not condition():
            assert time.monotonic() < deadline_s
            self.loop.flush()
            self.loop.run_once(0.01)

    def wait(self, seconds):
        end_s = self.loop.now + seconds
        self.run_until(lambda: self.loop.now > end_s)

    def outcome(self, name):
        self.dial(name)
        self.run_until(lambda: name in self.outcomes)
        return self.outcomes.pop(name)


@pytest.fixture
def caller(cluster):
    caller = Caller(split_address(cluster.node("1MiB").address)[1])
    yield caller
    for attempt in caller.attempts:
        attempt.abandon()
    caller.network.pump.close()
    caller.loop.close()


def test_hung_names_delay_no_other_and_cost_one_look_up_each(names, caller):
    names.hosts["quick.test"] = ["127.0.0.1"]
    for attempt in range(200):
        caller.dial(f"slow{attempt % 20}.test").abandon()
    assert caller.outcome("quick.test") == caller.outcome("127.0.0.1") == "open"
    assert len(names.asked) == len(set(names.asked))


def test_a_look_up_does_not_count_against_an_attempt(names, caller):
    names.hosts["slow.test"] = ["127.0.0.1"]
    attempt = caller.dial("slow.test")
    caller.wait(0.2)
    assert attempt.started_s == caller.loop.now
    threading.Timer(1.5, names.free.set).start()
    assert node_stats(f"slow.test:{caller.port}", timeout_s=1).capacity_bytes


def test_an_attempt_notes_when_it_was_last_answered(caller):
    assert caller.outcome("127.0.0.1") == "open"
    [attempt] = caller.attempts
    assert attempt.started_s < attempt.heard_s <= caller.loop.now


def test_a_slow_answer_serves_the_next_attempt(names, caller):
    names.hosts["slow.test"] = ["127.0.0.1"]
    caller.dial("slow.test").abandon()
    caller.wait(0.2)
    names.free.set()
    caller.wait(0.2)
    assert caller.outcome("slow.test") == "open" and names.asked == ["slow.test"]


def test_every_address_of_a_name_is_tried(names, caller):
    # The first refuses. The second has a full queue, so it never answers.
    names.hosts["many.test"] = ["127.0.0.2", "127.0.0.3", "127.0.0.1"]
    with (
        socket.create_server(("127.0.0.3", caller.port), backlog=0),
        socket.create_connection(("127.0.0.3", caller.port)),
    ):
        assert caller.outcome("many.test") == "open"
    names.hosts["many.test"].pop()
    assert caller.outcome("many.test") == "connection refused"
    assert caller.outcome("none.test").startswith("cannot look up none.test")
