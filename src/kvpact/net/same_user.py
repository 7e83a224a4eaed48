"""With no secret, a link joins only processes of one user. The kernel says who is at the far end.

A file with a secret for each user would do too, but not across homes and containers, and any
secret makes a proxy need an alias. The question is that of `ss`: see sock_diag(7).
"""

import errno
import os
import socket
import struct
from functools import cache
from pathlib import Path

from kvpact.net.links import OWN_SHORTAGE, Refusal

_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_NLM_F_REQUEST = 1
_ESTABLISHED, _LISTENING = 1, 10
_ANY = 0xFFFFFFFF
_ALL_USERS = 2**32 - 1

_HEADER = struct.Struct("=IHH8x")  # nlmsghdr: length, type and flags
_QUESTION = struct.Struct("=BB2xI2s2s16s16s4xII")  # inet_diag_req_v2
_ANSWER = struct.Struct("=xB62xI")  # of inet_diag_msg, the state and the user

_ADVICE = "with no secret, only one user's processes can link; set KVPACT_SECRET on both sides"


def refuse_other_users(sock: socket.socket) -> Refusal | None:
    try:
        user = _user_at(sock, sock.getsockname()[1], _ESTABLISHED)
    except OSError as error:
        if error.errno in (errno.EMFILE, errno.ENFILE):
            return Refusal(OWN_SHORTAGE + str(error.strerror).lower(), final=False)
        return Refusal(f"cannot tell the other side's user ({error.strerror}): {_ADVICE}", False)
    if user is None:  # it may just have died, so another try can help
        return Refusal(f"the other side has gone, or is not on this machine: {_ADVICE}", False)
    if user != os.geteuid():
        return Refusal(f"wrong user: {_ADVICE}")
    if user == stand_in_user():
        return Refusal(f"cannot tell users apart in this user namespace: {_ADVICE}")
    return None


def has_own_listener(sock: socket.socket) -> bool:
    """Whether this user listens where it has dialed. The far end itself has no user until it is
    accepted, and a server that waits to be asked gives no sign of that. Raises OSError."""
    return _user_at(sock, 0, _LISTENING) == os.geteuid() != stand_in_user()


@cache
def stand_in_user() -> int | None:
    """The id that the kernel gives for all users who have none in our user namespace."""
    ranges = Path("/proc/self/uid_map")  # a kernel without user namespaces has none
    if not ranges.exists() or sum(map(int, ranges.read_text().split()[2::3])) == _ALL_USERS:
        return None
    return int(Path("/proc/sys/kernel/overflowuid").read_text())


def _user_at(sock: socket.socket, own_port: int, wanted_state: int) -> int | None:
    ends = sock.getpeername(), (sock.getsockname()[0], own_port)
    question = _QUESTION.pack(
        sock.family,
        socket.IPPROTO_TCP,
        _ANY,
        *(end[1].to_bytes(2) for end in ends),
        *(socket.inet_pton(sock.family, end[0].partition("%")[0]) for end in ends),
        _ANY,
        _ANY,
    )
    header = _HEADER.pack(_HEADER.size + len(question), _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as kernel:
        kernel.send(header + question)
        answer = kernel.recv(4096, socket.MSG_DONTWAIT)
    if _HEADER.unpack_from(answer)[1] != _SOCK_DIAG_BY_FAMILY:
        return None
    state, user = _ANSWER.unpack_from(answer, _HEADER.size)
    # A closed socket may pass for root's, and for one that is gone the kernel offers a listener.
    return user if state == wanted_state else None
