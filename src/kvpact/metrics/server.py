"""Answers scrapes on a few threads of its own, so that no scraper can hold up the loop."""

import socket
import threading
import time
from contextlib import suppress
from typing import Any
from wsgiref.simple_server import WSGIRequestHandler, WSGIServer

from prometheus_client import CollectorRegistry, ProcessCollector, make_wsgi_app
from prometheus_client.registry import Collector

THREADS = 4
SILENCE_S = 2.0
ACCEPT_RETRY_S = 0.1


class _Handler(WSGIRequestHandler):
    timeout = SILENCE_S

    def log_message(self, *_: Any) -> None:
        """Scrapes are not logged."""


def serve_scrapes(listener: socket.socket, collector: Collector) -> None:
    registry = CollectorRegistry()
    registry.register(collector)
    ProcessCollector(registry=registry)
    server = WSGIServer(listener.getsockname(), _Handler, bind_and_activate=False)
    server.socket.close()
    server.server_name, server.server_port = listener.getsockname()[:2]
    server.setup_environ()
    server.set_app(make_wsgi_app(registry, disable_compression=True))
    for _ in range(THREADS):
        threading.Thread(target=_work, args=(listener, server), name="metrics", daemon=True).start()


def _work(listener: socket.socket, server: WSGIServer) -> None:
    while True:
        try:
            connection, caller = listener.accept()
        except OSError:  # out of descriptors, for now
            time.sleep(ACCEPT_RETRY_S)
            continue
        with connection, suppress(OSError, ValueError):  # the caller left, or spoke no HTTP
            server.finish_request(connection, caller)
