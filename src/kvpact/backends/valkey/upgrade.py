"""Puts this release's Lua library on a server, in place of earlier ones, and keeps their blocks.

Each library has an era of its own, so two side by side would disagree on which blocks count. One
transaction therefore swaps them, and the new one also answers to the old functions' names.

A block counts only if it carries its hash slot's current label, which only the old library knows.
It has no request that returns a label. So it is made to begin an empty write in each slot, and
`upgrade.lua` reads the label from that write.
"""

import os
import time
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from typing import Any, Protocol

from kvpact.backends.valkey.keys import HASH_SLOTS, key_in_slot
from kvpact.backends.valkey.library import EARLIER_FUNCTIONS, FUNCTION, LIBRARY
from kvpact.backends.valkey.topology import Topology

TURN_S = 5  # for one executor to make the swap
TURN_POLL_S = 0.02
MEMBER_TIMEOUT_S = 0.25
UNKNOWN_PROCESS = "?"

Command = tuple[bytes | str | int, ...]


class Server(Protocol):
    def ask(self, *words: bytes | str | int) -> Any: ...

    def ask_all(self, commands: list[Command]) -> list[Any]: ...

    def topology(self) -> Topology: ...

    def process(self) -> str: ...

    def meet(
        self, topology: Topology, name: str, timeout_s: float, stack: ExitStack
    ) -> tuple["Server", Topology]: ...


def replace_earlier_libraries(server: Server) -> bool:
    """False if there were none."""
    if not _earlier_libraries(server):
        return False
    # A rehearsal. If MULTI alone were refused, the rest would run one by one.
    server.ask_all([("MULTI",), ("FUNCTION", "DELETE", "kvpact_none"), ("EXEC",)])
    topology, stamp = server.topology(), os.urandom(8).hex().encode()
    if topology.clustered:  # the new library would be of no use to this user, nor to older ones
        server.ask("CLUSTER", "GETKEYSINSLOT", 0, 0)
    own = topology.slots[topology.myself] if topology.clustered else 1
    slots = [slot for slot in range(HASH_SLOTS) if own >> slot & 1]
    # The swap takes 25 us a slot, and every rank that starts now would repeat it. That is all that
    # the turn saves, so the swap goes on without it if the key's slot is on its way elsewhere.
    turn = key_in_slot(min(slots, default=0), b"swap")
    with suppress(ConnectionError):
        while not server.ask("SET", turn, 1, "NX", "EX", TURN_S) and _earlier_libraries(server):
            time.sleep(TURN_POLL_S)
    if earlier := _earlier_libraries(server):
        # An error inside a transaction does not stop it, so the server must be serving now.
        server.ask("FCALL", earlier[0], 0, "check")
        lists = [
            b" ".join(key_in_slot(slot, b"%b%d" % (stamp, n)) for slot in slots) for n in range(3)
        ]

        def show(function: bytes, keys: bytes) -> Command:
            return "FCALL", function, 0, "put", keys, stamp * len(slots), 0, "upgrade"

        showing = [show(earlier[0], lists[0])]
        for older in earlier[1:2]:  # only 0.2's and 0.3's can stand side by side
            ending = "FCALL", older, 0, "check", 0  # the clock stands still in a transaction
            showing += [show(older, lists[1]), ending, show(older, lists[2])]
        server.ask_all(
            [
                ("MULTI",),
                *showing,
                *[("FUNCTION", "DELETE", name) for name in earlier],
                ("FUNCTION", "LOAD", LIBRARY),
                ("FCALL", FUNCTION, 0, "inherit", stamp, *lists[: 3 if earlier[1:] else 1]),
                *[
                    ("FCALL", FUNCTION, 0, "witness", *words)
                    for words in _testimony(server, topology, earlier)
                ],
                ("EXEC",),
            ]
        )
    with suppress(ConnectionError):
        server.ask("DEL", turn)
    return True


def _testimony(
    server: Server, topology: Topology, libraries: list[bytes]
) -> Iterator[tuple[str, str, int]]:
    """For each other member: its name, its process, and how long ago another had that name.

    The libraries cannot say which process they saw. So if a member is silent, any may be another.
    """
    for name in topology.addresses.keys() - {topology.myself}:
        process = UNKNOWN_PROCESS
        with suppress(ConnectionError), ExitStack() as stack:
            process = server.meet(topology, name, MEMBER_TIMEOUT_S, stack)[0].process()
        ages_ms = [server.ask("FCALL", old, 0, "witness", name, process) for old in libraries]
        ago_ms = min((age_ms for age_ms in ages_ms if age_ms >= 0), default=-1)
        if process != UNKNOWN_PROCESS or ago_ms >= 0:
            yield name, process, ago_ms


def _earlier_libraries(server: Server) -> list[bytes]:
    """The latest first, which has inherited from the others."""
    lists = server.ask_all([("FUNCTION", "LIST", "LIBRARYNAME", n) for n in EARLIER_FUNCTIONS])
    return [name for name, found in zip(EARLIER_FUNCTIONS, lists, strict=True) if found]
