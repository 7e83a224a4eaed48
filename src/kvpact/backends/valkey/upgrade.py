"""Puts this release's Lua library on a server, in place of earlier ones, and keeps their blocks.

Each library has an era of its own, so two side by side would disagree on which blocks count. One
transaction therefore swaps them, and the new one also answers to the old functions' names.

A block counts only if it carries its hash slot's current label, which only the old library knows.
It has no request that returns a label. So it is made to begin an empty write in each slot, and
`upgrade.lua` reads the label from that write. These writes have placed keys. One more shows the
label that `term.lua` gives to plain ones.
"""

import os
import time
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from typing import TYPE_CHECKING

from kvpact import codes
from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.jobs import ASK_AGAIN
from kvpact.backends.valkey.keys import HASH_SLOTS, key_in_slot
from kvpact.backends.valkey.library import EARLIER_FUNCTIONS, FUNCTION, LIBRARY, empty_library
from kvpact.backends.valkey.term import address_may_move, describe_dial
from kvpact.backends.valkey.topology import Topology
from kvpact.timing import TERM_S

if TYPE_CHECKING:
    from kvpact.backends.valkey.server import Server

TURN_S = 5  # for one executor to make the swap
TURN_POLL_S = 0.02
SWAP_TIMEOUT_S = 30.0  # for each answer, since a swap that is broken off loses labels
MEMBER_TIMEOUT_S = 0.5
UNKNOWN_PROCESS = "?"
WITH_HANDOVER = EARLIER_FUNCTIONS[:-3]  # from 0.5 on
WITH_TERMS = EARLIER_FUNCTIONS[:-4]  # from 0.6 on
TOP_EPOCH = 1 << 64  # to which a server yields even the slots that it owns
KEYS_SAMPLED = 16
SLOTS_A_TRIAL = 256
TRIAL_STAMP = b"e" * 16  # always the same, so that a swap deletes what a broken one has left
NO_TIME = (codes.RIVAL_WRITE, ASK_AGAIN)  # to relabel a slot; the second from 0.6 on
GENERATIONS_A_CALL = 1000

Command = tuple[bytes | str | int, ...]


def replace_earlier_libraries(server: "Server") -> bool:
    """False if there were none."""
    if not earlier_libraries(server):
        return False
    with server.patient(SWAP_TIMEOUT_S):
        _swap_in_turn(server)
    return True


