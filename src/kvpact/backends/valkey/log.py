"""Saves a server's log of revocations, and reads it back. `log.lua` has the copy that is in force.

A key could be evicted, or leave with its hash slot. So entries are saved as the text of function
libraries, which are in every file that has the server's blocks, and on every replica.

Small ones are merged. A library is deleted only once another has all its entries, so no file and no
reader ever lacks one, however many executors merge at once.
"""

from binascii import hexlify, unhexlify
from collections.abc import Iterable, Sequence
from contextlib import suppress
from itertools import chain

from kvpact.backends.valkey.errors import FULL, ServerError
from kvpact.backends.valkey.library import FUNCTION
from kvpact.backends.valkey.server import Server
from kvpact.keys.identity import digest
from kvpact.migrations.valkey import labels
from kvpact.protocol.revocations import PAGE_ENTRIES, split_entries

_SAVED = b"kvpact_log_"
_MOST_BY_NAME = 256  # to list one library, Valkey goes through all
_HAS_LOG = b"function requests.revoke("  # as every library since release 0.8 has


def with_sums(entries: Sequence[bytes]) -> bytes:
    """As the library takes them. It has no BLAKE2b of its own."""
    return hexlify(b"".join([entry + digest(entry) for entry in entries]))


def bring(server: Server, entries: Sequence[bytes], *manner: str) -> None:
    """Puts them in force."""
    for at in range(0, len(entries), PAGE_ENTRIES):
        server.call("revoke", with_sums(entries[at : at + PAGE_ENTRIES]), *manner)


def add(server: Server, entries: Sequence[bytes]) -> None:
    """Puts them in force, and saves them as soon as the server has room."""
    if entries:
        bring(server, entries)
        catch_up(server)


def save(server: Server) -> None:
    """All entries that are in force."""
    while page := server.call("unsaved"):
        _load(server, entries := split_entries(unhexlify(page)))
        _bring_saved(server, entries)
    _merge(server)


def _load(server: Server, entries: list[bytes]) -> bytes:
    """Returns the name of their library."""
    text = hexlify(b"".join(entries))
    server.load_mark(name := _SAVED + hexlify(digest(text)), text)
    server.call("saved_as", name, len(entries))
    return name


def _bring_saved(server: Server, entries: list[bytes]) -> None:
    """Each release's library has its own copy of the log, and all get them."""
    libraries = [*other_libraries(server), FUNCTION]
    for at in range(0, len(entries), PAGE_ENTRIES):
        page = with_sums(entries[at : at + PAGE_ENTRIES])
        server.ask_all([("FCALL", library, 0, "revoke", page, "saved") for library in libraries])


def _merge(server: Server) -> None:
    if not ((names := server.call("to_merge")) and _may_delete(server)):
        return
    with suppress(ServerError):  # the server is full, or another executor was first
        small = _libraries(server, *names)
        small.pop(_load(server, sorted(set(_entries_in(small.values())))), None)
        server.ask_all([("FUNCTION", "DELETE", name) for name in small])
        server.call("saved_as", *chain(*[(name, b"") for name in small]))


def _may_delete(server: Server) -> bool:
    try:
        server.ask("FUNCTION", "DELETE", _SAVED)  # which no library is called
    except ServerError as error:
        return not error.final
    return True


def other_libraries(server: Server) -> list[bytes]:
    """The names of other releases' libraries that have a log."""
    libraries = _libraries(server, b"kvpact_" + b"[0-9a-f]" * 12)
    return [name for name, code in libraries.items() if name != FUNCTION and _HAS_LOG in code]


def _libraries(server: Server, *patterns: bytes) -> dict[bytes, bytes]:
    """Their code, by name."""
    listing = "FUNCTION", "LIST", "WITHCODE", "LIBRARYNAME"
    listed = chain(*server.ask_all([(*listing, pattern) for pattern in patterns]))
    fields = [dict(zip(each[::2], each[1::2], strict=True)) for each in listed]
    return {each[b"library_name"]: each[b"library_code"] for each in fields}


def catch_up(server: Server) -> None:
    """Puts in force what has been saved, as by an earlier process or a former primary, and saves
    what is in force."""
    read_at, state, unsaved = server.call("log_state")
    if read_at != state:
        _read_new_libraries(server)
        bring(server, labels.marked_retirements(server))
        _, _, unsaved = server.call("log_state", state)
        _merge(server)
    try:
        if unsaved:
            save(server)
    except ServerError as error:
        if str(error) != FULL:  # a full server goes on serving, and this is tried again
            raise


def _read_new_libraries(server: Server) -> None:
    listed = server.ask("FUNCTION", "LIST", "LIBRARYNAME", _SAVED + b"*")
    if not (names := server.call("unread", *[fields[1] for fields in listed])):
        return
    found = _libraries(server, *names) if len(names) <= _MOST_BY_NAME else {}
    if len(found) < len(names):  # also if one has just been merged into another
        found = _libraries(server, _SAVED + b"*")
    entries = {name: _entries_in([code]) for name, code in found.items()}
    _bring_saved(server, [*chain(*entries.values())])
    server.call("saved_as", *chain(*[(name, b"%d" % len(own)) for name, own in entries.items()]))


def saved(server: Server) -> list[bytes]:
    return _entries_in(_libraries(server, _SAVED + b"*").values())


def _entries_in(codes: Iterable[bytes]) -> list[bytes]:
    try:
        return split_entries(unhexlify(b"".join(code.rpartition(b" ")[2] for code in codes)))
    except ValueError:
        cause = f"a function library named {_SAVED.decode()}* is damaged; restore or delete it"
        raise ServerError(cause, final=True) from None
