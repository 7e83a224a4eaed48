"""Linux calls that `os` lacks where Python was built for an old C library, as conda-forge's is."""

import ctypes
import fcntl
import os
import resource
import struct
import time
from contextlib import suppress
from pathlib import Path

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")

_MFD_CLOEXEC, _F_GET_SEALS = 1, 1034
_FS_IOC_GETFLAGS, _FS_IOC_SETFLAGS, _FS_NOCOW_FL = 0x80086601, 0x40086602, 0x800000
_TIMER = struct.Struct("4l")  # a struct itimerspec: the interval, and then the first expiry

_libc = ctypes.CDLL(None, use_errno=True)


def boot_id() -> str:
    """The same for all processes and containers of a machine, until it reboots."""
    return BOOT_ID.read_text()


def memfd_create(name: str) -> int:
    """A new file that lives in memory. It is closed on exec."""
    return _checked(_libc.memfd_create(os.fsencode(name), _MFD_CLOEXEC))


def timerfd_create() -> int:
    """A timer that is readable from when it expires until it is read or set. Reads never wait."""
    return _checked(_libc.timerfd_create(time.CLOCK_MONOTONIC, os.O_NONBLOCK | os.O_CLOEXEC))


def timerfd_settime(fd: int, after_s: float, then_every_s: float) -> None:
    times = (*divmod(int(then_every_s * 1e9), 10**9), *divmod(int(after_s * 1e9), 10**9))
    _checked(_libc.timerfd_settime(fd, 0, _TIMER.pack(*times), None))


def write_in_place(fd: int) -> None:
    """Asks a copy-on-write file system not to copy this file, which must still be empty."""
    with suppress(OSError):  # others know no such flag
        (flags,) = struct.unpack("i", fcntl.ioctl(fd, _FS_IOC_GETFLAGS, bytes(4)))
        fcntl.ioctl(fd, _FS_IOC_SETFLAGS, struct.pack("i", flags | _FS_NOCOW_FL))


def is_in_memory(fd: int) -> bool:
    """Whether the file is on a tmpfs. Only such files have seals."""
    with suppress(OSError):
        return fcntl.fcntl(fd, _F_GET_SEALS) >= 0
    return False


def descriptor_limit() -> int:
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]


def _checked(result: int) -> int:
    if result < 0:
        code = ctypes.get_errno()
        raise OSError(code, os.strerror(code))
    return result