def _swap_in_turn(server: "Server") -> None:
    # A rehearsal. If MULTI alone were refused, the rest would run one by one.
    server.ask_with_room([("MULTI",), ("FUNCTION", "DELETE", "kvpact_none"), ("EXEC",)])
    topology, stamp = server.topology(), os.urandom(8).hex().encode()
    if topology.clustered:  # the new library would be of no use to this user, nor to older ones
        server.ask("CLUSTER", "GETKEYSINSLOT", 0, 0)
    processes = _processes(server, topology)
    own = topology.slots[topology.myself] if topology.clustered else 1
    slots = [slot for slot in range(HASH_SLOTS) if own >> slot & 1]
    # The swap takes 25 us a slot, and every rank that starts now would repeat it. That is all that
    # the turn saves, so the swap goes on without it if the key's slot is on its way elsewhere.
    turn = key_in_slot(min(slots, default=0), b"swap")
    with suppress(ConnectionError):
        while not server.ask("SET", turn, 1, "NX", "EX", TURN_S) and earlier_libraries(server):
            time.sleep(TURN_POLL_S)
    if earlier := earlier_libraries(server):
        # An error inside a transaction does not stop it, so the server must be serving now.
        server.ask("FCALL", earlier[0], 0, "check")
        if topology.clustered:
            _have_writes_accepted(server, earlier[0], slots)
        lists = [
            b" ".join(key_in_slot(slot, b"%b%d" % (stamp, n)) for slot in slots) for n in range(3)
        ]

        def show(function: bytes, keys: bytes) -> Command:
            return "FCALL", function, 0, "put", keys, stamp * len(slots), 0, "upgrade"

        showing = [show(earlier[0], lists[0])]
        for older in earlier[1:2]:  # only 0.2's and 0.3's can stand side by side
            ending = "FCALL", older, 0, "check", 0  # the clock stands still in a transaction
            showing += [show(older, lists[1]), ending, show(older, lists[2])]
        yielding: list[Command] = []
        if topology.clustered and earlier[0] in WITH_HANDOVER:
            every_slot = " ".join(map(str, range(HASH_SLOTS)))
            yielding = [("FCALL", earlier[0], 0, "yield", TOP_EPOCH, "upgrade", every_slot)]
        inheriting: list[Command] = []
        if not topology.clustered:
            showing_term, inheriting = _term(server, earlier[0], stamp)
            showing += showing_term
        elif earlier[0] in WITH_TERMS:
            inheriting = list(_removed_members(server, topology, earlier[0]))
        *_, results = server.ask_with_room(
            [
                ("MULTI",),
                *showing,
                *yielding,
                *[("FUNCTION", "DELETE", name) for name in earlier],
                ("FUNCTION", "LOAD", LIBRARY),
                ("FCALL", FUNCTION, 0, "inherit", stamp, *lists[: 3 if earlier[1:] else 1]),
                *inheriting,
                *[
                    ("FCALL", FUNCTION, 0, "witness", *words)
                    for words in _testimony(server, processes, earlier)
                ],
                *_retirements(server, earlier[0]),
                *_placeholders(server, earlier),
                ("EXEC",),
            ]
        )
        if topology.clustered:
            yielded = results[len(showing)] if yielding else None
            legacies = yielded[1] if isinstance(yielded, list) else []
            lines = b"\n".join(b"%d %b" % (slot, legacy) for slot, legacy in legacies)
            server.call("hold_on", lines, stamp)
    with suppress(ConnectionError):
        server.ask("DEL", turn)


def _term(server: "Server", library: bytes, stamp: bytes) -> tuple[list[Command], list[Command]]:
    """What to ask the old library and the new, so that plain keys count only if they are sound."""
    may_move, key = address_may_move(server), b"kvpact:{%b}" % stamp
    if library in WITH_TERMS:
        known = key
    else:
        known = b"doubted" if may_move and not _is_in_use(server, library) else b"sound"
    with server.redial() as again:  # the new term runs from this; the link's own may be long ago
        if again.process() != server.process():
            raise ServerError("another server has its address")
        dial = describe_dial(again, may_move)
    showing: list[Command] = [
        ("FCALL", library, 0, "dialled", *dial),
        ("FCALL", library, 0, "put", key, stamp, 0, "upgrade"),
    ]
    return showing * (known == key), [("FCALL", FUNCTION, 0, "inherit_term", *dial, stamp, known)]


def _is_in_use(server: "Server", library: bytes) -> bool:
    """Whether it has taken a write within a term. If not, its address may have been elsewhere."""
    if server.location.user:  # who should not have RANDOMKEY, and would fill the log of denials
        return False
    for _ in range(KEYS_SAMPLED):
        with suppress(ServerError):  # the key is of another kind, or the library keeps no times
            if generation := server.ask("HGET", server.ask("RANDOMKEY") or "", "generation"):
                idle_ms = server.ask("FCALL", library, 0, "idle", generation)
                if generation != b"upgrade" and 0 <= idle_ms < 1000 * TERM_S:
                    return True
    return False


def _removed_members(server: "Server", topology: Topology, library: bytes) -> Iterator[Command]:
    """Where they are, since they may still hold slots, and which of them have been displaced."""
    for name, address in server.ask("FCALL", library, 0, "holders"):
        if name.decode() not in topology.addresses:
            yield "FCALL", FUNCTION, 0, "inherit_holder", name, address
    for name, ago_ms in server.ask("FCALL", library, 0, "displaced"):
        if name.decode() not in topology.addresses:
            yield "FCALL", FUNCTION, 0, "witness", name, UNKNOWN_PROCESS, ago_ms


