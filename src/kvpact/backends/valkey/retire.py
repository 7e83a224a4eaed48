"""Retiring a generation or erasing a tenant: refuse it first, then delete what it left."""

import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from typing import TypeVar

from kvpact.backends.valkey import log
from kvpact.backends.valkey.errors import FULL, ServerError
from kvpact.backends.valkey.keys import HASH_SLOTS, KEY_PATTERN
from kvpact.backends.valkey.lasting import make_lasting
from kvpact.backends.valkey.library import FUNCTION
from kvpact.backends.valkey.location import ValkeyLocation
from kvpact.backends.valkey.server import Command, Server
from kvpact.backends.valkey.slices import STAGING_LIFE_S
from kvpact.keys.identity import generation_id
from kvpact.protocol.revocations import Log, erasure, retirement, upgrade_to
from kvpact.protocol.version import LEVEL, TERMS_LEVEL
from kvpact.timing import BAN_WAIT_S

KEYS_A_SCAN = 500
MOST_PASSES = 8
# Deletes the writes whose field ARGV[5] is ARGV[6], alone or followed by an era before ARGV[7].
# Answers the next cursor, how many keys it deleted, and how many it could not read.
_SWEEP = """#!lua flags=allow-oom,allow-cross-slot-keys
local found = redis.call('SCAN', ARGV[1], 'MATCH', ARGV[2], 'COUNT', ARGV[3], 'TYPE', 'hash')
local deleted, unread = 0, 0
for _, key in ipairs(found[2]) do
  local fields = redis.pcall('HMGET', key, ARGV[5], 'generation')
  local value = fields[1]
  if fields.err then
    if not string.find(fields.err, 'non local key') then return fields end
    unread = unread + 1
  elseif not fields[2] then -- it is incomplete, and a sender may have died before it gave it a life
    redis.call('EXPIRE', key, ARGV[4], 'NX')
  end
  if value and string.sub(value, 1, #ARGV[6]) == ARGV[6] then
    local era = tonumber(string.sub(value, #ARGV[6] + 1))
    if not era or era < tonumber(ARGV[7]) then deleted = deleted + redis.call('UNLINK', key) end
  end
end
return {found[1], deleted, unread}"""

Outcome = TypeVar("Outcome")
_Writes = tuple[bytes, bytes, int]
"""The last arguments of a sweep."""


def retire(location: ValkeyLocation, generation: str) -> list[ConnectionError | None]:
    """The outcome on each server."""
    name = generation_id(generation)
    return _revoke(location, retirement(name), (b"generation", name, 0))


def erase(location: ValkeyLocation, tenant: bytes, era: int) -> list[ConnectionError | None]:
    """The outcome on each server. `era` is the one that begins."""
    writes = b"tenancy", tenant.hex().encode(), era
    return _revoke(location, erasure(tenant, era), writes)


def finish_upgrade(location: ValkeyLocation) -> list[ConnectionError | None]:
    """The outcome on each server."""
    # Release 0.11 knows only the entries of the levels up to its own.
    entries = [upgrade_to(level) for level in range(TERMS_LEVEL, LEVEL + 1)]
    return _on_each_server(location, lambda each: _refuse(each, *entries))


def latest_era(location: ValkeyLocation, tenant: bytes) -> tuple[int, list[ConnectionError]]:
    """That any server in reach knows, and why the others have not told theirs."""
    outcomes = _on_each_server(location, partial(_era, tenant))
    untold = [error for error in outcomes if isinstance(error, ConnectionError)]
    return max((era for era in outcomes if isinstance(era, int)), default=0), untold


def idle_times(location: ValkeyLocation, generation: str) -> list[ConnectionError | float | None]:
    """For each server, the seconds since the generation was offloaded there, or None if never."""
    return _on_each_server(location, partial(_idle_s, generation_id(generation)))


def _on_each_server(
    location: ValkeyLocation, act: Callable[[Server], Outcome]
) -> list[ConnectionError | Outcome]:
    outcomes: list[ConnectionError | Outcome] = []
    members, unseen = _members(location)
    if unseen:
        outcomes.append(
            ConnectionError(f"the owners of {unseen} hash slots, which no server names")
        )
    for name, addresses in members.items():
        try:
            with _reach(location, name, addresses) as server:
                outcomes.append(act(server))
        except ServerError as error:
            outcomes.append(ConnectionError(f"{addresses[0]}: {error}"))
    return outcomes


