"""Saves a server's log of revocations, and reads it back. `log.lua` has the copy that is in force.

A key could be evicted, or leave with its hash slot. So entries are saved as the text of function
libraries, which are in every file that has the server's blocks, and on every replica.
"""

from binascii import hexlify, unhexlify
from collections.abc import Sequence

from kvpact.backends.valkey.errors import FULL, ServerError
from kvpact.backends.valkey.library import FUNCTION
from kvpact.backends.valkey.server import Server
from kvpact.keys.identity import digest
from kvpact.migrations import valkey as earlier
from kvpact.protocol.revocations import PAGE_ENTRIES, Log, split_entries, upgrade_to
from kvpact.protocol.version import NAMES_LEVEL

UPGRADED = upgrade_to(NAMES_LEVEL)  # `kvpact upgrade` has said that no replica of 0.10 is left
_SAVED = b"kvpact_log_"
_MORE_LOOKS = 8  # a library that is just being saved seems foreign for a moment
_HAS_LOG = b"function requests.revoke("  # as every library since release 0.8 has


def with_sums(entries: Sequence[bytes]) -> bytes:
    """As the library takes them. It has no BLAKE2b of its own."""
    return hexlify(b"".join([entry + Log([entry]).sum for entry in entries]))


def bring(server: Server, entries: Sequence[bytes], *manner: str) -> None:
    """Puts them in force."""
    for at in range(0, len(entries), PAGE_ENTRIES):
        server.call("revoke", with_sums(entries[at : at + PAGE_ENTRIES]), *manner)


def save(server: Server) -> None:
    """All entries that are in force. Each release's library has its own copy of the log, and all
    get them now."""
    while page := server.call("unsaved"):
        server.load_mark(name := _SAVED + hexlify(digest(page)), page)
        server.call("saved_as", name)
        entries = split_entries(unhexlify(page))
        for library in other_libraries(server):
            server.ask("FCALL", library, 0, "revoke", with_sums(entries), "saved")
        bring(server, entries, "saved")


def other_libraries(server: Server) -> list[bytes]:
    """The names of other releases' libraries that have a log."""
    libraries = _libraries(server, b"kvpact_" + b"[0-9a-f]" * 12)
    return [name for name, code in libraries.items() if name != FUNCTION and _HAS_LOG in code]


def _libraries(server: Server, pattern: bytes) -> dict[bytes, bytes]:
    """Their code, by name."""
    listed = server.ask("FUNCTION", "LIST", "LIBRARYNAME", pattern, "WITHCODE")
    fields = [dict(zip(each[::2], each[1::2], strict=True)) for each in listed]
    return {each[b"library_name"]: each[b"library_code"] for each in fields}


def catch_up(server: Server) -> None:
    """Puts in force what has been saved, as by an earlier process or a former primary, and saves
    what is in force."""
    libraries_read, libraries, unsaved = server.call("log_state")
    for _ in range(_MORE_LOOKS if libraries_read != libraries else 0):
        libraries = min(libraries, server.call("log_state")[1], key=int)
    if libraries_read != libraries:
        bring(server, saved(server), "saved")
        bring(server, earlier.marked_retirements(server))
        _, _, unsaved = server.call("log_state", libraries)
    try:
        if unsaved:
            save(server)
    except ServerError as error:
        if str(error) != FULL:  # a full server goes on serving, and this is tried again
            raise


def saved(server: Server) -> list[bytes]:
    codes = _libraries(server, _SAVED + b"*").values()
    try:
        return split_entries(unhexlify(b"".join(code.rpartition(b" ")[2] for code in codes)))
    except ValueError:
        cause = f"a function library named {_SAVED.decode()}* is damaged; restore or delete it"
        raise ServerError(cause, final=True) from None
