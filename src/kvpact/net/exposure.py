"""When a link to Valkey or etcd would undo what the secret promises, since neither can prove it.

Release 0.10 used such links. So a store that it has used is spared until `kvpact upgrade`, and a
process that was spared once stays so until it ends.
"""

import os
import socket
import ssl
from ipaddress import ip_address

from kvpact.net.address import numeric_address, split_address

VARIABLE = "KVPACT_TRUSTED_NETWORK"
_REMEDY = f"Use TLS, or set {VARIABLE}=1 if no stranger can get onto that path"
EXPOSED = f"the secret cannot protect a plain link to it. {_REMEDY}"
TOO_EARLY = (
    "after the upgrade, no process with a secret starts to use a plain link to Valkey or etcd. "
    f"{_REMEDY}: first for all nodes, replicas and routers, and then for this command"
)


def is_exposed(sock: socket.socket, secret: bytes) -> bool:
    is_trusted = os.environ.get(VARIABLE, "").strip().lower() in ("1", "true", "yes")
    if is_trusted or not secret or isinstance(sock, ssl.SSLSocket):
        return False
    return not ip_address(split_address(numeric_address(sock.getpeername()))[0]).is_loopback


def secret_of(network: object) -> bytes:
    """A simulated network has none."""
    secrets: list[bytes] = getattr(network, "secrets", [b""])
    return secrets[0]
