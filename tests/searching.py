"""Writing slices that can be searched for, and running commands."""

import os
import subprocess
import sys
from contextlib import suppress

from kvpact.net.query import node_stats

SECRET, PUBLIC = b"[secret]", b"[public]"


def write(replica, tenant, keys, text=None, **options):
    """Returns the exact keys. Only `acme` writes SECRET by default."""
    text = text or (SECRET if tenant == "acme" else PUBLIC)
    for pool in replica.pools:  # with random bytes between, so that they are stored as they are
        words = [text + os.urandom(24) for _ in range(pool.slice_bytes // 32 + 1)]
        pool[0][:] = b"".join(words)[: pool.slice_bytes]
    done = replica.run("offload", keys, [0] * len(keys), tenant=tenant, **options)
    assert all(done.ok), done
    return list(done.exact_keys)


def hits(replica, keys, tenant=None):
    parts = [keys[at : at + 8] for at in range(0, len(keys), 8)]
    reloads = [replica.run("reload", part, range(len(part)), tenant=tenant) for part in parts]
    return sum(sum(done.ok) for done in reloads)


def names(count, prefix="k"):
    return [f"{prefix}{number}".encode() for number in range(count)]


def files_with_secret(folder):
    """A running node renames its notes into place. The search then begins again, so that it skips
    no file."""
    for _ in range(100):
        with suppress(FileNotFoundError):
            files = [path for path in folder.rglob("*") if path.is_file()]
            return {path.name for path in files if SECRET in path.read_bytes()}
    raise AssertionError(f"the files in {folder} never stood still")


def kvpact(*words):
    command = [sys.executable, "-m", "kvpact", *map(str, words)]
    return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)


def stats(node):
    return node_stats(node.address, timeout_s=20)
