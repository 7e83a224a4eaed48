"""What the scheduler's side needs of the machine. `process.py` is the real one, and the
simulation has its own."""

from collections.abc import Callable, Sequence
from typing import NamedTuple, Protocol

from kvpact.client.pool import HostPool
from kvpact.ipc.bells import Bell
from kvpact.ipc.channel import Channel
from kvpact.ipc.records import Config
from kvpact.ipc.shared import Shared


class Options(NamedTuple):
    """The arguments of `Executor` that say where its process listens and runs."""

    ranks: str | Sequence[str] | None
    exchange: Callable[[str], Sequence[str]] | None
    listen: str | None
    cpus: set[int] | None
    metrics: str | int | None


class Process(Protocol):
    """A rank's executor process and all its successors."""

    channel: Channel
    metrics_address: str | None

    @property
    def shared(self) -> Shared:
        """After `kill`: the memory of the last executor that served the rank."""

    def revive(self) -> None:
        """Called when the heartbeat has stopped. Starts a new keeper if needed; never waits."""

    def wait_gone(self, timeout_s: float) -> None:
        """Wait for it to end by itself. It is not revived after this."""

    def kill(self) -> None:
        """Once this returns, nothing of it touches the pool or the channel."""

    def start_courier(self, stay_s: float) -> None:
        """After `kill`: have the owed verdicts delivered, unless another rank is left to do that.
        An exit waits `stay_s` for it."""

    def watch(self, bell: Bell) -> int:
        """A descriptor that is readable when `bell` or the result bell is, or `revive` is due."""

    def close(self) -> None:
        """Give back this side's descriptors, without touching the process."""


class System(Protocol):
    def now_ns(self) -> int:
        """On the clock that the executor process uses too."""

    def random_bytes(self, count: int) -> bytes: ...

    def new_bell(self) -> Bell: ...

    def wait(self, bells: Sequence[Bell], timeout_s: float) -> None:
        """Until one of the bells is rung."""

    def start(self, config: Config, pool: HostPool, options: Options) -> Process:
        """Fills in `config.ranks` and `config.seat`."""
