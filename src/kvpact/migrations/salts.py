"""What releases up to 0.7 mixed into the ids of a node's blocks, by XOR.

They changed a salt to hide the blocks that may have been replaced elsewhere. So only the salts that
were last in force are given here, and blocks under any other stay hidden.
"""

import socket
import struct
import zlib
from collections.abc import Iterator, Mapping
from contextlib import suppress
from typing import NamedTuple, Protocol

from msgspec import DecodeError, Struct, json, msgpack

from kvpact.keys.identity import ID_BYTES, digest

NO_SALT = bytes(ID_BYTES)

# From rtnetlink(7) and linux/if_addr.h. Each header begins with its length.
_MESSAGE, _ATTRIBUTE = struct.Struct("=IHHII"), struct.Struct("=HH")
_RTM_NEWADDR, _RTM_GETADDR, _DUMP_REQUEST, _IFADDRMSG_BYTES, _IFA_CACHEINFO = 20, 22, 0x301, 8, 6


class Salt(NamedTuple):
    value: bytes
    only_placed: bool = False  # plain keys under it were hidden


class Salts(Protocol):
    def at(self, place: int) -> list[Salt]:
        """Those that a block may have whose id begins with these four bytes."""


class ListSalts:
    """In a fixed list only plain keys had one: that of the *term* at a name or a proxy, or one of
    the time at which the machine was given an IP address that it lacked at the node's start."""

    def __init__(self, terms: bytes, first_stamps: tuple[int, ...]) -> None:
        salts = [digest("address added", n) for n in _address_stamps() if n not in first_stamps]
        with suppress(DecodeError, UnicodeDecodeError, RecursionError):
            saved = json.decode(terms, type=dict[str, tuple[bytes, float]]).values()
            salts += [salt for salt, until_s in saved if until_s and len(salt) == ID_BYTES]
        self._salts = [Salt(salt) for salt in (NO_SALT, *salts)]

    def at(self, place: int) -> list[Salt]:
        return self._salts


class _Era(Struct, frozen=True):
    name: str
    named_before_eras: bool


class _Map(Struct):
    nodes: list[str]
    owners: list[int]
    since: list[int]
    era: str = ""
    named_before_eras: bool = True
    kept_era: _Era | None = None


class _Record(Struct, frozen=True):
    lineage: str
    arena_id: str = ""  # from release 0.4
    copied: int | None = None  # from release 0.6. An earlier one that serves again drops it


class MapSalts:
    """In etcd a salt came from the node's record, the version that assigned the range, and the era.
    Placed keys may have kept an earlier era than plain ones."""

    def __init__(self, keys: Mapping[str, bytes]) -> None:
        """Raises ValueError."""
        try:
            self._map = msgpack.decode(zlib.decompress(keys["map"]), type=_Map)
            self._records = {
                name.removeprefix("nodes/"): json.decode(value, type=_Record)
                for name, value in keys.items()
                if name.startswith("nodes/")
            }
        except (KeyError, zlib.error, DecodeError):
            raise ValueError("etcd lacks the map by which its blocks were named") from None
        self._known: dict[tuple[_Record, int], list[Salt]] = {}

    def address_of(self, nonce: str) -> str:
        """Of the node whose record names the directory with this nonce, if any does."""
        return next((name for name, its in self._records.items() if its.arena_id == nonce), "")

    def owner(self, place: int) -> str:
        return self._map.nodes[self._map.owners[place % len(self._map.owners)]]

    def at(self, place: int) -> list[Salt]:
        old = self._map
        if (record := self._records.get(self.owner(place))) is None:
            return []
        key = record, old.since[place % len(old.since)]
        if key not in self._known:
            self._known[key] = [Salt(_salt(*key, _Era(old.era, old.named_before_eras)))]
            if old.kept_era:
                self._known[key].append(Salt(_salt(*key, old.kept_era), only_placed=True))
        return self._known[key]


def _salt(record: _Record, since: int, era: _Era) -> bytes:
    lineage, era_name = record.lineage, () if era.named_before_eras else (era.name,)
    if (
        lineage.startswith("r-") and record.copied is not None
    ):  # begun and last served by 0.6 or 0.7
        own, of_era = digest("tenure", lineage, since), digest("era", *era_name)
        number = (int.from_bytes(own) ^ int.from_bytes(of_era)) | 1
        return bytes(4) + number.to_bytes(ID_BYTES)[4:]
    number = int.from_bytes(digest("tenure", lineage, since, *era_name)) | 1
    return number.to_bytes(ID_BYTES, "little")


def _address_stamps() -> Iterator[int]:
    """When each of the machine's IP addresses was added."""
    request = _MESSAGE.pack(_MESSAGE.size + _IFADDRMSG_BYTES, _RTM_GETADDR, _DUMP_REQUEST, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, socket.NETLINK_ROUTE) as kernel:
        kernel.send(request + bytes(_IFADDRMSG_BYTES))
        while True:
            for kind, body in _records(kernel.recv(1 << 16), _MESSAGE):
                if kind != _RTM_NEWADDR:  # the end
                    return
                fields = dict(_records(body[_IFADDRMSG_BYTES:], _ATTRIBUTE))
                yield struct.unpack("=8xI4x", fields.get(_IFA_CACHEINFO, bytes(16)))[0]


def _records(data: bytes, head: struct.Struct) -> Iterator[tuple[int, bytes]]:
    at = 0
    while at < len(data):
        length, kind, *_ = head.unpack_from(data, at)
        yield kind, data[at + head.size : at + length]
        at += length + -length % 4
