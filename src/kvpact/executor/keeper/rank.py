"""A rank as keepers see it, and what they tell each other about it."""

import mmap
import os
import socket
from contextlib import suppress

from msgspec import msgpack

from kvpact.client.descriptors import Descriptors, send
from kvpact.ipc.bells import EventBell, wait_readable
from kvpact.ipc.channel import STOPPED, Channel
from kvpact.ipc.records import Config

# From a standby: its rank's descriptors, and later that the rank has ended.
JOIN, ENDED = b"join", b"ended"
# To a standby. A link that closes between these two shows that the acting keeper was killed.
ADMITTED, RELEASED = b"admitted", b"released"


class KeptRank:
    def __init__(self, fds: Descriptors, cpus: set[int], parent: int | None = None) -> None:
        """`parent` is the rank's process, if this one is its own keeper."""
        self.fds, self.cpus, self._parent = fds, cpus, parent
        bells = EventBell(fds.request_bell), EventBell(fds.result_bell)
        self.channel = Channel(memoryview(mmap.mmap(fds.channel, 0)), *bells)
        self.config = msgpack.decode(self.channel.config.get() or b"", type=Config)
        self.said_to_have_ended = False

    @property
    def has_ended(self) -> bool:
        # A child that the rank forks from C keeps the pipe open, so the pipe alone is not enough.
        is_orphan = self._parent not in (None, os.getppid())
        return is_orphan or self.said_to_have_ended or wait_readable([self.fds.rank_alive], 0)

    @property
    def is_leaving(self) -> bool:
        return bool(self.channel.words[STOPPED]) or self.has_ended


def tell(link: socket.socket, message: bytes) -> None:
    with suppress(OSError):  # the other keeper has been killed
        send(link, message)
