"""Which ranks share an executor, and how their keepers find each other."""

import errno
import hashlib
import os
import socket
import struct
from contextlib import ExitStack
from pathlib import Path

from msgspec import msgpack

from kvpact.ipc.records import Config
from kvpact.keys.shards import shards_in
from kvpact.net.address import split_address
from kvpact.net.same_user import stand_in_user
from kvpact.sizes import MAX_RANKS

# What an executor reads of its environment. Ranks that differ in these get one each.
_SETTINGS = ("KVPACT_", "XDG_CACHE_HOME")
_NAMESPACES = ("pid", "mnt", "user", "time")
# Every user can list the names, so guessing a secret from one must be slow.
_NAME_ROUNDS = 20_000
_CREDENTIALS = struct.Struct("iII")  # process, user and group


class TakenError(Exception):
    """What holds the name is no keeper of this user, or does not answer yet."""


def name_of(config: Config, listener: socket.socket) -> bytes | None:
    """Of an abstract Unix socket. None if no other rank can share this one's executor.

    Ranks with one name listen on one host, each at the port that `ranks` gives it. So no two of
    them can be the same rank.
    """
    host, port = split_address(config.ranks[config.rank])
    own_host, own_port = listener.getsockname()[:2]
    neighbours = sum(split_address(address)[0] == host for address in config.ranks) - 1
    if not neighbours or port != own_port or os.geteuid() == stand_in_user():
        return None
    spaces = [Path("/proc/self/ns", kind) for kind in _NAMESPACES]
    code = os.stat(__file__)  # which differs for each installation, and after an upgrade
    shards = len(shards_in(config.holding))
    equal = (
        (config.ranks, host, own_host, config.store, config.namespace, config.secret),
        config.keyring,
        (shards, config.rank // (MAX_RANKS // shards)),  # a request names at most so many slices
        (float(config.peer_timeout_s), sum(size for *_, size in config.spans)),
        (os.geteuid(), [space.stat().st_ino for space in spaces if space.exists()]),
        (code.st_dev, code.st_ino, code.st_mtime_ns),
        sorted(pair for pair in os.environb.items() if os.fsdecode(pair[0]).startswith(_SETTINGS)),
    )
    name = hashlib.pbkdf2_hmac("sha256", msgpack.encode(equal), b"kvpact keepers", _NAME_ROUNDS)
    return b"\0kvpact-" + name[:16].hex().encode()


def bind(name: bytes) -> socket.socket | None:
    """The election. None if another process has won it."""
    with ExitStack() as undo:
        listener = undo.enter_context(_new_socket())
        try:
            listener.bind(name)
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
            return None
        listener.listen(MAX_RANKS)
        undo.pop_all()
    return listener


def call(name: bytes) -> tuple[socket.socket, int]:
    """A link to the acting keeper, and its process id."""
    with ExitStack() as undo:
        link = undo.enter_context(_new_socket())
        if code := link.connect_ex(name):
            raise TakenError(os.strerror(code))
        if not (pid := own_users_process(link)):
            raise TakenError("another user has it")
        undo.pop_all()
    return link, pid


def own_users_process(link: socket.socket) -> int:
    """The id of the process at the other end, or 0 if that is a stranger."""
    packed = link.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
    pid, user, _ = _CREDENTIALS.unpack(packed)
    return pid if user == os.geteuid() else 0


def _new_socket() -> socket.socket:
    return socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
