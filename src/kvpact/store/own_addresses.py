"""The addresses that lead straight to a node's socket, and so need no term (see `terms`).

A floating IP address is the node's own too, but it may go to another machine and come back while
the node is paused or down. The kernel stamps each address with the time at which it was added. So
the index knows a plain key by a name that depends on that stamp, and an address that has been away
starts empty. Those that were there when the node's blocks began leave the names as they are.
"""

import socket
import struct
import time
from collections.abc import Collection, Iterator
from functools import lru_cache
from ipaddress import ip_address
from math import inf

from kvpact.identity import digest
from kvpact.store.terms import NO_SALT
from kvpact.timing import TICK_S
from kvpact.wire.address import split_address

STAMPS_A_SECOND = 100  # since the boot
MAX_FIRST_STAMPS = 64  # they must fit in a data directory's header

# From rtnetlink(7) and linux/if_addr.h.
_MESSAGE, _ATTRIBUTE = struct.Struct("=IHHII"), struct.Struct("=HH")  # each begins with its length
_RTM_NEWADDR, _RTM_GETADDR, _DUMP_REQUEST, _IFADDRMSG_BYTES = 20, 22, 0x301, 8
_IFA_ADDRESS, _IFA_LOCAL, _IFA_CACHEINFO = 1, 2, 6
_CSTAMP = struct.Struct("=8xI4x")  # in an ifa_cacheinfo

_LOOPBACK = b""  # stands for any address that cannot leave the machine


def first_stamps(listener: socket.socket) -> list[int]:
    """For a node that starts empty."""
    if ip_address(listener.getsockname()[0]).is_loopback:
        return []
    return sorted(set(_read_stamps().values()))[:MAX_FIRST_STAMPS]


def stamped_before(stamps: list[int], unix_s: float) -> list[int]:
    """Those of addresses that the machine has had ever since then."""
    since_boot_s = time.monotonic() - (time.time() - unix_s)
    return [stamp for stamp in stamps if stamp / STAMPS_A_SECOND <= since_boot_s]


class OwnAddresses:
    def __init__(self, listener: socket.socket, first: Collection[int]) -> None:
        host, self._port = listener.getsockname()[:2]
        self._host, self._first = host, first
        self._stamps: dict[bytes, int] = {}
        self._read_s = -inf

    def salt(self, address: str) -> bytes | None:
        """What to mix into plain keys that come by this address. None if it is not our own."""
        if (ip := _listened_on(address, self._host, self._port)) is None:
            return None
        if ip == _LOOPBACK:
            return NO_SALT
        # No address goes to another machine, takes a write there and returns within a tick.
        if (now := time.clock_gettime(time.CLOCK_BOOTTIME)) > self._read_s + TICK_S:
            self._stamps, self._read_s = _read_stamps(), now
        if (stamp := self._stamps.get(ip)) is None:
            return None
        return NO_SALT if stamp in self._first else digest("address added", stamp)


@lru_cache(64)
def _listened_on(address: str, bound_host: str, bound_port: int) -> bytes | None:
    """The packed IP address in `address`, if the socket would take its connections."""
    (host, port), bound = split_address(address), ip_address(bound_host)
    if host == "localhost":
        host = "127.0.0.1" if bound.version == 4 else "::1"
    try:
        ip = ip_address(host)
    except ValueError:  # a name, which can be given to another machine at any time
        return None
    if port != bound_port or not (bound.is_unspecified or ip == bound):
        return None
    return _LOOPBACK if ip.is_loopback or ip.is_unspecified else ip.packed


def _read_stamps() -> dict[bytes, int]:
    """When each of the machine's IP addresses was added. Renewing one keeps its stamp. Of one
    that it has twice the older counts, so that an address never gets an earlier stamp back."""
    stamps: dict[bytes, int] = {}
    request = _MESSAGE.pack(_MESSAGE.size + _IFADDRMSG_BYTES, _RTM_GETADDR, _DUMP_REQUEST, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, socket.NETLINK_ROUTE) as kernel:
        kernel.send(request + bytes(_IFADDRMSG_BYTES))
        while True:
            for kind, body in _records(kernel.recv(1 << 16), _MESSAGE):
                if kind != _RTM_NEWADDR:  # the end
                    return stamps
                fields = dict(_records(body[_IFADDRMSG_BYTES:], _ATTRIBUTE))
                ip = fields.get(_IFA_LOCAL) or fields[_IFA_ADDRESS]
                (stamp,) = _CSTAMP.unpack(fields.get(_IFA_CACHEINFO, bytes(_CSTAMP.size)))
                stamps[ip] = min(stamp, stamps.get(ip, stamp))


def _records(data: bytes, head: struct.Struct) -> Iterator[tuple[int, bytes]]:
    at = 0
    while at < len(data):
        length, kind, *_ = head.unpack_from(data, at)
        yield kind, data[at + head.size : at + length]
        at += length + -length % 4
