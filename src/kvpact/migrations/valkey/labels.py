"""Opens what releases up to 0.7 stored on a Valkey server: their blocks and their retirements.

Their blocks are read where they lie, by `labels.lua`. But those releases hid a write that may have
been replaced by ending its *label*, and only their library's variables say which labels have ended.
So a server is *sifted* once, before any of its blocks is read: each that the earlier library hides
is deleted. The rest need no label from then on, and outlast what today's blocks outlast.

That library may not know, as when the server has since started from a file, or a hash slot is on
its way. A plain key may then have been replaced, so it is deleted too. A placed key was written
only once. It stays, unless a later write beside it has another label.
"""

import re
import time
from binascii import unhexlify
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, ExitStack, suppress
from functools import cache, partial
from hashlib import sha1
from importlib.resources import files
from typing import Any, NamedTuple, Protocol

from msgspec import MsgspecError, json
from valkey.crc import key_slot

from kvpact.notes import cache_path
from kvpact.protocol import codes
from kvpact.protocol.revocations import retirement

READER = files(__package__).joinpath("labels.lua").read_bytes()

# By release, the latest first. 0.1 had a script, which kept nothing from call to call.
_LIBRARIES = {
    7: b"kvpact_0a3e2ecdbf34",
    6: b"kvpact_af3fe30dc030",
    5: b"kvpact_2915002dbdd1",
    4: b"kvpact_276a0f653d23",
    3: b"kvpact_1a4d93356449",
    2: b"kvpact_d9457a2ce3ec",
}
_RETIRED, _SIFTED = b"kvpact_retired_", b"kvpact_sifted"  # libraries that are marks
_LABEL = 16  # characters
_WAIT_S, _POLL_S = 0.5, 0.02  # for another executor that sifts
_MEMBER_S = 0.25  # for another server of the cluster to answer
DENIED = "serves no block of kvpact 0.7 or earlier until the user has +scan and +pexpiretime"


class Server(Protocol):
    """Every method raises ConnectionError."""

    def ask(self, *words: bytes | str | int) -> Any: ...

    def call(self, *arguments: bytes | str | int) -> Any:
        """A request of today's library."""

    def has_library(self, name: bytes) -> bool: ...

    def load_mark(self, name: bytes) -> None: ...

    def process(self) -> str: ...

    def dial(self, address: str, timeout_s: float) -> AbstractContextManager["Server"]: ...


class _Block(NamedTuple):
    key: bytes
    state: bytes
    generation: bytes  # in hex
    expiry_ms: bytes  # a fixed time after it was stored

    @property
    def label(self) -> bytes:
        return self.state[:_LABEL]

    @property
    def is_plain(self) -> bool:
        return self.key.endswith(b"}")


class _Survey(NamedTuple):
    ended: set[bytes]  # the labels that a later write shows to have ended
    generations: set[bytes]


def marked_retirements(server: Server) -> list[bytes]:
    """As entries of the log."""
    libraries = server.ask("FUNCTION", "LIST", "LIBRARYNAME", _RETIRED + b"[0-9a-f]" * 32)
    return [retirement(unhexlify(fields[1].removeprefix(_RETIRED))) for fields in libraries]


def unmarked_retirements(server: Server, seeds: Sequence[str]) -> list[bytes]:
    """Those that only this machine has noted, or that the earlier library was merely told of."""
    generations: list[bytes] = []
    with suppress(OSError, MsgspecError):
        note = cache_path("retired-on-valkey", *seeds).read_bytes()
        generations += json.decode(note, type=list[bytes])
    if (release := max(_releases(server), default=0)) >= 5:
        generations += _ask(server, release, "retired", -1)[1]
    return [retirement(generation) for generation in generations]


def open_blocks(server: Server, clustered: bool, others: Mapping[str, str]) -> str:
    """Returns once they are served, or else with advice for the operator. `others` has the address
    of each of the cluster's other primaries, by name."""
    until_s = time.monotonic() + _WAIT_S
    while (turn := server.call("ask_to_sift")) == b"wait":
        if time.monotonic() > until_s:
            raise ConnectionError("it is still opening what an earlier release stored")
        time.sleep(_POLL_S)
    if turn == b"done":
        return ""
    outcome = "failed"
    try:
        if not server.has_library(_SIFTED):
            if turn == b"denied":
                return DENIED
            _sift(server, clustered, others)
            with suppress(ConnectionError):  # it is full, and is sifted again after a restart
                server.load_mark(_SIFTED)
        outcome = "done"
    finally:
        server.call("end_sifting", outcome)
    return ""


def _sift(server: Server, clustered: bool, others: Mapping[str, str]) -> None:
    survey = cache(partial(_survey, server, clustered))  # a second scan, so only if it is needed
    # Only the libraries of 0.2 and 0.3 can stand side by side, and each may know of an end.
    releases = [each for each in _releases(server) if _can_tell(server, each, survey)]
    if clustered and (latest := max(_releases(server), default=0)) >= 5:
        releases = [latest] if _fetch_labels(server, latest, others) else releases
    # In a cluster, one that has been emptied answers as if all its hash slots were on their way.
    is_emptied = clustered and any(n >= 5 and not _ask(server, n, "wanted")[0] for n in releases)
    label_of_0_1 = _label_of_0_1(server, clustered)

    def counts(block: _Block, *answers: int) -> bool:
        if is_emptied or codes.ABSENT in answers:
            return False
        if set(answers) == {codes.HIT} or (not answers and block.label == label_of_0_1):
            return True
        return not block.is_plain and block.label not in survey().ended

    for blocks in _pages(server):
        keys = b" ".join(block.key for block in blocks)
        answers = [_ask(server, release, "get", keys, "") for release in releases]
        hidden = [each[0] for each in zip(blocks, *answers, strict=False) if not counts(*each)]
        if hidden:
            server.call("delete_earlier", b" ".join(b"%b %b" % block[:2] for block in hidden))


