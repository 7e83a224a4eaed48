"""Tells a server that stands alone that its address still leads to it. `term.lua` says why."""

import time
from ipaddress import ip_address
from typing import NamedTuple

from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.server import Server
from kvpact.timing import NEWCOMER_S, TERM_S
from kvpact.wire.address import join_address, split_address


class Term(NamedTuple):
    wait_s: float  # until the server takes plain keys
    gap_s: float  # since the dial before, whoever made it


def renew_term(server: Server, may_move: bool) -> Term:
    """The dial is dated by the server's clock, so that no delay on the way lengthens the term."""
    seconds, microseconds = map(int, server.ask("TIME"))
    dialled_s = seconds + microseconds / 1e6 - (time.monotonic() - server.dialled_s)
    lengths_ms = int(1000 * TERM_S), int(1000 * NEWCOMER_S)
    wait_ms, gap_ms = server.call("dialled", int(1000 * dialled_s), int(may_move), *lengths_ms)
    return Term(wait_ms / 1000, gap_ms / 1000)


def address_may_move(server: Server) -> bool:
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