def _have_writes_accepted(server: "Server", library: bytes, slots: list[int]) -> None:
    """A library relabels a slot before it writes there, and only so many keys in one call. It would
    turn the transaction's other writes away, and their slots' labels would be lost."""
    for at in range(0, len(slots), SLOTS_A_TRIAL):
        keys = waiting = [key_in_slot(slot, TRIAL_STAMP) for slot in slots[at : at + SLOTS_A_TRIAL]]
        while waiting:
            words = b" ".join(waiting), TRIAL_STAMP * len(waiting), 0, "upgrade"
            answers = zip(waiting, server.ask("FCALL", library, 0, "put", *words), strict=False)
            waiting = [key for key, code in answers if code in NO_TIME]
        with suppress(ConnectionError):  # a slot has just left
            server.ask_all([("DEL", key, key + TRIAL_STAMP) for key in keys])


def _retirements(server: "Server", library: bytes) -> Iterator[Command]:
    """A server that has restarted has no marks for those that it was told of since."""
    try:
        (generations,) = server.ask("FCALL", library, 0, "retired", -1)[1:]
    except ConnectionError:  # before 0.5 there were only marks
        return
    for at in range(0, len(generations), GENERATIONS_A_CALL):
        yield "FCALL", FUNCTION, 0, "retire", "", *generations[at : at + GENERATIONS_A_CALL]


def _placeholders(server: "Server", libraries: list[bytes]) -> Iterator[Command]:
    """A replica that finds no library of its release's name tries to load one. It passes over the
    answer that the function exists, but a server that is full gives another."""
    if not server.info("memory")["maxmemory_policy"].startswith("allkeys"):
        for name in set(libraries) - {EARLIER_FUNCTIONS[-1]}:  # 0.3 would call one of 0.2's name
            yield "FUNCTION", "LOAD", "REPLACE", empty_library(name, name + b"_replaced")


def _processes(server: "Server", topology: Topology) -> dict[str, str]:
    """Of the other members, by name.

    The libraries cannot say which process they saw, only whether it was a given one. A member whose
    process is unknown thus counts as replaced, and is emptied. So all that may serve must answer.
    """
    processes = dict.fromkeys(topology.addresses.keys() - {topology.myself}, UNKNOWN_PROCESS)
    for name in processes.keys() - topology.idle:
        try:
            with ExitStack() as stack:
                processes[name] = server.meet(topology, name, MEMBER_TIMEOUT_S, stack)[0].process()
        except ServerError as error:
            if not topology.has_stopped(name, error.vacant):
                cause = f"its upgrade waits for {topology.addresses[name]}: {error}"
                raise ServerError(cause, error.final) from None
    return processes


def _testimony(
    server: "Server", processes: dict[str, str], libraries: list[bytes]
) -> Iterator[tuple[str, str, int]]:
    """For each other member: its name, its process, and how long ago another had that name."""
    for name, process in processes.items():
        ages_ms = [server.ask("FCALL", old, 0, "witness", name, process) for old in libraries]
        ago_ms = min((age_ms for age_ms in ages_ms if age_ms >= 0), default=-1)
        if process != UNKNOWN_PROCESS or ago_ms >= 0:
            yield name, process, ago_ms


def present_function(server: "Server") -> bytes | None:
    """That of whichever library it has, for a caller that must not swap it."""
    if server.ask("FUNCTION", "LIST", "LIBRARYNAME", FUNCTION):
        return FUNCTION
    return next(iter(earlier_libraries(server)), None)


def earlier_libraries(server: "Server") -> list[bytes]:
    """The latest first, which has inherited from the others. A placeholder is none."""
    lists = server.ask_all([("FUNCTION", "LIST", "LIBRARYNAME", n) for n in EARLIER_FUNCTIONS])
    return [
        name
        for name, found in zip(EARLIER_FUNCTIONS, lists, strict=True)
        if found and any(function[1] == name for function in found[0][5])
    ]
