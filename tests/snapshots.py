"""Puts a real node back to a snapshot, and calls it from machines whose clocks may be off."""

import time

from durable import durable_node, files_of
from losing_time import losing_time
from raw import RawClient, block_id

from kvpact.identity import digest
from kvpact.wire.store_messages import Answer, AskState, Clocks, Echo

BLOCK = block_id("snapshot")


class _Caller(RawClient):
    def __init__(self, address, machine, date_s, clock_s):
        self._machine, self._date_s, self._clock_s = digest(machine), date_s, clock_s
        super().__init__(address)

    def clocks(self):
        own_s = time.clock_gettime(time.CLOCK_BOOTTIME) + self._clock_s
        return Clocks(time.time() + self._date_s, own_s, self._machine)

    def receive(self, kind):
        while isinstance(message := super().receive(kind | Echo if kind is Answer else kind), Echo):
            self.send(self.clocks())
            self.send(Echo())
        return message


def call(node, machine, date_s=0.0, clock_s=0.0, value=None):
    """Writes or reads BLOCK, from a machine whose date and own clock are off by so much."""
    with _Caller(node.address, machine, date_s, clock_s) as client:
        clocks = client.clocks()
        client.ask(AskState(1, clocks.unix_s, clocks=clocks))
        return client.store(BLOCK, value) if value else client.get(BLOCK, 3)


def rolled_back_node(cluster, folder, age_s, loses_time=True):
    """It holds `old`, which the machine "writer" has replaced since the snapshot."""
    environment, lose = losing_time(folder)
    node = durable_node(cluster, folder / "data", env=environment)
    call(node, "writer", value=b"old")
    node.kill()
    taken_s, paths = time.monotonic(), [*(folder / "data").iterdir(), *files_of(node.address)]
    snapshot, tally = {path: path.read_bytes() for path in paths}, _tally(node)
    node.start()
    call(node, "writer", value=b"new")
    node.kill()
    time.sleep(max(0, taken_s + age_s - time.monotonic()))
    _tally(node).rename(tally)
    for path, content in snapshot.items():
        path.write_bytes(content)  # in place, as a snapshot keeps each file's identity
    lose(age_s * loses_time)
    node.start()
    return node


def _tally(node):
    return next(path for path in files_of(node.address) if "tally" in path.name)
