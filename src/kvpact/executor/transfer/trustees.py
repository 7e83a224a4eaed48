"""Leaves a verdict with another node, its *trustee*, if a node that lacks it cannot be reached.
See `node/serve/entrusted.py`."""

from collections.abc import Callable
from functools import partial
from math import inf

from msgspec import Struct

from kvpact.backends.base import Notice
from kvpact.executor.transfer.nodes import Nodes
from kvpact.timing import BRIEF_WAIT_S, NODE_SILENCE_S


class _Untaken(Struct, gc=False):
    notice: Notice
    addresses: list[str]
    since_s: float
    asked_s: float = -inf


class Trustees:
    def __init__(self, nodes: Nodes, now: Callable[[], float]) -> None:
        self.untaken: dict[bytes, _Untaken] = {}  # by tag, the oldest first
        self._nodes, self._now = nodes, now

    def entrust(self, notice: Notice, addresses: list[str]) -> None:
        self.untaken[notice.offload.tag] = _Untaken(notice, addresses, self._now())

    def forget(self, tag: bytes) -> None:
        self.untaken.pop(tag, None)

    def awaits(self, tag: bytes) -> bool:
        """The fault has left little of the promised time."""
        own = self.untaken.get(tag)
        return bool(own and self._now() - own.since_s < BRIEF_WAIT_S and self._choose())

    def tick(self) -> None:
        now = self._now()
        for tag, own in list(self.untaken.items()):
            if now - own.asked_s > NODE_SILENCE_S:
                own.asked_s = now
                if client := self._nodes.relayer(trustee := self._choose()):
                    client.entrust(own.notice, own.addresses, partial(self.forget, tag))
                    self._nodes.written_to(trustee)

    def _choose(self) -> str:
        """The one that has spoken last."""
        in_use, is_up = self._nodes.in_use, self._nodes.is_up
        able = filter(is_up, filter(self._nodes.relayer, in_use))
        return max(able, key=lambda address: in_use[address].heard_s, default="")
