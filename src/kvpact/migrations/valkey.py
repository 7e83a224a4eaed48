"""Opens what releases up to 0.7 stored on a Valkey server: their blocks and their retirements.

Their blocks are read where they lie, by `valkey.lua`. But those releases hid a write that may have
been replaced by ending its *label*, and only their library's variables say which labels have ended.
So a server is *sifted* once, before any of its blocks is read: each that the earlier library hides
is deleted. The rest need no label from then on, and outlast what today's blocks outlast.

That library may know nothing, as when it has not run since the server started from a file. A block
then counts as hidden if a later write beside it has another label.
"""

import time
from binascii import unhexlify
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import cache, partial
from importlib.resources import files
from typing import Any, NamedTuple, Protocol

from msgspec import MsgspecError, json
from valkey.crc import key_slot

from kvpact.notes import cache_path
from kvpact.protocol import codes
from kvpact.protocol.revocations import retirement

READER = files(__package__).joinpath("valkey.lua").read_bytes()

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
_TERM_MS, _NEWCOMER_MS = 10_800, 12_140  # of 0.6 and 0.7
_WAIT_S, _POLL_S = 0.5, 0.02  # for another executor that sifts
DENIED = "serves no block of kvpact 0.7 or earlier until the user has +scan and +pexpiretime"


class Server(Protocol):
    """Every method raises ConnectionError."""

    def ask(self, *words: bytes | str | int) -> Any: ...

    def call(self, *arguments: bytes | str | int) -> Any:
        """A request of today's library."""

    def has_library(self, name: bytes) -> bool: ...

    def load_mark(self, name: bytes) -> None: ...


class _Block(NamedTuple):
    key: bytes
    state: bytes
    generation: bytes  # in hex
    expiry_ms: bytes  # a fixed time after it was stored


class _Survey(NamedTuple):
    ended: set[tuple[bytes, bool]]  # the labels that a later write shows to have ended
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
    if (release := _latest_release(server)) >= 5:
        generations += _ask(server, release, "retired", -1)[1]
    return [retirement(generation) for generation in generations]


def open_blocks(server: Server, clustered: bool) -> str:
    """Returns once they are served, or else with advice for the operator."""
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
            _sift(server, clustered)
            with suppress(ConnectionError):  # it is full, and is sifted again after a restart
                server.load_mark(_SIFTED)
        outcome = "done"
    finally:
        server.call("end_sifting", outcome)
    return ""


def _sift(server: Server, clustered: bool) -> None:
    survey = cache(partial(_survey, server, clustered))  # a second scan, so only if it is needed
    if not _has_run(server, release := _latest_release(server), survey):
        release = 0
    # Behind a name or a proxy, the next call would end the plain keys' label merely because no
    # replica of that release has called for a while. A dial that is dated 0 renews nothing.
    has_terms = release >= 6 and not clustered
    try:
        if has_terms:
            _ask(server, release, "dialled", 0, "own", 1 << 50, _NEWCOMER_MS)
        elif release:
            _ask(server, release, "check")
    except ConnectionError as error:
        if "REFUSED" not in str(error):  # as it does once the server has a replica
            raise
        release, has_terms = 0, False
    # It answers as for a slot on its way, too, if it has been emptied and has taken none since.
    is_emptied = release >= 5 and clustered and not _ask(server, release, "wanted")[0]
    for blocks in _pages(server) if release or survey().ended else ():
        keys = b" ".join(block.key for block in blocks)
        answers = _ask(server, release, "get", keys, "") if release else bytes(len(blocks))
        hidden = [
            b"%b %b" % (block.key, block.state)
            for block, code in zip(blocks, answers, strict=False)
            if code != codes.HIT
            and (code == codes.ABSENT or is_emptied or _label(block, clustered) in survey().ended)
        ]
        if hidden:
            server.call("delete_earlier", b" ".join(hidden))
    if has_terms:
        _ask(server, release, "dialled", 0, "own", _TERM_MS, _NEWCOMER_MS)


def _survey(server: Server, clustered: bool) -> _Survey:
    """One label counts at a time in each hash slot. A lone server has one for its plain keys, and
    one for the placed."""
    latest_ms: dict[int, dict[tuple[bytes, bool], int]] = {}
    generations = set()
    for blocks in _pages(server):
        for block in blocks:
            label = _label(block, clustered)
            beside = latest_ms.setdefault(key_slot(block.key) if clustered else label[1], {})
            beside[label] = max(beside.get(label, 0), int(block.expiry_ms))
            generations.add(block.generation)
    ended = {
        label
        for beside in latest_ms.values()
        for label in sorted(beside, key=beside.__getitem__)[:-1]
    }
    return _Survey(ended, set(map(unhexlify, generations)))


def _label(block: _Block, clustered: bool) -> tuple[bytes, bool]:
    """With whether it is that of a lone server's plain keys."""
    return block.state[:_LABEL], not clustered and block.key.endswith(b"}")


def _pages(server: Server) -> Iterator[list[_Block]]:
    cursor = b"0"
    while True:
        cursor, lines = server.call("earlier_blocks", cursor)
        if lines:
            yield [_Block(*line.split()) for line in lines.splitlines()]
        if cursor == b"0":
            return


def _has_run(server: Server, release: int, survey: Callable[[], _Survey]) -> bool:
    """Whether a replica has used that library since it was loaded. Asking leaves no such sign."""
    if release >= 5 and _ask(server, release, "retired", -1)[0] >= 0:
        return True
    generations = survey().generations if release else ()
    return any(_ask(server, release, "idle", each) >= 0 for each in generations)


def _latest_release(server: Server) -> int:
    """Of the libraries on the server, or 0. One that was swapped out may have left an empty one."""
    libraries = server.ask("FUNCTION", "LIST", "LIBRARYNAME", b"kvpact_" + b"?" * 12)
    names = {fields[1] for fields in libraries if any(fields[1] in each for each in fields[5])}
    return next((release for release, name in _LIBRARIES.items() if name in names), 0)


def _ask(server: Server, release: int, *arguments: bytes | str | int) -> Any:
    return server.ask("FCALL", _LIBRARIES[release], 0, *arguments)
