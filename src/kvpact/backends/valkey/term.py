"""Tells a server that stands alone that its address still leads to it. `term.lua` says why."""

import time
from ipaddress import ip_address
from typing import TYPE_CHECKING, NamedTuple

from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.location import ValkeyLocation
from kvpact.timing import NEWCOMER_S, TERM_S
from kvpact.wire.address import join_address, split_address

if TYPE_CHECKING:
    from kvpact.backends.valkey.server import Server

MOVABLE, FIXED, OWN = b"1", b"0", b"own"  # kinds of address, as in term.lua


class Term(NamedTuple):
    wait_s: float  # until the server takes plain keys
    gap_s: float  # since the dial before, whoever made it


def renew_term(server: "Server", may_move: bool) -> Term:
    wait_ms, gap_ms = server.call("dialled", *describe_dial(server, may_move))
    return Term(wait_ms / 1000, gap_ms / 1000)


def describe_dial(server: "Server", may_move: bool) -> tuple[int | bytes, ...]:
    """It is dated by the server's clock, so that no delay on the way lengthens the term."""
    seconds, microseconds = map(int, server.ask("TIME"))
    dialled_s = seconds + microseconds / 1e6 - (time.monotonic() - server.dialled_s)
    kind = address_kind(server.location, may_move)
    return int(1000 * dialled_s), kind, int(1000 * TERM_S), int(1000 * NEWCOMER_S)


def address_kind(location: ValkeyLocation, may_move: bool) -> bytes:
    return MOVABLE if may_move else FIXED if location.is_fixed else OWN


def address_may_move(server: "Server") -> bool:
    """Whether a name, a proxy or a NAT may stand between this process and the server."""
    host, port = split_address(server.address)
    if server.location.is_fixed:
        return False
    try:
        address = ip_address(server.sock.getpeername()[0] if host == "localhost" else host)
        seen = server.ask("CLIENT", "INFO").decode(errors="replace").split()
    except ValueError:  # it is a name
        return True
    except ServerError:  # the rules of earlier releases do not allow it
        return server.info("server")["tcp_port"] != str(port)
    ends = {f"laddr={join_address(str(address), port)}"}
    if address.is_loopback:  # the far end of a tunnel can have the same
        ends.add(f"addr={join_address(*server.sock.getsockname()[:2])}")
    return not ends.issubset(seen)
