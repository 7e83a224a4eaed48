"""What stands for a tenant's debts once the log has no room for more. See `protocol/debts.py`.

Keys move and come back from files, so no server pays a blanket. It names a range of hash slots, and
whoever has a write of that tenant in one of them gives it the blanket's time. While the blanket is
open, later calls rely on it, so a server that knows it takes no write there that would last longer.

Once those slots' servers confirm expiries again, it is closed in two steps. Its receipt ends the
calls' reliance on it. A *closing* then dates it, and writes that are born later are spared.
"""

import struct
import time
from collections.abc import Iterable, Sequence
from contextlib import ExitStack, suppress

from kvpact.backends.valkey import log
from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.location import ValkeyLocation
from kvpact.backends.valkey.preparation import prepare
from kvpact.backends.valkey.server import Server
from kvpact.backends.valkey.topology import Topology, slot_ranges
from kvpact.keys.identity import digest
from kvpact.protocol.debts import Blanket, receipt_for
from kvpact.protocol.revocations import ENTRY
from kvpact.timing import NODE_SILENCE_S, TICK_S

CLOSING = 40  # a kind of entry. The subject is a blanket's digest, and the number a Unix time in ms
READING_KEYS_S = 30.0  # one request keeps a server at that so long, even if it is abandoned

_RANGE = struct.Struct(">II")  # the first and the last hash slot, in place of a node's name


def names_for(slots: Iterable[tuple[int, int]], blankets: Iterable[Blanket]) -> list[bytes]:
    """Of ranges that cover those of `slots`. The ranges of open blankets are used again, or each
    step of a reshard would double them."""
    known, ranges = sorted({_RANGE.unpack(each.node) for each in blankets}), []
    for first, last in slots:
        for low, high in known:
            if max(low, first) <= min(high, last):
                ranges += [(first, low - 1), (low, high)]
                first = high + 1
        ranges.append((first, last))
    return [_RANGE.pack(first, last) for first, last in dict.fromkeys(ranges) if first <= last]


def close(location: ValkeyLocation, topology: Topology, blankets: Sequence[bytes]) -> None:
    """Those whose servers are back. It blocks, and what fails is offered again."""
    owners = {each: topology.servers_of(*_RANGE.unpack(Blanket.of(each).node)) for each in blankets}
    back = {each for each in set().union(*owners.values()) if _is_back(location, topology, each)}
    if not (due := [each for each in blankets if back >= owners[each] and owners[each]]):
        return
    with suppress(ServerError), ExitStack() as stack:
        told = {}
        for address in topology.servers:
            with suppress(ServerError):
                server = stack.enter_context(Server(location, address, NODE_SILENCE_S))
                log.bring(server, [*due, *map(receipt_for, due)])
                told[address] = server
        if back <= told.keys():
            now_ms = max(_date_ms(told[address]) for address in back)
            for server in told.values():
                log.bring(server, [ENTRY.pack(CLOSING, digest(each), now_ms) for each in due])
                log.save(server)


def _is_back(location: ValkeyLocation, topology: Topology, address: str) -> bool:
    until_s = time.monotonic() + READING_KEYS_S
    with suppress(ServerError), Server(location, address, NODE_SILENCE_S) as server:
        prepare(server)
        while time.monotonic() < until_s:
            if answer := server.call("expire", "", ""):
                return slot_ranges(answer[0]) == topology.slots_of(address)
            time.sleep(TICK_S)
    return False


def _date_ms(server: Server) -> int:
    seconds, microseconds = map(int, server.ask("TIME"))
    return seconds * 1000 + microseconds // 1000
