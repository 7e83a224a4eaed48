"""Answers scrapes on threads of its own, so that no scraper can hold up the loop."""

import socket
import threading
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from typing import Any
from wsgiref.simple_server import WSGIRequestHandler, WSGIServer
from wsgiref.types import StartResponse, WSGIEnvironment

from prometheus_client import CollectorRegistry, ProcessCollector, make_wsgi_app
from prometheus_client.registry import Collector

MAX_CALLERS = 16
SILENCE_S = 2.0
ACCEPT_RETRY_S = 0.1


class _Handler(WSGIRequestHandler):
    timeout = SILENCE_S

    def log_message(self, *_: Any) -> None:
        """Scrapes are not logged."""


def serve_scrapes(
    listener: socket.socket, collector: Collector, probes: Mapping[str, Callable[[], str]] = {}
) -> None:
    """`probes` are by path. Each returns why it fails, or nothing."""
    listener.setblocking(True)  # a host's `socket.setdefaulttimeout` would have made it poll
    registry = CollectorRegistry()
    registry.register(collector)
    ProcessCollector(registry=registry)
    server = WSGIServer(listener.getsockname(), _Handler, bind_and_activate=False)
    server.socket.close()
    server.server_name, server.server_port = listener.getsockname()[:2]
    server.setup_environ()
    scrape: Callable[..., Iterable[bytes]] = make_wsgi_app(registry, disable_compression=True)

    def answer(request: WSGIEnvironment, start: StartResponse) -> Iterable[bytes]:
        if (probe := probes.get(request["PATH_INFO"].rstrip("/"))) is None:
            return scrape(request, start)
        failure = probe()
        status = "503 Service Unavailable" if failure else "200 OK"
        start(status, [("Content-Type", "text/plain; charset=utf-8")])
        return [f"{failure or 'ok'}\n".encode()]

    server.set_app(answer)
    threading.Thread(
        target=_Callers(server).accept, args=[listener], name="metrics", daemon=True
    ).start()


class _Callers:
    """A thread each. When they are too many the oldest gives way, so slow ones keep nobody out."""

    def __init__(self, server: WSGIServer) -> None:
        self._server = server
        self._open: list[socket.socket] = []
        self._changed = threading.Condition()

    def accept(self, listener: socket.socket) -> None:
        while True:
            try:
                connection, caller = listener.accept()
            except OSError:  # out of descriptors, for now
                time.sleep(ACCEPT_RETRY_S)
                continue
            with self._changed:
                if len(self._open) == MAX_CALLERS:
                    with suppress(OSError):  # it has left
                        self._open[0].shutdown(socket.SHUT_RDWR)
                    self._changed.wait_for(lambda: len(self._open) < MAX_CALLERS)
                self._open.append(connection)
            try:
                threading.Thread(target=self._serve, args=(connection, caller), daemon=True).start()
            except RuntimeError:  # the process may start no more threads
                self._serve(connection, caller)

    def _serve(self, connection: socket.socket, caller: Any) -> None:
        try:
            with suppress(OSError, ValueError):  # the caller left, or spoke no HTTP
                self._server.finish_request(connection, caller)
        finally:
            with self._changed:
                self._open.remove(connection)
                connection.close()
                self._changed.notify()
