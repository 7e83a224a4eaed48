"""The rule for links to Valkey and etcd, neither of which can prove the secret.

Whoever is on a plain path to them could hide a ban, so beyond loopback a link needs TLS or the
operator's word. Nothing else lifts that: no missing secret, and nothing that the server says.
"""

import os
import socket
import ssl
from ipaddress import ip_address

from kvpact.net.address import numeric_address, split_address

VARIABLE = "KVPACT_TRUSTED_NETWORK"
EXPOSED = (
    f"no secret can protect a plain link to it. Use TLS, or set {VARIABLE}=1 if no stranger can "
    "get onto that path"
)


def is_network_trusted() -> bool:
    return os.environ.get(VARIABLE, "").strip().lower() in ("1", "true", "yes")


def is_exposed(sock: socket.socket) -> bool:
    return not (is_network_trusted() or isinstance(sock, ssl.SSLSocket) or is_loopback(sock))


def is_loopback(sock: socket.socket) -> bool:
    return ip_address(split_address(numeric_address(sock.getpeername()))[0]).is_loopback
