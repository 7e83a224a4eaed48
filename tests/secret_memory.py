"""Stands in for hugetlbfs, whose pages an administrator must reserve: `sendfile` refuses both."""

import ctypes
import os

import pytest

from kvpact import HostPool

SYS_MEMFD_SECRET = 447


def reopen_over_secret_memory(replica):
    """For a replica of one rank."""
    fd = ctypes.CDLL(None).syscall(SYS_MEMFD_SECRET, 0)
    if fd < 0:
        pytest.skip("this kernel has no memfd_secret")
    replica.close()
    (old,) = replica.pools
    os.ftruncate(fd, old.slots * old.slice_bytes)
    replica.pools[0] = HostPool.wrap(fd, old.slots, old.spans)
    os.close(fd)
    replica.ranks[0] = replica.open_rank(0)
    replica.wait_ready()
