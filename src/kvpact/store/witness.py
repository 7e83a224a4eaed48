"""Small files outside the data directory that say who last served an address, and with what.

A directory cannot vouch for itself: restoring it restores any proof that it holds. The witness
lives in /dev/shm, so it ends with the page cache that the data relies on, and every node removes
its address's witness before it serves, whether or not it has a directory of its own.

The witness could be restored too, so it counts the node's writes, and an empty file, the *tally*,
has that count in its name. A restore that leaves the tally alone puts the witness behind it. One
that removes it must make another file, and the witness is sealed with the identities of both files.
Nothing rests on times that `chmod` or the kernel's write-back would move.

A node that may have replaced another's plain keys adds a *remark* to the name of that one's tally.
No restore takes that back unnoticed either, and release 0.6 takes such a tally for lost.

Formats 3 and 4 sealed the witness with its change time. Earlier ones left it unsealed, and such a
witness counts only if the times of the files show that no tool has written them since, and the
directory has not been upgraded before.
"""

import errno
import ipaddress
import mmap
import os
import socket
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import chain
from itertools import count as counter
from pathlib import Path

from kvpact.identity import digest
from kvpact.linux import birth_time, own_network
from kvpact.store import seats
from kvpact.store.ledger import LEDGER_WORDS, Unproven
from kvpact.store.seats import Seat

TOKEN_BYTES = 16
_COUNT, _NETWORK = LEDGER_WORDS, LEDGER_WORDS + 1  # among the words that follow the token
_BYTES, _BYTES_BEFORE_VERSION_5 = TOKEN_BYTES + 8 * (_NETWORK + 1), TOKEN_BYTES + 16
_PREFIX = "kvpact-witness-"
_SO_NETNS_COOKIE = 71
_DISPLACED, _DISPLACED_IF_MOVED = "-displaced", "-displaced-if-moved"  # to another network


def witness_path(listener: socket.socket) -> Path:
    """At the address's first seat."""
    return _witness_at(seats.seat_name(listener))


def upgrade_mark(name: bytes) -> Path:
    """An empty file. No backup from before that directory's upgrade has it, so none removes it."""
    return seats.FOLDER / f"kvpact-upgraded-{name.hex()}"


def check_witness_room(seat: Seat) -> None:
    memory = os.statvfs(seats.FOLDER)
    has_no_page = memory.f_blocks and not memory.f_bavail and not seat.path("witness").exists()
    if has_no_page or (memory.f_files and memory.f_favail < 2 and not _tallies(seat.name)):
        raise _full(errno.ENOSPC)


def take_seat(listener: socket.socket, wanted: int | None = None) -> Seat:
    """A node in another network keeps its seat while it is down."""
    kept = set(seats_elsewhere(listener))
    free = (number for number in counter() if seats.seat_name(listener, number) not in kept)
    return Seat(listener, free if wanted is None else chain([wanted], free))


def seats_elsewhere(listener: socket.socket) -> list[str]:
    """Of the nodes with a witness that last ran at such an address in another network."""
    return [name for name in _seats_alike(listener) if _is_elsewhere(name, listener)]


def pin_path(seat_name: str) -> Path:
    """An empty file. While it exists, that witness counts only in the network that it names."""
    return seats.FOLDER / f"kvpact-pin-{seat_name}"


def revoke_witnesses(
    listener: socket.socket, seat: Seat | None = None, resumes: bool = False
) -> None:
    """Take away the proof of every earlier node that clients could mistake for this one.
    For those in other networks, see rivals.py."""
    for name in _seats_alike(listener):
        if not (resumes if seat and name == seat.name else _is_elsewhere(name, listener)):
            try:
                revoke(name)
            except PermissionError:
                raise ValueError(
                    f"another user's node keeps blocks for port {listener.getsockname()[1]}, and "
                    "they would go stale; choose another port, or have that user remove "
                    f"{_witness_at(name)}"
                ) from None


