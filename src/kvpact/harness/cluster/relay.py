"""A process in front of some addresses, so that their traffic can be held or slowed."""

import sys
from collections.abc import Sequence

import msgspec

from kvpact.harness.cluster.process import Context, Process


class Rule(msgspec.Struct, frozen=True):
    """Applies to the connections that reach the `addresses`, and to those opened by the `pids`."""

    addresses: tuple[str, ...]
    pids: list[int] = []
    sent: bool = True  # what the target sends
    received: bool = True
    hold: bool = False
    delay_s: float = 0.0
    bytes_per_s: float | None = None


class Relay(Process):
    def __init__(self, name: str, routes: dict[str, str], context: Context) -> None:
        """`routes` maps each address to listen on to the address behind it."""
        command = [sys.executable, "-m", "kvpact.harness.cluster.forwarder"]
        super().__init__(f"the relay of {name}", command, context)
        self.routes = routes
        self._rules: list[Rule] = []

    def launch(self, pass_fds: Sequence[int] = ()) -> None:
        super().launch(pass_fds)
        self.tell(msgspec.json.encode(self.routes))

    def add_rule(self, rule: Rule) -> None:
        self._rules.append(rule)
        self.tell(msgspec.json.encode(self._rules))

    def remove_rule(self, rule: Rule) -> None:
        self._rules.remove(rule)
        self.tell(msgspec.json.encode(self._rules))