def _fetch_labels(server: Server, release: int, others: Mapping[str, str]) -> bool:
    """A hash slot's label stays with its last server until an old replica brings it. Do that, as
    such a replica would, and return whether any came."""
    try:
        wanted = _ask(server, release, "wanted")[2:]
    except ConnectionError as error:
        if "REFUSED" not in str(error):
            raise
        return False
    any_came = False
    with ExitStack() as stack:
        members = {}
        for name, address in others.items() if wanted else ():
            with suppress(ConnectionError):
                members[name] = stack.enter_context(server.dial(address, _MEMBER_S))
        for ticket, slots in wanted:
            lines = _yielded(server, members, release, ticket, slots)
            any_came = any_came or bool(lines)
            while lines:
                del lines[: _ask(server, release, "take", ticket, b"\n".join(lines))]
    return any_came


def _yielded(
    taker: Server, members: Mapping[str, Server], release: int, ticket: bytes, slots: list[int]
) -> list[bytes]:
    """A line for each slot of which exactly one member has a label: of two, either may be stale."""
    labels: dict[int, list[bytes]] = {}
    for name, member in members.items():
        with suppress(ConnectionError):
            # With the lowest epoch, a member keeps any slot that it believes to be its own.
            given = _ask(member, release, "yield", -1, ticket, " ".join(map(str, slots)))[1]
            # If another process has stood in for it, its labels may be those of replaced writes.
            witnesses = [each for each in (taker, *members.values()) if given and each != member]
            if all(
                _ask(each, release, "witness", name, member.process()) < 0 for each in witnesses
            ):
                for slot, label in given:
                    labels.setdefault(slot, []).append(label)
    return [b"%d %b" % (slot, found[0]) for slot, found in labels.items() if len(found) == 1]


def _survey(server: Server, clustered: bool) -> _Survey:
    """One label counts at a time for the placed keys of a hash slot, or of a lone server."""
    latest_ms: dict[int, dict[bytes, int]] = {}
    generations = set()
    for blocks in _pages(server):
        generations |= {block.generation for block in blocks}
        for block in (each for each in blocks if not each.is_plain):
            beside = latest_ms.setdefault(key_slot(block.key) if clustered else 0, {})
            beside[block.label] = max(beside.get(block.label, 0), int(block.expiry_ms))
    in_order = (sorted(beside, key=beside.__getitem__) for beside in latest_ms.values())
    ended = {label for labels in in_order for label in labels[:-1]}
    return _Survey(ended, set(map(unhexlify, generations)))


def _label_of_0_1(server: Server, clustered: bool) -> bytes:
    """Its script worked that out at each call."""
    facts = server.ask("INFO", "replication", "commandstats")
    name = _first(rb"master_replid:(\w+)", facts)
    if clustered:
        epoch = _first(rb"cluster_my_epoch:(\d+)", server.ask("CLUSTER", "INFO"))
        added = (_first(rb"\|addslots%b:calls=(\d+)" % end, facts) for end in (b"", b"range"))
        name += b" ".join([epoch, *added])
    return sha1(name, usedforsecurity=False).hexdigest().encode()[:_LABEL]


def _first(pattern: bytes, text: bytes) -> bytes:
    return found[1] if (found := re.search(pattern, text)) else b""


def _pages(server: Server) -> Iterator[list[_Block]]:
    cursor = b"0"
    while True:
        cursor, lines = server.call("earlier_blocks", cursor)
        if lines:
            yield [_Block(*line.split()) for line in lines.splitlines()]
        if cursor == b"0":
            return


def _can_tell(server: Server, release: int, survey: Callable[[], _Survey]) -> bool:
    """Whether a replica has used its library since that was loaded, and it still serves."""
    has_run = release >= 5 and _ask(server, release, "retired", -1)[0] >= 0
    if not (has_run or any(_ask(server, release, "idle", g) >= 0 for g in survey().generations)):
        return False
    try:
        _ask(server, release, "check")
    except ConnectionError as error:
        if "REFUSED" not in str(error):  # as it does once the server has a replica
            raise
        return False
    return True


def _releases(server: Server) -> list[int]:
    """Whose libraries the server has. One that was swapped out may have left an empty one."""
    libraries = server.ask("FUNCTION", "LIST", "LIBRARYNAME", b"kvpact_" + b"?" * 12)
    names = {fields[1] for fields in libraries if any(fields[1] in each for each in fields[5])}
    return [release for release, name in _LIBRARIES.items() if name in names]


def _ask(server: Server, release: int, *arguments: bytes | str | int) -> Any:
    return server.ask("FCALL", _LIBRARIES[release], 0, *arguments)
