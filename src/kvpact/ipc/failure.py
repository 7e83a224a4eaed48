"""How a rank's `wait_ready` learns why its executor process cannot start."""

import signal

from msgspec import msgpack, structs

from kvpact.ipc.channel import Channel
from kvpact.ipc.records import Readiness

MAX_CAUSE_CHARACTERS = 1000
_KILLED = (-signal.SIGKILL, -signal.SIGTERM)


def report_exit(channel: Channel, status: int, output: bytes) -> None:
    """A process ended as it started. `output` ends with its last words, if it had any."""
    if status in _KILLED:  # from outside, so the next one may well live
        return report_failure(channel, "it was killed", final=False)
    ending = (
        signal.strsignal(-status) if status < 0 else f"it exited with status {status}; see stderr"
    )
    last_line = output.decode(errors="replace").strip().rpartition("\n")[2]
    report_failure(channel, last_line if last_line and status > 0 else str(ending), final=True)


def report_failure(channel: Channel, cause: str, final: bool) -> None:
    """Only while no executor process runs. The next one that starts replaces the report."""
    known = channel.readiness.get()
    readiness = structs.replace(
        msgpack.decode(known, type=Readiness) if known else Readiness(),
        obstacle=f"its executor process cannot start: {cause[:MAX_CAUSE_CHARACTERS]}",
        obstacle_is_final=final,
    )
    channel.readiness.put(msgpack.encode(readiness))
    channel.result_bell.ring()
