"""Opens what releases up to 0.7 stored on a Valkey server: their blocks and their retirements.

Their blocks are read where they lie, by `labels.lua`. But those releases hid a write that may have
been replaced by ending its *label*, and only their library's variables say which labels have ended.
So a server is *sifted* once, before any of its blocks is read: each that the earlier library hides
is deleted. The rest need no label from then on, and outlast what today's blocks outlast.

That library may not know, as when the server has since started from a file. A plain key may then
have been replaced, so it is deleted too. A placed key was written only once. It stays, unless a
later write beside it has another label.

In a cluster, an abandoned move leaves keys on a server that can neither show nor delete them, and a
later move brings them into service. So plain keys that count are marked, and an entry of the log
hides the unmarked ones of each hash slot that a sifter could not read.
"""

import re
import time
from binascii import unhexlify
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, ExitStack, suppress
from functools import cache, partial
from hashlib import sha1
from importlib.resources import files
from typing import Any, NamedTuple, Protocol

from msgspec import MsgspecError, json
from valkey.crc import key_slot

from kvpact.notes import cache_path
from kvpact.protocol import codes
from kvpact.protocol.revocations import ENTRY, retirement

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
_SLOTS_ENTERED = b"kvpact_slots_entered"  # a mark too: releases 0.8 to 0.11 made no such entries
_UNREAD_SLOT = 41  # a kind of entry. It has no subject, and the number is the hash slot
_TICKET = b"sifter"  # a server repeats a label to the ticket that got it, so all sifters use one
_ELSEWHERE = codes.NODE_UNHEALTHY  # an earlier library does not serve the block's hash slot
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


class Cluster(NamedTuple):
    myself: str  # the server's name
    others: Mapping[str, str]  # the address of each other primary, by name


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


def open_blocks(
    server: Server, cluster: Cluster | None, enter: Callable[[list[bytes]], None]
) -> str:
    """Returns once they are served, or else with advice for the operator. `enter` adds to the
    server's log."""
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
            with ExitStack() as stack:
                _conclude(server, _sift(server, cluster, stack), enter)
        elif cluster and turn != b"denied" and _may_lack_entries(server):
            unread: set[int] = set()
            deque(_pages(server, True, unread), maxlen=0)
            _conclude(server, unread, enter)
        outcome = "done"
    finally:
        server.call("end_sifting", outcome)
    return ""


def _may_lack_entries(server: Server) -> bool:
    """The library of 0.7 or earlier spares all other servers the scan."""
    return bool(_releases(server)) and not server.has_library(_SLOTS_ENTERED)


def _conclude(server: Server, unread: set[int], enter: Callable[[list[bytes]], None]) -> None:
    enter([ENTRY.pack(_UNREAD_SLOT, b"", slot) for slot in sorted(unread)])
    with suppress(ConnectionError):  # it is full, and is scanned again after a restart
        server.load_mark(_SIFTED)
        if _releases(server):
            server.load_mark(_SLOTS_ENTERED)


def _sift(server: Server, cluster: Cluster | None, stack: ExitStack) -> set[int]:
    """Returns the hash slots in which it has plain keys that it does not show."""
    clustered, latest = cluster is not None, max(_releases(server), default=0)
    survey = cache(partial(_survey, server, clustered))  # a second scan, so only if it is needed
    members = cache(partial(_dial_all, server, cluster.others if cluster else {}, stack))
    # Only the libraries of 0.2 and 0.3 can stand side by side, and each may know of an end.
    releases = [each for each in _releases(server) if _can_tell(server, each, survey)]
    if clustered and latest >= 5 and _fetch_labels(server, latest, members):
        releases = [latest]
    # In a cluster, one that has been emptied answers as if all its hash slots were on their way.
    is_emptied = clustered and any(n >= 5 and not _ask(server, n, "wanted")[0] for n in releases)
    label_of_0_1 = _label_of_0_1(server, clustered)
    # By hash slot that is on its way: its label, and the words of the verdicts that it has put off.
    legacies: dict[int, list[bytes]] = {}

    def fetch_legacies(cluster: Cluster, blocks: Iterable[_Block]) -> None:
        """The library says nothing of such a slot's keys, but its last server still has the label,
        and every key that bears that is current."""
        if slots := {key_slot(each.key) for each in blocks if each.is_plain} - legacies.keys():
            everyone = {**members(), cluster.myself: server}
            lines = map(bytes.split, _yielded(server, everyone, latest, _TICKET, sorted(slots)))
            legacies.update({slot: [] for slot in slots} | {int(s): words for s, *words in lines})

    def counts(block: _Block, *answers: int) -> bool:
        if is_emptied or codes.ABSENT in answers:
            return False
        if set(answers) == {codes.HIT} or (not answers and block.label == label_of_0_1):
            return True
        if not block.is_plain:
            return block.label not in survey().ended
        words = legacies.get(key_slot(block.key), [])
        return words[:1] == [block.label] and block.key not in words

    unread: set[int] = set()
    for blocks in _pages(server, clustered, unread):
        keys = b" ".join(block.key for block in blocks)
        answers = [_ask(server, release, "get", keys, "") for release in releases]
        judged = list(zip(blocks, *answers, strict=False))
        if cluster and releases == [latest] and latest >= 5:
            fetch_legacies(cluster, [block for block, code in judged if code == _ELSEWHERE])
        kept = {each[0] for each in judged if counts(*each)}
        hidden = [block for block in blocks if block not in kept]
        marked = [block for block in kept if clustered and block.is_plain]
        for request, some in ("delete_earlier", hidden), ("keep_earlier", marked):
            if some:
                _call(server, clustered, request, b" ".join(b"%b %b" % each[:2] for each in some))
    return unread


def _call(server: Server, clustered: bool, *arguments: bytes | str) -> Any:
    """A server shows the keys of a hash slot that is arriving only to those who ask. Those count as
    unread if the user may not."""
    if clustered:
        with suppress(ConnectionError):
            server.ask("ASKING")
    return server.call(*arguments)


def _dial_all(server: Server, addresses: Mapping[str, str], stack: ExitStack) -> dict[str, Server]:
    members = {}
    for name, address in addresses.items():
        with suppress(ConnectionError):
            members[name] = stack.enter_context(server.dial(address, _MEMBER_S))
    return members


def _fetch_labels(
    server: Server, release: int, members: Callable[[], Mapping[str, Server]]
) -> bool:
    """A hash slot's label stays with its last server until an old replica brings it. Do that, as
    such a replica would, and return whether any came."""
    try:
        wanted = _ask(server, release, "wanted")[2:]
    except ConnectionError as error:
        if "REFUSED" not in str(error):
            raise
        return False
    any_came = False
    for ticket, slots in wanted:
        lines = _yielded(server, members(), release, ticket, slots)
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
    for blocks in _pages(server, clustered, set()):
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


def _pages(server: Server, clustered: bool, unread: set[int]) -> Iterator[list[_Block]]:
    """It adds to `unread`, as `_sift` returns that."""
    cursor = b"0"
    while True:
        cursor, lines, slots = _call(server, clustered, "earlier_blocks", cursor)
        unread.update(slots)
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
