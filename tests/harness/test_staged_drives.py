"""A staged drive does to a file what a real one would."""

import errno
import mmap
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import eventually

from kvpact.harness.cluster.drive import Drive, Sickness

pytestmark = pytest.mark.usefixtures("own_drives")
PAGE = 4096


@pytest.fixture
def drive(tmp_path):
    with Drive(tmp_path / "drive", 1 << 20) as drive:
        yield drive
    assert not drive.folder.is_mount()


@pytest.fixture
def file(drive):
    fd = os.open(drive.folder / "file", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
    write(fd, b"a")
    os.fsync(fd)
    yield fd
    os.close(fd)


def write(fd, byte, pages=1):
    with mmap.mmap(-1, pages * PAGE) as aligned:
        aligned.write(byte * pages * PAGE)
        os.pwrite(fd, aligned, 0)


def read(fd):
    with mmap.mmap(-1, PAGE) as aligned:
        os.preadv(fd, [aligned], 0)
        return aligned[:1]


def test_a_power_cut_loses_all_that_was_not_synced_even_a_direct_write(drive, file):
    write(file, b"b")
    (drive.folder / "new").write_bytes(b"c")
    assert read(file) == b"b"
    drive.cut_power()
    drive.power_on()
    assert (drive.folder / "file").read_bytes() == b"a" * PAGE
    assert not (drive.folder / "new").exists()


def test_a_hung_read_ends_with_the_hang(drive, file):
    with ThreadPoolExecutor() as threads:
        with drive.sick(Sickness(hung=True)):
            time.sleep(0.2)
            reading = threads.submit(read, file)
            with pytest.raises(TimeoutError):
                reading.result(0.3)
        assert reading.result(10) == b"a"


def test_a_slow_drive_keeps_to_its_rate_and_a_failing_one_gives_errors(drive, file):
    with drive.sick(Sickness(bytes_per_s=100 * PAGE)):
        time.sleep(0.2)
        began_s = time.monotonic()
        write(file, b"b", pages=30)
        assert time.monotonic() - began_s >= 0.3
    with drive.sick(Sickness(failing=True)), pytest.raises(OSError, match=os.strerror(errno.EIO)):
        eventually(lambda: not read(file))


def test_a_full_drive_takes_no_new_page(drive):
    drive.fill()
    with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
        (drive.folder / "new").write_bytes(bytes(PAGE))
    drive.make_room()
    assert (drive.folder / "new").write_bytes(bytes(1 << 20))


def test_a_drive_is_unmounted_when_its_owner_is_killed(tmp_path):
    program = "import os, pathlib, sys; from kvpact.harness.cluster.drive import Drive; "
    program += "drive = Drive(pathlib.Path(sys.argv[1]), 0); os.kill(os.getpid(), 9)"
    assert subprocess.run([sys.executable, "-c", program, tmp_path]).returncode == -9
    eventually(lambda: not tmp_path.is_mount())
