"""A drive on a real file."""

import errno
import mmap
import os
import random
import signal
import stat
import subprocess
import sys
from pathlib import Path

import pytest
from disk.devices import Mounted, block

from kvpact.node.disk.file import NAME, DriveFile

CAPACITY = 4 << 20


def test_aligned_and_unaligned_calls_see_each_others_bytes(tmp_path):
    rng, model, memory = random.Random(0), bytearray(1 << 16), memoryview(mmap.mmap(-1, 1 << 16))
    with DriveFile(tmp_path) as file:
        file.resize(len(model))
        for _ in range(100):
            at, start, size = (rng.randint(1, 6) * rng.choice([4096] * 4 + [77]) for _ in range(3))
            buffer = memory[start : start + size]
            if rng.random() < 0.5:
                buffer[:] = model[at : at + size] = rng.randbytes(size)
                file.write(at, [buffer])
            else:
                file.read(at, [buffer])
                assert buffer == model[at : at + size]


def test_many_buffers_and_short_calls_move_every_byte(tmp_path, monkeypatch):
    data, back = random.Random(0).randbytes(9000), bytearray(9000)
    read = os.preadv
    monkeypatch.setattr(os, "preadv", lambda fd, buffers, at: read(fd, [buffers[0][:700]], at))
    with DriveFile(tmp_path) as file:
        file.write(0, [memoryview(data)[at : at + 3] for at in range(0, 9000, 3)])
        file.read(0, [memoryview(back)[:0], memoryview(back)[:4000], memoryview(back)[4000:]])
        assert back == data
        with pytest.raises(OSError, match="ends too soon"):
            file.read(8999, [memoryview(back)])


def test_committed_blocks_outlast_a_kill(tmp_path):
    program = f"""if True:
        import os, pathlib, signal
        from disk.devices import Mounted, block
        from kvpact.node.disk.file import DriveFile
        mounted = Mounted(DriveFile(pathlib.Path({str(tmp_path)!r})), {CAPACITY})
        mounted.store([block(n, 1 + 40_000 * n) for n in range(9)])
        mounted.append(block(9, 100))
        os.kill(os.getpid(), signal.SIGKILL)
    """
    done = subprocess.run([sys.executable, "-c", program], cwd=Path(__file__).parents[1])
    assert done.returncode == -signal.SIGKILL
    with DriveFile(tmp_path) as file:
        mounted = Mounted(file, CAPACITY)
        assert mounted.index.blocks == 9
        assert all(mounted.has(block(n, 1 + 40_000 * n)) for n in range(9))


def test_a_file_that_was_cut_short_keeps_its_first_regions(tmp_path):
    blocks = [block(n, 50_000) for n in range(60)]
    with DriveFile(tmp_path) as file:
        Mounted(file, CAPACITY).store(blocks)
        os.truncate(tmp_path / NAME, CAPACITY // 2)
        hits = list(map(Mounted(file, CAPACITY).has, blocks))
    assert all(hits[:20])
    assert not any(hits[40:])


def test_a_capacity_that_does_not_fit_loses_nothing(tmp_path, monkeypatch):
    def fill_up(fd, at, size):
        os.ftruncate(fd, size // 2)
        raise OSError(errno.ENOSPC, "full")

    with DriveFile(tmp_path) as file:
        Mounted(file, CAPACITY).store([block(1, 100)])
        monkeypatch.setattr(os, "posix_fallocate", fill_up)
        with pytest.raises(OSError, match="full"):
            Mounted(file, 4 * CAPACITY)
        assert file.size() == CAPACITY
        assert Mounted(file, CAPACITY).has(block(1, 100))


def test_the_file_is_private_and_has_one_user_at_a_time(tmp_path):
    with DriveFile(tmp_path / "new"), pytest.raises(ValueError, match="is in use"):
        DriveFile(tmp_path / "new")
    DriveFile(tmp_path / "new").close()
    assert stat.S_IMODE((tmp_path / "new" / NAME).stat().st_mode) == 0o600
    (tmp_path / NAME).symlink_to(tmp_path / "new" / NAME)
    with pytest.raises(OSError, match="symbolic links"):
        DriveFile(tmp_path)
