"""A staged drive's process. Its arguments are the image's descriptor and the folder to mount it on.

It serves the image as one file over FUSE (see linux/fuse.h), under a loop device. Writes go to a
private mapping, and reach the image only at a flush. Each line on stdin is the full list of
sicknesses in force. When stdin ends, it unmounts the drive.
"""

import errno
import mmap
import os
import stat
import struct
import subprocess
import sys
import tempfile
import threading
import time

import msgspec

MAX_REQUEST_BYTES = 1 << 20
# By default ext4 flushes the drive every 5 s, which would hide a program that never syncs.
EXT4 = "loop,noinit_itable,commit=100000"
_GETATTR, _OPEN, _READ, _WRITE, _RELEASE, _FSYNC, _INIT, _INTERRUPT = 3, 14, 15, 16, 18, 20, 26, 36
_FUSE_VERSION = 7, 31
_BIG_WRITES, _MAX_PAGES, _OPEN_DIRECT_IO = 1 << 5, 1 << 22, 1
_REQUEST = struct.Struct("<IIQ24x")  # length, call, number
_REPLY = struct.Struct("<IiQ")  # length, error, number
_EXTENT = struct.Struct("<8xQI20x")  # offset, size


class Sickness(msgspec.Struct, frozen=True):
    hung: bool = False
    failing: bool = False
    delay_s: float = 0.0  # of each call
    bytes_per_s: float | None = None


class _Server:
    def __init__(self, image: int, fuse: int) -> None:
        self._image, self._fuse = image, fuse
        self._cache = mmap.mmap(image, 0, flags=mmap.MAP_PRIVATE)
        self._view = memoryview(self._cache)
        self._unflushed: list[tuple[int, int]] = []
        self.sicknesses: list[Sickness] = []

    def serve(self) -> None:
        buffer = memoryview(bytearray(MAX_REQUEST_BYTES + mmap.PAGESIZE))
        while True:
            try:
                os.readv(self._fuse, [buffer])
            except OSError:  # it has been unmounted
                return
            length, call, number = _REQUEST.unpack_from(buffer)
            if call == _INTERRUPT:
                continue
            try:
                code, body = 0, self._answer(call, buffer[_REQUEST.size : length])
            except OSError as error:
                code, body = -(error.errno or errno.EIO), b""
            os.writev(self._fuse, [_REPLY.pack(_REPLY.size + len(body), code, number), body])

    def _answer(self, call: int, body: memoryview) -> bytes | memoryview:
        if call in (_READ, _WRITE):
            at, size = _EXTENT.unpack_from(body)
            self._suffer(size)
            if call == _READ:
                return self._view[at : at + size]
            self._view[at : at + size] = body[_EXTENT.size :]
            self._unflushed.append((at, size))
            return struct.pack("<I4x", size)
        if call == _FSYNC:
            self._suffer(0)
            self._flush()
            return b""
        if call == _INIT:
            flags, pages = _BIG_WRITES | _MAX_PAGES, MAX_REQUEST_BYTES // mmap.PAGESIZE
            return struct.pack("<II4xI4xI4xH34x", *_FUSE_VERSION, flags, MAX_REQUEST_BYTES, pages)
        if call == _GETATTR:  # its inode, size, mode and links
            return struct.pack("<16xQQ44xII20x", 1, len(self._view), stat.S_IFREG | 0o600, 1)
        if call == _OPEN:
            return struct.pack("<8xI4x", _OPEN_DIRECT_IO)
        if call == _RELEASE:
            return b""
        raise OSError(errno.ENOSYS, "a drive has no such call")

    def _suffer(self, size: int) -> None:
        """Returns when a call may go on. A healing ends any wait."""
        began_s = time.monotonic()
        while sicknesses := self.sicknesses:
            if any(each.failing for each in sicknesses):
                raise OSError(errno.EIO, "as planned")
            due_s = began_s + sum(s.delay_s + size / (s.bytes_per_s or 1e18) for s in sicknesses)
            if time.monotonic() >= due_s and not any(each.hung for each in sicknesses):
                return
            time.sleep(0.001)

    def _flush(self) -> None:
        for at, size in self._unflushed:
            os.pwrite(self._image, self._view[at : at + size], at)
        self._unflushed.clear()
        self._cache.madvise(mmap.MADV_DONTNEED)


def main() -> None:
    image, folder, fuse = int(sys.argv[1]), sys.argv[2], os.open("/dev/fuse", os.O_RDWR)
    server = _Server(image, fuse)
    with tempfile.NamedTemporaryFile(prefix="kvpact-") as file:
        options = f"fd={fuse},rootmode={stat.S_IFREG:o},user_id=0,group_id=0"
        command = ["mount", "--internal-only", "-t", "fuse", "-o", options, "kvpact", file.name]
        subprocess.run(command, pass_fds=[fuse], check=True)
        threading.Thread(target=server.serve, daemon=True).start()
        try:
            subprocess.run(["mount", "-t", "ext4", "-o", EXT4, file.name, folder], check=True)
        finally:  # the loop device keeps the file open
            subprocess.run(["umount", "--lazy", file.name], check=True)
    try:
        os.chmod(folder, 0o700)
        print("mounted", flush=True)
        for line in sys.stdin.buffer:
            server.sicknesses = msgspec.json.decode(line, type=list[Sickness])
    finally:
        server.sicknesses = []
        subprocess.run(["umount", "--lazy", folder], check=True)


if __name__ == "__main__":
    main()
