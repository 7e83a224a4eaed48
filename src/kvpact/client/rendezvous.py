"""Where this rank listens, and where its peers do."""

import errno
import os
import socket
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from pathlib import Path

from kvpact.client import forks
from kvpact.keys.identity import digest
from kvpact.net import address
from kvpact.sizes import MAX_RANKS
from kvpact.timing import TICK_S, VERDICT_S


def find_peers(
    rank: int,
    ranks: str | Sequence[str] | None,
    exchange: Callable[[str], Sequence[str]] | None,
    listen: str | None,
    secret: bytes,
) -> tuple[socket.socket, list[str]]:
    if ranks is not None and exchange is None:
        addresses = _checked(rank, ranks)
        return _listen(listen or addresses[rank], secret), addresses
    if ranks is not None or exchange is None:
        raise TypeError("give either ranks= or exchange=")
    listen = listen or "127.0.0.1:0"
    if address.split_address(listen)[0] in ("0.0.0.0", "::"):
        raise ValueError("with exchange=, listen= must be an address that peers can reach")
    with ExitStack() as undo:
        listener = undo.enter_context(_bind(listen, secret))
        addresses = _checked(rank, exchange(address.bound_address(listen, listener)))
        undo.pop_all()
    return listener, addresses


def seat_of(listener: socket.socket) -> bytes:
    """Names the socket's kernel, network and address. An executor holds its rank's socket until it
    dies, so whoever has the same seat has outlived it."""
    boot = Path("/proc/sys/kernel/random/boot_id").read_text()
    return digest(boot, os.stat("/proc/thread-self/ns/net").st_ino, repr(listener.getsockname()))


def _listen(own_address: str, secret: bytes) -> socket.socket:
    """A rank that was killed leaves its port to its executor, until that has ended."""
    until_s = time.monotonic() + VERDICT_S
    while True:
        try:
            return _bind(own_address, secret)
        except OSError as error:
            if error.errno != errno.EADDRINUSE or time.monotonic() > until_s:
                raise
        time.sleep(TICK_S)


def _bind(own_address: str, secret: bytes) -> socket.socket:
    with forks.no_fork:
        forks.listeners.add(listener := address.listen(own_address, secret))
    return listener


def _checked(rank: int, ranks: str | Sequence[str]) -> list[str]:
    addresses = address.parse_addresses(ranks)
    if len(addresses) > MAX_RANKS:
        raise ValueError(f"a replica has at most {MAX_RANKS} ranks, not {len(addresses)}")
    if not 0 <= rank < len(addresses):
        raise ValueError(f"rank {rank} is not among the replica's {len(addresses)} ranks")
    if len(set(addresses)) < len(addresses):
        raise ValueError("two ranks have the same address")
    return addresses
