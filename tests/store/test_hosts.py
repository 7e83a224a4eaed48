"""The least round trip to each of a node's peers."""

import socket
from math import inf
from types import SimpleNamespace

import pytest

from kvpact.net.connection import Connection
from kvpact.net.loop import Loop
from kvpact.net.pump import Pump
from kvpact.node.link import hosts
from kvpact.node.link.hosts import Hosts


def link(host, least_s):
    return SimpleNamespace(host=host, least_round_trip_s=least_s)


def test_a_new_connection_that_has_met_only_queues_goes_by_its_machines_others():
    (known := Hosts()).note(link("near", 0.001), 0)
    assert known.round_trip_s(link("near", 0.04), 0) == 0.001
    assert known.round_trip_s(link("far", 0.04), 0) == 0.04
    assert known.round_trip_s(link("unheard", inf), 0) == 0


def test_a_path_that_has_become_longer_is_learned_in_time():
    (known := Hosts()).note(link("moved", 0.001), 0)
    assert known.round_trip_s(link("moved", 0.02), 100) == pytest.approx(0.011)
    assert known.round_trip_s(link("moved", 0.02), 300) == 0.02


def test_the_machine_that_was_used_longest_ago_is_forgotten(monkeypatch):
    monkeypatch.setattr(hosts, "MAX_HOSTS", 2)
    known = Hosts()
    for host in "abac":
        known.note(link(host, 0.001), 0)
    assert [known.round_trip_s(link(host, 0.5), 0) for host in "ab"] == [0.001, 0.5]


def test_the_kernel_times_a_connection_that_no_process_has_answered():
    with socket.create_server(("127.0.0.1", 0)) as server:
        sock, loop = socket.create_connection(server.getsockname()), Loop()
        connection = Connection(loop, Pump(loop, 1), sock, SimpleNamespace(on_close=len), 100)
        assert connection.host == "127.0.0.1" and 0 < connection.least_round_trip_s < 60
        connection.close("done")
        assert connection.least_round_trip_s == inf
