"""Shared memory that the kernel can send from: a file and its mapping."""

import ctypes
import errno
import mmap
import os
from contextlib import suppress

from kvpact.linux import memfd_create

HUGE_PAGE_BYTES = 2 << 20
_MAP_FIXED = 0x10
_MADV_COLLAPSE = 25

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_void_p
_libc.mmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long)


class Region:
    """A whole file, mapped. Owns `fd`. The mapping lasts while any view of it does."""

    def __init__(self, fd: int) -> None:
        self.fd = fd
        size = os.fstat(fd).st_size
        # Huge pages need an aligned address, which `mmap.mmap` cannot ask for.
        self._room = mmap.mmap(-1, size + HUGE_PAGE_BYTES, mmap.MAP_PRIVATE | 0x4000)  # NORESERVE
        room_address = ctypes.addressof(ctypes.c_char.from_buffer(self._room))
        self._start = -room_address % HUGE_PAGE_BYTES
        address, access = room_address + self._start, mmap.PROT_READ | mmap.PROT_WRITE
        if _libc.mmap(address, size, access, mmap.MAP_SHARED | _MAP_FIXED, fd, 0) != address:
            code = ctypes.get_errno()
            raise OSError(code, f"cannot map {size} bytes for writing: {os.strerror(code)}")
        self.view = memoryview(self._room)[self._start : self._start + size]

    @classmethod
    def create(cls, name: str, size: int) -> "Region":
        """Zeroed memory, all of it allocated now so that a shortage is an error here."""
        available = available_bytes()
        if size > available:
            raise OSError(
                errno.ENOMEM, f"{name} needs {size} bytes of memory, and {available} are available"
            )
        fd = memfd_create(name)
        os.ftruncate(fd, size)
        region = cls(fd)
        region._use_huge_pages()
        os.posix_fallocate(fd, 0, size)
        return region

    def _use_huge_pages(self) -> None:
        size = len(self.view) // HUGE_PAGE_BYTES * HUGE_PAGE_BYTES
        for offset in range(0, size, HUGE_PAGE_BYTES):
            self.view[offset] = 0  # the kernel collapses only ranges that have a page
        with suppress(OSError):  # advice: kernels before 6.1 and fragmented memory decline it
            self._room.madvise(_MADV_COLLAPSE, self._start, size)

    def close(self) -> None:
        if self.fd >= 0:
            os.close(self.fd)
            self.fd, self.view = -1, memoryview(b"")
            del self._room


def available_bytes() -> int:
    """What the machine has free, within this process's cgroup limit."""
    with open("/proc/meminfo") as meminfo:
        available = next(int(x.split()[1]) << 10 for x in meminfo if x.startswith("MemAvailable"))
    with suppress(OSError, ValueError), open("/sys/fs/cgroup/memory.max") as limit:
        return min(available, int(limit.read()))
    return available
