"""Reads a request's terms where it enters the server.

Many of the engines' endpoints drop a client's terms, and the scheduler cannot tell such a request
from one that had none. So the terms are taken from the HTTP body, whatever the endpoint, and put
on each of the engine's requests that it gives rise to, with a mark. Without that mark a request
uses no cache: see `terms_of_request`.
"""

import functools
import threading
from collections.abc import Awaitable, Callable, Mapping
from contextvars import ContextVar
from typing import Any, NamedTuple
from urllib.parse import parse_qsl

from starlette.routing import Router

from kvpact.adapters import strays
from kvpact.adapters.answers import Answer, Message, Send
from kvpact.adapters.terms import MARK, PREFIX, ServerTerms, own_terms, terms_of_request
from kvpact.adapters.wrapping import wrap

_OF_A_SCOPE = "path", "root_path", "headers", "query_string"
_MAX_MISTAKE_CHARS = 400


class _Reading(NamedTuple):
    """What a client's request says for all of its prompts."""

    own_fields: strays.OwnFields
    terms: dict[str, Any]
    mistake: str = ""


class Visit:
    """One request of a client."""

    def __init__(
        self, fields: Mapping[str, Any] | None = None, scope: Message | None = None
    ) -> None:
        """`fields` are given if it has not come through the engine's own HTTP server."""
        self.is_http = fields is None
        self.answer = Answer()
        self._fields = fields
        self._scope = {name: scope[name] for name in _OF_A_SCOPE if name in scope} if scope else {}
        self._parsing = threading.Lock()
        self._body: list[bytes] = []
        self._mentions = 0  # of kvpact, in a form or in one message of a WebSocket
        self._readings: dict[str, _Reading] = {}  # by the field that has the terms

    @property
    def fields(self) -> Mapping[str, Any]:
        """Of its JSON."""
        with self._parsing:
            if self._fields is None:
                body, self._body = b"".join(self._body), []
                if (fields := strays.parse(body)) is None:
                    self._mentions += strays.count_mentions(body)
                self._fields = fields or {}
            return self._fields

    def note_received(self, message: Message) -> None:
        if body := message.get("body"):
            self._body.append(body)
        if text := message.get("text"):
            mentions = strays.count_mentions(text.encode(errors="replace"))
            self._mentions = max(self._mentions, mentions)

    def add_terms(self, arguments: Mapping[str, Any], field: str) -> dict[str, Any]:
        """Raises ValueError. Only checked values are added, since the engine must encode them."""
        if field not in self._readings:
            self._readings[field] = self._read(field)
        own_fields, terms, mistake = self._readings[field]
        if path := own_fields.first_unread(arguments):
            raise _misplaced(path, field)
        if self._mentions > len(own_terms(arguments)):
            raise ValueError(f"this endpoint does not pass on all of its {PREFIX} arguments")
        if mistake:
            raise ValueError(mistake)
        if any(arguments.get(name, value) != value for name, value in terms.items()):
            raise ValueError(f"the request gives two values for one {PREFIX} argument")
        return {**terms, **arguments}

    def _read(self, field: str) -> _Reading:
        headers = self._scope.get("headers", ())
        query = self._scope.get("query_string", b"").decode("latin-1")
        outside = {
            "header": {name.decode("latin-1"): value for name, value in headers},
            "query": dict(parse_qsl(query, keep_blank_values=True)),
        }
        path = self._scope.get("path", "").removeprefix(self._scope.get("root_path", ""))
        has_batches = path == "/generate"  # SGLang's
        own_fields = strays.OwnFields((outside, self.fields), field, has_batches)
        if not isinstance(given := self.fields.get(field) or {}, dict):
            return _Reading(own_fields, {}, f"{field} is not an object")
        try:
            terms_of_request(ServerTerms(), given | {MARK: ""})
        except ValueError as mistake:
            return _Reading(own_fields, {}, str(mistake))
        return _Reading(own_fields, {PREFIX + n: value for n, value in own_terms(given).items()})


current_visit: ContextVar[Visit | None] = ContextVar("kvpact_visit", default=None)


def marked(arguments: Mapping[str, Any] | None, field: str) -> dict[str, Any]:
    """The arguments of one of the engine's requests, with the terms in the client's `field`.

    A program that calls the engine directly has no visit, and its own arguments are all there is.
    """
    try:
        return checked(arguments, field)
    except ValueError as mistake:
        return mistaken(arguments or {}, str(mistake))


def checked(arguments: Mapping[str, Any] | None, field: str) -> dict[str, Any]:
    """As `marked`, but it raises ValueError for a mistake, and tells nobody."""
    visit, arguments = current_visit.get(), arguments or {}
    if (mistake := arguments.get(MARK)) and isinstance(mistake, str):  # as from a render server
        raise ValueError(mistake[:_MAX_MISTAKE_CHARS])
    with_terms = visit.add_terms(arguments, field) if visit else arguments
    for path in strays.unread_in_arguments(arguments):
        raise _misplaced(path, field)
    return {**with_terms, MARK: ""}


def mistaken(arguments: Mapping[str, Any], why: str) -> dict[str, Any]:
    """With these the request uses no cache. Its answer says why."""
    why = why.encode(errors="replace").decode()
    if visit := current_visit.get():
        visit.answer.note_error(why)
    return {**arguments, MARK: why}


def watch_http(is_engine: Callable[[Any], bool]) -> None:
    """Begin a visit for each request to an application that `is_engine`. That is at its router, so
    the body is as any middleware has left it."""

    async def route(method: Any, router: Any, scope: Message, receive: Any, send: Send) -> None:
        if scope["type"] == "lifespan" or MARK in scope or not is_engine(scope.get("app")):
            await method(router, scope, receive, send)
            return
        scope[MARK] = visit = Visit(scope=scope)
        receive = functools.partial(_receive, visit, receive)
        token = current_visit.set(visit)
        try:
            await method(router, scope, receive, functools.partial(visit.answer.send, send))
        finally:
            current_visit.reset(token)

    wrap(Router, "__call__", route)


async def _receive(visit: Visit, receive: Callable[[], Awaitable[Message]]) -> Message:
    visit.note_received(message := await receive())
    return message


def _misplaced(path: strays.Path, field: str) -> ValueError:
    where = ".".join(map(str, path))[-100:]
    return ValueError(
        f"nothing reads {where!r}. Give kvpact's arguments once, as in "
        f'{{"{field}": {{"{PREFIX}tenant": ...}}}}'
    )
