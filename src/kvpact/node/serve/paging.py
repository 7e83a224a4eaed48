"""A `Get` on a node with disks. It is served in *portions*, each of blocks that are in memory.

So a reload may be larger than the node's memory, and no turn on the link waits for a disk. Nothing
holds a portion's blocks while it is in line. If its turn finds them gone, they are read again and
then sent without a turn, so a reload gets on however short memory is.
"""

from collections.abc import Callable

from msgspec.structs import replace

from kvpact.keys.identity import ID_BYTES
from kvpact.node.index.below import Stream
from kvpact.node.serve.channel import Channel
from kvpact.protocol.messages import Get, Working
from kvpact.timing import DRIVE_S, HEARTBEAT_S


class PagedGet:
    def __init__(
        self, channel: Channel, get: Get, stream: Stream, serve: Callable[[Get], bool]
    ) -> None:
        """`serve` returns True if it has answered a portion at once. Otherwise it calls `go_on`
        when that portion's turns have ended."""
        self.first = 0  # of the current portion, among the request's blocks
        self.is_over = False
        self._channel, self._get, self._stream, self._serve = channel, get, stream, serve
        self._count = len(get.blocks) // ID_BYTES
        self._next = 0
        self._owed = 0  # blocks that have had their turn
        self._began_s = self._told_s = channel.node.loop.now

    @property
    def is_owed(self) -> bool:
        """Whether the current portion needs no turn."""
        return self._owed > 0

    def go_on(self) -> None:
        self._began_s = self._channel.node.loop.now
        self._channel.attempt(self._attempt)

    def can_use(self, start: int, count: int) -> bool:
        """A turn for these of the portion's blocks. If not, the portion must end before them."""
        if self._stream.ready(self.first + start, count) == count:
            return True
        self._next, self._owed = self.first + start, count
        return False

    def _attempt(self, may_wait: bool) -> bool:
        now = self._channel.node.loop.now
        may_wait |= now > self._began_s  # longer than the node first allows
        while self._next < self._count and not (self.is_over or self._channel.link.closed):
            if not (count := self._stream.ready(self._next, self._count - self._next)):
                if may_wait and now - max(self._began_s, self._stream.moved_s) < DRIVE_S:
                    if now - self._told_s >= HEARTBEAT_S:  # or the node would seem silent
                        self._told_s = now
                        self._channel.send(Working())
                    return False
                self._channel.node.index.stats.disk_late += 1
                self._stream.give_up()
                continue
            count = min(count, self._owed or count)
            self.first, self._next, self._began_s = self._next, self._next + count, now
            is_answered, self._owed = self._serve(self._portion()), 0
            if not is_answered:
                return True
        if not self.is_over:
            self._channel.withdraw(self._get.id)
        return True

    def _portion(self) -> Get:
        get, start, stop = self._get, self.first, self._next
        if stop - start == self._count:
            return get
        each_bytes = max(get.job.size_bytes // self._count, 1)
        return replace(
            get,
            job=replace(get.job, size_bytes=each_bytes * (stop - start)),
            blocks=get.blocks[ID_BYTES * start : ID_BYTES * stop],
            wanted=get.wanted[8 * start : 8 * stop],
            awaited_bytes=get.awaited_bytes + each_bytes * start,
        )
