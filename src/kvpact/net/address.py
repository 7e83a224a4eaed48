"""Addresses, secrets and listening sockets."""

import ipaddress
import os
import re
import socket
from codecs import BOM_UTF8
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

TCP_THIN_LINEAR_TIMEOUTS = 16  # equal gaps, while only a few packets are under way
TCP_RTO_MIN_US = 45  # from Linux 6.15 on
RESEND_US = 50_000  # longer than Linux delays an acknowledgement on a short path
BACKLOG = 4096

_NAME = re.compile(r"(\w[\w-]{0,62}\.)*\w[\w-]{0,62}\.?")
_DIGITS_AND_DOTS = re.compile(r"[\d.]+")


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.strip().rpartition(":")
    host = host[1:-1] if host[:1] + host[-1:] == "[]" else host
    is_port = port.isascii() and port.isdigit() and len(port) <= 5 and int(port) <= 65535
    if not (is_port and _is_host(host)):
        raise ValueError(
            f"{address[:80]!r} is not an address; write HOST:PORT, "
            "as in node7:7400, 10.0.0.7:7400 or [::1]:7400"
        )
    return host.lower(), int(port)


def _is_host(host: str) -> bool:
    try:
        if ":" in host:
            ipaddress.IPv6Address(host)
        elif _DIGITS_AND_DOTS.fullmatch(host):
            socket.inet_aton(host)
        else:
            return len(host) <= 254 and bool(_NAME.fullmatch(host))
    except (OSError, ValueError):
        return False
    return True


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def parse_addresses(addresses: str | Sequence[str]) -> list[str]:
    """Addresses in one spelling, from a sequence or a comma-separated list."""
    items = addresses.replace(",", " ").split() if isinstance(addresses, str) else addresses
    parsed = [join_address(*split_address(item)) for item in items]
    if not parsed:
        raise ValueError("no address was given; write HOST:PORT,HOST:PORT")
    return parsed


def without_margins(value: bytes) -> bytes:
    """Less what an editor or a shell may have put around it."""
    return value.removeprefix(BOM_UTF8).strip()


def resolve_secret(secret: str | bytes | None) -> bytes:
    """A blank one is none, since anyone could guess it. Any other counts byte for byte."""
    given = os.fsencode(os.environ.get("KVPACT_SECRET", "") if secret is None else secret)
    return given if without_margins(given) else b""


def other_secrets() -> list[bytes]:
    """What is proved and accepted beside the secret, while a fleet changes to a new one."""
    old = resolve_secret(os.environ.get("KVPACT_OLD_SECRET", ""))
    return [old] if old else []


def aliases() -> list[str]:
    """Addresses that lead to this process through a NAT or a proxy."""
    text = os.environ.get("KVPACT_ALIASES", "").strip()
    try:
        return parse_addresses(text) if text else []
    except ValueError as error:
        raise ValueError(f"KVPACT_ALIASES: {error}") from None


def numeric_address(socket_address: tuple[Any, ...]) -> str:
    """One end of a connection, spelled the same at both ends."""
    host, port = socket_address[:2]
    if "." in host:  # an IPv6 socket gives an IPv4 address a prefix
        host = host.removeprefix("::ffff:")
    return join_address(host.partition("%")[0], port)


def is_local(numeric_host: str) -> bool:
    """Whether a process on this machine could listen there."""
    ipv6 = ipaddress.ip_address(numeric_host).version == 6
    with suppress(OSError), socket.socket(socket.AF_INET6 if ipv6 else socket.AF_INET) as sock:
        sock.bind((numeric_host, 0))
        return True
    return False


def tune(sock: socket.socket) -> None:
    sock.setblocking(False)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # TCP doubles the gaps between its tries, which makes a lossy path seem silent.
    with suppress(OSError):
        sock.setsockopt(socket.IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1)
    # BBR paces with timers, which doubles the CPU a byte. Unprivileged processes may be
    # allowed only reno, which does as well inside a data centre.
    for algorithm in (b"cubic", b"reno"):
        with suppress(OSError):
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm)
            break


def resend_sooner(sock: socket.socket) -> None:
    """For a link to a store node, or its listener. TCP first repeats a lost packet after 0.2 s, and
    so has only two tries before the node counts as silent. This gives it four."""
    with suppress(OSError):
        sock.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MIN_US, RESEND_US)


def listen(address: str, secret: bytes) -> socket.socket:
    aliases()  # a mistake there is best reported now, by the process that the user started
    try:
        family, target = _own_address(address)
        if not secret and not ipaddress.ip_address(target[0]).is_loopback:
            raise ValueError(
                f"listening on {address} needs a secret, because cached blocks reveal prompts; "
                "set KVPACT_SECRET to the same value on every node and rank"
            )
        listener = socket.create_server(target, family=family, backlog=BACKLOG)
    except OSError as error:
        raise OSError(error.errno, f"cannot listen on {address}: {error.strerror}") from None
    tune(listener)
    return listener


def listen_for_scrapes(address: str | int) -> tuple[socket.socket, str]:
    """A listener for metrics, and the address that it got. A port alone is on loopback."""
    text = str(address).strip().removeprefix(":")
    where = join_address(*split_address(f"127.0.0.1:{text}" if text.isdigit() else text))
    listener = listen_for_http(where, "metrics")
    return listener, bound_address(where, listener)


def listen_for_http(address: str, what: str) -> socket.socket:
    try:
        family, target = _own_address(address)
        return socket.create_server(target, family=family)
    except OSError as error:
        raise OSError(error.errno, f"cannot serve {what} on {address}: {error.strerror}") from None


def _own_address(address: str) -> tuple[socket.AddressFamily, tuple[Any, ...]]:
    """The first of the host's addresses that this machine has."""
    *others, last = socket.getaddrinfo(*split_address(address), type=socket.SOCK_STREAM)
    family, _, _, _, target = next((x for x in others if is_local(str(x[4][0]))), last)
    return family, target


def bound_address(address: str, listener: socket.socket) -> str:
    """`address` with the port that the listener really got."""
    return join_address(split_address(address)[0], listener.getsockname()[1])
