"""A store node's process."""

import sys
from contextlib import suppress

from kvpact.harness.cluster.process import Context, Process
from kvpact.store.listed_retirements import lasting_path
from kvpact.store.seats import FOLDER
from kvpact.wire.address import split_address
from kvpact.wire.query import node_stats
from kvpact.wire.store_messages import NodeStats


class Node(Process):
    def __init__(
        self, address: str, capacity: int | str, *flags: object, context: Context | None = None
    ) -> None:
        """`flags` are those of `kvpact store`."""
        command = [sys.executable, "-m", "kvpact", "store", "--exit-with-parent"]
        command += ["--listen", address, "--capacity", str(capacity), *map(str, flags)]
        super().__init__(f"node {address}", command, context or Context())
        self.address = address
        self._has_served = False

    def stats(self, timeout_s: float = 5.0) -> NodeStats:
        return node_stats(self.address, self.env.get("KVPACT_SECRET"), timeout_s=timeout_s)

    def wait_ready(self) -> None:
        super().wait_ready()
        self._has_served = True

    def discard(self) -> None:
        """Ends it for good. The next node at its address is of another store, and must not find its
        retired generations or its terms. A data directory looks after its own."""
        self.kill()
        if not self._has_served:
            return
        host, port = split_address(self.address)
        with suppress(OSError):
            lasting_path(f"{port}-{host}").unlink()
        for kind in ["terms", "freezes", "leads", "abstentions"] + ["retired*"] * (
            "--data-dir" not in self.command
        ):
            for path in FOLDER.glob(f"kvpact-{kind}-{port}-{host}"):
                path.unlink(missing_ok=True)

    def _on_exit(self, code: int) -> None:
        if code or "--join" not in self.command:  # a drained node ends by itself
            super()._on_exit(code)