def revoke(seat_name: str) -> None:
    for path in (_witness_at(seat_name), *_tallies(seat_name).values(), pin_path(seat_name)):
        path.unlink(missing_ok=True)


def displace(seat_name: str, only_if_moved: bool) -> None:
    """Its node is down, and is to resume without its plain keys."""
    for (count, remark), path in _tallies(seat_name).items():
        if remark != _DISPLACED:
            new = _DISPLACED_IF_MOVED if only_if_moved else _DISPLACED
            try:
                path.rename(f"{str(path).rpartition('@')[0]}@{count}{new}")
            except OSError:
                return revoke(seat_name)


class Witness:
    """`token` is a digest of the directory's header."""

    def __init__(self, listener: socket.socket, seat: Seat) -> None:
        self._listener, self._seat, self._path = listener, seat, seat.path("witness")
        self._tally, self._draft = str(seat.path("tally")), seat.path("draft")
        self._words = memoryview(b"")
        self._remark = ""

    @property
    def is_displaced(self) -> bool:
        """From `open` until the next write, which must be the one that saves that."""
        return bool(self._remark)

    @property
    def ledger_words(self) -> memoryview:
        return self._words[:LEDGER_WORDS]

    def prepare(self, token: bytes, ledger_words: bytes) -> None:
        """Makes a *draft*, which `open` puts in the place of the witness once the header is that of
        `token`. So a kill during an upgrade leaves a proof for whichever header it leaves."""
        for path in (self._draft, *_tallies(self._seat.name).values()):
            path.unlink(missing_ok=True)
        tally = Path(f"{self._tally}@0")
        try:
            tally.touch(0o600, exist_ok=False)
            fd = os.open(self._draft, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
            with open(fd, "r+b", buffering=0) as file:
                file.write((_sealed(token, self._draft, tally) + ledger_words).ljust(_BYTES, b"\0"))
        except OSError as error:
            for path in (self._draft, tally):
                path.unlink(missing_ok=True)
            raise _full(error.errno) from None

    def open(self, token: bytes) -> None:
        """Raises Unproven unless `token` was the last to serve here."""
        tallies = _tallies(self._seat.name)
        count, remark = max(tallies, default=(0, ""))
        with suppress(OSError, Unproven), self._opened(self._draft, _BYTES) as (fd, _):
            if os.pread(fd, TOKEN_BYTES, 0) == _sealed(
                token, self._draft, Path(f"{self._tally}@0")
            ):
                self._draft.rename(self._path)
        with self._opened(self._path, _BYTES) as (fd, _):
            if not tallies:
                raise Unproven(f"{self._tally}@* is lost")
            data = os.pread(fd, _BYTES, 0)
            ahead = memoryview(data[TOKEN_BYTES:]).cast("Q")[_COUNT] - count
            is_sealed = data[:TOKEN_BYTES] == _sealed(token, self._path, tallies[count, remark])
            if not is_sealed or ahead not in (0, 1):
                raise self._outdated()
            self._words = memoryview(mmap.mmap(fd, _BYTES))[TOKEN_BYTES:].cast("Q")
        if (pin := pin_path(self._seat.name)).exists():
            if _is_elsewhere(self._seat.name, self._listener):
                raise Unproven("another container's node has served this address since")
            pin.unlink()
        if remark == _DISPLACED_IF_MOVED:  # while the witness still names its last network
            settled = _DISPLACED if _is_elsewhere(self._seat.name, self._listener) else ""
            tallies[count, remark].rename(f"{self._tally}@{count}{settled}")
            remark = settled
        self._remark = remark
        self._words[_COUNT], self._words[_NETWORK] = count, _network_of(self._listener)

    def read_earlier_format(self, token: bytes, may_be_unsealed: bool) -> bytes:
        """As `open`, but it only returns a copy of the ledger's words."""
        with self._opened(self._path, _BYTES_BEFORE_VERSION_5) as (fd, status):
            tokens = [digest(token, status.st_ino, status.st_ctime_ns, size=TOKEN_BYTES)]
            if may_be_unsealed and status.st_mtime_ns == status.st_ctime_ns:  # nobody set it back
                tokens.append(token)
            data = os.pread(fd, status.st_size, 0)
        if data[:TOKEN_BYTES] not in tokens:
            raise self._outdated()
        return data[TOKEN_BYTES:]

    def count_write(self) -> None:
        """Call after a change that no backup may undo, and before anybody hears of it."""
        count = self._words[_COUNT] = self._words[_COUNT] + 1
        remark, self._remark = self._remark, ""
        try:
            os.rename(f"{self._tally}@{count - 1}{remark}", f"{self._tally}@{count}")
        except OSError:  # a backup would now pass for current, unless the witness is another file
            with suppress(OSError):
                self._path.unlink()

    @contextmanager
    def _opened(self, path: Path, size_bytes: int) -> Iterator[tuple[int, os.stat_result]]:
        try:
            fd = os.open(path, os.O_RDWR | os.O_NOFOLLOW | os.O_NONBLOCK)
        except OSError:
            why = f"another node has served this address since, or {path} is lost"
            raise Unproven(why) from None
        try:
            if (status := os.fstat(fd)).st_uid != os.geteuid():
                raise Unproven(f"{path} is not this node's")
            if status.st_size != size_bytes:
                raise self._outdated()
            yield fd, status
        finally:
            os.close(fd)

    def _outdated(self) -> Unproven:
        return Unproven(
            "another node has served this address since, "
            f"or the directory or {self._path} is an earlier copy"
        )


def _sealed(token: bytes, witness: Path, tally: Path) -> bytes:
    """A file system on a disk gives the number of a removed file to the next."""
    files = [(path.lstat().st_ino, birth_time(path)) for path in (witness, tally)]
    return digest(token, *files[0], *files[1], size=TOKEN_BYTES)


def _witness_at(seat_name: str) -> Path:
    return seats.FOLDER / f"{_PREFIX}{seat_name}"


def _seats_alike(listener: socket.socket) -> Iterator[str]:
    """Those with a witness, at an address that callers could take for the listener's."""
    host, port = listener.getsockname()[:2]
    for path in list(seats.FOLDER.glob(f"{_PREFIX}{port}-*")):
        name = path.name.removeprefix(_PREFIX)
        if (other := name.partition("-")[2].partition("+")[0]) == host or _overlaps(host, other):
            yield name


def _full(code: int | None) -> OSError:
    return OSError(code, f"too little shared memory: {seats.FOLDER} is full")


def _tallies(seat_name: str) -> dict[tuple[int, str], Path]:
    """By their count and remark. Only a restore makes more than one."""
    paths = seats.FOLDER.glob(f"kvpact-tally-{seat_name}@*")
    ends = {path.name.partition("@")[2].partition("-"): path for path in paths}
    return {(int(n), dash + rest): path for (n, dash, rest), path in ends.items() if n.isdecimal()}


def _network_of(listener: socket.socket) -> int:
    """The kernel reuses the numbers of network namespaces, but from 5.14 has cookies too."""
    with suppress(OSError):
        return int.from_bytes(listener.getsockopt(socket.SOL_SOCKET, _SO_NETNS_COOKIE, 8), "little")
    return int.from_bytes(digest(own_network(), size=8))


def _is_elsewhere(seat_name: str, listener: socket.socket) -> bool:
    """Whether its node is known to have run in another network."""
    with suppress(OSError):
        fd = os.open(_witness_at(seat_name), os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
        with open(fd, "rb", buffering=0) as file:
            network = os.pread(file.fileno(), 8, TOKEN_BYTES + 8 * _NETWORK)
        return int.from_bytes(network, "little") not in (0, _network_of(listener))
    return False


def _overlaps(host: str, other: str) -> bool:
    """Different addresses overlap if one is a wildcard, or a name such as `localhost` has both."""
    try:
        one, two = ipaddress.ip_address(host), ipaddress.ip_address(other)
    except ValueError:  # not a witness
        return False
    return one.is_unspecified or two.is_unspecified or one.version != two.version
