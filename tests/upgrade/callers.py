"""Replicas of any release, and the writes that they make."""

import json
import subprocess
from itertools import count
from pathlib import Path
from typing import NamedTuple

from cluster import eventually

from benchmarks.upgrade.rig import PATIENCE_S
from kvpact.harness.cluster import reserve_rank_ports

_numbers = count()


class Write(NamedTuple):
    name: str
    key: str  # its exact one, in hex
    tenant: str | None


class Caller:
    """Its methods repeat a call that fails, as any may on a starved machine."""

    def __init__(self, fleet, python):
        script, ports = Path(__file__).with_name("one_block.py"), reserve_rank_ports(fleet, 1, 1)
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self._process = subprocess.Popen([python, script, fleet.url, *ports], text=True, **pipes)
        self._fleet = fleet
        fleet.callback(self.close)

    def close(self):
        if self._process.returncode is None:
            self._process.communicate(timeout=PATIENCE_S)

    def call(self, kind, name, key, **terms):
        """Its reason or else its verdict, and the key that it gives."""
        print(json.dumps([kind, name, key, terms]), file=self._process.stdin, flush=True)
        return json.loads(self._process.stdout.readline())

    def offload(self, name, tenant=None, **terms):
        _, key = self.call("match", name, name.encode().hex(), tenant=tenant)
        said, key = self.call("offload", name, key, **terms)
        return Write(name, key, tenant) if said in ("stored", "hit") else None

    def store_on(self, node, tenant=None, **terms):
        """A new block, which that node alone has."""

        def published():
            return [each.stats().published for each in self._fleet.nodes]

        def attempt():
            wanted = [
                n + (each is node) for n, each in zip(published(), self._fleet.nodes, strict=True)
            ]
            write = self.offload(f"block {next(_numbers)}", tenant, **terms)
            return published() == wanted and write

        return eventually(attempt, PATIENCE_S)

    def shorten(self, write, expire_s):
        """Until it is confirmed. Only earlier releases can."""
        eventually(lambda: self.offload(write.name, write.tenant, expire_s=expire_s), PATIENCE_S)

    def serves(self, write):
        said = self.call("reload", write.name, write.key)[0]
        assert said != "wrong"
        return said == "hit"

    def ends_within(self, write, expire_s):
        def answer():
            said = self.call("lookup", write.name, write.key, expire_s=expire_s)[0]
            return said in ("hit", "outlasts") and said

        return eventually(answer, PATIENCE_S) == "hit"

    def assert_serves(self, kept, ended):
        """The ended ones miss from the first call on, and also once their node serves the rest."""

        def serves_all():
            has_all = all(map(self.serves, kept))
            for write in ended:
                assert self.call("lookup", write.name, write.key)[0] != "hit", write
                assert not self.serves(write), write
            return has_all

        eventually(serves_all, PATIENCE_S)
