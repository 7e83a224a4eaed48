"""Puts a `kvpact_error` into an HTTP answer, since most of the engines' endpoints have no field
that would carry it."""

import json
import re
from collections.abc import Awaitable, Callable
from typing import Any

Message = dict[str, Any]  # of ASGI
Send = Callable[[Message], Awaitable[None]]

_EVENT = re.compile(rb"(?m)(?:(?<=^data: )|^)\{.*\}$")  # of a stream
MAX_ERRORS = 4  # in one answer. Each prompt of a batch may have its own, and gets them all


class Answer:
    def __init__(self) -> None:
        self._error = ""  # that is still to be sent
        self._noted: set[str] = set()
        self._start: Message | None = None  # held back, since it has the body's length

    def note_error(self, error: str) -> None:
        """Both the entrance and the scheduler may find it, for each prompt of a request."""
        if error and error not in self._noted and len(self._noted) < MAX_ERRORS:
            self._noted.add(error)
            self._error = f"{self._error}. {error}" if self._error else error

    async def send(self, send: Send, message: Message) -> None:
        if self._error and (b"content-type", b"application/json") in message.get("headers", ()):
            self._start = message
            return
        if start := self._start:
            if not message.get("more_body"):
                message["body"] = self._with_error(message["body"])
                others = [each for each in start["headers"] if each[0] != b"content-length"]
                start["headers"] = [*others, (b"content-length", b"%d" % len(message["body"]))]
            self._start = None
            await send(start)
        elif self._error and message.get("more_body"):
            message["body"] = _EVENT.sub(lambda each: self._with_error(each[0]), message["body"], 1)
        await send(message)

    def _with_error(self, text: bytes) -> bytes:
        try:
            answer = json.loads(text)
        except ValueError:  # a model's own text
            return text
        for each in answer if isinstance(answer, list) else [answer]:
            if isinstance(each, dict):
                params = each.get("kv_transfer_params") or {}
                each["kv_transfer_params"] = params | {"kvpact_error": self._error}
        self._error = ""
        return json.dumps(answer).encode()
