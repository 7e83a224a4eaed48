"""One torn write or bad sector in a drive's log costs neither a revocation nor a block."""

import errno
from pathlib import Path

import pytest

from kvpact.node.disk.file import LOG_NAME, DriveFile
from kvpact.node.volume.saved_logs import RECORD_BYTES, LogFile
from kvpact.protocol.revocations import retirement

COPY_NAME = f"{LOG_NAME}-copy"
RECORDS = [(bytes(16), retirement(number.to_bytes(16))) for number in range(1, 100)]


@pytest.fixture
def folder(tmp_path):
    with DriveFile(tmp_path) as device:
        device.read_log()
        device.mend_log()
        device.add_to_log(RECORDS[:-1])
    return tmp_path


def start(folder):
    with DriveFile(folder) as device:
        records, is_whole = device.read_log()
        if is_whole:
            device.add_to_log([])
        return records, is_whole


def tear(path):
    if path.exists():
        with path.open("r+b") as file:
            file.seek(60 * RECORD_BYTES)
            file.write(bytes(4 * RECORD_BYTES))


def fail_reads(patch, names):
    def read_bytes(path, real=Path.read_bytes):
        if path.name in names:
            raise OSError(errno.EIO, "as planned")
        return real(path)

    patch.setattr(Path, "read_bytes", read_bytes)


def test_either_file_may_be_torn_in_turn(folder):
    """K675."""
    for name in (LOG_NAME, COPY_NAME, LOG_NAME):
        tear(folder / name)
        records, is_whole = start(folder)
        assert is_whole and set(records) == set(RECORDS[:-1])
    tear(folder / LOG_NAME), tear(folder / COPY_NAME)
    assert not start(folder)[1]


@pytest.mark.parametrize("name", [LOG_NAME, COPY_NAME])
def test_either_file_may_have_a_bad_sector(folder, monkeypatch, name):
    """K726."""
    fail_reads(monkeypatch, [name])
    assert start(folder) == (RECORDS[:-1], True)


def test_a_log_that_cannot_be_read_does_not_pass_for_damaged(folder, monkeypatch):
    tear(folder / LOG_NAME)
    fail_reads(monkeypatch, [COPY_NAME])
    with pytest.raises(OSError, match="as planned"):
        start(folder)


def test_a_copy_that_an_earlier_release_has_left_behind_does_not_stand_in(folder):
    LogFile(folder / LOG_NAME).add(RECORDS[-1:])
    tear(folder / LOG_NAME)
    assert not start(folder)[1]
