"""A store node's process."""

import sys

from kvpact.harness.cluster.process import Context, Process
from kvpact.net.query import node_stats
from kvpact.protocol.queries import NodeStats


class Node(Process):
    def __init__(
        self, address: str, capacity: int | str, *flags: object, context: Context | None = None
    ) -> None:
        """`flags` are those of `kvpact store`."""
        command = [sys.executable, "-m", "kvpact", "store", "--exit-with-parent"]
        command += ["--listen", address, "--capacity", str(capacity), *map(str, flags)]
        super().__init__(f"node {address}", command, context or Context())
        self.address = address

    def stats(self, timeout_s: float = 5.0) -> NodeStats:
        return node_stats(self.address, self.env.get("KVPACT_SECRET"), timeout_s=timeout_s)

    def set_flag(self, flag: str, value: str) -> None:
        """For the next start. The flag must be one that it has."""
        self.command[self.command.index(flag) + 1] = value

    def move_to(self, address: str) -> None:
        """It listens there from its next start."""
        self.set_flag("--listen", address)
        self.address = address

    def _on_exit(self, code: int) -> None:
        if code or "--join" not in self.command:  # a drained node ends by itself
            super()._on_exit(code)
