"""Real Valkey servers. `scripts/install-valkey` provides the program."""

import os
import re
import subprocess
from pathlib import Path
from unittest.mock import patch

import pytest
from valkey import ResponseError, Valkey

from kvpact.backends.valkey.location import parse_location
from kvpact.backends.valkey.preparation import prepare
from kvpact.backends.valkey.server import Server
from kvpact.harness.cluster import local_store
from kvpact.net.address import split_address
from kvpact.net.exposure import VARIABLE

VENDORED = Path(__file__).parents[2] / "vendor/valkey/bin/valkey-server"
BINARY = Path(os.environ.get("KVPACT_TEST_VALKEY", VENDORED))


class ValkeyServer:
    """A store's node, with a client of its own."""

    def __init__(self, node, password=None):
        self._node = node
        self.host, self.port = split_address(node.address)
        self._client = Valkey(self.host, self.port, password=password)
        self._client.response_callbacks.clear()

    def ask(self, *words):
        try:
            return self._client.execute_command(*words)
        except ResponseError as error:
            if re.match(r"unknown subcommand.*(MIGRATESLOTS|SLOTMIGRATION)", str(error)):
                pytest.skip("atomic migrations came with Valkey 9")
            raise

    def connect(self, login=""):
        """As an executor that has never seen the store does. Returns what it found."""
        with Server(parse_location(f"valkey://{login}{self.address}"), self.address) as client:
            return prepare(client)

    def calls(self, command):
        found = re.search(rf"_{re.escape(command)}:calls=(\d+)", self.ask("INFO", "all").decode())
        return int(found[1]) if found else 0

    def __getattr__(self, name):
        return getattr(self._node, name)

    def kill(self):
        self._client.connection_pool.disconnect()
        self._node.kill()


class Store(list):
    url: str

    def held(self):
        return [(server, key) for server in self for key in sorted(server.ask("KEYS", "*"))]


@pytest.fixture
def binary(request):
    if not BINARY.exists():
        asked_for = request.config.option.markexpr == "valkey"
        (pytest.fail if asked_for else pytest.skip)("run scripts/install-valkey first")
    return BINARY


@pytest.fixture
def version(binary):
    said = subprocess.check_output([binary, "--version"], text=True)
    return int(re.search(r"v=(\d+)", said)[1])


@pytest.fixture
def rules(version):
    """The ACL rules that the manual gives for this version."""
    manual = (Path(__file__).parents[2] / "docs/valkey.md").read_text()
    lists = [words.split() for words in re.findall(r"`\n?((?:~kvpact|\+)[^`]*)`", manual)]
    rules = dict(zip(("server", "cluster", "retire"), lists, strict=True))
    if version >= 9:
        rules["cluster"] += re.search(r"`ACL SETUSER USER ([^`]*)`", manual)[1].split()
    return rules


@pytest.fixture
def start(cluster, binary, monkeypatch, tmp_path):
    """Starts one server, or a cluster of several."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))  # other tests reuse the ports

    def start(count=1, *options, capacity=256 << 20, password=None):
        if not password and VARIABLE not in os.environ:
            monkeypatch.setenv(VARIABLE, "1")
        options += ("--requirepass", password) if password else ()
        # A server syncs a file at each change of a hash slot, and other tests can stall the disk.
        with patch("tempfile.tempdir", "/dev/shm"):
            local = cluster.enter_context(local_store(count, capacity, options, valkey=str(binary)))
        store = Store(ValkeyServer(node, password) for node in local.nodes)
        store.url = f"valkey://{store[0].address}"
        for server in store:
            cluster.callback(server.kill)
        return store

    return start


@pytest.fixture
def back_up(binary, tmp_path):
    def back_up(server):
        command = [
            binary.with_name("valkey-cli"),
            "-p",
            str(server.port),
            "--rdb",
            tmp_path / "rdb",
        ]
        subprocess.run(command, check=True, capture_output=True)

    return back_up
