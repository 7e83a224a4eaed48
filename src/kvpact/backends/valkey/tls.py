"""TLS to the servers of a `valkeys://` store."""

import os
import socket
import ssl
from functools import lru_cache

from kvpact.backends.valkey.errors import ServerError
from kvpact.net.tls import client_context

AUTHORITY, CERTIFICATE, KEY = (f"KVPACT_VALKEY_{name}" for name in ("CACERT", "CERT", "KEY"))
CLIENT_ADVICE = f"if it wants a client certificate, {CERTIFICATE} must name one from its authority"


def secure(sock: socket.socket, host: str) -> ssl.SSLSocket:
    """Takes the socket over. The server's certificate must be for `host`."""
    with sock:
        context = _current_context()
        try:
            return context.wrap_socket(sock, server_hostname=host)
        except ssl.SSLCertVerificationError as error:
            cause = f"its certificate does not fit {host} or {AUTHORITY}: {error.verify_message}"
            raise ServerError(cause, final=True) from None
        except OSError as error:
            raise ServerError(f"TLS failed ({error}); is that its tls-port?") from None


def _current_context() -> ssl.SSLContext:
    """Files that have been renewed are read again."""
    files = authority, certificate, key = [
        os.environ.get(name) or None for name in (AUTHORITY, CERTIFICATE, KEY)
    ]
    try:
        versions = tuple(os.stat(file).st_ctime_ns for file in files if file)
        return _context(authority, certificate, key, versions)
    except OSError as error:
        cause = f"{AUTHORITY}, {CERTIFICATE} or {KEY} cannot be used: {error}"
        raise ServerError(cause, final=True) from None


@lru_cache(1)
def _context(
    authority: str | None, certificate: str | None, key: str | None, _versions: tuple[int, ...]
) -> ssl.SSLContext:
    context = client_context(authority)
    if certificate:
        context.load_cert_chain(certificate, key, password="")  # or it would ask at a terminal
    return context
