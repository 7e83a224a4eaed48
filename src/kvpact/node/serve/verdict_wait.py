"""A read that waits for the verdict on a write of its blocks.

The write may have been reported `stored` already, and the read must then hit. Its ranks send the
verdict within VERDICT_WAIT_S, but on a full link it may wait behind their slices for longer. So the
node then sends each an echo. A link keeps its order: once the echo is back, a verdict that had been
sent is here. A rank whose echo stays away for QUIET_S has a fault, and is not waited for.
"""

from collections.abc import Callable

from kvpact.node.serve.channel import Channel
from kvpact.node.serve.context import Attempt
from kvpact.protocol.messages import Working
from kvpact.timing import HEARTBEAT_S, QUIET_S


class VerdictWait:
    def __init__(
        self, channel: Channel, attempt: Attempt, writers: Callable[[], list[Channel]]
    ) -> None:
        self._channel, self._attempt, self._writers = channel, attempt, writers
        self._unheard: list[Channel] | None = None  # once the echoes have been sent
        self._began_s = self._told_s = channel.node.loop.now

    def __call__(self, may_wait: bool) -> bool:
        """An `Attempt`, which goes on for longer than the node first allows it."""
        now = self._channel.node.loop.now
        if not may_wait and self._unheard is None and now > self._began_s:  # it has waited
            self._unheard = list(dict.fromkeys(filter(self._is_awaited, self._writers())))
            for writer in self._unheard:
                if writer.echo_sent_s <= self._began_s:  # or else one serves several reads
                    writer.echo(lambda: None)
        if self._unheard is not None:
            may_wait = any(map(self._is_awaited, self._unheard))
            if may_wait and now - self._told_s >= HEARTBEAT_S:  # or the node would seem silent
                self._told_s = now
                self._channel.send(Working())
        return self._attempt(may_wait)

    def _is_awaited(self, writer: Channel) -> bool:
        heard = writer.echo_back_s > self._began_s
        return not (heard or writer.link.closed) and writer.unechoed_s < QUIET_S
