"""What a node of a release up to 0.7 kept outside its data directory.

The files in /dev/shm are named after its *seat*: PORT-IP, and then +N if several containers shared
that folder and that address.
"""

import os
import socket
from contextlib import suppress
from math import inf
from pathlib import Path
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from kvpact.keys.identity import ID_BYTES, split_ids
from kvpact.notes import cache_path

SHARED = Path("/dev/shm")
BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
_TOKEN_BYTES = 16


class Witness(NamedTuple):
    """What the files outside knew of a directory. Nothing, after a reboot or in a new container."""

    digests: list[int]  # that the ledger's records may add up to
    displaced_s: float  # another node had the address then, so earlier plain keys were hidden


def seat_name(address: str, number: int = 0) -> str:
    host, _, port = address.rpartition(":")
    return f"{port}-{host.strip('[]')}" + (f"+{number}" if number else "")


def read_witness(seat: str, retired: list[bytes]) -> Witness:
    """After a token it has the ledger digest twice and, from format 5, milliseconds: all u64."""
    data = _read_own(SHARED / f"kvpact-witness-{seat}")[_TOKEN_BYTES:]
    rest = 0
    for generation in retired:
        rest ^= xxh3_64_intdigest(generation)
    if displaced_ms := int.from_bytes(data[16:24], "little"):
        rest ^= xxh3_64_intdigest(data[16:24])
    digests = [int.from_bytes(data[at : at + 8], "little") ^ rest for at in (0, 8) if data]
    was_told = any(SHARED.glob(f"kvpact-tally-{seat}@*-displaced"))  # while it was down
    return Witness(digests, inf if was_told else displaced_ms / 1000)


def parse_retired(data: bytes) -> list[bytes]:
    """Generations' ids, end to end, and then perhaps zeros."""
    ids = split_ids(data[: len(data) // ID_BYTES * ID_BYTES])
    return [generation for generation in dict.fromkeys(ids) if any(generation)]


def retired_in_a_list(seat: str) -> list[bytes]:
    """The file in the cache folder begins with a boot's id, and counted only after a reboot."""
    boot, data = BOOT_ID.read_bytes(), _read_own(_lasting_path(seat))
    lasting = b"" if data.startswith(boot) else data[len(boot) :]
    return parse_retired(_read_own(SHARED / f"kvpact-retired-{seat}") + lasting)


def retired_in_etcd(seat: str) -> list[bytes]:
    """Those that the node had confirmed, which a restored etcd may lack."""
    paths = SHARED.glob(f"kvpact-retired-{'?' * 16}-{seat}")
    return [generation for path in paths for generation in parse_retired(_read_own(path))]


def remove_files(seat: str) -> None:
    paths = [path for end in ("", "@*") for path in SHARED.glob(f"kvpact-*-{seat}{end}")]
    for path in (*paths, _lasting_path(seat)):
        with suppress(OSError):  # there is none, or it is another user's
            path.unlink()


def _lasting_path(seat: str) -> Path:
    return cache_path("retired", socket.gethostname(), seat).with_suffix("")


def _read_own(path: Path) -> bytes:
    """Anybody can make files in /dev/shm."""
    flags = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK
    with suppress(OSError), open(os.open(path, flags), "rb") as file:
        if os.fstat(file.fileno()).st_uid == os.geteuid():
            return file.read()
    return b""
