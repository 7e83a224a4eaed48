"""Linux calls that `os` lacks where Python was built for an old C library, as conda-forge's is."""

import ctypes
import os
import resource

_MFD_CLOEXEC = 1
_SYS_PIDFD_OPEN = 434  # the same on every architecture that we run on; glibc wraps it from 2.36

_libc = ctypes.CDLL(None, use_errno=True)


def memfd_create(name: str) -> int:
    """A new file that lives in memory. It is closed on exec."""
    return _checked(_libc.memfd_create(os.fsencode(name), _MFD_CLOEXEC))


def pidfd_open(pid: int) -> int:
    """A descriptor that becomes readable when the process ends. It is closed on exec."""
    return _checked(_libc.syscall(*map(ctypes.c_long, (_SYS_PIDFD_OPEN, pid, 0))))


def descriptor_limit() -> int:
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]


def _checked(result: int) -> int:
    if result < 0:
        code = ctypes.get_errno()
        raise OSError(code, os.strerror(code))
    return result
