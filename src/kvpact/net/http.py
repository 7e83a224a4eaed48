"""The HTTP server of the metrics and of the gateway. One thread serves all callers.

A *stranger* is a caller that has not been let in. It gets one small request head at a time, with
one deadline for that and its answer, and none of its bodies is read. When all seats are taken, the
oldest stranger gives way. So strangers cost a bounded amount, and keep nobody out.
"""

import asyncio
import socket
from collections.abc import Awaitable, Callable
from contextlib import suppress
from http import HTTPStatus
from typing import NamedTuple

import h11

HEAD_BYTES = 16 << 10
READ_BYTES = 256 << 10  # of a body
STRANGER_S = 5.0
IDLE_S = 60.0  # for a caller that has been let in
ACCEPT_RETRY_S = 0.1


class Answer(NamedTuple):
    status: int
    body: bytes
    content_type: str
    keeps_alive: bool = False


class Caller:
    """One connection, with the head of its latest request."""

    method: str
    target: str
    headers: dict[str, bytes]  # by their names in lower case

    def __init__(self, sock: socket.socket) -> None:
        self.sock, self.is_stranger = sock, True
        self._loop, self._deadline = asyncio.get_running_loop(), asyncio.timeout(None)
        self._http = h11.Connection(h11.SERVER, HEAD_BYTES)

    async def let_in_and_read(self) -> bytes:
        """Returns the request's body, whose length must have been checked."""
        self.is_stranger = False
        if self._http.they_are_waiting_for_100_continue:
            await self._send(h11.InformationalResponse(status_code=100, headers=[]))
        self._renew_deadline()
        parts = []
        while isinstance(event := await self._receive(READ_BYTES), h11.Data):
            parts.append(event.data)
        self._deadline.reschedule(None)  # the answer takes as long as the caller has asked
        return b"".join(parts)

    async def serve(self, answer: "Answerer", refuse: "Refuser") -> None:
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        async with self._deadline:
            try:
                while await self._read_head() and await self._reply(await answer(self)):
                    self._http.start_next_cycle()
                    await asyncio.sleep(0)  # or one that always has a next request starves all
            except h11.RemoteProtocolError as error:
                await self._reply(refuse(error.error_status_hint, f"bad HTTP: {error!s:.100}"))

    async def _read_head(self) -> bool:
        self.method = ""
        self._renew_deadline()
        if not isinstance(head := await self._receive(HEAD_BYTES), h11.Request):
            return False
        self.method, self.target = head.method.decode(), head.target.decode("latin-1")
        if self.method == "CONNECT":  # to which any success would mean a tunnel
            raise h11.RemoteProtocolError("this is no proxy", HTTPStatus.METHOD_NOT_ALLOWED)
        self.headers = {name.decode(): value for name, value in head.headers}
        return True

    async def _reply(self, answer: Answer) -> bool:
        """False if the connection ends, as it does if some of the request is unread."""
        if self._http.their_state is h11.SEND_BODY:
            self._http.next_event()  # which ends a request that has no body
        goes_on = answer.keeps_alive and self._http.their_state is h11.DONE
        headers = [("Content-Type", answer.content_type), ("Content-Length", str(len(answer.body)))]
        headers += [] if goes_on else [("Connection", "close")]
        reason = HTTPStatus(answer.status).phrase
        if not self.is_stranger:
            self._renew_deadline()
        await self._send(
            h11.Response(status_code=answer.status, reason=reason, headers=headers),
            h11.Data(b"" if self.method == "HEAD" else answer.body),
            h11.EndOfMessage(),
        )
        return goes_on

    def _renew_deadline(self) -> None:
        self._deadline.reschedule(self._loop.time() + (STRANGER_S if self.is_stranger else IDLE_S))

    async def _receive(self, most_bytes: int) -> object:
        while (event := self._http.next_event()) is h11.NEED_DATA:
            self._http.receive_data(await self._loop.sock_recv(self.sock, most_bytes))
        return event

    async def _send(self, *events: h11.Event) -> None:
        data = b"".join([self._http.send(event) or b"" for event in events])
        await self._loop.sock_sendall(self.sock, data)


Answerer = Callable[[Caller], Awaitable[Answer]]
Refuser = Callable[[int, str], Answer]
"""Gives the answer for a status and its reason."""


class HttpServer:
    def __init__(self, seats: int, answer: Answerer, refuse: Refuser) -> None:
        self._seats, self._answer, self._refuse = seats, answer, refuse
        self._seated: dict[Caller, asyncio.Task[None]] = {}  # the oldest first
        self._loop = asyncio.new_event_loop()

    def serve_forever(self, listener: socket.socket) -> None:
        listener.setblocking(False)
        self._loop.run_until_complete(self._accept(listener))

    async def _accept(self, listener: socket.socket) -> None:
        while True:
            try:
                sock, _ = await self._loop.sock_accept(listener)
            except OSError:  # out of descriptors
                if not await self._unseat_a_stranger():
                    await asyncio.sleep(ACCEPT_RETRY_S)
                continue
            if len(self._seated) < self._seats or await self._unseat_a_stranger():
                caller = Caller(sock)
                self._seated[caller] = asyncio.create_task(self._serve(caller))
            else:
                self._refuse(HTTPStatus.TOO_MANY_REQUESTS, "")  # which may count it
                sock.close()
            await asyncio.sleep(0)

    async def _unseat_a_stranger(self) -> bool:
        oldest = next((caller for caller in self._seated if caller.is_stranger), None)
        if oldest:
            self._seated[oldest].cancel()
            await asyncio.wait([self._seated[oldest]])
        return oldest is not None

    async def _serve(self, caller: Caller) -> None:
        try:
            with caller.sock, suppress(OSError):  # it has left, or its time is over
                await caller.serve(self._answer, self._refuse)
        finally:
            del self._seated[caller]
