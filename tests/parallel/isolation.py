"""A network and a /dev/shm that no other test sees. Only root can make them."""

import ctypes
import fcntl
import os
import socket
import struct

_CLONE_NEWNS, _CLONE_NEWNET = 0x20000, 0x40000000
_MS_REC, _MS_PRIVATE = 0x4000, 0x40000
_SIOCSIFFLAGS, _IFF_UP = 0x8914, 1

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mount.argtypes = (*[ctypes.c_char_p] * 3, ctypes.c_ulong, ctypes.c_char_p)


def isolate():
    """Does nothing where it is not allowed. Tests then share both, as under plain pytest."""
    if _libc.unshare(_CLONE_NEWNS | _CLONE_NEWNET):
        return
    with socket.socket() as any_socket:
        fcntl.ioctl(any_socket, _SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", _IFF_UP))
    # Without the first call, the machine would see the later mounts too.
    if not _libc.mount(None, b"/", None, _MS_REC | _MS_PRIVATE, None):
        for folder in filter(os.path.isdir, (b"/dev/shm", b"/run/netns")):
            _libc.mount(b"tmpfs", folder, b"tmpfs", 0, b"size=100%")
