"""A small file outside the data directory that says who last served an address, and with what.

A directory cannot vouch for itself: restoring it restores any proof that it holds. The witness
lives in /dev/shm, so it ends with the page cache that the data relies on, and every node removes
its address's witness before it serves, whether or not it has a directory of its own.

The witness could be restored too. But that moves its change time, which no tool can set back,
while the node's own writes go through a mapping and leave it alone. So its token is sealed with
that time. Releases up to 0.2 left it unsealed, and such a witness counts only if the times of the
files show that no tool has written them since, and the directory has not been upgraded before.
"""

import errno
import ipaddress
import mmap
import os
import socket
from pathlib import Path

from kvpact.identity import digest
from kvpact.store.ledger import Unproven

FOLDER = Path("/dev/shm")
TOKEN_BYTES = 16
_BYTES = TOKEN_BYTES + 16


def witness_path(listener: socket.socket) -> Path:
    host, port = listener.getsockname()[:2]
    return FOLDER / f"kvpact-witness-{port}-{host}"


def upgrade_mark(name: bytes) -> Path:
    """An empty file. No backup from before that directory's upgrade has it, so none removes it."""
    return FOLDER / f"kvpact-upgraded-{name.hex()}"


def check_witness_room(listener: socket.socket) -> None:
    memory = os.statvfs(FOLDER)
    if memory.f_blocks and not memory.f_bavail and not witness_path(listener).exists():
        raise OSError(errno.ENOSPC, f"too little shared memory: {FOLDER} is full")


def revoke_witnesses(listener: socket.socket, keep_own: bool = False) -> None:
    """Take away the proof of every earlier node that clients could mistake for this one."""
    host, port = listener.getsockname()[:2]
    prefix = f"kvpact-witness-{port}-"
    for path in FOLDER.glob(f"{prefix}*"):
        other = path.name.removeprefix(prefix)
        if not keep_own if other == host else _overlaps(host, other):
            try:
                path.unlink(missing_ok=True)
            except PermissionError:
                raise ValueError(
                    f"another user's node keeps blocks for port {port}, and they would go stale; "
                    f"choose another port, or have that user remove {path}"
                ) from None


def create_witness(listener: socket.socket, token: bytes, ledger_digest: int) -> memoryview:
    """The ledger digest of a new witness."""
    fd = os.open(witness_path(listener), os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
    with open(fd, "r+b", buffering=0) as file:
        try:
            file.write(bytes(TOKEN_BYTES) + ledger_digest.to_bytes(8, "little") * 2)
        except OSError as error:
            witness_path(listener).unlink()
            raise OSError(error.errno, f"too little shared memory: {FOLDER} is full") from None
        return _map_and_seal(fd, token)


def open_witness(listener: socket.socket, token: bytes, may_be_unsealed: bool) -> memoryview:
    """The ledger digest, if `token` was the last to serve here. Raises Unproven."""
    path = witness_path(listener)
    try:
        fd = os.open(path, os.O_RDWR | os.O_NOFOLLOW | os.O_NONBLOCK)
    except OSError:
        raise Unproven(f"another node has served this address since, or {path} is lost") from None
    try:
        status = os.fstat(fd)
        if (status.st_uid, status.st_size) != (os.geteuid(), _BYTES):
            raise Unproven(f"{path} is not this node's")
        tokens = [_sealed(token, status)]
        if may_be_unsealed and status.st_mtime_ns == status.st_ctime_ns:  # nobody set it back
            tokens.append(token)
        if os.pread(fd, TOKEN_BYTES, 0) not in tokens:
            raise Unproven(
                "another node has served this address since, "
                f"or the directory or {path} is an earlier copy"
            )
        return _map_and_seal(fd, token)
    finally:
        os.close(fd)


def replace_token(listener: socket.socket, token: bytes) -> None:
    with open(witness_path(listener), "r+b", buffering=0) as file:
        _map_and_seal(file.fileno(), token)


def _map_and_seal(fd: int, token: bytes) -> memoryview:
    """Returns the ledger digest."""
    view = memoryview(mmap.mmap(fd, _BYTES))
    view[0] = view[0]  # the first write through a mapping may still move the change time
    view[:TOKEN_BYTES] = _sealed(token, os.fstat(fd))
    return view[TOKEN_BYTES:].cast("Q")


def _sealed(token: bytes, status: os.stat_result) -> bytes:
    return digest(token, status.st_ino, status.st_ctime_ns, size=TOKEN_BYTES)


def _overlaps(host: str, other: str) -> bool:
    """Different addresses overlap if one is a wildcard, or a name such as `localhost` has both."""
    try:
        one, two = ipaddress.ip_address(host), ipaddress.ip_address(other)
    except ValueError:  # not a witness
        return False
    return one.is_unspecified or two.is_unspecified or one.version != two.version
