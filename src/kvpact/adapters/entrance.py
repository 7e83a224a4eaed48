"""Reads a request's terms where it enters the server.

Many of the engines' endpoints drop a client's terms, and the scheduler cannot tell such a request
from one that had none. So the terms are taken from the HTTP body, whatever the endpoint, and put
on each of the engine's requests that it gives rise to, with a mark. Without that mark a request
uses no cache: see `terms_of_request`.
"""

import functools
import json
import threading
from collections.abc import Awaitable, Callable, Mapping
from contextvars import ContextVar
from typing import Any

import msgspec
from starlette.routing import Router

from kvpact.adapters.terms import MARK, PREFIX, EngineTerms, own_terms, terms_of_request
from kvpact.adapters.wrapping import wrap

Message = dict[str, Any]  # of ASGI
Send = Callable[[Message], Awaitable[None]]


class Visit:
    """One request of a client."""

    def __init__(self, fields: Mapping[str, Any] | None = None) -> None:
        """`fields` are given if it has not come through the engine's own HTTP server."""
        self.is_http = fields is None
        self.error = ""  # for its answer
        self._fields = fields
        self._parsing = threading.Lock()
        self._body: list[bytes] = []
        self._has_unread_terms = False  # as in a form, or on a WebSocket

    @property
    def fields(self) -> Mapping[str, Any]:
        """Of its JSON."""
        with self._parsing:
            if self._fields is None:
                body, self._body = b"".join(self._body), []
                self._fields = _parse(body)
                self._has_unread_terms |= not self._fields and PREFIX.encode() in body
            return self._fields

    def note_received(self, message: Message) -> None:
        if body := message.get("body"):
            self._body.append(body)
        self._has_unread_terms |= PREFIX in (message.get("text") or "")

    def add_terms(self, arguments: Mapping[str, Any], field: str) -> dict[str, Any]:
        """Raises ValueError. Only checked values are added, since the engine must encode them."""
        given = self.fields.get(field) or {}
        if not isinstance(given, dict):
            raise ValueError(f"{field} is not an object")
        if self._has_unread_terms and not own_terms(arguments):
            raise ValueError(f"this endpoint passes on no {PREFIX} arguments")
        terms_of_request(EngineTerms(), given | {MARK: ""})
        terms = {PREFIX + name: value for name, value in own_terms(given).items()}
        if any(arguments.get(name, value) != value for name, value in terms.items()):
            raise ValueError(f"the request gives two values for one {PREFIX} argument")
        return {**terms, **arguments}


current_visit: ContextVar[Visit | None] = ContextVar("kvpact_visit", default=None)


def marked(arguments: Mapping[str, Any] | None, field: str) -> dict[str, Any]:
    """The arguments of one of the engine's requests, with the terms in the client's `field`.

    A program that calls the engine directly has no visit, and its own arguments are all there is.
    """
    visit, arguments = current_visit.get(), arguments or {}
    try:
        return {**(visit.add_terms(arguments, field) if visit else arguments), MARK: ""}
    except ValueError as mistake:
        return {**arguments, MARK: str(mistake).encode(errors="replace").decode()}


def watch_http(
    is_engine: Callable[[Any], bool], answer: Callable[[Visit, Send], Send] = lambda _, send: send
) -> None:
    """Begin a visit for each request to an application that `is_engine`. That is at its router, so
    the body is as any middleware has left it."""

    async def route(method: Any, router: Any, scope: Message, receive: Any, send: Send) -> None:
        if scope["type"] == "lifespan" or MARK in scope or not is_engine(scope.get("app")):
            await method(router, scope, receive, send)
            return
        scope[MARK] = visit = Visit()
        token = current_visit.set(visit)
        try:
            await method(
                router, scope, functools.partial(_receive, visit, receive), answer(visit, send)
            )
        finally:
            current_visit.reset(token)

    wrap(Router, "__call__", route)


async def _receive(visit: Visit, receive: Callable[[], Awaitable[Message]]) -> Message:
    visit.note_received(message := await receive())
    return message


def _parse(body: bytes) -> dict[str, Any]:
    for decode in (msgspec.json.decode, json.loads):  # the second is slower, and takes more
        try:
            fields = decode(body)
        except (ValueError, msgspec.DecodeError, RecursionError):
            continue
        return fields if isinstance(fields, dict) else {}
    return {}
