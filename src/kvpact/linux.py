"""Linux calls that `os` lacks where Python was built for an old C library, as conda-forge's is."""

import ctypes
import os
import resource
from functools import cache
from pathlib import Path

_MFD_CLOEXEC = 1

_libc = ctypes.CDLL(None, use_errno=True)


def memfd_create(name: str) -> int:
    """A new file that lives in memory. It is closed on exec."""
    return _checked(_libc.memfd_create(os.fsencode(name), _MFD_CLOEXEC))


@cache
def own_network() -> str:
    """The same for processes that share their loopback addresses, and for no others."""
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    return f"{boot_id} {os.stat('/proc/self/ns/net').st_ino}"


def descriptor_limit() -> int:
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]


def _checked(result: int) -> int:
    if result < 0:
        code = ctypes.get_errno()
        raise OSError(code, os.strerror(code))
    return result
