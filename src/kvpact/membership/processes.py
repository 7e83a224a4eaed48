"""Names etcd's running processes, from the metrics that each serves beside its API."""

import threading
from collections.abc import Callable
from contextlib import suppress

from kvpact.membership.client import Client, EtcdError


def look_with(client: Client, found: Callable[[str], None]) -> None:
    """A `Look` for `continuity`, given a client of its own."""

    def ask() -> None:
        process = ""
        with suppress(EtcdError):
            process = _process(client.metrics())
            client.move_on()
        found(process)

    try:
        threading.Thread(target=ask, name="etcd's processes", daemon=True).start()
    except RuntimeError:  # the process may start no more threads
        found("")


def _process(metrics: str) -> str:
    """A proxy's own metrics have a start time too, but no member's id."""
    lines = metrics.splitlines()
    member = [line.split('"')[1] for line in lines if line.startswith('etcd_server_id{server_id="')]
    start = [line.split()[-1] for line in lines if line.startswith("process_start_time_seconds ")]
    is_sound = len(member) == len(start) == 1 and "etcd_server_has_leader 1" in lines
    return f"{member[0]}@{start[0]}".replace(" ", "")[:64] if is_sound else ""