def _reach(location: ValkeyLocation, name: str, addresses: list[str]) -> Server:
    """An address may have gone to another member, or lead to any of them."""
    cause = ServerError("another server answers there")
    for address in dict.fromkeys(addresses):
        try:
            with ExitStack() as stack:
                server = stack.enter_context(Server(location, address))
                if server.topology().myself == name:
                    stack.pop_all()
                    return server
        except ServerError as error:
            cause = error
    raise cause


def _era(tenant: bytes, server: Server) -> int:
    in_force = int(server.call("era", tenant.hex())) if server.has_library(FUNCTION) else 0
    return max(in_force, *Log(log.saved(server)).live_eras(tenant))


def _idle_s(generation: bytes, server: Server) -> float | None:
    libraries = log.other_libraries(server) + [FUNCTION] * server.has_library(FUNCTION)
    idle_ms = [int(server.ask("FCALL", name, 0, "idle", generation)) for name in libraries]
    return min((each / 1000 for each in idle_ms if each >= 0), default=None)


def _members(location: ValkeyLocation) -> tuple[dict[str, list[str]], int]:
    """The addresses of every primary that any seed knows, and how many hash slots none of them has.
    One seed may have come back blank, and a member with no slots may be given some later."""
    members, slots = defaultdict[str, list[str]](list), set[int]()
    cause = "no server of the store is a primary"
    for seed in location.seeds:
        try:
            with Server(location, seed) as server:
                topology = server.topology()
        except ServerError as error:
            cause = f"could not reach {seed}: {error}"
        else:
            for name, address in [*topology.addresses.items(), (topology.myself, seed)]:
                if name not in topology.idle:
                    members[name].append(address)
            slots.update(*(range(first, last + 1) for first, last, _ in topology.ranges))
    if not members:
        raise ConnectionError(cause)
    return members, HASH_SLOTS - len(slots)


def _revoke(
    location: ValkeyLocation, entry: bytes, writes: _Writes
) -> list[ConnectionError | None]:
    """A scan misses a key that is renamed meanwhile, or moves to a server that it has left. So all
    servers are swept until two passes in a row have found nothing."""
    for _ in range(MOST_PASSES):
        deleted = _on_each_server(location, partial(_refuse_and_sweep, entry, writes))
        if not any(isinstance(count, int) and count for count in deleted):
            break
    outcomes = _on_each_server(location, partial(_confirm, entry, writes))
    if not any(outcomes):
        time.sleep(BAN_WAIT_S)
    return outcomes


def _refuse_and_sweep(entry: bytes, writes: _Writes, server: Server) -> int:
    try:
        _refuse(server, entry)
    except ServerError as error:
        if str(error) != FULL:
            raise
        _sweep(server, writes)  # to make room
        _refuse(server, entry)
    return _sweep(server, writes)


def _confirm(entry: bytes, writes: _Writes, server: Server) -> None:
    if _refuse_and_sweep(entry, writes, server):
        raise ServerError("such blocks still arrive there; run the command again")
    make_lasting(server)


def _refuse(server: Server, *entries: bytes) -> None:
    server.load_library()
    log.bring(server, entries)
    log.save(server)


def _sweep(server: Server, writes: _Writes) -> int:
    """Returns how many keys it has deleted."""
    with suppress(ServerError):  # if an ACL refuses it, the sweep counts as a use of every key
        server.ask("CLIENT", "NO-TOUCH", "ON")
    deleted, unread = _scan(server, writes, [])
    if unread:  # a server shows the keys of a hash slot that is arriving only to those who ask
        more, unread = _scan(server, writes, [("ASKING",)])
        deleted += more
    if unread:
        raise ServerError(
            f"{unread} of its keys are in another server's hash slots, and cannot be deleted; "
            "run `valkey-cli --cluster fix`, and then this command again"
        )
    return deleted


def _scan(server: Server, writes: _Writes, before: list[Command]) -> tuple[int, int]:
    cursor, deleted, unread = b"0", 0, 0
    while True:
        details = KEY_PATTERN, KEYS_A_SCAN, STAGING_LIFE_S, *writes
        cursor, *counts = server.ask_all([*before, ("EVAL", _SWEEP, 0, cursor, *details)])[-1]
        deleted, unread = deleted + counts[0], unread + counts[1]
        if cursor == b"0":
            return deleted, unread
