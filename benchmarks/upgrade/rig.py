"""A store, and replicas under load, each of which may run the previous release or this one."""

import json
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory

from kvpact.harness.cluster import LocalStore, reserve_rank_ports

_VENVS = {"0.9": ".venv-previous", "0.10": ".venv-0.10", "0.11": ".venv-0.11", "0.12": ".venv-0.12"}
# Their Pythons, as scripts/install-previous builds them.
RELEASES = {name: str(Path(__file__).parents[2] / _VENVS[name] / "bin/python") for name in _VENVS}
LAST = RELEASES["0.12"]
NEW = sys.executable
PATIENCE_S = 90


def wait_until(condition):
    deadline_s = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline_s:
        with suppress(ConnectionError):
            if condition():
                return
        time.sleep(0.05)
    raise TimeoutError(f"not true within {PATIENCE_S} s")


class Chats:
    """A process that runs chats.py."""

    def __init__(self, python, store, seed, addresses, terms):
        command = [python, Path(__file__).with_name("chats.py"), store, seed, ",".join(addresses)]
        command.append(json.dumps(terms))
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self._process = subprocess.Popen(command, text=True, **pipes)

    def counts(self):
        print(file=self._process.stdin, flush=True)
        return Counter(json.loads(self._process.stdout.readline()))

    def serve(self, requests):
        """Waits until it has served so many more."""
        wanted = self.counts()["requests"] + requests
        wait_until(lambda: self.counts()["requests"] >= wanted)

    def close(self):
        if self._process.returncode is None:
            self._process.communicate(timeout=PATIENCE_S)


class Fleet(LocalStore):
    def found(self, nodes, in_etcd, disks=False, python=LAST):
        self.root = root = Path(self.enter_context(TemporaryDirectory(dir="/dev/shm")))
        if in_etcd:
            self.add_etcd([self.address()], root)
        for number in range(nodes):
            disk = ["--disk", root / f"disk-{number}", "--disk-capacity", "64MiB"] * disks
            node = self.add_node("256MiB", "--data-dir", root / f"node-{number}", *disk)
            node.command[0] = python
        self.start()

    def chats(self, python, seed, terms=None):
        """`terms` are those of its offloads."""
        chats = Chats(python, self.url, seed, reserve_rank_ports(self, 2, 1), terms or {})
        self.callback(chats.close)
        return chats

    def stop(self, node):
        node.end_expected = True
        node.process.terminate()
        node.process.wait(PATIENCE_S)

    def restart(self, node, python):
        """As an operator would: it returns once the node serves again."""
        self.stop(node)
        node.command[0] = python
        node.start()
        wait_until(lambda: not node.stats().obstacle)

    def command(self, *words, python=NEW):
        command = [python, "-m", "kvpact", *words, "--store", self.url]
        return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
