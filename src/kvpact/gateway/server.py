"""The gateway's HTTP server. Each connection has a thread, and all share one `Searcher`."""

import hmac
import socket
import threading
import time
from contextlib import suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from msgspec import json
from prometheus_client import (
    CONTENT_TYPE_LATEST,
    CollectorRegistry,
    Counter,
    Histogram,
    generate_latest,
)

from kvpact.catalog.searcher import Searcher
from kvpact.gateway.queries import MAX_BODY_BYTES, Query

MAX_CALLERS = 512
IDLE_S = 60.0  # for a caller that has been let in. Any other has STRANGER_S
STRANGER_S = 5.0
BUCKETS_S = (0.0005, 0.001, 0.002, 0.005, 0.01, 0.05, 0.25, 1.0)
ROUTES = "POST /peek, POST /prefetch, GET /livez, GET /readyz and GET /metrics"


class Gateway(ThreadingHTTPServer):
    def __init__(self, listener: socket.socket, searcher: Searcher, token: bytes) -> None:
        """With a `token`, only callers that bear it may ask about blocks."""
        super().__init__(listener.getsockname(), _Caller, bind_and_activate=False)
        self.socket.close()
        self.socket, self.searcher, self.token = listener, searcher, token
        self._seats = threading.Semaphore(MAX_CALLERS)
        self.registry = registry = CollectorRegistry()
        self.seconds = Histogram(
            "kvpact_gateway_query_seconds",
            "From a query's body to its answer",
            ["kind"],
            buckets=BUCKETS_S,
            registry=registry,
        )
        self.blocks = Counter(
            "kvpact_gateway_blocks",
            "Blocks that were asked about: `hit`, or the reason for their chain's first miss",
            ["kind", "outcome"],
            registry=registry,
        )
        self.errors = Counter(
            "kvpact_gateway_errors", "Requests that were turned away", ["status"], registry=registry
        )

    def finish_request(self, request: Any, client_address: Any) -> None:
        if not self._seats.acquire(blocking=False):
            return self.errors.labels(HTTPStatus.TOO_MANY_REQUESTS.value).inc()
        try:
            with suppress(OSError):  # the caller has left
                super().finish_request(request, client_address)
        finally:
            self._seats.release()

    def answer(self, kind: str, body: bytes) -> dict[str, object]:
        """Raises ValueError."""
        began_s, query = time.monotonic(), Query.parse(body)
        question = query.question(prefetches=kind == "prefetch")
        peek = self.searcher.ask(question).result()
        self.blocks.labels(kind, "hit").inc(peek.leading_hits)
        if peek.reason:
            self.blocks.labels(kind, peek.reason).inc(len(question.hashes) - peek.leading_hits)
        self.seconds.labels(kind).observe(time.monotonic() - began_s)
        return query.answer(peek)


class _Caller(BaseHTTPRequestHandler):
    server: Gateway
    protocol_version = "HTTP/1.1"
    timeout, disable_nagle_algorithm = STRANGER_S, True

    def do_GET(self) -> None:
        if self.path == "/metrics":
            self._send(HTTPStatus.OK, generate_latest(self.server.registry), CONTENT_TYPE_LATEST)
        elif self.path == "/readyz" and (obstacle := self.server.searcher.obstacle):
            self._send(HTTPStatus.SERVICE_UNAVAILABLE, json.encode({"error": obstacle}))
        elif self.path in ("/livez", "/readyz"):
            self._send(HTTPStatus.OK, b"{}")
        else:
            self._refuse(HTTPStatus.NOT_FOUND, f"the gateway has {ROUTES}")

    def do_POST(self) -> None:
        length = self.headers.get("Content-Length", "").strip()
        if not self._bears_token():
            return self._refuse(HTTPStatus.UNAUTHORIZED, "send `Authorization: Bearer TOKEN`")
        if self.path not in ("/peek", "/prefetch"):
            return self._refuse(HTTPStatus.NOT_FOUND, f"the gateway has {ROUTES}")
        if not (length.isascii() and length.isdigit()) or "Transfer-Encoding" in self.headers:
            return self._refuse(HTTPStatus.LENGTH_REQUIRED, "send the body with a Content-Length")
        if float(length) > MAX_BODY_BYTES:
            too_large = HTTPStatus.REQUEST_ENTITY_TOO_LARGE
            return self._refuse(too_large, f"a body has at most {MAX_BODY_BYTES} bytes")
        self.connection.settimeout(IDLE_S)
        try:
            answer = self.server.answer(self.path[1:], self.rfile.read(int(length)))
        except ValueError as error:
            return self._refuse(HTTPStatus.BAD_REQUEST, str(error))
        self._send(HTTPStatus.OK, json.encode(answer))

    def log_message(self, *_: Any) -> None:
        """Requests are counted, not logged."""

    def _bears_token(self) -> bool:
        scheme, _, borne = self.headers.get("Authorization", "").encode("latin-1").partition(b" ")
        is_right = hmac.compare_digest(borne.strip(), self.server.token)
        return not self.server.token or (scheme.lower() == b"bearer" and is_right)

    def _refuse(self, status: HTTPStatus, why: str) -> None:
        """The connection ends, since some of the request may be unread."""
        self.server.errors.labels(status.value).inc()
        self.close_connection = True
        self._send(status, json.encode({"error": why}))

    def _send(self, status: HTTPStatus, body: bytes, kind: str = "application/json") -> None:
        self.send_response(status)
        self.send_header("Content-Type", kind)
        self.send_header("Content-Length", str(len(body)))
        if self.close_connection:
            self.send_header("Connection", "close")
        self.end_headers()
        self.wfile.write(body)
