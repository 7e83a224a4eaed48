"""A server of a cluster that starts with keys gets the others' logs before its first work.

Nothing shows whether it has started from its latest file, or from a backup that lacks a ban. A ban
succeeds only once every server has it. So it holds unless half of them have been put back.

An executor reads the other logs too, but passes over a server that is slow or out of its reach.
Waiting here costs little, since Valkey itself stops a cluster that has lost half of its primaries.
"""

import random
from contextlib import suppress
from functools import partial
from queue import SimpleQueue

from kvpact.backends.valkey import log
from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.server import Server
from kvpact.backends.valkey.topology import Topology
from kvpact.threads import start_thread

MOST_ASKED = 15  # at random, in a larger cluster


def hear_from_members(server: Server, topology: Topology) -> None:
    """Raises ServerError while too few of them answer."""
    others = sorted({*topology.members} - {topology.myself})
    asked = random.sample(others, min(len(others), MOST_ASKED))
    if not (lacking := len(asked) // 2) or not server.call("needs_other_logs"):
        return
    logs = SimpleQueue[list[bytes] | None]()

    def read(name: str) -> None:
        entries = None
        try:
            with suppress(ServerError), server.dial(topology.addresses[name]) as member:
                # Its address may have gone to a server of another store.
                entries = log.saved(member) if member.topology().myself == name else None
        finally:
            logs.put(entries)

    try:
        for name in asked:
            start_thread(partial(read, name))
    except RuntimeError as error:
        raise ServerError(str(error)) from None
    known = set(log.saved(server))
    for _ in asked:
        if (entries := logs.get()) is not None:
            log.add(server, [entry for entry in entries if entry not in known])
            known.update(entries)
            if not (lacking := lacking - 1):
                server.call("needs_other_logs", "no more")
                return
    raise ServerError("it has started anew, and most other servers, which know the bans, are away")
