"""Runs the peers in a network namespace that has only loopback.

Mooncake listens on every interface, and neither it nor Valkey can choose a congestion control on
its sockets. The namespace keeps them private and has a default of its own.
"""

import os
import socket
import subprocess
import sys
from pathlib import Path

PEERS_HOME = Path(__file__).resolve().parents[2] / "vendor/peers/conda"
VALKEY_SERVER = PEERS_HOME.parents[1] / "valkey/bin/valkey-server"
INSIDE = "KVPACT_COMPARE_OUTER_NETWORK"
ENVIRONMENT = {
    "LD_LIBRARY_PATH": str(PEERS_HOME / "lib"),
    "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1",  # huge pages for what the peers allocate
    "KVPACT_TRUSTED_NETWORK": "1",  # nobody else is in the namespace
}


def enter(congestion: str) -> None:
    """Starts this command again inside a new namespace, and returns only there."""
    if not VALKEY_SERVER.exists():
        raise RuntimeError(
            "run scripts/install-valkey, or for all peers benchmarks/compare/setup.sh"
        )
    network = os.readlink("/proc/self/ns/net")
    if INSIDE not in os.environ:
        environment = os.environ | {INSIDE: network, **ENVIRONMENT}
        command = ["unshare", "--map-root-user", "--net", sys.executable, *sys.orig_argv[1:]]
        os.execvpe("unshare", command, environment)
    if os.environ[INSIDE] == network or [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise RuntimeError("the peers' network namespace must be new and hold only loopback")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    try:
        Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text(congestion)
    except (PermissionError, FileNotFoundError):
        raise RuntimeError(f"this machine does not allow {congestion} in a namespace") from None
