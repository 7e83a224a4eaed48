"""What a caller with no secret or token can do to the metrics' port and to the gateway."""

import socket
from contextlib import ExitStack, suppress
from random import Random

import pytest
from routers.test_gateway import SOME, start_gateway

from kvpact.net.address import split_address

TOKEN = {"KVPACT_GATEWAY_TOKEN": "sesame"}
PROBE = b"GET /livez HTTP/1.1\r\nHost: a\r\n"


@pytest.fixture(params=["metrics", "gateway"])
def address(cluster, request):
    cluster.node("1MiB", "--metrics", metrics := cluster.address())
    return metrics if request.param == "metrics" else start_gateway(cluster, **TOKEN).address


def dial(address):
    return socket.create_connection(split_address(address), timeout=30)


def answers_to(address, request):
    received = b""
    with dial(address) as link, suppress(ConnectionError):
        link.sendall(request)
        with suppress(OSError):  # it has been closed already
            link.shutdown(socket.SHUT_WR)
        while data := link.recv(1 << 16):
            received += data
    return received


def test_a_large_head_is_not_read(address):
    line = b"X: " + b"x" * 60_000 + b"\r\n"
    assert b" 200 " not in answers_to(address, PROBE + line * 90 + b"\r\n")
    assert b" 200 " in answers_to(address, PROBE + b"\r\n")


def test_a_body_is_never_taken_for_a_request(address):
    inner = PROBE + b"\r\n"
    answers = answers_to(address, PROBE + b"Content-Length: %d\r\n\r\n" % len(inner) + inner)
    assert answers.count(b"HTTP/1.") == 1


def test_garbled_requests_leave_it_serving(address):
    rng = Random(1)
    for _ in range(200):
        method = rng.choice([b"GET", b"HEAD", b"POST", b"CONNECT", b"OPTIONS"])
        request = bytearray(method + PROBE[3:] + b"Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n")
        for _ in range(rng.randrange(3)):
            request[rng.randrange(len(request))] = rng.randrange(256)
        assert answers_to(address, request).startswith(b"HTTP/1.1 ")


def test_strangers_keep_no_router_out(cluster):
    cluster.node()
    call = start_gateway(cluster, **TOKEN)
    with ExitStack() as strangers:
        for _ in range(512):
            (link := strangers.enter_context(dial(call.address))).sendall(PROBE + b"\r\n")
            assert link.recv(1)
        query = {"identity": SOME, "hashes": []}
        assert call("/peek", query, Authorization="Bearer sesame")[0] == 200


def test_a_scraper_is_told_that_its_connection_ends(cluster):
    cluster.node("1MiB", "--metrics", address := cluster.address())
    assert b"Connection: close" in answers_to(address, PROBE + b"\r\n")
