"""Answers scrapes on a thread of its own, so that no scraper can hold up the loop."""

import socket
import threading
from collections.abc import Callable, Mapping
from http import HTTPStatus
from urllib.parse import parse_qs

from prometheus_client import CollectorRegistry, ProcessCollector
from prometheus_client.exposition import choose_encoder
from prometheus_client.registry import Collector

from kvpact.net.http import Answer, Caller, HttpServer

MAX_CALLERS = 16


def serve_scrapes(
    listener: socket.socket, collector: Collector, probes: Mapping[str, Callable[[], str]] = {}
) -> None:
    """`probes` are by path. Each returns why it fails, or nothing."""
    registry = CollectorRegistry()
    registry.register(collector)
    ProcessCollector(registry=registry)

    async def answer(caller: Caller) -> Answer:
        path, _, query = caller.target.partition("?")
        if probe := probes.get(path.rstrip("/")):
            failure = probe()
            return _text(HTTPStatus.SERVICE_UNAVAILABLE if failure else HTTPStatus.OK, failure)
        encode, kind = choose_encoder(caller.headers.get("accept", b"").decode("latin-1"))
        names = parse_qs(query).get("name[]")
        body = encode(registry.restricted_registry(names) if names else registry)
        return Answer(HTTPStatus.OK, body, kind)

    server = HttpServer(MAX_CALLERS, answer, _text)
    threading.Thread(
        target=server.serve_forever, args=[listener], name="metrics", daemon=True
    ).start()


def _text(status: int, failure: str) -> Answer:
    return Answer(status, f"{failure or 'ok'}\n".encode(), "text/plain; charset=utf-8")
