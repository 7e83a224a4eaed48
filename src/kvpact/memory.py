"""Shared memory that the kernel can send from: a file and its mapping."""

import ctypes
import errno
import math
import mmap
import os
import resource
import socket
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from kvpact.linux import memfd_create
from kvpact.sizes import format_size

HUGE_PAGE_BYTES = 2 << 20
_MAP_FIXED = 0x10
_MADV_COLLAPSE = 25
_UNMAP_STEP_BYTES = 64 << 20  # a step holds up threads that allocate memory
_UNMAP_GAP_S = 0.25
_CGROUP_FILES = (  # for versions 2 and 1: controller, limit, usage, and prefix in memory.stat
    ("", "memory.max", "memory.current", ""),
    ("memory", "memory.limit_in_bytes", "memory.usage_in_bytes", "total_"),
)

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_void_p
_libc.mmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long)
_libc.madvise.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)


class Region:
    """A whole file, mapped. Owns `fd`. The mapping lasts while any view of it does."""

    def __init__(self, fd: int) -> None:
        self.fd = fd
        self.sendable = kernel_sends_from(fd)
        self.is_shared = True  # until a node detaches it from its file
        status = os.fstat(fd)
        # Huge pages need an aligned address, which `mmap.mmap` cannot ask for. On hugetlbfs they
        # may be of 1 GiB, and the block size says so.
        size, alignment = status.st_size, math.lcm(HUGE_PAGE_BYTES, status.st_blksize)
        self._room = mmap.mmap(-1, size + alignment, mmap.MAP_PRIVATE | 0x4000)  # NORESERVE
        room_address = ctypes.addressof(ctypes.c_char.from_buffer(self._room))
        self._start = -room_address % alignment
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
            needs = f"{name} needs {size:,} bytes of memory ({format_size(size)})"
            raise OSError(errno.ENOMEM, f"{needs}, and {format_size(available)} are available")
        fd = memory_file(name, size)
        try:
            region = cls(fd)
            region.use_huge_pages()
            os.posix_fallocate(fd, 0, size)
        except OSError:
            os.close(fd)
            raise
        return region

    def use_huge_pages(self, start: int = 0) -> None:
        size = len(self.view) // HUGE_PAGE_BYTES * HUGE_PAGE_BYTES
        # A page at a time, since the call holds up the process's other threads.
        for offset in range(start, size, HUGE_PAGE_BYTES):
            self.view[offset] = 0  # the kernel collapses only ranges that have a page
            with suppress(OSError):  # advice: kernels before 6.1 and fragmented memory decline it
                self._room.madvise(_MADV_COLLAPSE, self._start + offset, HUGE_PAGE_BYTES)

    def unmap_pages(self) -> None:
        """The file keeps their bytes, and the next use maps them again. Other threads run on."""
        address = ctypes.addressof(ctypes.c_char.from_buffer(self.view))
        for offset in range(0, len(self.view), _UNMAP_STEP_BYTES):
            size = min(_UNMAP_STEP_BYTES, len(self.view) - offset)
            if self.is_shared:
                _libc.madvise(address + offset, size, mmap.MADV_DONTNEED)

    def close(self) -> None:
        if self.fd >= 0:
            os.close(self.fd)
            self.fd, self.view = -1, memoryview(b"")
            del self._room


def keep_few_mapped(
    regions: Sequence[Region], most_bytes: int, mapped_bytes: Callable[[], int]
) -> None:
    """A process has not exited until the kernel has unmapped its small pages, one by one. So a
    thread lets go of them whenever `mapped_bytes` has grown by `most_bytes`."""

    def watch() -> None:
        least_bytes = mapped_bytes()
        while True:
            time.sleep(_UNMAP_GAP_S)
            if (now_bytes := mapped_bytes()) > least_bytes + most_bytes:
                for region in regions:
                    region.unmap_pages()
                least_bytes = mapped_bytes()
            least_bytes = min(least_bytes, now_bytes)

    threading.Thread(target=watch, name="unmapping", daemon=True).start()


def own_bytes(name: str) -> int:
    """By a line of /proc/self/status. A sandbox may not say."""
    rest = Path("/proc/self/status").read_text().partition(f"{name}:")[2]
    return int(rest.split()[0]) << 10 if rest else 0


def memory_file(name: str, size: int) -> int:
    """A descriptor of so many zeros, none of them allocated yet."""
    # Asked first, since the SIGXFSZ that comes with the kernel's refusal may end the host.
    if 0 <= (limit := resource.getrlimit(resource.RLIMIT_FSIZE)[0]) < size:
        needs = f"{name} is a file of {size:,} bytes in memory"
        raise OSError(errno.EFBIG, f"{needs}, and `ulimit -f` allows {limit:,}")
    os.ftruncate(fd := memfd_create(name), size)
    return fd


def kernel_sends_from(fd: int) -> bool:
    """Whether `sendfile` takes the file. It refuses hugetlbfs, which is then sent by copying."""
    sender, receiver = socket.socketpair()
    with sender, receiver:
        try:
            os.sendfile(sender.fileno(), fd, 0, 1)
        except OSError:
            return False
    return True


def available_bytes(root: Path = Path("/")) -> int:
    """What the machine has free, and each control group that this process is in still allows."""
    free = _fields(root / "proc/meminfo")["MemAvailable:"] << 10
    return max(0, min([free, *_room_in_groups(root)]))


def _room_in_groups(root: Path) -> Iterator[int]:
    lines = []
    with suppress(FileNotFoundError):
        lines = (root / "proc/self/cgroup").read_text().splitlines()
    own = {name: path for _, name, path in (line.split(":", 2) for line in lines)}
    for controller, limit, usage, prefix in _CGROUP_FILES:
        # A container may see its own group as the top, under a path that is then not there.
        group = Path(own.get(controller, "/").lstrip("/"))
        for folder in (root / "sys/fs/cgroup" / controller / x for x in (group, *group.parents)):
            try:
                room = int((folder / limit).read_text()) - int((folder / usage).read_text())
            except (OSError, ValueError):  # no such group, or its limit is "max"
                continue
            with suppress(OSError):  # cached files give way; shared memory is not among them
                stat = _fields(folder / "memory.stat")
                room += sum(stat.get(prefix + name, 0) for name in ("active_file", "inactive_file"))
            yield room


def _fields(path: Path) -> dict[str, int]:
    return {words[0]: int(words[1]) for words in map(str.split, path.read_text().splitlines())}
