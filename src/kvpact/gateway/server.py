"""What the gateway answers to each HTTP request. All callers share one `Searcher`."""

import asyncio
import hmac
import socket
import time
from http import HTTPStatus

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
from kvpact.net.http import Answer, Caller, HttpServer
from kvpact.net.same_user import refuse_other_users

MAX_CALLERS = 512
BUCKETS_S = (0.0005, 0.001, 0.002, 0.005, 0.01, 0.05, 0.25, 1.0)
ROUTES = "POST /peek, POST /prefetch, GET /livez, GET /readyz and GET /metrics"
_ONLY_OWN_USER = "with no KVPACT_GATEWAY_TOKEN, the gateway answers only its own user's processes"


class Gateway:
    def __init__(self, searcher: Searcher, token: bytes) -> None:
        """Only callers that bear the `token` may ask about blocks. With none, only this user."""
        self._searcher, self._token = searcher, token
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

    def serve_forever(self, listener: socket.socket) -> None:
        HttpServer(MAX_CALLERS, self._answer, self._refuse).serve_forever(listener)

    async def _answer(self, caller: Caller) -> Answer:
        match caller.method, caller.target:
            case "GET", "/metrics":
                return Answer(HTTPStatus.OK, generate_latest(self.registry), CONTENT_TYPE_LATEST)
            case "GET", "/livez":
                return _probed(self._searcher.failure)
            case "GET", "/readyz":
                return _probed(self._searcher.obstacle)
            case "POST", _ if not self._token and refuse_other_users(caller.sock):
                return self._refuse(HTTPStatus.FORBIDDEN, _ONLY_OWN_USER)
            case "POST", _ if not self._bears_token(caller):
                return self._refuse(HTTPStatus.UNAUTHORIZED, "send `Authorization: Bearer TOKEN`")
            case "POST", "/peek" | "/prefetch":
                return await self._read_query(caller)
        return self._refuse(HTTPStatus.NOT_FOUND, f"the gateway has {ROUTES}")

    def _bears_token(self, caller: Caller) -> bool:
        scheme, _, borne = caller.headers.get("authorization", b"").partition(b" ")
        is_right = hmac.compare_digest(borne.strip(), self._token)
        return not self._token or (scheme.lower() == b"bearer" and is_right)

    async def _read_query(self, caller: Caller) -> Answer:
        if "content-length" not in caller.headers or "transfer-encoding" in caller.headers:
            return self._refuse(HTTPStatus.LENGTH_REQUIRED, "send the body with a Content-Length")
        if float(caller.headers["content-length"]) > MAX_BODY_BYTES:
            too_large = HTTPStatus.REQUEST_ENTITY_TOO_LARGE
            return self._refuse(too_large, f"a body has at most {MAX_BODY_BYTES} bytes")
        try:
            return await self._search(caller.target[1:], await caller.let_in_and_read())
        except ValueError as error:
            return self._refuse(HTTPStatus.BAD_REQUEST, str(error))

    async def _search(self, kind: str, body: bytes) -> Answer:
        """Raises ValueError."""
        began_s, query = time.monotonic(), Query.parse(body)
        # Hashing a long prompt must not hold up the other queries, or the probes.
        question = await asyncio.to_thread(query.question, prefetches=kind == "prefetch")
        peek = await asyncio.wrap_future(self._searcher.ask(question))
        self.blocks.labels(kind, "hit").inc(peek.leading_hits)
        if peek.reason:
            self.blocks.labels(kind, peek.reason).inc(len(question.hashes) - peek.leading_hits)
        self.seconds.labels(kind).observe(time.monotonic() - began_s)
        return _json(HTTPStatus.OK, query.answer(peek))

    def _refuse(self, status: int, why: str) -> Answer:
        self.errors.labels(int(status)).inc()
        return _json(status, {"error": why})


def _probed(failure: str) -> Answer:
    if failure:
        return _json(HTTPStatus.SERVICE_UNAVAILABLE, {"error": failure})
    return _json(HTTPStatus.OK, {})


def _json(status: int, content: object) -> Answer:
    return Answer(status, json.encode(content), "application/json", keeps_alive=status < 400)
