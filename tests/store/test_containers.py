"""Nodes in containers that share /dev/shm, a cache folder and an inner address."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from raw import block_id

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="it enters another network")

STORES = "print(client.store(A, b'own'))"
RETIRES = "retire(address, GENERATION)"


@pytest.fixture(params=["192.0.2.1", "127.0.0.1"])
def containers(request, cluster, tmp_path, own_network, monkeypatch):
    """Starts one, with the directory of that name if it has one. It returns a function that runs a
    script in that container's network, and returns what it has printed."""
    monkeypatch.setenv("KVPACT_SECRET", "s")
    port = cluster.address().split(":")[1]
    address, network = f"{request.param}:{port}", "ip link set lo up; ip a add 192.0.2.1/32 dev lo"
    opening = f"""if True:
        import raw
        from raw import *
        raw.RawClient.__init__.__defaults__ = (b"s", b"")
        address, A = {address!r}, {block_id("a")!r}
        client = RawClient(address)\n"""

    def start(name):
        flags = ["--data-dir", tmp_path / name] if name else []
        node = cluster.add_node("1MiB", *flags, address=f"0.0.0.0:{port}")
        node.command[:0] = ["unshare", "-n", "sh", "-c", f'{network}; exec "$@"', "sh"]
        node.start()

        def run(script):
            inside = ["nsenter", "-n", "-t", str(node.process.pid), sys.executable, "-c"]
            folder = Path(__file__).parents[1]
            return subprocess.check_output([*inside, opening + script], cwd=folder, text=True)

        run.stop = node.kill
        return run

    return start


def visit(containers, name, script):
    printed = (run := containers(name))(script)
    run.stop()
    return printed.strip()


def test_two_that_run_at_once_keep_their_own_blocks_and_retirements(containers):
    first, other = containers("first"), containers("other")
    first(STORES)
    other(f"{STORES}; {RETIRES}")
    first.stop(), other.stop()
    visit(containers, "other", "assert not client.get(A, 3) and is_retired(address, GENERATION)")
    visit(containers, "first", "assert client.get(A, 3) and not is_retired(address, GENERATION)")


@pytest.mark.parametrize("stranger", ["other", ""], ids=["with a directory", "without"])
@pytest.mark.parametrize("script", [STORES, RETIRES], ids=["stores", "retires"])
def test_one_keeps_its_blocks_if_a_stranger_is_called_at_its_address(containers, stranger, script):
    stamp = visit(containers, "first", STORES)
    visit(containers, stranger, script)
    visit(containers, "first", f"assert client.get(A, 3, {stamp}) == client.get(A, 3) == b'own'")


def test_two_that_take_turns_each_give_their_own_write_and_not_the_others(containers):
    stamps = {name: visit(containers, name, STORES) for name in ("first", "other")}
    for name in stamps:
        asks = f"print([client.get(A, 3, stamp) for stamp in ({', '.join(stamps.values())})])"
        assert visit(containers, name, asks) == str([b"own" if n == name else None for n in stamps])


def test_a_retirement_at_a_stand_in_reaches_the_first_with_the_next_rank(containers):
    visit(containers, "first", STORES)
    asks = """client = RawClient(address, greeting=store_id(address))
from kvpact.protocol.messages import AskLog, LogPage
client.send(AskLog(1, bytes(16)))
print(client.receive(LogPage).entries)"""
    entries = visit(containers, "other", f"{RETIRES}; {asks}")
    visit(containers, "first", f"revoke(address, {entries}); assert not client.get(A, 3)")
